package transport

import (
	"net"
	"sync"
)

// A read of minBulkReadBytes starts reads of bulkReadBytes, which is several times the receive buffer of a new socket.
const minBulkReadBytes, bulkReadBytes = 8 << 10, 1 << 20

var bulkBufferPool = sync.Pool{New: func() any { return new([bulkReadBytes]byte) }}

// bufferedSocket empties the socket's receive buffer with each read, whereas TLS reads about a record at a time. A busy node
// would otherwise grant credit while earlier data waits in the buffers of the sender or a proxy, where a reset discards it.
// A connection has a buffer only while bulk data arrives.
type bufferedSocket struct {
	net.Conn
	isAuthorized bool // until then, the peer cannot cause an allocation
	buffer       *[bulkReadBytes]byte
	unread       []byte
}

func (s *bufferedSocket) Read(destination []byte) (byteCount int, err error) {
	if s.buffer == nil {
		if byteCount, err = s.Conn.Read(destination); byteCount >= minBulkReadBytes && s.isAuthorized {
			s.buffer = bulkBufferPool.Get().(*[bulkReadBytes]byte)
		}
		return byteCount, err
	}
	isBulk := true
	if len(s.unread) == 0 {
		if byteCount, err = s.Conn.Read(s.buffer[:]); byteCount == 0 {
			return 0, err
		}
		s.unread, isBulk = s.buffer[:byteCount], byteCount >= minBulkReadBytes
	}
	byteCount = copy(destination, s.unread)
	if s.unread = s.unread[byteCount:]; len(s.unread) == 0 && !isBulk {
		bulkBufferPool.Put(s.buffer)
		s.buffer, s.unread = nil, nil
	}
	return byteCount, nil
}
