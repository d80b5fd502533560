package link

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startEchoLink returns a link to a server that sends back what it receives.
func startEchoLink(t *testing.T, conditions Conditions) *Link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(connection, connection)
				connection.Close()
			}()
		}
	}()
	link, err := Listen(listener.Addr().String(), conditions)
	require.NoError(t, err)
	t.Cleanup(func() { link.Close() })
	return link
}

func dialLink(t *testing.T, link *Link) net.Conn {
	connection, err := net.Dial("tcp", link.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func echoBytes(connection net.Conn, content []byte) ([]byte, error) {
	go func() { _, _ = connection.Write(content) }()
	echoed := make([]byte, len(content))
	_, err := io.ReadFull(connection, echoed)
	return echoed, err
}

func TestLinkCarriesNoMoreThanItsBandwidth(t *testing.T) {
	link := startEchoLink(t, Conditions{BitsPerSecond: 8e6, RoundTrip: 50 * time.Millisecond})
	content, start := bytes.Repeat([]byte("0123456789"), 20_000), time.Now()
	echoed, err := echoBytes(dialLink(t, link), content)
	require.NoError(t, err)
	assert.Equal(t, content, echoed)
	// A handshake, a round trip and 200 ms of transmission.
	assert.GreaterOrEqual(t, time.Since(start), 300*time.Millisecond)
	up, down := link.CountBytes()
	assert.Equal(t, []int64{200_000, 200_000}, []int64{up, down})
}

func TestFilterClosesOnlyRefusedClients(t *testing.T) {
	link := startEchoLink(t, Conditions{})
	refused, accepted := dialLink(t, link), dialLink(t, link)
	_, err := echoBytes(refused, []byte("before"))
	require.NoError(t, err)
	link.SetFilter(func(clientPort int) bool { return clientPort == refused.LocalAddr().(*net.TCPAddr).Port })
	_, err = echoBytes(refused, []byte("after"))
	assert.Error(t, err)
	_, err = echoBytes(accepted, []byte("after"))
	assert.NoError(t, err)

	link.Cut()
	_, err = echoBytes(accepted, []byte("cut"))
	assert.Error(t, err)
	_, err = echoBytes(dialLink(t, link), []byte("again"))
	assert.NoError(t, err)
}
