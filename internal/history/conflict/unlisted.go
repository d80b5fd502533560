package conflict

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// A conflict that nobody listed on this node was listed on another, which can have held other versions of it. This file
// finds the commits that every listing of a conflict must have shown.

// inferSeen returns those commits, which can be none.
func (r *resolution) inferSeen(open *openConflict) (causal.Coverer, error) {
	seen := causal.Coverage{}
	if err := r.loadDetail(open); err != nil {
		return nil, err
	} else if open.change != nil { // its ID is that of one schema change
		return nil, nil
	}
	record, err := r.rows.GetRow(open.Table.ID, open.RowKey)
	if err != nil {
		return nil, err
	}
	records, err := r.rows.GetHistory(open.Table.ID, open.RowKey, record)
	row, records := selectGeneration(record, records, open.Generation)
	named := open.detail.listCommits()
	switch {
	case open.Kind != merge.ConflictUpdate && open.Kind != merge.ConflictDelete:
		if len(records) > 0 || slices.ContainsFunc(row.Versions, func(version merge.Version) bool { return version.Dot != row.Versions[0].Dot }) {
			return seen, err
		}
		// The row is as it was inserted.
	case len(named) != 2 || !isFirstOverlap(row, records, named, open.detail.listColumnIDs(open)):
		return seen, err
	}
	for _, dot := range named {
		seen.Add(dot)
	}
	return seen, err
}

// selectGeneration returns one row of record, and the parts of its history records that belong to that row.
func selectGeneration(record *merge.Record, records []merge.Supersession, generation uint32) (*merge.Row, []merge.Supersession) {
	row := record.SelectRow(generation)
	if row.AsRecord() == record || row.HasLegacyGeneration() {
		return row, records
	}
	isOfOtherRow := map[commit.Reference]bool{} // only one record has a version's generation
	for _, supersession := range records {
		for _, version := range supersession.Versions {
			if version.Value != nil && (version.Generation != generation || version.HasFlag(merge.FlagRowless)) {
				isOfOtherRow[version.GetReference()] = true
			}
		}
	}
	for index := range records {
		records[index].Versions = slices.DeleteFunc(records[index].Versions, func(version merge.Version) bool { return isOfOtherRow[version.GetReference()] })
	}
	return row, slices.DeleteFunc(records, func(supersession merge.Supersession) bool { return len(supersession.Versions) == 0 })
}

func (d *detail) listColumnIDs(open *openConflict) (columns []commit.ColumnID) {
	for _, version := range d.Versions {
		if column := open.Table.GetColumn(version.Column); column != nil && column.IsStored {
			columns = append(columns, column.ID)
		} else if column != nil {
			columns = append(columns, commit.KeyColumn)
		}
	}
	return columns
}

// isFirstOverlap reports whether both writers replaced the same versions of columns, or both inserted the row, and no
// earlier conflict of it was closed. The conflict has then never held another version.
func isFirstOverlap(row *merge.Row, records []merge.Supersession, writers []causal.Dot, columns []commit.ColumnID) bool {
	type cellVersion struct {
		column commit.ColumnID
		id     commit.VersionID
	}
	replacerCounts := map[cellVersion]int{}
	for _, record := range records {
		isWriter := slices.Contains(writers, record.By.Dot)
		if !isWriter && record.By.Kind != commit.KindWrite {
			return false
		}
		replacedColumns := map[commit.ColumnID]bool{}
		for _, version := range record.Versions {
			if version.IsClearedReference() {
				continue
			} else if replacedColumns[version.Column] { // they competed
				return false
			}
			replacedColumns[version.Column] = true
			if isWriter && slices.Contains(columns, version.Column) {
				replacerCounts[cellVersion{version.Column, version.GetID()}]++
			}
		}
	}
	for _, count := range replacerCounts {
		if count != len(writers) {
			return false
		}
	}
	presence := row.GetPresence()
	return len(replacerCounts) > 0 || len(records) == 0 && len(presence) == len(writers) &&
		!slices.ContainsFunc(presence, func(version merge.Version) bool { return version.IsDeletion() })
}
