package replication

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// announcer paces announcements for the whole node. Neighbours thus hear the same sets, and tend to
// request the same ranges.
type announcer struct {
	isStale            bool // the graph may be ahead of Machine.local
	hasUnannounced     bool
	nextAnnouncementAt time.Duration
	// addedCommitCount counts the commits since wideAreaAnnouncementAt, when wide-area links were last included.
	addedCommitCount                                   uint64
	wideAreaAnnouncementAt, nextWideAreaAnnouncementAt time.Duration
}

// tipDictionary numbers the epochs of a link's announcements, and has the last commit announced of each.
type tipDictionary struct {
	sentIndexes            map[causal.Epoch]int
	sentDots, receivedDots []causal.Dot
}

const (
	firstByteShift = 56
	// abbreviatedBits is the part of a fingerprint that is zero if its hash is abbreviated.
	abbreviatedBits = math.MaxUint64 >> (8 * causal.HashPrefixBytes)
)

func getFingerprint(record causal.EpochRecord) uint64 { return binary.BigEndian.Uint64(record.Hash[:]) }

func getTip(record causal.EpochRecord) Tip { return Tip{record.GetTip(), getFingerprint(record)} }

// refresh brings m.local up to the graph, in time proportional to the paths and the changed epochs that have not expired.
func (m *Machine) refresh() {
	paths := m.graph.GetPaths()
	m.isStale = false
	m.refreshScopeBase()
	if m.refreshGaps(); paths == m.localPaths {
		return
	}
	local := m.graph.SelectPaths(paths)
	added, expired := local.SummarizeMissing(m.local, "")
	tips := make(map[causal.Epoch]Tip, len(added))
	for epoch, last := range added {
		record := paths.FindLastRecord(epoch)
		if record == nil {
			record = m.graph.FindRecord(epoch)
		}
		if record != nil && record.Last == last {
			tips[epoch] = getTip(record.EpochRecord)
		} else if paths != m.graph.GetPaths() { // the epoch has grown since
			m.refresh()
			return
		}
	}
	m.addedCommitCount += paths.CountCommits() - m.localPaths.CountCommits()
	if m.local, m.localPaths = local, paths; len(added) == 0 {
		return
	}
	m.hasUnannounced, m.mayAcceptOffer = true, true
	for _, link := range m.links {
		if m.scopes.isScoped || link.comparison.hasHello && !link.options.IsPeerScoped {
			maps.Copy(link.unannounced, tips)
			link.unannouncedExpired = append(link.unannouncedExpired, expired...)
		}
		if link.peerSet.common != nil {
			link.peerSet.moveToCommon(added, len(expired) == 0)
		}
	}
	if len(expired) > 0 {
		added = m.requested
	}
	for epoch := range added {
		if m.mayApply = m.mayApply || m.requested[epoch] != 0; m.requested[epoch] <= local.GetLast(epoch) {
			delete(m.requested, epoch)
		}
	}
}

// refreshAndScheduleAnnouncement is refresh for a caller that runs after announce in Advance.
func (m *Machine) refreshAndScheduleAnnouncement() {
	m.refresh()
	m.isDue(m.now + announcementInterval)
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
	includesWideArea := m.isWideAreaAnnouncementDue()
	for _, link := range m.links {
		if includesWideArea || !link.isBetweenServers && link.comparison.roundTrip < minWideAreaRoundTrip || !link.checkpoint.hasCompleted {
			link.flushAnnouncement()
		}
	}
}

// SetBetweenServers says whether the link joins two clinics, and so is a wide-area link whatever its round trip.
func (l *Link) SetBetweenServers(isBetweenServers bool) { l.isBetweenServers = isBetweenServers }

// isWideAreaAnnouncementDue paces the announcements on wide-area links, whose bytes are scarce. Under load, longer
// intervals give segments that are large enough to compress.
func (m *Machine) isWideAreaAnnouncementDue() bool {
	if m.addedCommitCount == 0 {
		return true
	}
	if !m.isDue(m.nextWideAreaAnnouncementAt) || m.isAnnouncementAwaitingApply() {
		return false
	}
	if interval := m.getLongRoundDuration(); interval > 0 {
		m.nextWideAreaAnnouncementAt = m.now + interval
	} else if m.isCongested() || float64(m.addedCommitCount) >= minLoadedCommitRate*max(m.now-m.wideAreaAnnouncementAt, announcementInterval).Seconds() {
		m.nextWideAreaAnnouncementAt = m.now + loadedAnnouncementInterval
	}
	m.addedCommitCount, m.wideAreaAnnouncementAt = 0, m.now
	return true
}

func (l *Link) flushAnnouncement() {
	// An unresponsive peer gets one announcement when it answers, instead of a queue of them.
	if len(l.unannounced) > 0 && l.IsCompared() && l.IsResponsive() {
		l.blockExchange.flushAvailability() // or the peer would conclude that it needs the log
		l.sendExpiredCommits(l.unannouncedExpired)
		l.send(l.tipDictionary.abbreviateTips(sortTips(l.unannounced)))
		l.unannounced, l.unannouncedExpired = map[causal.Epoch]Tip{}, nil
	}
}

func (d *tipDictionary) abbreviateTips(tips []Tip) *Announcement {
	announcement := new(Announcement)
	for _, tip := range tips {
		if index, isKnown := d.sentIndexes[tip.Epoch]; isKnown {
			advance := Advance{uint64(index), tip.Sequence - d.sentDots[index].Sequence, [1]byte{byte(tip.Fingerprint >> firstByteShift)}}
			announcement.Advances, d.sentDots[index] = append(announcement.Advances, advance), tip.Dot
		} else if announcement.Tips = append(announcement.Tips, tip); len(d.sentDots) < maxDictionaryEpochCount {
			d.sentIndexes[tip.Epoch], d.sentDots = len(d.sentDots), append(d.sentDots, tip.Dot)
		}
	}
	return announcement
}

// expandTips returns the tips of an announcement. Those of its advances have one byte of fingerprint.
func (d *tipDictionary) expandTips(announcement *Announcement) ([]Tip, error) {
	tips := slices.Clone(announcement.Tips)
	d.receivedDots = append(d.receivedDots, getVector(tips[:min(len(tips), maxDictionaryEpochCount-len(d.receivedDots))])...)
	for _, advance := range announcement.Advances {
		if advance.Index >= uint64(len(d.receivedDots)) || d.receivedDots[advance.Index].Sequence+advance.CommitCount > causal.MaxSequence {
			return nil, fmt.Errorf("%w: an advance of %d commits at index %d continues no announced epoch", ErrProtocol, advance.CommitCount, advance.Index)
		}
		dot := &d.receivedDots[advance.Index]
		dot.Sequence += advance.CommitCount
		tips = append(tips, Tip{*dot, uint64(advance.Fingerprint[0]) << firstByteShift})
	}
	return tips, nil
}

func (l *Link) receiveAnnouncement(announcement *Announcement) error {
	m := l.machine
	tips, err := l.tipDictionary.expandTips(announcement)
	if err := cmp.Or(err, m.checkFingerprints(l, announcement.Tips, math.MaxUint64), m.checkFingerprints(l, tips, math.MaxUint8<<firstByteShift)); err != nil {
		return err
	}
	confirmed := causal.Coverage{}
	for _, tip := range tips {
		l.peerSet.addHeld(tip.Dot)
		if m.graph.Covers(causal.Dot{Epoch: tip.Epoch, Sequence: 1}) {
			confirmed.Add(tip.Dot)
		}
	}
	l.announcedSets.addSample()
	if l.requester.mayOffer = true; len(confirmed) > 0 {
		l.queueConfirmation(confirmed)
	}
	return checkEpochCount(len(l.peerSet.ahead))
}

// checkFingerprints compares the bits in mask of the chain hashes of equal tips. Where one side is ahead, applying its next
// commit compares them.
func (m *Machine) checkFingerprints(link *Link, tips []Tip, mask uint64) error {
	for _, tip := range tips {
		record, _ := m.graph.GetRecord(tip.Epoch)
		difference := (tip.Fingerprint ^ getFingerprint(record)) & mask
		if tip.Fingerprint&abbreviatedBits == 0 || getFingerprint(record)&abbreviatedBits == 0 {
			difference &^= abbreviatedBits
		}
		if record.Last == tip.Sequence && difference != 0 {
			return fmt.Errorf("%w: %s and its peer hold different histories under commit ID %s; run verify on both",
				commit.ErrHashMismatch, link.options.Member, tip.Dot)
		}
	}
	return nil
}

// confirmer passes what peers hold to Replica.Confirm, in one task at a time.
type confirmer struct {
	queuedConfirmation *causal.CommitSet
	// The counts number those tasks, so that a link can wait for the one that carries its confirmations.
	startedConfirmationCount, finishedConfirmationCount uint64
}

// queueConfirmation confirms l.common and announced, which Machine.local can lack as yet, except where the peer lacks their history.
func (l *Link) queueConfirmation(announced causal.Coverage) {
	if l.peerSet.common == nil || l.isPeerProvisional {
		return
	}
	m, confirmed := l.machine, l.peerSet.common.Clone()
	confirmed.Unite(announced)
	for _, ranges := range l.peerHistory.peerGaps {
		confirmed.Truncate(ranges)
	}
	if !confirmed.IsEmpty() {
		confirmed.Unite(m.queuedConfirmation)
		m.queuedConfirmation, l.confirmationNumber = confirmed, m.startedConfirmationCount+1
	}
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
