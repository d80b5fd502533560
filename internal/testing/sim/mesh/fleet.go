// Package mesh simulates many full servers on limited links, in virtual time. It runs the real replication state machine, with its
// real messages and segment headers. The store, the TCP connections and the dialers of internal/sync/peer are models.
package mesh

import (
	"fmt"
	"reflect"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/replication/replicationtest"
)

const (
	siteDelay  = 40 * time.Millisecond // one way
	localDelay = time.Millisecond
	// localBytesPerSecond is a laptop's share of the clinic's network.
	localBytesPerSecond = 12_500_000
	// socketWindowBytes lets one connection fill 10 Mbit/s.
	socketWindowBytes = 128 << 10
	// Offline commits are larger than real ones, which keeps thousands of nodes cheap.
	laptopCommitOperationCount = 128
	// linkUpDuration precedes each measurement.
	linkUpDuration = 2 * time.Second
)

// Options describes a fleet.
type Options struct {
	Seed uint64
	// Each clinic has a server. The first HomeCount have LaptopCount laptops that return with EditCount operations each.
	ClinicCount, HomeCount, LaptopCount, EditCount int
	// LinkMbits has the clinics' uplinks, repeated in this order. A downlink is DownlinkFactor times that, or unlimited for 0.
	LinkMbits      []float64
	DownlinkFactor float64
	// EditsPerCommit is the size of a live commit. More than 1 makes a run cheaper.
	EditsPerCommit int
	// ReferralRate is the number of referrals a second, between random clinics without laptops.
	ReferralRate float64
}

// Fleet is the nodes of a run: the servers, and then the laptops by clinic.
type Fleet struct {
	*replicationtest.Network
	options            Options
	history            *history
	nodes              []*replica
	uplinks, downlinks []*replicationtest.Queue // by server
	dialers            []*dialerSet             // by server
	sockets            map[*replicationtest.End]bool
	editRates          []float64 // by server
	recorder
}

// NewFleet returns a fleet whose servers are linked.
func NewFleet(options Options) *Fleet {
	f := &Fleet{
		Network: replicationtest.NewNetwork(options.Seed), options: options, history: &history{entries: map[uint64]*logEntry{}, encodesEdits: options.HomeCount > 0},
		sockets: map[*replicationtest.End]bool{}, editRates: make([]float64, options.ClinicCount),
	}
	nodeCount := options.ClinicCount + options.HomeCount*options.LaptopCount
	for index := range nodeCount {
		f.history.writers = append(f.history.writers, &writer{
			epoch: causal.Epoch(f.Random.Uint64()&^nodeIndexMask | uint64(index)), totalWeights: []int{0}, isOffline: index >= options.ClinicCount,
		})
		node := &replica{
			network: f.Network, history: f.history, index: index, coreCount: 2, graph: causal.NewMemoryGraph(),
			epochs: make([]heldEpoch, nodeCount), onShow: func() { f.recordShown(index) },
		}
		node.Node = f.AddNode(fmt.Sprintf("node-%d", index), node)
		if f.nodes = append(f.nodes, node); index == 0 {
			node.writeCommits(1, 1)
		} else {
			node.addEntries(f.nodes[0].log)
		}
		if index < options.ClinicCount {
			node.coreCount = 3
			bytesPerSecond := options.LinkMbits[index%len(options.LinkMbits)] * 125_000
			f.uplinks = append(f.uplinks, &replicationtest.Queue{BytesPerSecond: int(bytesPerSecond)})
			f.downlinks = append(f.downlinks, &replicationtest.Queue{BytesPerSecond: int(bytesPerSecond * options.DownlinkFactor)})
		}
	}
	f.startRecording()
	f.startDialers()
	f.Run(linkUpDuration)
	return f
}

func (f *Fleet) listServers() []*replica { return f.nodes[:f.options.ClinicCount] }

func (f *Fleet) getClinic(index int) int {
	if index < f.options.ClinicCount {
		return index
	}
	return (index - f.options.ClinicCount) / f.options.LaptopCount
}

func (f *Fleet) connectNodes(from, to int) *replicationtest.End {
	fromClinic, toClinic := f.getClinic(from), f.getClinic(to)
	if fromClinic == toClinic {
		return f.Connect(f.nodes[from].Node, f.nodes[to].Node, replicationtest.Path{Delay: localDelay, BytesPerSecond: localBytesPerSecond}, false)
	}
	near := f.Connect(f.nodes[from].Node, f.nodes[to].Node, replicationtest.Path{Delay: siteDelay}, false)
	near.Uplink, near.Downlink = f.uplinks[fromClinic], f.downlinks[toClinic]
	near.Peer.Uplink, near.Peer.Downlink = f.uplinks[toClinic], f.downlinks[fromClinic]
	for _, end := range []*replicationtest.End{near, near.Peer} {
		end.Socket, f.sockets[end] = &replicationtest.Socket{WindowBytes: socketWindowBytes}, true
		end.OnSend = f.countMessage
	}
	f.nodes[from].Step(func() { near.Link.SetBetweenServers(max(from, to) < f.options.ClinicCount) })
	f.nodes[to].Step(func() { near.Peer.Link.SetBetweenServers(max(from, to) < f.options.ClinicCount) })
	f.stage.NewLinkCount++
	return near
}

func (f *Fleet) countMessage(message replication.Message, byteCount int) {
	f.messageBytes[reflect.TypeOf(message).Elem().Name()] += int64(byteCount)
	if data, isData := message.(*replication.Data); isData && data.Offset == 0 {
		f.segmentCount++
	}
}

// SetEditRate makes each of the first serverCount servers take rate edits a second, at random times.
func (f *Fleet) SetEditRate(serverCount int, rate float64) {
	for index := range serverCount {
		wasIdle := f.editRates[index] == 0
		if f.editRates[index] = rate; wasIdle {
			f.scheduleEdit(index)
		}
	}
}

// scheduleEdit groups the edits of editGroupDuration, as a store groups its commits.
func (f *Fleet) scheduleEdit(index int) {
	const editGroupDuration = 20 * time.Millisecond
	rate := f.editRates[index] / float64(f.options.EditsPerCommit)
	if rate == 0 {
		return
	}
	commitCount := max(1, int(rate*editGroupDuration.Seconds()))
	f.Schedule(time.Duration(f.Random.ExpFloat64()*float64(commitCount)/rate*float64(time.Second)), func() {
		node := f.nodes[index]
		node.Step(func() {
			node.writeCommits(commitCount, f.options.EditsPerCommit)
			node.Machine.NotifyCommit()
			f.scheduleEdit(index)
		})
	})
}

// SetPaused freezes or wakes a server.
func (f *Fleet) SetPaused(index int, isPaused bool) { f.nodes[index].SetPaused(isPaused) }

// ReturnLaptops gives each laptop its offline edits, and links it to its server.
func (f *Fleet) ReturnLaptops() {
	const segmentCommitCount = commit.SegmentOperationCount / laptopCommitOperationCount
	for index := f.options.ClinicCount; index < len(f.nodes); index++ {
		var last causal.Dot
		for remaining := f.options.EditCount / laptopCommitOperationCount; remaining > 0; remaining -= segmentCommitCount {
			last = f.nodes[index].writeCommits(min(remaining, segmentCommitCount), laptopCommitOperationCount)
		}
		f.backlogs = append(f.backlogs, last)
		f.connectLaptop(index, f.getClinic(index))
	}
}

// connectLaptop links a laptop to a server, and to another if that stops answering.
func (f *Fleet) connectLaptop(index, server int) {
	end := f.connectNodes(index, server)
	var checkServer func()
	checkServer = func() {
		if end.Link.IsResponsive() {
			f.Schedule(dialerInterval, checkServer)
		} else {
			substitute := 1 + f.Random.IntN(f.options.ClinicCount-1)
			f.runHandshake(f.getClinic(index), substitute, func() { f.connectNodes(index, substitute) })
		}
	}
	checkServer()
}

// ComputeBoundSeconds returns what the slowest source, the slowest receiver, or all uplinks together need for the laptops' edits.
func (f *Fleet) ComputeBoundSeconds() (seconds float64) {
	totalRate, clinicBytes := 0.0, float64(f.options.LaptopCount*f.options.EditCount*bytesPerOperation)
	for clinic, uplink := range f.uplinks {
		missingBytes := clinicBytes * float64(f.options.HomeCount)
		if totalRate += float64(uplink.BytesPerSecond); clinic < f.options.HomeCount {
			missingBytes -= clinicBytes
			seconds = max(seconds, clinicBytes/float64(uplink.BytesPerSecond))
		}
		if rate := f.downlinks[clinic].BytesPerSecond; rate > 0 {
			seconds = max(seconds, missingBytes/float64(rate))
		}
	}
	return max(seconds, clinicBytes*float64(f.options.HomeCount*(f.options.ClinicCount-1))/totalRate)
}
