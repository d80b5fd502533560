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
	// common is the part in Machine.local. It is nil until the vectors are compared.
	common *causal.CommitSet
	// ahead has the epochs in which the peer has more.
	ahead causal.Coverage
	// expired has the peer's ExpiredCommits that are not in Machine.local. Until they are, common and ahead can lack their predecessors.
	expired []causal.Dot
}

// addHeld records that the peer holds dot.
func (l *Link) addHeld(dot causal.Dot) {
	if localLast := l.machine.local.GetLast(dot.Epoch); localLast < dot.Sequence {
		l.ahead.Add(dot)
		dot.Sequence = localLast
	}
	l.common.AddWithPredecessors(dot)
}

// moveToCommon updates the peer's set after Machine.local has gained added. Unless isComplete, that omits epochs.
func (l *Link) moveToCommon(added causal.Coverage, isComplete bool) {
	if !isComplete || len(l.ahead) < len(added) {
		added = maps.Clone(l.ahead)
	}
	for epoch := range added {
		if last, isAhead := l.ahead[epoch]; isAhead {
			delete(l.ahead, epoch)
			l.addHeld(causal.Dot{Epoch: epoch, Sequence: last})
		}
	}
	previousCount := len(l.expired)
	if l.expired = slices.DeleteFunc(l.expired, l.machine.local.Covers); len(l.expired) < previousCount {
		l.queueConfirmation(nil)
	}
}

func (l *Link) sendExpiredCommits(dots []causal.Dot) {
	if len(dots) > 0 {
		l.send(&ExpiredCommits{dots})
	}
}

func (l *Link) receiveExpiredCommits(received *ExpiredCommits) error {
	l.expired = append(l.expired, slices.DeleteFunc(slices.Clone(received.Dots), l.machine.local.Covers)...)
	return checkEpochCount(len(l.expired))
}

// hasUnlistedCommits reports whether the peer's listed commits can depend on others that are neither held nor requested.
func (l *Link) hasUnlistedCommits() bool {
	return slices.ContainsFunc(l.expired, func(dot causal.Dot) bool { return !l.machine.isClaimed(dot) })
}

// holds reports whether the peer has confirmed dot, which this node holds.
func (l *Link) holds(dot causal.Dot) bool {
	return l.common != nil && !l.isClosed && dot.Sequence <= l.getHeld(dot.Epoch)
}

// HoldsAll reports whether the peer has confirmed every one of commits, all of which this node holds.
func (l *Link) HoldsAll(commits *causal.CommitSet) bool {
	for epoch, gaps := range l.peerGaps {
		if slices.ContainsFunc(gaps, causal.Range{Epoch: epoch, First: 1, Last: commits.GetLast(epoch)}.Overlaps) {
			return false
		}
	}
	return !l.isClosed && commits.CountMissing(l.common) == 0
}

func (l *Link) getHeld(epoch causal.Epoch) uint64 {
	if last, isAhead := l.ahead[epoch]; isAhead {
		return last
	}
	return l.common.GetLast(epoch)
}

// getPeerSet returns a copy of the commit set that the peer has announced.
func (l *Link) getPeerSet() *causal.CommitSet {
	peer := l.common.Clone()
	peer.Unite(l.ahead)
	return peer
}

// GetConfirmed returns a vector of the commits that both sides hold, or nil before the comparison.
func (l *Link) GetConfirmed() causal.Vector {
	if l.common == nil {
		return nil
	}
	return l.common.ListCommonTips(l.common)
}

// CountConfirmed returns the number of commits in GetConfirmed. isKnown is false before the comparison.
func (l *Link) CountConfirmed() (commitCount int64, isKnown bool) {
	if l.common == nil {
		return 0, false
	}
	return l.common.CountCommits(), true
}

// CountDifference returns the numbers of commits that only this node and only the peer hold. The latter omits unlisted epochs.
func (l *Link) CountDifference() (onlyHere, onlyThere int64) {
	if l.common == nil {
		return 0, 0
	}
	for epoch, last := range l.ahead {
		onlyThere += int64(last - min(last, l.machine.local.GetLast(epoch)))
	}
	return l.machine.local.CountCommits() - l.common.CountCommits(), onlyThere
}
