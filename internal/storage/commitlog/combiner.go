package commitlog

import (
	"bytes"
	"maps"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

const (
	// minBulkWeight is above the weight of the responses that follow live announcements, which wait for no core.
	minBulkWeight = 512
	// Peers whose requests differ by a few commits at either end share the encoding of the rest. So a segment of
	// minAlignedWeight at an end is split at a multiple of alignmentWeight, counted from the side that they have in common.
	alignmentWeight  = 1024
	minAlignedWeight = 4 * alignmentWeight
)

// SegmentCombiner encodes the commits of small or partly selected entries together, which compresses better.
type SegmentCombiner struct {
	reader    *Reader
	selection RangeSet
	emit      func(*commit.Segment) error
	// emitParts, if set, replaces emit for an entry whose bodies are stored in several parts.
	emitParts func(headers []byte, bodies BodyParts) error
	pending   []selectedEntry
	weight    int // of pending
}

// selectedEntry is either a whole entry, which is not yet decoded, or the selected commits of one.
type selectedEntry struct {
	whole   *Entry
	commits []commit.Commit
	ranges  []causal.Range
	weight  int
}

// CombineSegments passes to emit the commits in selection of the entries that addEntries adds, in their order.
// emit must not modify a segment.
func (r *Reader) CombineSegments(selection RangeSet, emit func(*commit.Segment) error, addEntries func(*SegmentCombiner) error) error {
	combiner := &SegmentCombiner{reader: r, selection: selection, emit: emit}
	if err := addEntries(combiner); err != nil {
		return err
	}
	if combiner.weight >= minAlignedWeight {
		if err := combiner.flushLeading(countAligned(combiner.weight, func(index int) int { return combiner.pending[index].weight })); err != nil {
			return err
		}
	}
	return combiner.flush()
}

// countAligned returns how many elements reach the last multiple of alignmentWeight in their totalWeight.
func countAligned(totalWeight int, getWeight func(index int) int) (count int) {
	for weight := totalWeight % alignmentWeight; weight < totalWeight; count++ {
		weight += getWeight(count)
	}
	return count
}

// AddEntry adds the selected commits of stored.
func (c *SegmentCombiner) AddEntry(stored *Entry) error {
	held, err := stored.getRanges()
	if err != nil || !slices.ContainsFunc(held, c.selection.overlaps) {
		return err
	}
	switch {
	case !c.selection.containsAll(held):
		if err := c.addSelectedCommits(stored); err != nil {
			return err
		}
	case stored.isSmall():
		whole := *stored // stored aliases a cursor
		whole.Segment = commit.Segment{Headers: bytes.Clone(stored.Segment.Headers), Bodies: bytes.Clone(stored.Segment.Bodies)}
		c.addPending(selectedEntry{whole: &whole, ranges: held, weight: stored.Weight})
	default:
		if err := c.flush(); err != nil {
			return err
		}
		return c.emitStored(stored)
	}
	if c.weight < commit.SegmentOperationCount {
		return nil
	}
	return c.flush()
}

func (c *SegmentCombiner) addPending(added selectedEntry) {
	c.pending, c.weight = append(c.pending, added), c.weight+added.weight
}

func (c *SegmentCombiner) addSelectedCommits(stored *Entry) error {
	commits := c.reader.log.recentCommits.findCommits(stored)
	if commits == nil {
		var err error
		if commits, err = c.reader.log.decodedEntries.loadCommits(c.reader.source, stored); err != nil {
			return err
		}
	}
	selected := slices.DeleteFunc(slices.Clone(commits), func(held commit.Commit) bool { return !c.selection.contains(held.Dot) })
	weight := GetWeight(selected)
	if weight < minAlignedWeight || len(c.pending) > 0 {
		c.addCommits(selected)
		return nil
	}
	ownCount := len(selected) - countAligned(weight, func(index int) int { return selected[len(selected)-1-index].GetWeight() })
	c.addCommits(selected[:ownCount])
	if err := c.flush(); err != nil {
		return err
	}
	c.addCommits(selected[ownCount:])
	return c.flush()
}

func (c *SegmentCombiner) addCommits(commits []commit.Commit) {
	ranges := RangeSet{}
	for index := range commits {
		dot := commits[index].Dot
		ranges.extendRange(causal.Range{Epoch: dot.Epoch, First: dot.Sequence, Last: dot.Sequence})
	}
	if len(commits) > 0 {
		c.addPending(selectedEntry{commits: commits, ranges: slices.Collect(maps.Values(ranges)), weight: GetWeight(commits)})
	}
}

func (c *SegmentCombiner) emitStored(stored *Entry) error {
	if c.emitParts != nil && stored.laterPartCount > 0 {
		return c.emitParts(stored.Segment.Headers, func(visit func(part []byte) error) error { return stored.scanBodyParts(c.reader.source, visit) })
	}
	segment, err := c.reader.loadSharedSegment(stored)
	if err != nil {
		return err
	}
	return c.emit(segment)
}

func (c *SegmentCombiner) flush() error { return c.flushLeading(len(c.pending)) }

// flushLeading emits the first entryCount pending entries as one segment.
func (c *SegmentCombiner) flushLeading(entryCount int) (err error) {
	entries, weight := c.pending[:entryCount], 0
	for _, selected := range entries {
		weight += selected.weight
	}
	c.pending, c.weight = slices.Clone(c.pending[entryCount:]), c.weight-weight
	var segment *commit.Segment
	switch {
	case entryCount == 0:
		return nil
	case entryCount == 1 && entries[0].whole != nil:
		segment, err = entries[0].whole.loadSegment(c.reader.source)
	case weight < minBulkWeight:
		segment, err = c.encodeEntries(entries)
	default:
		segment, err = c.reader.log.combinedSegments.loadSegment(getCacheKey(entries), func() (*commit.Segment, error) {
			defer concurrent.AcquireCore()()
			return c.encodeEntries(entries)
		})
	}
	if err != nil {
		return err
	}
	return c.emit(segment)
}

func getCacheKey(entries []selectedEntry) string {
	combined := RangeSet{}
	for _, selected := range entries {
		for _, held := range selected.ranges {
			combined.extendRange(held)
		}
	}
	ranges := slices.Collect(maps.Values(combined))
	causal.SortRanges(ranges)
	var key []byte
	for _, held := range ranges {
		key = append(key, kv.EncodeNumbers(uint64(held.Epoch), held.First, held.Last)...)
	}
	return string(key)
}

func (c *SegmentCombiner) encodeEntries(entries []selectedEntry) (_ *commit.Segment, err error) {
	parts := make([][]commit.Commit, len(entries))
	for index, selected := range entries {
		if selected.whole == nil {
			parts[index] = selected.commits
		} else if parts[index], err = c.reader.log.recentCommits.loadCommits(c.reader.source, selected.whole); err != nil {
			return nil, err
		}
	}
	return commit.EncodeSegment(slices.Concat(parts...)), nil
}
