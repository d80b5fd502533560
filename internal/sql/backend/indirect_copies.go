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

// This file follows the values that a connection reads from one table or column and writes to another in a later statement: through a
// temporary table, or through its client or variables.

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
		HasAllColumns: !slices.ContainsFunc(r.table.Columns, func(other *schema.Column) bool { return other.IsStored && !slices.Contains(r.columns, other.ID) }),
	}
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

// clientCopies finds the copies that a connection can have made through its client. Nothing says from which of its queries a value comes.
type clientCopies struct {
	reads map[commit.TableID]*clientRead
	// fillsByTarget has nil for a target that cannot be a copy. fills lists the others.
	fillsByTarget map[fillTarget]*clientFill
	fills         []*clientFill
	// writeCount counts the rows that the connection has written.
	writeCount uint64
}

// clientRead is the last run of queries on a table that no write of the connection, and no schema change, has interrupted.
type clientRead struct {
	tableRead
	catalog    *schema.Catalog
	writeCount uint64
}

// fillTarget is an added column, or the rows of table if column is zero.
type fillTarget struct {
	branchName string
	table      commit.TableID
	column     commit.ColumnID
}

// clientFill describes the first values that a connection gives to an added column, or its inserts into a table that was empty.
type clientFill struct {
	fillTarget
	// sources has the reads before the first write, without the columns that the connection has changed since.
	sources  []fillSource
	rowCount int64
	// firstValue is nil once a column has got two values.
	firstValue value.Value
}

type fillSource struct {
	tableRead
	// minRowCount is the clientFill.rowCount from which the fill counts as a copy on every connection. It doubles with each record, which a rollback can undo.
	minRowCount int64
	// hasAllColumns is true if the connection had read whole rows, so that it can have used any column.
	hasAllColumns bool
}

// recordClientRead notes a scan whose values leave the statement.
func (s *Scan) recordClientRead(readsAllRows bool) {
	copies, statement := &s.transaction.clientCopies, &s.transaction.Statement
	if !statement.IsQuery && !statement.assignsVariables || !canMigrate(s.table, s.table) {
		return
	}
	read := copies.reads[s.table.definition.ID]
	if read == nil {
		if read = new(clientRead); copies.reads == nil {
			copies.reads = map[commit.TableID]*clientRead{}
		}
		copies.reads[s.table.definition.ID] = read
	}
	if !slices.ContainsFunc(s.table.readPositions, func(position int) bool { return !slices.Contains(s.table.definition.Primary.Positions, position) }) {
		return
	}
	isUnread := func(id commit.ColumnID) bool {
		return !slices.Contains(s.table.readPositions, s.table.definition.GetPosition(id))
	}
	if read.catalog != s.source.GetCatalog() || read.writeCount != copies.writeCount || read.branchName != s.table.branchName || readsAllRows && !slices.ContainsFunc(read.columns, isUnread) {
		read.tableRead = tableRead{branchName: s.table.branchName, table: s.table.definition, columns: read.columns[:0], snapshot: s.source.GetView().GetPaths()}
		read.catalog, read.writeCount = s.source.GetCatalog(), copies.writeCount
	}
	read.addColumns(s.table)
}

// listCopies returns each possible copy on a branch, for a drop by the connection.
func (c *clientCopies) listCopies(branchName string) (copies []schemachange.Copy) {
	for _, fill := range c.fills {
		for index := 0; fill.branchName == branchName && index < len(fill.sources); index++ {
			copied := fill.sources[index].toCopy(fill.table, fill.column)
			copied.IsByClient = true
			copies = append(copies, copied)
		}
	}
	return copies
}

// traceWrite precedes the change of a row of table from before to after, either of which can be nil.
func (w rowWriter) traceWrite(table *schema.Table, before, after []value.Value) error {
	if table.IsLocal || isTemporary(w.source.branchName) {
		return nil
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

func (w rowWriter) traceFills(table *schema.Table, before, after []value.Value, isChanged func(commit.ColumnID) bool) error {
	copies := &w.transaction.clientCopies
	if copies.writeCount++; len(copies.reads) == 0 || after == nil {
		return nil
	}
	// A connection that edits a column itself is no migration away from it.
	for _, fill := range copies.fills {
		for index := range fill.sources {
			if source := &fill.sources[index]; source.table.ID == table.ID {
				source.columns = slices.DeleteFunc(source.columns, func(id commit.ColumnID) bool { return isChanged(id) && !after[table.GetPosition(id)].IsNull() })
			}
		}
	}
	if w.path.Depth > 0 || slices.Contains(w.transaction.Statement.copiedTables, table.ID) {
		return nil
	} else if before == nil {
		return w.extendFill(table, 0, nil)
	}
	for position, column := range table.Columns {
		if column.IsAdded && column.IsStored && isChanged(column.ID) && bytes.Equal(before[position], column.Fill) {
			if err := w.extendFill(table, column.ID, after[position]); err != nil {
				return err
			}
		}
	}
	return nil
}

// extendFill counts a row in which column gets its first value, written, or an inserted row if column is zero.
func (w rowWriter) extendFill(table *schema.Table, column commit.ColumnID, written value.Value) error {
	copies, target := &w.transaction.clientCopies, fillTarget{w.source.branchName, table.ID, column}
	fill, isKnown := copies.fillsByTarget[target]
	if !isKnown {
		if fill = w.startFill(table, column, written); copies.fillsByTarget == nil {
			copies.fillsByTarget = map[fillTarget]*clientFill{}
		}
		if copies.fillsByTarget[target] = fill; fill != nil {
			copies.fills = append(copies.fills, fill)
		}
	}
	if fill == nil {
		return nil
	} else if fill.rowCount++; !bytes.Equal(fill.firstValue, written) {
		fill.firstValue = nil
	}
	for index := range fill.sources {
		source := &fill.sources[index]
		if fill.rowCount < source.minRowCount || fill.firstValue != nil && fill.rowCount > 1 {
			continue
		}
		copied := source.toCopy(table.ID, column)
		source.minRowCount, copied.IsByClient, copied.HasAllColumns = 2*fill.rowCount, true, source.hasAllColumns
		if err := schemachange.RecordCopy(w.source.Transaction, copied); err != nil {
			return err
		}
	}
	return nil
}

func (w rowWriter) startFill(table *schema.Table, column commit.ColumnID, written value.Value) *clientFill {
	if column == 0 && w.source.countRows(table) > 0 {
		return nil
	}
	fill, catalog := &clientFill{fillTarget: fillTarget{w.source.branchName, table.ID, column}, firstValue: bytes.Clone(written)}, w.source.GetCatalog()
	for id, read := range w.transaction.clientCopies.reads {
		if read.branchName != w.source.branchName || len(read.columns) == 0 || catalog.Tables[id] == nil || catalog.Tables[id].Drop != nil {
			continue
		}
		source := fillSource{tableRead: read.tableRead, minRowCount: w.source.countRows(read.table)/2 + 1, hasAllColumns: read.toCopy(0, 0).HasAllColumns}
		source.columns = slices.DeleteFunc(slices.Clone(read.columns), func(read commit.ColumnID) bool { return !isNewer(catalog, table, column, source.table, read) })
		if column != 0 {
			source.minRowCount = max(source.minRowCount, w.source.countRows(table)/2+1)
		}
		if len(source.columns) > 0 {
			fill.sources = append(fill.sources, source)
		}
	}
	if len(fill.sources) == 0 {
		return nil
	}
	return fill
}
