package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	maxEmptyRangeCount = 4096
	// maxSplitCount ends a range into which ascending keys are inserted. Each would leave a useless range below it.
	maxSplitCount = 64
	// maxRecentKeyBytes is the size of one generation of EmptyRanges.recentKeys: about 4,000 keys.
	maxRecentKeyBytes = 256 << 10
	// minCoalescedAge, in snapshots, keeps a range usable by the readers that are older than an adjacent one.
	minCoalescedAge = 1024
)

// EmptyRanges caches ranges of Pebble keys in which a scan found many entries and no visible one, so that later scans
// seek past them. The entries are deleted rows or Pebble's tombstones. It is safe for concurrent use.
//
// A range has no visible key in any snapshot from its firstSnapshot on, because RecordWrites removes each visible key
// before a snapshot has it.
type EmptyRanges struct {
	mutex     sync.RWMutex
	ranges    []emptyRange // ascending and disjoint
	hasRanges atomic.Bool
	// recentKeys has the visible keys written after oldestSnapshot, each with the number of the last snapshot that lacks
	// it. The first generation is the newer one.
	recentKeys                     [2]Run
	oldestSnapshot, latestSnapshot uint64
}

type emptyRange struct {
	lower, upper  []byte // immutable; upper is exclusive
	firstSnapshot uint64
	splitCount    int
}

// SnapshotRanges is the EmptyRanges of a database, as one snapshot uses them.
type SnapshotRanges struct {
	*EmptyRanges
	snapshot uint64
}

// GetEmptyRanges returns the ranges for a result of NewCheckedSnapshot.
func GetEmptyRanges(snapshot pebble.Reader) SnapshotRanges {
	checked := snapshot.(*checkedSnapshot)
	return SnapshotRanges{&checked.database.emptyRanges, checked.number}
}

// AppendSuccessor appends the least key above key.
func AppendSuccessor(buffer, key []byte) []byte { return append(append(buffer, key...), 0) }

// search returns the index of the first range that ends above key.
func (e *EmptyRanges) search(key []byte) int {
	return sort.Search(len(e.ranges), func(index int) bool { return bytes.Compare(e.ranges[index].upper, key) > 0 })
}

// SkipForward returns the key from which a scan of the keys from position to end can continue. limit is where the
// next range starts, or nil.
func (e SnapshotRanges) SkipForward(position, end []byte) (next, limit []byte) {
	if !e.hasRanges.Load() {
		return position, nil
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for _, found := range e.ranges[e.search(position):] {
		switch {
		case bytes.Compare(found.lower, end) >= 0:
			return position, nil
		case found.firstSnapshot > e.snapshot:
		case bytes.Compare(found.lower, position) > 0:
			return position, found.lower
		default:
			position = found.upper
		}
	}
	return position, nil
}

// SkipBackward is SkipForward for a descending scan of the keys below position.
func (e SnapshotRanges) SkipBackward(position, end []byte) (next, limit []byte) {
	if !e.hasRanges.Load() {
		return position, nil
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	count := sort.Search(len(e.ranges), func(index int) bool { return bytes.Compare(e.ranges[index].lower, position) >= 0 })
	for _, found := range slices.Backward(e.ranges[:count]) {
		switch {
		case bytes.Compare(found.upper, end) <= 0:
			return position, nil
		case found.firstSnapshot > e.snapshot:
		case bytes.Compare(found.upper, position) < 0:
			return position, found.upper
		default:
			position = found.lower
		}
	}
	return position, nil
}

// AddRange records that the snapshot has no visible key from lower up to upper.
func (e SnapshotRanges) AddRange(lower, upper []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.snapshot < e.oldestSnapshot {
		return
	}
	e.coalesceRanges()
	lower, upper = bytes.Clone(lower), bytes.Clone(upper)
	// The existing ranges keep their firstSnapshot, so only the intervals between them are added.
	for index, position := e.search(lower), lower; bytes.Compare(position, upper) < 0; index++ {
		end := upper
		if index < len(e.ranges) && bytes.Compare(e.ranges[index].lower, upper) < 0 {
			end = e.ranges[index].lower
		}
		if bytes.Compare(position, end) < 0 {
			e.ranges = slices.Insert(e.ranges, index, emptyRange{lower: position, upper: end, firstSnapshot: e.snapshot})
		}
		position, e.ranges[index].splitCount = e.ranges[index].upper, 0
	}
	for generation := range e.recentKeys {
		keys := &e.recentKeys[generation]
		for _, written := range slices.Backward(keys.Entries) {
			if binary.BigEndian.Uint64(keys.GetValue(written)) < e.snapshot {
				break
			}
			if key := keys.GetKey(written); bytes.Compare(lower, key) <= 0 && bytes.Compare(key, upper) < 0 {
				e.removeKeys(key, key)
			}
		}
	}
	e.limitRanges()
}

func (e *EmptyRanges) coalesceRanges() {
	kept := e.ranges[:0]
	for _, next := range e.ranges {
		if len(kept) > 0 {
			last := &kept[len(kept)-1]
			if first := max(last.firstSnapshot, next.firstSnapshot); first+minCoalescedAge <= e.latestSnapshot && bytes.Equal(last.upper, next.lower) {
				last.upper, last.firstSnapshot = next.upper, first
				continue
			}
		}
		kept = append(kept, next)
	}
	e.ranges = kept
}

// limitRanges evicts a quarter of the ranges, at an arbitrary index, while there are too many.
func (e *EmptyRanges) limitRanges() {
	for len(e.ranges) > maxEmptyRangeCount {
		const evictedCount = maxEmptyRangeCount / 4
		first := int(e.latestSnapshot%4) * evictedCount
		e.ranges = slices.Delete(e.ranges, first, first+evictedCount)
	}
	e.hasRanges.Store(len(e.ranges) > 0)
}

// removeKeys removes the keys from first through last from the ranges.
func (e *EmptyRanges) removeKeys(first, last []byte) {
	start := e.search(first)
	end := start
	for end < len(e.ranges) && bytes.Compare(e.ranges[end].lower, last) <= 0 {
		end++
	}
	if start == end {
		return
	}
	below, above := e.ranges[start], e.ranges[end-1]
	below.upper, above.lower = bytes.Clone(first), AppendSuccessor(nil, last)
	var remaining []emptyRange
	for _, part := range []emptyRange{below, above} {
		if part.splitCount++; part.splitCount <= maxSplitCount && bytes.Compare(part.lower, part.upper) < 0 {
			remaining = append(remaining, part)
		}
	}
	e.ranges = slices.Replace(e.ranges, start, end, remaining...)
}

// RecordWrites updates EmptyRanges, the row cache and the resident rows for a batch that the next snapshot will have. If tables are ingested with the
// batch, ingested has their writes in its layers and its spill. isVisible selects the entries that scans return.
func (d *DB) RecordWrites(batch *pebble.Batch, ingested *State, isVisible func(kind byte, value []byte) bool) error {
	e := &d.emptyRanges
	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer e.limitRanges()
	if e.latestSnapshot = d.snapshotCount.Load(); ingested != nil {
		e.oldestSnapshot = e.latestSnapshot + 1
		e.removeIngestedKeys(ingested)
		d.rows.discardEntries(e.latestSnapshot + 1)
	}
	var number [8]byte
	binary.BigEndian.PutUint64(number[:], e.latestSnapshot)
	for reader := batch.Reader(); ; {
		kind, key, value, found, err := reader.Next()
		if !found {
			return err
		}
		d.rows.recordWrite(e.latestSnapshot+1, kind, key, value)
		d.resident.recordWrite(e.latestSnapshot+1, kind, key, value)
		if kind == pebble.InternalKeyKindSet && isVisible(key[0], value) {
			e.removeKeys(key, key)
			e.addRecentKey(key, number[:])
		}
	}
}

func (e *EmptyRanges) addRecentKey(key, snapshot []byte) {
	newer, older := &e.recentKeys[0], &e.recentKeys[1]
	if newer.Measure() >= maxRecentKeyBytes {
		if count := len(older.Entries); count > 0 {
			e.oldestSnapshot = max(e.oldestSnapshot, binary.BigEndian.Uint64(older.GetValue(older.Entries[count-1]))+1)
		}
		older.Reset()
		*newer, *older = *older, *newer
	}
	newer.Add(key, snapshot)
}

// removeIngestedKeys removes whole runs, because it runs under the write lock and there can be millions of keys.
func (e *EmptyRanges) removeIngestedKeys(ingested *State) {
	for _, writes := range ingested.Layers {
		for target, runs := range writes {
			for _, part := range runs {
				e.removeKeys(target.GetKey(part.GetKey(part.Entries[0])), target.GetKey(part.GetKey(part.Entries[len(part.Entries)-1])))
			}
		}
	}
	if ingested.Spilled != nil {
		for target, tables := range ingested.Spilled.Tables {
			for _, table := range tables {
				e.removeKeys(target.GetKey(table.firstKey), target.GetKey(table.lastKey))
			}
		}
	}
}

// discardRanges removes all ranges, and refuses those that snapshots before nextSnapshot find.
func (e *EmptyRanges) discardRanges(nextSnapshot uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ranges, e.oldestSnapshot = nil, nextSnapshot
}
