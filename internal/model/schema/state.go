package schema

import (
	"maps"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// state is what replay accumulates: everything ever created, bound by ID, whether or not it is valid
// now. buildCatalog derives the valid part. Successive states share the tables that did not change.
type state struct {
	databases map[ID]databaseState
	tables    map[commit.TableID]*tableState
	applied   map[ID]bool // by Change.ID
	dismissed map[ID]bool // by Conflict.ID
	// repetitions has each creation of an index, constraint or stored object, by Change.ID.
	repetitions  map[ID]repetition
	reservations []reservation
	// credentials has, by account, the changes of KindSetCredentials that no other has seen.
	credentials map[string][]appliedChange
	// revocations has the changes of KindRecordRevocation.
	revocations       []appliedChange
	replacedConflicts []replacedConflict
	conflicts         []Conflict // those that arose during replay; buildCatalog derives the others
}

type databaseState struct {
	name      string
	collation string
	// createdCollation is compared with that of a second CREATE DATABASE under the same ID.
	createdCollation       string
	isDropped              bool
	hasLegacyDrop          bool // the latest drop has format 1 or 2
	isRestoredAfterUpgrade bool // as in dropState
	objects                []member[StoredObject]
	// unseenObjects lists those that an author of the drop had not seen, and that replay has met before it.
	unseenObjects []ID
}

type tableState struct {
	id             commit.TableID
	origin         causal.Dot
	name           tableName
	heldNames      []tableName // every name that the table has had, in lowercase
	options        TableOptions
	createdOptions TableOptions
	columns        []columnState // in SQL order, dropped ones included
	primaryKey     []commit.ColumnID
	indexes        []member[IndexDefinition]
	foreignKeys    []member[ForeignKeyDefinition]
	checks         []member[CheckDefinition]
	confirmations  []Conflict // see confirmDrop
	changes        []appliedChange
	creationClock  causal.Clock // of the first creation
	replacesParent bool         // see Table.ReplacesParent
	// isCreatedTwice is true once equal creations on several nodes have counted once.
	isCreatedTwice bool
	dropState
}

type tableName struct {
	database ID
	name     string
}

func (n tableName) toLower() tableName { return tableName{n.database, strings.ToLower(n.name)} }

type columnState struct {
	ColumnDefinition
	id                commit.ColumnID
	origin            causal.Dot
	additionClock     causal.Clock      // zero for a column of CREATE TABLE
	created           *ColumnDefinition // compared with a second creation under the same ID
	heldNames         []string          // in lowercase
	fill              value.Value       // under the type that the column was added with
	hasRowDefault     bool              // fill is then no row's value
	isHidden          bool
	mayHoldOtherTypes bool
	mayHaveTerms      bool
	mayHoldReferences bool
	mayHaveOtherKeys  bool // one of those types encodes keys differently
	allowsOtherTypes  bool // a KindAllowOtherTypes has set both, so no order of the retypes clears them
	// keyWidth never decreases once the column has been AUTO_INCREMENT or has referred to such a one.
	keyWidth     keyWidth
	isWidenedKey bool
	localRetypes []LocalRetype
	isAddedTwice bool // as tableState.isCreatedTwice
	dropState
}

// dropState has only dropCount and isRestoredAfterUpgrade for a live table or column.
type dropState struct {
	drop *Drop
	// dropCount includes the drops that were undone.
	dropCount int
	// isRestoredAfterUpgrade is Change.FollowsUpgrade of the restore that made the object live.
	isRestoredAfterUpgrade bool
	// knownDependents holds the indexes and constraints that an author of the drop chose to lose with it.
	knownDependents []ID
	// isUnknownToAuthors is true for a table that only drops of its database, made without it, have dropped.
	isUnknownToAuthors bool
	// hasLegacyDrop is true for a table that a change of format 1 or 2 has dropped.
	hasLegacyDrop bool
}

// getSeenWrites returns the writes to table that the author of c, a drop in the commit dot, had seen. As in acceptDrop, dot adds
// no other commit.
func (c *Change) getSeenWrites(table commit.TableID, dot causal.Dot) causal.Coverage {
	if !slices.Contains(c.SeesOwnCommit, table) {
		return c.Seen[table]
	}
	seen := causal.Coverage{}
	maps.Copy(seen, c.Seen[table])
	seen.Add(dot)
	return seen
}

// addDrop records a drop. Concurrent drops cover only what each of their authors had seen: a stale node that repeats
// a copy migration has copied rows that were changed or deleted elsewhere.
func (d *dropState) addDrop(dot causal.Dot, seen causal.Coverage, seenTypes []SeenType, dependents []ID) {
	drop := &Drop{Seen: causal.Coverage{}, Accepted: causal.Coverage{}, SeenTypes: seenTypes, commits: []causal.Dot{dot}}
	if d.drop == nil || d.isUnknownToAuthors {
		maps.Copy(drop.Seen, seen)
	} else {
		drop.Seen, drop.Accepted = maps.Clone(d.drop.Accepted), d.drop.Accepted
		drop.Successors = d.drop.Successors
		drop.SeenTypes, drop.commits = slices.Concat(d.drop.SeenTypes, seenTypes), append(drop.commits, d.drop.commits...)
		for epoch, sequence := range seen {
			drop.Seen.Add(causal.Dot{Epoch: epoch, Sequence: min(sequence, d.drop.Seen[epoch])})
		}
	}
	*d = dropState{drop: drop, dropCount: d.dropCount + 1, knownDependents: slices.Concat(d.knownDependents, dependents), hasLegacyDrop: d.hasLegacyDrop}
}

// getDropState returns the state of a column, or of the table if columnID is zero.
func (t *tableState) getDropState(columnID commit.ColumnID) *dropState {
	if column := t.findColumn(columnID); column != nil {
		return &column.dropState
	}
	return &t.dropState
}

// acceptDrop adds dot, the commit of change, to what the drop has seen. The coverage gains
// no other commit, because a schema commit is the first of its epoch.
func (d *dropState) acceptDrop(change *Change, dot causal.Dot) {
	if d.drop == nil || change.SeenDropCount > 0 && change.SeenDropCount < d.dropCount {
		return
	}
	d.drop = &Drop{Seen: maps.Clone(d.drop.Seen), Accepted: maps.Clone(d.drop.Accepted), SeenTypes: d.drop.SeenTypes, Successors: d.drop.Successors, commits: d.drop.commits}
	if d.drop.Seen.Add(dot); change.SeenDropCount == 0 {
		d.drop.Accepted.Add(dot)
	}
}

func (d *dropState) undoDrop(restore *Change) {
	*d = dropState{dropCount: d.dropCount, isRestoredAfterUpgrade: restore.FollowsUpgrade}
}

// member is an index, constraint or stored object. Its ID hashes its definition, so two creations under
// one ID are identical.
type member[T any] struct {
	id         ID
	origin     causal.Dot
	isDropped  bool
	dropClock  causal.Clock
	definition T
	target     triggerTarget
	// predecessor is Change.Predecessor, and copyMasks the union of each Change.CopyMasks.
	predecessor ID
	copyMasks   []uint32
}

func findMember[T any](members []member[T], id ID) *member[T] {
	for i := range members {
		if members[i].id == id {
			return &members[i]
		}
	}
	return nil
}

func addMember[T any](members []member[T], id ID, origin causal.Dot, definition T) []member[T] {
	if findMember(members, id) != nil {
		return members
	}
	return append(slices.Clip(members), member[T]{id: id, origin: origin, definition: definition})
}

func dropMember[T any](members []member[T], id ID, clock causal.Clock) error {
	found := findMember(members, id)
	if found == nil {
		return newError(ErrUnknownObject, "ID %s", id)
	}
	found.isDropped, found.dropClock = true, clock
	return nil
}

func (t *tableState) findColumn(id commit.ColumnID) *columnState {
	for i := range t.columns {
		if t.columns[i].id == id {
			return &t.columns[i]
		}
	}
	return nil
}

func (t *tableState) findLiveColumn(name string) *columnState {
	for i := range t.columns {
		if t.columns[i].drop == nil && strings.EqualFold(t.columns[i].Name, name) {
			return &t.columns[i]
		}
	}
	return nil
}

func (t *tableState) isKeyColumn(id commit.ColumnID) bool { return slices.Contains(t.primaryKey, id) }

// findLiveDatabase returns zero if no live database has the name.
func (s *state) findLiveDatabase(name string) ID {
	for id, database := range s.databases {
		if !database.isDropped && strings.EqualFold(database.name, name) {
			return id
		}
	}
	return 0
}

func (s *state) findLiveTable(name tableName) *tableState {
	for _, table := range s.tables {
		if table.name.database == name.database && table.drop == nil && strings.EqualFold(table.name.name, name.name) {
			return table
		}
	}
	return nil
}

// countHolders counts the tables, other than except, that have or once had the name.
func (s *state) countHolders(name tableName, except commit.TableID) int {
	name = name.toLower()
	count := 0
	for id, table := range s.tables {
		if id != except && slices.Contains(table.heldNames, name) {
			count++
		}
	}
	return count
}

// The show methods return a definition under the current names.

func (d *ColumnDefinition) getExpressions() [3]*Expression {
	return [...]*Expression{&d.Default, &d.OnUpdate, &d.Generated}
}

func getColumnIDs(references []ColumnReference) []commit.ColumnID {
	ids := make([]commit.ColumnID, len(references))
	for i, reference := range references {
		ids[i] = reference.ID
	}
	return ids
}
