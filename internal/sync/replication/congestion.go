package replication

import (
	"slices"
	"time"
)

// This file is the flow control of live traffic: what servers add after their link's first exchange. A server is congested while
// the responses of other servers queue. It then makes small requests to all of them, with windows that keep its link full, and
// allows them more time to answer. Its rounds of one merge and one announcement grow too (journal/mesh-flow-control.md).

// congestionMonitor measures the live traffic.
type congestionMonitor struct {
	// responseDelay is the time of a response beyond its round trip. It follows the median, which one slow neighbour does not change.
	responseDelay, lastResponseAt time.Duration
	// These are moving averages. activeEpochCount is of the epochs that advance in a round.
	liveApplyDuration                                    time.Duration
	liveBytesPerSecond, bytesPerCommit, activeEpochCount float64
	// The period's counts are not yet in those averages.
	periodStartedAt                time.Duration
	periodBytes, periodCommitCount int
}

func updateAverage[T float64 | time.Duration](average *T, sample T) {
	*average += (sample - *average) / 4
}

// isLive reports whether the request is for live traffic.
func (r *request) isLive() bool {
	return !r.isBulk && r.link.isBetweenServers && r.link.checkpoint.hasCompleted
}

func (s *pendingSegment) isLive() bool { return s.request.isLive() }

func areAllLive(segments []*pendingSegment) bool {
	return !slices.ContainsFunc(segments, func(segment *pendingSegment) bool { return !segment.isLive() })
}

// observeLiveSegment takes a segment that has arrived for a live request.
func (m *Machine) observeLiveSegment(arrived *pendingSegment) {
	answered, estimate := arrived.request, m.getResponseDelay()
	if !m.hasLiveTraffic() {
		m.congestionMonitor = congestionMonitor{periodStartedAt: m.now}
	}
	m.periodBytes, m.periodCommitCount = m.periodBytes+len(arrived.item), m.periodCommitCount+arrived.size.CommitCount
	if elapsed := m.now - m.periodStartedAt; elapsed >= ratePeriod {
		updateAverage(&m.liveBytesPerSecond, float64(m.periodBytes)/elapsed.Seconds())
		m.bytesPerCommit, m.periodStartedAt, m.periodBytes, m.periodCommitCount = float64(m.periodBytes)/float64(m.periodCommitCount), m.now, 0, 0
	}
	step := max(estimate/16, minResponseDelayStep)
	if m.now-answered.sentAt-answered.link.comparison.roundTrip < estimate {
		step = -step
	}
	m.responseDelay, m.lastResponseAt = min(max(0, estimate+step), maxResponseDelay), m.now
}

func (m *Machine) hasLiveTraffic() bool {
	return m.lastResponseAt > 0 && m.now <= m.lastResponseAt+maxResponseDelay
}

func (m *Machine) getResponseDelay() time.Duration {
	if !m.hasLiveTraffic() {
		return 0
	}
	return m.responseDelay
}

func (m *Machine) isCongested() bool {
	return m.getResponseDelay() >= minCongestedDelay && m.liveBytesPerSecond > 0
}

func (l *Link) isCongested() bool { return l.isBetweenServers && l.machine.isCongested() }

// getLongRoundDuration returns the length of a round, or zero unless the links or the merges need more than loadedAnnouncementInterval.
// A round costs bytes and CPU time for each pair of active epochs. But a longer one is a larger burst, which itself delays the responses.
func (m *Machine) getLongRoundDuration() time.Duration {
	if !m.hasLiveTraffic() || m.liveBytesPerSecond == 0 {
		return 0
	}
	efficientDuration := time.Duration(m.activeEpochCount * minRoundBytesPerEpoch / m.liveBytesPerSecond * float64(time.Second))
	if duration := max(min(2*m.responseDelay, efficientDuration), 2*m.liveApplyDuration); duration > loadedAnnouncementInterval {
		return min(duration, maxRoundDuration)
	}
	return 0
}

// getQueueAllowance returns the time by which full queues can delay an answer of the peer.
func (l *Link) getQueueAllowance() time.Duration {
	if !l.isCongested() {
		return 0
	}
	return queueAllowanceFactor * l.machine.responseDelay
}

// getMinLiveWindow lets a few links fill a congested node's downlink, because the others can have nothing that it lacks.
func (l *Link) getMinLiveWindow() int {
	if !l.isCongested() {
		return 0
	}
	return min(max(int(l.machine.liveBytesPerSecond*congestedWindowDuration.Seconds()), minWindowBytes), maxBufferedBytes)
}

// getRequestedCommitCount returns the size at which a request on a congested link ends. A larger one would claim commits that
// other neighbours could send meanwhile, and all later commits would wait for it.
func (l *Link) getRequestedCommitCount() int64 {
	return int64(congestedRequestWindowCount * float64(l.getMinLiveWindow()) / l.machine.bytesPerCommit)
}
