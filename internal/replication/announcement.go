package replication

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// announcer paces announcements for the whole node. Neighbours thus hear the same sets, and tend to
// request the same ranges.
type announcer struct {
	isStale            bool // the graph may be ahead of Machine.local
	graphCursor        uint64
	hasUnannounced     bool
	nextAnnouncementAt time.Duration
}

func getFingerprint(record causal.EpochRecord) uint64 { return binary.BigEndian.Uint64(record.Hash[:]) }

func getTip(record causal.EpochRecord) Tip { return Tip{record.GetTip(), getFingerprint(record)} }

// refresh brings m.local up to the graph, in time proportional to the change.
func (m *Machine) refresh() {
	var records []causal.EpochRecord
	records, m.graphCursor = m.graph.ListUpdates(m.graphCursor)
	m.isStale = false
	for _, record := range records {
		if !m.local.Covers(record.GetTip()) {
			m.addLocal(getTip(record))
		}
	}
}

// refreshAndScheduleAnnouncement is refresh for a caller that runs after announce in Advance.
func (m *Machine) refreshAndScheduleAnnouncement() {
	m.refresh()
	m.isDue(m.now + announcementInterval)
}

func (m *Machine) addLocal(tip Tip) {
	for _, link := range m.links {
		if link.hasHello {
			link.unannounced[tip.Epoch] = tip
		}
		if link.held != nil {
			link.setHeld(tip.Epoch, link.getHeld(tip.Epoch), tip.Sequence)
		}
	}
	m.local[tip.Epoch], m.hasUnannounced = tip.Sequence, true
	if m.requested[tip.Epoch] <= tip.Sequence {
		delete(m.requested, tip.Epoch)
	}
}

func (l *Link) setHeld(epoch causal.Epoch, peerLast, localLast uint64) {
	if peerLast == localLast {
		delete(l.held, epoch)
	} else {
		l.held[epoch] = peerLast
	}
}

func (m *Machine) announce() {
	if m.isStale && m.isDue(m.nextAnnouncementAt) {
		m.refresh()
	}
	if m.hasUnannounced {
		if !m.isDue(m.nextAnnouncementAt) {
			return
		}
		m.hasUnannounced, m.nextAnnouncementAt = false, m.now+announcementInterval
	}
	for _, link := range m.links {
		link.flushAnnouncement()
	}
}

func (l *Link) flushAnnouncement() {
	// An unresponsive peer gets one announcement when it answers, instead of a queue of them.
	if len(l.unannounced) > 0 && l.IsCompared() && l.IsResponsive() {
		l.send(&Announcement{Tips: sortTips(l.unannounced)})
		l.unannounced = map[causal.Epoch]Tip{}
	}
}

func (l *Link) receiveAnnouncement(announcement *Announcement) error {
	m := l.machine
	if err := m.checkFingerprints(l, announcement.Tips); err != nil {
		return err
	}
	confirmed := causal.Coverage{}
	for _, tip := range announcement.Tips {
		l.setHeld(tip.Epoch, max(l.getHeld(tip.Epoch), tip.Sequence), m.local[tip.Epoch])
		if m.graph.Covers(causal.Dot{Epoch: tip.Epoch, Sequence: 1}) {
			confirmed.Add(tip.Dot)
		}
	}
	l.mayOffer = true
	m.queueConfirmation(l, confirmed)
	return checkEpochCount(len(l.held))
}

// checkFingerprints compares the chain hashes of equal tips. Where one side is ahead, applying its next
// commit compares them.
func (m *Machine) checkFingerprints(link *Link, tips []Tip) error {
	for _, tip := range tips {
		record, _ := m.graph.GetRecord(tip.Epoch)
		if record.Last == tip.Sequence && tip.Fingerprint != getFingerprint(record) {
			return fmt.Errorf("%w: %s and its peer hold different histories under commit ID %s; run verify on both",
				commit.ErrHashMismatch, link.options.Member, tip.Dot)
		}
	}
	return nil
}

// confirmer passes what peers hold to Replica.Confirm, in one task at a time.
type confirmer struct {
	queuedConfirmation causal.Coverage
	// The counts number those tasks, so that a link can wait for the one that carries its confirmations.
	startedConfirmationCount, finishedConfirmationCount uint64
}

// queueConfirmation takes ownership of coverage.
func (m *Machine) queueConfirmation(link *Link, coverage causal.Coverage) {
	if len(coverage) == 0 {
		return
	}
	for epoch, last := range m.queuedConfirmation {
		coverage.Add(causal.Dot{Epoch: epoch, Sequence: last})
	}
	m.queuedConfirmation, link.confirmationNumber = coverage, m.startedConfirmationCount+1
}

func (m *Machine) isConfirmed(link *Link) bool {
	return m.finishedConfirmationCount >= link.confirmationNumber
}

func (m *Machine) scheduleConfirmation() {
	coverage := m.queuedConfirmation
	if coverage == nil || m.finishedConfirmationCount < m.startedConfirmationCount {
		return
	}
	m.queuedConfirmation = nil
	m.startedConfirmationCount++
	var err error
	m.startTask(func(context.Context) { err = m.replica.Confirm(coverage) }, func() {
		m.finishedConfirmationCount++
		for _, link := range m.links {
			// Reconnecting confirms everything again.
			if err != nil && link.confirmationNumber >= m.finishedConfirmationCount {
				m.Abort(link, fmt.Errorf("recording confirmations: %w", err))
			}
		}
	})
}
