package storetest

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/schema/schematest"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// TryChangeSchema commits semicolon-separated DDL in schematest.DefaultDatabase, which it creates if needed.
func (n *Node) TryChangeSchema(ddl string) (causal.Dot, error) {
	transaction := n.Begin()
	defer transaction.Rollback()
	if transaction.GetCatalog().GetDatabase(schematest.DefaultDatabase) == nil {
		ddl = "CREATE DATABASE " + schematest.DefaultDatabase + ";" + ddl
	}
	err := schematest.Apply(transaction.GetCatalog(), ddl, func(change schema.Change) (*schema.Catalog, error) {
		err := transaction.ChangeSchema(change)
		return transaction.GetCatalog(), err
	})
	if err != nil {
		return causal.Dot{}, err
	}
	result, err := transaction.Commit(context.Background(), store.CommitOptions{})
	return result.Commit, err
}

// ChangeSchema is TryChangeSchema for DDL that must succeed.
func (n *Node) ChangeSchema(ddl string) causal.Dot {
	n.t.Helper()
	dot, err := n.TryChangeSchema(ddl)
	require.NoError(n.t, err)
	return dot
}

// GetTable returns the live table with that name.
func (n *Node) GetTable(name string) *schema.Table {
	n.t.Helper()
	view := n.AcquireView()
	defer view.Release()
	table := schematest.GetTable(view.GetCatalog(), name)
	require.NotNil(n.t, table, "table %s", name)
	return table
}

// Writer is a transaction that takes table names and Go values. It runs no cascades.
type Writer struct {
	*store.Transaction
	node *Node
}

// BeginWriter starts a transaction.
func (n *Node) BeginWriter() *Writer { return &Writer{n.Begin(), n} }

// TryWrite commits the transaction that write makes.
func (n *Node) TryWrite(write func(*Writer)) (causal.Dot, error) {
	writer := n.BeginWriter()
	defer writer.Rollback()
	write(writer)
	return writer.Finish()
}

// Write is TryWrite for a transaction that must succeed.
func (n *Node) Write(write func(*Writer)) causal.Dot {
	n.t.Helper()
	dot, err := n.TryWrite(write)
	require.NoError(n.t, err)
	return dot
}

// Finish commits with the node's name as the author.
func (w *Writer) Finish() (causal.Dot, error) {
	result, err := w.Commit(context.Background(), store.CommitOptions{Author: w.node.options.Node})
	return result.Commit, err
}

// GetTable returns the live table with that name in the transaction's catalog.
func (w *Writer) GetTable(name string) *schema.Table {
	return schematest.GetTable(w.GetCatalog(), name)
}

func (w *Writer) encode(column *schema.Column, sqlValue any) value.Value {
	encoded, err := column.Type.Encode(sqlValue)
	require.NoError(w.node.t, err)
	return encoded
}

// Insert inserts or replaces a row, given a value for every column.
func (w *Writer) Insert(tableName string, sqlValues ...any) {
	table := w.GetTable(tableName)
	require.Len(w.node.t, sqlValues, len(table.Columns))
	values := make([]value.Value, len(sqlValues))
	for position, column := range table.Columns {
		values[position] = w.encode(column, sqlValues[position])
	}
	require.NoError(w.node.t, w.Put(table, values))
}

// EncodeKey returns the row key for a primary key value, or for a []any of them.
func (w *Writer) EncodeKey(tableName string, primaryKey any) (key []byte) {
	table := w.GetTable(tableName)
	parts, isComposite := primaryKey.([]any)
	if !isComposite {
		parts = []any{primaryKey}
	}
	for index, position := range table.Primary.Positions {
		key = table.Columns[position].Type.AppendKey(key, w.encode(table.Columns[position], parts[index]))
	}
	return key
}

// Update sets one column of a row, and returns false if the row is not shown.
func (w *Writer) Update(tableName string, primaryKey any, columnName string, sqlValue any) bool {
	table := w.GetTable(tableName)
	values, err := w.Get(table, w.EncodeKey(tableName, primaryKey))
	require.NoError(w.node.t, err)
	if values != nil {
		position := slices.IndexFunc(table.Columns, func(column *schema.Column) bool { return column.Name == columnName })
		values[position] = w.encode(table.Columns[position], sqlValue)
		require.NoError(w.node.t, w.Put(table, values))
	}
	return values != nil
}

// Remove deletes a row.
func (w *Writer) Remove(tableName string, primaryKey any) {
	require.NoError(w.node.t, w.Delete(w.GetTable(tableName), w.EncodeKey(tableName, primaryKey)))
}

// ScanRows returns the rows in a range of an index, formatted as by ListRows.
func (w *Writer) ScanRows(table *schema.Table, index *schema.Index, keys store.KeyRange) []string {
	rows, err := w.Scan(table, index, keys)
	require.NoError(w.node.t, err)
	var formatted []string
	for rows.Next() {
		formatted = append(formatted, formatValues(rows.GetValues()))
	}
	require.NoError(w.node.t, rows.Close())
	return formatted
}

// formatValues formats a row as "1|text|NULL".
func formatValues(values []value.Value) string {
	fields := make([]string, len(values))
	for position, field := range values {
		if fields[position] = fmt.Sprint(field.ToJSON()); field.IsNull() {
			fields[position] = "NULL"
		}
	}
	return strings.Join(fields, "|")
}

// ListRows returns a table's rows in key order, formatted by formatValues.
func (n *Node) ListRows(tableName string) []string {
	reader := n.BeginWriter()
	defer reader.Rollback()
	table := reader.GetTable(tableName)
	return reader.ScanRows(table, table.Primary, store.KeyRange{})
}

// ListConflicts returns the open conflicts of all rows.
func (n *Node) ListConflicts() (conflicts []store.Conflict) {
	view := n.AcquireView()
	defer view.Release()
	for _, table := range derive.ListTables(view.GetCatalog()) {
		require.NoError(n.t, view.ScanConflicts(table, func(conflict store.Conflict) error {
			conflicts = append(conflicts, conflict)
			return nil
		}))
	}
	return conflicts
}

// DescribeConflicts returns the open conflicts of all rows as sorted strings like "update patients 1".
func (n *Node) DescribeConflicts() (descriptions []string) {
	view := n.AcquireView()
	defer view.Release()
	for _, conflict := range n.ListConflicts() {
		rows := view.NewRowReader(conflict.Table.ID)
		row, err := rows.GetRow(conflict.RowKey)
		require.NoError(n.t, err)
		values, err := new(merge.Projection).GetHiddenValues(conflict.Table, conflict.RowKey, row.SelectRow(conflict.Generation))
		require.NoError(n.t, err)
		var keyValues []value.Value
		for _, position := range conflict.Table.Primary.Positions {
			keyValues = append(keyValues, values[position])
		}
		descriptions = append(descriptions, fmt.Sprintf("%s %s %s", conflict.Kind, conflict.Table.Name, formatValues(keyValues)))
		require.NoError(n.t, rows.Close())
	}
	slices.Sort(descriptions)
	return descriptions
}
