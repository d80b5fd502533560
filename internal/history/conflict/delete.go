package conflict

import (
	"fmt"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// deleteRow deletes the row of a conflict, and applies the referential actions of its children.
func (r *resolution) deleteRow(open *openConflict, row *draftRow) error {
	values, err := row.getValues()
	if err != nil {
		return err
	}
	if !row.stored.IsShown() {
		return r.confirmDeletion(open, row)
	} else if open.Kind == merge.ConflictDelete && row.stored.HasOnlyDeletionsOfSeparatedRows() {
		return row.refuse("is not the row that the withheld deletion meant; delete the row in separated_to with SQL, and resolve with keep")
	}
	if row.selectDraft().Discard(r.listUndecidedColumns(open, row)...); values == nil {
		return nil // the resolution of another conflict has deleted the row
	}
	// The children that the index finds under the key of a hidden duplicate are those of the shown row.
	if shown, _, err := r.rows.GetShownRow(row.table.ID, row.stored.GetKey(row.record.BirthKey)); err != nil || shown != row.id {
		return err
	}
	return cascade.Apply(draftRows{r}, row.table, values, nil, cascade.Path{})
}

// listUndecidedColumns returns the columns of row whose hidden versions are in another conflict than open, and must
// outlive the row's deletion. Only the action delete decides such a conflict, and only if its author has listed it.
func (r *resolution) listUndecidedColumns(open *openConflict, row *draftRow) (columns []commit.ColumnID) {
	if r.request.Action == ActionDelete && r.listings.find(open.getID()) == nil {
		return nil
	}
	values, _ := new(merge.Projection).GetValues(row.table, row.record.BirthKey, row.stored) // getValues has decoded the key
	for _, other := range row.stored.AppendConflicts(nil, row.table, values) {
		id := row.getConflictID(other)
		if r.selectedIDs[id] || other.Kind == merge.ConflictCheck {
			continue
		}
		listing := r.listings.find(id)
		for _, version := range row.stored.Versions {
			isHeld := version.Column != commit.PresenceColumn && uint64(version.Column) == other.Subject ||
				other.Kind == merge.ConflictDelete && values == nil && row.table.GetPosition(version.Column.GetOwner()) >= 0 ||
				other.Kind == merge.ConflictSchema && uint64(version.Column.GetOwner()) == other.Subject && version.Column.IsTermRegister() ||
				version.Column == commit.KeyColumn && slices.Contains(row.table.Primary.Positions, row.table.GetPosition(commit.ColumnID(other.Subject)))
			if isHeld && (r.request.Action != ActionDelete || listing == nil || !r.expandListing(listing).Covers(version.Dot)) {
				columns = append(columns, version.Column)
			}
		}
	}
	return slices.Compact(columns)
}

// confirmDeletion resolves the delete conflict of a hidden row by discarding its edits. If competing primary key
// updates of format 3 show the row under new keys, it stays there, because the conflict does not list those rows.
func (r *resolution) confirmDeletion(open *openConflict, row *draftRow) error {
	if row.selectDraft().Discard(r.listUndecidedColumns(open, row)...); r.request.Action == ActionDelete {
		row.selectDraft().AddOwnDeletion()
	}
	if !row.stored.HasCompetingMoves() {
		return nil
	}
	suppressedKeys, err := r.suppressions.listSuppressedRows(r.view, row.table, row.record.BirthKey, row.stored) // settleSuppressedRows decides these
	if err != nil || len(suppressedKeys) > 0 {
		return err
	}
	for _, move := range row.stored.GetPresence() {
		if move.GetOwnMove() == nil {
			continue
		}
		moved, err := r.loadLastRow(row.table, move.GetOwnMove())
		if err != nil {
			return err
		}
		r.keptRows = append(r.keptRows, moved)
	}
	return nil
}

// draftRows is the cascade.Rows of a resolution.
type draftRows struct{ *resolution }

func (r draftRows) FindRows(table *schema.Table, index *schema.Index, prefix []byte, _ int) (found [][]value.Value, err error) {
	err = r.view.FindRows(table, index, prefix, func(key []byte) error {
		values, err := r.GetRow(table, key)
		if values != nil {
			found = append(found, values)
		}
		return err
	})
	return found, err
}

func (r draftRows) GetRow(table *schema.Table, key []byte) ([]value.Value, error) {
	id, record, err := r.rows.GetShownRow(table.ID, key)
	if record == nil || err != nil {
		return nil, err
	}
	row, err := r.loadRow(table, id)
	if err != nil {
		return nil, err
	}
	return row.getValues()
}

// ChangeChild treats hidden duplicates as SQL does. No action of a deletion changes a primary key.
func (r draftRows) ChangeChild(table *schema.Table, before, after []value.Value, path cascade.Path) error {
	holders, err := r.rows.ListKeyHolders(table.ID, table.AppendKey(nil, table.Primary, before))
	if err != nil {
		return err
	}
	for index, id := range holders {
		switch row, err := r.loadRow(table, id); {
		case err != nil:
			return err
		case index == 0 && after != nil:
			row.selectDraft().Update(merge.Intent{}, before, after)
		case index == 0:
			row.selectDraft().Remove()
		case after == nil && row.selectDraft().GetRow().IsShown():
			row.selectDraft().RemoveDuplicate()
		}
	}
	return cascade.Apply(r, table, before, after, path)
}

// RefuseChange leaves the refusal to the commit, because the resolution of a later conflict can delete the child.
func (draftRows) RefuseChange(*schema.ForeignKey, []value.Value, bool) error { return nil }

func (r draftRows) GetCommittedRows() cascade.CommittedRows { return r.transaction }

// keepUniqueHolders keeps the remaining rows of each resolved unique conflict. It refuses a bulk deletion of every row
// that shares a value: resolving them one by one would have left the last.
func (r *resolution) keepUniqueHolders(selected []*openConflict) error {
	type sharedValue struct {
		index *schema.Index
		value string
	}
	isEmpty := map[sharedValue]bool{}
	for _, open := range selected {
		if open.Kind != merge.ConflictUnique || open.IsHiddenDuplicate() {
			continue
		}
		if row, err := r.loadConflictRow(open); err != nil {
			return err
		} else if row.stored.FindConflictVerdict(open.Conflict.Conflict, open.ConstraintValue) != nil {
			// The node cannot affirm the outside rows, so a resolution in their scope could delete them without a conflict.
			return r.view.CheckFullNode(fmt.Sprintf("resolving conflict %s, which involves a row of table %s outside the scope,", open.getID(), open.Table.Name))
		}
		shared := sharedValue{getUniqueIndex(&open.Conflict), string(open.ConstraintValue)}
		if wasEmpty, isVisited := isEmpty[shared]; wasEmpty {
			return history.NewError(history.ErrRefused, "this would delete all rows that share a value of %s.%s, as in conflict %s; select by commit, or resolve them singly",
				open.Table.Name, shared.index.Name, open.getID())
		} else if !isVisited {
			holders, err := r.listShownRows(open.Table, shared.index, open.ConstraintValue)
			if err != nil {
				return err
			}
			isEmpty[shared], r.keptRows = len(holders) == 0, append(r.keptRows, holders...)
		}
	}
	return nil
}
