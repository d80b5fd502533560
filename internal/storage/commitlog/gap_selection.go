package commitlog

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// SelectBeforeGaps returns the commits of ranges that precede the first gap which they overlap. isComplete means that they overlap none.
func (r *Reader) SelectBeforeGaps(ranges []causal.Range) (selected []causal.Range, isComplete bool, err error) {
	index := slices.IndexFunc(r.gaps, func(gap *Gap) bool { return slices.ContainsFunc(ranges, Gaps{gap}.Overlaps) })
	if index < 0 {
		return ranges, true, nil
	}
	earlier := causal.Coverage{}
	for _, requested := range ranges {
		earlier[requested.Epoch] = requested.Last
	}
	earlier.Truncate(r.gaps[index:].ListRanges())
	entries := r.source.NewCursor(kv.LogSpace)
	defer kv.CloseCursor(entries, &err)
	for valid := entries.Seek(kv.EncodeNumbers(r.gaps[index].EndPosition)); valid; valid = entries.Next() {
		stored, err := decodeLogEntry(entries.GetValue())
		if err != nil {
			return nil, false, err
		}
		later, err := stored.getRanges()
		if err != nil {
			return nil, false, err
		}
		earlier.Truncate(later)
	}
	for _, requested := range ranges {
		if requested.Last = earlier[requested.Epoch]; requested.First <= requested.Last {
			selected = append(selected, requested)
		}
	}
	return selected, false, nil
}
