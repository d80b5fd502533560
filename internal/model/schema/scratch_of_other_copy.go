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
	var neededIDs []ID
	for _, creation := range merged {
		if c.LacksCreatedObject(&creation) && !endsDropped(&creation, merged) {
			omitted = append(omitted, describeWithDependents(&creation, merged))
		} else if c.lacksStoredObject(&creation) && branch.hasLiveStoredObject(&creation) {
			omitted = append(omitted, creation)
		}
	}
	var recreated []Change
	for {
		all, previousCount := slices.Concat(recreated, changes), len(omitted)
		omitted = slices.DeleteFunc(omitted, func(object Change) bool {
			isNeeded := object.NewObject == nil && isWritten(object.Table, object.Column) ||
				slices.ContainsFunc(all, func(change Change) bool { return branch.needsObject(&change, &object) })
			if isNeeded && object.NewObject != nil {
				neededIDs = append(neededIDs, object.NewObject.ID)
			} else if isNeeded {
				needed = append(needed, object)
			}
			return isNeeded
		})
		if len(omitted) == previousCount {
			return all
		}
		net := netChanges{target: c.state, branch: branch.state}
		net.addChangesOf(needed, neededIDs, merged)
		recreated = net.changes
	}
}

// lacksStoredObject reports whether change creates a view, trigger or routine that c has never had.
func (c *Catalog) lacksStoredObject(change *Change) bool {
	return change.NewObject != nil && findMember(c.state.databases[change.Database].objects, change.NewObject.ID) == nil
}

// hasLiveStoredObject reports whether change creates a view, trigger or routine that c has, and has not dropped.
func (c *Catalog) hasLiveStoredObject(change *Change) bool {
	return change.NewObject != nil && !c.lacksStoredObject(change) && !findMember(c.state.databases[change.Database].objects, change.NewObject.ID).isDropped
}

// needsObject reports whether change, which c has made, needs object, a result of describeWithDependents or the creation of a stored object.
// A table and its triggers need each other. A name in the text of a stored object is no reference: it can mean an alias or a temporary table.
func (c *Catalog) needsObject(change, object *Change) bool {
	if object.NewObject != nil {
		table := c.Tables[change.Table]
		return change.Kind == KindCreateTable && table != nil && slices.Contains(c.listTriggerIDs(table), object.NewObject.ID)
	}
	return change.needsContainer(object) || c.hasLiveStoredObject(change) && object.Column == 0 && object.Table != 0 && change.TriggerTable == object.Table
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

// addChangesOf adds, in their order, the changes in merged that made objects, which are results of describeWithDependents, and the stored objects storedIDs.
func (n *netChanges) addChangesOf(objects []Change, storedIDs []ID, merged []Change) {
	for _, change := range merged {
		switch {
		case slices.ContainsFunc(objects, func(object Change) bool { return change.dropsOrRestores(&object) }) || n.target.applied[change.ID]:
		case slices.ContainsFunc(objects, func(object Change) bool { return change.isVoidedBy(&object) }) || change.NewObject != nil && slices.Contains(storedIDs, change.NewObject.ID):
			n.changes = append(n.changes, change)
		case change.NewIndex != nil && slices.ContainsFunc(objects, func(object Change) bool { return slices.Contains(object.Dependents, change.NewIndex.ID) }):
			n.restoreWholeIndex(change)
		}
	}
}
