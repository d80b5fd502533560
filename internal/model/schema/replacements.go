package schema

import (
	"cmp"
	"slices"
	"strings"
)

// Equal creations of an index, constraint or stored object count once, so a drop removes one that it has not seen. That is right if both are the
// same step of a migration. They are not if they replace different objects, and then the object stays.

// noReplacedMember is the Change.Replaces of the first member with its name. Zero means that the format lacks the field.
const noReplacedMember ID = 1

// memberSummary is what this file needs of a member of any type.
type memberSummary struct {
	member[string]
	kind Kind
}

func summarizeMembers[T any](kind Kind, members []member[T], getName func(T) string) (summaries []memberSummary) {
	for _, listed := range members {
		name := strings.ToLower(getName(listed.definition))
		summaries = append(summaries, memberSummary{member[string]{id: listed.id, isDropped: listed.isDropped, dropClock: listed.dropClock, definition: name}, kind})
	}
	return summaries
}

func getObjectName(object StoredObject) string { return string(object.Kind) + " " + object.Name }

// listMembers returns the members of the table of change, or else of its database, each with the kind that creates it and its name in lowercase.
func (s *state) listMembers(change *Change) []memberSummary {
	table := s.tables[change.Table]
	if table == nil {
		return summarizeMembers(KindCreateObject, s.databases[change.Database].objects, getObjectName)
	}
	return slices.Concat(
		summarizeMembers(KindCreateIndex, table.indexes, func(index IndexDefinition) string { return index.Name }),
		summarizeMembers(KindAddForeignKey, table.foreignKeys, func(key ForeignKeyDefinition) string { return key.Name }),
		summarizeMembers(KindAddCheck, table.checks, func(check CheckDefinition) string { return check.Name }))
}

func (c *Change) getCreatedName() string {
	switch {
	case c.NewIndex != nil:
		return c.NewIndex.Name
	case c.NewForeignKey != nil:
		return c.NewForeignKey.Name
	case c.NewCheck != nil:
		return c.NewCheck.Name
	}
	return getObjectName(*c.NewObject)
}

// findRepetition returns the change that creates the member id, or zero if that is CREATE TABLE.
func (s *state) findRepetition(id ID) (change ID, found repetition) {
	for other, counted := range s.repetitions {
		if counted.last.getCreatedObject() == id && (change == 0 || other < change) {
			change, found = other, counted
		}
	}
	return change, found
}

// omitConcurrentDefinitions removes the definitions of other commits from the Dependents of revert, a drop that undoes the creation of a stored
// object. Only those remain that lost the name to that object and whose Conflict was dismissed.
func (s *state) omitConcurrentDefinitions(revert *Change) {
	ids := s.listMemberIDs(revert)
	revert.Dependents = slices.DeleteFunc(revert.Dependents, func(id ID) bool {
		return slices.Index(ids, id) < slices.Index(ids, revert.Object) || !s.dismissed[getObjectNameConflictID(id)]
	})
}

// recordReplacements sets the Replaces or SeenReplacements of change, which is being planned, and limits the Dependents of a revert.
func (s *state) recordReplacements(change *Change) {
	if change.Replaces, change.SeenReplacements = 0, nil; change.getCreatedObject() != 0 {
		var last memberSummary
		for _, other := range s.listMembers(change) {
			if other.kind == change.Kind && other.definition == strings.ToLower(change.getCreatedName()) && other.isDropped && other.dropClock >= last.dropClock {
				last = other
			}
		}
		change.Replaces = cmp.Or(last.id, noReplacedMember)
	} else if change.Kind.isDrop() && change.Object != 0 {
		if change.Kind == KindDropObject && change.Reverted.Change != 0 {
			s.omitConcurrentDefinitions(change)
		}
		change.SeenReplacements = []ID{}
		for _, id := range append([]ID{change.Object}, change.Dependents...) {
			_, counted := s.findRepetition(id)
			for _, creation := range counted.replacements {
				change.SeenReplacements = append(change.SeenReplacements, creation.Replaces)
			}
		}
	}
}

// findUnseenReplacement returns a creation that replaces another object than each one that a drop has seen, or nil.
func (r *repetition) findUnseenReplacement() *appliedChange {
	for index, creation := range r.replacements {
		if len(r.seenReplacements) > 0 && creation.Replaces != noReplacedMember && !slices.Contains(r.seenReplacements, creation.Replaces) {
			return &r.replacements[index]
		}
	}
	return nil
}

func (s *state) isLiveMember(creation *Change) bool {
	return slices.ContainsFunc(s.listMembers(creation), func(other memberSummary) bool { return other.id == creation.getCreatedObject() && !other.isDropped })
}

// keepUnseenReplacement follows any change, and undoes the drop of each of its members that has a result of findUnseenReplacement.
func (e *editor) keepUnseenReplacement(change *Change) {
	ids := []ID{change.getCreatedObject()}
	if change.SeenReplacements != nil {
		ids = append([]ID{change.Object}, change.Dependents...)
	} else if change.Replaces == 0 || change.Replaces == noReplacedMember {
		return
	}
	for _, id := range ids {
		creationID, counted := e.findRepetition(id)
		if creationID == 0 {
			continue
		}
		counted.seenReplacements = slices.Concat(counted.seenReplacements, change.SeenReplacements)
		if e.repetitions[creationID] = counted; counted.findUnseenReplacement() == nil {
			continue
		}
		if e.tables[change.Table] != nil {
			table := e.editTable(change.Table)
			undoMemberDrop(table.indexes, id)
			undoMemberDrop(table.foreignKeys, id)
			undoMemberDrop(table.checks, id)
		} else if database, exists := e.databases[change.Database]; exists {
			database.objects = slices.Clone(database.objects)
			undoMemberDrop(database.objects, id)
			e.databases[change.Database] = database
		}
	}
}

func undoMemberDrop[T any](members []member[T], id ID) {
	if found := findMember(members, id); found != nil {
		found.isDropped, found.dropClock = false, 0
	}
}
