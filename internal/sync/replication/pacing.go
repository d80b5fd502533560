package replication

import (
	"slices"
	"time"
)

// liveApplyIntervalFactor is the interval between the merges of a loaded node over their duration, up to
// loadedAnnouncementInterval. A long round (congestion.go) has one merge.
const liveApplyIntervalFactor = 16

// applyPacer paces the merges of live traffic. Each merge opens every level of each table that it changes, and syncs the
// log, so one of 3,000 operations costs half as much as ten of 300. A node that is not loaded merges at once.
type applyPacer struct {
	lastApplyStartedAt, nextLiveApplyAt time.Duration
	// isApplyPaced means that there is one merge for each wide-area announcement.
	isApplyPaced bool
}

// paceApplies sets when live traffic is merged next, at the end of an Apply.
func (m *Machine) paceApplies(startedAt time.Duration, wasLimited bool) {
	m.lastApplyStartedAt, m.isApplyPaced = startedAt, false
	if m.nextWideAreaAnnouncementAt == 0 || m.now > m.nextWideAreaAnnouncementAt+loadedAnnouncementInterval && m.getLongRoundDuration() == 0 {
		return
	}
	interval := max(min(liveApplyIntervalFactor*(m.now-startedAt), loadedAnnouncementInterval), m.getLongRoundDuration())
	if wasLimited {
		interval = loadedAnnouncementInterval
	}
	if m.nextLiveApplyAt, m.isApplyPaced = startedAt+interval, interval >= loadedAnnouncementInterval; m.isApplyPaced {
		// The commits have waited for the merge, and do not wait again for their announcement.
		m.nextWideAreaAnnouncementAt = min(m.nextWideAreaAnnouncementAt, m.now)
	}
}

// isPaced reports whether segments wait for the next merge of live traffic. A link's first exchange never does, and a long round
// delays neither a laptop's commits nor one that waits for replicas.
func (m *Machine) isPaced(segments []*pendingSegment) bool {
	if slices.ContainsFunc(segments, func(segment *pendingSegment) bool { return !segment.request.link.checkpoint.hasCompleted }) {
		return false
	}
	if !areAllLive(segments) || slices.ContainsFunc(m.links, func(link *Link) bool { return len(link.holderTracker.receivedQueries) > 0 }) {
		m.nextLiveApplyAt = min(m.nextLiveApplyAt, m.lastApplyStartedAt+loadedAnnouncementInterval)
	}
	return !m.isDue(m.nextLiveApplyAt)
}

// isAnnouncementAwaitingApply reports whether a due wide-area announcement waits to include the running merge of live traffic.
func (m *Machine) isAnnouncementAwaitingApply() bool {
	return m.applying != nil && m.isApplyPaced && !m.isDue(m.nextWideAreaAnnouncementAt+max(announcementInterval, m.getLongRoundDuration()/2))
}
