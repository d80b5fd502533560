package repair

import (
	"bytes"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
)

// A branch's target is a copy of its node, and only the source of a refresh, which takes the difference that the unmerged commits make
// to each row. The node's row has later edits, and a merge's versions in place of the branch's. So the target gets the row that the
// branch had before those commits, wherever the damaged files show it.

// priorRow is what the damaged files show of a row before the unmerged commits.
type priorRow struct {
	// hasState is true if a stored state has a version of an unmerged commit. references then lists the prior row's versions.
	hasState   bool
	references map[commit.Reference]bool
	// readVersions has every readable version of the row that no unmerged commit wrote.
	readVersions map[commit.Reference]merge.Version
}

// restorePriorRows replaces rows of a branch's target, and lists them in r.priorRows.
func (r *storeRepair) restorePriorRows(excluded map[derive.RowID]bool) error {
	if r.Branch == nil || !r.hasNewBase || len(r.salvaged) == 0 {
		return nil
	}
	rows, err := r.loadPriorRows()
	if err != nil {
		return err
	}
	r.priorRows = map[derive.RowID]bool{}
	rowsByTable := map[commit.TableID]map[string]*merge.Row{}
	for id, evidence := range rows {
		if row := r.buildPriorRow(evidence); row != nil && !excluded[id] {
			if rowsByTable[id.Table] == nil {
				rowsByTable[id.Table] = map[string]*merge.Row{}
			}
			rowsByTable[id.Table][id.Key], r.priorRows[id] = row, true
		}
	}
	for _, table := range slices.Sorted(maps.Keys(rowsByTable)) {
		if err := r.replaceRows(table, rowsByTable[table]); err != nil {
			return err
		}
	}
	return nil
}

func (r *storeRepair) isUnmerged(dot causal.Dot) bool { return r.salvaged[dot] != nil }

// loadPriorRows returns the evidence for each row that an unmerged commit changes.
func (r *storeRepair) loadPriorRows() (map[derive.RowID]*priorRow, error) {
	rows := map[derive.RowID]*priorRow{}
	for _, salvaged := range r.salvaged {
		for id, operation := range salvaged.operations {
			if rows[id] == nil {
				rows[id] = &priorRow{references: map[commit.Reference]bool{}, readVersions: map[commit.Reference]merge.Version{}}
			}
			maps.Copy(rows[id].references, operation.supersedes)
		}
	}
	return rows, r.scanRows(func(id derive.RowID, state *merge.Row, versions []merge.Version, records []merge.Supersession) {
		row := rows[id]
		if row == nil {
			return
		}
		if state != nil && state.HasVersionOf(nil, r.isUnmerged) {
			row.hasState = true
			for index := range versions {
				row.references[versions[index].GetReference()] = true
			}
		}
		for _, record := range records {
			versions = append(slices.Clip(versions), record.Versions...)
		}
		for _, version := range versions {
			if version.Value != nil && !r.isUnmerged(version.Dot) {
				version.Value = bytes.Clone(version.Value)
				row.readVersions[version.GetReference()] = version
			}
		}
	}, nil)
}

// buildPriorRow returns nil if a version is unreadable, or of a commit that is neither in the target nor merged.
func (r *storeRepair) buildPriorRow(evidence *priorRow) *merge.Row {
	row := new(merge.Row)
	for reference := range evidence.references {
		version, isRead := evidence.readVersions[reference]
		switch dot := reference.ID.Dot; {
		case r.isUnmerged(dot):
		case isRead && (r.target.GetGraph().Covers(dot) || r.isMergedCommit(dot)):
			row.AddVersion(version)
		default:
			return nil
		}
	}
	if !evidence.hasState {
		return nil
	}
	return row
}
