package transport

import (
	"crypto/rand"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBulkReadEmptiesTheSocketAndAnIdleOneHoldsNoBuffer(t *testing.T) {
	sender, receiver := net.Pipe()
	defer receiver.Close()
	sent, received := make([]byte, 20*minBulkReadBytes+1), make([]byte, 20*minBulkReadBytes+1)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = (&net.Buffers{sent[:minBulkReadBytes], sent[minBulkReadBytes : len(sent)-1], sent[len(sent)-1:]}).WriteTo(sender)
	}()
	counted := &countingSocket{Conn: receiver, totals: new(ByteCounts)}
	socket := &bufferedSocket{Conn: counted, isAuthorized: true}
	_, err := io.ReadFull(socket, received[:minBulkReadBytes+1])
	require.NoError(t, err)
	require.EqualValues(t, len(sent)-1, counted.own.Received.Load())

	_, err = io.ReadFull(socket, received[minBulkReadBytes+1:])
	require.NoError(t, err)
	require.Equal(t, sent, received)
	require.Nil(t, socket.buffer)
}
