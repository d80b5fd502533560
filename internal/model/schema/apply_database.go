package schema

import (
	"slices"

	"meshdb/internal/model/causal"
)

func (e *editor) createDatabase(change *Change) error {
	collation := change.Options.Collation
	if existing, ok := e.databases[change.Database]; ok {
		if existing.createdCollation != collation {
			return newError(ErrConcurrentChange, "the database was created with another collation")
		}
		return nil
	}
	return e.activateDatabase(change.Database, databaseState{name: change.Name, collation: collation, createdCollation: collation})
}

// activateDatabase makes a new or dropped database live.
func (e *editor) activateDatabase(id ID, database databaseState) (err error) {
	isTaken := func(name string) bool { return e.findLiveDatabase(name) != 0 }
	database.name, err = claimName(database.name, id, isTaken, ErrDatabaseExists)
	database.isDropped, database.unseenObjects = false, nil
	e.databases[id] = database
	return err
}

func (e *editor) restoreDatabase(id ID, restore *Change) error {
	if database := e.databases[id]; database.isDropped {
		database.isRestoredAfterUpgrade = restore.FollowsUpgrade
		return e.activateDatabase(id, database)
	}
	return nil
}

func (e *editor) changeDatabase(change *Change) (err error) {
	database, ok := e.databases[change.Database]
	if !ok {
		return newError(ErrUnknownDatabase, "%s", change.TargetName)
	}
	switch change.Kind {
	case KindRestoreDatabase:
		return e.restoreDatabase(change.Database, change)
	case KindAlterDatabase:
		var merge attributeMerge
		mergeAttribute(&merge, "collation", &database.collation, change.Expected.Options.Collation, change.Options.Collation)
		err = merge.getError()
	case KindDropDatabase:
		database.isDropped, database.hasLegacyDrop = true, change.isLegacyDrop()
		for _, object := range database.objects {
			if change.SeenObjects != nil && !slices.Contains(change.SeenObjects, object.id) && !hasConflict(e.conflicts, e.getCreationConflictID(object.id)) {
				database.unseenObjects = append(slices.Clip(database.unseenObjects), object.id)
			}
		}
		e.dropTablesOfDatabase(change)
	case KindCreateObject:
		if findMember(database.objects, change.NewObject.ID) == nil {
			created := e.withSources(database, change.NewObject.withCollation(database.collation, e.isFoundedSinceFormat4()).withOrigin())
			database.objects = addMember(database.objects, change.NewObject.ID, e.dot, created)
			database.objects[len(database.objects)-1].target = findTriggerTarget(change.NewObject)
		}
		if database.isDropped {
			err = newError(ErrConcurrentChange, "the database was dropped")
		}
	case KindDropObject:
		database.objects = slices.Clone(database.objects)
		for _, id := range slices.Concat([]ID{change.Object}, change.Dependents) {
			err = getFirstError(err, dropMember(database.objects, id, e.clock))
		}
	}
	e.databases[change.Database] = database
	return err
}

func (e *editor) dropTablesOfDatabase(change *Change) {
	for id, table := range e.tables {
		if _, isKnown := change.Seen[id]; isKnown {
			e.reportUnseenChanges(table, change)
			edited := e.editTable(id)
			edited.addDrop(e.dot, change.getSeenWrites(id, e.dot), edited.collectSeenTypes(change), change.Dependents)
		} else if table.name.database == change.Database && table.drop == nil {
			e.editTable(id).dropWithDatabase()
		} else {
			continue
		}
		e.tables[id].hasLegacyDrop = table.hasLegacyDrop || change.isLegacyDrop()
	}
}

// dropWithDatabase drops a table that the author of its database's drop had not seen there.
func (t *tableState) dropWithDatabase() {
	t.addDrop(causal.Dot{}, nil, nil, nil)
	t.isUnknownToAuthors = true
}

// getCreationConflictID returns the ID of the Conflict that the creation of a stored object has if it follows the drop of its database.
func (s *state) getCreationConflictID(object ID) ID {
	change, _ := s.findRepetition(object)
	return getChangeConflictID(change)
}

// listUnseenObjectConflicts returns the conflicts of the stored objects that a concurrent drop of their database hides.
func (s *state) listUnseenObjectConflicts() (conflicts []Conflict) {
	for _, database := range s.databases {
		for _, object := range database.objects {
			if !object.isDropped && slices.Contains(database.unseenObjects, object.id) {
				conflicts = append(conflicts, newConflict(s.getCreationConflictID(object.id), object.origin, 0, object.definition.Statement,
					newError(ErrConcurrentChange, "the database was dropped")))
			}
		}
	}
	return conflicts
}
