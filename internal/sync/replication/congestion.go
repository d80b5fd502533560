package replication

import (
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

// This file is the flow control of live traffic: what servers add after their link's first exchange. A server is congested while
// the responses of other servers queue. It then makes small requests to all of them, with windows that keep its link full, and
// allows them more time to answer. Its rounds of one merge and one announcement grow too (journal/mesh-flow-control.md).

// congestionMonitor measures the live traffic.
type congestionMonitor struct {
	// responseDelay is the time of a response beyond its round trip. It follows the median, which one slow neighbour does not change.
	responseDelay, lastResponseAt time.Duration
	// These are moving averages, except that activeEpochCount, of the epochs that advance in a period, rises at once.
	liveApplyDuration                                    time.Duration
	liveBytesPerSecond, bytesPerCommit, activeEpochCount float64
	// The period's counts are not yet in those averages.
	periodStartedAt                time.Duration
	periodBytes, periodCommitCount int
	periodEpochs                   map[causal.Epoch]bool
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
	answered := arrived.request
	if !m.hasLiveTraffic() {
		m.congestionMonitor = congestionMonitor{periodStartedAt: m.now, periodEpochs: map[causal.Epoch]bool{}}
	}
	m.periodBytes, m.periodCommitCount = m.periodBytes+len(arrived.item), m.periodCommitCount+arrived.size.CommitCount
	for _, held := range arrived.ranges {
		m.periodEpochs[held.Epoch] = true
	}
	if elapsed := m.now - m.periodStartedAt; elapsed >= ratePeriod {
		updateAverage(&m.activeEpochCount, float64(len(m.periodEpochs)))
		m.activeEpochCount, m.periodEpochs = max(m.activeEpochCount, float64(len(m.periodEpochs))), map[causal.Epoch]bool{}
		updateAverage(&m.liveBytesPerSecond, float64(m.periodBytes)/elapsed.Seconds())
		m.bytesPerCommit, m.periodStartedAt, m.periodBytes, m.periodCommitCount = float64(m.periodBytes)/float64(m.periodCommitCount), m.now, 0, 0
	}
	if m.lastResponseAt = m.now; len(answered.missing) > 0 {
		return
	}
	step := max(m.responseDelay/16, minResponseDelayStep)
	if m.now-answered.sentAt-answered.link.comparison.roundTrip < m.responseDelay {
		step = -step
	}
	m.responseDelay = min(max(0, m.responseDelay+step), maxResponseDelay)
}

func (m *Machine) hasLiveTraffic() bool {
	return m.lastResponseAt > 0 && m.now <= m.lastResponseAt+maxResponseDelay
}

func (m *Machine) isCongested() bool {
	return m.hasLiveTraffic() && m.responseDelay >= minCongestedDelay && m.liveBytesPerSecond > 0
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

// getCongestedWindow lets a few links fill the downlink, because the others can have nothing that this node lacks.
func (m *Machine) getCongestedWindow() int {
	return min(max(int(m.liveBytesPerSecond*congestedWindowDuration.Seconds()), minWindowBytes), maxBufferedBytes)
}

// limitLiveBatch returns the segments to merge first, and whether they are not all. Neighbours request whole announcements, so
// each large merge would cause larger responses and merges there. A node that its merges limit takes all, which is cheaper.
func (m *Machine) limitLiveBatch(segments []*pendingSegment) (_ []*pendingSegment, isLimited bool) {
	if !m.isCongested() || m.liveApplyDuration >= loadedAnnouncementInterval || !areAllLive(segments) {
		return segments, false
	}
	remainingBytes := int(congestedMergeWindowCount * float64(m.getCongestedWindow()))
	for index, segment := range segments {
		if remainingBytes <= 0 {
			return segments[:index], true
		}
		remainingBytes -= len(segment.item)
	}
	return segments, false
}

// isOversized reports whether the response is several times what a congested link requests, as after one large transaction.
// Another request may then pass it.
func (r *request) isOversized() bool {
	return r.remainingBytes > max(readAheadBytes, 4*congestedRequestWindowCount*int64(r.link.machine.getCongestedWindow()))
}

// getRequestedCommitCount returns the size at which a request on a congested link ends. A larger one would claim commits that
// other neighbours could send meanwhile, and all later commits would wait for it.
func (m *Machine) getRequestedCommitCount() int64 {
	return int64(congestedRequestWindowCount * float64(m.getCongestedWindow()) / m.bytesPerCommit)
}
