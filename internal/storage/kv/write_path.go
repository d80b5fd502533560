package kv

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// This file has the only calls that write to Pebble; the linter refuses others. Each write updates the lookup caches first.

// CommitBatch commits batch. SyncLog makes it durable.
func (d *DB) CommitBatch(batch *pebble.Batch) error {
	commit := func() error { return batch.Commit(pebble.NoSync) } //nolint:forbidigo // see above
	if d.lookups == nil || !hasCachedKeys(batch) {
		return commit()
	}
	return d.lookups.runWrite(func(version uint64) error {
		if err := d.lookups.recordBatch(version, batch); err != nil {
			return err
		}
		return commit()
	})
}

// writeKey is CommitBatch for one key. A nil value deletes it.
func (d *DB) writeKey(fullKey, value []byte) error {
	batch := d.NewBatch()
	defer batch.Close()
	if err := WriteOrDelete(batch, fullKey, value); err != nil {
		return err
	}
	return d.CommitBatch(batch)
}

func (d *DB) ingestTables(paths []string) error {
	ingest := func() error { return d.Ingest(context.Background(), paths) } //nolint:forbidigo // see above
	if d.lookups == nil {
		return ingest()
	}
	return d.lookups.runWrite(func(version uint64) error {
		d.lookups.recordIngestion(version, paths)
		return ingest()
	})
}

func (d *DB) exciseRange(ctx context.Context, keys pebble.KeyRange) error {
	excise := func() error { return d.Excise(ctx, keys) } //nolint:forbidigo // see above
	if d.lookups == nil || !overlapsKind(keys.Start, keys.End, KindRow) {
		return excise()
	}
	return d.lookups.runWrite(func(version uint64) error {
		d.lookups.rows.discardRows(version)
		return excise()
	})
}

// overlapsKind reports whether a Pebble key from first through last can be of kind.
func overlapsKind(first, last []byte, kind byte) bool {
	return (len(first) == 0 || first[0] <= kind) && len(last) > 0 && last[0] >= kind
}

// splitFullKey returns false unless fullKey is that of a row or an index entry.
func splitFullKey(fullKey []byte) (target Space, key []byte, isCached bool) {
	if len(fullKey) < SpacePrefixLength || fullKey[0] != KindRow && fullKey[0] != KindIndex {
		return Space{}, nil, false
	}
	return Space{fullKey[0], binary.BigEndian.Uint64(fullKey[1:])}, fullKey[SpacePrefixLength:], true
}

func hasCachedKeys(batch *pebble.Batch) bool {
	for reader := batch.Reader(); ; {
		kind, fullKey, _, found, err := reader.Next()
		if !found {
			return err != nil
		} else if _, _, isCached := splitFullKey(fullKey); isCached || kind == pebble.InternalKeyKindRangeDelete {
			return true
		}
	}
}

// runWrite calls write with a new version, while no snapshot is created. If write fails, Pebble may lack what it recorded.
func (c *lookupCaches) runWrite(write func(version uint64) error) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.version++
	err := write(c.version)
	if err != nil {
		c.rows.discardRows(c.version)
	}
	if c.rows.discardedVersion.Load() == c.version {
		c.version++ // for the rows that are loaded next
	}
	if c.filter != nil && c.filter.isOverfull() || c.rows.needsRefresh() {
		c.requestMaintenance()
	}
	return err
}

func (c *lookupCaches) recordBatch(version uint64, batch *pebble.Batch) error {
	adder := filterAdder{filter: c.filter}
	defer adder.flush()
	for reader := batch.Reader(); ; {
		kind, fullKey, value, found, err := reader.Next()
		if !found {
			return err
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			if overlapsKind(fullKey, value, KindRow) {
				c.rows.discardRows(version)
			}
		} else if target, key, isCached := splitFullKey(fullKey); isCached {
			if kind == pebble.InternalKeyKindSet {
				adder.addKey(target, key)
			} else {
				value = nil
			}
			if target.Kind == KindRow {
				c.rows.recordWrite(version, target, key, value)
			}
		}
	}
}

// stagedKeys is what the lookup caches know of a table in the staging directory.
type stagedKeys struct {
	// adder has added every key to its filter, which can be nil.
	adder filterAdder
	// rowHashes has a hash for each row, unless lacksRows is set.
	rowHashes []uint64
	lacksRows bool
}

// startTable returns nil if c is nil.
func (c *lookupCaches) startTable(path string) *stagedKeys {
	if c == nil {
		return nil
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	staged := &stagedKeys{adder: filterAdder{filter: c.filter}}
	c.stagedTables[path] = staged
	return staged
}

// stagePart adds the keys to the filter long before the ingestion, which holds the write lock.
func (c *lookupCaches) stagePart(staged *stagedKeys, part TablePart) {
	if c == nil || part.Target.Kind != KindRow && part.Target.Kind != KindIndex {
		return
	}
	const hashBytes = 8
	listsRows := part.Target.Kind == KindRow && !staged.lacksRows
	if listsRows && (c.rows.isUnused() || c.stagedRowCount.Load()*hashBytes > c.maxStagedBytes) {
		staged.lacksRows, listsRows = true, false
	} else if listsRows {
		c.stagedRowCount.Add(int64(len(part.Entries)))
	}
	for _, written := range part.Entries {
		key := part.Source.GetKey(written)
		if !written.IsDeletion() {
			staged.adder.addKey(part.Target, key)
		}
		if listsRows {
			staged.rowHashes = append(staged.rowHashes, hashKey(part.Target, key))
		}
	}
	staged.adder.flush()
}

// takeTableLocked returns nil for an unknown path.
func (c *lookupCaches) takeTableLocked(path string) *stagedKeys {
	staged := c.stagedTables[path]
	if delete(c.stagedTables, path); staged != nil {
		c.stagedRowCount.Add(-int64(len(staged.rowHashes)))
	}
	return staged
}

// forgetTables follows the removal of staged tables.
func (c *lookupCaches) forgetTables(paths []string) {
	if c == nil || len(paths) == 0 {
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for _, path := range paths {
		c.takeTableLocked(path)
	}
}

// recordIngestion makes a cache answer nothing if it has not seen every key of the tables.
func (c *lookupCaches) recordIngestion(version uint64, paths []string) {
	var rowHashes [][]uint64
	for _, path := range paths {
		staged := c.takeTableLocked(path)
		if c.filter != nil && (staged == nil || staged.adder.filter != c.filter) {
			c.completeFilter.Store(nil)
			c.missedVersion = version
			c.requestMaintenance()
		}
		if staged == nil || staged.lacksRows {
			c.rows.discardRows(version)
		} else if len(staged.rowHashes) > 0 {
			rowHashes = append(rowHashes, staged.rowHashes)
		}
	}
	if len(rowHashes) > 0 {
		c.rows.pendingCount.Add(1)
		c.background.Go(func() {
			defer c.requestMaintenance()
			defer c.rows.pendingCount.Add(-1)
			c.rows.invalidateRows(version, rowHashes)
		})
	}
}
