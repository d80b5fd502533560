package replication

import (
	"slices"
	"time"

	"meshdb/internal/model/commit"
)

// This file makes one merge of what arrives together. A large Apply decodes segments as they arrive, and starts its pass over the
// rows only when it has the last.

// AllowBlockingTasks lets a task wait for later inputs. A driver that runs each task on its own goroutine calls it.
func (m *Machine) AllowBlockingTasks() { m.canTasksBlock = true }

// waitForBatches is takeBatches, and waits for a batch while the machine expects one soon.
func (a *application) waitForBatches() []commit.Batch {
	for isOpen := true; isOpen && a.takenCount == len(*a.offered.Load()); {
		_, isOpen = <-a.wakeup
	}
	return a.takeBatches()
}

// limitApplyWait ends the running Apply's wait for segments, unless the rest of one of its responses is arriving quickly. That
// takes less time than the second pass over the rows that it saves.
func (m *Machine) limitApplyWait() {
	running, maxWait := m.applying, maxUploadWait
	if running == nil || running.isWakeupClosed {
		return
	}
	if m.hasOnePeer() {
		maxWait = maxBatchDelay // no other peer's commits are delayed
	}
	deadline := m.getUploadDeadline()
	if slices.ContainsFunc(running.segments, func(segment *pendingSegment) bool { return segment.request.isArriving() }) {
		deadline = max(deadline, running.lastBulkOfferAt+minBatchDelay)
	}
	if !m.canTasksBlock || running.isIsolated || !running.size.isLarge() || running.size.IsFull() || m.isDue(min(deadline, running.startedAt+maxWait)) {
		running.isWakeupClosed = true
		close(running.wakeup)
	}
}

// isArriving reports whether a peer's log is delivering segments of the request.
func (r *request) isArriving() bool {
	return !r.isBulk && (r.id != 0 || slices.ContainsFunc(r.segments, (*pendingSegment).isUndecoded))
}

// getUploadDeadline returns until when a merge waits for the first responses of new links, so that laptops which return
// together share it.
func (m *Machine) getUploadDeadline() (deadline time.Duration) {
	for _, link := range m.links {
		if end := link.openedAt + maxUploadWait; end > max(m.now, deadline) && !link.checkpoint.hasCaughtUp {
			if oldest := link.requester.findOldestRequest(); !link.IsCompared() || oldest != nil && oldest.isArriving() {
				deadline = end
			}
		}
	}
	return deadline
}

// isWaitingForUploads reports whether the bulk merge of ready should not start yet, and if so sets applyDeadline.
func (m *Machine) isWaitingForUploads(ready []*pendingSegment) bool {
	size := measureSegments(ready)
	if size.itemBytes < minBulkApplyBytes || size.isLarge() {
		return false
	}
	deadline := min(m.getUploadDeadline(), ready[0].arrivedAt+maxUploadWait)
	if m.isDue(deadline) {
		return false
	}
	m.applyDeadline = deadline
	return true
}
