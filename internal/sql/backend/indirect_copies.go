package backend

import (
	"bytes"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file follows the values that a connection reads from one table or column and writes to another in a later statement, through a temporary table.

// tableRead is the columns of a replicated table that a connection has read, and the earliest snapshot of those reads.
type tableRead struct {
	branchName string
	table      *schema.Table
	columns    []commit.ColumnID
	snapshot   *causal.Paths
	// precedesOwnWrite is true once the connection has changed one of columns.
	precedesOwnWrite bool
}

// addColumns reports whether scanned reads a column outside the primary key.
func (r *tableRead) addColumns(scanned *table) (hasStored bool) {
	for _, position := range scanned.readPositions {
		for _, input := range scanned.definition.Columns {
			if isComputedFrom(scanned.definition, scanned.definition.Columns[position], input) {
				if hasStored = hasStored || input.IsStored; !slices.Contains(r.columns, input.ID) {
					r.columns = append(r.columns, input.ID)
				}
			}
		}
	}
	return hasStored
}

// toCopy returns the copy of the read columns into column of target, or into new rows if column is zero.
func (r *tableRead) toCopy(target commit.TableID, column commit.ColumnID) schemachange.Copy {
	return schemachange.Copy{
		Source: r.table.ID, Target: target, TargetColumn: column, Snapshot: r.snapshot.GetVector(),
		SourceColumns: slices.DeleteFunc(slices.Sorted(slices.Values(r.columns)), func(id commit.ColumnID) bool { return r.table.ID == target && id == column }),
		HasAllColumns: r.hasAllStoredColumns(),
	}
}

func (r *tableRead) hasAllStoredColumns() bool {
	return !slices.ContainsFunc(r.table.Columns, func(column *schema.Column) bool { return column.IsStored && !slices.Contains(r.columns, column.ID) })
}

// followsCreation reports whether the snapshot, which is of the store of opened, has the commit that created target.
func (r *tableRead) followsCreation(opened *source, target fillTarget) bool {
	creation, _ := opened.GetCatalog().GetCreation(target.table, target.column)
	return !creation.IsZero() && opened.GetView().Store.GetGraph().SelectPaths(r.snapshot).Covers(creation)
}

// traceTemporaryTables precedes a statement that writes the results of query to column of target, or to new rows if column is zero.
func (t assignmentTracer) traceTemporaryTables(query sql.Node, target *table, column commit.ColumnID) error {
	transaction := getTransaction(t.ctx)
	if len(transaction.temporaryTables) == 0 || target.definition.IsLocal {
		return nil
	}
	var inputs []tableRead
	for _, scanned := range t.listTables(query) {
		if temporary := transaction.temporaryTables[scanned.branchName]; temporary != nil && scanned.branchName != target.branchName {
			inputs = append(inputs, temporary.inputs...)
		} else if target.IsTemporary() && canMigrate(scanned, scanned) && !t.looksUpRows(query) {
			opened, err := transaction.open(t.ctx, scanned.branchName)
			if err != nil {
				return err
			} else if read := (tableRead{branchName: scanned.branchName, table: scanned.definition, snapshot: opened.GetView().GetPaths()}); read.addColumns(scanned) {
				inputs = append(inputs, read)
			}
		}
	}
	for _, input := range inputs {
		if temporary := transaction.temporaryTables[target.branchName]; temporary != nil {
			if !slices.ContainsFunc(temporary.inputs, func(other tableRead) bool {
				return other.branchName == input.branchName && other.table.ID == input.table.ID && slices.Equal(other.columns, input.columns)
			}) {
				temporary.inputs = append(temporary.inputs, input)
			}
		} else if statement := input.toCopy(target.definition.ID, column); input.branchName == target.branchName && (column != 0 || statement.Source != statement.Target) {
			opened, err := transaction.openForWrite(t.ctx, target.branchName)
			if err != nil {
				return err
			} else if column != 0 && !isNewerThanAny(opened.GetCatalog(), target.definition, column, input.table, statement.SourceColumns) {
				continue
			}
			statement.PrecedesOwnWrite = input.precedesOwnWrite
			if err := t.recordStatement(opened, statement); err != nil {
				return err
			}
		}
	}
	return nil
}

// traceWrite precedes the change of a row of table from before to after, either of which can be nil.
func (w rowWriter) traceWrite(table *schema.Table, before, after []value.Value) error {
	if table.IsLocal || isTemporary(w.source.branchName) {
		return nil
	} else if after == nil {
		if err := w.traceDeletion(table); err != nil {
			return err
		}
	}
	isChanged := func(id commit.ColumnID) bool {
		position := table.GetPosition(id)
		return position >= 0 && (before == nil || after == nil || !bytes.Equal(before[position], after[position]))
	}
	for index := 0; index < len(w.source.copies); index++ {
		copied := w.source.copies[index]
		if copied.Source != table.ID || slices.Contains(w.transaction.Statement.copiedTables, copied.Target) ||
			copied.Target == table.ID && isChanged(copied.TargetColumn) || !slices.ContainsFunc(copied.SourceColumns, isChanged) {
			continue
		}
		copied.PrecedesOwnWrite = true
		if err := schemachange.RecordCopy(w.source.Transaction, copied); err != nil {
			return err
		}
	}
	for _, temporary := range w.transaction.temporaryTables {
		for index, input := range temporary.inputs {
			if input.table.ID == table.ID && slices.ContainsFunc(input.columns, isChanged) {
				temporary.inputs[index].precedesOwnWrite = true
			}
		}
	}
	return w.traceFills(table, before, after, isChanged)
}
