package commitlog

import (
	"bytes"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/kv"
)

// minBulkWeight is above the weight of the responses that follow live announcements, which wait for no core.
const minBulkWeight = 512

// SegmentCombiner encodes the commits of small or partly selected entries together, which compresses better.
type SegmentCombiner struct {
	reader    *Reader
	selection RangeSet
	emit      func(*commit.Segment) error
	pending   []selectedEntry
	// ranges and weight describe the selected commits of pending.
	ranges RangeSet
	weight int
}

// selectedEntry is either a whole entry, which is not yet decoded, or the selected commits of one.
type selectedEntry struct {
	whole   *Entry
	commits []commit.Commit
}

// CombineSegments passes to emit the commits in selection of the entries that addEntries adds, in their order.
// emit must not modify a segment.
func (r *Reader) CombineSegments(selection RangeSet, emit func(*commit.Segment) error, addEntries func(*SegmentCombiner) error) error {
	combiner := &SegmentCombiner{reader: r, selection: selection, emit: emit, ranges: RangeSet{}}
	if err := addEntries(combiner); err != nil {
		return err
	}
	return combiner.flush()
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
		c.pending, c.weight = append(c.pending, selectedEntry{whole: &whole}), c.weight+stored.Weight
	default:
		if err := c.flush(); err != nil {
			return err
		}
		return c.emitStored(stored)
	}
	c.addSelectedRanges(held)
	if c.weight < commit.SegmentOperationCount {
		return nil
	}
	return c.flush()
}

func (c *SegmentCombiner) addSelectedCommits(stored *Entry) error {
	commits, err := c.reader.log.decodedEntries.loadCommits(c.reader.source, stored)
	var selected []commit.Commit
	for index := range commits {
		if c.selection.contains(commits[index].Dot) {
			selected = append(selected, commits[index])
		}
	}
	c.pending, c.weight = append(c.pending, selectedEntry{commits: selected}), c.weight+GetWeight(selected)
	return err
}

func (c *SegmentCombiner) addSelectedRanges(ranges []causal.Range) {
	for _, held := range ranges {
		if selected := c.selection[held.Epoch]; selected.Overlaps(held) {
			held.First, held.Last = max(held.First, selected.First), min(held.Last, selected.Last)
			if earlier, hasEarlier := c.ranges[held.Epoch]; hasEarlier {
				held.First = earlier.First
			}
			c.ranges[held.Epoch] = held
		}
	}
}

func (c *SegmentCombiner) emitStored(stored *Entry) error {
	segment, err := stored.loadSegment(c.reader.source)
	if err != nil {
		return err
	}
	return c.emit(segment)
}

func (c *SegmentCombiner) flush() (err error) {
	var segment *commit.Segment
	switch {
	case len(c.pending) == 0:
		return nil
	case len(c.pending) == 1 && c.pending[0].whole != nil:
		segment, err = c.pending[0].whole.loadSegment(c.reader.source)
	case c.weight < minBulkWeight:
		segment, err = c.encodePending()
	default:
		segment, err = c.reader.log.combinedSegments.loadSegment(c.getCacheKey(), func() (*commit.Segment, error) {
			defer concurrent.AcquireCore()()
			return c.encodePending()
		})
	}
	c.pending, c.ranges, c.weight = nil, RangeSet{}, 0
	if err != nil {
		return err
	}
	return c.emit(segment)
}

func (c *SegmentCombiner) getCacheKey() string {
	ranges := slices.Collect(maps.Values(c.ranges))
	causal.SortRanges(ranges)
	var key []byte
	for _, held := range ranges {
		key = append(key, kv.EncodeNumbers(uint64(held.Epoch), held.First, held.Last)...)
	}
	return string(key)
}

func (c *SegmentCombiner) encodePending() (_ *commit.Segment, err error) {
	parts := make([][]commit.Commit, len(c.pending))
	for index, selected := range c.pending {
		if selected.whole == nil {
			parts[index] = selected.commits
		} else if parts[index], err = selected.whole.LoadCommits(c.reader.source); err != nil {
			return nil, err
		}
	}
	return commit.EncodeSegment(slices.Concat(parts...)), nil
}
