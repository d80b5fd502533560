package store

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file moves a running transaction to a later snapshot.

// HasLatestSnapshot reports whether nothing was committed since the transaction's snapshot.
func (t *Transaction) HasLatestSnapshot() bool {
	t.store.viewMutex.Lock()
	defer t.store.viewMutex.Unlock()
	return t.view.writeCount == t.store.view.writeCount
}

// IsReadCurrent reports whether read has the same result in the latest view as in the snapshot.
func (t *Transaction) IsReadCurrent(read *Read) (bool, error) {
	latest := t.store.AcquireView()
	defer latest.Release()
	if latest.writeCount == t.view.writeCount {
		return true, nil
	}
	return t.hasSameResult(latest, read)
}

// IsRowCurrent reports whether no commit since the snapshot has written the row at key, which can be absent.
func (t *Transaction) IsRowCurrent(table *schema.Table, key []byte) (bool, error) {
	latest := t.store.AcquireView()
	defer latest.Release()
	if latest.writeCount == t.view.writeCount {
		return true, nil
	}
	return t.view.hasSameVersions(latest, table, key)
}

// AdvanceSnapshot moves a transaction without schema changes, and its savepoints, to the latest view. It fails with
// ErrSerialization if that would change the result of one of reads, a row that the transaction has written or locked,
// or the parents and children of its writes.
func (t *Transaction) AdvanceSnapshot(ctx context.Context, reads ReadSet) error {
	latest := t.store.AcquireView()
	defer latest.Release()
	if latest == t.view {
		return nil
	}
	for index := range reads {
		if isSame, err := t.hasSameResult(latest, &reads[index]); !isSame || err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err(), ErrSerialization)
		}
	}
	if err := t.validateWriteSet(ctx, latest); err != nil {
		return err
	}
	if t.earlierHeads == nil && (t.HasRowChanges() || t.leftView != nil) && t.view.mayLackRevertOf(latest) {
		t.earlierHeads = t.view.GetHeads()
	}
	t.closeReaders()
	t.view.Release()
	t.view, t.pending.catalog = latest.Retain(), latest.GetCatalog()
	return nil
}

// LeaveSnapshot is AdvanceSnapshot for a caller whose other reads have changed. The caller must test what it then shows or changes
// with IsReadUnchangedSinceLeaving and IsRowUnchangedSinceLeaving.
func (t *Transaction) LeaveSnapshot(ctx context.Context, reads ReadSet) error {
	if t.leftView == nil {
		t.leftView = t.view.Retain()
	}
	return t.AdvanceSnapshot(ctx, reads)
}

// HasLeftSnapshot reports whether LeaveSnapshot was called.
func (t *Transaction) HasLeftSnapshot() bool { return t.leftView != nil }

// IsReadUnchangedSinceLeaving reports whether read has the same result in the snapshot that LeaveSnapshot left, if any.
func (t *Transaction) IsReadUnchangedSinceLeaving(read *Read) (bool, error) {
	if t.leftView == nil {
		return true, nil
	}
	return t.hasSameResult(t.leftView, read)
}

// IsRowUnchangedSinceLeaving is IsRowCurrent for the snapshot that LeaveSnapshot left, if any.
func (t *Transaction) IsRowUnchangedSinceLeaving(table *schema.Table, key []byte) (bool, error) {
	if t.leftView == nil {
		return true, nil
	} else if !hasSameLayout(table, t.leftView.GetCatalog().Tables[table.ID]) {
		return false, nil
	}
	return t.leftView.hasSameVersions(t.view, table, key)
}

func (t *Transaction) validateWriteSet(ctx context.Context, latest *View) error {
	writes, tables := t.pending.writes, t.GetCatalog().Tables
	spaces := slices.Concat(writes.ListSpaces(kv.KindRow), writes.ListSpaces(kindLock))
	if len(spaces) == 0 {
		return nil
	}
	changedKeys := t.store.recentWrites.listKeys(t.view.writeCount, latest.writeCount)
	for _, target := range spaces {
		table := tables[commit.TableID(target.ID)]
		if !hasSameLayout(table, latest.GetCatalog().Tables[table.ID]) {
			return ErrSerialization
		}
		candidates := writes.Iterate(target)
		if changedKeys != nil && t.view.GetTableCounts(table.ID).Forwarded == 0 { // a write set has no birth keys
			candidates = func(yield func(key, value []byte) bool) {
				for _, key := range changedKeys[table.ID] {
					if _, isWritten := writes.Get(target, key); isWritten && !yield(key, nil) {
						return
					}
				}
			}
		}
		for key := range candidates {
			if isSame, err := t.view.hasSameVersions(latest, table, key); !isSame || err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err(), ErrSerialization)
			}
		}
		if target.Kind == kv.KindRow {
			if err := t.validateReferences(ctx, latest, table, changedKeys); err != nil {
				return err
			}
		}
	}
	return t.file.Err()
}

const (
	recentWriteCount = 256
	// maxRecentBatchCount is the number of entries above which a batch's keys are not kept.
	maxRecentBatchCount = 1024
)

// recentWrites holds the row keys of the store's last small writes. A transaction that advances before each statement
// validates those, and so does not take time quadratic in its write set.
type recentWrites struct {
	mutex sync.Mutex
	// count is written under both mutex and the write lock.
	count uint64
	// fullKeys has the keys of write number n at n%recentWriteCount, or nil if they are unknown.
	fullKeys [recentWriteCount][]byte
}

// addWrite records the next write. hasIngestion is true if batch is only a part of it.
func (r *recentWrites) addWrite(batch *pebble.Batch, hasIngestion bool) {
	var fullKeys []byte
	if !hasIngestion && batch.Count() <= maxRecentBatchCount {
		fullKeys = encodeRowKeys(batch)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.fullKeys[r.count%recentWriteCount] = fullKeys
	r.count++
}

func encodeRowKeys(batch *pebble.Batch) []byte {
	for fullKeys, reader := []byte{}, batch.Reader(); ; {
		switch kind, fullKey, _, hasEntry, err := reader.Next(); {
		case err != nil || kind == pebble.InternalKeyKindRangeDelete:
			return nil
		case !hasEntry:
			return fullKeys
		case len(fullKey) > 0 && fullKey[0] == kv.KindRow:
			fullKeys = wire.AppendBytes(fullKeys, fullKey[1:])
		}
	}
}

// listKeys returns the row keys of the writes from number start up to end, or nil if some are unknown.
func (r *recentWrites) listKeys(start, end uint64) map[commit.TableID][][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	keys := map[commit.TableID][][]byte{}
	for number := start; number < end; number++ {
		fullKeys := r.fullKeys[number%recentWriteCount]
		if fullKeys == nil || r.count-number > recentWriteCount {
			return nil
		}
		for reader := wire.NewReader(fullKeys); len(reader.Remaining()) > 0; {
			key := wire.NewReader(reader.ReadBytes())
			table := commit.TableID(key.ReadUint64())
			keys[table] = append(keys[table], key.Remaining())
		}
	}
	return keys
}
