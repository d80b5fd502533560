package cascade

import (
	"bytes"
	"slices"
	"strings"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Rows is the shown rows, with the changes made so far. ChangeChild continues a cascade by calling Apply.
type Rows interface {
	// FindRows returns at most limit rows, or all if that is zero, whose entries in index start with prefix.
	FindRows(table *schema.Table, index *schema.Index, prefix []byte, limit int) ([][]value.Value, error)
	// GetRow returns the row at key, or nil.
	GetRow(table *schema.Table, key []byte) ([]value.Value, error)
	// ChangeChild replaces the row before by after, or deletes it if after is nil. path leads to that row.
	ChangeChild(table *schema.Table, before, after []value.Value, path Path) error
	// RefuseChange is called if the change of parent leaves a row that refers to it by key. isShared is true if
	// another row has the same UNIQUE value.
	RefuseChange(key *schema.ForeignKey, parent []value.Value, isShared bool) error
	GetCommittedRows() CommittedRows
}

// Path is the foreign keys by which a cascade reached a row. It is zero for the row at which it starts.
type Path struct {
	Depth       int
	updatedKeys []*schema.ForeignKey
}

// Apply runs the referential actions of a row of table that has changed from before to after, which is nil if the
// row was deleted.
func Apply[R Rows](rows R, table *schema.Table, before, after []value.Value, path Path) error {
	isChanged := func(position int) bool { return after == nil || !bytes.Equal(before[position], after[position]) }
	for _, key := range table.ReferencedBy {
		if !slices.ContainsFunc(key.ParentIndex.Positions[:key.ColumnCount], isChanged) {
			continue
		}
		if reference := EncodeReferenced(key, before); reference != "" && reference != EncodeReferenced(key, after) {
			if err := applyAction(rows, key, []byte(reference), before, after, path); err != nil {
				return err
			}
		}
	}
	return nil
}

func applyAction(rows Rows, key *schema.ForeignKey, reference []byte, before, after []value.Value, path Path) (err error) {
	// Under an open unique conflict other rows can hold the same value. Deleting a duplicate leaves its children, in conflicts or to a resolution.
	var holders [][]value.Value
	if key.RefersToUniqueIndex() {
		if holders, err = rows.FindRows(key.Parent, key.ParentIndex, reference, maxComparedHolderCount); err != nil || len(holders) > 0 && after == nil {
			return err
		}
	}
	action := strings.ToUpper(key.OnDelete)
	if after != nil {
		action = strings.ToUpper(key.OnUpdate)
	}
	if action != actionCascade && action != actionSetNull ||
		after != nil && (key.Child == key.Parent || slices.Contains(path.updatedKeys, key)) { // MySQL's rule against cycles
		if found, err := hasDependentChild(rows, key, reference, after, holders); err != nil || !found {
			return err
		}
		return rows.RefuseChange(key, before, len(holders) > 0)
	}
	if path.Depth++; after != nil {
		path.updatedKeys = append(slices.Clip(path.updatedKeys), key)
	}
	return visitChildren(rows, key, reference, func(child []value.Value) error {
		if isDependent, err := isDependentChild(rows.GetCommittedRows(), key, child, after, holders); err != nil || !isDependent {
			return err
		}
		changed, fits := computeChild(key, action, child, after)
		if !fits {
			return rows.RefuseChange(key, before, len(holders) > 0)
		}
		return rows.ChangeChild(key.Child, child, changed, path)
	})
}

// maxComparedHolderCount keeps linear the renumbering of many rows that share one value.
const maxComparedHolderCount = 4

// isDependentChild reports whether child belongs to parent, which has left a value, and to none of the value's other holders.
func isDependentChild(committed CommittedRows, key *schema.ForeignKey, child, parent []value.Value, holders [][]value.Value) (bool, error) {
	if len(holders) == 0 {
		hasLostParent, err := HasLostParent(committed, key, child)
		return !hasLostParent, err
	}
	if keepsParent, err := belongsToAny(committed, key, child, holders...); err != nil || keepsParent {
		return false, err
	}
	return belongsToAny(committed, key, child, parent)
}

func hasDependentChild(rows Rows, key *schema.ForeignKey, reference []byte, parent []value.Value, holders [][]value.Value) (found bool, _ error) {
	for _, limit := range []int{1, 0} { // without an open conflict, the first child decides
		children, err := rows.FindRows(key.Child, key.ChildIndex, reference, limit)
		for index := 0; index < len(children) && err == nil && !found; index++ {
			found, err = isDependentChild(rows.GetCommittedRows(), key, children[index], parent, holders)
		}
		if err != nil || found || len(children) == 0 {
			return found, err
		}
	}
	return false, nil
}

const (
	actionCascade = "CASCADE"
	actionSetNull = "SET NULL"
)

func visitChildren(rows Rows, key *schema.ForeignKey, reference []byte, visit func(child []value.Value) error) error {
	children, err := rows.FindRows(key.Child, key.ChildIndex, reference, 0)
	for index := 0; index < len(children) && err == nil; index++ {
		child := children[index]
		if index > 0 && len(key.Child.ReferencedBy) > 0 { // the cascade from an earlier child may have changed or deleted this one
			child, err = rows.GetRow(key.Child, key.Child.AppendKey(nil, key.Child.Primary, child))
		}
		if err == nil && child != nil {
			err = visit(child)
		}
	}
	return err
}

// computeChild returns child after action, or nil if that deletes it. It returns false if a value of parent does not
// fit the child's column.
func computeChild(key *schema.ForeignKey, action string, child, parent []value.Value) (changed []value.Value, fits bool) {
	if action == actionCascade && parent == nil {
		return nil, true
	}
	changed = slices.Clone(child)
	for ordinal, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if changed[position] = value.Null; action == actionCascade {
			if changed[position], fits = key.Child.Columns[position].Type.Coerce(parent[key.ParentIndex.Positions[ordinal]]); !fits {
				return nil, false
			}
		}
	}
	return changed, true
}
