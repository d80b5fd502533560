package replication

import "meshdb/internal/causal"

// holderTracker serves a commit that waits for replicas. It bypasses announcementInterval in both directions,
// and lets a node with one link count that neighbour's neighbours too. One query is outstanding at a time.
type holderTracker struct {
	queuedQuery, receivedQuery causal.Dot // zero if there is none
	isHolderQueryOutstanding   bool
	reportedHolders            Holders
}

// QueryHolders asks the peer to confirm dot without delay, and to report which of its neighbours hold it. A
// later call replaces a query that is not yet sent.
func (l *Link) QueryHolders(dot causal.Dot) {
	if dot.Epoch != l.queuedQuery.Epoch || dot.Sequence > l.queuedQuery.Sequence {
		l.queuedQuery = dot
	}
}

// ListHolders returns the members that hold dot durably, according to the peer's announcements and its last
// answer to QueryHolders.
func (l *Link) ListHolders(dot causal.Dot) (members []string) {
	if l.holds(dot) {
		members = append(members, l.options.Member)
	}
	for _, holder := range l.reportedHolders.Holders {
		if l.reportedHolders.Epoch == dot.Epoch && holder.Last >= dot.Sequence {
			members = append(members, holder.Member)
		}
	}
	return members
}

func (l *Link) exchangeHolders() {
	m := l.machine
	if !l.queuedQuery.IsZero() && !l.isHolderQueryOutstanding && l.IsCompared() {
		m.refreshAndScheduleAnnouncement()
		l.flushAnnouncement()
		l.send(&HolderQuery{Dot: l.queuedQuery})
		l.queuedQuery, l.isHolderQueryOutstanding = causal.Dot{}, true
	}
	if l.receivedQuery.IsZero() || !m.local.Covers(l.receivedQuery) {
		return
	}
	answer := &Holders{Epoch: l.receivedQuery.Epoch}
	for _, other := range m.links {
		if other != l && other.IsCompared() && other.getHeld(answer.Epoch) > 0 {
			answer.Holders = append(answer.Holders, Holder{other.options.Member, other.getHeld(answer.Epoch)})
		}
	}
	l.flushAnnouncement()
	l.send(answer)
	l.receivedQuery = causal.Dot{}
}
