package replication

import (
	"errors"
	"fmt"
	"time"

	"meshdb/internal/model/causal"
)

// ErrClosedByPeer reports a link that the other side ended, and is followed by its reason.
var ErrClosedByPeer = errors.New("the peer closed the connection")

// LinkOptions describes a connection.
type LinkOptions struct {
	// Member is the authenticated name of the other side.
	Member string
	// IsOutbound is set on the side that dialled.
	IsOutbound bool
	// IsOneShot, on the dialling side, ends the link without an error once each side holds durably all that
	// the other held at the start.
	IsOneShot bool
	// AwaitsValues keeps a one-shot link open until Link.FinishValues.
	AwaitsValues bool
	// IsSiteFallback is set on a laptop's link to another clinic's server, if that server may refer laptops of the same site to
	// this one. They can already hold its backlog, so the first request waits penaltyDelay for their links.
	IsSiteFallback bool
	// Confirmed is the last Link.GetConfirmed and Link.ListLostByPeer of earlier links to the member.
	Confirmed []causal.Dot
	// IsPeerNew means that this node lacks the peer's enrolment, and so each commit of the peer. Those with its name are of a node that it replaces.
	IsPeerNew bool
	// Baselines is the last Link.ListBaselines of an earlier link to the member.
	Baselines []Baseline
	// IsPeerScoped says that the member's certificate is a scoped one. PeerBaseCommitCount is then the last Link.CountConfirmed.
	IsPeerScoped        bool
	PeerBaseCommitCount uint64
	// IsPeerVersion5 says that the peer runs the release of cluster version 5, which has no Capability.
	IsPeerVersion5 bool
	// MissingCapabilities lists the Capabilities that the peer lacks.
	MissingCapabilities []Capability
}

// Link is the protocol state of one connection. Its methods need the same exclusion as its machine's.
type Link struct {
	hasValuesToUpload func() bool // see SetValueUploadCheck

	machine  *Machine
	options  LinkOptions
	openedAt time.Duration
	counts   Counts
	isClosed bool
	err      error
	// These are GetProgress and Machine.localPaths at the end of the link, after which peerSet is no longer maintained.
	finalProgress Progress
	finalPaths    *causal.Paths

	comparison  comparison
	peerSet     peerSet
	unannounced map[causal.Epoch]Tip
	// unannouncedExpired is the ExpiredCommits that precede unannounced.
	unannouncedExpired []causal.Dot
	// confirmationNumber names the last task that carries what the peer has confirmed.
	confirmationNumber uint64

	tipDictionary tipDictionary
	checkpoint    checkpoint
	announcedSets announcedSets
	liveness      liveness
	requester     requester
	receiver      receiver
	window        window
	responder     responder
	blockExchange blockExchange
	holderTracker holderTracker
	peerHistory   peerHistory
	drain         drain
	scopeExchange scopeExchange

	isBetweenServers, isFinishSent, isFinishRequested     bool
	peerWaitsForHistory, isPeerProvisional, isPeerOneShot bool
}

func newLink(m *Machine, options LinkOptions) *Link {
	l := new(Link)
	*l = Link{
		machine: m, options: options, openedAt: m.now, unannounced: map[causal.Epoch]Tip{},
		comparison:    comparison{link: l},
		peerSet:       peerSet{link: l},
		tipDictionary: tipDictionary{sentIndexes: map[causal.Epoch]int{}},
		checkpoint:    checkpoint{link: l, checkpointAt: m.now},
		announcedSets: announcedSets{link: l, sampleInterval: minSetSampleInterval, lastShownSampleAt: m.now},
		liveness:      liveness{link: l, lastReceivedAt: m.now, pingInterval: minPingInterval},
		requester:     requester{link: l},
		receiver:      receiver{link: l, grantedLimit: initialWindowBytes},
		window:        window{link: l, windowBytes: initialWindowBytes},
		responder:     responder{link: l, sendLimit: initialWindowBytes, pacer: pacer{peerWindowBytes: initialWindowBytes}},
		blockExchange: blockExchange{link: l},
		holderTracker: holderTracker{link: l, queriedEpochs: map[causal.Epoch]bool{}, reportedHolders: map[causal.Epoch][]Holder{}},
		peerHistory:   peerHistory{link: l},
		drain:         drain{link: l},
		scopeExchange: scopeExchange{link: l, faultlessAt: m.now},
	}
	l.isPeerProvisional = l.scopeExchange.isServer()
	return l
}

// SetPeerOneShot records that the peer has set LinkOptions.IsOneShot.
func (l *Link) SetPeerOneShot() {
	l.isPeerOneShot = true
	l.RequestDownload()
}

// SetPeerProvisional records, before the comparison, that what the peer holds confirms nothing: it is a copy of this node, or
// a store that can be discarded.
func (l *Link) SetPeerProvisional() { l.isPeerProvisional = true }

// SetPeerWaitsForHistory records whether the peer's sync ends only with the history. Such a peer is not sent rows
// instead of retained commits, nor rows without their history records, because it would merge the commits afterwards.
func (l *Link) SetPeerWaitsForHistory(waitsForHistory bool) { l.peerWaitsForHistory = waitsForHistory }

// GetError returns why the link ended, which is nil for a completed one-shot sync.
func (l *Link) GetError() error { return l.err }

// GetOpenedAt returns the time of Machine.Connect.
func (l *Link) GetOpenedAt() time.Duration { return l.openedAt }

// GetCounts returns the commits that crossed the link.
func (l *Link) GetCounts() Counts { return l.counts }

// IsCompared reports whether both sides know each other's commit set.
func (l *Link) IsCompared() bool { return l.peerSet.common != nil && l.comparison.isComparedByPeer }

// IsResponsive reports whether the link is open and has answered recently.
func (l *Link) IsResponsive() bool { return !l.isClosed && !l.liveness.isUnresponsive }

// ListLost returns commits that this node once had according to the peer, and lacked at the comparison.
func (l *Link) ListLost() []causal.Dot { return l.comparison.lost }

// ListLostByPeer returns the commits that the peer has lost, unless it is known to have learned of that.
func (l *Link) ListLostByPeer() []causal.Dot { return l.comparison.lostByPeer }

func (l *Link) send(message Message) {
	if !l.isClosed && l.isReadableByPeer(message) && isAllowed(message, l.machine.scopes.isScoped, l.options.IsPeerScoped) {
		l.liveness.observeSent(message)
		l.machine.output.Messages = append(l.machine.output.Messages, Envelope{l, message})
	}
}

func (l *Link) addCounts(added Counts) {
	for _, counts := range []*Counts{&l.counts, &l.machine.totals} {
		counts.Sent += added.Sent
		counts.Received += added.Received
		counts.Duplicates += added.Duplicates
	}
}

// isExpected reports whether the link's state allows the peer to send message.
func (l *Link) isExpected(message Message) bool {
	if !isAllowed(message, l.options.IsPeerScoped, l.machine.scopes.isScoped) {
		return false
	}
	switch message.(type) {
	case *Close, *Ping, *Pong, *Credit:
		return true
	case *Hello:
		return !l.comparison.hasHello
	case *PendingHistory, *ScopeBase:
		return l.comparison.hasHello
	case *Summary:
		return l.comparison.hasHello && !l.comparison.hasSummary && (!l.options.IsPeerScoped || l.scopeExchange.peerBase != nil)
	case *ScopeStatus:
		return l.comparison.hasHello && l.scopeExchange.isClient() || l.IsCompared()
	case *AncestryQuery:
		return l.comparison.hasSummary && !l.comparison.isQueryAnswered
	case *Ancestry:
		return l.comparison.hasSummary && l.peerSet.common == nil
	case *Comparison:
		return l.comparison.hasSummary && !l.comparison.isComparedByPeer
	case *Offer, *ExpiredCommits:
		return l.comparison.hasSummary
	default:
		return l.IsCompared()
	}
}

// HasExchangedRows reports whether the first checkpoint is complete, and this node has recorded the peer's confirmations.
func (l *Link) HasExchangedRows() bool {
	m := l.machine
	isJoining := m.snapshotImport != nil && m.snapshotImport.link == l && m.snapshotImport.isStopped // its commits are not yet counted
	return l.checkpoint.hasCompleted && m.isConfirmed(l) && !isJoining
}

// finish ends a one-shot sync after its first checkpoint.
func (l *Link) finish() {
	m := l.machine
	if !l.IsCompared() || l.isClosed || l.drain.receiveErr != nil {
		return
	}
	l.checkpoint.advanceCheckpoint()
	if l.options.IsOneShot && !l.isFinishSent && !l.options.AwaitsValues && l.HasExchangedRows() && !l.peerHistory.isNeededForHistory() {
		l.flushAnnouncement()
		l.send(&Finish{})
		if l.isFinishSent = true; l.scopeExchange.isClient() {
			m.Disconnect(l, nil) // the peer has no confirmation to record
		}
	}
	if l.isFinishRequested && m.isConfirmed(l) && !l.peerHistory.isNeededForHistory() {
		l.send(&Close{})
		m.Disconnect(l, nil)
	}
}

func (l *Link) getCloseError(message *Close) error {
	if message.Reason == "" && l.isFinishSent {
		return nil
	}
	return fmt.Errorf("%w: %q", ErrClosedByPeer, message.Reason)
}
