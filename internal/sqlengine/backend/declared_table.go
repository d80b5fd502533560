package backend

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// declaredTable is a table as it was declared, for DDL, SHOW and information_schema. It is never
// shared, because go-mysql-server modifies the columns of a table that it alters.
type declaredTable struct {
	*table
	foreignKeyHooks
}

var (
	_ sql.ForeignKeyTable   = declaredTable{}
	_ sql.CheckTable        = declaredTable{}
	_ sql.TruncateableTable = declaredTable{}
)

func newDeclaredTable(definition *schema.Table, branchName string) declaredTable {
	declared := newTable(definition, branchName, false, nil)
	for position, column := range declared.columns.Schema {
		column.Virtual = definition.Columns[position].Virtual
		if column.Generated != nil && column.Virtual {
			column.Extra = "VIRTUAL GENERATED"
		} else if column.Generated != nil {
			column.Extra = "STORED GENERATED"
		}
	}
	declared.columns.PkOrdinals = slices.Clone(declared.columns.PkOrdinals)
	declared.indexes = slices.DeleteFunc(declared.indexes, func(listed sql.Index) bool { return listed.(*Index).definition.Hidden })
	return declaredTable{table: declared}
}

func (t declaredTable) GetChecks(*sql.Context) (checks []sql.CheckDefinition, _ error) {
	for _, check := range t.definition.Checks {
		checks = append(checks, sql.CheckDefinition{Name: check.Name, CheckExpression: check.Expression.Text, Enforced: !check.NotEnforced})
	}
	return checks, nil
}

func (t declaredTable) GetDeclaredForeignKeys(*sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return t.convertForeignKeys(t.definition.ForeignKeys), nil
}

func (t declaredTable) GetReferencedForeignKeys(*sql.Context) ([]sql.ForeignKeyConstraint, error) {
	return t.convertForeignKeys(t.definition.ReferencedBy), nil
}

func (t declaredTable) convertForeignKeys(keys []*schema.ForeignKey) (converted []sql.ForeignKeyConstraint) {
	convertAction := func(action string) sql.ForeignKeyReferentialAction {
		if action == "" {
			return sql.ForeignKeyReferentialAction_DefaultAction
		}
		return sql.ForeignKeyReferentialAction(action)
	}
	for _, key := range keys {
		converted = append(converted, sql.ForeignKeyConstraint{
			Name: key.Name, IsResolved: true, OnDelete: convertAction(key.OnDelete), OnUpdate: convertAction(key.OnUpdate),
			Database: joinDatabaseName(key.Child.DatabaseName, t.branchName), Table: key.Child.Name, Columns: schema.GetColumnNames(key.Columns),
			ParentDatabase: joinDatabaseName(key.ParentDatabase, t.branchName), ParentTable: key.ParentTable, ParentColumns: schema.GetColumnNames(key.ParentColumns),
		})
	}
	return converted
}

// Truncate deletes the rows that the transaction sees. Rows that other nodes add meanwhile stay.
func (t declaredTable) Truncate(ctx *sql.Context) (int, error) {
	source, err := getTransaction(ctx).openForWrite(ctx, t.branchName)
	if err != nil {
		return 0, err
	}
	rows, err := source.Scan(t.definition, t.definition.Primary, store.KeyRange{})
	if err != nil {
		return 0, err
	}
	rowCount := 0
	for ; err == nil && rows.Next(); rowCount++ {
		err = source.Delete(t.definition, rows.GetKey())
	}
	return rowCount, errors.Join(err, rows.Close())
}

// foreignKeyHooks completes sql.ForeignKeyTable. Builder replaces every caller of these methods.
type foreignKeyHooks struct{}

func (foreignKeyHooks) CreateIndexForForeignKey(*sql.Context, sql.IndexDef) error {
	return errors.ErrUnsupported
}

func (foreignKeyHooks) AddForeignKey(*sql.Context, sql.ForeignKeyConstraint) error {
	return errors.ErrUnsupported
}

func (foreignKeyHooks) DropForeignKey(*sql.Context, string, string, string) error {
	return errors.ErrUnsupported
}

func (foreignKeyHooks) UpdateForeignKey(*sql.Context, string, sql.ForeignKeyConstraint) error {
	return errors.ErrUnsupported
}

func (foreignKeyHooks) GetForeignKeyEditor(*sql.Context) sql.ForeignKeyEditor { return nil }
