package kv

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// A row of the stored copy has the value that the listed tables give it. It still has that value if no new table has an entry for it, and
// no table whose bounds include it is gone: a compaction can remove a row together with its deletion.

const (
	workingSetFileName = "rows"
	// Reading the selected rows from Pebble costs about as much as scanning new tables of maxScanRatio times their size.
	maxScanRatio = 4
	// The stored copy is replaced once it lacks 1/unsavedDivisor of the rows.
	unsavedDivisor = 8
)

var errOutdatedRows = errors.New("too many tables are newer than the file")

// restoreRows fills an empty working set from the stored copy.
func (c *lookupCaches) restoreRows(ctx context.Context) error {
	file, err := c.database.Options.FileSystem.Stat(c.database.getLookupPath(workingSetFileName))
	if err != nil {
		return err
	}
	c.rows.pendingCount.Add(1)
	defer c.rows.pendingCount.Add(-1)
	c.rows.isRestoring.Store(true)
	defer c.rows.isRestoring.Store(false)
	// Each later write leaves a slot, which the copy does not replace. The tables have all earlier ones.
	version := c.getVersion()
	current, release, err := c.flushAndPinTables(ctx, version)
	if err != nil {
		return err
	}
	defer release()
	var changes *changedRows
	saved, err := c.readFile(workingSetFileName, func(saved tableSet, records []byte) (err error) {
		if changes == nil {
			if changes, err = c.findChangedRows(ctx, saved, current.selectRowTables(), max(uint64(file.Size())*maxScanRatio, 2*maxMemTableBytes)); err != nil {
				return err
			}
		}
		return errors.Join(ctx.Err(), c.rows.restoreRecords(version, records, changes))
	})
	if err == nil {
		c.savedRowTables = saved
	}
	return err // the rows of intact frames are valid
}

// changedRows is the rows that can differ between two sets of tables.
type changedRows struct {
	hashes map[uint64]struct{}
	// ranges is ascending and disjoint.
	ranges []pebble.KeyRange
}

func (c *lookupCaches) findChangedRows(ctx context.Context, saved, current tableSet, maxScannedBytes uint64) (*changedRows, error) {
	added, changes := current.subtract(saved), &changedRows{hashes: map[uint64]struct{}{}}
	if added.measureBytes() > maxScannedBytes {
		return nil, errOutdatedRows
	}
	whollyChanged := saved.subtract(current)
	for _, table := range added {
		hasRangeDeletions, err := c.database.scanTable(ctx, table, func(_ pebble.InternalKeyKind, target Space, key []byte) {
			if target.Kind == KindRow {
				changes.hashes[hashKey(target, key)] = struct{}{}
			}
		})
		if err != nil {
			return nil, err
		} else if hasRangeDeletions {
			whollyChanged = append(whollyChanged, table)
		}
	}
	for _, table := range whollyChanged {
		changes.ranges = append(changes.ranges, pebble.KeyRange{Start: table.Smallest.UserKey, End: AppendSuccessor(nil, table.Largest.UserKey)})
	}
	changes.ranges = mergeRanges(changes.ranges)
	return changes, nil
}

func (c *changedRows) contains(hash uint64, target Space, key []byte) bool {
	if _, isFound := c.hashes[hash]; isFound || len(c.ranges) == 0 {
		return isFound
	}
	var storage [64]byte
	fullKey := target.AppendKey(storage[:0], key)
	index := sort.Search(len(c.ranges), func(index int) bool { return bytes.Compare(c.ranges[index].End, fullKey) > 0 })
	return index < len(c.ranges) && bytes.Compare(c.ranges[index].Start, fullKey) <= 0
}

// restoreRecords adds the unchanged rows of a frame, which are all of one shard.
func (w *workingSet) restoreRecords(version uint64, records []byte, changes *changedRows) error {
	for len(records) > 0 {
		if len(records) < recordHeaderBytes || len(records) < measureRecord(records) {
			return errLookupFileFormat
		}
		target, key, value := decodeRecord(records)
		if hash := hashKey(target, key); !changes.contains(hash, target, key) && w.usedBytes.Load() < w.maxBytes {
			shard := w.getShard(hash)
			shard.mutex.Lock()
			if shard.slots == nil {
				shard.slots, shard.records = make(map[uint64]workingSlot, len(records)/estimatedResidentRowBytes), slices.Grow(shard.records, len(records))
			}
			if _, isWritten := shard.slots[hash]; !isWritten {
				w.setRowLocked(shard, hash, w.addSlotLocked(shard, hash), version, target, key, value)
			}
			shard.mutex.Unlock()
		}
		records = records[measureRecord(records):]
	}
	return nil
}

// needsRowSave reports whether the stored copy would give a start much less than the working set has.
func (c *lookupCaches) needsRowSave() (bool, error) {
	current, release, err := c.database.pinTables()
	if err != nil {
		return false, err
	}
	release()
	current = current.selectRowTables()
	return c.rows.slotCount.Load() > 0 && (c.savedRowTables == nil || c.unsavedRowCount > c.rows.slotCount.Load()/unsavedDivisor ||
		len(c.savedRowTables.subtract(current)) > 0 || current.subtract(c.savedRowTables).measureBytes() > uint64(c.rows.usedBytes.Load())), nil
}

// saveRows stores the working set, if needsRowSave.
func (c *lookupCaches) saveRows(ctx context.Context) (isSaved bool, _ error) {
	c.rowFileMutex.Lock()
	defer c.rowFileMutex.Unlock()
	if c.isRowFileRemoved {
		c.savedRowTables, c.isRowFileRemoved = nil, false
	}
	if isNeeded, err := c.needsRowSave(); !isNeeded || err != nil {
		return false, err
	}
	version := c.getVersion()
	tables, release, err := c.flushAndPinTables(ctx, version)
	if err != nil {
		return false, err
	}
	release()
	// Every write in the tables has now raised its slots' versions, unless it is an ingestion that is pending.
	if c.rows.pendingCount.Load() > 0 {
		return false, nil
	}
	tables = tables.selectRowTables()
	err = c.writeFile(ctx, workingSetFileName, tables, uint64(c.rows.usedBytes.Load()), func(writeFrame func([]byte) error) (err error) {
		var records []byte
		for index := 0; index < len(c.rows.shards) && err == nil; index++ {
			if records = c.rows.appendRecords(records[:0], &c.rows.shards[index], version); len(records) > 0 {
				err = writeFrame(records)
			}
		}
		return err
	})
	if err == nil {
		c.savedRowTables, c.unsavedRowCount = tables, 0
	}
	return err == nil, err
}

// removeRowFile removes the stored copy of the working set, which can hold values that a collection has removed.
func (d *DB) removeRowFile() error {
	if c := d.lookups; c != nil {
		c.rowFileMutex.Lock()
		defer c.rowFileMutex.Unlock()
		c.isRowFileRemoved = true
	}
	return d.removeLookupFile(workingSetFileName)
}
