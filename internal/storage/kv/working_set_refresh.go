package kv

import (
	"context"
	"errors"

	"meshdb/internal/base/concurrent"
)

// loadedRowsPerSnapshot bounds the time for which a refresh keeps a snapshot.
const loadedRowsPerSnapshot = 4096

// RowSelector lists the rows of the working set, the most important first, until visit returns false. Rows of a table should be in key
// order. The list only affects speed, so it can be outdated, and can repeat rows.
type RowSelector func(ctx context.Context, visit func(target Space, key []byte) bool) error

// refreshRows makes the working set hold the selected rows, as far as they fit.
func (c *lookupCaches) refreshRows(ctx context.Context, selectRows RowSelector) error {
	concurrent.AddBusyCores(1)
	defer concurrent.AddBusyCores(-1)
	c.rows.changeCount.Store(0)
	c.refreshNumber++
	// The rest of the budget lets the rows grow.
	remainingBytes, unknownCount := c.rows.maxBytes-c.rows.maxBytes/8, 0
	err := selectRows(ctx, func(target Space, key []byte) bool {
		byteCount, isKnown := c.rows.selectRow(hashKey(target, key), c.refreshNumber)
		if remainingBytes -= int64(byteCount); !isKnown {
			unknownCount++
		}
		return remainingBytes > 0 && ctx.Err() == nil
	})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	if c.rows.evictRows(c.refreshNumber); unknownCount == 0 {
		return nil
	}
	var pending Run
	var loadErr error
	err = selectRows(ctx, func(target Space, key []byte) bool {
		if c.rows.needsLoad(hashKey(target, key)) {
			if pending.Add(target.GetKey(key), nil); len(pending.Entries) == loadedRowsPerSnapshot {
				loadErr = errors.Join(ctx.Err(), c.loadRows(&pending))
			}
			unknownCount--
		}
		return loadErr == nil && unknownCount > 0 && c.rows.usedBytes.Load() < c.rows.maxBytes-c.rows.maxBytes/16
	})
	if err = errors.Join(err, loadErr); err != nil {
		return err
	}
	return c.loadRows(&pending)
}

// selectRow gives the row with hash a slot, in which later writes leave their versions. It returns the memory that this adds to the refresh.
func (w *workingSet) selectRow(hash uint64, refreshNumber uint32) (byteCount int, isKnown bool) {
	shard := w.getShard(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	slot, isFound := shard.slots[hash]
	if !isFound {
		slot = w.addSlotLocked(shard, hash)
	} else if slot.refreshNumber == refreshNumber {
		return 0, true
	}
	slot.refreshNumber = refreshNumber
	if shard.slots[hash] = slot; !w.isKnown(slot) {
		return workingSlotBytes + estimatedResidentRowBytes, false
	}
	return workingSlotBytes + len(shard.getRecord(slot)), true
}

// evictRows removes the rows that a refresh has not selected, and the records of unknown ones.
func (w *workingSet) evictRows(refreshNumber uint32) {
	for index := range w.shards {
		shard := &w.shards[index]
		shard.mutex.Lock()
		for hash, slot := range shard.slots {
			if slot.refreshNumber != refreshNumber {
				w.clearSlotLocked(shard, slot)
				delete(shard.slots, hash)
				w.usedBytes.Add(-workingSlotBytes)
				w.slotCount.Add(-1)
			} else if slot.offset != noRecord && !w.isKnown(slot) {
				shard.slots[hash] = w.clearSlotLocked(shard, slot)
			}
		}
		shard.compactRecords()
		shard.mutex.Unlock()
	}
}

func (w *workingSet) needsLoad(hash uint64) bool {
	shard := w.getShard(hash)
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	slot, isFound := shard.slots[hash]
	return isFound && !w.isKnown(slot)
}

// loadRows reads the rows with the Pebble keys of pending, and empties that. They had slots before the snapshot, so no later write is missed.
func (c *lookupCaches) loadRows(pending *Run) (err error) {
	defer pending.Reset()
	snapshot, version := c.database.newVersionedSnapshot()
	defer c.database.releasedSnapshots.addSnapshot(snapshot)
	stored := new(PebbleCursor)
	for _, entry := range pending.Entries {
		target, key, _ := splitFullKey(pending.GetKey(entry))
		if target != stored.Target {
			if err := stored.Close(); err != nil {
				return err
			}
			stored = &PebbleCursor{Reader: snapshot, Target: target, UsesFilters: true}
		}
		value := stored.lookupStored(key)
		if stored.Err != nil {
			break
		}
		hash := hashKey(target, key)
		shard := c.rows.getShard(hash)
		shard.mutex.Lock()
		if slot, isFound := shard.slots[hash]; isFound && slot.version <= version {
			c.rows.setRowLocked(shard, hash, slot, version, target, key, value)
		}
		shard.mutex.Unlock()
	}
	c.unsavedRowCount += int64(len(pending.Entries))
	return stored.Close()
}
