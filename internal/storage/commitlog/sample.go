package commitlog

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// Extent is the entries that hold some commits.
type Extent struct {
	// Weight estimates the operations of those commits.
	Weight    int
	reader    *Reader
	positions []uint64
	// endWeights has the cumulative weight after each entry.
	endWeights []int
}

// MeasureRanges returns the extent of the commits in ranges, without decompressing any. It fails as ReadSegments does.
func (r *Reader) MeasureRanges(ranges []causal.Range) (Extent, error) {
	return (&Meter{reader: r}).MeasureRanges(ranges)
}

// Meter measures many small selections, and decodes each entry once for all of them.
type Meter struct {
	reader  *Reader
	entries map[uint64]measuredEntry // by position; nil if the meter is used once
}

type measuredEntry struct {
	ranges              RangeSet
	weight, commitCount int
}

// NewMeter returns a meter, which is not safe for concurrent use.
func (r *Reader) NewMeter() *Meter { return &Meter{r, map[uint64]measuredEntry{}} }

// MeasureRanges is Reader.MeasureRanges.
func (m *Meter) MeasureRanges(ranges []causal.Range) (extent Extent, err error) {
	extent.reader = m.reader
	if extent.positions, err = m.reader.findPositions(ranges); err != nil {
		return Extent{}, err
	}
	entries, selection := m.reader.source.NewCursor(kv.LogSpace), newRangeSet(ranges)
	defer kv.CloseCursor(entries, &err)
	for _, position := range extent.positions {
		measured, err := m.measureEntry(entries, position)
		if err != nil {
			return Extent{}, err
		}
		extent.Weight += measured.weight * countCommonCommits(measured.ranges, selection) / measured.commitCount
		extent.endWeights = append(extent.endWeights, extent.Weight)
	}
	return extent, nil
}

func (m *Meter) measureEntry(entries kv.Cursor, position uint64) (measuredEntry, error) {
	if measured, isCached := m.entries[position]; isCached {
		return measured, nil
	}
	stored, err := decodeLogEntry(entries.Lookup(kv.EncodeNumbers(position)))
	if err != nil {
		return measuredEntry{}, err
	}
	held, err := stored.getRanges()
	measured := measuredEntry{newRangeSet(held), stored.Weight, int(causal.CountCommits(held))}
	if err == nil && m.entries != nil {
		m.entries[position] = measured
	}
	return measured, err
}

func countCommonCommits(left, right RangeSet) (commitCount int) {
	if len(left) > len(right) {
		left, right = right, left
	}
	for epoch, part := range left {
		if other := right[epoch]; other.Overlaps(part) {
			commitCount += int(min(part.Last, other.Last) - max(part.First, other.First) + 1)
		}
	}
	return commitCount
}

// FindBlock returns the block that has the extent's operation at index, which is below Weight.
func (e *Extent) FindBlock(index int) (*Block, error) {
	entryIndex, _ := slices.BinarySearch(e.endWeights, index+1)
	return e.reader.getLogBlock(e.positions[entryIndex])
}
