// Package mariadb runs a private MariaDB server, the reference for SQL results and speed. It reads no option
// file, listens on loopback only, and has a random password.
package mariadb

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"

	"github.com/go-sql-driver/mysql"

	"meshdb/internal/app/cluster"
)

// BinaryCollation is the equivalent of utf8mb4_0900_bin, and the default of a started server.
const BinaryCollation = "utf8mb4_nopad_bin"

// ServerProgram is the name of the server's executable.
const ServerProgram = "mariadbd"

// Server is a running MariaDB process with an empty database "main". It must be closed.
type Server struct {
	address, password string
	command           *exec.Cmd
	exited            chan struct{}
}

// Start runs a server with the directory, log and SQL address that nodes reserves for it, pinned to cores
// unless that is empty. Commits are durable unless flags, which are added to the server's, say otherwise.
func Start(ctx context.Context, nodes *cluster.Cluster, cores []int, flags ...string) (*Server, error) {
	reserved, err := nodes.AddNode("mariadb")
	if err != nil {
		return nil, err
	}
	server := &Server{address: reserved.SQLAddress, password: rand.Text(), exited: make(chan struct{})}
	arguments, err := server.createDirectory(ctx, reserved.Directory, flags)
	if err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(server.address)
	arguments = append(arguments, "--bind-address="+host, "--port="+port, "--socket=./socket", "--skip-name-resolve", "--log-error="+reserved.LogPath,
		"--character-set-server=utf8mb4", "--collation-server="+BinaryCollation)
	arguments = cluster.PinCommand(cores, append([]string{ServerProgram}, arguments...))
	server.command = exec.Command(arguments[0], arguments[1:]...)
	if err := server.command.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		err := server.command.Wait()
		log, _ := os.ReadFile(reserved.LogPath)
		cancel(fmt.Errorf("%s exited (%w): %s", ServerProgram, err, log))
		close(server.exited)
	}()
	if err := server.waitUntilReady(ctx); err != nil {
		return nil, errors.Join(err, server.Close())
	}
	return server, nil
}

// createDirectory initialises a data directory, and returns the arguments that serve it.
func (s *Server) createDirectory(ctx context.Context, directory string, flags []string) ([]string, error) {
	account, err := user.Current()
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	// A starting server deletes the temporary tables in its tmpdir, those of other servers included.
	arguments := append([]string{"--no-defaults", "--user=" + account.Username, "--datadir=" + directory, "--tmpdir=" + directory}, flags...)
	if output, err := exec.CommandContext(ctx, "mariadb-install-db", append(arguments, "--skip-test-db")...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("mariadb-install-db: %w: %s", err, output)
	}
	scriptPath := filepath.Join(directory, "init.sql")
	script := fmt.Sprintf("CREATE DATABASE main;\nGRANT ALL ON *.* TO root@'127.0.0.1' IDENTIFIED BY '%s' WITH GRANT OPTION;\n", s.password)
	return append(arguments, "--init-file="+scriptPath), os.WriteFile(scriptPath, []byte(script), 0o600)
}

func (s *Server) waitUntilReady(ctx context.Context) error {
	connector, err := mysql.NewConnector(s.GetSQLConfig("main"))
	if err != nil {
		return err
	}
	pool := sql.OpenDB(connector)
	defer pool.Close()
	return cluster.WaitUntil(ctx, func() error { return pool.PingContext(ctx) })
}

// GetSQLConfig returns the driver configuration for the account root and a database.
func (s *Server) GetSQLConfig(database string) *mysql.Config {
	config := mysql.NewConfig()
	config.User, config.Passwd = "root", s.password
	config.Net, config.Addr, config.DBName = "tcp", s.address, database
	return config
}

// GetProcessID returns the ID of the server's process.
func (s *Server) GetProcessID() int { return s.command.Process.Pid }

// Close kills the server and waits for it.
func (s *Server) Close() error {
	if err := s.command.Process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-s.exited
	return nil
}
