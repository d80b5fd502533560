package replication

import (
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
)

// PendingHistory lists the commits of which the sender holds only the rows, and replaces its previous list. It precedes
// the Summary or Announcement that has them, which then does not confirm them.
type PendingHistory struct{ Ranges []causal.Range }

func (m *PendingHistory) code(c *coder) { codeEpochList(c, &m.Ranges, c.codeRange) }

// peerHistory is what a link knows of the peer's log.
type peerHistory struct {
	link *Link

	peerGaps map[causal.Epoch][]causal.Range
	// peerPruned has the commits that the peer has refused as pruned, first at prunedAt.
	peerPruned causal.Coverage
	prunedAt   time.Duration
	// hasRefusedHistory is set by a refusal that names no pruned commit, until the PendingHistory that explains it.
	hasRefusedHistory bool
}

// refreshGaps tells the peers of changed gaps, but not of each step of a backfill.
func (m *Machine) refreshGaps() {
	gaps := m.replica.GetGaps()
	if slices.EqualFunc(gaps, m.gaps, func(current, known *commitlog.Gap) bool {
		return current == known || m.backfill != nil && current.EndPosition == known.EndPosition
	}) {
		return
	}
	m.gaps, m.output.HasLinkChanged = gaps, true
	message := &PendingHistory{gaps.ListRanges()}
	for _, link := range m.links {
		if link.comparison.hasHello {
			link.send(message)
		}
	}
}

func (h *peerHistory) receivePendingHistory(received *PendingHistory) {
	if history := h.link.machine.backfill; history.isReceivingFrom(h.link) {
		history.havePeerGapsChanged = true
	}
	confirmed := causal.Coverage{}
	for epoch := range h.peerGaps {
		if h.link.peerSet.common != nil {
			confirmed[epoch] = h.link.peerSet.getHeld(epoch)
		}
	}
	h.peerGaps, h.hasRefusedHistory, h.link.machine.output.HasLinkChanged = map[causal.Epoch][]causal.Range{}, false, true
	for _, pending := range received.Ranges {
		h.peerGaps[pending.Epoch] = append(h.peerGaps[pending.Epoch], pending)
	}
	if len(confirmed) > 0 {
		h.link.queueConfirmation(confirmed)
	}
}

// isPendingAtPeer reports whether the peer holds only the rows of dot.
func (h *peerHistory) isPendingAtPeer(dot causal.Dot) bool {
	return slices.ContainsFunc(h.peerGaps[dot.Epoch], func(pending causal.Range) bool { return pending.Contains(dot) })
}

// IsAwaitingOnlyHistory reports whether each side shows all that the other held at the start, and one lacks history.
func (l *Link) IsAwaitingOnlyHistory() bool {
	return l.checkpoint.hasCompleted && l.machine.isConfirmed(l) && l.machine.snapshotImport == nil && len(l.machine.gaps)+len(l.peerHistory.peerGaps) > 0
}
