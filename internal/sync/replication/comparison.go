package replication

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
)

// ErrVersionMismatch reports a peer with another ProtocolVersion.
var ErrVersionMismatch = errors.New("sync protocol version mismatch")

// comparison is the state of the exchange that opens a link. Each side sends Hello, Summary, an
// AncestryQuery if it needs one, and Comparison.
type comparison struct {
	hasHello, hasSummary, isQueryAnswered, isComparedByPeer bool
	// roundTrip is the time from Hello to Summary.
	roundTrip time.Duration
	// offeredBaseline is the vector whose digest this side's Hello carried.
	offeredBaseline []Tip
	receivedTips    []Tip
	// lost is the part of the peer's Comparison.Lost that this node lacked when it arrived.
	lost []causal.Dot
	// lostByPeer is this side's Comparison.Lost, until the peer has acted on that message.
	lostByPeer []causal.Dot
}

// baseline is the last pair of summaries exchanged with a member, against which the next pair is encoded.
type baseline struct {
	member         string
	sent, received []Tip
}

func (m *Machine) getBaseline(member string) *baseline {
	found := &baseline{member: member}
	if index := slices.IndexFunc(m.baselines, func(kept *baseline) bool { return kept.member == member }); index >= 0 {
		found = m.baselines[index]
		m.baselines = slices.Delete(m.baselines, index, index+1)
	} else if len(m.baselines) == maxBaselineCount {
		m.baselines = slices.Delete(m.baselines, 0, 1)
	}
	m.baselines = append(m.baselines, found)
	return found
}

func digestTips(tips []Tip) uint64 {
	if len(tips) == 0 {
		return 0
	}
	return xxhash.Sum64(AppendMessage(nil, &Summary{Tips: tips}))
}

func indexTips(tips []Tip) map[causal.Epoch]Tip {
	indexed := make(map[causal.Epoch]Tip, len(tips))
	for _, tip := range tips {
		indexed[tip.Epoch] = tip
	}
	return indexed
}

func sortTips(tips map[causal.Epoch]Tip) []Tip {
	return slices.SortedFunc(maps.Values(tips), func(left, right Tip) int { return cmp.Compare(left.Epoch, right.Epoch) })
}

func getVector(tips []Tip) causal.Vector {
	vector := make(causal.Vector, len(tips))
	for index, tip := range tips {
		vector[index] = tip.Dot
	}
	return vector
}

func (l *Link) sendHello() {
	l.offeredBaseline = l.machine.getBaseline(l.options.Member).received
	l.send(&Hello{Version: ProtocolVersion, Baseline: digestTips(l.offeredBaseline)})
}

func (l *Link) receiveHello(hello *Hello) error {
	if hello.Version != ProtocolVersion {
		return fmt.Errorf("%w: %s speaks version %d and its peer version %d; upgrade the node with the lower one",
			ErrVersionMismatch, l.options.Member, hello.Version, ProtocolVersion)
	}
	m := l.machine
	m.refresh()
	var tips []Tip
	for _, record := range m.graph.ListTipRecords() {
		tips = append(tips, getTip(record))
	}
	// The graph can change at any time. The second refresh makes m.local cover tips, and announces the rest.
	l.hasHello, l.awaitedThere = true, getVector(tips)
	m.refresh()
	summary, previous := &Summary{Tips: tips}, m.getBaseline(l.options.Member)
	if hello.Baseline != 0 && hello.Baseline == digestTips(previous.sent) {
		summary = encodeDelta(previous.sent, tips)
	}
	previous.sent = tips
	if len(m.gaps) > 0 {
		l.send(&PendingHistory{m.gaps.ListRanges()})
	}
	l.send(summary)
	return nil
}

func encodeDelta(previous, current []Tip) *Summary {
	summary, remaining := &Summary{IsDelta: true}, indexTips(previous)
	for _, tip := range current {
		if remaining[tip.Epoch] != tip {
			summary.Tips = append(summary.Tips, tip)
		}
		delete(remaining, tip.Epoch)
	}
	summary.Removed = slices.Sorted(maps.Keys(remaining))
	return summary
}

func (l *Link) receiveSummary(summary *Summary) error {
	m := l.machine
	tips := map[causal.Epoch]Tip{}
	if summary.IsDelta {
		tips = indexTips(l.offeredBaseline)
	}
	for _, epoch := range summary.Removed {
		delete(tips, epoch)
	}
	maps.Copy(tips, indexTips(summary.Tips))
	if err := checkEpochCount(len(tips)); err != nil {
		return err
	}
	l.hasSummary, l.roundTrip, l.receivedTips = true, m.now-l.openedAt, sortTips(tips)
	l.awaitedHere, m.getBaseline(l.options.Member).received = getVector(l.receivedTips), l.receivedTips

	var unknown []causal.Epoch
	for _, tip := range l.receivedTips {
		if _, isKnown := m.graph.GetRecord(tip.Epoch); !isKnown {
			unknown = append(unknown, tip.Epoch)
		}
	}
	if len(unknown) == 0 {
		return l.compare(nil)
	}
	l.send(&AncestryQuery{Epochs: unknown})
	return nil
}

func checkEpochCount(count int) error {
	if count > maxEpochCount {
		return fmt.Errorf("%w: the peer names %d epochs, above the limit of %d", ErrProtocol, count, maxEpochCount)
	}
	return nil
}

func (l *Link) receiveAncestryQuery(query *AncestryQuery) {
	m := l.machine
	l.isQueryAnswered = true
	known, predecessors := m.graph.Expand(getVector(l.receivedTips)), m.graph.NewSet(nil)
	for _, epoch := range query.Epochs {
		record, _ := m.graph.GetRecord(epoch)
		predecessors.AddWithPredecessors(record.Continues)
	}
	// If the peer's disk was restored, this node may not know where their shares of the peer's own epochs part.
	ancestry, expired := predecessors.SummarizeMissing(known, l.options.Member)
	for _, dot := range predecessors.ListCommonTips(known) {
		ancestry.Add(dot)
	}
	l.sendExpiredCommits(expired)
	l.send(&Ancestry{listDots(ancestry)})
}

// compare computes the peer's commit set from its summary and the ancestry of the epochs unknown here.
func (l *Link) compare(ancestry []causal.Dot) error {
	m := l.machine
	if err := m.checkFingerprints(l, l.receivedTips, math.MaxUint64); err != nil {
		return err
	}
	m.refreshAndScheduleAnnouncement() // for the epochs that receiveSummary has found in the graph
	l.common, l.ahead = m.graph.NewSet(nil), causal.Coverage{}
	for _, dot := range append(getVector(l.receivedTips), ancestry...) {
		l.addHeld(dot)
	}
	lost := causal.Coverage{}
	for _, dot := range l.options.Confirmed {
		if m.local.Covers(dot) && !l.common.Covers(dot) {
			lost.Add(dot)
		}
	}
	for _, own := range m.local.SelectNodes(func(node string) bool { return node == l.options.Member }).ListMissing(l.common) {
		lost.Add(causal.Dot{Epoch: own.Epoch, Sequence: own.Last})
	}
	l.mayOffer, m.output.HasLinkChanged = true, true
	l.queueConfirmation(nil)
	l.lostByPeer = listDots(lost)
	l.offerAllSegments() // before the peer can request their commits from the log
	l.send(&Comparison{Lost: l.lostByPeer, SentAtMillis: m.getTimestamp()})
	return nil
}

func (l *Link) receiveComparison(received *Comparison) {
	// A commit that this node wrote after its Summary can have reached the peer by another link.
	l.isComparedByPeer, l.lost = true, slices.DeleteFunc(slices.Clone(received.Lost), l.machine.graph.Covers)
	l.baseDelay, l.baseDelayAt = l.machine.getDelay(received.SentAtMillis), l.machine.now
	l.machine.output.HasLinkChanged = true
	if l.options.IsSiteFallback {
		l.penaltyEndsAt = l.machine.now + penaltyDelay
	}
}
