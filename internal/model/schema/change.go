package schema

import (
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// Kind says what a Change does. The strings are part of the disk and wire formats.
type Kind string

// The kinds of change. Each has a constructor, except KindUndoConfirmation, which only Catalog.Invert makes,
// KindReserveName, which only Catalog.OmitUndoneChanges makes, and KindAllowOtherTypes, which only Catalog.AllowOtherTypes makes.
const (
	KindCreateDatabase   Kind = "create_database"
	KindAlterDatabase    Kind = "alter_database"
	KindDropDatabase     Kind = "drop_database"
	KindRestoreDatabase  Kind = "restore_database"
	KindCreateTable      Kind = "create_table"
	KindRenameTable      Kind = "rename_table"
	KindAlterTable       Kind = "alter_table"
	KindDropTable        Kind = "drop_table"
	KindRestoreTable     Kind = "restore_table"
	KindAddColumn        Kind = "add_column"
	KindModifyColumn     Kind = "modify_column"
	KindDropColumn       Kind = "drop_column"
	KindRestoreColumn    Kind = "restore_column"
	KindCreateIndex      Kind = "create_index"
	KindRenameIndex      Kind = "rename_index"
	KindDropIndex        Kind = "drop_index"
	KindAddForeignKey    Kind = "add_foreign_key"
	KindDropForeignKey   Kind = "drop_foreign_key"
	KindAddCheck         Kind = "add_check"
	KindDropCheck        Kind = "drop_check"
	KindCreateObject     Kind = "create_object"
	KindDropObject       Kind = "drop_object"
	KindDismissConflict  Kind = "dismiss_conflict"
	KindAcceptDrop       Kind = "accept_drop"
	KindConfirmDrop      Kind = "confirm_drop"
	KindEraseDropped     Kind = "erase_dropped"
	KindUndoConfirmation Kind = "undo_confirmation"
	KindReserveName      Kind = "reserve_name"
	KindSetCredentials   Kind = "set_credentials"
	KindRecordRevocation Kind = "record_revocation"
	KindAllowOtherTypes  Kind = "allow_other_types"
)

// Change is one step of a DDL statement. It names existing objects by ID. Build one with a constructor
// and complete it with Catalog.Plan; only a completed change can go into a Record.
type Change struct {
	Kind Kind
	// ID is equal for the same step of the same migration on two nodes, so the step applies once.
	ID ID

	// The target of the change, or what it creates.
	Database ID              `json:",omitzero"`
	Table    commit.TableID  `json:",omitzero"`
	Column   commit.ColumnID `json:",omitzero"`
	Object   ID              `json:",omitzero"` // an index, constraint, stored object, conflict or scratch object

	// The names that the author saw, for Describe.
	TableName  string `json:",omitzero"`
	TargetName string `json:",omitzero"`

	// What the change writes.
	Name          string                `json:",omitzero"`
	Options       TableOptions          `json:",omitzero"`
	NewTable      *TableDefinition      `json:",omitzero"`
	NewColumn     *ColumnDefinition     `json:",omitzero"`
	NewIndex      *IndexDefinition      `json:",omitzero"`
	NewForeignKey *ForeignKeyDefinition `json:",omitzero"`
	NewCheck      *CheckDefinition      `json:",omitzero"`
	NewObject     *StoredObject         `json:",omitzero"`
	Order         ColumnOrder           `json:",omitzero"`
	Fill          value.Value           `json:",omitempty"`

	// Expected is what the change replaces. If replay finds something else, the change is a Conflict.
	Expected Expected `json:",omitzero"`
	// Predecessor is, in an added foreign key, the last one by its columns, if none of those has had its target. Formats 1 to 4 lack it.
	Predecessor ID `json:",omitzero"`
	// CopyMasks has, in an added foreign key, the bits in which the identities of copied parents differ from their defaults. Formats 1 to 4 lack it.
	CopyMasks []uint32 `json:",omitempty"`
	// Reverted is set in a drop of an index, constraint or stored object that Invert made.
	Reverted Reverted `json:",omitzero"`
	// Seen holds, for each table that a drop affects, the writes that its author had seen.
	Seen map[commit.TableID]causal.Coverage `json:",omitempty"`
	// SeenObjects lists, in the drop of a database, the stored objects that the author had seen. In the drop of a table, it lists the triggers
	// that the author left to the next table with its name. It is nil in formats 1 to 4.
	SeenObjects []ID `json:",omitzero"`
	// TriggerTable is, in the creation of a trigger, the table that the author meant. Formats 1 to 4 lack it.
	TriggerTable commit.TableID `json:",omitzero"`
	// Replaces is, in the creation of an index, constraint or stored object, the last dropped one with its name. SeenReplacements lists, in
	// the drop of one, that of each creation which the author had seen. Formats 1 to 4 lack both.
	Replaces         ID   `json:",omitzero"`
	SeenReplacements []ID `json:",omitzero"`
	// Successors lists, in the drop of a node-local table's column, the columns to which a migration has copied it. In the drop of
	// such a table, it is commit.PresenceColumn if its rows were copied. Formats 1 to 4 lack it.
	Successors []commit.ColumnID `json:",omitempty"`
	// Missed lists, in a drop, the first commit of each epoch that Seen omits because a copy lacks one of its writes. Formats 1 to 4 lack it.
	Missed []causal.Dot `json:",omitempty"`
	// SeesOwnCommit lists the tables of Seen in which the author had also seen the writes of the change's own commit, a branch merge.
	SeesOwnCommit []commit.TableID `json:",omitempty"`
	// FollowsUpgrade is set in a restore, except in one of format 1 or 2. No drop of those formats has seen such a restore.
	FollowsUpgrade bool `json:",omitzero"`
	// SeenDropCount is set by Catalog.AcceptSeenDrops, to the number of drops of the object that the author had seen.
	SeenDropCount int `json:",omitzero"`
	// SeenChanges lists, in a drop, the changes to its tables or its column that the author had seen. It is nil in
	// a drop of format 1 or 2. For KindSetCredentials, it lists the revocations.
	SeenChanges []ID `json:",omitzero"`
	// SeenForeignKeys lists, in a KindAddForeignKey and the drop of a table, column or foreign key, the foreign keys that the author's table had or had had. It is nil in formats 1 to 4.
	// A KindAddForeignKey also lists the latest added keys of other tables.
	SeenForeignKeys []ID `json:",omitzero"`
	// Dependents lists the indexes and constraints on a dropped object that the author knew of. In a restore,
	// it lists the confirmations of the drop, and for KindSetCredentials the changes that it replaces. For
	// KindRecordRevocation, it lists the known replacements of each replacedConflict.
	Dependents []ID `json:",omitempty"`
	// Widened lists, as "table.column", the columns that the change widened because they hold
	// AUTO_INCREMENT values. The SQL layer warns of each.
	Widened []string `json:",omitempty"`
	// PrefersSignedKey is set in a retype of an integer key column: if no type contains both it and a concurrent retype, the
	// column becomes a signed BIGINT. Formats 1 and 2 lack it, and their rows can have keys that fit only the first type.
	PrefersSignedKey bool `json:",omitzero"`
	// SeesRepeatedCreation is set in a rename whose author knew that several nodes had created the table or column. Formats 1 to 4 lack it.
	SeesRepeatedCreation bool `json:",omitzero"`
	// ConvertsLocalRows is set in a LocalRetype, and RevertsLocalRetype in the revert of one. Formats 1 to 4 lack both.
	ConvertsLocalRows  bool `json:",omitzero"`
	RevertsLocalRetype bool `json:",omitzero"`

	// Salt, unless zero, gives the table of CreateTable an ID that no equal statement gets. It is not stored.
	Salt uint64 `json:"-"`

	// isInverse is set by Invert, and isReduced by reduceIndex. Neither is stored.
	isInverse, isReduced bool
}

// Expected holds the attributes that the author of a Change saw before it.
type Expected struct {
	Kind     Kind              `json:",omitzero"` // of the confirmation that is undone
	Database ID                `json:",omitzero"`
	Name     string            `json:",omitzero"`
	Options  TableOptions      `json:",omitzero"`
	Column   *ColumnDefinition `json:",omitzero"`
	Order    ColumnOrder       `json:",omitzero"`
}

// Record is the schema changes of one commit.
type Record struct {
	Clock   causal.Clock
	Dot     causal.Dot
	Changes []Change
}

// CreateDatabase is CREATE DATABASE. An empty collation means the server's default.
func CreateDatabase(name, collation string) Change {
	return Change{Kind: KindCreateDatabase, Name: name, Options: TableOptions{Collation: collation}}
}

// AlterDatabase sets a database's default collation.
func AlterDatabase(database ID, collation string) Change {
	return Change{Kind: KindAlterDatabase, Database: database, Options: TableOptions{Collation: collation}}
}

// DropDatabase drops a database and its tables.
func DropDatabase(database ID) Change { return Change{Kind: KindDropDatabase, Database: database} }

// RestoreDatabase undoes the drop of a database and its stored objects. Its tables stay dropped.
func RestoreDatabase(database ID) Change {
	return Change{Kind: KindRestoreDatabase, Database: database}
}

// CreateTable is CREATE TABLE. The planned change's Table is the new table's ID.
func CreateTable(database ID, definition TableDefinition) Change {
	return Change{Kind: KindCreateTable, Database: database, NewTable: &definition}
}

// RenameTable gives a table a name in database, which can be the one that it is in.
func RenameTable(table commit.TableID, database ID, name string) Change {
	return Change{Kind: KindRenameTable, Table: table, Database: database, Name: name}
}

// AlterTable replaces a table's options.
func AlterTable(table commit.TableID, options TableOptions) Change {
	return Change{Kind: KindAlterTable, Table: table, Options: options}
}

// DropTable is DROP TABLE. Foreign keys that refer to the table bind to the next table of its name.
func DropTable(table commit.TableID) Change { return Change{Kind: KindDropTable, Table: table} }

// RestoreTable undoes the drop of a table, and of its database.
func RestoreTable(table commit.TableID) Change { return Change{Kind: KindRestoreTable, Table: table} }

// AddColumn is ADD COLUMN. Existing rows show fill. If fill is nil, Plan uses a constant default, or
// else the implicit default of a NOT NULL column, or else NULL.
func AddColumn(table commit.TableID, definition ColumnDefinition, order ColumnOrder, fill value.Value) Change {
	return Change{Kind: KindAddColumn, Table: table, NewColumn: &definition, Order: order, Fill: fill}
}

// ModifyColumn renames, retypes, moves or otherwise redefines a column. Concurrent changes to
// different attributes merge.
func ModifyColumn(table commit.TableID, column commit.ColumnID, definition ColumnDefinition, order ColumnOrder) Change {
	return Change{Kind: KindModifyColumn, Table: table, Column: column, NewColumn: &definition, Order: order}
}

// DropColumn is DROP COLUMN. The column leaves every index, and checks on it alone go with it.
func DropColumn(table commit.TableID, column commit.ColumnID) Change {
	return Change{Kind: KindDropColumn, Table: table, Column: column}
}

// RestoreColumn undoes the drop of a column, and of the indexes and checks that went with it.
func RestoreColumn(table commit.TableID, column commit.ColumnID) Change {
	return Change{Kind: KindRestoreColumn, Table: table, Column: column}
}

// CreateIndex is CREATE INDEX.
func CreateIndex(table commit.TableID, definition IndexDefinition) Change {
	return Change{Kind: KindCreateIndex, Table: table, NewIndex: &definition}
}

// RenameIndex is RENAME INDEX.
func RenameIndex(table commit.TableID, index ID, name string) Change {
	return Change{Kind: KindRenameIndex, Table: table, Object: index, Name: name}
}

// DropIndex is DROP INDEX. A foreign key that used the index gets a hidden one.
func DropIndex(table commit.TableID, index ID) Change {
	return Change{Kind: KindDropIndex, Table: table, Object: index}
}

// AddForeignKey is ADD FOREIGN KEY. The parent table need not exist yet.
func AddForeignKey(table commit.TableID, definition ForeignKeyDefinition) Change {
	return Change{Kind: KindAddForeignKey, Table: table, NewForeignKey: &definition}
}

// DropForeignKey is DROP FOREIGN KEY.
func DropForeignKey(table commit.TableID, foreignKey ID) Change {
	return Change{Kind: KindDropForeignKey, Table: table, Object: foreignKey}
}

// AddCheck is ADD CHECK.
func AddCheck(table commit.TableID, definition CheckDefinition) Change {
	return Change{Kind: KindAddCheck, Table: table, NewCheck: &definition}
}

// DropCheck is DROP CHECK.
func DropCheck(table commit.TableID, check ID) Change {
	return Change{Kind: KindDropCheck, Table: table, Object: check}
}

// CreateObject creates a view, trigger or stored procedure.
func CreateObject(database ID, object StoredObject) Change {
	return Change{Kind: KindCreateObject, Database: database, NewObject: &object}
}

// DropObject drops a view, trigger or stored procedure.
func DropObject(database, object ID) Change {
	return Change{Kind: KindDropObject, Database: database, Object: object}
}

// DismissConflict closes a Conflict and keeps the catalog as it is.
func DismissConflict(conflict ID) Change { return Change{Kind: KindDismissConflict, Object: conflict} }

// AcceptDrop makes the drop of a table, or of its column unless that is zero, cover the change's own commit.
// What that commit writes to the dropped object is then in no conflict.
func AcceptDrop(table commit.TableID, column commit.ColumnID) Change {
	return Change{Kind: KindAcceptDrop, Table: table, Column: column}
}

// AcceptSeenDrops is AcceptDrop for the drops that c has. The commit's writes still conflict with any other.
func (c *Catalog) AcceptSeenDrops(table commit.TableID, column commit.ColumnID) Change {
	return Change{Kind: KindAcceptDrop, Table: table, Column: column, SeenDropCount: c.state.tables[table].getDropState(column).dropCount}
}

// ConfirmDrop is AcceptDrop for a person's decision that the drop stands. It conflicts with a concurrent restore.
func ConfirmDrop(table commit.TableID, column commit.ColumnID) Change {
	return Change{Kind: KindConfirmDrop, Table: table, Column: column}
}

// EraseDropped is ConfirmDrop for a commit that erases the dropped data.
func EraseDropped(table commit.TableID, column commit.ColumnID) Change {
	return Change{Kind: KindEraseDropped, Table: table, Column: column}
}
