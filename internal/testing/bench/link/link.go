// Package link is a TCP proxy on loopback that behaves as a slow, distant or broken network link.
//
// Each direction has its own bandwidth, which all connections share. The proxy reads no faster than the
// link carries, so senders feel backpressure, and bytes in flight at a cut are lost.
package link

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"meshdb/internal/base/concurrent"
)

const (
	minChunkBytes, maxChunkBytes = 1500, 16 << 10
	// maxChunkDuration shortens the chunks of a slow line, because a chunk's first byte is delivered with its last.
	maxChunkDuration = 250 * time.Millisecond
	// queueLength bounds the chunks in flight on one connection, as a TCP window does.
	queueLength = 1024
)

// Conditions describes a link. The zero value adds no limit.
type Conditions struct {
	// BitsPerSecond is the bandwidth of each direction, unless UplinkBitsPerSecond gives that towards the target.
	BitsPerSecond, UplinkBitsPerSecond float64
	RoundTrip                          time.Duration
}

// NewRoute returns a route with lines of its own.
func (c Conditions) NewRoute() Route {
	return Route{[]*Line{NewLine(cmp.Or(c.UplinkBitsPerSecond, c.BitsPerSecond))}, []*Line{NewLine(c.BitsPerSecond)}, c.RoundTrip}
}

// Link forwards the connections made to its address to one target.
type Link struct {
	findRoute func(clientPort int) Route
	target    string
	listener  net.Listener
	group     sync.WaitGroup

	mutex sync.Mutex
	// connections holds the function that closes each open connection.
	connections map[net.Conn]context.CancelFunc
	filter      Filter

	upBytes, downBytes atomic.Int64
	isSilent           atomic.Bool
	outageCount        atomic.Int64
}

// Filter reports whether the link refuses the client that dialled from clientPort.
type Filter func(clientPort int) bool

func refuseAll(int) bool { return true }

func (f Filter) isRefused(client net.Conn) bool {
	return f != nil && f(client.RemoteAddr().(*net.TCPAddr).Port)
}

// Listen starts a link to the address target. The caller closes it.
func Listen(target string, conditions Conditions) (*Link, error) {
	route := conditions.NewRoute()
	return ListenWithRoutes(target, func(int) Route { return route })
}

// ListenWithRoutes is Listen for clients whose routes differ, or share lines with other links.
func ListenWithRoutes(target string, findRoute func(clientPort int) Route) (*Link, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	link := &Link{findRoute: findRoute, target: target, listener: listener, connections: make(map[net.Conn]context.CancelFunc)}
	link.group.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			link.group.Go(func() { link.serveConnection(connection) })
		}
	})
	return link, nil
}

// GetAddress returns the address to dial instead of the target.
func (l *Link) GetAddress() string { return l.listener.Addr().String() }

// CountBytes returns the bytes that the link has carried towards the target and back from it.
func (l *Link) CountBytes() (up, down int64) {
	return l.upBytes.Load(), l.downBytes.Load()
}

// Cut closes every connection, and accepts new ones.
func (l *Link) Cut() {
	l.SetFilter(refuseAll)
	l.SetFilter(nil)
}

// SetSilent starts or ends an outage that neither side is told of. A connection that is open or made during it loses
// all of its later bytes, as when a NAT has forgotten it.
func (l *Link) SetSilent(isSilent bool) {
	if l.isSilent.Store(isSilent); isSilent {
		l.outageCount.Add(1)
	}
}

// SetFilter closes the connections that filter refuses, now and until the next call. nil refuses none.
func (l *Link) SetFilter(filter Filter) {
	l.mutex.Lock()
	l.filter = filter
	connections := maps.Clone(l.connections)
	l.mutex.Unlock()
	// A filter can be slow, and must not delay new connections.
	var group sync.WaitGroup
	for client, cancel := range connections {
		group.Go(func() {
			if filter.isRefused(client) {
				cancel()
			}
		})
	}
	group.Wait()
}

// Close ends every connection and stops listening.
func (l *Link) Close() error {
	err := l.listener.Close()
	l.SetFilter(refuseAll)
	l.group.Wait()
	return err
}

func (l *Link) serveConnection(client net.Conn) {
	defer client.Close()
	ctx, cancel := context.WithCancel(context.Background())
	l.mutex.Lock()
	l.connections[client] = cancel
	filter := l.filter
	l.mutex.Unlock()
	defer func() {
		cancel()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.connections, client)
	}()
	outageCount, wasSilent := l.outageCount.Load(), l.isSilent.Load()
	isLost := func() bool { return wasSilent || l.outageCount.Load() != outageCount }
	route := l.findRoute(client.RemoteAddr().(*net.TCPAddr).Port)
	// The TCP handshake takes a round trip.
	if filter.isRefused(client) || concurrent.Sleep(ctx, route.RoundTrip) != nil {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", l.target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { client.Close(); server.Close() })
	var group sync.WaitGroup
	group.Go(func() { forwardBytes(ctx, cancel, isLost, client, server, route.Up, route.RoundTrip/2, &l.upBytes) })
	forwardBytes(ctx, cancel, isLost, server, client, route.Down, route.RoundTrip/2, &l.downBytes)
	group.Wait()
}

type chunk struct {
	content []byte
	arrival time.Time
}

// forwardBytes copies source to destination, and calls cancel if destination fails.
func forwardBytes(
	ctx context.Context, cancel func(), isLost func() bool, source, destination net.Conn, lines []*Line, delay time.Duration, byteCount *atomic.Int64,
) {
	queue := make(chan chunk, queueLength)
	go func() {
		defer close(queue)
		for content := make([]byte, getChunkBytes(lines)); ; {
			length, err := source.Read(content)
			if err != nil {
				return
			} else if isLost() {
				continue
			}
			byteCount.Add(int64(length))
			end, err := transmitChunk(ctx, lines, length)
			if err != nil {
				return
			}
			queue <- chunk{bytes.Clone(content[:length]), end.Add(delay)}
		}
	}()
	for next := range queue {
		if concurrent.Sleep(ctx, time.Until(next.arrival)) == nil && !isLost() {
			if _, err := destination.Write(next.content); err != nil {
				cancel()
			}
		}
	}
	if !isLost() {
		_ = destination.(*net.TCPConn).CloseWrite()
	}
}
