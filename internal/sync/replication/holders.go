package replication

import (
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
)

// holderTracker serves a commit that waits for replicas. It bypasses announcementInterval in both directions,
// and lets a node with one link count that neighbour's neighbours too. One query for each epoch is outstanding at a time.
type holderTracker struct {
	// queuedQueries has at most one dot of each epoch, and receivedQueries the peer's unanswered ones.
	queuedQueries, receivedQueries []causal.Dot
	queriedEpochs                  map[causal.Epoch]bool
	// reportedHolders has the last answer for each of answeredEpochs, which are in the order of their first answers.
	reportedHolders map[causal.Epoch][]Holder
	answeredEpochs  []causal.Epoch
}

// QueryHolders asks the peer to confirm dot without delay, and to report which of its neighbours hold it. A
// later call for the same epoch replaces a query that is not yet sent.
func (l *Link) QueryHolders(dot causal.Dot) {
	if index := slices.IndexFunc(l.queuedQueries, func(queued causal.Dot) bool { return queued.Epoch == dot.Epoch }); index >= 0 {
		l.queuedQueries[index].Sequence = max(l.queuedQueries[index].Sequence, dot.Sequence)
	} else if len(l.queuedQueries) < maxHolderEpochCount {
		l.queuedQueries = append(l.queuedQueries, dot)
	}
}

// ListHolders returns the members that hold dot durably, with its history, according to the peer's announcements and its last
// answer to QueryHolders.
func (l *Link) ListHolders(dot causal.Dot) (members []string) {
	if l.holds(dot) && !l.isPendingAtPeer(dot) && !l.isPeerProvisional {
		members = append(members, l.options.Member)
	}
	for _, holder := range l.reportedHolders[dot.Epoch] {
		if holder.Last >= dot.Sequence {
			members = append(members, holder.Member)
		}
	}
	return members
}

func (l *Link) receiveHolderQuery(query *HolderQuery) error {
	if l.receivedQueries = append(l.receivedQueries, query.Dot); len(l.receivedQueries) > maxHolderEpochCount {
		return fmt.Errorf("%w: more than %d unanswered holder queries", ErrProtocol, maxHolderEpochCount)
	}
	return nil
}

func (l *Link) receiveHolders(answer *Holders) {
	if !l.queriedEpochs[answer.Epoch] {
		return
	}
	if _, isKnown := l.reportedHolders[answer.Epoch]; !isKnown {
		l.answeredEpochs = append(l.answeredEpochs, answer.Epoch)
	}
	delete(l.queriedEpochs, answer.Epoch)
	if l.reportedHolders[answer.Epoch] = answer.Holders; len(l.answeredEpochs) > maxHolderEpochCount {
		delete(l.reportedHolders, l.answeredEpochs[0])
		l.answeredEpochs = l.answeredEpochs[1:]
	}
}

func (l *Link) exchangeHolders() {
	m := l.machine
	l.queuedQueries = slices.DeleteFunc(l.queuedQueries, func(dot causal.Dot) bool {
		if l.queriedEpochs[dot.Epoch] || len(l.queriedEpochs) == maxHolderEpochCount || !l.IsCompared() {
			return false
		}
		m.refreshAndScheduleAnnouncement()
		l.flushAnnouncement()
		l.send(&HolderQuery{Dot: dot})
		l.queriedEpochs[dot.Epoch] = true
		return true
	})
	l.receivedQueries = slices.DeleteFunc(l.receivedQueries, func(dot causal.Dot) bool {
		if !m.local.Covers(dot) {
			return false
		}
		l.flushAnnouncement()
		l.send(l.describeHolders(dot.Epoch))
		return true
	})
}

func (l *Link) describeHolders(epoch causal.Epoch) *Holders {
	answer := &Holders{Epoch: epoch}
	for _, other := range l.machine.links {
		if other == l || !other.IsCompared() || other.isPeerProvisional {
			continue
		}
		confirmed := causal.Coverage{epoch: other.getHeld(epoch)}
		if confirmed.Truncate(other.peerGaps[epoch]); confirmed[epoch] > 0 {
			answer.Holders = append(answer.Holders, Holder{other.options.Member, confirmed[epoch]})
		}
	}
	return answer
}
