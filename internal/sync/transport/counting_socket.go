package transport

import (
	"net"
	"sync/atomic"
)

type ByteCounts struct{ Sent, Received atomic.Int64 }

// countingSocket counts the bytes under TLS, for itself and in the node's totals.
type countingSocket struct {
	net.Conn
	own    ByteCounts
	totals *ByteCounts
}

func (s *countingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.own.Received.Add(int64(byteCount))
	s.totals.Received.Add(int64(byteCount))
	return byteCount, err
}

func (s *countingSocket) Write(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Write(buffer)
	s.own.Sent.Add(int64(byteCount))
	s.totals.Sent.Add(int64(byteCount))
	return byteCount, err
}
