package replication

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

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
	// acceptorTips is the vector in the Summary of the side that did not dial.
	receivedTips, acceptorTips []Tip
	// lost is the part of the peer's Comparison.Lost that this node lacked when it arrived.
	lost []causal.Dot
	// lostByPeer is this side's Comparison.Lost, until the peer has acted on that message.
	lostByPeer []causal.Dot
}

func sortTips(tips map[causal.Epoch]Tip) []Tip {
	return slices.SortedFunc(maps.Values(tips), compareTips)
}

func getVector(tips []Tip) causal.Vector {
	vector := make(causal.Vector, len(tips))
	for index, tip := range tips {
		vector[index] = tip.Dot
	}
	return vector
}

func (l *Link) sendHello() {
	hello := &Hello{Version: ProtocolVersion}
	for _, baseline := range l.options.Baselines {
		hello.Baselines = append(hello.Baselines, baseline.getDigest())
	}
	l.send(hello)
}

func (l *Link) receiveHello(hello *Hello) error {
	if hello.Version != ProtocolVersion {
		return fmt.Errorf("%w: %s speaks version %d and its peer version %d; upgrade the node with the lower one",
			ErrVersionMismatch, l.options.Member, hello.Version, ProtocolVersion)
	}
	m := l.machine
	m.refresh()
	tips := listTips(m.localPaths)
	l.hasHello, l.awaitedThere = true, getVector(tips)
	summary := &Summary{Tips: tips}
	for _, baseline := range l.options.Baselines {
		if index := slices.Index(hello.Baselines, baseline.getDigest()); index >= 0 {
			summary = baseline.encodeSummary(uint64(index)+1, tips)
			break
		}
	}
	l.acceptorTips = tips
	if len(m.gaps) > 0 {
		l.send(&PendingHistory{m.gaps.ListRanges()})
	}
	l.send(summary)
	return nil
}

func (l *Link) receiveSummary(summary *Summary) error {
	m := l.machine
	tips, err := summary.decodeTips(l.options.Baselines)
	if err != nil {
		return err
	}
	l.hasSummary, l.roundTrip, l.receivedTips, l.awaitedHere, l.options.Baselines = true, m.now-l.openedAt, tips, getVector(tips), nil
	if l.options.IsOutbound {
		l.acceptorTips = tips
	}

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
	for _, tip := range l.receivedTips {
		l.addHeld(tip.Dot)
	}
	for _, dot := range ancestry {
		l.addHeld(dot)
	}
	lost := causal.Coverage{}
	for _, dot := range l.options.Confirmed {
		if !l.common.Covers(dot) && m.local.Covers(dot) {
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
