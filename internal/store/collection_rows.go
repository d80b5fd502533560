package store

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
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
	tables := slices.DeleteFunc(ListTables(view.GetCatalog()), func(table *schema.Table) bool {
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
			lower, upper := (&pebbleCursor{target: getRowSpace(table.ID), keys: keys}).getBounds()
			if c.rewrittenFrom == nil && isChanged {
				c.rewrittenFrom, c.scannedBytes = lower, 0
			}
			// A compaction rewrites the files at both ends of its range in every level, so a long range is
			// cheaper.
			isLast := index == len(tables)-1 && keys.Upper == nil
			if c.rewrittenFrom != nil && (isLast || uint64(c.scannedBytes) >= c.store.disk.getCompactionBytes()) {
				if err := c.store.compactRange(ctx, c.rewrittenFrom, upper); err != nil {
					return err
				}
				c.rewrittenFrom = nil
			}
		}
	}
	if c.hasChangedArchive.Load() {
		return c.store.compactRange(ctx, []byte{kindArchive}, []byte{kindArchive + 1})
	}
	return nil
}

// runStep collects rows of a table from firstKey on. nextKey is nil at the end of the table.
func (c *rowCollector) runStep(ctx context.Context, tableID commit.TableID, firstKey []byte) (nextKey []byte, isChanged bool, err error) {
	if err := c.store.mergeLock.acquire(ctx); err != nil {
		return nil, false, err
	}
	defer c.store.mergeLock.release()
	job := c.store.startMergeJob(ctx)
	defer job.close()
	job.admission.isCollection = true
	base := job.base.state
	if base.counts[tableID].Tombstones > 0 || slices.ContainsFunc(base.catalog.Tables[tableID].ForeignKeys, detachesOnDelete) {
		if err := c.pins.update(job.base); err != nil {
			return nil, false, err
		}
	}
	var selected run
	if nextKey, err = c.selectRows(&selected, base, tableID, firstKey); err != nil || len(selected.entries) == 0 {
		return nextKey, false, err
	}
	var tasks []foldTask
	for entries := range slices.Chunk(selected.entries, foldTaskOperationCount) {
		tasks = append(tasks, foldTask{base.catalog.Tables[tableID], func(updater *rowUpdater) error {
			return c.collectRows(updater, base, &run{selected.data, entries})
		}})
	}
	if err := job.addDelta(applyTasks(job.pool, base, tasks)); err != nil {
		return nil, false, err
	}
	collectedCount := base.counts[tableID].Tombstones - job.result.after.counts[tableID].Tombstones
	if err := job.install(); err != nil {
		return nil, false, err
	}
	c.tombstoneCount += collectedCount
	return nextKey, true, nil
}

// selectRows adds to selected the keys of one step's rows that have history to collect.
func (c *rowCollector) selectRows(selected *run, base state, tableID commit.TableID, firstKey []byte) (nextKey []byte, err error) {
	rows := base.newCursor(getRowSpace(tableID))
	defer closeCursor(rows, &err)
	var row merge.Row
	byteCount := 0
	defer func() { c.scannedBytes += byteCount }()
	for valid := rows.seek(firstKey); valid; valid = rows.next() {
		key, stored := rows.getKey(), rows.getValue()
		if byteCount >= c.store.options.StepBytes {
			return bytes.Clone(key), nil
		}
		byteCount += len(key) + len(stored)
		if !merge.HasHistoryEncoding(stored) || c.pins.contains(tableID, key) {
			continue
		}
		if err := row.Decode(stored); err != nil {
			return nil, markCorrupt(err)
		}
		history, err := loadHistory(base, tableID, key, &row)
		if err != nil {
			return nil, err
		}
		if row.CanCollect(history, c.expired) {
			selected.add(key, emptyValue)
		}
		if row.History.HasArchive {
			byteCount += len(history) * entryCostBytes
		}
	}
	return nil, nil
}

func (c *rowCollector) collectRows(updater *rowUpdater, base state, keys *run) error {
	tableID := updater.table.ID
	for key := range (sortedRuns{keys}).iterate() {
		err := updater.editRow(key, func(row *merge.Row) error {
			history, err := loadHistory(base, tableID, key, row)
			if err == nil && row.History.HasArchive {
				c.hasChangedArchive.Store(true)
				// editRow archives what remains, if that is still long.
				err = base.scanPrefix(getArchiveSpace(tableID), key, func(archiveKey, _ []byte) error {
					updater.archiveRun.add(archiveKey, nil)
					return nil
				})
			}
			row.Collect(history, c.expired)
			return err
		})
		if err != nil {
			return err
		}
	}
	updater.archiveRun = *combineRuns(&updater.archiveRun)
	return nil
}
