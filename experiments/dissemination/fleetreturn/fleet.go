package main

import (
	"fmt"
	"time"

	"meshdb/experiments/dissemination/topology"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication/replicationtest"
)

const (
	siteDelay  = 40 * time.Millisecond // one way
	localDelay = time.Millisecond
	// localBytesPerSecond is a laptop's share of the clinic's network.
	localBytesPerSecond = 12_500_000
	// Commits are larger than real ones, which keeps thousands of nodes cheap.
	laptopCommitOperationCount = 128
	liveCommitOperationCount   = 10
)

// fleet is the nodes of a run: servers, then laptops, clinic by clinic.
type fleet struct {
	*replicationtest.Network
	scenario
	nodes              []*modelReplica
	uplinks, downlinks []*replicationtest.Queue // by server
	ends               []*replicationtest.End

	// lastEdits has the clinic of each returning laptop's last commit, and shownCounts how many of those each node shows.
	lastEdits map[causal.Dot]int
	// shownAt has, for a clinic and a node, when the node last added one of that clinic's.
	shownAt     map[[2]int]time.Duration
	shownCounts []int
	completedAt map[int]time.Duration
}

func newFleet(chosen scenario) *fleet {
	f := &fleet{
		Network: replicationtest.NewNetwork(chosen.seed), scenario: chosen, lastEdits: map[causal.Dot]int{},
		shownAt: map[[2]int]time.Duration{}, completedAt: map[int]time.Duration{},
	}
	table := &segmentTable{entries: map[uint64]*logEntry{}}
	f.shownCounts = make([]int, f.clinicCount+f.laptopCount*max(f.homeCount, f.staffedCount))
	for index := range f.shownCounts {
		node := &modelReplica{
			network: f.Network, table: table, coreCount: 2, graph: causal.NewMemoryGraph(), epoch: causal.Epoch(f.Random.Uint64() | 1),
			heads: causal.Coverage{}, positions: map[causal.Epoch][]int32{},
			onShow: func(shown *commit.Commit) { f.countShown(index, shown.Dot) },
		}
		node.Node = f.AddNode(fmt.Sprintf("node-%d", index), node)
		if f.nodes = append(f.nodes, node); index == 0 {
			node.write(1, 1)
		} else {
			node.addEntry(f.nodes[0].log[0])
		}
		if index < f.clinicCount {
			node.coreCount = 4
			bytesPerSecond := int(f.linkMbits[index%len(f.linkMbits)] * 125_000)
			f.uplinks = append(f.uplinks, &replicationtest.Queue{BytesPerSecond: bytesPerSecond})
			f.downlinks = append(f.downlinks, &replicationtest.Queue{BytesPerSecond: int(float64(bytesPerSecond) * f.downlinkFactor)})
		}
	}
	return f
}

func (f *fleet) countShown(index int, dot causal.Dot) {
	if clinic, isLast := f.lastEdits[dot]; isLast {
		f.shownAt[[2]int{clinic, index}] = f.Now
		if f.shownCounts[index]++; f.shownCounts[index] == f.homeCount*f.laptopCount {
			f.completedAt[index] = f.Now
		}
	}
}

func (f *fleet) getClinic(index int) int {
	if index < f.clinicCount {
		return index
	}
	return (index - f.clinicCount) / f.laptopCount
}

func (f *fleet) connect(from, to int) *replicationtest.End {
	fromClinic, toClinic := f.getClinic(from), f.getClinic(to)
	path := replicationtest.Path{Delay: siteDelay}
	if fromClinic == toClinic {
		path = replicationtest.Path{Delay: localDelay, BytesPerSecond: localBytesPerSecond}
	}
	end := f.Connect(f.nodes[from].Node, f.nodes[to].Node, path, false)
	if fromClinic != toClinic {
		end.Uplink, end.Downlink = f.uplinks[fromClinic], f.downlinks[toClinic]
		end.Peer.Uplink, end.Peer.Downlink = f.uplinks[toClinic], f.downlinks[fromClinic]
		f.ends = append(f.ends, end, end.Peer)
	}
	return end
}

// connectServers links the servers as internal/sync/peer does.
func (f *fleet) connectServers() {
	for _, link := range topology.ListServerLinks(f.clinicCount) {
		end := f.connect(link[0], link[1])
		end.Link.SetBetweenServers(true)
		end.Peer.Link.SetBetweenServers(true)
	}
}

// connectLaptop links a laptop to its server, and to another if that stops answering.
func (f *fleet) connectLaptop(index int) {
	end := f.connect(index, f.getClinic(index))
	var checkServer func()
	checkServer = func() {
		if end.Link.IsResponsive() {
			f.Schedule(20*time.Millisecond, checkServer)
			return
		}
		const handshakeDelay = 4 * siteDelay // TCP and TLS
		if first := f.clinicCount; f.hasTrading && index > first {
			f.Schedule(3*handshakeDelay, func() { f.connect(index, first) })
		} else {
			f.Schedule(handshakeDelay, func() { f.connect(index, 1+f.Random.IntN(f.clinicCount-1)) })
		}
	}
	if f.failureDelay > 0 && f.getClinic(index) == 0 {
		checkServer()
	}
}

func (f *fleet) writeOfflineEdits(index int) {
	const segmentCommitCount = commit.SegmentOperationCount / laptopCommitOperationCount
	var last causal.Dot
	for remaining := f.editCount / laptopCommitOperationCount; remaining > 0; remaining -= segmentCommitCount {
		last = f.nodes[index].write(min(remaining, segmentCommitCount), laptopCommitOperationCount)
	}
	f.lastEdits[last] = f.getClinic(index)
	f.countShown(index, last)
}

func (f *fleet) writeContinuously(index int) {
	node := f.nodes[index]
	node.Step(func() {
		node.write(1, liveCommitOperationCount)
		node.Machine.NotifyCommit()
		interval := f.Random.ExpFloat64() * liveCommitOperationCount / float64(f.liveRate)
		f.Schedule(time.Duration(interval*float64(time.Second)), func() { f.writeContinuously(index) })
	})
}
