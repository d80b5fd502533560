package backend

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/syntax"
	"meshdb/internal/storage/store"
)

// NewUnsupportedError refuses feature by name, and says what to do instead.
func NewUnsupportedError(feature, alternative string) error {
	return syntax.NewUnsupportedError(feature, alternative)
}

// constraintRaceError is the store.ErrSerialization of a transaction whose rows, together with those of
// another commit, break a constraint.
type constraintRaceError struct{ conflict store.Conflict }

func (e *constraintRaceError) Unwrap() error { return store.ErrSerialization }

func (e *constraintRaceError) Error() string {
	return fmt.Sprintf("together with another commit, the transaction would break a %s constraint of table %s",
		e.conflict.Kind, e.conflict.Table.Name)
}

// formatValues formats the values at positions as MySQL does in a constraint error.
func formatValues(values []value.Value, positions []int) string {
	texts := make([]string, len(positions))
	for i, position := range positions {
		texts[i] = values[position].String()
	}
	return strings.Join(texts, "-")
}

// newDuplicateError returns the error that REPLACE and ON DUPLICATE KEY UPDATE take the existing row from.
func newDuplicateError(table *schema.Table, index *schema.Index, values []value.Value, existing sql.Row) error {
	message := fmt.Sprintf("Duplicate entry '%s' for key '%s.%s'", formatValues(values, index.Positions), table.Name, index.Name)
	return sql.NewUniqueKeyErr(message, index == table.Primary, existing)
}

func newSharedValueError(table *schema.Table, index *schema.Index, values []value.Value) error {
	return mysql.NewSQLError(mysql.ERDupEntry, mysql.SSDupKey, "Duplicate entry '%s' for key '%s.%s'; REPLACE would delete another row of its unique conflict, "+
		"so use UPDATE or resolve that first", formatValues(values, index.Positions), table.Name, index.Name)
}

func newMissingParentError(key *schema.ForeignKey, childValues []value.Value, suffix string) error {
	return sql.ErrForeignKeyChildViolation.New(key.Name, key.Child.Name, key.ParentTable,
		"["+formatValues(childValues, key.ChildIndex.Positions[:key.ColumnCount])+"]"+suffix)
}

func newLostParentError(key *schema.ForeignKey, childValues []value.Value) error {
	return mysql.NewSQLError(mysql.ErNoReferencedRow2, mysql.SSDupKey, "cannot change the primary key of a row of table %s: its value [%s] for foreign key %s "+
		"has passed to another row of table %s; resolve the row's foreign_key conflict first",
		key.Child.Name, formatValues(childValues, key.ChildIndex.Positions[:key.ColumnCount]), key.Name, key.ParentTable)
}

func newSharedParentError(key *schema.ForeignKey, referenced string) error {
	return mysql.NewSQLError(mysql.ERRowIsReferenced2, mysql.SSDupKey, "cannot update a parent row: several rows of table %s have the value %s, and foreign key %s "+
		"cannot cascade to the rows of table %s that were written for this one; repeat the update under foreign_key_checks=0, "+
		"then correct the rows that mesh_conflicts lists",
		key.ParentTable, referenced, key.Name, key.Child.Name)
}

func newGeneratedValueError(table *schema.Table, column *schema.Column) error {
	return mysql.NewSQLError(mysql.ERWarnDataOutOfRange, mysql.SSDataOutOfRange,
		"Out of range value for column '%s': its expression fails or does not fit %s in a row of table %s", column.Name, column.Type, table.Name)
}

// convertConflict returns MySQL's error for a schema change that an existing row does not satisfy.
func convertConflict(conflict store.Conflict) error {
	table := conflict.Table
	isSubject := func(id schema.ID) bool { return uint64(id) == conflict.Subject }
	if i := slices.IndexFunc(table.Indexes, func(index *schema.Index) bool { return isSubject(index.ID) }); i >= 0 &&
		conflict.Kind == merge.ConflictUnique {
		return mysql.NewSQLError(mysql.ERDupEntry, mysql.SSDupKey, "Duplicate entry for key '%s.%s'", table.Name, table.Indexes[i].Name)
	}
	if i := slices.IndexFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool { return isSubject(key.ID) }); i >= 0 {
		return mysql.NewSQLError(mysql.ErNoReferencedRow2, mysql.SSDupKey, "a row of table %s has no parent in table %s, which foreign key %s requires",
			table.Name, table.ForeignKeys[i].ParentTable, table.ForeignKeys[i].Name)
	}
	if i := slices.IndexFunc(table.Checks, func(check *schema.Check) bool { return isSubject(check.ID) }); i >= 0 {
		return sql.ErrCheckConstraintViolated.New(table.Checks[i].Name)
	}
	i := slices.IndexFunc(table.Columns, func(column *schema.Column) bool { return isSubject(schema.ID(column.ID)) })
	switch {
	case i < 0:
		return store.ErrSerialization // a write to a table or column that was dropped meanwhile
	case conflict.Kind == merge.ConflictCheck && !table.Columns[i].NotNull:
		return newGeneratedValueError(table, table.Columns[i])
	case conflict.Kind == merge.ConflictCheck:
		return sql.ErrInsertIntoNonNullableProvidedNull.New(table.Columns[i].Name)
	default:
		return mysql.NewSQLError(mysql.ERWarnDataTruncated, "01000", "Data truncated for column '%s': a row of table %s holds a value that does not fit %s",
			table.Columns[i].Name, table.Name, table.Columns[i].Type)
	}
}
