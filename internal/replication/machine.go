// Package replication is the sync protocol as a state machine. It does no I/O, reads no clock and starts
// no goroutine, and equal inputs give equal outputs. A driver feeds it messages, local commits and
// finished tasks, and after each batch of inputs calls Advance and carries out the Output.
//
// Two nodes first compare version vectors (comparison.go). From then on each announces what becomes durable
// (announcement.go), and requests what a neighbour has announced and no other was asked for (request.go).
//
// Invariants:
//   - Every announced set is causally closed, and a request covers all of a neighbour's set that is neither
//     held nor requested. A request thus depends only on older requests, the oldest can always be applied,
//     and bounded buffers cannot deadlock (apply.go). Cancelling a request cancels those that may depend on it.
//   - Only durable commits are announced, so an announcement is also a confirmation.
//   - A sender has at most the receiver's credit in flight (receiver.go, responder.go), so a slow peer grows
//     no queue, and a cut loses a fraction of a second of data.
package replication

import (
	"fmt"
	"slices"
	"time"

	"meshdb/internal/causal"
)

// Machine is one node's protocol state. It is not safe for concurrent use.
type Machine struct {
	replica      Replica
	graph        *causal.Graph
	decoderCount int
	now          time.Duration
	output       Output
	links        []*Link
	totals       Counts

	// local is the durable commit set as of the last refresh.
	local causal.Coverage
	announcer
	confirmer
	baselines []*baseline // least recently used first

	// requests holds the log requests that are not wholly applied, oldest first. requested is the last
	// commit in them of each epoch.
	requests      []*request
	requested     causal.Coverage
	lastRequestID uint64
	partialItems  []*partialItem // oldest first
	applier

	sharedReads    []*sharedRead // oldest first
	exports        []*export
	snapshotImport *snapshotImport // nil unless a snapshot is being received
}

// Counts are commits that crossed one or all links. Received includes Duplicates: commits that were already
// held, or were dropped and must cross again.
type Counts struct{ Sent, Received, Duplicates int64 }

// Envelope is a message for a link.
type Envelope struct {
	Link    *Link
	Message Message
}

// Output is what the driver must do.
type Output struct {
	// Messages must be delivered in order on each link, or the link disconnected.
	Messages []Envelope
	Tasks    []*Task
	// Closed lists the links that ended. The driver sends their last messages and closes the connections.
	Closed []*Link
	// Deadline is the time by which Advance must be called again, or zero if there is none.
	Deadline time.Duration
	// HasLinkChanged is set when a link's IsCompared, IsResponsive, ListLost or HasCaughtUp may have changed, and when
	// it completes its first checkpoint.
	HasLinkChanged bool
}

// NewMachine returns a machine without links. decoderCount bounds its concurrent decoding tasks.
func NewMachine(replica Replica, decoderCount int) *Machine {
	m := &Machine{
		replica: replica, graph: replica.GetGraph(), decoderCount: decoderCount,
		local: causal.Coverage{}, requested: causal.Coverage{},
	}
	m.refresh()
	return m
}

// GetTotals returns the counts of all links so far.
func (m *Machine) GetTotals() Counts { return m.totals }

// Connect adds a link to an authenticated member. Times are on any monotonic scale that starts at or above zero.
func (m *Machine) Connect(now time.Duration, options LinkOptions) *Link {
	m.now = now
	link := &Link{machine: m, options: options, openedAt: now, unannounced: map[causal.Epoch]Tip{}}
	link.lastReceivedAt, link.checkpointAt, link.pingInterval = now, now, minPingInterval
	link.grantedLimit, link.sendLimit = minWindowBytes, minWindowBytes
	m.links = append(m.links, link)
	link.sendHello()
	return link
}

// Disconnect ends a link whose connection failed with cause. What it delivered is still applied. It does
// nothing if the link has ended.
func (m *Machine) Disconnect(link *Link, cause error) {
	if link.isClosed {
		return
	}
	link.finalConfirmed, link.finalProgress = link.GetConfirmed(), link.GetProgress()
	link.isClosed, link.err = true, cause
	m.links = slices.DeleteFunc(slices.Clone(m.links), func(other *Link) bool { return other == link })
	m.output.Closed, m.output.HasLinkChanged = append(m.output.Closed, link), true
	m.cancelTransfers(link)
	link.dropResponses()
}

// Abort is Disconnect, and tells the peer the cause first.
func (m *Machine) Abort(link *Link, cause error) {
	link.send(&Close{Reason: cause.Error()})
	m.Disconnect(link, cause)
}

// Shutdown ends every link and releases every snapshot. The driver goes on until no task is left.
func (m *Machine) Shutdown(cause error) {
	for _, link := range m.links {
		m.Abort(link, cause)
	}
	for _, open := range m.exports {
		open.isReleased = true
	}
}

// NotifyCommit tells the machine that the replica's graph may have changed.
func (m *Machine) NotifyCommit() { m.isStale = true }

// Complete takes the result of a task that has run.
func (m *Machine) Complete(task *Task) { task.finish() }

// Receive takes a message from a link. An invalid message ends the link and changes nothing else.
func (m *Machine) Receive(now time.Duration, link *Link, message Message) {
	m.now = now
	if link.isClosed {
		return
	}
	link.observeMessage(message)
	if err := m.dispatch(link, message); err != nil {
		m.Abort(link, err)
	}
}

func (m *Machine) dispatch(link *Link, message Message) error {
	if !link.isExpected(message) {
		return fmt.Errorf("%w: unexpected %s message", ErrProtocol, getMessageType(message).Name())
	}
	switch message := message.(type) {
	case *Hello:
		return link.receiveHello(message)
	case *Summary:
		return link.receiveSummary(message)
	case *AncestryQuery:
		link.receiveAncestryQuery(message)
	case *Ancestry:
		return link.compare(message.Dots)
	case *Comparison:
		link.receiveComparison(message)
	case *Announcement:
		return link.receiveAnnouncement(message)
	case *LogRequest:
		return link.receiveLogRequest(message)
	case *SnapshotRequest:
		return link.receiveSnapshotRequest(message)
	case *Cancel:
		link.receiveCancel(message)
	case *Data:
		return link.receiveData(message)
	case *Pruned:
		link.receivePruned(message)
	case *Credit:
		link.sendLimit = max(link.sendLimit, message.Limit)
	case *HolderQuery:
		link.receivedQuery = message.Dot
	case *Holders:
		link.isHolderQueryOutstanding, link.reportedHolders = false, *message
	case *Ping:
		link.send(&Pong{})
	case *Finish:
		link.isFinishRequested = true
	case *Close:
		m.Disconnect(link, link.getCloseError(message))
	}
	return nil
}

// Advance makes the decisions that the inputs and the time call for, and returns all output since its last call.
func (m *Machine) Advance(now time.Duration) Output {
	m.now = now
	for _, link := range m.links {
		link.detectFailure()
		link.finish()
	}
	m.scheduleApply()
	m.scheduleDecoding()
	m.announce()
	for _, link := range m.links {
		m.moveSlowRequests(link)
	}
	m.scheduleStaging()
	for _, link := range m.links {
		m.requestOffered(link)
		link.exchangeHolders()
		link.grantCredit()
		link.respond()
		link.sendKeepalive()
	}
	m.scheduleConfirmation()
	m.closeExports()
	m.partialItems = slices.DeleteFunc(m.partialItems, func(kept *partialItem) bool { return m.isDue(kept.expiresAt) })

	output := m.output
	m.output = Output{}
	return output
}

// isDue reports whether deadline has passed, and otherwise makes sure that Advance is called by then.
func (m *Machine) isDue(deadline time.Duration) bool {
	if deadline > m.now && (m.output.Deadline == 0 || deadline < m.output.Deadline) {
		m.output.Deadline = deadline
	}
	return deadline <= m.now
}
