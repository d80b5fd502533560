package main

import (
	"time"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/replication/replicationtest"
)

// frameBytes is a frame's length and type.
const frameBytes = 3

// push forwards each new commit at once to every neighbour but the one that sent it. Links are FIFO and
// never fail here, so commits arrive in causal order. It sends no confirmation, which favours it.
type push struct {
	*run
	neighbours               [][]neighbour
	byteCount, receivedCount int64
}

type neighbour struct {
	index int
	delay time.Duration
}

func newPush(shared *run) *push {
	return &push{run: shared, neighbours: make([][]neighbour, shared.nodeCount)}
}

func (p *push) connect(from, to int, delay time.Duration) {
	p.neighbours[from] = append(p.neighbours[from], neighbour{to, delay})
	p.neighbours[to] = append(p.neighbours[to], neighbour{from, delay})
}

func (p *push) publish(writer int, written *commit.Commit) {
	item := replication.EncodeSegment(commit.EncodeSegment([]commit.Commit{*written}))
	p.forward(writer, writer, written, int64(len(item)+frameBytes+replicationtest.RecordOverheadBytes))
}

func (p *push) forward(holder, sender int, forwarded *commit.Commit, byteCount int64) {
	for _, next := range p.neighbours[holder] {
		if next.index == sender {
			continue
		}
		p.byteCount += byteCount
		p.Schedule(next.delay+maxStoreDelay, func() {
			p.receivedCount++
			if replica := p.replicas[next.index]; !replica.GetGraph().Covers(forwarded.Dot) {
				replica.Add(forwarded)
				p.latencies = append(p.latencies, p.Now-p.writtenAt[forwarded.Dot])
				p.forward(next.index, holder, forwarded, byteCount)
			}
		})
	}
}

func (p *push) count() (byteCount, receivedCount int64) { return p.byteCount, p.receivedCount }
