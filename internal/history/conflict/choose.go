package conflict

import (
	"cmp"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// chooseVersion applies keep or choose to a conflict of kind update.
func (r *resolution) chooseVersion(open *openConflict, row *draftRow) error {
	column := open.getColumn()
	if err := r.checkBulkDecision(open, row); err != nil {
		return err
	} else if r.request.Action == ActionKeep {
		row.selectDraft().Keep(column)
		return nil
	}
	if r.request.Version == "" {
		return history.NewError(history.ErrInvalidInput, "choose needs a version: an ID from the conflict's detail.versions")
	}
	if stray := findNamedVersion(row.stored.ListStraysOf(row.table, column), r.request.Version); stray != nil {
		row.selectDraft().ChooseStray(column, stray.GetID())
		return nil
	}
	chosen := findNamedVersion(row.stored.ListCompetingVersions(row.table, column), r.request.Version)
	if chosen == nil {
		return history.NewError(history.ErrRefused, "conflict %s has no version %q; see its detail.versions", open.getID(), r.request.Version)
	}
	records, err := r.rows.GetHistory(row.table.ID, row.record.BirthKey, row.record)
	if err == nil && row.selectDraft().Choose(column, chosen.GetID(), new(merge.NewTimeline(row.record, records))) != nil {
		return row.refuse("has the chosen version in only part of group " + column.Group +
			", and gc removed the values that its author saw in the rest; set the group's columns with UPDATE, and resolve with keep")
	}
	return err
}

// checkChosenKeys follows the resolution of selected. It refuses a chosen primary key that would hide another row, or be hidden by it.
func (r *resolution) checkChosenKeys(selected []*openConflict) error {
	const problem = "has the chosen primary key; give it another with UPDATE first"
	claimants := map[*schema.Table]map[string]*draftRow{}
	for _, r.current = range selected {
		if r.request.Action != ActionChoose || r.current.Kind != merge.ConflictUpdate || r.current.getColumn().IsStored {
			continue
		}
		row, err := r.loadConflictRow(r.current)
		if err != nil {
			return err
		}
		key := string(row.getKey())
		if key == string(row.stored.GetKey(row.record.BirthKey)) {
			continue
		} else if claimants[row.table] == nil {
			claimants[row.table] = map[string]*draftRow{}
		}
		if other := claimants[row.table][key]; other != nil && other != row {
			return other.refuse(problem)
		} else if err := r.checkKeyIsFree(row, problem); err != nil {
			return err
		}
		claimants[row.table][key] = row
	}
	return nil
}

// checkKeyIsFree locks the drafted key of row. It refuses, with problem, if another row that has that key keeps it.
func (r *resolution) checkKeyIsFree(row *draftRow, problem string) error {
	key := row.getKey()
	holders, err := r.rows.ListKeyHolders(row.table.ID, key)
	for _, id := range holders {
		holder, err := r.loadRow(row.table, id)
		if err != nil {
			return err
		} else if holder != row && slices.Equal(holder.getKey(), key) {
			return holder.refuse(problem)
		}
	}
	return cmp.Or(err, r.transaction.Lock(row.table.ID, key))
}

// getKey returns the primary key of the row after the steps so far.
func (d *draftRow) getKey() []byte { return d.selectDraft().GetRow().GetKey(d.record.BirthKey) }

// findNamedVersion returns the version whose ID is name, or else the highest that the commit with that ID first wrote.
func findNamedVersion(register []merge.Version, name string) *merge.Version {
	index := slices.IndexFunc(register, func(version merge.Version) bool { return formatVersionID(version.GetID()) == name })
	if index < 0 {
		index = slices.IndexFunc(register, func(version merge.Version) bool { return version.GetOrigin().String() == name })
	}
	if index < 0 {
		return nil
	}
	return &register[index]
}
