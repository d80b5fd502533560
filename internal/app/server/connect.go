package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/app/node"
	"meshdb/internal/base/concurrent"
)

const (
	// lockTimeout bounds the wait for another command that has the directory open.
	lockTimeout       = time.Minute
	lockRetryInterval = 20 * time.Millisecond
	// lockNoticeDelay is how long a wait stays silent.
	lockNoticeDelay = time.Second
)

// Connection is an API client of a data directory's node. It must be closed.
type Connection struct {
	*api.Client
	release func() error
}

// Connect returns a client of the node that is serving options.Directory or, if none is, opens the node in this
// process. Either way the same HTTP handlers answer it.
func Connect(ctx context.Context, options node.Options) (*Connection, error) {
	return ConnectWith(ctx, options, node.Open)
}

// ConnectWith is Connect with another way to open a node that is not being served.
func ConnectWith(ctx context.Context, options node.Options, open func(node.Options) (*node.Node, error)) (*Connection, error) {
	if err := node.CheckDirectory(options.Directory); err != nil {
		return nil, err
	}
	return retryWhileLocked(ctx, options, func() (*Connection, error) {
		info, err := findRuntime(options.Directory)
		if err != nil {
			return nil, err
		}
		if info != nil {
			return connectToServer(options.Directory, info)
		}
		opened, err := open(options)
		if err != nil {
			return nil, err
		}
		return ConnectInProcess(opened), nil
	})
}

// OpenExclusively calls open, again while another command has the directory open. It fails if a node serves it.
func OpenExclusively[Result any](ctx context.Context, options node.Options, open func(node.Options) (Result, error)) (Result, error) {
	return retryWhileLocked(ctx, options, func() (result Result, _ error) {
		if err := CheckNotServed(options.Directory); err != nil {
			return result, err
		}
		return open(options)
	})
}

func retryWhileLocked[Result any](ctx context.Context, options node.Options, attempt func() (Result, error)) (Result, error) {
	logWait := sync.OnceFunc(func() {
		options.Logger.Warn("waiting for another meshdb command to release the data directory", "directory", options.Directory)
	})
	for start := time.Now(); ; {
		result, err := attempt()
		switch waited := time.Since(start); {
		case !errors.Is(err, node.ErrLocked):
			return result, err
		case waited > lockTimeout:
			return result, fmt.Errorf("%w after %s; end it, or run `meshdb serve`, which lets commands run at once", err, lockTimeout)
		case waited > lockNoticeDelay:
			logWait()
		}
		if err := concurrent.Sleep(ctx, lockRetryInterval); err != nil {
			return result, err
		}
	}
}

func connectToServer(directory string, info *runtimeInfo) (*Connection, error) {
	token, err := node.ReadToken(directory)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{
		// The certificate names the node's public host, not this address. It is pinned instead.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !bytes.Equal(state.PeerCertificates[0].Raw, info.Certificate) {
				return fmt.Errorf("the certificate at %s is not that of the node serving %s", info.URL, directory)
			}
			return nil
		},
	}}
	return &Connection{Client: api.NewClient(info.URL, token, transport), release: func() error {
		transport.CloseIdleConnections()
		return nil
	}}, nil
}

// ConnectInProcess returns a client of an open node, without a socket. Closing the connection closes the node.
func ConnectInProcess(opened *node.Node) *Connection {
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	httpServer := newHTTPServer(opened.GetLogger())
	httpServer.attachNode(opened, api.Options{})
	go httpServer.Serve(listener) //nolint:errcheck // A pipeListener fails only when it is closed.
	transport := &http.Transport{DialContext: listener.dial}
	return &Connection{Client: api.NewClient("http://in-process", opened.Token, transport), release: func() error {
		httpServer.abort()
		return opened.Close()
	}}
}

// Close releases the connection, and the data directory if it was opened in this process.
func (c *Connection) Close() error { return c.release() }

// pipeListener accepts the in-memory connections that its dial method makes.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
}

func (l *pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	select {
	case l.connections <- serverEnd:
		return clientEnd, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close is called once: http.Server guards it.
func (l *pipeListener) Close() error {
	close(l.closed)
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
