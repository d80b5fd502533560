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
	drops := c.listRoutineDrops(databaseName, kind, name)
	isContinued := map[ID]bool{} // by Origin. A replacement has another one if a node had created an equal routine first.
	for _, drop := range drops {
		isContinued[drop.origin] = isContinued[drop.origin] || slices.Contains(drop.successorOrigins, presentOrigin)
	}
	for _, drop := range drops {
		if drop.origin != presentOrigin && (drop.isRemoved || !isContinued[drop.origin]) {
			dropped = append(dropped, drop.routine)
		}
	}
	slices.Sort(dropped)
	return dropped
}

// ListRevivedRoutines returns the routines that the present one with a name continues, although a concurrent change has removed them.
func (c *Catalog) ListRevivedRoutines(databaseName string, kind ObjectKind, name string) (revived []ID) {
	drops := c.listRoutineDrops(databaseName, kind, name)
	for _, drop := range drops {
		if drop.isRemoved && !drop.isDroppedWithDatabase && slices.Contains(drop.successorOrigins, c.GetRoutineOrigin(databaseName, kind, name)) &&
			!c.isRestored(drop, drops) {
			revived = append(revived, drop.routine)
		}
	}
	return revived
}

// isRestored reports whether a revert has created the routine of drop again, and none of drops has removed the last such creation.
func (c *Catalog) isRestored(drop routineDrop, drops []routineDrop) (isRestored bool) {
	for _, record := range c.records {
		for _, change := range record.Changes {
			if change.Kind == KindCreateObject && change.Replaces == drop.routine && change.NewObject.Origin == drop.origin &&
				!slices.ContainsFunc(record.Changes, func(other Change) bool { return other.Kind == KindDropObject && other.Object == drop.routine }) {
				drop.routine = change.NewObject.ID
				isRestored = !slices.ContainsFunc(drops, func(later routineDrop) bool { return later.routine == drop.routine && later.isRemoved })
			}
		}
	}
	return isRestored
}

// routineDrop describes the changes of format 5 or later that have dropped a routine, alone or with its database.
type routineDrop struct {
	routine, origin ID
	// successorOrigins has the Origin of the replacement of each drop that has one. isRemoved is true if a drop has none.
	successorOrigins []ID
	isRemoved        bool
	// isDroppedWithDatabase is true if a DROP DATABASE is among them, after whose revert the routine can be replaced.
	isDroppedWithDatabase bool
}

func (c *Catalog) listRoutineDrops(databaseName string, kind ObjectKind, name string) (drops []routineDrop) {
	for _, database := range c.state.databases {
		for _, object := range database.objects {
			if routine := object.definition; routine.Kind != kind || !strings.EqualFold(routine.Name, name) || !strings.EqualFold(database.name, databaseName) ||
				!object.isDropped && !database.isDropped {
				continue
			} else if drop := c.describeDrop(database, object); drop.isRemoved || len(drop.successorOrigins) > 0 {
				drops = append(drops, drop)
			}
		}
	}
	return drops
}

func (c *Catalog) describeDrop(database databaseState, object member[StoredObject]) routineDrop {
	routine := object.definition
	drop := routineDrop{routine: object.id, origin: routine.Origin}
	for _, record := range c.records {
		dropIndex := slices.IndexFunc(record.Changes, func(change Change) bool {
			return slices.Contains(change.SeenObjects, object.id) ||
				change.Kind == KindDropObject && change.SeenReplacements != nil && (change.Object == object.id || slices.Contains(change.Dependents, object.id))
		})
		if dropIndex < 0 {
			continue
		}
		drop.isDroppedWithDatabase = drop.isDroppedWithDatabase || record.Changes[dropIndex].Kind == KindDropDatabase
		var successor *member[StoredObject]
		for _, change := range record.Changes[dropIndex:] {
			if created := change.NewObject; change.Kind == KindCreateObject && created.Kind == routine.Kind && strings.EqualFold(created.Name, routine.Name) && created.Origin == routine.Origin {
				successor = findMember(database.objects, created.ID)
			}
		}
		if drop.isRemoved = drop.isRemoved || successor == nil; successor != nil {
			drop.successorOrigins = append(drop.successorOrigins, successor.definition.Origin)
		}
	}
	return drop
}
