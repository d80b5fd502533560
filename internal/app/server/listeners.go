package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/app/node"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/disk"
)

type listeners struct {
	sql, http, sync net.Listener
	tlsConfig       *tls.Config // for SQL and HTTP; nil without a certificate
}

func openListeners(options Options) (_ *listeners, err error) {
	opened := &listeners{}
	if opened.tlsConfig, err = loadTLSConfig(options.CertificateFile, options.KeyFile); err != nil {
		return nil, err
	}
	hasTLS := opened.tlsConfig != nil
	if opened.sql, err = listen("--sql-listen", options.SQLAddress, hasTLS, newSQLListener); err == nil {
		if opened.http, err = listen("--http-listen", options.HTTPAddress, hasTLS, newReservingListener); err == nil {
			// Sync always uses the cluster's own certificates.
			opened.sync, err = listen("--sync-listen", options.SyncAddress, true, newReservingListener)
		}
	}
	if err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

func loadTLSConfig(certificateFile, keyFile string) (*tls.Config, error) {
	if certificateFile == "" && keyFile == "" {
		return nil, nil
	}
	if certificateFile == "" || keyFile == "" {
		return nil, errors.New("TLS needs both --tls-cert and --tls-key")
	}
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load --tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

func listen(flagName, address string, hasTLS bool, reserveDescriptors func(*net.TCPListener, int) reservingListener) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	if !hasTLS && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%s %s is not a loopback address, so it needs --tls-cert and --tls-key", flagName, address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return reserveDescriptors(listener, disk.GetOpenFileLimit()), nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.sql, l.http, l.sync} {
		if listener != nil {
			listener.Close()
		}
	}
}

func (l *listeners) getHTTPListener() net.Listener {
	if l.tlsConfig == nil {
		return l.http
	}
	return tls.NewListener(l.http, l.tlsConfig)
}

func (l *listeners) describe() runtimeInfo {
	address := *l.http.Addr().(*net.TCPAddr)
	if address.IP.IsUnspecified() {
		address.IP = net.IPv4(127, 0, 0, 1)
	}
	info := runtimeInfo{URL: "http://" + address.String(), SQLAddress: l.sql.Addr().String(), SyncAddress: l.sync.Addr().String()}
	if l.tlsConfig != nil {
		info.URL, info.Certificate = "https://"+address.String(), l.tlsConfig.Certificates[0].Certificate[0]
	}
	return info
}

// readinessGate refuses MySQL connections, with the reason, while the node is not ready. Leaving them in the
// listen queue would hang clients for as long as a first copy takes.
type readinessGate struct {
	net.Listener
	node *node.Node
}

func (g readinessGate) Accept() (net.Conn, error) {
	for {
		connection, err := g.Listener.Accept()
		if err != nil {
			return nil, err
		}
		reason := g.node.CheckReady()
		if reason == nil {
			return connection, nil
		}
		engine.RefuseConnection(connection, mysql.ERUnknownError, reason.Error())
	}
}
