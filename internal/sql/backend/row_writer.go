package backend

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/rowlock"
	"meshdb/internal/storage/store"
)

// maxCascadeDepth is MySQL's limit on nested referential actions.
const maxCascadeDepth = 15

// rowWriter writes rows and, as a cascade.Rows, their cascades. It refuses only the constraint breaks that a write adds, so
// that a row in an open conflict can still be edited.
type rowWriter struct {
	rowLocker
	target            *table // the table that the statement names
	checksForeignKeys bool
	allowsDuplicates  bool
	allowsInvalidRows bool
	path              cascade.Path
	isReplace         bool
}

// writeRow replaces the row before, which is nil for an insert, by after. The caller has locked before.
func (w rowWriter) writeRow(table *schema.Table, before, after []value.Value) error {
	if table.ComputeGeneratedContext(w.ctx, after); w.ctx.Err() != nil {
		return w.ctx.Err()
	}
	if err := w.checkScope(table, before, after); err != nil {
		return err
	}
	hasNewKey := before == nil || !hasSameKey(table, table.Primary, before, after)
	if err := checkValues(w.ctx, table, before, after); w.ctx.Err() != nil || err != nil && !w.allowsInvalidRows {
		return cmp.Or(w.ctx.Err(), err)
	}
	if err := w.checkUniqueness(table, before, after, hasNewKey); err != nil {
		return err
	}
	// A statement that gives an orphan a new key must give it a parent. A cascade takes the conflict along.
	previous := before
	if hasNewKey && w.path.Depth == 0 {
		previous = nil
	}
	if err := w.checkParents(table, previous, after); err != nil {
		return err
	}
	if err := w.lockNewEntries(table, before, after, hasNewKey); err != nil {
		return err
	}
	if before != nil && hasNewKey {
		if err := w.checkMovedReferences(table, before, after); err != nil {
			return err
		}
		if err := w.source.Move(table, table.AppendKey(nil, table.Primary, before), after); err != nil {
			return err
		}
	} else if err := w.source.Put(table, after); err != nil || before == nil {
		return err
	}
	return w.applyReferentialActions(table, before, after)
}

func (w rowWriter) deleteRow(table *schema.Table, before []value.Value) error {
	if err := cmp.Or(w.checkWriteRights(table, before, nil), w.checkOutsideInserts(table, before)); err != nil {
		return err
	}
	if recorded := &w.transaction.Statement.uncheckedTables; !w.checksForeignKeys && len(table.ReferencedBy) > 0 && !table.IsLocal && !slices.Contains(*recorded, table.ID) {
		*recorded = append(*recorded, table.ID)
		if err := w.source.RecordUncheckedDeletion(table.ID); err != nil {
			return err
		}
	}
	w.source.hasDeletedRows = true
	if err := w.source.Delete(table, table.AppendKey(nil, table.Primary, before)); err != nil {
		return err
	}
	return w.applyReferentialActions(table, before, nil)
}

func hasSameKey(table *schema.Table, index *schema.Index, before, after []value.Value) bool {
	isChanged := func(position int) bool { return !bytes.Equal(before[position], after[position]) }
	return !slices.ContainsFunc(index.Positions, isChanged) || bytes.Equal(table.AppendKey(nil, index, before), table.AppendKey(nil, index, after))
}

// checkValues enforces NOT NULL, CHECK and the types of generated columns.
func checkValues(ctx context.Context, table *schema.Table, previous, after []value.Value) error {
	for position, column := range table.Columns {
		if column.NotNull && after[position].IsNull() && (previous == nil || !previous[position].IsNull()) {
			return sql.ErrInsertIntoNonNullableProvidedNull.New(column.Name)
		}
		if after[position].IsNull() && column.FailsToGenerate(after) && (previous == nil || !column.FailsToGenerate(previous)) {
			return newGeneratedValueError(table, column)
		}
	}
	for _, check := range table.Checks {
		if !check.IsSatisfiedContext(ctx, after) && (previous == nil || check.IsSatisfiedContext(ctx, previous)) {
			return sql.ErrCheckConstraintViolated.New(check.Name)
		}
	}
	return nil
}

func (w rowWriter) checkUniqueness(table *schema.Table, before, after []value.Value, hasNewKey bool) error {
	if hasNewKey && !hasHiddenKey(table) {
		key := table.AppendKey(nil, table.Primary, after)
		existing, err := w.source.Get(table, key)
		if existing != nil {
			err = w.waitForEntries(table, table.Primary, key)
		}
		if err != nil || existing != nil {
			return cmp.Or(err, w.reportDuplicate(table, table.Primary, after, existing))
		}
	}
	for _, index := range table.Indexes {
		if !index.Unique || w.allowsDuplicates || hasNull(after, index.Positions) || before != nil && hasSameKey(table, index, before, after) {
			continue
		}
		// One of two holders can be the row itself, under its old primary key.
		entry := table.AppendKey(nil, index, after)
		holders, err := w.readRows(table, index, entry, 2)
		if err == nil && len(holders) > 0 {
			err = w.waitForEntries(table, index, entry, holders...)
		}
		if err != nil {
			return err
		}
		for _, holder := range holders {
			if before == nil || !hasSameKey(table, table.Primary, before, holder) {
				return cmp.Or(w.checkReplaceable(table, index, after), w.reportDuplicate(table, index, after, holder))
			}
		}
	}
	return nil
}

// checkReplaceable keeps REPLACE from deleting a row for a value of index that is in a unique conflict. The statement's author takes
// that value for the key of one entity.
func (w rowWriter) checkReplaceable(table *schema.Table, index *schema.Index, values []value.Value) error {
	if !w.isReplace || !w.source.HasConflicts(table.ID) {
		return nil
	}
	holderCount, err := w.source.CountCommittedRows(table, index, table.AppendKey(nil, index, values))
	if holderCount > 1 {
		return newSharedValueError(table, index, values)
	}
	return err
}

func (w rowWriter) reportDuplicate(table *schema.Table, index *schema.Index, values, existing []value.Value) (err error) {
	var existingRow sql.Row
	if w.path.Depth == 0 && existing != nil {
		existingRow, err = w.target.decodeExistingRow(w.ctx, existing, values)
	}
	return cmp.Or(err, newDuplicateError(table, index, values, existingRow))
}

func hasNull(values []value.Value, positions []int) bool {
	return slices.ContainsFunc(positions, func(position int) bool { return values[position].IsNull() })
}

// FindRows is readRows, after the transactions that change its result have ended.
func (w rowWriter) FindRows(table *schema.Table, index *schema.Index, prefix []byte, limit int) ([][]value.Value, error) {
	found, err := w.readRows(table, index, prefix, limit)
	if err != nil {
		return nil, err
	}
	return found, w.waitForEntries(table, index, prefix, found...)
}

// readRows returns copies of the rows whose entries in index start with prefix: at most limit of them,
// or all if limit is zero.
func (w rowWriter) readRows(table *schema.Table, index *schema.Index, prefix []byte, limit int) (found [][]value.Value, _ error) {
	rows, err := w.source.ScanBetweenWrites(table, index, store.GetPrefixRange(prefix))
	if err != nil {
		return nil, err
	}
	for (limit == 0 || len(found) < limit) && rows.Next() {
		values := slices.Clone(rows.GetValues())
		for position := range values {
			values[position] = slices.Clone(values[position])
		}
		found = append(found, values)
	}
	return found, rows.Close()
}

func (w rowWriter) hasParent(key *schema.ForeignKey, reference []byte) (bool, error) {
	if key.Parent == nil {
		return false, nil
	}
	var parents [][]value.Value
	var parent []value.Value
	var err error
	if cascade.RefersToPrimaryKey(key) {
		parent, err = w.source.Get(key.Parent, reference)
	} else {
		parents, err = w.readRows(key.Parent, key.ParentIndex, reference, 1)
	}
	if err != nil {
		return false, err
	}
	return parent != nil || len(parents) > 0, w.lockParent(key, reference, parents)
}

func (w rowWriter) checkParents(table *schema.Table, previous, after []value.Value) error {
	if !w.checksForeignKeys {
		return nil
	}
	for _, key := range table.ForeignKeys {
		reference := cascade.EncodeReference(key, after)
		if reference == "" || reference == cascade.EncodeReference(key, previous) ||
			key.Parent == table && reference == cascade.EncodeReferenced(key, after) {
			continue
		}
		if exists, err := w.hasParent(key, []byte(reference)); err != nil {
			return err
		} else if !exists {
			return w.reportAbsentParent(key, after)
		}
	}
	return nil
}

// checkMovedReferences refuses a new primary key for a row that keeps a reference whose value has passed to another parent.
func (w rowWriter) checkMovedReferences(table *schema.Table, before, after []value.Value) error {
	for _, key := range table.ForeignKeys {
		if reference := cascade.EncodeReference(key, after); !w.checksForeignKeys || reference == "" || reference != cascade.EncodeReference(key, before) {
			continue
		}
		if hasLostParent, err := cascade.HasLostParent(w.source.Transaction, key, before); err != nil || hasLostParent {
			return cmp.Or(err, newLostParentError(key, before))
		}
	}
	return nil
}

// applyReferentialActions handles the children of a row that has changed from before to after, which
// is nil if the row was deleted.
func (w rowWriter) applyReferentialActions(table *schema.Table, before, after []value.Value) error {
	if !w.checksForeignKeys {
		return nil
	}
	if err := w.lockRemovedReferences(table, before, after); err != nil {
		return err
	}
	if err := cascade.Apply(w, table, before, after, w.path); err != nil {
		return err
	}
	return cascade.ApplySpelling(w, table, before, after, w.path)
}

func (w rowWriter) GetRow(table *schema.Table, key []byte) ([]value.Value, error) {
	return w.source.Get(table, key)
}

func (w rowWriter) ChangeChild(table *schema.Table, before, after []value.Value, path cascade.Path) error {
	if err := w.lockRow(table, table.AppendKey(nil, table.Primary, before), rowlock.Exclusive); err != nil {
		return err
	}
	switch w.path = path; {
	case path.Depth >= maxCascadeDepth:
		return sql.ErrForeignKeyDepthLimit.New()
	case after == nil:
		return w.deleteRow(table, before)
	}
	return w.writeRow(table, before, after)
}

func (w rowWriter) GetCommittedRows() cascade.CommittedRows { return w.source.Transaction }

// RefuseChange quotes the referenced value only to an account that can read it: a view or a cascade can reach a parent that it cannot.
func (w rowWriter) RefuseChange(key *schema.ForeignKey, parent []value.Value, isShared bool) error {
	referenced := "[key requires SELECT]"
	if w.ctx.Session.(Session).CanSelect(w.ctx, joinDatabaseName(key.Parent.DatabaseName, w.source.branchName), key.Parent.Name) {
		referenced = "[" + formatValues(parent, key.ParentIndex.Positions[:key.ColumnCount]) + "]"
	}
	if isShared {
		return newSharedParentError(key, referenced)
	}
	return sql.ErrForeignKeyParentViolation.New(key.Name, key.Child.Name, key.ParentTable, referenced)
}
