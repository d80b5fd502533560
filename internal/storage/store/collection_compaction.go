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
// the files at both ends of its range in every level, so it combines ranges that are close.
type compactionPlan struct {
	database     *kv.DB
	kind         byte
	lower, upper []byte // of the pending range, or nil
}

// addRange takes a range of Pebble keys that overlaps no earlier one.
func (p *compactionPlan) addRange(ctx context.Context, lower, upper []byte, obsoleteBytes int) (err error) {
	exceedsBytes := func(lower, upper []byte, limit uint64) bool {
		var byteCount uint64
		if err == nil {
			byteCount, err = p.database.EstimateDiskUsage(lower, upper)
		}
		return byteCount > limit
	}
	if obsoleteBytes == 0 || exceedsBytes([]byte{p.kind}, []byte{p.kind + 1}, smallCompactionBytes) &&
		exceedsBytes(lower, upper, maxCompactionRatio*uint64(obsoleteBytes)) {
		return err
	}
	if p.lower != nil {
		bounds := [][]byte{p.lower, p.upper, lower, upper}
		slices.SortFunc(bounds, bytes.Compare)
		if !exceedsBytes(bounds[1], bounds[2], smallCompactionBytes) && !exceedsBytes(bounds[0], bounds[3], p.database.Disk.GetCompactionBytes()) {
			p.lower, p.upper = bounds[0], bounds[3]
			return err
		}
		err = p.compactPending(ctx)
	}
	p.lower, p.upper = lower, upper
	return err
}

func (p *compactionPlan) compactPending(ctx context.Context) (err error) {
	if p.lower != nil {
		err = p.database.CompactRange(ctx, p.lower, p.upper)
	}
	p.lower = nil
	return err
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
