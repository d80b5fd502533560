// Package fleet drives many nodes with a workload whose history the checker can judge, and derives the
// fleet's figures from that history.
//
// Load needs only an Endpoint for each node, so the nodes can be on any machines. RunLocal also starts the
// nodes on this machine and injects faults.
package fleet

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"

	"github.com/go-sql-driver/mysql"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
)

const (
	serverPrefix = "server"
	laptopPrefix = "laptop"
	scopedPrefix = "scoped"
)

func getNodeName(prefix string, index int) string { return fmt.Sprintf("%s%d", prefix, index+1) }

func isServer(name string) bool { return strings.HasPrefix(name, serverPrefix) }

// Endpoint says how to reach a running node. A node whose name starts with "server" gets a server's load,
// and one named "scoped" and a number holds a scope.
type Endpoint struct {
	Name string
	SQL  *mysql.Config
	HTTP *api.Client
	// GetProcessID returns 0 if the node's process is not known to be on this machine.
	GetProcessID func() int
}

func getLocalEndpoints(nodes []*cluster.Node) (endpoints []Endpoint) {
	for _, node := range nodes {
		endpoints = append(endpoints, Endpoint{node.Name, node.GetSQLConfig(client.DatabaseName), node.GetClient(), node.GetProcessID})
	}
	return endpoints
}

// ParseEndpoint parses NAME,SQL_ADDRESS,HTTP_URL,TOKEN_FILE[,PROCESS_ID]. If the URL's scheme is https, SQL
// uses TLS too, and the system's certificate authorities must trust the node's certificate.
func ParseEndpoint(text string) (Endpoint, error) {
	fields := append(strings.Split(text, ","), "0")
	if len(fields) != 5 && len(fields) != 6 {
		return Endpoint{}, fmt.Errorf("node %q: expected NAME,SQL_ADDRESS,HTTP_URL,TOKEN_FILE[,PROCESS_ID]", text)
	}
	baseURL, err := url.Parse(fields[2])
	if err != nil || baseURL.Scheme != "http" && baseURL.Scheme != "https" {
		return Endpoint{}, fmt.Errorf("node %q: HTTP_URL %q must start with http:// or https://", text, fields[2])
	}
	processID, err := strconv.Atoi(fields[4])
	if err != nil {
		return Endpoint{}, fmt.Errorf("node %q: PROCESS_ID: %w", text, err)
	}
	token, err := os.ReadFile(fields[3])
	if err != nil {
		return Endpoint{}, fmt.Errorf("node %q: %w", text, err)
	}
	config := mysql.NewConfig()
	config.User, config.Passwd, config.Net, config.Addr, config.DBName = "root", string(token), "tcp", fields[1], client.DatabaseName
	config.Logger = &mysql.NopLogger{}
	if baseURL.Scheme == "https" {
		config.TLS = &tls.Config{ServerName: baseURL.Hostname()}
	}
	return Endpoint{fields[0], config, api.NewClient(fields[2], string(token), &http.Transport{}), func() int { return processID }}, nil
}
