package backend

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/schema"
	"meshdb/internal/store"
	"meshdb/internal/value"
)

// maxCascadeDepth is MySQL's limit on nested referential actions.
const maxCascadeDepth = 15

// rowWriter writes rows and their cascades. It refuses only the constraint breaks that a write adds, so
// that a row in an open conflict can still be edited.
type rowWriter struct {
	source            *source
	target            *table // the table that the statement names
	checksForeignKeys bool
	allowsDuplicates  bool
	depth             int
	// updatedKeys lists the foreign keys whose cascades led to this writer.
	updatedKeys []*schema.ForeignKey
}

// writeRow replaces the row before, which is nil for an insert, by after.
func (w rowWriter) writeRow(table *schema.Table, before, after []value.Value) error {
	table.ComputeGenerated(after)
	// Conflicts belong to a key. Under another key the row is new, and must satisfy everything.
	previous := before
	if before != nil && !hasSameKey(table, table.Primary, before, after) {
		previous = nil
	}
	if err := checkValues(table, previous, after); err != nil {
		return err
	}
	if err := w.checkUniqueness(table, before, previous, after); err != nil {
		return err
	}
	if err := w.checkParents(table, previous, after); err != nil {
		return err
	}
	if before != nil && previous == nil {
		if err := w.source.Move(table, table.AppendKey(nil, table.Primary, before), after); err != nil {
			return err
		}
	} else if err := w.source.Put(table, after); err != nil || before == nil {
		return err
	}
	return w.applyReferentialActions(table, before, after)
}

func (w rowWriter) deleteRow(table *schema.Table, before []value.Value) error {
	if err := w.source.Delete(table, table.AppendKey(nil, table.Primary, before)); err != nil {
		return err
	}
	return w.applyReferentialActions(table, before, nil)
}

func hasSameKey(table *schema.Table, index *schema.Index, before, after []value.Value) bool {
	isChanged := func(position int) bool { return !bytes.Equal(before[position], after[position]) }
	return !slices.ContainsFunc(index.Positions, isChanged) || bytes.Equal(table.AppendKey(nil, index, before), table.AppendKey(nil, index, after))
}

// checkValues enforces NOT NULL and CHECK.
func checkValues(table *schema.Table, previous, after []value.Value) error {
	for position, column := range table.Columns {
		if column.NotNull && after[position].IsNull() && (previous == nil || !previous[position].IsNull()) {
			return sql.ErrInsertIntoNonNullableProvidedNull.New(column.Name)
		}
	}
	for _, check := range table.Checks {
		if !check.IsSatisfied(after) && (previous == nil || check.IsSatisfied(previous)) {
			return sql.ErrCheckConstraintViolated.New(check.Name)
		}
	}
	return nil
}

func (w rowWriter) checkUniqueness(table *schema.Table, before, previous, after []value.Value) error {
	if previous == nil && !hasHiddenKey(table) {
		existing, err := w.source.Get(table, table.AppendKey(nil, table.Primary, after))
		if err != nil || existing != nil {
			return cmp.Or(err, w.reportDuplicate(table, table.Primary, after, existing))
		}
	}
	for _, index := range table.Indexes {
		if !index.Unique || w.allowsDuplicates || hasNull(after, index.Positions) || previous != nil && hasSameKey(table, index, previous, after) {
			continue
		}
		// One of two holders can be the row itself, under its old primary key.
		holders, err := w.findRows(table, index, table.AppendKey(nil, index, after), 2)
		if err != nil {
			return err
		}
		for _, holder := range holders {
			if before == nil || !hasSameKey(table, table.Primary, before, holder) {
				return w.reportDuplicate(table, index, after, holder)
			}
		}
	}
	return nil
}

func (w rowWriter) reportDuplicate(table *schema.Table, index *schema.Index, values, existing []value.Value) (err error) {
	var existingRow sql.Row
	if w.depth == 0 && existing != nil {
		existingRow, err = w.target.decodeRow(existing)
	}
	return cmp.Or(err, newDuplicateError(table, index, values, existingRow))
}

func hasNull(values []value.Value, positions []int) bool {
	return slices.ContainsFunc(positions, func(position int) bool { return values[position].IsNull() })
}

// findRows returns copies of the rows whose entries in index start with prefix: at most limit of them,
// or all if limit is zero.
func (w rowWriter) findRows(table *schema.Table, index *schema.Index, prefix []byte, limit int) (found [][]value.Value, _ error) {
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

// getReference returns the key components that a row has in the columns of a foreign key, on the side
// of table and index. It returns nil if there is no row or a column is NULL.
func getReference(key *schema.ForeignKey, table *schema.Table, index *schema.Index, values []value.Value) (reference []byte) {
	positions := index.Positions[:key.ColumnCount]
	if values == nil || hasNull(values, positions) {
		return nil
	}
	for _, position := range positions {
		reference = table.Columns[position].Type.AppendKey(reference, values[position])
	}
	return reference
}

func (w rowWriter) hasParent(key *schema.ForeignKey, reference []byte) (bool, error) {
	if key.Parent == nil {
		return false, nil
	}
	if key.ParentIndex == key.Parent.Primary && key.ColumnCount == len(key.ParentIndex.Positions) {
		parent, err := w.source.Get(key.Parent, reference)
		return parent != nil, err
	}
	parents, err := w.findRows(key.Parent, key.ParentIndex, reference, 1)
	return len(parents) > 0, err
}

func (w rowWriter) checkParents(table *schema.Table, previous, after []value.Value) error {
	if !w.checksForeignKeys {
		return nil
	}
	for _, key := range table.ForeignKeys {
		reference := getReference(key, table, key.ChildIndex, after)
		if reference == nil || bytes.Equal(reference, getReference(key, table, key.ChildIndex, previous)) ||
			key.Parent == table && bytes.Equal(reference, getReference(key, table, key.ParentIndex, after)) {
			continue
		}
		if exists, err := w.hasParent(key, reference); err != nil {
			return err
		} else if !exists {
			return newMissingParentError(key, after)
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
	for _, key := range table.ReferencedBy {
		if after != nil && hasSameKey(table, key.ParentIndex, before, after) {
			continue
		}
		reference := getReference(key, table, key.ParentIndex, before)
		if reference == nil || bytes.Equal(reference, getReference(key, table, key.ParentIndex, after)) {
			continue
		}
		if err := w.applyReferentialAction(key, reference, before, after); err != nil {
			return err
		}
	}
	return nil
}

func (w rowWriter) applyReferentialAction(key *schema.ForeignKey, reference []byte, before, after []value.Value) error {
	// Under an open unique conflict another row can hold the same value. The children are then still
	// its own, and removing a duplicate must not cascade to them.
	if key.ParentIndex != key.Parent.Primary && key.ParentIndex.Unique && key.ColumnCount == len(key.ParentIndex.Positions) {
		if exists, err := w.hasParent(key, reference); err != nil || exists {
			return err
		}
	}
	action := sql.ForeignKeyReferentialAction(key.OnUpdate)
	if after == nil {
		action = sql.ForeignKeyReferentialAction(key.OnDelete)
	}
	isRestricted := action != sql.ForeignKeyReferentialAction_Cascade && action != sql.ForeignKeyReferentialAction_SetNull ||
		after != nil && (key.Child == key.Parent || slices.Contains(w.updatedKeys, key)) // MySQL's rule against cycles
	limit := 0
	if isRestricted {
		limit = 1
	}
	children, err := w.findRows(key.Child, key.ChildIndex, reference, limit)
	switch {
	case len(children) == 0 || err != nil:
		return err
	case isRestricted:
		return sql.ErrForeignKeyParentViolation.New(key.Name, key.Child.Name, key.ParentTable,
			"["+formatValues(before, key.ParentIndex.Positions[:key.ColumnCount])+"]")
	case w.depth+1 >= maxCascadeDepth:
		return sql.ErrForeignKeyDepthLimit.New()
	}
	w.depth++
	if after != nil {
		w.updatedKeys = append(slices.Clip(w.updatedKeys), key)
	}
	for i, child := range children {
		if i > 0 && len(key.Child.ReferencedBy) > 0 { // the cascade from an earlier child may have changed or deleted this one
			child, err = w.source.Get(key.Child, key.Child.AppendKey(nil, key.Child.Primary, child))
		}
		if err == nil && child != nil {
			err = w.cascade(key, action, child, after)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w rowWriter) cascade(key *schema.ForeignKey, action sql.ForeignKeyReferentialAction, child, parent []value.Value) error {
	if action == sql.ForeignKeyReferentialAction_Cascade && parent == nil {
		return w.deleteRow(key.Child, child)
	}
	updated := slices.Clone(child)
	for ordinal, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		updated[position] = value.Null
		if action == sql.ForeignKeyReferentialAction_Cascade {
			var fits bool
			if updated[position], fits = key.Child.Columns[position].Type.Coerce(parent[key.ParentIndex.Positions[ordinal]]); !fits {
				return newMissingParentError(key, child)
			}
		}
	}
	return w.writeRow(key.Child, child, updated)
}
