package server

import (
	"fmt"
	"net"

	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/sql/engine"
)

// reservingListener keeps file descriptors for the store, which cannot continue without its next log file. The kernel assigns
// the lowest free descriptor, so it refuses a connection that gets one of descriptorLimit or more.
type reservingListener struct {
	*net.TCPListener
	descriptorLimit int
	refuse          func(net.Conn)
}

// newReservingListener leaves a quarter of openFileLimit to the store.
func newReservingListener(listener *net.TCPListener, openFileLimit int) reservingListener {
	return reservingListener{listener, openFileLimit / 4 * 3, func(refused net.Conn) { _ = refused.Close() }}
}

// newSQLListener leaves a further eighth to peers and HTTP.
func newSQLListener(listener *net.TCPListener, openFileLimit int) reservingListener {
	return reservingListener{listener, openFileLimit / 8 * 5, func(refused net.Conn) {
		engine.RefuseConnection(refused, mysql.ERConCount, fmt.Sprintf("Too many connections for the node's limit of %d open files", openFileLimit))
	}}
}

func (l reservingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		isAllowed := false
		if socket, err := accepted.SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { isAllowed = descriptor < uintptr(l.descriptorLimit) }) // it fails only once closed
		}
		if isAllowed {
			return accepted, nil
		}
		l.refuse(accepted)
	}
}
