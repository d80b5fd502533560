package server

import (
	"io"
	"math"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListenersRefuseReservedDescriptors(t *testing.T) {
	for name, test := range map[string]struct {
		wrap          func(*net.TCPListener, int) reservingListener
		openFileLimit int
		expected      string
	}{
		"SQL":                    {newSQLListener, 4, "Too many connections for the node's limit of 4 open files$"},
		"HTTP":                   {newReservingListener, 4, "^$"},
		"SQL with a high limit":  {newSQLListener, math.MaxInt32, "^accepted$"},
		"HTTP with a high limit": {newReservingListener, math.MaxInt32, "^accepted$"},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			require.NoError(t, err)
			defer listener.Close()
			go func() {
				if accepted, err := test.wrap(listener, test.openFileLimit).Accept(); err == nil {
					_, _ = io.WriteString(accepted, "accepted")
					_ = accepted.Close()
				}
			}()
			client, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer client.Close()
			received, err := io.ReadAll(client)
			require.NoError(t, err)
			require.Regexp(t, test.expected, string(received))
		})
	}
}
