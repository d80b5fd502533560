package replication

import (
	"maps"
	"slices"

	"meshdb/internal/model/causal"
)

// ExpiredCommits precedes an Ancestry or Announcement that omits epochs. They are the predecessors of Dots, which that message lists,
// and which the sender can deliver only by a snapshot.
type ExpiredCommits struct{ Dots []causal.Dot }

func (m *ExpiredCommits) code(c *coder) { codeEpochList(c, &m.Dots, c.codeDot) }

// peerSet is the peer's commit set, as far as it has listed that.
type peerSet struct {
	link *Link

	// common is the part in Machine.local. It is nil until the vectors are compared.
	common *causal.CommitSet
	// ahead has the epochs in which the peer has more.
	ahead causal.Coverage
	// expired has the peer's ExpiredCommits that are not in Machine.local. Until they are, common and ahead can lack their predecessors.
	expired []causal.Dot
}

// addHeld records that the peer holds dot.
func (p *peerSet) addHeld(dot causal.Dot) {
	if localLast := p.link.machine.local.GetLast(dot.Epoch); localLast < dot.Sequence {
		p.ahead.Add(dot)
		dot.Sequence = localLast
	}
	p.common.AddWithPredecessors(dot)
}

// moveToCommon updates the peer's set after Machine.local has gained added. Unless isComplete, that omits epochs.
func (p *peerSet) moveToCommon(added causal.Coverage, isComplete bool) {
	if !isComplete || len(p.ahead) < len(added) {
		added = maps.Clone(p.ahead)
	}
	for epoch := range added {
		if last, isAhead := p.ahead[epoch]; isAhead {
			delete(p.ahead, epoch)
			p.addHeld(causal.Dot{Epoch: epoch, Sequence: last})
		}
	}
	previousCount := len(p.expired)
	if p.expired = slices.DeleteFunc(p.expired, p.link.machine.local.Covers); len(p.expired) < previousCount {
		p.link.queueConfirmation(nil)
	}
}

func (l *Link) sendExpiredCommits(dots []causal.Dot) {
	if len(dots) > 0 {
		l.send(&ExpiredCommits{dots})
	}
}

func (p *peerSet) receiveExpiredCommits(received *ExpiredCommits) error {
	p.expired = append(p.expired, slices.DeleteFunc(slices.Clone(received.Dots), p.link.machine.local.Covers)...)
	return checkEpochCount(len(p.expired))
}

// hasUnlistedCommits reports whether the peer's listed commits can depend on others that are neither held nor requested.
func (p *peerSet) hasUnlistedCommits() bool {
	return slices.ContainsFunc(p.expired, func(dot causal.Dot) bool { return !p.link.machine.isClaimed(dot) })
}

// holds reports whether the peer has confirmed dot, which this node holds.
func (p *peerSet) holds(dot causal.Dot) bool {
	return p.common != nil && !p.link.isClosed && dot.Sequence <= p.getHeld(dot.Epoch)
}

// HoldsAll reports whether the peer has confirmed every one of commits, all of which this node holds.
func (l *Link) HoldsAll(commits *causal.CommitSet) bool {
	for epoch, gaps := range l.peerHistory.peerGaps {
		if slices.ContainsFunc(gaps, causal.Range{Epoch: epoch, First: 1, Last: commits.GetLast(epoch)}.Overlaps) {
			return false
		}
	}
	return !l.isClosed && commits.CountMissing(l.peerSet.common) == 0
}

func (p *peerSet) getHeld(epoch causal.Epoch) uint64 {
	if last, isAhead := p.ahead[epoch]; isAhead {
		return last
	}
	return p.common.GetLast(epoch)
}

// getPeerSet returns a copy of the commit set that the peer has announced.
func (p *peerSet) getPeerSet() *causal.CommitSet {
	peer := p.common.Clone()
	peer.Unite(p.ahead)
	return peer
}

// GetConfirmed returns a vector of the commits that both sides hold, or nil before the comparison. With a scoped node at
// either end, it has only the epochs of that node, and then the heads of its base.
func (l *Link) GetConfirmed() causal.Vector {
	if l.peerSet.common == nil {
		return nil
	}
	return append(l.peerSet.common.ListCommonTips(l.peerSet.common), l.scopeExchange.listCommonHeads()...)
}

// CloneConfirmed returns the commits that both sides of a compared link hold.
func (l *Link) CloneConfirmed() *causal.CommitSet { return l.peerSet.common.Clone() }

// CountConfirmed returns the number of commits in GetConfirmed, or in the base of a scoped node. isKnown is false before the comparison.
func (l *Link) CountConfirmed() (commitCount int64, isKnown bool) {
	if l.peerSet.common == nil {
		return 0, false
	}
	if l.options.IsPeerScoped {
		return int64(l.scopeExchange.peerBase.CommitCount), true
	} else if l.scopeExchange.isClient() {
		return int64(l.machine.scopes.base.CommitCount), true
	}
	return l.peerSet.common.CountCommits(), true
}

// CountDifference returns the numbers of commits that only this node and only the peer hold. The latter omits unlisted epochs.
func (l *Link) CountDifference() (onlyHere, onlyThere int64) {
	if l.peerSet.common == nil {
		return 0, 0
	}
	for epoch, last := range l.peerSet.ahead {
		onlyThere += int64(last - min(last, l.machine.local.GetLast(epoch)))
	}
	if l.scopeExchange.isServer() {
		return 0, onlyThere
	}
	return l.machine.local.CountCommits() - l.peerSet.common.CountCommits(), onlyThere
}
