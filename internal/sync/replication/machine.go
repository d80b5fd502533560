// Package replication is the sync protocol as a state machine. It does no I/O, reads no clock and starts
// no goroutine, and equal inputs give equal outputs. A driver feeds it messages, local commits and
// finished tasks, and after each batch of inputs calls Advance and carries out the Output.
//
// Two nodes first compare version vectors (comparison.go). From then on each announces what becomes durable
// (announcement.go), and requests what a neighbour has announced and no other was asked for (request.go).
// Large segments spread as a swarm instead, before they are merged (relay.go). A scoped node downloads rows in place of
// commits (scope_link.go). Between busy servers, congestion.go sizes the requests, windows, timeouts and intervals.
//
// Invariants:
//   - What is held or requested is causally closed: a request covers all of a set that a neighbour has announced that was
//     neither, or an offered segment whose dependencies were. A request thus depends only on older requests, the
//     oldest can always be applied, and bounded buffers cannot deadlock (apply.go). A request that moves to another
//     link keeps its position (reassignment.go), and abandoning one abandons those that may depend on it.
//   - Only durable commits are announced, so an announcement is also a confirmation.
//   - A sender has at most the receiver's window in flight (window.go), so a slow peer grows no queue, and a cut
//     loses a fraction of a second of data.
package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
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

	// local is the durable commit set as of the last refresh, which replaces it.
	local      *causal.CommitSet
	localPaths *causal.Paths
	// checkReads covers the reads of graph since the last Advance.
	checkReads func() error
	announcer
	confirmer

	// requests holds the log requests that are not wholly applied, oldest first. requested is the last
	// commit in them of each epoch.
	requests                 []*request
	requested                causal.Coverage
	lastRequestID, lastOrder uint64
	partialItems             []*partialItem // oldest first
	applier
	congestionMonitor
	reassigner
	splitter
	relay
	revocationGuard
	random *rand.Rand

	abbreviations abbreviationCache
	abbreviationRequester
	segmentStaging

	sharedReads    []*sharedRead // oldest first
	exports        []*export
	snapshotImport *snapshotImport // nil unless a snapshot is being received
	// gaps is the replica's gaps as last sent to the peers.
	gaps     commitlog.Gaps
	backfill *backfill // nil unless history is being received
	// historyStoppedAt is when a response with history was last interrupted. Its peer is likely to return.
	historyStoppedAt time.Duration

	scopes scopeState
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
	// ExpiredItems lists the interrupted items that the machine no longer keeps; see RestorePartialItem.
	ExpiredItems []PartialItem
	// Deadline is the time by which Advance must be called again, or zero if there is none.
	Deadline time.Duration
	// HasLinkChanged is set when a link's IsCompared, IsResponsive, ListLost or HasCaughtUp may have changed, and when
	// it completes its first checkpoint.
	HasLinkChanged bool
}

// NewMachine returns a machine without links. decoderCount bounds its concurrent decoding tasks.
func NewMachine(replica Replica, decoderCount int) *Machine {
	m := &Machine{
		replica: replica, graph: replica.GetGraph(), decoderCount: decoderCount, random: rand.New(rand.NewPCG(0, 0)),
		requested: causal.Coverage{}, relay: relay{relayed: map[uint64]*relayedSegment{}},
	}
	m.localPaths, m.checkReads = m.graph.GetPaths(), m.graph.WatchReads()
	m.local = m.graph.SelectPaths(m.localPaths)
	m.refresh()
	m.recoverStagedSegments()
	return m
}

// GetTotals returns the counts of all links so far.
func (m *Machine) GetTotals() Counts { return m.totals }

// Connect adds a link to an authenticated member. Times are on any monotonic scale that starts at or above zero.
func (m *Machine) Connect(now time.Duration, options LinkOptions) *Link {
	m.now = now
	if m.scopes.isScoped {
		m.refreshAndScheduleAnnouncement()
	}
	link := newLink(m, options)
	// Nodes must choose different blocks, and equal inputs give equal outputs, so the inputs are the seed.
	m.random = rand.New(rand.NewPCG(m.random.Uint64()+uint64(now), xxhash.Sum64String(options.Member)))
	m.links = append(m.links, link)
	link.comparison.sendHello()
	if link.scopeExchange.isActive() {
		link.scopeExchange.sendOpening()
	}
	return link
}

// Disconnect ends a link whose connection failed with cause. What it delivered is still applied. It does
// nothing if the link has ended.
func (m *Machine) Disconnect(link *Link, cause error) {
	if link.isClosed {
		return
	}
	link.finalProgress, link.finalPaths = link.GetProgress(), m.localPaths
	link.isClosed, link.err = true, cause
	m.links = slices.DeleteFunc(slices.Clone(m.links), func(other *Link) bool { return other == link })
	m.output.Closed, m.output.HasLinkChanged = append(m.output.Closed, link), true
	if m.stopTransfers(link); cause == nil && len(m.requests) == 0 {
		m.dropPartialItem(link.options.Member) // a completed sync has left nothing to resume
	}
	link.blockExchange.releaseOverdueBlocks()
	link.responder.dropResponses()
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
	m.expirePartialItems(true)
}

// HasUnstoredData reports whether segments or snapshot chunks have arrived whole, and will be stored without further data.
func (m *Machine) HasUnstoredData() bool {
	return m.backfill != nil || len(m.scopes.imports) > 0 || m.snapshotImport != nil || m.applying != nil || len(m.requests) > 0 && len(m.requests[0].segments) > 0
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
	link.liveness.observeMessage(message)
	if _, isUnknown := message.(*unknownMessage); isUnknown {
		return
	}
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
		return link.comparison.receiveHello(message)
	case *Summary:
		return link.comparison.receiveSummary(message)
	case *AncestryQuery:
		link.comparison.receiveAncestryQuery(message)
	case *Ancestry:
		return link.comparison.compare(message.Dots)
	case *ExpiredCommits:
		return link.peerSet.receiveExpiredCommits(message)
	case *Comparison:
		link.comparison.receiveComparison(message)
	case *Announcement:
		return link.receiveAnnouncement(message)
	case *LogRequest:
		return link.responder.receiveLogRequest(message)
	case *SnapshotRequest:
		return link.responder.receiveSnapshotRequest(message)
	case *AbbreviationRequest:
		link.responder.receiveAbbreviationRequest(message)
	case *Cancel:
		link.responder.receiveCancel(message)
	case *Data:
		return link.receiver.receiveData(message)
	case *ValueData:
		return link.receiver.consumeCredit(len(message.Bytes), message.SentAtMillis, true)
	case *ScopeBase:
		link.scopeExchange.receiveBase(message)
	case *ScopeStatus:
		return link.scopeExchange.receiveStatus(message)
	case *ScopeRequest:
		return link.responder.receiveScopeRequest(message)
	case *Pong:
		if link.scopeExchange.isActive() && link.comparison.roundTrip == 0 {
			link.comparison.roundTrip = max(1, m.now-link.openedAt)
		}
	case *Pruned:
		if link.options.IsPeerScoped {
			return link.scopeExchange.receivePruned(message)
		}
		link.requester.receivePruned(message)
	case *PendingHistory:
		link.peerHistory.receivePendingHistory(message)
	case *Credit:
		link.responder.receiveCredit(message)
	case *Offer:
		link.blockExchange.receiveOffer(message)
	case *RebuildRequest:
		return link.blockExchange.receiveRebuildRequest(message)
	case *Availability:
		link.blockExchange.receiveAvailability(message)
	case *BlockRequest:
		link.blockExchange.receiveBlockRequest(message)
	case *Block:
		return link.blockExchange.receiveBlock(message)
	case *HolderQuery:
		return link.holderTracker.receiveHolderQuery(message)
	case *Holders:
		link.holderTracker.receiveHolders(message)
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
	m.scheduleBackfill() // its end can let a link finish
	m.advanceScopes()
	for _, link := range m.links {
		link.liveness.detectFailure()
		link.finish()
		link.drain.finishDraining()
	}
	for _, link := range m.links {
		m.moveSlowTransfers(link)
		link.blockExchange.releaseOverdueBlocks()
	}
	m.pruneRevocationSegments()
	m.reassignRequests()
	m.releaseStagedSegments()
	m.scheduleApply()
	m.scheduleDecoding()
	m.scheduleSplit()
	m.announce()
	m.scheduleStaging()
	m.scheduleBackfill()
	m.trimCache()
	m.abbreviateResponses()
	for _, link := range m.links {
		m.acceptOffers()
		m.requestOffered(link)
	}
	m.acceptOffers()
	for _, link := range m.links {
		link.blockExchange.requestBlocks()
		link.blockExchange.sendAvailability()
		link.holderTracker.exchangeHolders()
		link.window.grantCredit()
		link.responder.respond()
		link.blockExchange.keepActiveWhileRelaying()
		link.liveness.sendKeepalive()
	}
	m.abortAfterFailedRead()
	m.limitApplyWait()
	m.scheduleConfirmation()
	m.closeExports()
	m.expirePartialItems(false)

	output := m.output
	m.output = Output{}
	return output
}

// abortAfterFailedRead ends all links if an epoch record was unreadable, because their state and the unsent messages can be wrong.
func (m *Machine) abortAfterFailedRead() {
	if err := m.checkReads(); err != nil {
		m.output.Messages, m.checkReads = nil, m.graph.WatchReads()
		for _, link := range m.links {
			link.comparison.lost, link.comparison.lostByPeer = nil, nil
			m.Abort(link, err)
		}
	}
}

// isDue reports whether deadline has passed, and otherwise makes sure that Advance is called by then.
func (m *Machine) isDue(deadline time.Duration) bool {
	if deadline > m.now && (m.output.Deadline == 0 || deadline < m.output.Deadline) {
		m.output.Deadline = deadline
	}
	return deadline <= m.now
}
