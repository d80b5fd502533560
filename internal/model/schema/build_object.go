package schema

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/commit"
)

// buildObjects follows the tables of database. A stored object's names are part of its text, so one that cannot keep them
// is inactive. Dismissing that conflict leaves it so for good.
func (c *Catalog) buildObjects(database *Database) {
	for _, object := range c.state.databases[database.ID].objects {
		definition, targetID := object.definition, hashID("object target", object.id)
		report := func(id ID, cause error) {
			conflict := newConflict(id, object.origin, 0, definition.Statement, cause)
			conflict.isAllowed = definition.Kind == ObjectTrigger
			if id == getObjectNameConflictID(object.id) {
				conflict.isAllowed = c.state.recreatesHiddenObject(database, &definition)
			}
			c.allConflicts = append(c.allConflicts, conflict)
		}
		table := database.GetTable(object.target.tableName)
		switch {
		case object.isDropped || c.state.dismissed[targetID]:
		case database.GetObject(definition.Kind, definition.Name) != nil:
			report(getObjectNameConflictID(object.id), newError(ErrObjectExists, "%s %s", strings.ToLower(string(definition.Kind)), definition.Name))
		case definition.Kind == ObjectView && database.GetTable(definition.Name) != nil:
			report(targetID, newError(ErrTableExists, "%s; the view is inactive", definition.Name))
			database.inactiveObjects = append(database.inactiveObjects, &definition)
		case object.target.tableName != "" && (table == nil || !object.target.acceptsTable(table.ID)):
			report(targetID, newError(ErrUnknownTable, "%s was renamed or dropped; the trigger is inactive", object.target.tableName))
			database.inactiveObjects = append(database.inactiveObjects, &definition)
		default:
			database.Objects = append(database.Objects, &definition)
			for _, name := range object.target.columnNames {
				if table.GetColumn(name) == nil {
					report(hashID("object column", object.id, name), newError(ErrUnknownColumn, "%s.%s was renamed or dropped; the trigger fails", table.Name, name))
				}
			}
		}
	}
	restoreObjectOrder(database.Objects, c.state.databases[database.ID])
}

// recreatesHiddenObject reports whether a revert made created from a dropped object which had lost its name to the one that database shows.
func (s *state) recreatesHiddenObject(database *Database, created *StoredObject) bool {
	objects, standing := s.databases[database.ID].objects, database.GetObject(created.Kind, created.Name)
	standingIndex := slices.IndexFunc(objects, func(object member[StoredObject]) bool { return object.id == standing.ID })
	return slices.ContainsFunc(objects[standingIndex+1:], func(object member[StoredObject]) bool {
		return object.isDropped && object.definition.Statement == created.Statement && object.definition.CreatedUnixMicros == created.CreatedUnixMicros
	})
}

// getObjectNameConflictID returns the ID of the Conflict that a stored object has if an earlier one has its name.
func getObjectNameConflictID(object ID) ID { return hashID("object", object) }

// restoreObjectOrder moves each object that a revert created again to the index of the dropped original, because triggers run in order.
func restoreObjectOrder(objects []*StoredObject, state databaseState) {
	type creation struct {
		name       string
		unixMicros int64
	}
	firstIndexes, indexes := map[creation]int{}, map[ID]int{}
	for index, object := range state.objects {
		key := creation{object.definition.Name, object.definition.CreatedUnixMicros}
		if _, isRepeated := firstIndexes[key]; !isRepeated || key.unixMicros == 0 {
			firstIndexes[key] = index
		}
		indexes[object.definition.ID] = firstIndexes[key]
	}
	slices.SortStableFunc(objects, func(left, right *StoredObject) int { return indexes[left.ID] - indexes[right.ID] })
}

// withCollation gives an object of formats 1 to 4 the collation of a connection that started in its database, whose collation was
// databaseCollation at its creation. That of formats 1 to 3 is empty, which stands for utf8mb4_0900_bin.
func (o StoredObject) withCollation(databaseCollation string, isFoundedSinceFormat4 bool) StoredObject {
	if o.Collation == "" {
		o.FollowsCaller = isFoundedSinceFormat4
	}
	if o.Collation == "" && databaseCollation == "" {
		o.Collation, o.IsCollationAssumed = sql.Collation_Default.Name(), true
	} else if o.Collation == "" {
		o.Collation, o.IsCollationAssumed = NewDatabaseCollation, true
	}
	return o
}

// isFoundedSinceFormat4 reports whether the cluster has no change of formats 1 to 3, whose founder created main without a collation.
func (e *editor) isFoundedSinceFormat4() (hasMain bool) {
	for _, database := range e.databases {
		if database.name == "main" && database.createdCollation == "" {
			return false
		}
		hasMain = hasMain || database.name == "main"
	}
	return hasMain
}

// triggerTarget holds the names by which a trigger refers to its table. It is zero for another kind of object.
type triggerTarget struct {
	tableName   string
	columnNames []string // of NEW and OLD, in lowercase
	// tables has the Change.TriggerTable of each creation. isReleased is true once a drop has left the trigger to any table with its name.
	tables     []commit.TableID
	isReleased bool
}

func (t *triggerTarget) acceptsTable(id commit.TableID) bool {
	return len(t.tables) == 0 || t.isReleased || slices.Contains(t.tables, id)
}

// editTriggers calls edit for the target of each of the triggers ids in database.
func (e *editor) editTriggers(database ID, ids []ID, edit func(*triggerTarget)) {
	state, exists := e.databases[database]
	if !exists || len(ids) == 0 {
		return
	}
	state.objects = slices.Clone(state.objects)
	for _, id := range ids {
		if trigger := findMember(state.objects, id); trigger != nil {
			edit(&trigger.target)
		}
	}
	e.databases[database] = state
}

// bindTrigger follows each creation of a trigger, also a repeated one.
func (e *editor) bindTrigger(creation *Change) {
	e.editTriggers(creation.Database, []ID{creation.getCreatedObject()}, func(target *triggerTarget) {
		target.tables = append(slices.Clip(target.tables), creation.TriggerTable)
	})
}

func (e *editor) releaseTriggers(database ID, ids []ID) {
	e.editTriggers(database, ids, func(target *triggerTarget) { target.isReleased = true })
}

// listTriggerIDs returns the active triggers of table.
func (c *Catalog) listTriggerIDs(table *Table) (ids []ID) {
	for _, object := range c.state.databases[table.DatabaseID].objects {
		if !object.isDropped && strings.EqualFold(object.target.tableName, table.Name) && object.target.acceptsTable(table.ID) {
			ids = append(ids, object.id)
		}
	}
	return ids
}

// GetTriggerTableName returns the name of a trigger's table.
func (o *StoredObject) GetTriggerTableName() string { return findTriggerTarget(o).tableName }

func findTriggerTarget(object *StoredObject) (target triggerTarget) {
	if object.Kind != ObjectTrigger {
		return target
	}
	tokenizer := sqlparser.NewStringTokenizer(object.Statement)
	if sql.NewSqlModeFromString(object.SQLMode).AnsiQuotes() {
		tokenizer = sqlparser.NewStringTokenizerForAnsiQuotes(object.Statement)
	}
	// previous holds the two tokens before the current one.
	var previous [2]struct {
		kind int
		text string
	}
	for kind, text := tokenizer.Scan(); kind != 0 && kind != sqlparser.LEX_ERROR; kind, text = tokenizer.Scan() {
		name, rowName := strings.ToLower(string(text)), strings.ToLower(previous[0].text)
		switch {
		case kind == sqlparser.COMMENT:
			continue
		case kind == sqlparser.EACH && previous[1].kind == sqlparser.FOR && target.tableName == "":
			target.tableName = previous[0].text
		case previous[1].kind == '.' && (rowName == "new" || rowName == "old") && target.tableName != "" && name != "" && !slices.Contains(target.columnNames, name):
			target.columnNames = append(target.columnNames, name)
		}
		previous[0], previous[1].kind, previous[1].text = previous[1], kind, string(text)
	}
	return target
}

// HasHadView reports whether a database has or has had a view with the name.
func (c *Catalog) HasHadView(database ID, name string) bool {
	return slices.ContainsFunc(c.state.databases[database].objects, func(object member[StoredObject]) bool {
		return object.definition.Kind == ObjectView && strings.EqualFold(object.definition.Name, name)
	})
}
