package schema

import (
	"slices"

	"meshdb/internal/model/commit"
)

// A branch that is restored from a backup can have a live object which another copy of it has dropped, and whose creation that copy's merge has
// therefore covered and omitted. The merge of the first change that needs the object creates it.

// RecreateOmittedObjects returns changes, which branch has made since its last merge, after the changes in merged that made each such object which
// they refer to, or for which isWritten is true. A column of zero stands for the table. c is the catalog of the branch's node.
func (c *Catalog) RecreateOmittedObjects(branch *Catalog, changes, merged []Change, isWritten func(commit.TableID, commit.ColumnID) bool) []Change {
	var omitted, needed []Change
	for _, creation := range merged {
		if c.LacksCreatedObject(&creation) && !endsDropped(&creation, merged) && !branch.hasTriggersOn(&creation) {
			omitted = append(omitted, describeWithDependents(&creation, merged))
		}
	}
	var recreated []Change
	for {
		index := slices.IndexFunc(omitted, func(object Change) bool {
			return isWritten(object.Table, object.Column) || slices.ContainsFunc(slices.Concat(recreated, changes), func(change Change) bool { return change.needsContainer(&object) })
		})
		if index < 0 {
			return append(recreated, changes...)
		}
		needed = append(needed, omitted[index])
		omitted = slices.Delete(omitted, index, index+1)
		net := netChanges{target: c.state, branch: branch.state}
		net.addChangesOf(needed, merged)
		recreated = net.changes
	}
}

// hasTriggersOn reports whether creation makes a table that has a trigger in c. The other copy has dropped that too, so the table must not return without it.
func (c *Catalog) hasTriggersOn(creation *Change) bool {
	table := c.Tables[creation.Table]
	return creation.Column == 0 && table != nil && len(c.listTriggerIDs(table)) > 0
}

// LacksCreatedObject reports whether change creates a database, table or column that c has never had.
func (c *Catalog) LacksCreatedObject(change *Change) bool {
	isFound, _ := c.state.findContainer(change)
	return change.createsContainer() && !isFound
}

// endsDropped reports whether changes drop the object of creation, or its table, and do not restore it.
func endsDropped(creation *Change, changes []Change) bool {
	return slices.ContainsFunc([]*Change{creation, {Table: creation.Table, Database: creation.Database}}, func(object *Change) bool {
		last := (&netChanges{changes: changes}).findLastChange(func(change Change) bool { return change.dropsOrRestores(object) })
		return last >= 0 && !changes[last].Kind.isRestore()
	})
}

func (c *Change) dropsOrRestores(object *Change) bool {
	return (c.Kind.isRestore() || c.Kind == KindDropDatabase || c.Kind == KindDropTable || c.Kind == KindDropColumn) && c.hasSameContainer(object)
}

// describeWithDependents returns the object of creation as its drop would name it. A column has the indexes and constraints that changes leave on it.
func describeWithDependents(creation *Change, changes []Change) Change {
	object := Change{Database: creation.Database, Table: creation.Table, Column: creation.Column}
	for _, change := range changes {
		if id := change.getCreatedObject(); id != 0 && object.Column != 0 && change.refersToContainer(&object) {
			object.Dependents = append(object.Dependents, id)
		} else if change.Kind.isDrop() {
			object.Dependents = slices.DeleteFunc(object.Dependents, func(id ID) bool { return id == change.Object || slices.Contains(change.Dependents, id) })
		}
	}
	return object
}

// needsContainer is refersToContainer for a database too.
func (c *Change) needsContainer(object *Change) bool {
	if object.Table == 0 {
		return c.Database == object.Database
	}
	return c.refersToContainer(object)
}

// addChangesOf adds, in their order, the changes in merged that made objects, which are results of describeWithDependents.
func (n *netChanges) addChangesOf(objects, merged []Change) {
	for _, change := range merged {
		switch {
		case slices.ContainsFunc(objects, func(object Change) bool { return change.dropsOrRestores(&object) }) || n.target.applied[change.ID]:
		case slices.ContainsFunc(objects, func(object Change) bool { return change.isVoidedBy(&object) }):
			n.changes = append(n.changes, change)
		case change.NewIndex != nil && slices.ContainsFunc(objects, func(object Change) bool { return slices.Contains(object.Dependents, change.NewIndex.ID) }):
			n.restoreWholeIndex(change)
		}
	}
}
