// Package replicationtest runs replication machines on a simulated network, in virtual time and on one
// goroutine. A run is a function of its seed. Messages cross in their real encoding.
package replicationtest

import (
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"meshdb/internal/sync/replication"
)

// RecordOverheadBytes is what TLS adds to each write.
const RecordOverheadBytes = 22

// Network is a virtual clock and its pending events.
type Network struct {
	Now    time.Duration
	Random *rand.Rand
	events eventQueue
	nextID uint64
}

// NewNetwork returns a network at time zero.
func NewNetwork(seed uint64) *Network { return &Network{Random: rand.New(rand.NewPCG(seed, 0))} }

type event struct {
	at  time.Duration
	id  uint64
	run func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(left, right int) bool {
	return q[left].at < q[right].at || q[left].at == q[right].at && q[left].id < q[right].id
}
func (q eventQueue) Swap(left, right int) { q[left], q[right] = q[right], q[left] }
func (q *eventQueue) Push(added any)      { *q = append(*q, added.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// Schedule calls run after delay. Events at one time run in the order of their scheduling.
func (n *Network) Schedule(delay time.Duration, run func()) {
	n.nextID++
	heap.Push(&n.events, event{n.Now + delay, n.nextID, run})
}

// RunUntil runs events until isDone returns true or timeout has passed, and returns which.
func (n *Network) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := n.Now + timeout
	for !isDone() {
		if len(n.events) == 0 || n.events[0].at > deadline {
			n.Now = deadline
			return false
		}
		next := heap.Pop(&n.events).(event)
		n.Now = next.at
		next.run()
	}
	return true
}

// Run runs the events of the next duration.
func (n *Network) Run(duration time.Duration) { n.RunUntil(duration, func() bool { return false }) }

// Node drives one machine.
type Node struct {
	Name    string
	Machine *replication.Machine
	// MaxTaskDelay bounds the random time before a task runs, and again before its result arrives.
	MaxTaskDelay time.Duration
	// TaskDuration can be set by a running task, whose result then arrives that much later.
	TaskDuration time.Duration
	// IsVersion5 makes both sides of the node's later links use the protocol of cluster version 5, without any capability.
	IsVersion5 bool

	network   *Network
	ends      map[*replication.Link]*End
	isScoped  bool
	lastLinks map[string]*replication.Link // by member
	deadline  time.Duration
	isPaused  bool
	deferred  []func()
}

// AddNode starts a machine on replica.
func (n *Network) AddNode(name string, replica replication.Replica) *Node {
	return &Node{
		Name: name, Machine: replication.NewMachine(replica, 2), MaxTaskDelay: time.Millisecond,
		network: n, lastLinks: map[string]*replication.Link{},
		ends: map[*replication.Link]*End{},
	}
}

// SetPaused freezes or wakes the node. Its inputs wait meanwhile.
func (n *Node) SetPaused(isPaused bool) {
	n.isPaused = isPaused
	for !n.isPaused && len(n.deferred) > 0 {
		applyInput := n.deferred[0]
		n.deferred = n.deferred[1:]
		n.Step(applyInput)
	}
}

// EnableScopes is that of the machine.
func (n *Node) EnableScopes(replica replication.ScopeReplica) {
	n.isScoped = replica.IsScoped()
	n.Machine.EnableScopes(replica)
}

// NotifyCommit tells the machine of a local commit.
func (n *Node) NotifyCommit() { n.Step(n.Machine.NotifyCommit) }

// Step calls applyInput, advances the machine, and carries out its output.
func (n *Node) Step(applyInput func()) {
	if n.isPaused {
		n.deferred = append(n.deferred, applyInput)
		return
	}
	applyInput()
	network := n.network
	output := n.Machine.Advance(network.Now)
	var previous *replication.Link
	for _, envelope := range output.Messages {
		n.ends[envelope.Link].send(envelope.Message, envelope.Link != previous)
		previous = envelope.Link
	}
	for _, link := range output.Closed {
		peer := n.ends[link].Peer
		n.ends[link].transmit(0, func() { peer.node.Machine.Disconnect(peer.Link, io.EOF) })
		delete(n.ends, link)
	}
	for _, task := range output.Tasks {
		n.scheduleTaskStep(0, func() {
			n.TaskDuration = 0
			task.Run(context.Background())
			n.scheduleTaskStep(n.TaskDuration, func() { n.Machine.Complete(task) })
		})
	}
	if deadline := output.Deadline; deadline != 0 && (n.deadline <= network.Now || deadline < n.deadline) {
		n.deadline = deadline
		network.Schedule(deadline-network.Now, func() {
			if n.deadline == deadline {
				n.Step(func() {})
			}
		})
	}
}

func (n *Node) scheduleTaskStep(minDelay time.Duration, run func()) {
	n.network.Schedule(minDelay+time.Duration(n.network.Random.Int64N(int64(n.MaxTaskDelay)+1)), func() { n.Step(run) })
}

// Path describes each direction of a connection. Its send buffer is unbounded.
type Path struct {
	Delay          time.Duration // one way
	BytesPerSecond int           // zero for no limit
}

// Queue is a first-in, first-out link of unbounded capacity, which several connections can share.
type Queue struct {
	BytesPerSecond int // zero for no limit
	// ByteCount counts what has entered the queue.
	ByteCount int64
	busyUntil time.Duration
}

// Add returns when byteCount bytes that enter at now have left. A nil queue delays nothing.
func (q *Queue) Add(now time.Duration, byteCount int) time.Duration {
	if q == nil {
		return now
	}
	q.ByteCount, q.busyUntil = q.ByteCount+int64(byteCount), max(q.busyUntil, now)
	if q.BytesPerSecond > 0 {
		q.busyUntil += time.Duration(byteCount) * time.Second / time.Duration(q.BytesPerSecond)
	}
	return q.busyUntil
}

// GetDelay returns how long a byte that enters at now waits.
func (q *Queue) GetDelay(now time.Duration) time.Duration { return max(0, q.busyUntil-now) }

// End is one side of a connection.
type End struct {
	Link *replication.Link
	Peer *End
	Path Path
	// Uplink and Downlink, if set, are shared queues that this side's messages pass before and after the path.
	Uplink, Downlink *Queue
	// SentBytes counts what was written, whether or not it arrived, and SentMessageCount the messages.
	SentBytes, SentMessageCount int
	// Rewrite, if set, replaces each message that this side sends.
	Rewrite func(replication.Message) replication.Message
	// OnSend, if set, is called with each message that this side sends, and its size.
	OnSend func(message replication.Message, byteCount int)
	// Socket, if set, adds packet headers and a send window.
	Socket *Socket

	node      *Node
	pathQueue Queue
	isCut     bool
}

// Connect opens a connection, and returns the dialling side.
func (n *Network) Connect(from, to *Node, path Path, isOneShot bool) *End {
	return n.ConnectWithOptions(from, to, path, replication.LinkOptions{IsOneShot: isOneShot})
}

// ConnectWithOptions is Connect with the dialling side's options, of which it sets Member and IsOutbound.
func (n *Network) ConnectWithOptions(from, to *Node, path Path, options replication.LinkOptions) *End {
	options.Member, options.IsOutbound, options.IsPeerScoped = to.Name, true, to.isScoped
	near, far := &End{node: from, Path: path}, &End{node: to, Path: path}
	near.Peer, far.Peer = far, near
	far.open(replication.LinkOptions{Member: from.Name, IsPeerScoped: from.isScoped, MissingCapabilities: options.MissingCapabilities})
	if options.IsOneShot && to.isScoped {
		to.Step(func() { far.Link.SetPeerOneShot() })
	}
	near.open(options)
	return near
}

func (e *End) open(options replication.LinkOptions) {
	e.node.Step(func() {
		if last := e.node.lastLinks[options.Member]; last != nil && last.IsCompared() {
			options.Baselines = last.ListBaselines()
		}
		options.IsPeerVersion5 = e.node.IsVersion5 || e.Peer.node.IsVersion5
		e.Link = e.node.Machine.Connect(e.node.network.Now, options)
		e.node.lastLinks[options.Member] = e.Link
		e.node.ends[e.Link] = e
	})
}

// IsClosed reports whether this side's link has ended.
func (e *End) IsClosed() bool { return e.Link != nil && e.node.ends[e.Link] == nil }

// ErrCut is the cause with which Cut ends both links.
var ErrCut = errors.New("the simulated connection was cut")

// Cut loses what is in flight, and tells both sides.
func (e *End) Cut() {
	e.Drop()
	for _, end := range []*End{e, e.Peer} {
		end.node.Step(func() { end.node.Machine.Disconnect(end.Link, ErrCut) })
	}
}

// Drop loses all traffic from now on, and tells neither side.
func (e *End) Drop() { e.isCut, e.Peer.isCut = true, true }

func (e *End) send(message replication.Message, isNewRecord bool) {
	if e.Rewrite != nil {
		message = e.Rewrite(message)
	}
	encoded := e.Link.AppendMessage(nil, message)
	byteCount := len(binary.AppendUvarint(nil, uint64(len(encoded)))) + len(encoded)
	if _, isData := message.(*replication.Data); isNewRecord || isData {
		byteCount += RecordOverheadBytes
	}
	if e.Socket != nil {
		byteCount += countHeaderBytes(byteCount, isNewRecord)
	}
	if e.SentMessageCount++; e.OnSend != nil {
		e.OnSend(message, byteCount)
	}
	e.transmit(byteCount, func() {
		machine := e.Peer.node.Machine
		if decoded, err := replication.DecodeMessage(encoded); err != nil {
			machine.Abort(e.Peer.Link, err)
		} else {
			machine.Receive(e.node.network.Now, e.Peer.Link, decoded)
		}
	})
}

func (e *End) transmit(byteCount int, deliver func()) {
	e.SentBytes += byteCount
	arrive := func() {
		if !e.isCut {
			e.Peer.node.Step(deliver)
		}
	}
	if e.Socket == nil {
		e.crossPath(byteCount, arrive)
	} else {
		e.writeSocket(byteCount, arrive)
	}
}

func (e *End) crossPath(byteCount int, arrive func()) {
	network := e.node.network
	e.pathQueue.BytesPerSecond = e.Path.BytesPerSecond
	sentAt := e.pathQueue.Add(e.Uplink.Add(network.Now, byteCount), byteCount)
	network.Schedule(sentAt+e.Path.Delay-network.Now, func() {
		if e.Downlink == nil {
			arrive()
		} else {
			network.Schedule(e.Downlink.Add(network.Now, byteCount)-network.Now, arrive)
		}
	})
}
