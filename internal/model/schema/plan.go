package schema

import (
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// planner completes one change. It modifies its own copy of the change, and only reads the state.
type planner struct {
	*editor
	catalog *Catalog
	change  *Change
	getSeen func(*Table) (causal.Coverage, error)
}

// Plan validates a local change against c and assigns the IDs of what it creates. It returns the
// completed change and the catalog with it applied. A drop calls getSeen for each table it affects.
//
// Most rules are written once, in replay: a change that would be a Conflict is refused, with that
// conflict's cause. A restore is not, since it is how data comes back even when its name is taken.
func (c *Catalog) Plan(change Change, getSeen func(*Table) (causal.Coverage, error)) (Change, *Catalog, error) {
	p := planner{editor: newEditor(c.state), catalog: c, change: &change, getSeen: getSeen}
	if err := p.completeChange(); err != nil {
		return Change{}, nil, err
	}
	p.recordReplacements(&change)
	if err := change.validate(); err != nil {
		return Change{}, nil, err
	}
	change.ID = findUnusedID(func(id ID) bool { return c.state.applied[id] }, change.getIdentity())
	// Apply what the other nodes will decode, which also shares no memory with the caller's definition.
	decoded, err := DecodeChanges(EncodeChanges([]Change{change}))
	if err != nil {
		return Change{}, nil, err
	}
	change = decoded[0]
	p.apply(&change, causal.Dot{})
	slices.Sort(p.widened)
	change.Widened = p.widened

	planned := buildCatalog(p.state, c)
	planned.records, planned.replayed = c.records, c.replayed
	for _, conflict := range planned.allConflicts {
		if !change.Kind.isRestore() && !change.isPasswordReport() && !conflict.isAllowed && !hasConflict(c.allConflicts, conflict.ID) {
			return Change{}, nil, conflict.cause
		}
	}
	return change, planned, nil
}

func hasConflict(conflicts []Conflict, id ID) bool {
	return slices.ContainsFunc(conflicts, func(conflict Conflict) bool { return conflict.ID == id })
}

// getIdentity returns c without the parts that differ when two nodes run the same statement.
func (c *Change) getIdentity() Change {
	identity := *c
	identity.ID, identity.TableName, identity.TargetName, identity.Expected.Order = 0, "", "", ColumnOrder{}
	identity.Fill, identity.Seen, identity.Dependents, identity.Widened, identity.SeenChanges = nil, nil, nil, nil, nil
	identity.Reverted, identity.PrefersSignedKey, identity.FollowsUpgrade = Reverted{}, false, false
	identity.SeenForeignKeys, identity.Predecessor, identity.Missed, identity.CopyMasks = nil, 0, nil, nil
	identity.SeenObjects, identity.Replaces, identity.SeenReplacements, identity.Successors = nil, 0, nil, nil
	identity.ConvertsLocalRows, identity.RevertsLocalRetype, identity.SeesRepeatedCreation = false, false, false
	if c.NewObject != nil {
		identity.Object, identity.NewObject, identity.TriggerTable = c.NewObject.ID, nil, 0
	}
	return identity
}

func (p *planner) completeChange() error {
	change := p.change
	change.Seen, change.SeesOwnCommit, change.SeenChanges, change.Dependents, change.Missed = nil, nil, nil, nil, nil
	change.FollowsUpgrade = change.Kind.isRestore()
	switch change.Kind {
	case KindDismissConflict:
		if !hasConflict(p.catalog.Conflicts, change.Object) {
			return newError(ErrUnknownObject, "schema conflict %s is not open", change.Object)
		}
		return nil
	case KindSetCredentials, KindRecordRevocation:
		p.completeCredentialChange(change)
		return nil
	case KindCreateDatabase:
		change.Database = findUnusedID(func(id ID) bool { _, ok := p.databases[id]; return ok }, "database", strings.ToLower(change.Name))
		return nil
	case KindAlterDatabase, KindDropDatabase, KindRestoreDatabase, KindCreateTable, KindCreateObject, KindDropObject:
		return p.completeDatabaseChange()
	}
	table := p.tables[change.Table]
	if table == nil {
		return newError(ErrUnknownTable, "ID %x", change.Table)
	}
	if change.TableName = table.name.name; change.Kind.AffectsOnlyDroppedData() {
		return nil
	}
	if change.Kind.isRestore() {
		change.Dependents = table.listConfirmations(change.Column)
	}
	if err := checkDropped(change.Kind == KindRestoreTable, table.drop != nil, ErrUnknownTable, change.TableName); err != nil {
		return err
	}
	return p.completeTableChange(table)
}

// checkDropped requires that the target of a restore is dropped, and that any other target is not.
func checkDropped(isRestore, isDropped bool, unknown error, name string) error {
	switch {
	case isRestore && !isDropped:
		return newError(ErrInvalidDefinition, "%s is not dropped", name)
	case !isRestore && isDropped:
		return newError(unknown, "%s was dropped", name)
	default:
		return nil
	}
}

func (p *planner) findTargetDatabase() (databaseState, error) {
	database, ok := p.databases[p.change.Database]
	if !ok {
		return database, newError(ErrUnknownDatabase, "ID %s", p.change.Database)
	}
	p.change.TargetName = database.name
	return database, checkDropped(p.change.Kind == KindRestoreDatabase, database.isDropped, ErrUnknownDatabase, database.name)
}

func (p *planner) completeDatabaseChange() error {
	change := p.change
	database, err := p.findTargetDatabase()
	if err != nil {
		return err
	}
	switch change.Kind {
	case KindAlterDatabase:
		change.Expected.Options.Collation = database.collation
	case KindDropDatabase:
		change.SeenChanges = []ID{} // not nil even without tables; see isLegacyDrop
		change.SeenObjects = []ID{}
		for _, object := range database.objects {
			change.SeenObjects = append(change.SeenObjects, object.id)
		}
		for _, table := range p.catalog.GetDatabase(database.name).Tables {
			if err := p.completeTableDrop(table.ID); err != nil {
				return err
			}
		}
	case KindCreateTable:
		return p.completeCreateTable()
	case KindCreateObject:
		object := *change.NewObject
		object.ID = findUnusedMemberID(database.objects, change.Database, object.Kind, strings.ToLower(object.Name), object.Statement)
		change.NewObject, change.TriggerTable = &object, 0
		if table := p.findLiveTable(tableName{change.Database, object.GetTriggerTableName()}); table != nil {
			change.TriggerTable = table.id
		}
	case KindDropObject:
		dropped, err := findLiveMember(database.objects, change.Object)
		if err != nil {
			return err
		}
		change.TargetName = string(dropped.Kind) + " " + quoteName(dropped.Name)
		// The concurrent definitions that lost the name must not take it now.
		for _, other := range database.objects {
			if other.id != dropped.ID && !other.isDropped && other.definition.Kind == dropped.Kind &&
				strings.EqualFold(other.definition.Name, dropped.Name) {
				change.Dependents = append(change.Dependents, other.id)
			}
		}
	}
	return nil
}

func findUnusedMemberID[T any](members []member[T], parts ...any) ID {
	return findUnusedID(func(id ID) bool { return findMember(members, id) != nil }, parts...)
}

func findLiveMember[T any](members []member[T], id ID) (definition T, err error) {
	if found := findMember(members, id); found != nil && !found.isDropped {
		return found.definition, nil
	}
	return definition, newError(ErrUnknownObject, "ID %s", id)
}

func (p *planner) recordSeen(id commit.TableID) (err error) {
	if p.change.Seen == nil {
		p.change.Seen, p.change.SeenChanges = map[commit.TableID]causal.Coverage{}, []ID{}
	}
	p.recordSeenChanges(p.tables[id])
	p.change.Seen[id], err = p.getSeen(p.catalog.Tables[id])
	return err
}

func (p *planner) completeTableDrop(id commit.TableID) error {
	for _, child := range p.tables {
		for _, foreignKey := range child.foreignKeys {
			if foreignKey.definition.ParentID == id && !foreignKey.isDropped {
				p.change.Dependents = append(p.change.Dependents, foreignKey.id)
			}
		}
	}
	slices.Sort(p.change.Dependents)
	return p.recordSeen(id)
}

func (p *planner) completeTableChange(table *tableState) (err error) {
	change, shown := p.change, p.catalog.Tables[table.id]
	if slices.Contains([]Kind{KindAddForeignKey, KindDropForeignKey, KindDropColumn, KindDropTable}, change.Kind) {
		change.SeenForeignKeys = table.listForeignKeyIDs()
	}
	if change.Kind == KindAddForeignKey {
		change.SeenForeignKeys = p.catalog.appendLatestAddedKeys(change.SeenForeignKeys)
	}
	switch change.Kind {
	case KindRenameTable:
		return p.completeRenameTable(table)
	case KindAlterTable:
		change.Expected.Options = table.options
	case KindDropTable:
		change.SeenObjects = p.catalog.listTriggerIDs(shown)
		return p.completeTableDrop(table.id)
	case KindAddColumn:
		return p.completeAddColumn(table)
	case KindModifyColumn, KindDropColumn, KindRestoreColumn:
		return p.completeColumnChange(table)
	case KindCreateIndex:
		change.NewIndex, err = completeIndex(table, *change.NewIndex, shown.isIndexNameTaken)
	case KindAddForeignKey:
		change.NewForeignKey, err = p.completeForeignKey(table, *change.NewForeignKey, func(name string) bool {
			return shown.GetForeignKey(name) != nil
		})
		if err == nil {
			change.Predecessor = table.findPredecessor(change.NewForeignKey)
		}
	case KindAddCheck:
		change.NewCheck, err = completeCheck(table, *change.NewCheck, func(name string) bool { return shown.GetCheck(name) != nil })
	case KindRenameIndex, KindDropIndex:
		index, err := findLiveMember(table.indexes, change.Object)
		change.TargetName, change.Expected.Name = index.Name, index.Name
		return err
	case KindDropForeignKey:
		foreignKey, err := findLiveMember(table.foreignKeys, change.Object)
		change.TargetName = foreignKey.Name
		return err
	case KindDropCheck:
		check, err := findLiveMember(table.checks, change.Object)
		change.TargetName = check.Name
		return err
	}
	return err
}

func (p *planner) completeRenameTable(table *tableState) error {
	change := p.change
	if _, err := p.findTargetDatabase(); err != nil {
		return err
	}
	change.Expected.Database, change.Expected.Name, change.SeesRepeatedCreation = table.name.database, table.name.name, table.isCreatedTwice
	if name := (tableName{change.Database, change.Name}); !change.isInverse && p.findLiveTable(name) == nil && p.countHolders(name, table.id) > 0 {
		return newError(ErrNotReplicable, "another table once had the name %s, and offline nodes may still write to it or repeat "+
			"this migration: choose a new name, or change the table with ALTER TABLE", change.Name)
	}
	return nil
}
