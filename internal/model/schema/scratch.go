package schema

import (
	"slices"

	"meshdb/internal/model/commit"
)

// A scratch object is a table or column that a branch creates and drops between two merges. A merge omits it, because
// its drop would apply to the equal object of any other node. If the branch undoes the drop later, that merge creates the object.

func (c *Change) createsContainer() bool {
	return c.Kind == KindCreateDatabase || c.Kind == KindCreateTable || c.Kind == KindAddColumn
}

// isVoidedBy reports whether c changes the object of drop, or creates an index or constraint that goes with that column.
func (c *Change) isVoidedBy(drop *Change) bool {
	if drop.Column == 0 {
		return c.Table == drop.Table && (drop.Table != 0 || c.Database == drop.Database)
	}
	isDependent := slices.Contains(drop.Dependents, c.getCreatedObject()) && (c.NewIndex == nil || len(c.NewIndex.Columns) == 1)
	return c.hasSameContainer(drop) || isDependent
}

// omitScratchObjects removes the objects that the target lacks, and that the changes create and drop.
func (n *netChanges) omitScratchObjects() {
	for index := 0; index < len(n.changes); index++ {
		if kind := n.changes[index].Kind; (kind == KindDropTable || kind == KindDropColumn) && n.omitScratchObject(index) {
			index = -1 // an earlier object can have stayed only for this one
		}
	}
}

// omitScratchObject replaces the drop at index and the changes to its object by reservations, unless another change refers to that.
func (n *netChanges) omitScratchObject(index int) bool {
	drop := n.changes[index]
	isCreation := func(change Change) bool { return change.createsContainer() && change.hasSameContainer(&drop) }
	if isFound, _ := n.target.findContainer(&drop); isFound || !slices.ContainsFunc(n.changes[:index], isCreation) {
		return false
	}
	var omitted, remaining []Change
	for position, change := range n.detachScratchColumn(index) {
		if position <= index && change.isVoidedBy(&drop) {
			omitted = append(omitted, change)
			if reserving, hasName := change.newReservation(&drop); hasName && !drop.isInverse {
				remaining = append(remaining, reserving)
			}
		} else {
			remaining = append(remaining, change)
		}
	}
	for _, change := range remaining {
		if change.refersToContainer(&drop) ||
			change.Object != 0 && slices.ContainsFunc(omitted, func(creation Change) bool { return creation.getCreatedObject() == change.Object }) {
			return false
		}
	}
	n.changes = remaining
	return true
}

// refersToContainer reports whether c names the column, or else the table, of other.
func (c *Change) refersToContainer(other *Change) bool {
	var keys []ForeignKeyDefinition
	if c.NewTable != nil {
		keys = c.NewTable.ForeignKeys
	} else if c.NewForeignKey != nil {
		keys = []ForeignKeyDefinition{*c.NewForeignKey}
	}
	if other.Column == 0 {
		return c.Table == other.Table || c.Drops(other.Table, 0) || slices.ContainsFunc(keys, func(key ForeignKeyDefinition) bool { return key.ParentID == other.Table })
	}
	// The ID of an added column hashes that of its table.
	ids := []commit.ColumnID{c.Column, c.Order.After.ID}
	for _, key := range keys {
		ids = slices.Concat(ids, getColumnIDs(key.Columns), getColumnIDs(key.ParentColumns))
	}
	switch {
	case c.NewIndex != nil:
		ids = append(ids, getColumnIDs(c.NewIndex.Columns)...)
	case c.NewCheck != nil:
		ids = append(ids, c.NewCheck.Expression.Columns...)
	case c.NewColumn != nil:
		for _, expression := range c.NewColumn.getExpressions() {
			ids = append(ids, expression.Columns...)
		}
	}
	return slices.Contains(ids, other.Column)
}

// RecreateScratchObjects returns changes, which branch has made since its last merge, with each restore of an object that a merge
// omitted replaced by the changes that made the object. merged holds the branch's earlier changes, and c is the catalog of its node.
func (c *Catalog) RecreateScratchObjects(branch *Catalog, changes, merged []Change) []Change {
	net := netChanges{target: c.state, branch: branch.state}
	for _, change := range changes {
		if !change.Kind.isRestore() || !net.recreateObject(&change, merged) {
			net.changes = append(net.changes, change)
		}
	}
	return net.changes
}

// recreateObject adds the changes in merged that made the object of restore. It returns false if no merge has omitted them.
func (n *netChanges) recreateObject(restore *Change, merged []Change) bool {
	isCreation := func(change Change) bool { return change.createsContainer() && change.hasSameContainer(restore) }
	isDrop := func(change Change) bool {
		return (change.Kind == KindDropTable || change.Kind == KindDropColumn) && change.hasSameContainer(restore)
	}
	earlier := netChanges{changes: merged}
	creationIndex, dropIndex := earlier.findLastChange(isCreation), earlier.findLastChange(isDrop)
	if creationIndex < 0 || dropIndex < creationIndex || slices.ContainsFunc(n.changes, isCreation) || slices.ContainsFunc(n.changes, isDrop) {
		return false
	}
	drop := &merged[dropIndex]
	if isFound, isLive := n.target.findContainer(restore); isFound && (!isLive || n.target.applied[drop.ID]) {
		return false
	}
	for _, change := range merged[creationIndex:dropIndex] {
		if change.isVoidedBy(drop) && !isDrop(change) && (change.Kind != restore.Kind || !change.hasSameContainer(restore)) {
			n.changes = append(n.changes, change)
		} else if change.NewIndex != nil && slices.Contains(drop.Dependents, change.NewIndex.ID) {
			n.restoreWholeIndex(change)
		}
	}
	return true
}

// SharesDrop reports whether c has applied one of the drops in branch of a table, or of its column unless that is zero. It has none
// of a scratch object.
func (c *Catalog) SharesDrop(branch *Catalog, table commit.TableID, column commit.ColumnID) bool {
	return slices.ContainsFunc(branch.records, func(record Record) bool {
		return slices.ContainsFunc(record.Changes, func(change Change) bool { return change.Drops(table, column) && c.state.applied[change.ID] })
	})
}

// Drops reports whether c drops column of table or, if column is zero, table itself.
func (c *Change) Drops(table commit.TableID, column commit.ColumnID) bool {
	_, isAffected := c.Seen[table]
	return isAffected && c.Column == column
}
