package conflict

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// A row that was deleted under its old key and moved to a new one is suppressed; see merge.Row.IsSuppressed. Both keys have
// a delete conflict, and resolving either decides the row.

// suppressionIndex holds the results of derive.FindSuppressedRows for one view.
type suppressionIndex map[*schema.Table]tableSuppressions

// tableSuppressions holds the keys that suppress each row, and the rows that each key suppresses.
type tableSuppressions struct {
	sources        map[merge.RowID][]string
	suppressedRows map[string][]merge.RowID
}

func (i suppressionIndex) loadTable(view *store.View, table *schema.Table) (tableSuppressions, error) {
	if loaded, isLoaded := i[table]; isLoaded {
		return loaded, nil
	}
	sources, _, err := derive.FindSuppressedRows(view.GetState(), table)
	i[table] = tableSuppressions{sources, map[string][]merge.RowID{}}
	for _, id := range slices.SortedFunc(maps.Keys(sources), merge.RowID.Compare) {
		for _, source := range sources[id] {
			i[table].suppressedRows[source] = append(i[table].suppressedRows[source], id)
		}
	}
	return i[table], err
}

// listSources returns the keys of the records that suppress the row id.
func (i suppressionIndex) listSources(view *store.View, table *schema.Table, id merge.RowID) ([]string, error) {
	loaded, err := i.loadTable(view, table)
	return loaded.sources[id], err
}

// listSuppressedRows returns the rows that source, the row at key, suppresses.
func (i suppressionIndex) listSuppressedRows(view *store.View, table *schema.Table, key []byte, source *merge.Row) ([]merge.RowID, error) {
	keys, untraced, err := view.GetState().FindSuppressedKeys(table.ID, key, source.AsRecord())
	if err != nil || len(untraced) == 0 || table.Drop != nil {
		return keys, err
	}
	loaded, err := i.loadTable(view, table)
	return loaded.suppressedRows[string(key)], err
}

// addSuppression completes the detail of the delete conflict at key.
func (b *detailBuilder) addSuppression(key []byte) error {
	if hasMovedRows, err := b.addMovedValues(key); err != nil {
		return err
	} else if hasMovedRows {
		b.Cause, b.Reason = "moved_and_removed", "the row was removed, and is not shown under the key that it got"
	}
	if !b.row.IsSuppressed {
		return b.err
	}
	b.Cause, b.Reason = "moved_and_removed", "the row got this key, and was removed under its previous one"
	sourceKeys, err := b.suppressions.listSources(b.view, b.table, b.row.GetID())
	if len(sourceKeys) == 0 {
		b.Cause, b.Reason = "copied_and_deleted", "a migration copied the row from a dropped table, in which another node had deleted it"
	}
	for _, sourceKey := range sourceKeys {
		source, err := b.rows.GetRow(b.table.ID, []byte(sourceKey))
		if err != nil {
			return err
		}
		suppressing := &merge.Row{Versions: source.ListSuppressingVersions()}
		b.Deletions = slices.Concat(b.Deletions, b.listPresence(b.table, suppressing, true), b.listPresence(b.table, suppressing, false))
	}
	return cmp.Or(err, b.err)
}

// addMovedValues adds the versions of the rows that the row at key suppresses, and reports whether there are such rows.
func (b *detailBuilder) addMovedValues(key []byte) (bool, error) {
	movedIDs, err := b.suppressions.listSuppressedRows(b.view, b.table, key, b.row)
	for _, movedID := range movedIDs {
		if movedID == b.row.GetID() {
			continue
		}
		moved := detailBuilder{view: b.view, table: b.table}
		if moved.row, err = readRow(b.rows, b.table, movedID); err != nil {
			return false, err
		}
		for _, column := range b.table.Columns {
			moved.addVersions(column, moved.row.GetRegister(column.ID))
		}
		name, err := history.NameRow(b.table, moved.row.BirthKey, moved.row)
		if err != nil {
			return false, err
		}
		for _, version := range moved.Versions {
			version.MovedTo = name.Key
			b.Versions = append(b.Versions, version)
		}
	}
	return len(movedIDs) > 0, err
}

// resolveSuppressedRow applies the action to the suppressed row, and closes the conflicts of its previous keys that hold
// nothing else.
func (r *resolution) resolveSuppressedRow(row *draftRow) error {
	isRestore := r.request.Action == ActionRestore
	sourceKeys, err := r.suppressions.listSources(r.view, row.table, row.id)
	if !isRestore && slices.Equal(sourceKeys, []string{string(row.record.BirthKey)}) && row.selectDraft().ResumeReplacement() {
		return err
	} else if !isRestore {
		row.deleteSuppressed()
	}
	if len(sourceKeys) == 0 && err == nil {
		return r.settleSuppressedRow(row.table, row.id, nil)
	}
	for _, key := range sourceKeys {
		source, err := r.loadSuppressingRow(row.table, key)
		if err != nil {
			return err
		}
		suppressedRows, err := r.suppressions.listSuppressedRows(r.view, row.table, source.record.BirthKey, source.stored)
		if err != nil {
			return err
		}
		id := source.getConflictID(merge.Conflict{Kind: merge.ConflictDelete})
		isDeletion := func(version merge.Version) bool {
			return version.IsDeletion() && version.GetMove() == nil && !source.stored.IsDeletionOfEarlierRow(&version)
		}
		switch {
		case r.selectedIDs[id] && !source.stored.IsSuppressed || !isRestore && len(suppressedRows) > 1 || !source.selectDraft().GetRow().HasCompetingMoves():
		case isOnlyMoved(source.stored) && len(suppressedRows) > 1:
			if source.selectDraft().KeepDeletionOf(source.record.BirthKey, row.stored.ReadMoves().ListSources()) {
				if err := r.settleSuppressedRow(row.table, row.id, source.record.BirthKey); err != nil {
					return err
				}
			}
		case isOnlyMoved(source.stored):
			source.selectDraft().KeepDeletion()
		case isRestore && source.stored.IsShown() && !slices.ContainsFunc(source.stored.GetPresence(), isDeletion):
			source.selectDraft().KeepRow(commit.Direct)
		case isRestore:
			return row.refuse("was deleted under its previous key, which has other changes; resolve conflict " + id + " with restore")
		}
	}
	return err
}

func (r restorer) RestoreSuppressedRow(table *schema.Table, id merge.RowID) error {
	row, err := r.loadRow(table, id)
	if err != nil {
		return err
	}
	return r.resolveSuppressedRow(row)
}

// settleSuppressedRows decides each suppressed row whose previous key no longer suppresses it after the drafts. The action
// restore keeps it, with its parents and children, and any other deletes it.
func (r *resolution) settleSuppressedRows() error {
	for isSettled, isChanged := map[*draftRow]bool{}, true; isChanged; {
		if err := r.restoration.Run(); err != nil {
			return err
		}
		isChanged = false
		for _, source := range slices.Clone(r.loadedRows) {
			if isSettled[source] || !source.stored.HasCompetingMoves() || len(source.selectDraft().GetRow().ListSuppressingVersions()) > 0 {
				continue
			}
			keys, err := r.suppressions.listSuppressedRows(r.view, source.table, source.record.BirthKey, source.stored)
			isSettled[source], isChanged, r.current = true, isChanged || len(keys) > 0, source.cause
			for index := 0; index < len(keys) && err == nil; index++ {
				err = r.settleSuppressedRow(source.table, keys[index], source.record.BirthKey)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// settleSuppressedRow decides the row id, which sourceKey suppressed. That is nil for a copy.
func (r *resolution) settleSuppressedRow(table *schema.Table, id merge.RowID, sourceKey []byte) error {
	row, err := r.loadRow(table, id)
	if err != nil || !row.selectDraft().GetRow().IsShown() || row.selectDraft().GetRow().GetGeneration() != row.stored.GetGeneration() {
		return err
	}
	values, err := row.getValues()
	if r.request.Action != ActionRestore {
		// A SQL deletion leaves undecided the further rows that this key suppresses, and an earlier row that a resolution kept.
		// The conflict has listed neither.
		if sourceKey != nil && !r.isSuppressionListed(row, sourceKey) {
			row.selectDraft().DeleteIntoConflict()
		} else if len(row.stored.ListSuppressingVersions()) > 0 || row.stored.HasDisplacedAffirmation() {
			row.selectDraft().Remove()
		} else {
			row.deleteSuppressed()
		}
		return err
	}
	row.selectDraft().RestoreSuppressed()
	if r.keptRows = append(r.keptRows, row); sourceKey != nil && err == nil {
		r.restoration.AddMovedChildren(table, sourceKey, row.stored.ReadMoves().ListSources(), &cascade.Parent{Row: row.stored, Values: values})
	}
	for _, key := range table.ForeignKeys {
		r.restoration.AddParent(key, cascade.EncodeReference(key, values), row.id)
	}
	return err
}

// isSuppressionListed reports whether the resolved conflicts include a delete conflict of row, or of the record at sourceKey that suppresses it.
func (r *resolution) isSuppressionListed(row *draftRow, sourceKey []byte) bool {
	isSelected := func(loaded *draftRow) bool {
		return r.selectedIDs[loaded.getConflictID(merge.Conflict{Kind: merge.ConflictDelete})]
	}
	return isSelected(row) || slices.ContainsFunc(r.records[derive.RowID{Table: row.table.ID, Key: string(sourceKey)}].rows, isSelected)
}

// deleteSuppressed deletes the row with the values that its delete conflict lists. Those of its schema conflicts stay.
func (d *draftRow) deleteSuppressed() {
	var keptColumns []commit.ColumnID
	for _, open := range d.stored.AppendConflicts(nil, d.table, nil) {
		if open.Kind == merge.ConflictSchema && d.table.Drop == nil {
			keptColumns = append(keptColumns, commit.ColumnID(open.Subject))
		}
	}
	if d.selectDraft().GetRow().IsShown() {
		d.selectDraft().Delete(keptColumns...)
	}
}

// deleteSuppressedCopies applies to a resolution that accepts the drop of the table of original. That would show its copies.
func (r *resolution) deleteSuppressedCopies(original *draftRow) error {
	for _, table := range r.view.GetState().ListCopyTables(original.table) {
		for _, key := range original.record.ListKeys() {
			copies, err := r.loadRecord(table, string(key))
			if err != nil {
				return err
			}
			for _, id := range copies.record.ListStaleCopies(table, original.table, original.record) {
				row, err := r.loadRow(table, id)
				if err != nil {
					return err
				}
				row.deleteSuppressed()
			}
		}
	}
	return nil
}

// loadSuppressingRow returns the first row of the record at birthKey that has competing key updates, or else its last row.
func (r *resolution) loadSuppressingRow(table *schema.Table, birthKey string) (*draftRow, error) {
	loaded, err := r.loadRecord(table, birthKey)
	if err != nil {
		return nil, err
	}
	for row := range loaded.record.IterateRows() {
		if row.HasCompetingMoves() {
			return r.loadRow(table, row.GetID())
		}
	}
	return r.loadLastRow(table, []byte(birthKey))
}
