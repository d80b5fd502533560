package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// A commit names the parents of its children as of the transaction's last snapshot, and its cascades ran in earlier ones. So the snapshot moves only if
// no written child gets another parent, and no removed parent gets another child.

// referenceCheck validates one foreign key for a move from the transaction's snapshot to latest.
type referenceCheck struct {
	*Transaction
	ctx    context.Context
	latest *View
	key    *schema.ForeignKey
	// changedKeys has the row keys that differ between the two. It is nil if they are unknown.
	changedKeys map[commit.TableID][][]byte
}

// validateReferences fails with ErrSerialization if latest changes the meaning of the transaction's writes to table.
func (t *Transaction) validateReferences(ctx context.Context, latest *View, table *schema.Table, changedKeys map[commit.TableID][][]byte) (err error) {
	for _, key := range table.ForeignKeys {
		if key.Parent != nil && err == nil {
			err = referenceCheck{t, ctx, latest, key, changedKeys}.validateParents()
		}
	}
	for _, key := range table.ReferencedBy {
		if err == nil {
			err = referenceCheck{t, ctx, latest, key, changedKeys}.validateChildren()
		}
	}
	return err
}

func (c referenceCheck) validateParents() error {
	if !hasSameLayout(c.key.Parent, c.latest.GetCatalog().Tables[c.key.Parent.ID]) {
		return ErrSerialization
	} else if c.changedKeys != nil {
		return c.visitChangedRows(c.view, c.key.Parent, func(parent []value.Value) error { return c.validateParent(cascade.EncodeReferenced(c.key, parent)) })
	}
	for rowKey, written := range c.pending.writes.Iterate(kv.GetRowSpace(c.key.Child.ID)) {
		child, err := c.view.decodeWrittenRow(nil, c.key.Child, rowKey, written)
		if err = cmp.Or(err, c.ctx.Err(), c.validateParent(cascade.EncodeReference(c.key, child))); err != nil {
			return err
		}
	}
	return nil
}

// validateParent fails if the row with reference has been replaced or removed, and a written child refers to it.
func (c referenceCheck) validateParent(reference string) error {
	if reference == "" {
		return nil
	}
	before, beforeErr := c.view.ListParents(c.key, []byte(reference))
	after, afterErr := c.latest.ListParents(c.key, []byte(reference))
	if err := cmp.Or(beforeErr, afterErr); err != nil || len(before) == 0 || slices.Equal(before, after) {
		return err
	}
	children, err := c.ScanBetweenWrites(c.key.Child, c.key.ChildIndex, GetPrefixRange([]byte(reference)))
	if err != nil {
		return err
	}
	for err == nil && children.Next() {
		if c.HasWritten(c.key.Child, children.GetKey()) {
			err = ErrSerialization
		}
	}
	return errors.Join(err, children.Close())
}

func (c referenceCheck) validateChildren() error {
	if !hasSameLayout(c.key.Child, c.latest.GetCatalog().Tables[c.key.Child.ID]) {
		return ErrSerialization
	} else if c.changedKeys != nil {
		return c.visitChangedRows(c.latest, c.key.Child, func(child []value.Value) error { return c.validateChildrenOf(cascade.EncodeReference(c.key, child)) })
	}
	for rowKey := range c.pending.writes.Iterate(kv.GetRowSpace(c.key.Parent.ID)) {
		parent, err := c.readValues(c.key.Parent, rowKey)
		if err = cmp.Or(err, c.ctx.Err(), c.validateChildrenOf(cascade.EncodeReferenced(c.key, parent))); err != nil {
			return err
		}
	}
	return nil
}

// validateChildrenOf fails if the transaction has taken reference from its row, and latest has a child of that row which the snapshot lacks.
func (c referenceCheck) validateChildrenOf(reference string) error {
	if reference == "" {
		return nil
	}
	isRemoved := false
	err := c.view.FindRows(c.key.Parent, c.key.ParentIndex, []byte(reference), func(rowKey []byte) error {
		if !c.HasWritten(c.key.Parent, rowKey) {
			return nil
		}
		parent, err := c.Get(c.key.Parent, rowKey)
		isRemoved = isRemoved || c.pending.intents.get(c.key.Parent.ID, rowKey).isRemoved || cascade.EncodeReferenced(c.key, parent) != reference
		return err
	})
	if err != nil || !isRemoved {
		return err
	}
	return c.latest.FindRows(c.key.Child, c.key.ChildIndex, []byte(reference), func(rowKey []byte) error {
		child, err := c.readValues(c.key.Child, rowKey)
		if err == nil && cascade.EncodeReference(c.key, child) != reference {
			return ErrSerialization
		}
		return err
	})
}

// visitChangedRows passes to visit what view shows at each of table's changedKeys, which is nil for no row.
func (c referenceCheck) visitChangedRows(view *View, table *schema.Table, visit func([]value.Value) error) (err error) {
	if len(c.changedKeys[table.ID]) == 0 {
		return nil
	}
	rows := c.newIterator(view, table, table.Primary, nil)
	defer func() { err = errors.Join(err, rows.Close()) }()
	for _, rowKey := range c.changedKeys[table.ID] {
		values, err := rows.Get(rowKey)
		if err = cmp.Or(err, visit(values)); err != nil {
			return err
		}
	}
	return nil
}
