package replication

import "meshdb/internal/causal"

// holderSurvey lets a node with one link count more than one replica of a commit, by asking that neighbour
// about its own.
type holderSurvey struct {
	isHolderQueryOutstanding bool
	reportedHolders          Holders
}

// QueryHolders asks the peer how far its other neighbours hold epoch, unless a query is unanswered.
func (l *Link) QueryHolders(epoch causal.Epoch) {
	if l.IsCompared() && !l.isHolderQueryOutstanding {
		l.isHolderQueryOutstanding = true
		l.send(&HolderQuery{Epoch: epoch})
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

func (l *Link) receiveHolderQuery(query *HolderQuery) {
	answer := &Holders{Epoch: query.Epoch}
	for _, other := range l.machine.links {
		if other != l && other.IsCompared() && other.getHeld(query.Epoch) > 0 {
			answer.Holders = append(answer.Holders, Holder{other.options.Member, other.getHeld(query.Epoch)})
		}
	}
	l.send(answer)
}
