package conflict

import (
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/merge"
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
