package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"meshdb/internal/storage/kv"
)

const (
	// maxCompactionRatio is how many bytes a collection compacts for each that it has made obsolete. A sparser change
	// keeps its space until Pebble's next compaction there.
	maxCompactionRatio = 16
	// smallCompactionBytes is the size of keys that take under a second to compact.
	smallCompactionBytes = 32 << 20
)

// compactionPlan compacts the ranges of one kind of space in which a collection has freed enough. A compaction rewrites
// the files at both ends of its range in every level, so the plan defers the ranges, and combines those that are close.
type compactionPlan struct {
	database *kv.DB
	kind     byte
	// pending is in the order of the collection's tables, which is not that of their keys.
	pending []KeyRange
	// pendingBytes is the sum of their obsoleteBytes, which exceeds what the collection has written in them.
	pendingBytes uint64
}

// addRange takes a range of Pebble keys that overlaps no earlier one. It compacts only if the disk needs the space.
func (p *compactionPlan) addRange(ctx context.Context, keys KeyRange, obsoleteBytes int) error {
	if obsoleteBytes == 0 {
		return nil
	}
	kindBytes, err := p.database.EstimateDiskUsage([]byte{p.kind}, []byte{p.kind + 1})
	rangeBytes, rangeErr := p.database.EstimateDiskUsage(keys.Lower, keys.Upper)
	if err = errors.Join(err, rangeErr); err != nil || kindBytes > smallCompactionBytes && rangeBytes > maxCompactionRatio*uint64(obsoleteBytes) {
		return err
	}
	if p.pending, p.pendingBytes = append(p.pending, keys), p.pendingBytes+uint64(obsoleteBytes); p.pendingBytes > p.database.Disk.GetCompactionBytes() {
		return p.compactPending(ctx)
	}
	return nil
}

func (p *compactionPlan) compactPending(ctx context.Context) error {
	ranges, err := p.takeCombinedRanges()
	for index := 0; index < len(ranges) && err == nil; index++ {
		err = p.database.CompactRange(ctx, ranges[index].Lower, ranges[index].Upper)
	}
	return err
}

// takeCombinedRanges removes the pending ranges, and returns the range of each of their compactions, in key order.
func (p *compactionPlan) takeCombinedRanges() (combined []KeyRange, _ error) {
	ranges := p.pending
	p.pending, p.pendingBytes = nil, 0
	slices.SortFunc(ranges, func(a, b KeyRange) int { return bytes.Compare(a.Lower, b.Lower) })
	for _, next := range ranges {
		if len(combined) > 0 {
			last := &combined[len(combined)-1]
			gapBytes, err := p.database.EstimateDiskUsage(last.Upper, next.Lower)
			totalBytes, totalErr := p.database.EstimateDiskUsage(last.Lower, next.Upper)
			if err = errors.Join(err, totalErr); err != nil {
				return nil, err
			} else if gapBytes <= smallCompactionBytes && totalBytes <= p.database.Disk.GetCompactionBytes() {
				last.Upper = next.Upper
				continue
			}
		}
		combined = append(combined, next)
	}
	return combined, nil
}

// compactLog returns the space of the trimmed log. That first flushes the memtable to a table that spans the log and the
// rows, and so it can rewrite all rows and epochs too.
func (s *Store) compactLog(ctx context.Context, isSmallChange bool) error {
	rowBytes, err := s.database.EstimateDiskUsage([]byte{kv.KindRow}, []byte{kv.KindLargeValue + 1})
	epochBytes, epochsErr := s.database.EstimateDiskUsage(kv.EpochSpace.GetKey(nil), kv.PathSpace.GetKey(nil))
	if err = errors.Join(err, epochsErr); err != nil || isSmallChange && rowBytes+epochBytes > smallCompactionBytes {
		return err
	}
	// Only the epochs and small spaces lie between those of the log.
	_, upper := kv.LogSummarySpace.GetBounds()
	return s.database.CompactRange(ctx, kv.BodySpace.GetKey(nil), upper)
}
