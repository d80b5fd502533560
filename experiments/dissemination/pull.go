package main

import (
	"time"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication/replicationtest"
)

const failingServer = 0

// pull is the product's protocol.
type pull struct {
	*run
	nodes []*replicationtest.Node
	ends  []*replicationtest.End
}

func newPull(shared *run) *pull {
	p := &pull{run: shared}
	for index, replica := range shared.replicas {
		p.nodes = append(p.nodes, p.AddNode(getName(index), replica))
		p.nodes[index].MaxTaskDelay = maxStoreDelay
	}
	if p.hasFailure {
		p.Schedule(2*time.Second, func() { p.nodes[failingServer].SetPaused(true) })
	}
	return p
}

func (p *pull) connect(from, to int, delay time.Duration) {
	end := p.Connect(p.nodes[from], p.nodes[to], replicationtest.Path{Delay: delay}, false)
	p.ends = append(p.ends, end)
	if p.hasFailure && to == failingServer && from >= p.serverCount {
		p.fallBackWhenUnresponsive(from, end)
	}
}

// fallBackWhenUnresponsive does what internal/sync/peer does for a laptop whose clinic stops answering.
func (p *pull) fallBackWhenUnresponsive(laptop int, end *replicationtest.End) {
	if end.Link.IsResponsive() {
		p.Schedule(10*time.Millisecond, func() { p.fallBackWhenUnresponsive(laptop, end) })
		return
	}
	const handshakeDelay = 4 * siteDelay // TCP and TLS
	p.Schedule(handshakeDelay, func() { p.connect(laptop, 1+p.Random.IntN(p.serverCount-1), siteDelay) })
}

func (p *pull) publish(writer int, _ *commit.Commit) { p.nodes[writer].NotifyCommit() }

func (p *pull) count() (byteCount, receivedCount int64) {
	for _, end := range p.ends {
		byteCount += int64(end.SentBytes + end.Peer.SentBytes)
	}
	for _, counted := range p.nodes {
		receivedCount += counted.Machine.GetTotals().Received
	}
	return byteCount, receivedCount
}
