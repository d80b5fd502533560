package schema

import (
	"reflect"
	"slices"
	"strings"

	"meshdb/internal/model/commit"
)

// An index, constraint or stored object that is dropped and created again gets a new ID. This file relates the two by their definition.

// listMemberIDs returns the live and dropped members of the table of change, or else of its database.
func (s *state) listMemberIDs(change *Change) (ids []ID) {
	table := s.tables[change.Table]
	if table == nil {
		return appendMemberIDs(nil, s.databases[change.Database].objects)
	}
	return appendMemberIDs(appendMemberIDs(appendMemberIDs(nil, table.indexes), table.foreignKeys), table.checks)
}

func appendMemberIDs[T any](ids []ID, members []member[T]) []ID {
	for index := range members {
		ids = append(ids, members[index].id)
	}
	return ids
}

// findLiveMember returns the live member, in the container of change, that has definition, a result of findMemberDefinition, or zero.
func (s *state) findLiveMember(change Change, definition any) ID {
	for _, change.Object = range s.listMemberIDs(&change) {
		if other, isDropped := s.findMemberDefinition(&change); !isDropped && reflect.DeepEqual(other, definition) {
			return change.Object
		}
	}
	return 0
}

// followRecreation makes change, if it names a dropped member, name the live one with that definition.
func (s *state) followRecreation(change *Change) {
	if definition, isDropped := s.findMemberDefinition(change); isDropped && change.Kind != KindUndoConfirmation {
		if live := s.findLiveMember(*change, definition); live != 0 {
			change.Object = live
		}
	}
}

// omitMemberDrop removes the drop that creation undoes, unless a change in between can have needed it.
func (n *netChanges) omitMemberDrop(creation *Change) bool {
	index := n.findLastChange(func(drop Change) bool {
		definition, isDropped := n.target.findMemberDefinition(&drop)
		return drop.Kind.isDrop() && drop.Object != 0 && drop.hasSameContainer(creation) && !isDropped && reflect.DeepEqual(definition, creation.getCreatedDefinition())
	})
	if index < 0 || len(creation.Widened) > 0 || creation.NewObject != nil && !n.recreatesSameObject(&n.changes[index], creation.NewObject) ||
		slices.ContainsFunc(n.changes[index+1:], func(later Change) bool {
			isRelated := creation.Table == 0 || later.Table == creation.Table || creation.NewForeignKey != nil && later.Table == creation.NewForeignKey.ParentID
			return isRelated && !later.createsContainer() && later.getCreatedObject() == 0 && (later.Object == 0 || creation.NewForeignKey != nil && later.Kind == KindDropIndex)
		}) {
		return false
	}
	n.changes = slices.Delete(n.changes, index, index+1)
	return true
}

// recreatesSameObject reports whether created has the privileges of the object of drop and, if it is a trigger, its position.
func (n *netChanges) recreatesSameObject(drop *Change, created *StoredObject) bool {
	objects := n.target.databases[drop.Database].objects
	dropped := findMember(objects, drop.Object)
	hasSiblings := dropped.target.tableName != "" && slices.ContainsFunc(slices.Concat(objects, n.branch.databases[drop.Database].objects), func(other member[StoredObject]) bool {
		return !other.isDropped && other.definition.Name != created.Name && strings.EqualFold(other.target.tableName, dropped.target.tableName)
	})
	return dropped.definition.Definer == created.Definer && dropped.definition.SQLMode == created.SQLMode &&
		(dropped.definition.CreatedUnixMicros == created.CreatedUnixMicros || !hasSiblings)
}

// followOmittedRecreation makes change, a drop or a rename of a member whose creation omitMemberDrop has removed, name the member that the target has kept.
func (n *netChanges) followOmittedRecreation(change *Change) {
	definition, _ := n.branch.findMemberDefinition(change)
	if definition == nil || !n.isUnknownMember(change) {
		return
	}
	kept := *change
	if kept.Object = n.target.findLiveMember(kept, definition); kept.Object != 0 {
		if _, wasDropped := n.branch.findMemberDefinition(&kept); wasDropped {
			*change = kept
		}
	}
}

// UndoDrop returns the changes that undo the last drop of a table, or of its column unless that is zero: the restore of that object, and then the inverses
// of what the same commit dropped with it. An inverse that does not apply any more, as after the reuse of a name, is left out.
func (c *Catalog) UndoDrop(table commit.TableID, column commit.ColumnID) []Change {
	changes := []Change{RestoreTable(table)}
	if column != 0 {
		changes[0] = RestoreColumn(table, column)
	}
	var dropping []Change
	for _, record := range c.records {
		if slices.ContainsFunc(record.Changes, func(change Change) bool { return change.Drops(table, column) }) {
			dropping = record.Changes
		}
	}
	_, restored, err := c.Plan(changes[0], seeNothing)
	for index := len(dropping) - 1; index >= 0 && err == nil; index-- {
		inverses := c.listAccompanyingInverses(restored, &dropping[index], table, column)
		for _, inverse := range inverses {
			if _, next, err := restored.Plan(inverse, seeNothing); err == nil {
				changes, restored = append(changes, inverse), next
			}
		}
	}
	return changes
}

// listAccompanyingInverses returns the changes that undo drop in restored, if it removed something that belongs to the table or column.
func (c *Catalog) listAccompanyingInverses(restored *Catalog, drop *Change, table commit.TableID, column commit.ColumnID) (inverses []Change) {
	if drop.Kind == KindDropDatabase && drop.Drops(table, column) {
		inverses, _ = restored.state.invert(drop)
		return inverses
	} else if !drop.Kind.isDrop() || drop.Object == 0 {
		return nil
	}
	inverses, err := restored.state.invert(drop)
	if err != nil || len(inverses) != 1 {
		return nil
	}
	creation := &inverses[0]
	belongs := column != 0 && creation.refersToContainer(&Change{Table: table, Column: column}) &&
		(creation.Table == table || creation.NewForeignKey != nil && creation.NewForeignKey.ParentID == table)
	if column == 0 {
		belongs = creation.refersToContainer(&Change{Table: table}) || creation.NewObject != nil && creation.Database == c.Tables[table].DatabaseID &&
			strings.EqualFold(creation.NewObject.GetTriggerTableName(), c.Tables[table].Name)
	}
	if !belongs {
		return nil
	}
	return inverses
}
