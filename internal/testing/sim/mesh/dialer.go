package mesh

import (
	"errors"
	"slices"
	"time"

	"meshdb/internal/sync/peer"
	"meshdb/internal/sync/replication/replicationtest"
)

// This file models topology.go and dialer.go of internal/sync/peer.

const (
	dialerInterval  = 100 * time.Millisecond
	dialGracePeriod = 1500 * time.Millisecond
	// A connection takes handshakeFlightCount flights of handshakeFlightBytes for TCP and TLS.
	handshakeFlightCount, handshakeFlightBytes = 4, 1000
)

var errLinkReplaced = errors.New("the link is no longer needed")

// dialerSet is the outbound links of one server.
type dialerSet struct {
	ringOrders [][]int
	byServer   []*dialer // nil where the server is not dialled
}

type dialer struct {
	end                  *replicationtest.End // nil before the first connection
	startedAt            time.Duration
	isDialling, isFailed bool
}

func (d *dialer) isLinked() bool {
	return d != nil && d.end != nil && d.end.Link != nil && d.end.Link.IsCompared() && d.end.Link.IsResponsive()
}

func (f *Fleet) startDialers() {
	var names []string
	for _, server := range f.listServers() {
		names = append(names, server.Name)
	}
	getIndexes := func(order []string) (indexes []int) {
		for _, name := range order {
			indexes = append(indexes, slices.Index(names, name))
		}
		return indexes
	}
	for index, name := range names {
		own := &dialerSet{byServer: make([]*dialer, len(names))}
		for _, order := range peer.ListRingOrders(name, slices.Delete(slices.Clone(names), index, index+1)) {
			own.ringOrders = append(own.ringOrders, getIndexes(order))
		}
		f.dialers = append(f.dialers, own)
	}
	for index, server := range f.listServers() {
		var update func()
		update = func() {
			server.Step(func() {
				f.Schedule(0, func() { f.updateDialers(index) })
				f.Schedule(dialerInterval, update)
			})
		}
		update()
	}
}

func (f *Fleet) updateDialers(from int) {
	own, isKept := f.dialers[from], make([]bool, f.options.ClinicCount)
	isVisited := make([]bool, len(isKept))
	for _, order := range own.ringOrders {
		for rank, to := range order {
			if isVisited[to] {
				continue
			}
			isVisited[to] = true
			if f.dialers[to].byServer[from].isLinked() && (own.byServer[to] == nil || from > to) {
				break
			} else if isKept[to] = true; f.keepDialling(from, to, rank == 0) {
				break
			}
		}
	}
	for to, unneeded := range own.byServer {
		if unneeded != nil && !isKept[to] {
			f.closeLink(from, unneeded.end)
			own.byServer[to] = nil
		}
	}
}

// keepDialling reports whether the link works or has just been started. A preferred one is dialled again while it is unresponsive.
func (f *Fleet) keepDialling(from, to int, isPreferred bool) bool {
	own := f.dialers[from]
	if own.byServer[to] == nil {
		own.byServer[to] = &dialer{startedAt: f.Now}
	}
	d := own.byServer[to]
	if d.isLinked() {
		d.isFailed = false
		return true
	}
	isUnresponsive := d.end != nil && d.end.Link != nil && !d.end.Link.IsResponsive()
	if !d.isDialling && (d.end == nil || d.end.IsClosed() || isUnresponsive && isPreferred) {
		d.isDialling = true
		f.runHandshake(from, to, func() {
			if d.isDialling = false; own.byServer[to] == d && !d.isLinked() {
				f.closeLink(from, d.end)
				d.end = f.connectNodes(from, to)
			}
		})
	}
	d.isFailed = d.isFailed || isUnresponsive || f.Now > d.startedAt+dialGracePeriod
	return !d.isFailed
}

// BreakLink cuts the connection that one server has dialled to another, if there is one. With isSilent, neither side is told.
func (f *Fleet) BreakLink(from, to int, isSilent bool) {
	switch d := f.dialers[from].byServer[to]; {
	case d == nil || d.end == nil:
	case isSilent:
		d.end.Drop()
	default:
		d.end.Cut()
	}
}

func (f *Fleet) closeLink(index int, end *replicationtest.End) {
	if node := f.nodes[index]; end != nil {
		node.Step(func() { node.Machine.Abort(end.Link, errLinkReplaced) })
	}
}

// runHandshake calls finish once the flights have crossed the queues of two clinics. A paused server delays it.
func (f *Fleet) runHandshake(from, to int, finish func()) {
	var sendFlight func(from, to, remainingCount int)
	sendFlight = func(from, to, remainingCount int) {
		if remainingCount == 0 {
			finish()
			return
		}
		f.messageBytes["handshake"] += handshakeFlightBytes
		f.Schedule(f.uplinks[from].Add(f.Now, handshakeFlightBytes)+siteDelay-f.Now, func() {
			f.Schedule(f.downlinks[to].Add(f.Now, handshakeFlightBytes)-f.Now, func() {
				proceed := func() { f.Schedule(0, func() { sendFlight(to, from, remainingCount-1) }) }
				if remainingCount%2 == 0 {
					f.nodes[to].Step(proceed)
				} else {
					proceed() // the dialler can be a laptop of that clinic
				}
			})
		})
	}
	sendFlight(from, to, handshakeFlightCount)
}
