package schema

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/expression"
	"meshdb/internal/model/value"
)

// MySQL's limits.
const (
	maxNameLength  = 64
	maxColumnCount = 4096
)

const (
	// addedColumnBit is set in the ID of every column that CREATE TABLE did not declare.
	addedColumnBit = commit.AddedColumnBit
	// indexStorageBit is set in the StorageID of every secondary index, and in no table's ID.
	indexStorageBit = 1 << 63
)

// newError returns an error that wraps sentinel.
func newError(sentinel error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", sentinel, fmt.Sprintf(format, arguments...))
}

func getFirstError(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

func validateEach[T any](items []T, validate func(*T) error) error {
	for i := range items {
		if err := validate(&items[i]); err != nil {
			return err
		}
	}
	return nil
}

// validate checks everything that replay assumes of a planned change and that needs no catalog.
func (c *Change) validate() error {
	if len(c.Fill) != 0 && value.GetLength(c.Fill) != len(c.Fill) {
		return newError(ErrInvalidDefinition, "malformed fill value")
	}
	switch {
	case c.Kind == KindCreateTable && c.NewTable != nil && c.Table != 0 && c.Table&indexStorageBit == 0:
		return c.NewTable.validate()
	case c.Kind == KindAddColumn && c.NewColumn != nil && c.Column&addedColumnBit != 0 && len(c.Fill) != 0:
		return c.NewColumn.validate()
	case c.Kind == KindModifyColumn && c.NewColumn != nil && c.Expected.Column != nil:
		return getFirstError(c.NewColumn.validate(), c.Expected.Column.validate())
	case c.Kind == KindCreateIndex && c.NewIndex != nil:
		return c.NewIndex.validate()
	case c.Kind == KindAddForeignKey && c.NewForeignKey != nil:
		return c.NewForeignKey.validate()
	case c.Kind == KindAddCheck && c.NewCheck != nil:
		return c.NewCheck.validate()
	case c.Kind == KindCreateObject && c.NewObject != nil:
		return validateName(c.NewObject.Name)
	case c.Kind == KindUndoConfirmation && (c.Expected.Kind == KindConfirmDrop || c.Expected.Kind == KindEraseDropped):
		return nil
	}
	switch c.Kind {
	case KindCreateDatabase, KindRenameTable, KindRenameIndex, KindReserveName:
		return validateName(c.Name)
	case KindAlterDatabase, KindDropDatabase, KindRestoreDatabase, KindAlterTable, KindDropTable, KindRestoreTable,
		KindDropColumn, KindRestoreColumn, KindDropIndex, KindDropForeignKey, KindDropCheck, KindDropObject,
		KindDismissConflict, KindSetCredentials, KindRecordRevocation, KindAcceptDrop, KindConfirmDrop, KindEraseDropped, KindAllowOtherTypes:
		return nil
	default:
		return newError(ErrInvalidDefinition, "unknown or incomplete change of kind %q", c.Kind)
	}
}

func validateName(name string) error {
	if name == "" || utf8.RuneCountInString(name) > maxNameLength || !utf8.ValidString(name) {
		return newError(ErrInvalidDefinition, "the name %.80q must be 1 to %d characters of UTF-8", name, maxNameLength)
	}
	return nil
}

func (d *TableDefinition) findColumn(name string) int {
	return slices.IndexFunc(d.Columns, func(column ColumnDefinition) bool { return strings.EqualFold(column.Name, name) })
}

func (d *TableDefinition) validate() error {
	if len(d.Columns) == 0 || len(d.Columns) > maxColumnCount {
		return newError(ErrInvalidDefinition, "table %s must have 1 to %d columns", d.Name, maxColumnCount)
	}
	for i, column := range d.Columns {
		if d.findColumn(column.Name) != i || len(d.PrimaryKey) == 0 && strings.EqualFold(column.Name, HiddenKeyName) {
			return newError(ErrColumnExists, "%s", column.Name)
		}
	}
	return getFirstError(
		validateName(d.Name),
		validateEach(d.Columns, (*ColumnDefinition).validate),
		validateEach(d.Indexes, (*IndexDefinition).validate),
		validateEach(d.ForeignKeys, (*ForeignKeyDefinition).validate),
		validateEach(d.Checks, (*CheckDefinition).validate),
		validateReferences(ReferToColumns(d.PrimaryKey...)),
		validateEach(d.PrimaryKey, d.validateKeyColumn),
	)
}

func (d *TableDefinition) validateKeyColumn(name *string) error {
	position := d.findColumn(*name)
	if position < 0 {
		return newError(ErrUnknownColumn, "%s, in the primary key", *name)
	}
	switch column := d.Columns[position]; {
	case column.Generated.IsSet():
		return newError(ErrNotReplicable, "generated column %s cannot be in a primary key, because concurrent edits "+
			"of its inputs would change the key: use a UNIQUE index", column.Name)
	case column.Type == nil || !column.Type.HasOrderedKey() || !column.NotNull:
		return newError(ErrInvalidDefinition, "column %s cannot be in a primary key", column.Name)
	}
	return nil
}

func (d *ColumnDefinition) validate() error {
	if d.Type == nil {
		return newError(ErrInvalidDefinition, "column %s has no type", d.Name)
	}
	if d.AutoIncrement && getBigint(d.Type) == nil {
		return newError(ErrInvalidDefinition, "AUTO_INCREMENT column %s must have an integer type", d.Name)
	}
	return getFirstError(validateName(d.Name), d.Default.validate(), d.OnUpdate.validate(), d.Generated.validate(), cmp.Or(d.DeclaredPolicy, PolicyConflict).validate())
}

func (d *IndexDefinition) validate() error {
	if len(d.Columns) == 0 || len(d.PrefixLengths) != 0 && (len(d.PrefixLengths) != len(d.Columns) || slices.Min(d.PrefixLengths) < 0) {
		return newError(ErrInvalidDefinition, "index %s needs columns, and a prefix length for each or for none", d.Name)
	}
	return getFirstError(validateName(d.Name), validateReferences(d.Columns))
}

func (d *ForeignKeyDefinition) validate() error {
	if len(d.Columns) == 0 || len(d.Columns) != len(d.ParentColumns) {
		return newError(ErrInvalidForeignKey, "%s has %d columns and refers to %d", d.Name, len(d.Columns), len(d.ParentColumns))
	}
	return getFirstError(validateName(d.Name), validateReferences(d.Columns), validateReferences(d.ParentColumns))
}

func (d *CheckDefinition) validate() error {
	if !d.Expression.IsSet() {
		return newError(ErrInvalidExpression, "check %s has no expression", d.Name)
	}
	return getFirstError(validateName(d.Name), d.Expression.validate())
}

func validateReferences(references []ColumnReference) error {
	names := map[string]bool{}
	for _, reference := range references {
		name := strings.ToLower(reference.Name)
		if names[name] {
			return newError(ErrColumnExists, "%s", reference.Name)
		}
		names[name] = true
	}
	return nil
}

func (e Expression) validate() error {
	if !e.IsSet() && len(e.Columns) == 0 {
		return nil
	}
	template, err := e.parse()
	if err == nil && len(template.ColumnNames) != len(e.Columns) {
		return newError(ErrInvalidExpression, "%s is not bound to its columns", e.Text)
	}
	return err
}

func (e Expression) parse() (*expression.Template, error) {
	if !utf8.ValidString(e.Text) {
		return nil, newError(ErrInvalidExpression, "%.200q is not UTF-8: write binary strings in hexadecimal", e.Text)
	}
	template, err := expression.Parse(e.Text)
	if err != nil {
		return nil, fmt.Errorf("%w: %.200s: %w", ErrInvalidExpression, e.Text, err)
	} else if e.ComparesLikeQuery {
		return template.WithQueryRules(), nil
	}
	return template, nil
}
