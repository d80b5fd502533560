// Package transport opens TLS connections between members, and divides them into frames. It proves that the peer holds the
// key of its certificate chain and supports a common cluster version. The caller verifies the chain before it sends any data.
package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"meshdb/internal/sync/membership"
)

// chainExtensionID is the X.509 extension that carries a chain. It is under the arc for examples, and only
// members interpret it.
var chainExtensionID = asn1.ObjectIdentifier{2, 999, 1, 1}

// ErrSelfConnection reports an address that leads back to this process.
var ErrSelfConnection = errors.New("the address is this node's own")

// ErrRefusedByPeer is the ErrRefused of this node's credentials, and is followed by the peer's name.
var ErrRefusedByPeer = fmt.Errorf("%w by", membership.ErrRefused)

// NewTLSConfig returns the configuration for both directions. TLS proves that the peer holds the key of
// its self-signed certificate. The chain in that certificate is verified after the handshake and before any
// data, so that a refusal can carry its reason.
func NewTLSConfig(key ed25519.PrivateKey, own *membership.Chain) (*tls.Config, error) {
	return NewTLSConfigWithVersions(key, own, LocalVersions)
}

func NewTLSConfigWithVersions(key ed25519.PrivateKey, own *membership.Chain, presented Versions) (*tls.Config, error) {
	extensions := append([]pkix.Extension{{Id: chainExtensionID, Value: own.Encode()}}, presented.encode()...)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: own.GetLeaf().Name}, ExtraExtensions: extensions}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	var leaf *x509.Certificate
	if err == nil {
		leaf, err = x509.ParseCertificate(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("creating a TLS certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		// Every connection presents its chain, so that it is judged by the current revocations.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// Channel is a TLS connection to the holder of the leaf key of peer. That chain is not yet verified.
type Channel struct {
	socket   *countingSocket
	buffered bufferedSocket
	stream   *tls.Conn
	Reader   *bufio.Reader
	Writer   *bufio.Writer
	Peer     *membership.Chain
	// PeerVersions is what the peer's build supports.
	PeerVersions Versions
}

func DialSocket(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", address)
}

func DialChannel(ctx context.Context, config *tls.Config, address string, totals *ByteCounts) (*Channel, error) {
	socket, err := DialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	return OpenChannel(ctx, config, socket, tls.Client, totals)
}

// OpenChannel runs the TLS handshake, and closes socket if that fails. The socket keeps a deadline for
// the greetings.
func OpenChannel(
	ctx context.Context, config *tls.Config, socket net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, totals *ByteCounts,
) (*Channel, error) {
	opened := &Channel{socket: &countingSocket{Conn: socket, totals: totals}}
	opened.buffered.Conn = opened.socket
	opened.stream = wrap(&opened.buffered, config)
	opened.Reader, opened.Writer = bufio.NewReader(opened.stream), bufio.NewWriterSize(opened.stream, frameChunkBytes)
	err := socket.SetDeadline(time.Now().Add(handshakeTimeout))
	// Go's default TCP keepalives would use most of an idle link's budget. The protocol has its own.
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP && err == nil {
		err = tcpSocket.SetKeepAlive(false)
	}
	if err == nil {
		err = opened.stream.HandshakeContext(ctx)
	}
	if err == nil {
		opened.Peer, err = extractChain(opened.stream.ConnectionState().PeerCertificates[0], config)
	}
	// The greeting waits in the same queues as the handshake did.
	if err == nil {
		err = socket.SetDeadline(time.Now().Add(handshakeTimeout))
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return opened, opened.checkVersions(config.Certificates[0].Leaf)
}

func extractChain(presented *x509.Certificate, config *tls.Config) (*membership.Chain, error) {
	// The serial number is random, so a clone of this node's disk presents another certificate.
	if bytes.Equal(presented.Raw, config.Certificates[0].Certificate[0]) {
		return nil, ErrSelfConnection
	}
	encoded := findExtension(presented, chainExtensionID)
	if encoded == nil {
		return nil, fmt.Errorf("%w: the peer's certificate is not that of a meshdb node", membership.ErrRefused)
	}
	peer, err := membership.DecodeChain(encoded)
	if err == nil && !ed25519.PublicKey(peer.GetLeaf().NodeKey).Equal(presented.PublicKey) {
		err = fmt.Errorf("%w: the peer does not hold the key of %s", membership.ErrRefused, peer.GetLeaf().Name)
	}
	return peer, err
}

// BufferGreeting leaves the greeting for the next flush.
func (c *Channel) BufferGreeting(sent any) error {
	encoded, err := json.Marshal(sent)
	if err != nil {
		return err
	}
	return WriteFrame(c.Writer, encoded)
}

// rejection is the greeting of a node that opens no link.
type rejection struct {
	Refusal string `json:"refusal,omitempty"`
	Failure string `json:"failure,omitempty"`
}

// ReadGreeting decodes the peer's greeting, the first frame, into target. It returns the peer's refusal or failure as an error.
func (c *Channel) ReadGreeting(target any) error {
	var rejected rejection
	encoded, err := ReadFrame(c.Reader, maxGreetingBytes, nil)
	if err == nil {
		err = cmp.Or(json.Unmarshal(encoded, &rejected), json.Unmarshal(encoded, target))
	}
	switch name := c.Peer.GetLeaf().Name; {
	case err != nil:
		return fmt.Errorf("reading the greeting of %s: %w", name, err)
	case rejected.Refusal != "":
		return fmt.Errorf("%w %s: %.1024q", ErrRefusedByPeer, name, rejected.Refusal)
	case rejected.Failure != "":
		return fmt.Errorf("%s failed; try again later or through another member: %.1024q", name, rejected.Failure)
	}
	return nil
}

// MarkAuthorized lets the peer's data cause the allocation of large buffers.
func (c *Channel) MarkAuthorized() { c.buffered.isAuthorized = true }

// GetByteCounts returns the bytes that have crossed the socket.
func (c *Channel) GetByteCounts() *ByteCounts { return &c.socket.own }

// SetDeadline sets the deadline of the socket.
func (c *Channel) SetDeadline(deadline time.Time) error { return c.socket.SetDeadline(deadline) }

// GetLocalAddress returns the local address of the socket.
func (c *Channel) GetLocalAddress() net.Addr { return c.socket.LocalAddr() }

// GetRemoteAddress returns the remote address of the socket.
func (c *Channel) GetRemoteAddress() net.Addr { return c.socket.RemoteAddr() }

// CloseWrite tells the peer that nothing follows the flushed data.
func (c *Channel) CloseWrite() error { return c.stream.CloseWrite() }

// Close closes the socket at once.
func (c *Channel) Close() { _ = c.socket.Close() }

// ReportFailure tells the peer of an error of this node, and closes the channel.
func (c *Channel) ReportFailure(cause error) error {
	return c.SendLastGreeting(rejection{Failure: cause.Error()})
}

// SendLastGreeting sends a greeting and closes the channel.
func (c *Channel) SendLastGreeting(sent any) error {
	defer c.socket.Close()
	err := errors.Join(c.BufferGreeting(sent), c.Writer.Flush(), c.stream.CloseWrite(), c.socket.SetDeadline(time.Now().Add(LingerTimeout)))
	c.Drain()
	return err
}

// Drain reads until the peer closes or the deadline passes. Closing a socket with unread data would reset
// the connection, and the peer could lose the last message.
func (c *Channel) Drain() { _, _ = io.Copy(io.Discard, c.Reader) }

// Refuse tells the peer the reason, closes the channel, and returns the reason as an error.
func (c *Channel) Refuse(reason error) error {
	_ = c.SendLastGreeting(rejection{Refusal: reason.Error()}) // the refusal stands whether or not it arrives
	return fmt.Errorf("%w: %w", membership.ErrRefused, reason)
}
