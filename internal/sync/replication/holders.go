package replication

import (
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
)

// holderTracker serves a commit that waits for replicas. It bypasses announcementInterval in both directions,
// and lets a node with one link count that neighbour's neighbours too. One query for each epoch is outstanding at a time.
type holderTracker struct {
	link *Link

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
	if index := slices.IndexFunc(l.holderTracker.queuedQueries, func(queued causal.Dot) bool { return queued.Epoch == dot.Epoch }); index >= 0 {
		l.holderTracker.queuedQueries[index].Sequence = max(l.holderTracker.queuedQueries[index].Sequence, dot.Sequence)
	} else if len(l.holderTracker.queuedQueries) < maxHolderEpochCount {
		l.holderTracker.queuedQueries = append(l.holderTracker.queuedQueries, dot)
	}
}

// ListHolders returns the members that hold dot durably, with its history, according to the peer's announcements and its last
// answer to QueryHolders.
func (l *Link) ListHolders(dot causal.Dot) (members []string) {
	if l.peerSet.holds(dot) && !l.peerHistory.isPendingAtPeer(dot) && !l.isPeerProvisional {
		members = append(members, l.options.Member)
	}
	for _, holder := range l.holderTracker.reportedHolders[dot.Epoch] {
		if holder.Last >= dot.Sequence {
			members = append(members, holder.Member)
		}
	}
	return members
}

func (h *holderTracker) receiveHolderQuery(query *HolderQuery) error {
	if h.receivedQueries = append(h.receivedQueries, query.Dot); len(h.receivedQueries) > maxHolderEpochCount {
		return fmt.Errorf("%w: more than %d unanswered holder queries", ErrProtocol, maxHolderEpochCount)
	}
	return nil
}

func (h *holderTracker) receiveHolders(answer *Holders) {
	if !h.queriedEpochs[answer.Epoch] {
		return
	}
	if _, isKnown := h.reportedHolders[answer.Epoch]; !isKnown {
		h.answeredEpochs = append(h.answeredEpochs, answer.Epoch)
	}
	delete(h.queriedEpochs, answer.Epoch)
	if h.reportedHolders[answer.Epoch] = answer.Holders; len(h.answeredEpochs) > maxHolderEpochCount {
		delete(h.reportedHolders, h.answeredEpochs[0])
		h.answeredEpochs = h.answeredEpochs[1:]
	}
}

func (h *holderTracker) exchangeHolders() {
	m := h.link.machine
	h.queuedQueries = slices.DeleteFunc(h.queuedQueries, func(dot causal.Dot) bool {
		if h.queriedEpochs[dot.Epoch] || len(h.queriedEpochs) == maxHolderEpochCount || !h.link.IsCompared() {
			return false
		}
		m.refreshAndScheduleAnnouncement()
		h.link.flushAnnouncement()
		h.link.send(&HolderQuery{Dot: dot})
		h.queriedEpochs[dot.Epoch] = true
		return true
	})
	h.receivedQueries = slices.DeleteFunc(h.receivedQueries, func(dot causal.Dot) bool {
		if !m.local.Covers(dot) {
			return false
		}
		h.link.flushAnnouncement()
		h.link.send(h.describeHolders(dot.Epoch))
		return true
	})
}

func (h *holderTracker) describeHolders(epoch causal.Epoch) *Holders {
	answer := &Holders{Epoch: epoch}
	for _, other := range h.link.machine.links {
		if other == h.link || !other.IsCompared() || other.isPeerProvisional {
			continue
		}
		confirmed := causal.Coverage{epoch: other.peerSet.getHeld(epoch)}
		if confirmed.Truncate(other.peerHistory.peerGaps[epoch]); confirmed[epoch] > 0 {
			answer.Holders = append(answer.Holders, Holder{other.options.Member, confirmed[epoch]})
		}
	}
	return answer
}
