package schema

import (
	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/value"
)

// EncodeChanges returns the value of commit.Header.Schema.
func EncodeChanges(changes []Change) []byte { panic("unimplemented") }

// DecodeChanges is the inverse of EncodeChanges. It rejects malformed changes.
func DecodeChanges(encoded []byte) ([]Change, error) { panic("unimplemented") }

// NewCatalog returns the catalog of the empty commit set.
func NewCatalog() *Catalog { panic("unimplemented") }

// Replay returns the catalog of c's records plus records, replayed in (clock, dot) order. It ignores
// records that c already holds. A change that cannot apply becomes a Conflict.
func (c *Catalog) Replay(records []Record) *Catalog { panic("unimplemented") }

// Plan validates a local change against c and assigns the IDs of what it creates. It returns the
// completed change and the catalog with it applied. A drop calls getSeen for each table it affects.
func (c *Catalog) Plan(change Change, getSeen func(*Table) (causal.Coverage, error)) (Change, *Catalog, error) {
	panic("unimplemented")
}

// GetDatabase returns the live database with that name, compared without case, or nil.
func (c *Catalog) GetDatabase(name string) *Database { panic("unimplemented") }

// GetTable returns the live table with that name, compared without case, or nil.
func (d *Database) GetTable(name string) *Table { panic("unimplemented") }

// NeedsRebuild reports whether any existing row of a table can have different index entries or
// conflicts under after than under before, so that the store must scan it. A change to the parent side
// of one of the table's foreign keys counts. A rename or a plain ADD COLUMN does not.
func NeedsRebuild(before, after *Table) bool { panic("unimplemented") }

// GetPosition returns the position of a live column, or -1. It is on the merge's critical path.
func (t *Table) GetPosition(id commit.ColumnID) int { panic("unimplemented") }

// AppendKey appends the key components of index, which can be t.Primary, for a row's values.
func (t *Table) AppendKey(key []byte, index *Index, values []value.Value) []byte {
	panic("unimplemented")
}

// ComputeGenerated sets the generated columns of values from the others. An evaluation error gives NULL.
func (t *Table) ComputeGenerated(values []value.Value) { panic("unimplemented") }

// IsSatisfied reports whether a row's values pass the check. An evaluation error is a failure; an
// unenforced check always passes. It is safe for concurrent use.
func (c *Check) IsSatisfied(values []value.Value) bool { panic("unimplemented") }

// GetColumn returns the live column with that name, compared without case, or nil.
func (t *Table) GetColumn(name string) *Column { panic("unimplemented") }

// GetIndex returns the declared secondary index with that name, compared without case, or nil.
func (t *Table) GetIndex(name string) *Index { panic("unimplemented") }

// GetForeignKey returns the foreign key with that name, compared without case, or nil.
func (t *Table) GetForeignKey(name string) *ForeignKey { panic("unimplemented") }

// GetCheck returns the check with that name, compared without case, or nil.
func (t *Table) GetCheck(name string) *Check { panic("unimplemented") }

// GetObject returns the stored object of that kind and name, compared without case, or nil.
func (d *Database) GetObject(kind ObjectKind, name string) *StoredObject { panic("unimplemented") }

// GetDefinition returns a definition that creates a table like t. The caller can modify it.
func (t *Table) GetDefinition() TableDefinition { panic("unimplemented") }

// RecreateTable returns the changes that replace an empty table by one with another definition, such
// as another primary key. Foreign keys that refer to the table move to its replacement.
func RecreateTable(table *Table, definition TableDefinition) []Change { panic("unimplemented") }

// Invert returns the changes that undo a record's changes, to be given to Plan in order.
func (c *Catalog) Invert(changes []Change) ([]Change, error) { panic("unimplemented") }

// Describe returns a planned change as SQL, or as similar text where SQL has no such statement.
func (c *Change) Describe() string { panic("unimplemented") }
