package store

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// rowCollector drops expired history from rows. Each step is a merge job, so local commits do not wait.
// A step scans Options.StepBytes of rows, which bounds its memory and its time under the merge lock.
type rowCollector struct {
	store          *Store
	expired        causal.Coverage
	pins           tombstonePins
	tombstoneCount int64

	// rewrittenFrom is the Pebble key of the first row that was rewritten and is not compacted yet, or nil.
	// scannedBytes counts the rows from there on.
	rewrittenFrom     []byte
	scannedBytes      int
	hasChangedArchive atomic.Bool
}

func (c *rowCollector) collectTables(ctx context.Context) error {
	view := c.store.AcquireView()
	tables := slices.DeleteFunc(derive.ListTables(view.GetCatalog()), func(table *schema.Table) bool {
		return view.GetTableCounts(table.ID).Histories == 0
	})
	view.Release()
	for index, table := range tables {
		for keys := (KeyRange{Upper: []byte{}}); keys.Upper != nil; {
			var isChanged bool
			var err error
			keys.Lower = keys.Upper
			if keys.Upper, isChanged, err = c.runStep(ctx, table.ID, keys.Lower); err != nil {
				return err
			}
			lower, upper := (&kv.PebbleCursor{Target: kv.GetRowSpace(table.ID), Keys: keys}).GetBounds()
			if c.rewrittenFrom == nil && isChanged {
				c.rewrittenFrom, c.scannedBytes = lower, 0
			}
			// A compaction rewrites the files at both ends of its range in every level, so a long range is
			// cheaper.
			isLast := index == len(tables)-1 && keys.Upper == nil
			if c.rewrittenFrom != nil && (isLast || uint64(c.scannedBytes) >= c.store.database.Disk.GetCompactionBytes()) {
				if err := c.store.database.CompactRange(ctx, c.rewrittenFrom, upper); err != nil {
					return err
				}
				c.rewrittenFrom = nil
			}
		}
	}
	if c.hasChangedArchive.Load() {
		return c.store.database.CompactRange(ctx, []byte{kv.KindArchive}, []byte{kv.KindArchive + 1})
	}
	return nil
}

// runStep collects rows of a table from firstKey on. nextKey is nil at the end of the table.
func (c *rowCollector) runStep(ctx context.Context, tableID commit.TableID, firstKey []byte) (nextKey []byte, isChanged bool, err error) {
	if err := c.store.mergeLock.acquire(ctx); err != nil {
		return nil, false, err
	}
	defer c.store.mergeLock.release()
	job := c.store.StartMergeJob(ctx)
	defer job.Close()
	if len(job.Base.GetGaps().SelectLackingRowHistory()) > 0 {
		// A missing record can need a value in an expired one, and the pins depend on missing records.
		return nil, false, nil
	}
	job.Admission.isCollection = true
	base := job.Base.state
	if base.Counts[tableID].Tombstones > 0 || slices.ContainsFunc(base.Catalog.Tables[tableID].ForeignKeys, detachesOnDelete) {
		if err := c.pins.update(job.Base); err != nil {
			return nil, false, err
		}
	}
	var selected kv.Run
	if nextKey, err = c.selectRows(&selected, base, tableID, firstKey); err != nil || len(selected.Entries) == 0 {
		return nextKey, false, err
	}
	var tasks []derive.FoldTask
	for entries := range slices.Chunk(selected.Entries, derive.FoldTaskOperationCount) {
		tasks = append(tasks, derive.FoldTask{Table: base.Catalog.Tables[tableID], Run: func(updater *derive.RowUpdater) error {
			hasArchive, err := updater.CollectRows(&kv.Run{Data: selected.Data, Entries: entries}, c.expired)
			if hasArchive {
				c.hasChangedArchive.Store(true)
			}
			return err
		}})
	}
	if err := job.Result.Add(derive.ApplyTasks(job.Pool, base, tasks)); err != nil {
		return nil, false, err
	}
	collectedCount := base.Counts[tableID].Tombstones - job.Result.After.Counts[tableID].Tombstones
	if err := job.Install(); err != nil {
		return nil, false, err
	}
	c.tombstoneCount += collectedCount
	return nextKey, true, nil
}

// selectRows adds to selected the keys of one step's rows that have history to collect.
func (c *rowCollector) selectRows(selected *kv.Run, base derive.State, tableID commit.TableID, firstKey []byte) (nextKey []byte, err error) {
	rows := base.NewCursor(kv.GetRowSpace(tableID))
	defer kv.CloseCursor(rows, &err)
	var row merge.Row
	byteCount := 0
	defer func() { c.scannedBytes += byteCount }()
	for valid := rows.Seek(firstKey); valid; valid = rows.Next() {
		key, stored := rows.GetKey(), rows.GetValue()
		if byteCount >= c.store.options.StepBytes {
			return bytes.Clone(key), nil
		}
		byteCount += len(key) + len(stored)
		if !merge.HasHistoryEncoding(stored) || c.pins.contains(tableID, key) {
			continue
		}
		if err := derive.DecodeRow(&row, &base, tableID, key, stored, derive.SelectNoValues); err != nil {
			return nil, err
		}
		collector := merge.Collector{Expired: c.expired}
		err := derive.ScanRecords(base, tableID, key, &row, func(archiveKey []byte, records []merge.Supersession) error {
			if collector.FindMissingValues(records); archiveKey != nil {
				byteCount += len(records) * kv.EntryCostBytes
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if collector.CanCollect(&row) {
			selected.Add(key, kv.EmptyValue)
		}
	}
	return nil, nil
}
