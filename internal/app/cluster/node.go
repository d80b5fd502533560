package cluster

import (
	"context"
	"database/sql"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/go-sql-driver/mysql"

	"meshdb/internal/app/api"
	"meshdb/internal/app/ports"
)

// transport is shared by all clients. Unlike the default one it uses no proxy and keeps a connection to each
// of thousands of nodes.
var transport = &http.Transport{}

// Node is a data directory, its addresses and the process that serves it, if any. It is safe for concurrent use.
type Node struct {
	Name        string
	Directory   string
	LogPath     string
	SQLAddress  string
	HTTPAddress string
	SyncAddress string
	// Binary is initially that of the cluster. It can be replaced while no process or command of the node runs.
	Binary string

	ports ports.Block

	mutex        sync.Mutex
	process      *process // nil while stopped
	serveOptions ServeOptions
}

// Init creates a new cluster in the node's directory.
func (n *Node) Init(ctx context.Context) error {
	_, err := n.RunCommand(ctx, "init", "--name", n.Name)
	return err
}

// CreateInvitation returns an invitation for a member name. flags are added to the invite command.
func (n *Node) CreateInvitation(ctx context.Context, name string, flags ...string) (string, error) {
	output, err := n.RunCommand(ctx, append([]string{"invite", "--name", name}, flags...)...)
	return strings.TrimSpace(output), err
}

// Join enrols the node and copies the data from the member at a sync address.
func (n *Node) Join(ctx context.Context, invitation, address string) error {
	_, err := n.RunCommand(ctx, "join", "--invite", invitation, "--peer", address)
	return err
}

// Enrol is Join with an invitation from administrator, through the running node source.
func (n *Node) Enrol(ctx context.Context, administrator, source *Node, inviteFlags ...string) error {
	invitation, err := administrator.CreateInvitation(ctx, n.Name, inviteFlags...)
	if err != nil {
		return err
	}
	return n.Join(ctx, invitation, source.SyncAddress)
}

// RunCommand is Cluster.RunCommand with --data set to the node's directory, and its --key-file.
func (n *Node) RunCommand(ctx context.Context, arguments ...string) (string, error) {
	return runCommand(ctx, n.Binary, nil, slices.Concat(arguments, n.ListDirectoryFlags()))
}

// GetTokenPath returns the file that holds the API token, which is also the password of the SQL account root.
func (n *Node) GetTokenPath() string { return filepath.Join(n.Directory, "token") }

// GetToken returns the API token. It is empty, and refused by the node, if the directory is not initialised.
func (n *Node) GetToken() string {
	token, _ := os.ReadFile(n.GetTokenPath())
	return string(token)
}

// GetURL returns the base URL of the HTTP listener.
func (n *Node) GetURL() string { return "http://" + n.HTTPAddress }

// GetClient returns a client of the node's HTTP API.
func (n *Node) GetClient() *api.Client { return api.NewClient(n.GetURL(), n.GetToken(), transport) }

// GetSQLConfig returns the driver configuration for the account root and a database.
func (n *Node) GetSQLConfig(database string) *mysql.Config {
	config := mysql.NewConfig()
	config.User, config.Passwd = "root", n.GetToken()
	config.Net, config.Addr, config.DBName = "tcp", n.SQLAddress, database
	// The driver would log each connection that a killed node drops; callers see the error anyway.
	config.Logger = &mysql.NopLogger{}
	return config
}

// OpenSQL returns a connection pool for the account root and a database, such as "main". The pool survives
// restarts of the node, and the caller closes it.
func (n *Node) OpenSQL(database string) (*sql.DB, error) {
	connector, err := mysql.NewConnector(n.GetSQLConfig(database))
	if err != nil {
		return nil, err
	}
	return sql.OpenDB(connector), nil
}
