package peer

import "time"

// A report of an open link holds for as long as its observer could have reported the end: while a path of lasting links leads to
// the observer. Bundles and one-shot syncs carry no reports.

// reachabilityKey is the local key of Network.reachability.
const reachabilityKey = "peer/reachability"

// reachability is the last time at which a member's reports could reach this node.
type reachability struct {
	ReachedAt time.Time
	// CommitCount estimates the commits that the member held then.
	CommitCount int64
}

// updateReachabilityLocked records the members to which open links lead now.
func (n *Network) updateReachabilityLocked() {
	if n.advertisedAddress == "" && !n.isSmallClusterLocked() || n.identity.IsScoped() {
		return // such a laptop is sent no reports
	}
	view := n.store.AcquireView()
	now, commitCount := n.getWallTime().Round(0), int64(view.GetCommitCount())
	view.Release()
	isReached, queue := map[string]bool{n.identity.GetName(): true}, []string(nil)
	markReached := func(member string, commitCount int64) {
		if !isReached[member] {
			isReached[member], queue = true, append(queue, member)
			n.reachability[member], n.isReachabilityUnsaved = reachability{now, commitCount}, true
		}
	}
	for member := range n.findWorkingLinksLocked(false) {
		markReached(member, commitCount)
	}
	open := map[string][]*contactReport{}
	for _, report := range n.reports.newest {
		if report.IsConnected {
			open[report.Observer] = append(open[report.Observer], report)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, report := range open[queue[0]] {
			markReached(report.Member, report.estimateCommitCount(n.reachability))
		}
	}
}

// getLastContact returns the last time at which the reported contact is known to have lasted.
func (r *contactReport) getLastContact(reached map[string]reachability) time.Time {
	if reachedAt := reached[r.Observer].ReachedAt; r.IsConnected && reachedAt.After(r.ContactedAt) {
		return reachedAt
	}
	return r.ContactedAt
}

// estimateCommitCount returns the commits that the member held at getLastContact.
func (r *contactReport) estimateCommitCount(reached map[string]reachability) int64 {
	if observer := reached[r.Observer]; r.IsConnected && !observer.ReachedAt.Before(r.ContactedAt) {
		return observer.CommitCount - int64(r.CommitsBehind)
	}
	return int64(r.CommitCount)
}

// correctFutureTimesLocked replaces the times that this node recorded while its clock was ahead, which no later contact could
// supersede. A contact takes the member's own time of it, if that is plausible.
func (n *Network) correctFutureTimesLocked() {
	now := n.getWallTime().Round(0)
	limit := now.Add(maxClockError)
	for member, known := range n.contacts {
		if !known.contactedAt.After(limit) {
			continue
		}
		if known.contactedAt = known.contactedAt.Add(known.clockSkew); known.contactedAt.After(now) {
			known.contactedAt = now
		}
		known.clockSkew, known.isUnsaved = 0, true
		n.contacts[member] = known
	}
	for _, report := range n.reports.newest {
		if report.ContactedAt.After(limit) {
			corrected := *report
			corrected.ContactedAt = now
			n.reports.put(&corrected)
		}
	}
	for member, reached := range n.reachability {
		if reached.ReachedAt.After(limit) {
			n.reachability[member], n.isReachabilityUnsaved = reachability{now, reached.CommitCount}, true
		}
	}
}
