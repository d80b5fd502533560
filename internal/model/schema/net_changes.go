package schema

import (
	"maps"
	"reflect"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// The same statement has the same IDs on a branch and on its node. Replaying a change together with its opposite would
// therefore undo the node's own statement, although the pair leaves the branch as it was.

// OmitUndoneChanges returns changes, which branch has made since its last merge, without the ones that cancel out. c is
// the catalog that they are merged into. A pair stays if other changes or the branch's rows depend on it.
func (c *Catalog) OmitUndoneChanges(branch *Catalog, changes []Change) []Change {
	net := netChanges{target: c.state, branch: branch.state}
	for _, change := range changes {
		net.followEarlierReductions(&change)
		net.addChange(change)
	}
	net.omitScratchObjects()
	return net.changes
}

type netChanges struct {
	target, branch *state
	changes        []Change
}

func (n *netChanges) addChange(change Change) {
	var isOmitted bool
	switch change.Kind {
	case KindDropIndex, KindDropForeignKey, KindDropCheck, KindDropObject:
		n.followOmittedRecreation(&change)
		isOmitted = n.omitMemberCreation(&change) || n.isUnknownMember(&change)
	case KindRenameIndex:
		n.followOmittedRecreation(&change)
		isOmitted = n.omitAlterations(&change) || n.isUnknownMember(&change)
	case KindCreateIndex, KindAddForeignKey, KindAddCheck, KindCreateObject:
		isOmitted = n.omitMemberDrop(&change) || n.recreatesDroppedMember(&change)
	case KindDropDatabase, KindDropTable, KindDropColumn:
		isOmitted = n.omitCreation(&change)
	case KindRestoreDatabase, KindRestoreTable, KindRestoreColumn:
		isOmitted = n.omitDrop(&change)
	case KindAlterDatabase, KindRenameTable, KindAlterTable, KindModifyColumn:
		isOmitted = n.omitAlterations(&change)
	}
	if !isOmitted {
		n.changes = append(n.changes, change)
	}
}

// findLastChange returns the index of the last change for which isSelected is true, or -1.
func (n *netChanges) findLastChange(isSelected func(Change) bool) int {
	index := len(n.changes) - 1
	for index >= 0 && !isSelected(n.changes[index]) {
		index--
	}
	return index
}

// removeChanges removes the change at start, and the later ones for which isSelected is true.
func (n *netChanges) removeChanges(start int, isSelected func(Change) bool) {
	n.changes = slices.Concat(n.changes[:start], slices.DeleteFunc(n.changes[start+1:], isSelected))
}

// hasSameContainer reports whether c and other are about the same column, or else table, or else database.
func (c *Change) hasSameContainer(other *Change) bool {
	return c.Table == other.Table && c.Column == other.Column && (c.Table != 0 || c.Database == other.Database)
}

// findContainer reports whether the column, or else table, or else database of change exists, and whether it is live.
func (s *state) findContainer(change *Change) (isFound, isLive bool) {
	if change.Table == 0 {
		database, isFound := s.databases[change.Database]
		return isFound, isFound && !database.isDropped
	}
	table := s.tables[change.Table]
	isFound = table != nil && (change.Column == 0 || table.findColumn(change.Column) != nil)
	return isFound, isFound && table.getDropState(change.Column).drop == nil
}

// mayNeedName reports whether a change after index can need a name that the change at index has freed.
func (n *netChanges) mayNeedName(index int) bool {
	freeing := &n.changes[index]
	return slices.ContainsFunc(n.changes[index+1:], func(later Change) bool {
		if later.Kind.isDrop() || later.Kind == freeing.Kind && later.hasSameContainer(freeing) && later.Object == freeing.Object {
			return false
		} else if freeing.Column != 0 || freeing.Object != 0 {
			return later.Table == freeing.Table
		}
		return slices.Contains([]Kind{KindCreateDatabase, KindRestoreDatabase, KindCreateTable, KindRenameTable, KindRestoreTable, KindCreateObject}, later.Kind)
	})
}

// omitMemberCreation removes the creation of the index, constraint or stored object that drop removes.
func (n *netChanges) omitMemberCreation(drop *Change) bool {
	index := n.findLastChange(func(change Change) bool { return change.getCreatedObject() == drop.Object })
	if index < 0 || len(n.changes[index].Widened) > 0 && !n.target.applied[n.changes[index].ID] {
		return false
	}
	n.removeChanges(index, func(later Change) bool { return later.Kind == KindRenameIndex && later.Object == drop.Object })
	return true
}

// findMemberDefinition returns the definition, without its ID, of the index, constraint or stored object of change, or nil.
func (s *state) findMemberDefinition(change *Change) (definition any, isDropped bool) {
	if found := findMember(s.databases[change.Database].objects, change.Object); found != nil {
		return (&Change{NewObject: &found.definition}).getCreatedDefinition(), found.isDropped
	}
	table := s.tables[change.Table]
	if table == nil {
		return nil, false
	} else if found := findMember(table.indexes, change.Object); found != nil {
		return (&Change{NewIndex: &found.definition}).getCreatedDefinition(), found.isDropped
	} else if found := findMember(table.foreignKeys, change.Object); found != nil {
		return (&Change{NewForeignKey: &found.definition}).getCreatedDefinition(), found.isDropped
	} else if found := findMember(table.checks, change.Object); found != nil {
		return (&Change{NewCheck: &found.definition}).getCreatedDefinition(), found.isDropped
	}
	return nil, false
}

// getCreatedDefinition returns the index, constraint or stored object that c creates, without what differs if it is created again.
func (c *Change) getCreatedDefinition() any {
	switch {
	case c.NewIndex != nil:
		index := *c.NewIndex
		index.ID = 0
		return index
	case c.NewForeignKey != nil:
		key := *c.NewForeignKey
		key.ID, key.ParentDatabase = 0, ""
		return key
	case c.NewCheck != nil:
		check := *c.NewCheck
		check.ID, check.Expression.Text = 0, check.Expression.getCanonicalText()
		return check
	}
	return c.NewObject.Statement
}

// recreatesDroppedMember reports whether creation only undoes an earlier drop, which the target has made too.
func (n *netChanges) recreatesDroppedMember(creation *Change) bool {
	return slices.ContainsFunc(n.changes, func(drop Change) bool {
		definition, isDropped := n.target.findMemberDefinition(&drop)
		return drop.Kind.isDrop() && drop.hasSameContainer(creation) && isDropped && reflect.DeepEqual(definition, creation.getCreatedDefinition())
	})
}

// isUnknownMember reports whether the creation of the object of change was omitted, by this merge or an earlier one.
func (n *netChanges) isUnknownMember(change *Change) bool {
	definition, _ := n.target.findMemberDefinition(change)
	return definition == nil && !slices.ContainsFunc(n.changes, func(earlier Change) bool {
		return earlier.getCreatedObject() == change.Object || earlier.Kind == KindCreateTable && earlier.Table == change.Table
	})
}

// omitCreation removes the creation or restore of the database, table or column that drop removes, with the changes to it.
// A creation that the target lacks is left to omitScratchObjects.
func (n *netChanges) omitCreation(drop *Change) bool {
	index := n.findLastChange(func(change Change) bool {
		return change.hasSameContainer(drop) && (change.Kind.isRestore() || change.createsContainer())
	})
	goesWithDrop := func(change Change) bool { return change.isVoidedBy(drop) }
	if index < 0 {
		return false
	}
	isFound, isLive := n.target.findContainer(drop)
	isChangedSinceRestore := n.changes[index].Kind.isRestore() && (drop.Table == 0 || slices.ContainsFunc(n.changes[index+1:], goesWithDrop))
	if !isFound && !n.changes[index].Kind.isRestore() || !isLive && isChangedSinceRestore {
		return false
	}
	n.removeChanges(index, goesWithDrop)
	for _, tableDrop := range drop.listTableDrops() {
		n.addChange(tableDrop)
	}
	return true
}

// omitDrop removes the drop that restore undoes.
func (n *netChanges) omitDrop(restore *Change) bool {
	index := n.findLastChange(func(change Change) bool {
		return change.hasSameContainer(restore) && change.Object == 0 && (change.Kind.isDrop() || change.Kind.isRestore())
	})
	if _, isLive := n.target.findContainer(restore); index < 0 || !n.changes[index].Kind.isDrop() || isLive && n.mayNeedName(index) {
		return false
	}
	n.changes = slices.Replace(n.changes, index, index+1, n.changes[index].listTableDrops()...)
	return true
}

// listTableDrops returns the drops of the tables of a database, if c drops one.
func (c *Change) listTableDrops() (drops []Change) {
	if c.Kind != KindDropDatabase {
		return nil
	}
	for _, table := range slices.Sorted(maps.Keys(c.Seen)) {
		drops = append(drops, Change{
			Kind: KindDropTable, ID: hashID("table drop", c.ID, table), Table: table, TableName: c.TargetName + ".*",
			Seen: map[commit.TableID]causal.Coverage{table: c.Seen[table]}, SeenChanges: c.SeenChanges, Dependents: c.Dependents,
		})
	}
	return drops
}

// omitAlterations removes the alterations of one object, if last returns it to the definition that the first of them found.
func (n *netChanges) omitAlterations(last *Change) bool {
	altersObject := func(change Change) bool {
		return change.Kind == last.Kind && change.hasSameContainer(last) && change.Object == last.Object
	}
	index := n.findLastChange(func(change Change) bool { return altersObject(change) && last.hasResult(&change.Expected) })
	if index < 0 {
		return false
	}
	first := n.changes[index]
	mayRename, needsOtherTypes := last.Kind == KindRenameTable || last.Kind == KindRenameIndex, false
	for position, change := range n.changes[index:] {
		if !altersObject(change) || change.Kind != KindModifyColumn {
			continue
		}
		// The branch's rows can hold values of each type that the column has had, and terms.
		hasOtherType := !change.NewColumn.Type.Equals(last.NewColumn.Type) && !n.target.hasColumnType(&change)
		needsOtherTypes = needsOtherTypes || hasOtherType || change.NewColumn.DeclaredPolicy == PolicySum && last.NewColumn.DeclaredPolicy != PolicySum
		if needsOtherTypes && !n.mayAllowOtherTypes(last) || position > 0 && change.Order != (ColumnOrder{}) {
			return false
		}
		mayRename = mayRename || change.NewColumn.Name != last.NewColumn.Name
	}
	if mayRename && n.mayNeedName(index) && !n.target.applied[first.ID] {
		return false
	}
	n.removeChanges(index, altersObject)
	if allowing, isNeeded := (&Catalog{state: n.target}).AllowOtherTypes(last.Table, last.Column); needsOtherTypes && isNeeded &&
		!slices.ContainsFunc(n.changes, func(change Change) bool { return change.ID == allowing.ID }) {
		n.changes = append(n.changes, allowing)
	}
	return true
}

// mayAllowOtherTypes reports whether AllowOtherTypes can stand for the undone retypes of the column of change. A key's type also decides its references.
func (n *netChanges) mayAllowOtherTypes(change *Change) bool {
	table := n.branch.tables[change.Table]
	return n.target.findTableColumn(change.Table, change.Column) != nil && !table.isKeyColumn(change.Column) && !table.isInKey(&Column{ID: change.Column})
}

// hasResult reports whether c, an alteration, gives its object the attributes in expected.
func (c *Change) hasResult(expected *Expected) bool {
	if c.Kind == KindModifyColumn {
		return c.NewColumn.isEquivalent(expected.Column) && c.Order.First == expected.Order.First && c.Order.After.ID == expected.Order.After.ID
	}
	return c.Name == expected.Name && c.Options == expected.Options && (c.Kind != KindRenameTable || c.Database == expected.Database)
}

// hasColumnType reports whether the column of change has the type that change gives it.
func (s *state) hasColumnType(change *Change) bool {
	table := s.tables[change.Table]
	return table != nil && table.findColumn(change.Column) != nil && table.findColumn(change.Column).Type.Equals(change.NewColumn.Type)
}
