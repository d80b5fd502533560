package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

// This file opens and maintains a link with a scoped node at either end. A scoped node's commits travel as on any link, once the
// receiver holds their base. Its rows arrive as downloads (scope_import.go, scope_export.go). No message has an entry for each member.

// ErrScopeFault reports a one-shot sync in which a scoped node cannot get a download.
var ErrScopeFault = errors.New("the scope cannot be synced")

// scopeFaultDelay is how long a node waits for a missing assignment or base to arrive from its other peers.
const scopeFaultDelay = 3 * time.Second

// scopeState is the part of a machine's state for such links.
type scopeState struct {
	replica     ScopeReplica
	isScoped    bool
	base        *ScopeBase    // as of the last refresh
	installedAt time.Duration // of the last download
	// source is the lasting link from which a scoped node downloads, or nil.
	source *Link
	// imports has at most one element on a scoped node, and one for each member on a full node.
	imports      []*scopeImport
	openingCount int // of the tasks that run OpenExport
}

// scopeExchange is the part of a link's state for a scoped node at either end.
type scopeExchange struct {
	link *Link

	// These fields are used if the peer is scoped.
	peerBase                       *ScopeBase
	holdsPeerBase, hasHeldPeerBase bool
	refusal                        error             // see SetScopeRefusal
	reportedCommon                 *causal.CommitSet // by all ScopeStatus messages so far
	ownFault                       string
	faultlessAt                    time.Duration
	nextExportAt                   time.Duration
	// behindSince is when the peer began to lack a download, or zero.
	behindSince time.Duration

	// These fields are used if this node is scoped.
	sentBase                          *ScopeBase
	wasSatisfied, isBaseOutdated      bool
	isUploadOnly, wasWithoutDownloads bool
	peerFault                         string
	hasDownloaded, mustUploadFirst    bool
	downloadedHeads                   []causal.Dot
	// A round ends with a download that was requested after its start, and that has roundTail.
	requestedRound, downloadedRound, finishedRound uint64
	roundTail                                      []causal.Dot
	// The download of urgentRound does not wait for a large upload. With isUploadSlow, neither does one outside a round.
	urgentRound  uint64
	isUploadSlow bool

	// deferral is the last ScopeResult.Deferral, after which the next import waits until nextImportAt.
	deferral                 error
	nextImportAt, retryDelay time.Duration
}

func (s *scopeExchange) isActive() bool {
	return s.link.machine.scopes.isScoped || s.link.options.IsPeerScoped
}

// isServer reports whether only the peer is scoped, and isClient whether only this node is.
func (s *scopeExchange) isServer() bool {
	return !s.link.machine.scopes.isScoped && s.link.options.IsPeerScoped
}
func (s *scopeExchange) isClient() bool {
	return s.link.machine.scopes.isScoped && !s.link.options.IsPeerScoped
}

// SetScopeRefusal sets why a scoped peer may get no rows or commits. nil allows them.
func (l *Link) SetScopeRefusal(reason error) { l.scopeExchange.refusal = reason }

// SetUploadOnly sets whether a scoped node downloads on a lasting link only by RequestDownload.
func (l *Link) SetUploadOnly(isUploadOnly bool) { l.scopeExchange.isUploadOnly = isUploadOnly }

// IsWithoutDownloads reports whether the scoped node at one end only uploads on this lasting link, and downloads on no other.
func (l *Link) IsWithoutDownloads() bool {
	if s := &l.scopeExchange; !l.machine.scopes.isScoped {
		return s.peerBase != nil && s.peerBase.IsWithoutDownloads
	}
	return l.scopeExchange.isUploadOnly && !l.options.IsOneShot && !l.isPeerOneShot && l.machine.scopes.source == nil
}

// GetScopeFault returns why no download crosses the link, or "".
func (l *Link) GetScopeFault() string {
	return cmp.Or(l.scopeExchange.ownFault, l.scopeExchange.peerFault)
}

// IsBaseOutdated reports whether the peer knows that this scoped node once had a newer base.
func (l *Link) IsBaseOutdated() bool { return l.IsCompared() && l.scopeExchange.isBaseOutdated }

// RequestDownload makes a scoped node download what the peer shows now, together with its own tail.
func (l *Link) RequestDownload() {
	if s := &l.scopeExchange; l.machine.scopes.isScoped {
		l.machine.refreshAndScheduleAnnouncement()
		s.requestedRound, s.roundTail = s.requestedRound+1, l.machine.listTailDots()
	}
}

// RequestRows is RequestDownload without the tail. It returns the argument of HasDownloaded.
func (l *Link) RequestRows() (round uint64) {
	s := &l.scopeExchange
	if s.finishedRound == s.requestedRound {
		s.roundTail = nil
	}
	s.requestedRound++
	s.urgentRound = s.requestedRound
	return s.urgentRound
}

// HasDownloaded reports whether the download of RequestRows is shown.
func (l *Link) HasDownloaded(round uint64) bool { return l.scopeExchange.downloadedRound >= round }

// IsPeerBehind reports whether a scoped peer has lacked a download for more than maxCompleteLag.
func (l *Link) IsPeerBehind() bool {
	return l.scopeExchange.behindSince != 0 && l.machine.now >= l.scopeExchange.behindSince+maxCompleteLag
}

// listTailDots returns the last commit of each epoch of the tail, as far as Machine.local has it.
func (m *Machine) listTailDots() (dots []causal.Dot) {
	for _, tail := range m.scopes.replica.ListTail() {
		if last := min(tail.Last, m.local.GetLast(tail.Epoch)); last >= tail.First {
			dots = append(dots, causal.Dot{Epoch: tail.Epoch, Sequence: last})
		}
	}
	return dots
}

func (m *Machine) isInTail(dot causal.Dot) bool {
	return slices.ContainsFunc(m.scopes.replica.ListTail(), func(tail causal.Range) bool { return tail.Contains(dot) })
}

// sendOpening sends a scoped node's whole side of the comparison at once, which saves two round trips.
func (s *scopeExchange) sendOpening() {
	l, m := s.link, s.link.machine
	if l.send(&Ping{}); !m.scopes.isScoped { // its Pong measures the round trip
		return
	}
	if l.options.IsOneShot {
		l.RequestDownload()
	}
	tips, ancestry := listTips(m.localPaths), causal.Coverage{}
	for _, dot := range m.listTailDots() {
		record, _ := m.graph.GetRecord(dot.Epoch)
		ancestry.Add(dot)
		ancestry.Add(record.Continues)
	}
	l.checkpoint.awaitedThere = getVector(tips)
	s.sendBase()
	l.send(&Summary{Tips: tips})
	l.send(&Ancestry{listDots(ancestry)})
	if s.isClient() {
		l.send(&Comparison{Lost: l.options.Confirmed, SentAtMillis: m.getTimestamp()}) // the peer ignores those that it holds
	}
}

// refreshScopeBase precedes the announcement of any commit that depends on a new base.
func (m *Machine) refreshScopeBase() {
	if m.scopes.isScoped {
		m.scopes.base = m.scopes.replica.GetScopeBase()
		for _, link := range m.links {
			link.scopeExchange.sendBase()
		}
	}
}

func (s *scopeExchange) sendBase() {
	base, isSatisfied, isWithoutDownloads := s.link.machine.scopes.base, s.wasSatisfied || s.isSatisfied(), s.link.IsWithoutDownloads()
	if base != s.sentBase || isSatisfied != s.wasSatisfied || isWithoutDownloads != s.wasWithoutDownloads {
		sent := *base
		if !s.link.options.IsPeerScoped {
			sent.EarlierCursors = nil // a full node compares the heads
		}
		sent.IsSatisfied, sent.IsWithoutDownloads = isSatisfied, isWithoutDownloads
		s.sentBase, s.wasSatisfied, s.wasWithoutDownloads = base, isSatisfied, isWithoutDownloads
		s.link.send(&sent)
	}
}

func (s *scopeExchange) receiveBase(received *ScopeBase) {
	if m, member := s.link.machine, s.link.options.Member; s.peerBase == nil || s.peerBase.Digest != received.Digest {
		m.startTask(func(context.Context) { m.scopes.replica.RemoveInstalledTransfer(member, received.Digest) }, func() {})
		s.behindSince = 0
	}
	s.peerBase, s.holdsPeerBase = received, false
	s.checkPeerBase()
}

func (s *scopeExchange) checkPeerBase() {
	m, wasHeld := s.link.machine, s.holdsPeerBase
	if m.scopes.isScoped {
		s.holdsPeerBase = m.scopes.base.includes(s.peerBase)
	} else {
		s.holdsPeerBase = wasHeld || m.holdsAll(s.peerBase.Heads)
	}
	if s.holdsPeerBase && !wasHeld {
		s.hasHeldPeerBase, s.link.requester.mayOffer = true, true
	}
}

// lacksPeerBase reports whether the peer's commits can depend on ones that it cannot deliver from its log.
func (s *scopeExchange) lacksPeerBase() bool { return s.link.options.IsPeerScoped && !s.holdsPeerBase }

// hasCaughtUp reports whether this node shows the base that the peer had when the link opened.
func (s *scopeExchange) hasCaughtUp() bool {
	return !s.isActive() || s.hasHeldPeerBase || s.isClient() && s.hasDownloaded
}

// isSatisfied is ScopeBase.IsSatisfied.
func (s *scopeExchange) isSatisfied() bool {
	if !s.isClient() {
		return s.hasCaughtUp()
	}
	return s.link.IsCompared() && s.peerFault == "" && s.finishedRound == s.requestedRound && (s.hasDownloaded || s.link != s.link.machine.scopes.source)
}

// isComplete reports whether both sides are satisfied.
func (s *scopeExchange) isComplete() bool {
	return s.isSatisfied() && (!s.link.options.IsPeerScoped || s.peerBase.IsSatisfied)
}

// sendStatus tells a scoped peer what has changed, or everything if isFirst.
func (s *scopeExchange) sendStatus(fault string, isFirst bool) {
	status, common := &ScopeStatus{Fault: fault}, s.link.peerSet.common
	if isFirst {
		s.reportedCommon = s.link.machine.graph.NewSet(nil)
		status.IsBaseOutdated = s.peerBase.Scope != "" && s.peerBase.CommitCount < s.link.options.PeerBaseCommitCount
	}
	if s.isServer() && common.CountCommits() != s.reportedCommon.CountCommits() {
		status.Held, s.reportedCommon = common.ListMissingTips(s.reportedCommon), common.Clone()
	}
	if fault != s.ownFault {
		s.ownFault, s.link.machine.output.HasLinkChanged = fault, true
	} else if !isFirst && len(status.Held) == 0 {
		return
	}
	s.link.send(status)
}

func (s *scopeExchange) receiveStatus(status *ScopeStatus) error {
	l := s.link
	if status.Fault != s.peerFault {
		s.peerFault, l.machine.output.HasLinkChanged = status.Fault, true
	}
	if l.peerSet.common == nil {
		l.comparison.hasSummary, s.isBaseOutdated = true, status.IsBaseOutdated
		return l.comparison.compare(status.Held)
	}
	for _, dot := range status.Held {
		l.peerSet.addHeld(dot)
	}
	if len(status.Held) > 0 {
		l.queueConfirmation(nil)
	}
	return nil
}

// isBaseArriving reports whether a full neighbour has announced the peer's base, or may be about to.
func (s *scopeExchange) isBaseArriving() bool {
	m := s.link.machine
	return slices.ContainsFunc(m.links, func(other *Link) bool {
		isAbsent := func(head causal.Dot) bool { return !m.isClaimed(head) && !other.peerSet.ahead.Covers(head) }
		return !other.options.IsPeerScoped && other.IsResponsive() && (!other.HasCaughtUp() || !slices.ContainsFunc(s.peerBase.Heads, isAbsent))
	})
}

// findFault returns why a scoped peer can get nothing from this node, or "".
func (s *scopeExchange) findFault() string {
	m, member := s.link.machine, s.link.options.Member
	switch own := m.scopes.base; {
	case s.holdsPeerBase && s.refusal != nil:
		return s.refusal.Error()
	case s.holdsPeerBase || m.scopes.isScoped && s.peerBase.includes(own):
		return ""
	case m.scopes.isScoped && own.Scope != s.peerBase.Scope:
		return fmt.Sprintf("%s holds scope %s, and its peer scope %s; sync each with a server", member, s.peerBase.Scope, own.Scope)
	case m.scopes.isScoped && (own.HasTailOfFormerScope || s.peerBase.HasTailOfFormerScope):
		return fmt.Sprintf("%s or its peer still has commits that it wrote in its former scope; sync each with a server", member)
	case m.scopes.isScoped:
		return fmt.Sprintf("the last downloads of %s and its peer cannot be compared; sync both with one server", member)
	case s.isBaseArriving() || s.deferral == nil && s.peerBase.HasSealedCopies:
		return ""
	case s.deferral != nil:
		return fmt.Sprintf("it lacks commits that %s has downloaded (%v); sync it with another server first", member, s.deferral)
	}
	return fmt.Sprintf("it lacks commits that %s has downloaded; sync it with another server first, or if none has them run `meshdb repair --peer` on %[1]s", member)
}

// advance runs before the link's checkpoint.
func (s *scopeExchange) advance() {
	l, m := s.link, s.link.machine
	if l.options.IsPeerScoped && l.IsCompared() {
		s.checkPeerBase()
		fault := s.findFault()
		if fault == "" {
			s.faultlessAt = m.now
		} else if (s.isServer() || s.holdsPeerBase) && !m.isDue(s.faultlessAt+scopeFaultDelay) {
			fault = ""
		}
		s.sendStatus(fault, false)
	}
	if m.scopes.isScoped {
		s.sendBase()
	}
	if l.options.IsOneShot && s.peerFault != "" {
		m.Abort(l, fmt.Errorf("%w with %s: %s", ErrScopeFault, l.options.Member, s.peerFault))
	} else if l.options.IsOneShot && s.ownFault != "" {
		m.Abort(l, fmt.Errorf("%w with this node: %s", ErrScopeFault, s.ownFault))
	}
}

// isTailRequest reports whether a request of a scoped peer is only for the tail. Earlier commits can be of another scope.
func (s *scopeExchange) isTailRequest(received *LogRequest) bool {
	m := s.link.machine
	return s.peerBase.Scope == m.scopes.base.Scope && !m.scopes.base.HasTailOfFormerScope && !slices.ContainsFunc(received.Ranges, func(requested causal.Range) bool {
		return !m.isInTail(causal.Dot{Epoch: requested.Epoch, Sequence: requested.First})
	})
}

// receivePruned takes a scoped peer's refusal of a LogRequest, which is expected only if a new base has the commits.
func (s *scopeExchange) receivePruned(pruned *Pruned) error {
	isHeld := func(missing causal.Range) bool {
		return s.link.machine.graph.Covers(causal.Dot{Epoch: missing.Epoch, Sequence: missing.First})
	}
	// This node can have received that base since its request.
	if refused := s.link.requester.findUnanswered(pruned.ID); refused != nil && s.holdsPeerBase && !slices.ContainsFunc(slices.Collect(maps.Values(refused.missing)), isHeld) {
		return fmt.Errorf("the log of %s lacks commits that it has not uploaded; run `meshdb repair --peer` on it, "+
			"unless a laptop of its scope has had another scope, in which case both need a server first", s.link.options.Member)
	}
	s.link.machine.abandonUnanswered(s.link)
	return nil
}

// listCommonHeads returns the heads of a base that both sides hold, of which only one is scoped.
func (s *scopeExchange) listCommonHeads() []causal.Dot {
	if s.isServer() && s.holdsPeerBase {
		return s.peerBase.Heads
	}
	return s.downloadedHeads
}
