package peer

import (
	"bufio"
	"bytes"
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

	"meshdb/internal/storage/retentionclock"
)

// chainExtensionID is the X.509 extension that carries a chain. It is under the arc for examples, and only
// members interpret it.
var chainExtensionID = asn1.ObjectIdentifier{2, 999, 1, 1}

// errSelfConnection reports an address that leads back to this process.
var errSelfConnection = errors.New("the address is this node's own")

// errRefusedByPeer is the ErrRefused of this node's credentials, and is followed by the peer's name.
var errRefusedByPeer = fmt.Errorf("%w by", ErrRefused)

// newTLSConfig returns the configuration for both directions. TLS proves that the peer holds the key of
// its self-signed certificate. The chain in that certificate is verified after the handshake and before any
// data, so that a refusal can carry its reason.
func newTLSConfig(key ed25519.PrivateKey, own *chain) (*tls.Config, error) {
	return newTLSConfigWithVersions(key, own, localVersions)
}

func newTLSConfigWithVersions(key ed25519.PrivateKey, own *chain, presented versions) (*tls.Config, error) {
	extensions := []pkix.Extension{{Id: chainExtensionID, Value: own.encode()}, presented.encode()}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: own.getLeaf().name}, ExtraExtensions: extensions}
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

// channel is a TLS connection to the holder of the leaf key of peer. That chain is not yet verified.
type channel struct {
	socket   *countingSocket
	buffered bufferedSocket
	stream   *tls.Conn
	reader   *bufio.Reader
	writer   *bufio.Writer
	peer     *chain
}

// greeting is the first frame in each direction.
type greeting struct {
	Refusal    string                       `json:"refusal,omitempty"`
	Failure    string                       `json:"failure,omitempty"`
	Admission  *admission                   `json:"admission,omitempty"`
	UnixMillis int64                        `json:"time,omitempty"`
	IsOneShot  bool                         `json:"one_shot,omitempty"`
	Uptime     retentionclock.UptimeReading `json:"uptime,omitzero"`
	Version    string                       `json:"version,omitempty"`
	Site       siteMember                   `json:"site,omitzero"`
	// WaitsForHistory means that the dialler gains nothing from rows that precede their history.
	WaitsForHistory bool `json:"waits_for_history,omitempty"`
	// HasLostCommits is set while the sender waits for commits that it once had.
	HasLostCommits bool `json:"lost_commits,omitempty"`
	// IsTemporary is that of Options.
	IsTemporary bool `json:"temporary,omitempty"`
	// RelayFault is the Fault of the link's first replication.RelayStatus, so that the dialler keeps its substitute.
	RelayFault string `json:"relay_fault,omitempty"`
}

func dialSocket(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", address)
}

func dialChannel(ctx context.Context, config *tls.Config, address string, totals *byteCounts) (*channel, error) {
	socket, err := dialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	return openChannel(ctx, config, socket, tls.Client, totals)
}

// openChannel runs the TLS handshake, and closes socket if that fails. The socket keeps a deadline for
// the greetings.
func openChannel(
	ctx context.Context, config *tls.Config, socket net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, totals *byteCounts,
) (*channel, error) {
	opened := &channel{socket: &countingSocket{Conn: socket, totals: totals}}
	opened.buffered.Conn = opened.socket
	opened.stream = wrap(&opened.buffered, config)
	opened.reader, opened.writer = bufio.NewReader(opened.stream), bufio.NewWriterSize(opened.stream, frameChunkBytes)
	err := socket.SetDeadline(time.Now().Add(handshakeTimeout))
	// Go's default TCP keepalives would use most of an idle link's budget. The protocol has its own.
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP && err == nil {
		err = tcpSocket.SetKeepAlive(false)
	}
	if err == nil {
		err = opened.stream.HandshakeContext(ctx)
	}
	if err == nil {
		opened.peer, err = extractChain(opened.stream.ConnectionState().PeerCertificates[0], config)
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

func extractChain(presented *x509.Certificate, config *tls.Config) (*chain, error) {
	// The serial number is random, so a clone of this node's disk presents another certificate.
	if bytes.Equal(presented.Raw, config.Certificates[0].Certificate[0]) {
		return nil, errSelfConnection
	}
	for _, extension := range presented.Extensions {
		if extension.Id.Equal(chainExtensionID) {
			peer, err := decodeChain(extension.Value)
			if err == nil && !ed25519.PublicKey(peer.getLeaf().nodeKey).Equal(presented.PublicKey) {
				err = fmt.Errorf("%w: the peer does not hold the key of %s", ErrRefused, peer.getLeaf().name)
			}
			return peer, err
		}
	}
	return nil, fmt.Errorf("%w: the peer's certificate is not that of a meshdb node", ErrRefused)
}

// bufferGreeting leaves the greeting for the next flush.
func (c *channel) bufferGreeting(sent greeting) error {
	encoded, err := json.Marshal(sent)
	if err != nil {
		return err
	}
	return writeFrame(c.writer, encoded)
}

// readGreeting returns the peer's greeting, or its refusal or failure as an error.
func (c *channel) readGreeting() (received greeting, err error) {
	encoded, err := readFrame(c.reader, maxGreetingBytes, nil)
	if err == nil {
		err = json.Unmarshal(encoded, &received)
	}
	if err != nil {
		return greeting{}, fmt.Errorf("reading the greeting of %s: %w", c.peer.getLeaf().name, err)
	}
	if received.Refusal != "" {
		return greeting{}, fmt.Errorf("%w %s: %.1024q", errRefusedByPeer, c.peer.getLeaf().name, received.Refusal)
	}
	if received.Failure != "" {
		return greeting{}, fmt.Errorf("%s failed; try again later or through another member: %.1024q", c.peer.getLeaf().name, received.Failure)
	}
	return received, nil
}

// sendLastGreeting sends a greeting and closes the channel.
func (c *channel) sendLastGreeting(sent greeting) error {
	defer c.socket.Close()
	err := errors.Join(c.bufferGreeting(sent), c.writer.Flush(), c.stream.CloseWrite(), c.socket.SetDeadline(time.Now().Add(lingerTimeout)))
	c.drain()
	return err
}

// drain reads until the peer closes or the deadline passes. Closing a socket with unread data would reset
// the connection, and the peer could lose the last message.
func (c *channel) drain() { _, _ = io.Copy(io.Discard, c.reader) }

// refuse tells the peer the reason, closes the channel, and returns the reason as an error.
func (c *channel) refuse(reason error) error {
	_ = c.sendLastGreeting(greeting{Refusal: reason.Error()}) // the refusal stands whether or not it arrives
	return fmt.Errorf("%w: %w", ErrRefused, reason)
}
