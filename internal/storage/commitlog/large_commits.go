package commitlog

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// A commit or entry is large if its bodies have minLargeBytes, and minLargeOperationBytes for each operation: photos or
// documents. Ordinary rows never are, so their stored segments are sent without being encoded again.
const (
	minLargeBytes          = 128 << 10
	minLargeOperationBytes = 1 << 10
)

func isLarge(bodyBytes, operationCount int) bool {
	return bodyBytes >= max(minLargeBytes, operationCount*minLargeOperationBytes)
}

func (e *Entry) isLarge() bool {
	size, err := e.Segment.DecodeSize()
	return err == nil && isLarge(size.BodyBytes, size.OperationCount)
}

// addPositions adds the entries at positions. If stopsAtLarge is set, it stops before the first large one and returns the rest.
func (c *SegmentCombiner) addPositions(positions []uint64, stopsAtLarge bool) (remaining []uint64, err error) {
	entries := c.reader.source.NewCursor(kv.LogSpace)
	defer kv.CloseCursor(entries, &err)
	for index, position := range positions {
		stored, err := decodeLogEntry(entries.Lookup(kv.EncodeNumbers(position)))
		if err != nil {
			return nil, err
		} else if stopsAtLarge && stored.isLarge() {
			return positions[index:], nil
		} else if err := c.AddEntry(&stored); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// addSmallCommitsFirst adds the entries at positions, except that large commits and their descendants follow all others.
func (c *SegmentCombiner) addSmallCommitsFirst(positions []uint64) error {
	positions, err := c.addPositions(positions, true)
	if len(positions) == 0 {
		return err
	}
	deferred, early := RangeSet{}, RangeSet{}
	for _, position := range positions {
		if err := c.deferLargeCommits(position, deferred); err != nil {
			return err
		}
	}
	for epoch, selected := range c.selection {
		if suffix, isDeferred := deferred[epoch]; isDeferred {
			selected.Last = suffix.First - 1
		}
		if selected.First <= selected.Last {
			early[epoch] = selected
		}
	}
	for _, c.selection = range []RangeSet{early, deferred} {
		if _, err := c.addPositions(positions, false); err != nil {
			return err
		} else if err := c.flush(); err != nil {
			return err
		}
	}
	return nil
}

// deferLargeCommits adds to deferred each selected commit at position that is large or depends on deferred, with the rest of its epoch.
func (c *SegmentCombiner) deferLargeCommits(position uint64, deferred RangeSet) error {
	block, err := c.reader.getLogBlock(position)
	if err != nil {
		return err
	}
	ranges, err := block.GetRanges()
	if err != nil || !slices.ContainsFunc(ranges, func(held causal.Range) bool { return c.selection.overlaps(held) && deferred[held.Epoch].First == 0 }) {
		return err
	}
	headers, err := block.GetHeaders()
	var commits []commit.Commit
	for index := range headers {
		header := &headers[index]
		if !c.selection.contains(header.Dot) || deferred.contains(header.Dot) {
			continue
		}
		isDeferred := deferred.contains(header.GetPredecessor()) || slices.ContainsFunc(header.Parents, deferred.contains)
		if !isDeferred && block.entry.isLarge() {
			if commits == nil && len(headers) > 1 {
				if commits, err = block.GetCommits(); err != nil {
					return err
				}
			}
			isDeferred = len(headers) == 1 || isLarge(commits[index].GetBodyBytes(), header.OperationCount)
		}
		if isDeferred {
			deferred[header.Dot.Epoch] = causal.Range{Epoch: header.Dot.Epoch, First: header.Dot.Sequence, Last: c.selection[header.Dot.Epoch].Last}
		}
	}
	return err
}
