package schema

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// NewCatalog returns the catalog of the empty commit set.
func NewCatalog() *Catalog {
	catalog := buildCatalog(&state{
		databases: map[ID]databaseState{}, tables: map[commit.TableID]*tableState{},
		applied: map[ID]bool{}, dismissed: map[ID]bool{}, repetitions: map[ID]repetition{}, credentials: map[string][]appliedChange{},
	}, nil)
	catalog.replayed = catalog.state
	return catalog
}

func compareRecords(a, b Record) int {
	return cmp.Or(cmp.Compare(a.Clock, b.Clock), a.Dot.Compare(b.Dot))
}

// Replay returns the catalog of c's records plus records, replayed in (clock, dot) order. It ignores
// records that c already holds, and changes that were only planned on c. A change that cannot apply
// becomes a Conflict. The changes must come from Plan or DecodeChanges, and must not be modified later.
func (c *Catalog) Replay(records []Record) *Catalog {
	added := slices.DeleteFunc(slices.Clone(records), func(record Record) bool {
		_, isHeld := slices.BinarySearchFunc(c.records, record, compareRecords)
		return isHeld || len(record.Changes) == 0
	})
	if len(added) == 0 && c.state == c.replayed {
		return c
	}
	slices.SortFunc(added, compareRecords)
	added = slices.CompactFunc(added, func(a, b Record) bool { return a.Dot == b.Dot })

	all, start := slices.Concat(c.records, added), c.replayed
	if !slices.IsSortedFunc(all, compareRecords) {
		slices.SortFunc(all, compareRecords)
		added, start = all, NewCatalog().state
	}
	e := newEditor(start)
	for _, record := range added {
		e.clock = record.Clock
		for i := range record.Changes {
			e.apply(&record.Changes[i], record.Dot)
		}
	}
	catalog := buildCatalog(e.state, c)
	catalog.records, catalog.replayed = all, e.state
	return catalog
}

// editor applies changes to a private copy of a state.
type editor struct {
	*state
	copied  map[commit.TableID]bool // the tables that this editor may modify
	dot     causal.Dot              // of the change being applied
	clock   causal.Clock            // of that change; causal.MaxClock in Plan
	widened []string                // see Change.Widened
}

func newEditor(original *state) *editor {
	return &editor{copied: map[commit.TableID]bool{}, clock: causal.MaxClock, state: &state{
		databases: maps.Clone(original.databases), tables: maps.Clone(original.tables),
		applied: maps.Clone(original.applied), dismissed: maps.Clone(original.dismissed),
		conflicts: slices.Clone(original.conflicts), repetitions: maps.Clone(original.repetitions), reservations: original.reservations,
		credentials: maps.Clone(original.credentials), revocations: original.revocations, replacedConflicts: original.replacedConflicts,
	}}
}

// editTable returns a table that the caller may modify, along with the elements of its lists.
func (e *editor) editTable(id commit.TableID) *tableState {
	if !e.copied[id] {
		table := *e.tables[id]
		table.columns, table.indexes = slices.Clone(table.columns), slices.Clone(table.indexes)
		table.foreignKeys, table.checks = slices.Clone(table.foreignKeys), slices.Clone(table.checks)
		e.tables[id], e.copied[id] = &table, true
	}
	return e.tables[id]
}

func (k Kind) isRestore() bool {
	return k == KindRestoreDatabase || k == KindRestoreTable || k == KindRestoreColumn
}

func (k Kind) isDrop() bool {
	return slices.Contains([]Kind{
		KindDropDatabase, KindDropTable, KindDropColumn, KindDropIndex, KindDropForeignKey, KindDropCheck, KindDropObject,
	}, k)
}

// AffectsOnlyDroppedData reports whether a change of this kind only qualifies its commit's writes to a dropped object.
func (k Kind) AffectsOnlyDroppedData() bool {
	return k == KindAcceptDrop || k == KindConfirmDrop || k == KindEraseDropped || k == KindUndoConfirmation
}

// IsOfResolution reports whether the resolution of a schema conflict can make a change of this kind.
func (k Kind) IsOfResolution() bool {
	return k.isRestore() || k.AffectsOnlyDroppedData() || k == KindDismissConflict
}

func (e *editor) apply(change *Change, dot causal.Dot) {
	e.countRepetition(appliedChange{change, dot})
	defer e.keepUnseenReplacement(change)
	if change.Kind == KindAddForeignKey && e.applied[change.ID] && e.tables[change.Table] != nil {
		e.editTable(change.Table).extendForeignKey(change)
	}
	if change.TriggerTable != 0 {
		defer e.bindTrigger(change)
	}
	if change.Kind == KindCreateTable && e.tables[change.Table] != nil {
		e.editTable(change.Table).isCreatedTwice = true
	} else if change.Kind == KindAddColumn && e.findTableColumn(change.Table, change.Column) != nil {
		e.editTable(change.Table).findColumn(change.Column).isAddedTwice = true
	}
	// A repeated drop or acceptance adds what its author had seen, so it applies, and so must the restore after it.
	if e.applied[change.ID] && !change.Kind.isDrop() && !change.Kind.isRestore() && !change.Kind.AffectsOnlyDroppedData() ||
		e.repeatsUndoneDrop(change) {
		return
	}
	e.applied[change.ID], e.dot = true, dot
	if err := e.dispatch(change); err != nil {
		e.addConflict(e.newChangeConflict(change, err))
	}
	if change.isLegacyDrop() {
		return
	}
	switch change.Kind {
	case KindCreateTable, KindRenameTable, KindDropTable, KindRestoreTable, KindAddForeignKey, KindModifyColumn:
		e.bindForeignKeys()
		e.widenForeignKeys()
		e.convertReferringColumns()
	case KindAddColumn:
		if change.NewColumn.AutoIncrement { // a second creation can have widened it
			e.widenForeignKeys()
		}
	}
	e.recordWidenedKey(change)
}

func (e *editor) addConflict(conflict Conflict) {
	if !hasConflict(e.conflicts, conflict.ID) {
		e.conflicts = append(e.conflicts, conflict)
	}
}

func getChangeConflictID(change ID) ID { return hashID("change", change) }

func (e *editor) newChangeConflict(change *Change, cause error) Conflict {
	conflict := newConflict(getChangeConflictID(change.ID), e.dot, change.Table, change.Describe(), cause)
	conflict.column = change.Column
	return conflict
}

func newConflict(id ID, origin causal.Dot, table commit.TableID, statement string, cause error) Conflict {
	reason := cause.Error()
	if renamed := (*nameError)(nil); errors.As(cause, &renamed) {
		reason += "; this one is named " + renamed.alternative
	}
	return Conflict{ID: id, Commit: origin, Table: table, Statement: statement, Reason: reason, cause: cause}
}

// dispatch applies as much of a change as it can, and returns the reason for a Conflict, if any.
func (e *editor) dispatch(change *Change) error {
	switch change.Kind {
	case KindDismissConflict:
		e.dismissed[change.Object] = true
		return nil
	case KindSetCredentials:
		e.setCredentials(change)
		return nil
	case KindRecordRevocation:
		e.revocations = append(slices.Clip(e.revocations), appliedChange{change, e.dot})
		return nil
	case KindReserveName:
		e.reserveName(change)
		return nil
	case KindAllowOtherTypes:
		e.allowOtherTypes(change)
		return nil
	case KindCreateDatabase:
		return e.createDatabase(change)
	case KindCreateTable:
		return e.createTable(change)
	case KindAlterDatabase, KindDropDatabase, KindRestoreDatabase, KindCreateObject, KindDropObject:
		return e.changeDatabase(change)
	}
	if e.tables[change.Table] == nil {
		return newError(ErrUnknownTable, "%s", change.TableName)
	}
	table := e.editTable(change.Table)
	switch change.Kind {
	case KindAcceptDrop:
		table.getDropState(change.Column).acceptDrop(change, e.dot)
		return nil
	case KindConfirmDrop, KindEraseDropped:
		return e.confirmDrop(table, change)
	case KindUndoConfirmation:
		e.undoConfirmation(table, change.Object)
		return nil
	case KindRestoreTable, KindRestoreColumn:
		e.reportUnseenConfirmations(table, change)
	}
	if !change.Kind.isDrop() {
		table.changes = append(slices.Clip(table.changes), appliedChange{change, e.dot})
	}
	err := e.changeTable(table, change)
	if err == nil && table.drop != nil && !change.Kind.isDrop() {
		return errTableDropped
	}
	return err
}

// A change to a dropped table or column is kept, and its Conflict closes if that is restored.
var (
	errTableDropped  = newError(ErrConcurrentChange, "the table was dropped")
	errColumnDropped = newError(ErrConcurrentChange, "the column was dropped")
)

// closeConflicts removes the conflicts of a table, or of one of its columns, whose cause has gone.
func (e *editor) closeConflicts(cause error, table commit.TableID, column commit.ColumnID) {
	e.conflicts = slices.DeleteFunc(e.conflicts, func(conflict Conflict) bool {
		return errors.Is(conflict.cause, cause) && conflict.Table == table && (column == 0 || conflict.column == column)
	})
}
