package schema

import (
	"cmp"
	"slices"
	"strings"
)

// This file tells which procedures and functions have taken the grants on their name with them.

// LegacyRoutineOrigin is the Origin of each routine of formats 1 to 4, in which a grant covered all routines with its name.
const LegacyRoutineOrigin ID = 1

// withOrigin sets the Origin of a routine that continues no other.
func (o StoredObject) withOrigin() StoredObject {
	if o.Kind != ObjectProcedure && o.Kind != ObjectFunction {
		return o
	} else if o.IsCollationAssumed {
		o.Origin = LegacyRoutineOrigin
	}
	o.Origin = cmp.Or(o.Origin, o.ID)
	return o
}

// GetRoutineOrigin returns the Origin of the present routine with a name, or zero if there is none.
func (c *Catalog) GetRoutineOrigin(databaseName string, kind ObjectKind, name string) ID {
	if database := c.GetDatabase(databaseName); database != nil && database.GetObject(kind, name) != nil {
		return database.GetObject(kind, name).Origin
	}
	return 0
}

// HidesRoutine reports whether the present routine with a name stands over a different, concurrently created one with one of origins.
func (c *Catalog) HidesRoutine(databaseName string, kind ObjectKind, name string, origins []ID) bool {
	holder := c.GetDatabase(databaseName)
	if holder == nil || holder.GetObject(kind, name) == nil {
		return false
	}
	for id, database := range c.state.databases { // of two concurrently created databases with one name, replay renames the later
		for _, object := range database.objects {
			if routine := object.definition; routine.Kind == kind && strings.EqualFold(routine.Name, name) && !object.isDropped && !database.isDropped &&
				slices.Contains(origins, routine.Origin) && (id == holder.ID || routine.Origin != LegacyRoutineOrigin) && !routine.hasEqualDefinition(holder.GetObject(kind, name)) {
				return true
			}
		}
	}
	return false
}

// ListDroppedRoutines returns the dropped routines with a name, apart from those that formats 1 to 4 dropped. Unless includesContinued is
// set, it omits those that the present routine continues.
func (c *Catalog) ListDroppedRoutines(databaseName string, kind ObjectKind, name string, includesContinued bool) (dropped []ID) {
	var presentOrigin ID
	if !includesContinued {
		presentOrigin = c.GetRoutineOrigin(databaseName, kind, name)
	}
	for _, database := range c.state.databases {
		for _, object := range database.objects {
			if routine := object.definition; routine.Kind == kind && strings.EqualFold(routine.Name, name) && strings.EqualFold(database.name, databaseName) &&
				(object.isDropped || database.isDropped) && routine.Origin != presentOrigin && c.hasRevokingDrop(object.id) {
				dropped = append(dropped, object.id)
			}
		}
	}
	slices.Sort(dropped)
	return dropped
}

// hasRevokingDrop reports whether a change of format 5 or later has dropped a stored object, alone or with its database.
func (c *Catalog) hasRevokingDrop(object ID) bool {
	return slices.ContainsFunc(c.records, func(record Record) bool {
		return slices.ContainsFunc(record.Changes, func(change Change) bool {
			return slices.Contains(change.SeenObjects, object) ||
				change.Kind == KindDropObject && change.SeenReplacements != nil && (change.Object == object || slices.Contains(change.Dependents, object))
		})
	})
}
