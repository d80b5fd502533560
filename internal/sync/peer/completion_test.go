package peer

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"meshdb/internal/sync/transport"

	"github.com/stretchr/testify/require"
)

// delayedListener accepts sockets whose writes after the handshake start later than lingerTimeout, as on an overloaded machine.
type delayedListener struct{ net.Listener }

func (l delayedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &delayedSocket{Conn: socket}, err
}

type delayedSocket struct {
	net.Conn
	isEstablished atomic.Bool
}

func (s *delayedSocket) SetDeadline(deadline time.Time) error {
	if deadline.IsZero() {
		s.isEstablished.Store(true)
	}
	return s.Conn.SetDeadline(deadline)
}

func (s *delayedSocket) Write(data []byte) (int, error) {
	if s.isEstablished.Load() {
		time.Sleep(transport.LingerTimeout * 6 / 5)
	}
	return s.Conn.Write(data)
}

func TestCompletedSyncSucceedsWhenLastWriteIsDelayed(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	laptop := founder.addMember("laptop")
	founder.stop()
	listener, err := net.Listen("tcp", founder.address)
	require.NoError(t, err)
	founder.network, err = Start(Options{Store: founder.Store, Identity: founder.network.identity, Listener: delayedListener{listener}})
	require.NoError(t, err)

	require.NoError(t, laptop.trySync(founder.address))
}
