package schema

import (
	"slices"
	"strings"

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
				slices.ContainsFunc(all, func(change Change) bool { return c.needsObject(branch, &change, &object) })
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

// needsObject reports whether change needs object, a result of describeWithDependents or the creation of a stored object. A table needs its triggers.
func (c *Catalog) needsObject(branch *Catalog, change, object *Change) bool {
	switch {
	case object.NewObject != nil && object.NewObject.Kind == ObjectTrigger:
		table := branch.Tables[change.Table]
		return change.Kind == KindCreateTable && table != nil && slices.Contains(branch.listTriggerIDs(table), object.NewObject.ID)
	case object.NewObject == nil && change.needsContainer(object):
		return true
	case !branch.hasLiveStoredObject(change):
		return false
	case object.Column == 0 && object.Table != 0 && change.TriggerTable == object.Table:
		return true
	}
	missing := c.findMissingReference(branch, object)
	return missing.name != "" && slices.Contains(change.NewObject.listTextReferences(branch.getDatabaseName(change.Database)), textReference{
		missing.kind, strings.ToLower(missing.database), strings.ToLower(missing.name), strings.ToLower(missing.column),
	})
}

// getDatabaseName returns an empty name if c has no live database with id.
func (c *Catalog) getDatabaseName(id ID) string {
	for _, database := range c.Databases {
		if database.ID == id {
			return database.Name
		}
	}
	return ""
}

// findMissingReference returns the names, in their declared case, by which the text of a stored object refers to object on branch.
// It returns none if they mean another object in c.
func (c *Catalog) findMissingReference(branch *Catalog, object *Change) textReference {
	isTaken := func(databaseID ID, kind ObjectKind, name string) bool {
		return slices.ContainsFunc(c.Databases, func(database *Database) bool {
			return database.ID == databaseID && (database.GetObject(kind, name) != nil || kind == ObjectView && database.GetTable(name) != nil)
		})
	}
	table := branch.Tables[object.Table]
	switch {
	case object.NewObject != nil && !isTaken(object.Database, object.NewObject.Kind, object.NewObject.Name):
		return textReference{kind: object.NewObject.Kind, database: branch.getDatabaseName(object.Database), name: object.NewObject.Name}
	case table == nil || table.Drop != nil:
		return textReference{}
	case object.Column == 0 && !isTaken(table.DatabaseID, ObjectView, table.Name):
		return textReference{kind: ObjectView, database: table.DatabaseName, name: table.Name}
	}
	for _, column := range table.Columns {
		if target := c.Tables[table.ID]; column.ID == object.Column && target != nil && target.GetColumn(column.Name) == nil {
			return textReference{ObjectView, table.DatabaseName, table.Name, column.Name}
		}
	}
	return textReference{}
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
