// Package schema holds the catalog of databases, tables and constraints, and derives it by replaying
// schema commits. A Catalog and everything reachable from it is immutable. The package does no I/O.
//
// A catalog is a pure function of its set of records, and is valid for every set: names are distinct,
// every index and constraint refers to live columns of fitting types, and every table and column that
// any record created is in it, live or dropped. A change that this overrides is listed as a Conflict.
//
// Plan binds a local change to IDs, Replay applies changes to an internal state that forgets nothing,
// and buildCatalog derives the valid schema from that state.
package schema

import (
	"slices"
	"strings"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// ID is the stable ID of a database, index, constraint or stored object.
type ID uint64

// Catalog is the schema after a set of schema commits.
type Catalog struct {
	Databases []*Database // live databases, sorted by name
	// Tables holds every table ever created, dropped ones included: their rows can still arrive.
	Tables map[commit.TableID]*Table
	// Conflicts lists the unresolved changes that could not apply as written.
	Conflicts []Conflict

	state        *state
	records      []Record // sorted
	replayed     *state   // the state of records alone; it differs from state after Plan
	builtTables  map[*tableState]*builtTable
	allConflicts []Conflict // dismissed ones included
	// resembledTables caches ListResembledTables by table ID.
	resembledTables *sync.Map
}

// Database is a namespace of tables and stored objects.
type Database struct {
	ID        ID
	Name      string
	Collation string
	Tables    []*Table        // live tables, sorted by name
	Objects   []*StoredObject // in order of creation

	inactiveObjects []*StoredObject
}

// Table describes a table. A row's values are a slice parallel to Columns; an index into it is a position.
type Table struct {
	ID           commit.TableID
	DatabaseID   ID
	DatabaseName string
	Name         string
	TableOptions
	Columns []*Column // live columns in SQL order; a hidden primary key is last
	// Primary is the primary key. Its StorageID is the table's ID.
	Primary *Index
	// Indexes, ForeignKeys and Checks are empty in a dropped table. Indexes excludes Primary.
	Indexes     []*Index
	ForeignKeys []*ForeignKey
	Checks      []*Check
	// FulltextIndexes is not part of Indexes, because they store no entries.
	FulltextIndexes []*Index
	// ReferencedBy lists the foreign keys whose Parent is this table.
	ReferencedBy []*ForeignKey
	// DroppedColumns lists the columns that were dropped.
	DroppedColumns []*Column
	// TermPositions lists the positions of the columns with MayHaveTerms.
	TermPositions []int
	// MayHoldReferences is true if a version of any column, live or dropped, can be a value.Reference.
	MayHoldReferences bool
	// ReplacesParent is true if the table took the name of a dropped one that rows of a live table can refer to.
	ReplacesParent bool
	// Drop is nil unless the table, or its database, was dropped.
	Drop *Drop

	creationPositions  []int // indexed by column ID; -1 for no live column
	addedColumns       []addedColumn
	generatedPositions []int // in order of evaluation
}

// Drop records what every author of a drop had seen. Other writes to the dropped object are conflicts.
type Drop struct {
	Seen causal.Coverage
	// Accepted is the part of Seen that AcceptDrop and EraseDropped added.
	Accepted causal.Coverage
	// SeenTypes holds the types under which the authors saw the columns that may hold other types. A value that does not fit one
	// was hidden from that author, even if a concurrent change has widened the column.
	SeenTypes []SeenType
	// Successors is the union of each Change.Successors.
	Successors []commit.ColumnID

	commits []causal.Dot
}

// IsOwnCommit reports whether dot is one of the commits that dropped the object.
func (d *Drop) IsOwnCommit(dot causal.Dot) bool { return slices.Contains(d.commits, dot) }

// SeenType is the type of Column on the node of an author of a drop.
type SeenType struct {
	Column commit.ColumnID
	Type   *value.Type
}

// Column describes a column.
type Column struct {
	// ID is 1, 2, ... for the columns of CREATE TABLE, which keeps rows small, and a hash with its top
	// bit set for columns added later.
	ID commit.ColumnID
	ColumnDefinition
	// Fill is shown by rows that have no version of the column, because it was added after them.
	Fill value.Value
	// WrittenFill is Fill under the type that the column was added with.
	WrittenFill value.Value
	// HasFillConflict is true if a row that shows Fill is in a schema conflict: WrittenFill does not fit the type, or
	// LocalRetypes is in the order of replay.
	LocalRetypes []LocalRetype
	// HasRowDefault is true.
	HasFillConflict bool
	// HasRowDefault is true if the column was added with a default that differs between rows.
	HasRowDefault bool
	// IsAdded is true for a stored column that CREATE TABLE did not declare, and IsAddedToGroup if it was added with
	// the comment of its group. A write of a node that lacked such a column means Fill.
	IsAdded, IsAddedToGroup bool
	// IsWidenedKey is true for an AUTO_INCREMENT column that was declared with a narrower type.
	IsWidenedKey bool
	// IsStored is false for primary key and generated columns, which have no register.
	IsStored bool
	// MayHoldOtherTypes is true if any node may have written the column under another type, so that
	// stored values need Type.Coerce.
	MayHoldOtherTypes bool
	// MayHaveTerms is true if any node may have written the column under PolicySum.
	MayHaveTerms bool
	// MayHoldReferences is true if any node may have written the column under PolicyLazy. Nothing derived can use it then.
	MayHoldReferences bool
	Group             string // from COMMENT 'mesh:group=NAME', or from a composite foreign key
	Policy            Policy // the one in effect: the declared one, or else the default
	Hidden            bool   // the primary key of a table declared without one
	Drop              *Drop
	// GroupMembers lists the live columns of Group, also for a dropped column.
	GroupMembers []*Column
	// KeyPositions lists the primary key columns that share a group's comment or a foreign key with the column, or with a member of Group.
	// An update of one of them writes the column too.
	KeyPositions []int

	generator boundProgram
}

// Index describes a primary key or secondary index.
type Index struct {
	IndexDefinition
	// StorageID prefixes the index's entries. It changes whenever the entry of any row could change,
	// and no two indexes of a catalog share it.
	StorageID uint64
	Positions []int
	Hidden    bool // exists only because a foreign key needs it
}

// ForeignKey describes a foreign key. The first ColumnCount key components of ChildIndex and
// ParentIndex are its columns, encoded alike. Either index can be a primary key.
type ForeignKey struct {
	ForeignKeyDefinition
	ColumnCount int
	Child       *Table
	ChildIndex  *Index
	// Parent and ParentIndex are nil while the referenced table does not exist.
	Parent      *Table
	ParentIndex *Index
	// MayHaveOtherMarks is true if a child can have been written for an earlier table with the parent's name, or under
	// another collation or kind of type of the referenced columns.
	MayHaveOtherMarks bool
	// FormerTargets lists, oldest first, the targets from which migrations have moved the foreign key. AbandonedTargets lists those to
	// which they moved it before it returned.
	FormerTargets, AbandonedTargets []ReferenceTarget
	// CopyMasks is that of the first target. A reference without a mark also means its default identity XOR any of them.
	CopyMasks []uint32
	// PreviousDropClock is the clock of the last drop of a foreign key between the same columns, or zero.
	PreviousDropClock causal.Clock
	// DropClock is zero, except in a dropped result of Catalog.ListLastForeignKeys.
	DropClock causal.Clock
	// Drops lists, in clock order, the commits that dropped a result of Catalog.ListFormerReferences.
	Drops []Record
}

// RefersToUniqueKey reports whether the referenced columns are a whole primary key or UNIQUE index, and so name one row.
func (k *ForeignKey) RefersToUniqueKey() bool {
	return k.Parent != nil && k.ParentIndex.Unique && k.ColumnCount == len(k.ParentIndex.Positions)
}

// RefersToUniqueIndex is RefersToUniqueKey without the primary key.
func (k *ForeignKey) RefersToUniqueIndex() bool {
	return k.RefersToUniqueKey() && k.ParentIndex != k.Parent.Primary
}

// FindNotNullColumn returns a NOT NULL column that a referential action would set to NULL, or nil.
func (k *ForeignKey) FindNotNullColumn() *Column {
	for _, position := range k.ChildIndex.Positions[:k.ColumnCount] {
		if column := k.Child.Columns[position]; column.NotNull && (strings.EqualFold(k.OnDelete, "SET NULL") || strings.EqualFold(k.OnUpdate, "SET NULL")) {
			return column
		}
	}
	return nil
}

// Check describes an enforced or unenforced CHECK constraint.
type Check struct {
	CheckDefinition

	condition boundProgram
}

// Conflict is a schema change that could not apply as written.
type Conflict struct {
	ID        ID // equal on every node
	Commit    causal.Dot
	Table     commit.TableID // zero if the change names no table
	Statement string         // the change, as SQL or a description
	Reason    string
	// ConcurrentCommits replaces Commit in a conflict over an account's credentials. The catalog does not know which one stands.
	ConcurrentCommits []causal.Dot

	cause  error
	column commit.ColumnID
	// isAllowed is true if Plan accepts a change that opens the conflict, which one step of a valid migration can.
	isAllowed bool
}
