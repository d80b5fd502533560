package repair

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
)

// A rewritten commit follows the peer's edits. If the peer has collected a version that both superseded, the commit's history record lacks
// the value that a revert needs, and only the damaged files have it.

// restoreSupersededValues completes the history records of the rows that the rewritten commits change.
func (r *historyRestoration) restoreSupersededValues(rewritten map[causal.Dot]*salvagedCommit) error {
	rows, err := r.loadIncompleteRows(rewritten)
	if err != nil || len(rows) == 0 {
		return err
	}
	err = evidence.ScanRows(r.ctx, r.damaged, func(id derive.RowID, _ *merge.Record, versions []merge.Version, records []merge.Supersession) {
		if row := rows[id]; row != nil {
			row.addValues(versions)
			for _, record := range records {
				row.addValues(record.Versions)
			}
		}
	}, nil)
	if err != nil {
		return err
	}
	completed := map[commit.TableID]map[string]*merge.Record{}
	for id, row := range rows {
		if completed[id.Table] == nil {
			completed[id.Table] = map[string]*merge.Record{}
		}
		completed[id.Table][id.Key] = &merge.Record{Versions: row.versions}
		for _, record := range row.records {
			completed[id.Table][id.Key].History.Add(record)
		}
	}
	for _, table := range slices.Sorted(maps.Keys(completed)) {
		if err := r.target.writeRows(table, completed[table]); err != nil {
			return err
		}
	}
	return nil
}

// incompleteRow is a copy of a row of the target with its whole history.
type incompleteRow struct {
	versions []merge.Version
	records  []merge.Supersession
	// missing points to an entry of records for each version whose value no record has.
	missing map[commit.Reference]*merge.Version
}

func (r *incompleteRow) addValues(versions []merge.Version) {
	for _, version := range versions {
		if entry := r.missing[version.GetReference()]; entry != nil && entry.Value == nil && version.Value != nil {
			*entry = version
			entry.Value = bytes.Clone(version.Value)
		}
	}
}

func (r *historyRestoration) loadIncompleteRows(rewritten map[causal.Dot]*salvagedCommit) (map[derive.RowID]*incompleteRow, error) {
	view := r.target.AcquireView()
	defer view.Release()
	readers := view.NewRowReaders()
	defer readers.Close()
	ids := map[derive.RowID]bool{}
	for _, salvaged := range rewritten {
		for id := range salvaged.Operations {
			ids[id] = true
		}
	}
	rows := map[derive.RowID]*incompleteRow{}
	for id := range ids {
		stored, err := readers.GetRow(id.Table, []byte(id.Key))
		if err != nil {
			return nil, err
		}
		records, err := readers.GetHistory(id.Table, []byte(id.Key), stored)
		if errors.Is(err, commitlog.ErrHistoryPending) || err == nil && len(findMissingValues(records)) == 0 {
			continue
		} else if err != nil {
			return nil, err
		}
		if rows[id], err = copyIncompleteRow(stored.Versions, records); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func copyIncompleteRow(versions []merge.Version, records []merge.Supersession) (*incompleteRow, error) {
	whole := merge.Record{Versions: versions}
	for _, record := range records {
		whole.History.Add(record)
	}
	var copied merge.Record
	if err := copied.Decode(whole.Append(nil)); err != nil {
		return nil, err
	}
	records, err := merge.DecodeHistory(nil, copied.History.Append(nil))
	return &incompleteRow{copied.Versions, records, findMissingValues(records)}, err
}

// findMissingValues returns incompleteRow.missing.
func findMissingValues(records []merge.Supersession) map[commit.Reference]*merge.Version {
	entries := map[commit.Reference]*merge.Version{}
	for _, record := range records {
		for index := range record.Versions {
			if entry := &record.Versions[index]; entry.Value != nil || entries[entry.GetReference()] == nil {
				entries[entry.GetReference()] = entry
			}
		}
	}
	maps.DeleteFunc(entries, func(_ commit.Reference, entry *merge.Version) bool { return entry.Value != nil })
	return entries
}
