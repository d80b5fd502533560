package replication

import (
	"context"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// A neighbour that has merged bulk data sends, in one segment, its own commits that descend from it and other nodes' commits
// that do not. This file splits such a segment, so that only the descendants wait.

type splitter struct {
	nextSplitAt time.Duration
	isSplitting bool
}

// scheduleSplit starts to split the first small segment behind bulk data that may hold a commit whose ancestors are held.
func (m *Machine) scheduleSplit() {
	if m.isSplitting || m.applying != nil || m.waiting.itemBytes == 0 || !m.isDue(m.nextSplitAt) {
		return
	}
	followsBulk := false
	for _, pending := range m.requests {
		if followsBulk && !pending.isDeferrable() && len(pending.segments) > 0 && m.maySplit(pending.segments[0]) {
			m.startSplit(pending.segments[0])
			return
		}
		followsBulk = followsBulk || pending.isBulk || pending.hasLargeSegment || pending.remainingBytes > maxSmallResponseBytes
	}
	if followsBulk {
		m.nextSplitAt = m.now + splitInterval
		m.isDue(m.nextSplitAt)
	}
}

func (m *Machine) maySplit(segment *pendingSegment) bool {
	return segment.relayed == nil && len(segment.item) < minBulkApplyBytes && !segment.batch.Segment.IsAbbreviated() && !m.holdsAll(segment.dependencies) &&
		(!segment.isExamined || slices.ContainsFunc(segment.firstDependencies, m.holdsAll))
}

func (m *Machine) startSplit(segment *pendingSegment) {
	var parts []*pendingSegment
	var firstDependencies [][]causal.Dot
	m.isSplitting = true
	batch, pending, arrivedAt := segment.batch, segment.request, segment.arrivedAt
	m.startTask(func(context.Context) {
		decoded, err := batch.Decode(1)
		if err != nil {
			return // the Apply of the whole segment reports it
		}
		var ready, waiting []commit.Commit
		if ready, waiting, firstDependencies = partitionCommits(decoded.Commits, m.graph.Covers); len(ready) > 0 && len(waiting) > 0 {
			parts = []*pendingSegment{encodePart(ready), encodePart(waiting)}
		}
	}, func() {
		m.isSplitting, segment.isExamined, segment.firstDependencies = false, true, firstDependencies
		if segment.state != stateDecoded || parts == nil || slices.Contains(parts, nil) {
			return
		}
		m.waiting.addSigned(segment.size, len(segment.item), -1)
		for _, part := range parts {
			part.request, part.arrivedAt = pending, arrivedAt
			m.waiting.Add(part.size, len(part.item))
		}
		parts[1].isExamined, parts[1].firstDependencies = true, firstDependencies
		pending.segments, m.mayApply = slices.Replace(pending.segments, 0, 1, parts...), true
	})
}

// partitionCommits divides commits, which are in causal order, by whether each of their ancestors is held or ready.
// firstDependencies has those of the first waiting commit of each epoch.
func partitionCommits(commits []commit.Commit, isHeld func(causal.Dot) bool) (ready, waiting []commit.Commit, firstDependencies [][]causal.Dot) {
	readyCoverage, isWaiting := causal.Coverage{}, map[causal.Epoch]bool{}
	for _, examined := range commits {
		dependencies := append([]causal.Dot{examined.GetPredecessor()}, examined.Parents...)
		if !slices.ContainsFunc(dependencies, func(dot causal.Dot) bool { return !readyCoverage.Covers(dot) && !isHeld(dot) }) {
			ready = append(ready, examined)
			readyCoverage.Add(examined.Dot)
		} else if waiting = append(waiting, examined); !isWaiting[examined.Dot.Epoch] {
			isWaiting[examined.Dot.Epoch], firstDependencies = true, append(firstDependencies, dependencies)
		}
	}
	return ready, waiting, firstDependencies
}

// encodePart returns a decoded segment of commits, or nil if they do not form a valid one.
func encodePart(commits []commit.Commit) *pendingSegment {
	item := EncodeSegment(commit.EncodeSegment(commits))
	part := &pendingSegment{state: stateDecoded, batch: commit.Batch{Segment: SplitSegment(item)}, item: item}
	headers, headersErr := commit.DecodeHeaders(part.batch.Segment.Headers)
	if headersErr != nil || part.decodeSummary() != nil {
		return nil
	}
	part.dependencies = listDependencies(headers, part.ranges)
	return part
}
