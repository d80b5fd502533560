package schema

import (
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// The definitions in this file are the input of the Change constructors. A caller names columns and
// tables as SQL does and leaves every ID zero. Plan binds the names to IDs, and a Catalog shows each
// definition under the current names.

// HiddenKeyName names the BINARY(16) primary key of a table declared without one.
const HiddenKeyName = "mesh_row_id"

// NewDatabaseCollation is MySQL's default collation, which a new database gets unless it names another. The empty name of
// a collation in the catalog means utf8mb4_0900_bin.
const NewDatabaseCollation = "utf8mb4_0900_ai_ci"

// PrimaryKeyName is the name of every Table.Primary.
const PrimaryKeyName = "PRIMARY"

// Expression is a scalar SQL expression over the columns of one table. Empty Text means none.
type Expression struct {
	Text string
	// Columns holds the ID of each column reference in Text, in order of appearance.
	Columns []commit.ColumnID `json:",omitempty"`
	// NamesCurrentCollation is true for version 2 of an expression that has two; see expression.HasVersions. It is false in formats 1 to 3.
	NamesCurrentCollation bool `json:",omitzero"`
	// ComparesLikeQuery selects expression.Template.WithQueryRules, if the expression depends on that. It is false in formats 1 to 4.
	ComparesLikeQuery bool `json:",omitzero"`
}

// NewExpression returns an expression that is declared now.
func NewExpression(text string) Expression {
	return Expression{Text: text, NamesCurrentCollation: text != "", ComparesLikeQuery: text != ""}
}

// IsSet reports whether there is an expression.
func (e Expression) IsSet() bool { return e.Text != "" }

// ColumnDefinition is what SQL declares about a column.
type ColumnDefinition struct {
	Name          string
	Type          *value.Type
	NotNull       bool       `json:",omitzero"`
	AutoIncrement bool       `json:",omitzero"`
	Default       Expression `json:",omitzero"` // as written after DEFAULT: 'a', CURRENT_TIMESTAMP or (a + 1)
	OnUpdate      Expression `json:",omitzero"`
	Generated     Expression `json:",omitzero"`
	Virtual       bool       `json:",omitzero"` // only for display: no generated column is stored
	Comment       string     `json:",omitzero"`
	// DeclaredPolicy outranks an option in Comment; see policy.go.
	DeclaredPolicy Policy `json:",omitzero"`
}

// ColumnOrder is the FIRST or AFTER clause of a column. The zero value puts a new column last and
// leaves an existing one where it is.
type ColumnOrder struct {
	First bool            `json:",omitzero"`
	After ColumnReference `json:",omitzero"`
}

// ColumnReference names a column.
type ColumnReference struct {
	Name string
	ID   commit.ColumnID `json:",omitzero"`
}

// ReferToColumns returns references to the columns with the given names.
func ReferToColumns(names ...string) []ColumnReference {
	references := make([]ColumnReference, len(names))
	for i, name := range names {
		references[i].Name = name
	}
	return references
}

// GetColumnNames is the inverse of ReferToColumns.
func GetColumnNames(references []ColumnReference) []string {
	names := make([]string, len(references))
	for i, reference := range references {
		names[i] = reference.Name
	}
	return names
}

// IndexDefinition is what SQL declares about an index.
type IndexDefinition struct {
	ID      ID
	Name    string // Plan chooses one if it is empty
	Columns []ColumnReference
	// PrefixLengths is empty or parallel to Columns. Zero means the whole value.
	PrefixLengths []int  `json:",omitempty"`
	Unique        bool   `json:",omitzero"`
	Fulltext      bool   `json:",omitzero"`
	Comment       string `json:",omitzero"`
}

// ForeignKeyDefinition is what SQL declares about a foreign key.
type ForeignKeyDefinition struct {
	ID             ID
	Name           string // Plan chooses one if it is empty
	Columns        []ColumnReference
	ParentDatabase string // empty means the child's
	ParentTable    string
	ParentID       commit.TableID `json:",omitzero"` // zero until a table named ParentTable exists
	ParentColumns  []ColumnReference
	// OnDelete and OnUpdate hold the text of a sql.ForeignKeyReferentialAction, such as "SET NULL".
	OnDelete string `json:",omitzero"`
	OnUpdate string `json:",omitzero"`
}

// CheckDefinition is what SQL declares about a CHECK constraint.
type CheckDefinition struct {
	ID          ID
	Name        string // Plan chooses one if it is empty
	Expression  Expression
	NotEnforced bool `json:",omitzero"`
}

// TableOptions are the attributes of a table that do not affect its rows.
type TableOptions struct {
	Collation string `json:",omitzero"` // the default for new columns
	Comment   string `json:",omitzero"`
	// IsLocal is true if the rows stay on the node that wrote them. It is part of the table's ID, so it never changes.
	IsLocal bool `json:",omitzero"`
	// OmitsInvalidForeignKeys is true if the declared ENGINE, such as MyISAM, has no foreign keys in MySQL.
	OmitsInvalidForeignKeys bool `json:",omitzero"`
}

// TableDefinition is a CREATE TABLE statement.
type TableDefinition struct {
	Name string
	TableOptions
	Columns     []ColumnDefinition
	PrimaryKey  []string               `json:",omitempty"` // column names; empty for a hidden key
	Indexes     []IndexDefinition      `json:",omitempty"`
	ForeignKeys []ForeignKeyDefinition `json:",omitempty"`
	Checks      []CheckDefinition      `json:",omitempty"`
}

// ObjectKind is the namespace of a StoredObject.
type ObjectKind string

// The kinds of stored object.
const (
	ObjectView      ObjectKind = "VIEW"
	ObjectTrigger   ObjectKind = "TRIGGER"
	ObjectProcedure ObjectKind = "PROCEDURE"
	ObjectFunction  ObjectKind = "FUNCTION"
)

// StoredObject is a view, trigger, procedure or function. The catalog keeps its text without parsing it.
type StoredObject struct {
	ID        ID
	Kind      ObjectKind
	Name      string
	Statement string // the whole CREATE statement
	Body      string `json:",omitzero"` // a view's SELECT
	SQLMode   string `json:",omitzero"`
	// Definer is the account, as `user`@`host`, whose privileges a view, trigger or function has. It is empty if those of its user apply.
	Definer string `json:",omitzero"`
	// Collation is the collation_connection of its creator, which its literals have. A change of formats 1 to 4 lacks it.
	Collation string `json:",omitzero"`
	// IsCollationAssumed is true if the replay of such a change has set Collation.
	IsCollationAssumed bool `json:",omitzero"`
	// FollowsCaller is true if that change is known to have format 4, in which an object had the collation of each caller.
	FollowsCaller bool `json:",omitzero"`
	// HasResolvedNames is true for a view whose text gives each column its table. One of formats 1 to 4 has Sources instead.
	HasResolvedNames bool         `json:",omitzero"`
	Sources          *ViewSources `json:"-"`
	// Origin is the first of the procedures or functions that this one continues, by CREATE OR REPLACE or a revert. Replay sets a zero one; see withOrigin.
	Origin ID `json:",omitzero"`
	// CreatedUnixMicros, Definer and Collation do not count when two nodes' definitions are compared.
	CreatedUnixMicros int64 `json:",omitzero"`
}
