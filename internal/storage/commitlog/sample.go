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
func (r *Reader) MeasureRanges(ranges []causal.Range) (extent Extent, err error) {
	extent.reader = r
	if extent.positions, err = r.findPositions(ranges); err != nil {
		return Extent{}, err
	}
	entries, selection := r.source.NewCursor(kv.LogSpace), newRangeSet(ranges)
	defer kv.CloseCursor(entries, &err)
	for _, position := range extent.positions {
		stored, err := decodeLogEntry(entries.Lookup(kv.EncodeNumbers(position)))
		if err != nil {
			return Extent{}, err
		}
		held, err := stored.getRanges()
		if err != nil {
			return Extent{}, err
		}
		var selectedCount uint64
		for _, part := range held {
			if selected := selection[part.Epoch]; selected.Overlaps(part) {
				selectedCount += min(part.Last, selected.Last) - max(part.First, selected.First) + 1
			}
		}
		extent.Weight += stored.Weight * int(selectedCount) / int(causal.CountCommits(held))
		extent.endWeights = append(extent.endWeights, extent.Weight)
	}
	return extent, nil
}

// FindBlock returns the block that has the extent's operation at index, which is below Weight.
func (e *Extent) FindBlock(index int) (*Block, error) {
	entryIndex, _ := slices.BinarySearch(e.endWeights, index+1)
	return e.reader.getLogBlock(e.positions[entryIndex])
}
