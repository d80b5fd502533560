package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// A target that a peer's state sync has filled lacks the commits and values which that peer has collected. The damaged store can hold the last copy
// of them, so each of its readable rows gets the history that it would have after the same state sync.

// historyRestoration copies the history of rows from the damaged store to the target.
type historyRestoration struct {
	ctx      context.Context
	damaged  damage.Directory
	evidence *evidence.Evidence
	target   targetStore
	// unreadableRows lists rows of the target whose history is unreadable.
	unreadableRows map[derive.RowID]bool
}

// historyJoin joins rows of the damaged store, which holds sourceSet, with the target's.
type historyJoin struct {
	*historyRestoration
	source               *store.View // nil if the damaged store does not open
	sourceSet, targetSet causal.Coverage
}

// restoreHistory takes the result of listKeptCommits, and the options with which to open a copy of the damaged store.
func (r *historyRestoration) restoreHistory(kept commitlog.RangeSet, options store.Options) error {
	if err := r.restoreRowHistory(kept, options); err != nil {
		return err
	}
	return r.markUnknownChildren(kept)
}

func (r *historyRestoration) restoreRowHistory(kept commitlog.RangeSet, options store.Options) (err error) {
	options.Directory, options.DisableBackgroundWork = r.damaged.GetReplacement().GetPath("readable"), true
	defer func() { err = errors.Join(err, options.FileSystem.RemoveAll(options.Directory)) }()
	if err := r.damaged.CloneTo(damage.Directory{FileSystem: options.FileSystem, Path: options.Directory}); err != nil {
		return err
	}
	source, err := store.Open(options)
	if err != nil {
		return r.restoreWithoutSource(kept, err)
	}
	defer func() { err = errors.Join(err, selectResourceError(source.Close())) }()
	checkReads := source.GetGraph().WatchReads()
	restoration := historyJoin{r, source.AcquireView(), source.GetGraph().SelectAll().ToCoverage(), r.target.getCoverage()}
	defer restoration.source.Release()
	if err := checkReads(); err != nil {
		return r.restoreWithoutSource(kept, err)
	}
	for _, table := range derive.ListTables(restoration.source.GetCatalog()) {
		if err := restoration.restoreTable(table.ID); err != nil {
			return err
		}
	}
	return nil
}

// restoreWithoutSource is restoreRowHistory for a damaged store whose commit set is unreadable because of cause.
func (r *historyRestoration) restoreWithoutSource(kept commitlog.RangeSet, cause error) error {
	if selectResourceError(cause) != nil {
		return cause
	}
	return cmp.Or(r.restoreKeptRecords(kept), r.restoreLastStates())
}

// selectResourceError returns nil unless err, of reading the source, would not recur with more memory, files or disk space.
func selectResourceError(err error) error {
	if kv.IsResourceError(err) && !kv.IsDamage(err) {
		return err
	}
	return nil
}

// restoreTable scans the target's rows, because a scan of the source would end at the damage.
func (h historyJoin) restoreTable(table commit.TableID) error {
	target := h.target.AcquireView()
	defer target.Release()
	sourceRows, targetRows := h.source.NewRowReader(table), target.NewRowReader(table)
	defer func() { _, _ = sourceRows.Close(), targetRows.Close() }() // each read has returned its error
	restored, byteCount := map[string]*merge.Record{}, 0
	err := target.ScanRows(table, func(key []byte, row *merge.Record) error {
		joined, err := h.joinRow(sourceRows, targetRows, key, row)
		if err != nil {
			_, sourceRows = sourceRows.Close(), h.source.NewRowReader(table)
			h.unreadableRows[derive.RowID{Table: table, Key: string(key)}] = true
			return selectResourceError(err)
		} else if joined != nil {
			restored[string(key)], byteCount = joined, byteCount+len(key)+joined.History.GetSize()
			for _, version := range joined.Versions {
				byteCount += len(version.Value)
			}
		}
		if byteCount >= h.target.GetOptions().StepBytes {
			err, restored, byteCount = h.target.writeRows(table, restored), map[string]*merge.Record{}, 0
		}
		return errors.Join(err, h.ctx.Err())
	})
	if err != nil {
		return err
	}
	return h.target.writeRows(table, restored)
}

// joinRow is joinHistory for the row of sourceRows.
func (h historyJoin) joinRow(sourceRows, targetRows *store.RowReader, key []byte, row *merge.Record) (*merge.Record, error) {
	stored, err := sourceRows.GetRow(key)
	if err != nil || stored.History.GetSize() == 0 && !stored.History.HasArchive && !row.HasDeletion() {
		return nil, err
	}
	records, err := sourceRows.GetHistory(key, stored)
	if err != nil {
		return nil, err
	}
	return h.joinHistory(stored, records, targetRows, key, row)
}

// joinHistory returns a copy of row, the target's at key, with the history of stored too, which is records. It returns nil if that adds no
// value, or if stored cannot be rewound to the commits that the target holds.
func (h historyJoin) joinHistory(stored *merge.Record, records []merge.Supersession, targetRows *store.RowReader, key []byte, row *merge.Record) (*merge.Record, error) {
	targetRecords, err := targetRows.GetHistory(key, row)
	if err != nil {
		return nil, err
	}
	if stored, records = h.rewindToTarget(stored, records); stored == nil {
		return nil, nil
	}
	targetValueCount, joined := countValues(targetRecords), &merge.Record{Versions: slices.Clone(stored.Versions), IsSuppressed: row.IsSuppressed}
	for _, record := range uniteRecords(records, targetRecords, h.sourceSet) {
		joined.History.Add(record)
	}
	if err := joined.Join(&merge.RowDelta{Versions: row.Versions, History: targetRecords}, h.sourceSet, h.targetSet); err != nil {
		return nil, err
	}
	if records, err = merge.DecodeHistory(nil, joined.History.Append(nil)); err != nil || countValues(records) <= targetValueCount ||
		joined.GetFingerprint() != row.GetFingerprint() {
		return nil, err
	}
	for index, version := range row.Versions {
		if version.Clock > joined.Versions[index].Clock && bytes.Equal(version.Value, joined.Versions[index].Value) {
			joined.Versions[index] = version // the source has only the deletion's marker
		}
	}
	copied := new(merge.Record)
	return copied, copied.Decode(joined.Append(nil))
}

// rewindToTarget returns stored and its records without the commits that the target lacks, which rewriteCommits applies
// later. The row is nil if those commits created it, or if a value that they superseded is gone.
func (h historyJoin) rewindToTarget(stored *merge.Record, records []merge.Supersession) (*merge.Record, []merge.Supersession) {
	isMissing := func(dot causal.Dot) bool { return !h.targetSet.Covers(dot) }
	if !stored.HasVersionOf(records, isMissing) {
		return stored, records
	}
	past, timeline := new(merge.Record), merge.NewTimeline(stored, records)
	remaining := slices.DeleteFunc(slices.Clone(records), func(record merge.Supersession) bool { return isMissing(record.By.Dot) })
	if timeline.Rewind(past, isMissing) != nil || len(past.Versions) == 0 || past.HasVersionOf(remaining, isMissing) {
		return nil, nil
	}
	return past, remaining
}

// uniteRecords returns the source's records, and those of the target that the source had collected or never received.
func uniteRecords(source, target []merge.Supersession, sourceSet causal.Coverage) []merge.Supersession {
	isInSource := map[merge.Stamp]bool{}
	for _, record := range source {
		isInSource[record.By] = true
	}
	return append(slices.DeleteFunc(slices.Clone(target), func(record merge.Supersession) bool {
		return isInSource[record.By] || !sourceSet.Covers(record.By.Dot)
	}), source...)
}

func countValues(records []merge.Supersession) (valueCount int) {
	for _, record := range records {
		for _, version := range record.Versions {
			if version.Value != nil {
				valueCount++
			}
		}
	}
	return valueCount
}
