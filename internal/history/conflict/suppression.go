package conflict

import (
	"cmp"
	"maps"
	"slices"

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

// tableSuppressions holds the keys that suppress each row, and the keys of the rows that each key suppresses.
type tableSuppressions struct{ sources, suppressedKeys map[string][]string }

func (i suppressionIndex) loadTable(view *store.View, table *schema.Table) (tableSuppressions, error) {
	if loaded, isLoaded := i[table]; isLoaded {
		return loaded, nil
	}
	sources, _, err := derive.FindSuppressedRows(view.GetState(), table)
	i[table] = tableSuppressions{sources, map[string][]string{}}
	for _, key := range slices.Sorted(maps.Keys(sources)) {
		for _, source := range sources[key] {
			i[table].suppressedKeys[source] = append(i[table].suppressedKeys[source], key)
		}
	}
	return i[table], err
}

// listSources returns the keys that suppress the row at key.
func (i suppressionIndex) listSources(view *store.View, table *schema.Table, key []byte) ([]string, error) {
	loaded, err := i.loadTable(view, table)
	return loaded.sources[string(key)], err
}

// listSuppressedKeys returns the keys of the rows that source, the row at key, suppresses.
func (i suppressionIndex) listSuppressedKeys(view *store.View, table *schema.Table, key []byte, source *merge.Row) ([]string, error) {
	keys, untraced, err := view.GetState().FindSuppressedKeys(table.ID, key, source)
	if err != nil || len(untraced) == 0 || table.Drop != nil {
		return keys, err
	}
	loaded, err := i.loadTable(view, table)
	return loaded.suppressedKeys[string(key)], err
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
	sourceKeys, err := b.suppressions.listSources(b.view, b.table, key)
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
	movedKeys, err := b.suppressions.listSuppressedKeys(b.view, b.table, key, b.row)
	for _, movedKey := range movedKeys {
		if movedKey == string(key) {
			continue
		}
		moved := detailBuilder{view: b.view, table: b.table}
		if moved.row, err = b.rows.GetRow(b.table.ID, []byte(movedKey)); err != nil {
			return false, err
		}
		for _, column := range b.table.Columns {
			moved.addVersions(column, moved.row.GetRegister(column.ID))
		}
		name := b.nameKey(b.table, []byte(movedKey))
		for _, version := range moved.Versions {
			version.MovedTo = name
			b.Versions = append(b.Versions, version)
		}
	}
	return len(movedKeys) > 0, err
}

// resolveSuppressedRow applies the action to the suppressed row, and closes the conflicts of its previous keys that hold
// nothing else.
func (r *resolution) resolveSuppressedRow(row *draftRow) error {
	isRestore := r.request.Action == ActionRestore
	sourceKeys, err := r.suppressions.listSources(r.view, row.table, row.key)
	if !isRestore && slices.Equal(sourceKeys, []string{string(row.key)}) && row.draft.ResumeReplacement() {
		return err
	} else if !isRestore {
		row.deleteSuppressed()
	}
	if len(sourceKeys) == 0 && err == nil {
		return r.settleSuppressedRow(row.table, row.key, nil)
	}
	for _, key := range sourceKeys {
		source, err := r.loadRow(row.table, []byte(key))
		if err != nil {
			return err
		}
		suppressedKeys, err := r.suppressions.listSuppressedKeys(r.view, row.table, source.key, &source.stored)
		if err != nil {
			return err
		}
		id := source.getConflictID(merge.Conflict{Kind: merge.ConflictDelete})
		isDeletion := func(version merge.Version) bool {
			return version.IsDeletion() && version.GetMove() == nil && !source.stored.IsDeletionOfEarlierRow(&version)
		}
		switch {
		case r.selectedIDs[id] && !source.stored.IsSuppressed || !isRestore && len(suppressedKeys) > 1 || !source.draft.GetRow().HasCompetingMoves():
		case isOnlyMoved(&source.stored) && len(suppressedKeys) > 1:
			if source.draft.KeepDeletionOf(source.key, row.stored.ListSources()) {
				if err := r.settleSuppressedRow(row.table, row.key, source.key); err != nil {
					return err
				}
			}
		case isOnlyMoved(&source.stored):
			source.draft.KeepDeletion()
		case isRestore && source.stored.IsShown() && !slices.ContainsFunc(source.stored.GetPresence(), isDeletion):
			source.draft.KeepRow()
		case isRestore:
			return row.refuse("was deleted under its previous key, which has other changes; resolve conflict " + id + " with restore")
		}
	}
	return err
}

func (r restorer) RestoreSuppressedRow(table *schema.Table, key []byte) error {
	row, err := r.loadRow(table, key)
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
			if isSettled[source] || !source.stored.HasCompetingMoves() || len(source.draft.GetRow().ListSuppressingVersions()) > 0 {
				continue
			}
			keys, err := r.suppressions.listSuppressedKeys(r.view, source.table, source.key, &source.stored)
			isSettled[source], isChanged, r.current = true, isChanged || len(keys) > 0, source.cause
			for index := 0; index < len(keys) && err == nil; index++ {
				err = r.settleSuppressedRow(source.table, []byte(keys[index]), source.key)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// settleSuppressedRow decides the row at key, which sourceKey suppressed. That is nil for a copy.
func (r *resolution) settleSuppressedRow(table *schema.Table, key, sourceKey []byte) error {
	row, err := r.loadRow(table, key)
	if err != nil || !row.draft.GetRow().IsShown() || row.draft.GetRow().GetGeneration() != row.stored.GetGeneration() {
		return err
	}
	values, err := row.getValues()
	if r.request.Action != ActionRestore {
		// A SQL deletion leaves undecided the further rows that this key suppresses, and an earlier row that a resolution kept.
		// The conflict has listed neither.
		if len(row.stored.ListSuppressingVersions()) > 0 || row.stored.HasDisplacedAffirmation() {
			row.draft.Write(values, nil)
		} else {
			row.deleteSuppressed()
		}
		return err
	}
	row.draft.RestoreSuppressed()
	if r.keptRows = append(r.keptRows, row); sourceKey != nil && err == nil {
		r.restoration.AddMovedChildren(table, sourceKey, row.stored.ListSources(), values)
	}
	for _, key := range table.ForeignKeys {
		r.restoration.AddParent(key, cascade.EncodeReference(key, values), row.key)
	}
	return err
}

// deleteSuppressed deletes the row with the values that its delete conflict lists. Those of its schema conflicts stay.
func (d *draftRow) deleteSuppressed() {
	var keptColumns []commit.ColumnID
	for _, open := range d.stored.AppendConflicts(nil, d.table, nil) {
		if open.Kind == merge.ConflictSchema && d.table.Drop == nil {
			keptColumns = append(keptColumns, commit.ColumnID(open.Subject))
		}
	}
	if d.draft.GetRow().IsShown() {
		d.draft.Delete(keptColumns...)
	}
}

// deleteSuppressedCopies applies to a resolution that accepts the drop of the table of original. That would show its copies.
func (r *resolution) deleteSuppressedCopies(original *draftRow) error {
	for _, table := range r.view.GetState().ListCopyTables(original.table) {
		row, err := r.loadRow(table, original.key)
		if err != nil {
			return err
		} else if row.stored.IsSuppressed && row.stored.HasCopyMarkOf(original.table.ID) {
			row.deleteSuppressed()
		}
	}
	return nil
}
