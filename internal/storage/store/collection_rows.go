package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

const (
	// maxCollectionStepBytes is the size of the rows that one step reads. It bounds how long a sync waits for the merge lock.
	maxCollectionStepBytes = 4 << 20
	// maxPinUpdateCount bounds the updates of the pins for one step, if each is outdated by another conflict or schema change.
	maxPinUpdateCount = 8
)

// errPinsOutdated ends a step that needs a tombstonePins.update, before it has changed anything.
var errPinsOutdated = errors.New("the pins of the collection are outdated")

// rowCollector drops expired history from rows. Each step is a merge job, so local commits do not wait.
//
// kv.CollectedKey has the commits of the last complete collection, and the rows that kept records of them. The next
// one reads only those rows and the rows of the commits that expired since, if they are few.
type rowCollector struct {
	store          *Store
	expired        *causal.CommitSet
	tombstoneCount int64

	pins tombstonePins
	// keepsPinnableRows is set if no pins are computed, and every row that they could contain stays.
	keepsPinnableRows bool
	pinnedRowHash     uint64
	candidates        cascade.CandidateFilter
	candidateCatalog  *schema.Catalog

	selection    kv.Layer // nil for all rows
	keptRows     rowList
	isIncomplete bool // keptRows lacks some
	// obsoleteBytes estimates what the current step frees, by kind of space.
	obsoleteBytes map[byte]int
}

func (c *rowCollector) collectTables(ctx context.Context) error {
	view, checkReads := c.store.AcquireView(), c.store.graph.WatchReads()
	tables := slices.DeleteFunc(listParentsFirst(view.GetCatalog()), func(table *schema.Table) bool {
		return view.GetTableCounts(table.ID).Histories == 0
	})
	c.pins.keptTombstones = map[commit.TableID][]merge.RowID{}
	err := c.loadSelection(ctx, view)
	for index := 0; index < len(tables) && err == nil; index++ {
		err = c.findKeptTombstones(ctx, view, tables[index].ID)
	}
	if err == nil {
		c.keepsPinnableRows, err = c.matchesLastPins(ctx, view, tables)
	}
	if view.Release(); err != nil {
		return err
	}
	var plans []*compactionPlan
	for _, kind := range []byte{kv.KindRow, kv.KindArchive, kv.KindLargeValue} {
		plans = append(plans, &compactionPlan{database: c.store.database, kind: kind})
	}
	for _, table := range tables {
		for keys := (KeyRange{Upper: []byte{}}); keys.Upper != nil && err == nil; {
			keys.Lower, c.obsoleteBytes = keys.Upper, map[byte]int{}
			keys.Upper, err = c.runStepWithPins(ctx, table.ID, keys.Lower)
			for index := 0; index < len(plans) && err == nil; index++ {
				kind := plans[index].kind
				lower, upper := (&kv.PebbleCursor{Target: kv.Space{Kind: kind, ID: uint64(table.ID)}, Keys: keys}).GetBounds()
				err = plans[index].addRange(ctx, KeyRange{Lower: lower, Upper: upper}, c.obsoleteBytes[kind])
			}
		}
	}
	for index := 0; index < len(plans) && err == nil; index++ {
		err = plans[index].compactPending(ctx)
	}
	if err = cmp.Or(err, checkReads()); err == nil && !c.keepsPinnableRows {
		c.store.lastPins = pinFingerprint{}
		if c.pinnedRowHash != 0 {
			c.store.lastPins = pinFingerprint{c.pins.catalog, c.pins.ruleHash, c.pinnedRowHash}
		}
	}
	if err != nil || c.isIncomplete {
		return err
	}
	return c.store.commitDurably(func(batch *pebble.Batch) error {
		return batch.Set(kv.CollectedKey, c.keptRows.appendTo(c.expired.Append(nil)), nil)
	})
}

// loadSelection sets selection, and adds the commits of earlier collections to expired.
func (c *rowCollector) loadSelection(ctx context.Context, view *View) error {
	stored, err := kv.GetValue(c.store.database, kv.CollectedKey)
	if stored == nil {
		return err
	}
	reader := wire.NewReader(stored)
	collected, keptRows := c.store.graph.ReadSet(&reader), readRowList(&reader)
	c.expired = c.expired.Clone()
	c.expired.Unite(collected)
	if rows := view.listRowsChangedSince(ctx, c.expired, collected); rows != nil {
		rows.addList(keptRows)
		c.selection = rows.sortRows()
	}
	return cmp.Or(kv.MarkCorrupt(reader.Err()), ctx.Err())
}

// runStepWithPins is runStep. Before it, and without the merge lock, it updates the pins if the step needs them.
func (c *rowCollector) runStepWithPins(ctx context.Context, tableID commit.TableID, firstKey []byte) (nextKey []byte, err error) {
	for updateCount := 0; ; updateCount++ {
		if nextKey, err = c.runStep(ctx, tableID, firstKey); !errors.Is(err, errPinsOutdated) {
			return nextKey, err
		} else if updateCount == maxPinUpdateCount {
			// The later tables keep theirs too, because they have the children of this one's.
			c.keepsPinnableRows = true
			c.store.options.Logger.Warn("deleted rows stay until the next collection, because conflicts keep opening", "attempts", updateCount)
			continue
		}
		view := c.store.AcquireView()
		c.store.options.BeforePinUpdate()
		err = c.pins.update(ctx, view)
		if view.Release(); err != nil {
			return nil, err
		}
	}
}

// runStep collects rows of a table from firstKey on. nextKey is nil at the end of the table.
func (c *rowCollector) runStep(ctx context.Context, tableID commit.TableID, firstKey []byte) (nextKey []byte, err error) {
	if c.selection != nil && c.selection[kv.GetRowSpace(tableID)] == nil {
		return nil, nil
	}
	if err := c.store.mergeLock.acquire(ctx); err != nil {
		return nil, err
	}
	defer c.store.mergeLock.release()
	job := c.store.startMergeJob(ctx)
	defer job.Close()
	if len(job.Base.GetGaps().SelectLackingRowHistory()) > 0 {
		// A missing record can need a value in an expired one, and the pins depend on missing records.
		c.isIncomplete = true
		return nil, nil
	}
	job.admission.isCollection = true
	base := job.Base.state
	base.SideEffects = job.Result.After.SideEffects
	var selected kv.Run
	if nextKey, err = c.selectRows(&selected, job.Base, base, tableID, firstKey); err != nil || len(selected.Entries) == 0 {
		return nextKey, err
	}
	var tasks []derive.FoldTask
	for entries := range slices.Chunk(selected.Entries, derive.FoldTaskOperationCount) {
		tasks = append(tasks, derive.FoldTask{Table: base.Catalog.Tables[tableID], Run: func(updater *derive.RowUpdater) error {
			return updater.CollectRows(&kv.Run{Data: selected.Data, Entries: entries}, c.expired)
		}})
	}
	if err := job.Result.Add(derive.ApplyTasks(job.Pool, base, tasks)); err != nil {
		return nil, err
	}
	collectedCount := base.Counts[tableID].Tombstones - job.Result.After.Counts[tableID].Tombstones
	if err := job.Install(); err != nil {
		return nil, err
	}
	c.tombstoneCount += collectedCount
	return nextKey, nil
}

// selectRows adds to selected the keys of one step's rows that have history to collect. base is the state of view.
func (c *rowCollector) selectRows(selected *kv.Run, view *View, base derive.State, tableID commit.TableID, firstKey []byte) (nextKey []byte, err error) {
	hasCurrentPins, err := c.pins.isCurrent(view)
	if err != nil {
		return nil, err
	}
	var keptRows rowList
	var pinnedRowHash uint64
	obsoleteBytes, needsPins := map[byte]int{}, false
	nextKey, err = c.scanExpiredRows(base, tableID, firstKey, func(key, stored []byte, row *merge.Record, collector *merge.Collector) {
		isKept := !collector.CanCollect(row)
		if !isKept && c.isPinnable(base.Catalog, tableID, row) {
			needsPins = !c.keepsPinnableRows
			if isKept = c.keepsPinnableRows || c.pins.contains(tableID, key); isKept {
				pinnedRowHash += hashStoredRow(tableID, key, stored)
			}
		}
		switch {
		case !isKept:
			selected.Add(key, kv.EmptyValue)
			obsoleteBytes[kv.KindRow] += len(key) + len(stored)
			if obsoleteBytes[kv.KindLargeValue] += collector.ExpiredLargeBytes; row.History.HasArchive {
				obsoleteBytes[kv.KindArchive] += collector.ExpiredBytes
			}
		case c.keptRows.count+keptRows.count < maxListedRowCount:
			keptRows.addRow(tableID, key)
		default:
			c.isIncomplete = true
		}
	})
	if err == nil && needsPins && !hasCurrentPins {
		return nil, errPinsOutdated
	}
	c.keptRows.addList(keptRows)
	c.obsoleteBytes, c.pinnedRowHash = obsoleteBytes, c.pinnedRowHash+pinnedRowHash
	return nextKey, err
}

// isPinnable reports whether the pins can contain row.
func (c *rowCollector) isPinnable(catalog *schema.Catalog, tableID commit.TableID, row *merge.Record) bool {
	if c.candidateCatalog != catalog {
		c.candidates, c.candidateCatalog = cascade.NewCandidateFilter(catalog), catalog
	}
	return c.candidates.MayVisit(tableID, row)
}

// findKeptTombstones adds the rows of a table that can have had children to tombstonePins.keptTombstones.
func (c *rowCollector) findKeptTombstones(ctx context.Context, view *View, tableID commit.TableID) error {
	if view.GetTableCounts(tableID).Tombstones == 0 || !view.GetCatalog().WasReferenced(tableID) {
		return nil
	}
	return c.scanTable(ctx, view, tableID, func(key, _ []byte, row *merge.Record, collector *merge.Collector) {
		id := merge.RowID{Key: string(key), Generation: row.GetLastGeneration()}
		if !collector.CanCollect(row) && slices.ContainsFunc(row.ListDeletionsOf(id.Generation), func(deletion merge.Version) bool { return c.expired.Covers(deletion.Dot) }) {
			c.pins.keptTombstones[tableID] = append(c.pins.keptTombstones[tableID], id)
		}
	})
}

// expiredRowVisitor receives a row that has an expired record, with its collector after the first pass.
type expiredRowVisitor func(key, stored []byte, row *merge.Record, collector *merge.Collector)

// scanTable is scanExpiredRows for all steps of a table.
func (c *rowCollector) scanTable(ctx context.Context, view *View, tableID commit.TableID, visit expiredRowVisitor) (err error) {
	if c.selection != nil && c.selection[kv.GetRowSpace(tableID)] == nil {
		return nil
	}
	for firstKey := []byte{}; firstKey != nil && err == nil; err = cmp.Or(err, ctx.Err()) {
		firstKey, err = c.scanExpiredRows(view.state, tableID, firstKey, visit)
	}
	return err
}

// scanExpiredRows calls visit with those of one step's rows that have an expired record.
func (c *rowCollector) scanExpiredRows(base derive.State, tableID commit.TableID, firstKey []byte, visit expiredRowVisitor) (nextKey []byte, err error) {
	rows := base.NewSelectedCursor(kv.GetRowSpace(tableID), c.selection)
	defer kv.CloseCursor(rows, &err)
	var row merge.Record
	byteCount := 0
	for valid := rows.Seek(firstKey); valid; valid = rows.Next() {
		key, stored := rows.GetKey(), rows.GetValue()
		if byteCount >= min(c.store.options.StepBytes, maxCollectionStepBytes) {
			return bytes.Clone(key), nil
		}
		if byteCount += len(key) + len(stored); !merge.HasHistoryEncoding(stored) {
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
		} else if collector.ExpiredBytes > 0 {
			visit(key, stored, &row, &collector)
		}
	}
	return nil, nil
}

// listParentsFirst returns every table of catalog, each after the tables that it refers or referred to, except by a key that closes a cycle.
// A conflict that arrives during a collection, or after an interrupted one, then finds no tombstone whose children are collected.
func listParentsFirst(catalog *schema.Catalog) (tables []*schema.Table) {
	isVisited := map[commit.TableID]bool{}
	references := map[*schema.Table][]*schema.ForeignKey{}
	for _, table := range catalog.Tables {
		references[table] = slices.Concat(table.ReferencedBy, catalog.ListFormerReferences(table))
	}
	listReferences := func(table *schema.Table) []*schema.ForeignKey { return references[table] }
	var addTable func(table *schema.Table)
	addTable = func(table *schema.Table) {
		if isVisited[table.ID] {
			return
		}
		isVisited[table.ID] = true
		for _, key := range references[table] {
			if !catalog.ClosesCycle(key, listReferences) {
				addTable(catalog.Tables[key.Child.ID])
			}
		}
		tables = append(tables, table)
	}
	for _, table := range derive.ListTables(catalog) {
		addTable(table)
	}
	slices.Reverse(tables)
	return tables
}
