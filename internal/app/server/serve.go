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
	"net"
	"sync"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/app/node"
	"meshdb/internal/base/memory"
)

// shutdownTimeout bounds the whole shutdown. Exiting without one is safe, as after a crash.
const shutdownTimeout = 20 * time.Second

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
	if err := CheckNotServed(options.Node.Directory); err != nil {
		return err
	}
	listeners, err := openListeners(options)
	if err != nil {
		return err
	}
	defer listeners.close()
	options.Node.SyncListener = listeners.sync
	httpServer, failures := newHTTPServer(options.Node.Logger), make(chan error, 2)
	go func() { failures <- httpServer.Serve(listeners.getHTTPListener()) }()
	served, err := OpenExclusively(ctx, options.Node, node.Open)
	if err != nil {
		httpServer.abort()
		return err
	}
	if served.Identity.IsScoped() {
		memory.ConfigureScopedLaptop()
	}
	announcement := newAnnouncement(options.Node.Directory)
	if err = errors.Join(served.StartCollector(options.Retention), served.StartSalvageMonitor()); err == nil {
		err = announcement.publish(listeners.describe())
	}
	if err == nil {
		httpServer.attachNode(served, options.API)
		idleContext, stopReleasing := context.WithCancel(ctx)
		var releasing sync.WaitGroup
		releasing.Go(func() { memory.ReleaseWhenIdle(idleContext, served.Store.ReleaseMemory) })
		err = acceptUntilDone(ctx, served, listeners, failures)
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

func acceptUntilDone(ctx context.Context, served *node.Node, listeners *listeners, failures chan error) error {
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
