package engine

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"
)

const (
	// MaxConnectionCount bounds the MySQL connections of one listener.
	MaxConnectionCount = 1000
	// MaxPacketBytes bounds one statement with its parameters. It is MySQL's default.
	MaxPacketBytes = 64 << 20

	// maxRequestBytes is where reading stops. It is above MaxPacketBytes so that a client that exceeds
	// that by a plausible amount gets an error message instead of a closed connection.
	maxRequestBytes = 2 * MaxPacketBytes
	// maxHandshakeBytes bounds each request of a client that has not authenticated.
	maxHandshakeBytes = 64 << 10
	handshakeTimeout  = 10 * time.Second
	// acceptRetryDelay lets connections end when the process has no file descriptor left.
	acceptRetryDelay = 100 * time.Millisecond
)

// Serve accepts MySQL connections until the engine closes, which closes listener. A nil tlsConfig selects
// a self-signed certificate. Clients that are not on loopback must use TLS.
func (e *Engine) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	e.mutex.Lock()
	isClosed := e.isClosed
	e.listeners = append(e.listeners, listener)
	e.mutex.Unlock()
	if isClosed {
		_ = listener.Close()
		return nil
	}
	server, err := mysql.NewListenerWithConfig(mysql.ListenerConfig{
		Listener: &limitedListener{Listener: listener, engine: e}, Handler: protocolHandler{e},
		AuthServer: authenticationServer{e}, ConnReadBufferSize: mysql.DefaultConnBufferSize,
	})
	if err == nil && tlsConfig == nil {
		tlsConfig, err = newSelfSignedConfig()
	}
	if err != nil {
		return err
	}
	server.TLSConfig = tlsConfig
	server.Accept()
	return nil
}

// newSelfSignedConfig does what MySQL does without a certificate. By default its clients use TLS if it is offered,
// and send a password for caching_sha2_password in no other way.
func newSelfSignedConfig() (*tls.Config, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "meshdb"}, NotBefore: time.Unix(0, 0), NotAfter: time.Now().AddDate(10, 0, 0)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}}, err
}

// limitedListener enforces the limits that the protocol library lacks.
type limitedListener struct {
	net.Listener
	engine          *Engine
	connectionCount atomic.Int64
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil, err
		case err != nil:
			l.engine.options.Logger.Warn("accepting a SQL connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		case l.connectionCount.Load() >= MaxConnectionCount:
			RefuseConnection(accepted, mysql.ERConCount, fmt.Sprintf("Too many connections: the limit is %d", MaxConnectionCount))
		default:
			l.connectionCount.Add(1)
			return &limitedConnection{Conn: accepted, listener: l}, nil
		}
	}
}

// RefuseConnection sends an error packet instead of the handshake, as MySQL does, and closes the connection. The
// packet fits the socket's buffer, so this does not block.
func RefuseConnection(refused net.Conn, errorNumber uint16, message string) {
	_, _ = refused.Write(encodeErrorPacket(0, errorNumber, message))
	_ = refused.Close()
}

// limitedConnection bounds what a client can send without waiting for an answer.
type limitedConnection struct {
	net.Conn
	listener                  *limitedListener
	requestBytes              atomic.Int64
	isAuthenticated, isClosed atomic.Bool
	// heldWrites is set from holdWrites until the next Read or flushHeldWrites.
	heldWrites *bytes.Buffer
}

// holdWrites joins the following writes into one. No other goroutine may use the connection until they are flushed.
func (c *limitedConnection) holdWrites() {
	if c.heldWrites == nil {
		c.heldWrites = &bytes.Buffer{}
	}
}

func (c *limitedConnection) flushHeldWrites() (err error) {
	if held := c.heldWrites; held != nil {
		c.heldWrites = nil
		_, err = held.WriteTo(c.Conn)
	}
	return err
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	if byteCount := c.requestBytes.Load(); byteCount > maxRequestBytes || byteCount > maxHandshakeBytes && !c.isAuthenticated.Load() {
		return 0, errPacketTooLarge
	}
	if err := c.flushHeldWrites(); err != nil {
		return 0, err
	}
	byteCount, err := c.Conn.Read(buffer)
	c.requestBytes.Add(int64(byteCount))
	return byteCount, err
}

func (c *limitedConnection) Write(buffer []byte) (int, error) {
	c.requestBytes.Store(0)
	if c.heldWrites != nil {
		return c.heldWrites.Write(buffer)
	}
	return c.Conn.Write(buffer)
}

func (c *limitedConnection) Close() error {
	if !c.isClosed.Swap(true) {
		c.listener.connectionCount.Add(-1)
	}
	return c.Conn.Close()
}
