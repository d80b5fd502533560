// Package server runs a node with its listeners, and connects commands to the node of a data directory whether
// or not it is being served.
//
// Invariants:
//   - A listener that is not on loopback uses TLS.
//   - A command reaches only the process that has its directory open, even if the directory is a copy of a
//     running node's (runtime.go).
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"meshdb/internal/api"
	"meshdb/internal/console"
	"meshdb/internal/memory"
	"meshdb/internal/node"
)

const (
	// drainTimeout is how long running HTTP requests can continue after a shutdown begins.
	drainTimeout = 2 * time.Second
	// shutdownTimeout bounds the whole shutdown. Exiting without one is safe, as after a crash.
	shutdownTimeout = 20 * time.Second
)

// Options configures Serve.
type Options struct {
	Node node.Options // Serve sets SyncListener
	API  api.Options
	// The addresses to listen on. Port 0 picks a free port.
	SQLAddress, HTTPAddress, SyncAddress string
	// CertificateFile and KeyFile are PEM files that turn on TLS for SQL and HTTP.
	CertificateFile, KeyFile string
	Retention                node.Duration
}

// Serve runs a node until ctx ends or a listener fails.
func Serve(ctx context.Context, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	// The ports of a node that is already running would be reported as the cause otherwise.
	if err := checkNotServed(options.Node.Directory); err != nil {
		return err
	}
	listeners, err := openListeners(options)
	if err != nil {
		return err
	}
	defer listeners.close()
	options.Node.SyncListener = listeners.sync
	served, err := OpenExclusively(ctx, options.Node, node.Open)
	if err != nil {
		return err
	}
	httpServer := newHTTPServer(served, options.API)
	announcement := newAnnouncement(options.Node.Directory)
	if err = served.StartCollector(options.Retention); err == nil {
		err = announcement.publish(listeners.describe())
	}
	if err == nil {
		idleContext, stopReleasing := context.WithCancel(ctx)
		var releasing sync.WaitGroup
		releasing.Go(func() { memory.ReleaseWhenIdle(idleContext, served.Store.ReleaseMemory) })
		err = acceptUntilDone(ctx, served, httpServer, listeners)
		stopReleasing()
		releasing.Wait()
	}
	return errors.Join(err, shutDown(served, httpServer, announcement))
}

func (o Options) validate() error {
	if err := node.CheckDirectory(o.Node.Directory); err != nil {
		return err
	}
	if o.Retention < 0 {
		return fmt.Errorf("--retention %s is negative", o.Retention)
	}
	for _, address := range o.Node.Peers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--peer needs HOST:PORT: %w", err)
		}
	}
	if _, _, err := net.SplitHostPort(o.Node.AdvertisedAddress); err != nil && o.Node.AdvertisedAddress != "" {
		return fmt.Errorf("--advertise needs HOST:PORT: %w", err)
	}
	return nil
}

func acceptUntilDone(ctx context.Context, served *node.Node, httpServer *httpServer, listeners *listeners) error {
	failures := make(chan error, 2)
	go func() { failures <- httpServer.Serve(listeners.getHTTPListener()) }()
	go func() { failures <- served.Engine.Serve(readinessGate{listeners.sql, served}, listeners.tlsConfig) }()
	served.GetLogger().Info("serving", "node", served.Identity.GetName(), "version", node.GetVersion(),
		"sql", listeners.sql.Addr().String(), "http", listeners.describe().URL, "sync", listeners.sync.Addr().String())
	select {
	case <-ctx.Done():
		served.GetLogger().Info("shutting down")
		return nil
	case err := <-failures:
		return fmt.Errorf("a listener failed: %w", err)
	}
}

func shutDown(served *node.Node, httpServer *httpServer, announcement *announcement) error {
	finished := make(chan error, 1)
	go func() {
		err := announcement.withdraw()
		httpServer.stop()
		finished <- errors.Join(err, served.Close())
	}()
	select {
	case err := <-finished:
		return err
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("the shutdown did not finish in %s; every acknowledged commit is durable", shutdownTimeout)
	}
}

// httpServer serves a node's API and console.
type httpServer struct {
	http.Server
	api            *api.Server
	cancelRequests context.CancelFunc
}

func newHTTPServer(served *node.Node, options api.Options) *httpServer {
	ctx, cancel := context.WithCancel(context.Background())
	handler := api.NewServer(served, options)
	return &httpServer{api: handler, cancelRequests: cancel, Server: http.Server{
		Handler:           console.NewHandler(handler),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(served.GetLogger().Handler(), slog.LevelWarn),
	}}
}

// stop lets running requests finish for drainTimeout, and then aborts them.
func (s *httpServer) stop() {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	_ = s.Shutdown(ctx)
	s.abort()
}

// abort returns once no request uses the node.
func (s *httpServer) abort() {
	s.cancelRequests()
	_ = s.Close()
	s.api.Close()
}
