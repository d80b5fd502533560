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
	link *Link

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

func (c *comparison) sendHello() {
	hello := &Hello{Version: ProtocolVersion}
	for _, baseline := range c.link.options.Baselines {
		hello.Baselines = append(hello.Baselines, baseline.getDigest())
	}
	c.link.send(hello)
}

func (c *comparison) receiveHello(hello *Hello) error {
	if hello.Version != ProtocolVersion {
		return fmt.Errorf("%w: %s speaks version %d and its peer version %d; upgrade the node with the lower one",
			ErrVersionMismatch, c.link.options.Member, hello.Version, ProtocolVersion)
	}
	if c.link.scopeExchange.isActive() {
		c.hasHello = true
		return nil
	}
	m := c.link.machine
	m.refresh()
	tips := listTips(m.localPaths)
	c.hasHello, c.link.checkpoint.awaitedThere = true, getVector(tips)
	summary := &Summary{Tips: tips}
	for _, baseline := range c.link.options.Baselines {
		if index := slices.Index(hello.Baselines, baseline.getDigest()); index >= 0 {
			summary = baseline.encodeSummary(uint64(index)+1, tips)
			break
		}
	}
	c.acceptorTips = tips
	if len(m.gaps) > 0 {
		c.link.send(&PendingHistory{m.gaps.ListRanges()})
	}
	c.link.send(summary)
	return nil
}

func (c *comparison) receiveSummary(summary *Summary) error {
	m := c.link.machine
	tips, err := summary.decodeTips(c.link.options.Baselines)
	if err != nil {
		return err
	}
	c.hasSummary, c.receivedTips, c.link.checkpoint.awaitedHere, c.link.options.Baselines = true, tips, getVector(tips), nil
	if c.link.scopeExchange.isActive() {
		return nil // its Ancestry follows
	}
	if c.roundTrip = m.now - c.link.openedAt; c.link.options.IsOutbound {
		c.acceptorTips = tips
	}

	var unknown []causal.Epoch
	for _, tip := range c.receivedTips {
		if _, isKnown := m.graph.GetRecord(tip.Epoch); !isKnown {
			unknown = append(unknown, tip.Epoch)
		}
	}
	if len(unknown) == 0 {
		return c.compare(nil)
	}
	c.link.send(&AncestryQuery{Epochs: unknown})
	return nil
}

func checkEpochCount(count int) error {
	if count > maxEpochCount {
		return fmt.Errorf("%w: the peer names %d epochs, above the limit of %d", ErrProtocol, count, maxEpochCount)
	}
	return nil
}

func (c *comparison) receiveAncestryQuery(query *AncestryQuery) {
	m := c.link.machine
	c.isQueryAnswered = true
	known, predecessors := m.graph.Expand(getVector(c.receivedTips)), m.graph.NewSet(nil)
	for _, epoch := range query.Epochs {
		record, _ := m.graph.GetRecord(epoch)
		predecessors.AddWithPredecessors(record.Continues)
	}
	// If the peer's disk was restored, this node may not know where their shares of the peer's own epochs part.
	ancestry, expired := predecessors.SummarizeMissing(known, c.link.options.Member)
	for _, dot := range predecessors.ListCommonTips(known) {
		ancestry.Add(dot)
	}
	c.link.sendExpiredCommits(expired)
	c.link.send(&Ancestry{listDots(ancestry)})
}

// compare computes the peer's commit set from its summary and the ancestry of the epochs unknown here.
func (c *comparison) compare(ancestry []causal.Dot) error {
	m := c.link.machine
	if err := m.checkFingerprints(c.link, c.receivedTips, math.MaxUint64); err != nil {
		return err
	}
	m.refreshAndScheduleAnnouncement() // for the epochs that receiveSummary has found in the graph
	c.link.peerSet.common, c.link.peerSet.ahead = m.graph.NewSet(nil), causal.Coverage{}
	for _, tip := range c.receivedTips {
		c.link.peerSet.addHeld(tip.Dot)
	}
	for _, dot := range ancestry {
		c.link.peerSet.addHeld(dot)
	}
	lost := causal.Coverage{}
	for _, dot := range c.link.options.Confirmed {
		// A scoped peer cannot tell whether it holds another node's commit, so it gets ScopeStatus.IsBaseOutdated instead.
		if !c.link.options.IsPeerScoped && !c.link.peerSet.common.Covers(dot) && m.local.Covers(dot) {
			lost.Add(dot)
		}
	}
	for _, own := range m.local.SelectNodes(func(node string) bool { return node == c.link.options.Member && !c.link.options.IsPeerNew }).ListMissing(c.link.peerSet.common) {
		lost.Add(causal.Dot{Epoch: own.Epoch, Sequence: own.Last})
	}
	c.link.announcedSets.addSample()
	c.link.requester.mayOffer, m.output.HasLinkChanged = true, true
	c.link.queueConfirmation(nil)
	c.lostByPeer = listDots(lost)
	if c.link.scopeExchange.isClient() {
		return nil // it has sent its Comparison
	} else if c.link.scopeExchange.isServer() {
		c.link.scopeExchange.sendStatus("", true)
	}
	c.link.blockExchange.offerAllSegments() // before the peer can request their commits from the log
	c.link.send(&Comparison{Lost: c.lostByPeer, SentAtMillis: m.getTimestamp()})
	return nil
}

func (c *comparison) receiveComparison(received *Comparison) {
	// A commit that this node wrote after its Summary can have reached the peer by another link.
	c.isComparedByPeer, c.lost = true, slices.DeleteFunc(slices.Clone(received.Lost), c.link.machine.graph.Covers)
	c.link.window.baseDelay, c.link.window.baseDelayAt = c.link.machine.getDelay(received.SentAtMillis), c.link.machine.now
	c.link.machine.output.HasLinkChanged = true
	if c.link.options.IsSiteFallback {
		c.link.requester.penaltyEndsAt = c.link.machine.now + penaltyDelay
	}
}
