package backend

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// clientCopies finds the copies that a connection can have made through its client or variables. Nothing says from which query a value comes.
type clientCopies struct {
	reads map[commit.TableID]*clientRead
	// tableScans lists, oldest first, the last scan of each table and the earlier ones that have targets.
	tableScans []*tableScan
	// fills lists the values of fillsByTarget that have sources.
	fillsByTarget map[fillTarget]*clientFill
	fills         []*clientFill
	// copyTargets lists the tables that the connection has filled by a recorded statement, or as the first writer of a clientFill.
	copyTargets []commit.TableID
	// writeCount counts the rows that the connection has written, and publishedCount those before the last publishCopies.
	writeCount, publishedCount uint64
}

// clientRead is the last run of queries on a table that no write of the connection, and no schema change, has interrupted.
type clientRead struct {
	tableRead
	catalog    *schema.Catalog
	writeCount uint64
	// hasRange is true if a query was no lookup by equality.
	hasRange bool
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
	// nodeRowCount counts the rows of all connections.
	nodeRowCount *atomic.Int64
	// isJoined is true if another connection has written the first row.
	isJoined bool
	// firstValue is nil once a column has got two values.
	firstValue value.Value
}

type fillSource struct {
	tableRead
	// minRowCount is the clientFill.rowCount from which the fill counts as a copy on every node. It doubles with each record, which a rollback can undo.
	minRowCount int64
	// hasAllColumns is true if whole rows were read, so that the client can have used any column. hasRange is as in clientRead.
	hasAllColumns, hasRange bool
	// otherReader is nil unless another connection made the queries. scanCount is its scanCount at the start of the fill.
	otherReader *tableQueries
	scanCount   int64
}

func (s *fillSource) toClientCopy(target fillTarget) schemachange.Copy {
	copied := s.toCopy(target.table, target.column)
	copied.IsByClient, copied.HasOtherReader = true, s.otherReader != nil
	return copied
}

func (f *clientFill) isConstant() bool { return f.firstValue != nil && f.rowCount > 1 }

// recordClientRead notes a scan whose values leave the statement.
func (s *Scan) recordClientRead(lookup sql.IndexLookup) {
	copies, statement, definition := &s.transaction.clientCopies, &s.transaction.Statement, s.table.definition
	if !statement.IsQuery && !statement.assignsVariables || !canMigrate(s.table, s.table) ||
		!slices.ContainsFunc(s.table.readPositions, func(position int) bool { return !slices.Contains(definition.Primary.Positions, position) }) {
		return
	}
	read := copies.reads[definition.ID]
	if read == nil {
		if read = new(clientRead); copies.reads == nil {
			copies.reads = map[commit.TableID]*clientRead{}
		}
		copies.reads[definition.ID] = read
	}
	isUnread := func(id commit.ColumnID) bool {
		return !slices.Contains(s.table.readPositions, definition.GetPosition(id))
	}
	current := tableRead{branchName: s.table.branchName, table: definition, snapshot: s.source.GetView().GetPaths()}
	if read.catalog != s.source.GetCatalog() || read.writeCount != copies.writeCount || read.branchName != s.table.branchName || lookup.IsEmpty() && !slices.ContainsFunc(read.columns, isUnread) {
		columns := read.columns[:0]
		*read = clientRead{tableRead: current, catalog: s.source.GetCatalog(), writeCount: copies.writeCount}
		read.columns = columns
	}
	if read.addColumns(s.table); selectsByEquality(lookup) {
		return
	}
	current.addColumns(s.table)
	read.hasRange = true
	s.transaction.provider.copies.addQuery(s.source, current, lookup.IsEmpty())
	if lookup.IsEmpty() {
		copies.addTableScan(read.tableRead, s.source.countRows(definition))
	}
}

// recordStatementCopy notes a statement of the connection that copies source into target. That replaces a scan which has fed no write.
func (c *clientCopies) recordStatementCopy(source, target commit.TableID) {
	c.tableScans = slices.DeleteFunc(c.tableScans, func(scan *tableScan) bool { return scan.table.ID == source && len(scan.targets) == 0 })
	c.addCopyTarget(target)
}

func (c *clientCopies) addCopyTarget(target commit.TableID) {
	if !slices.Contains(c.copyTargets, target) {
		c.copyTargets = append(c.copyTargets, target)
	}
}

// listClientCopies returns the possible copies that no setting records, for a change by the connection. The drop of a database has no Table.
func (t *Transaction) listClientCopies(opened *source, change *schema.Change) []schemachange.Copy {
	table := change.Table
	copies := t.provider.copies.listPublished(opened, table)
	if change.Column == 0 {
		copies = append(copies, t.provider.copies.listScanCopies(opened, table)...)
	}
	for _, fill := range t.clientCopies.fills {
		for _, source := range fill.sources {
			if fill.branchName == opened.branchName && source.otherReader == nil && (table == 0 || source.table.ID == table) {
				copies = append(copies, source.toClientCopy(fill.fillTarget))
			}
		}
	}
	for _, scan := range t.clientCopies.tableScans {
		for _, target := range scan.targets {
			if scan.branchName == opened.branchName && (table == 0 || scan.table.ID == table) {
				copies = append(copies, scan.toClientCopy(target.table))
			}
		}
	}
	return copies
}

// publishCopies precedes the commit of written. It makes the connection's copies known to the drops of other connections.
func (t *Transaction) publishCopies(written *source) {
	copies := &t.clientCopies
	if copies.publishedCount == copies.writeCount {
		return
	}
	copies.publishedCount = copies.writeCount
	for _, fill := range copies.fills {
		for _, source := range fill.sources {
			if fill.branchName == written.branchName && source.hasRange && source.otherReader == nil {
				published := publishedCopy{tableRead: source.tableRead, target: fill.fillTarget, rowCount: fill.rowCount, nodeRowCount: fill.nodeRowCount}
				if fill.isConstant() {
					published.columns = nil
				}
				t.provider.copies.publish(written, published)
			}
		}
	}
	t.publishScans(written)
}

func (w rowWriter) traceFills(table *schema.Table, before, after []value.Value, isChanged func(commit.ColumnID) bool) error {
	copies := &w.transaction.clientCopies
	copies.traceScannedWrite(table.ID, after == nil && !w.transaction.Statement.isClearing)
	if copies.writeCount++; after == nil {
		return nil
	}
	// A connection that edits a column itself is no migration away from it.
	isEdited := func(id commit.ColumnID) bool { return isChanged(id) && !after[table.GetPosition(id)].IsNull() }
	for _, fill := range copies.fills {
		for index := range fill.sources {
			if source := &fill.sources[index]; source.table.ID == table.ID && slices.ContainsFunc(source.columns, isEdited) {
				if source.columns = slices.DeleteFunc(slices.Clone(source.columns), isEdited); fill.table != table.ID && source.otherReader != nil {
					source.columns = nil
				}
			}
		}
	}
	if w.path.Depth > 0 || slices.Contains(w.transaction.Statement.copiedTables, table.ID) {
		return nil
	}
	copies.countTargetRow(w.source.branchName, table.ID)
	if before == nil {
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
		if copies.fillsByTarget[target] = fill; len(fill.sources) > 0 {
			if copies.fills = append(copies.fills, fill); !fill.isJoined {
				copies.addCopyTarget(table.ID)
			}
		}
	}
	nodeRowCount := fill.nodeRowCount.Add(1)
	if fill.rowCount++; !bytes.Equal(fill.firstValue, written) {
		fill.firstValue = nil
	}
	for index := range fill.sources {
		source, rowCount := &fill.sources[index], fill.rowCount
		if source.otherReader != nil && source.otherReader.scanCount.Load() == source.scanCount { // the writers of one query's rows
			rowCount = nodeRowCount
		} else if source.otherReader != nil && fill.isJoined {
			continue
		}
		if rowCount < source.minRowCount || fill.isConstant() || source.otherReader != nil && len(source.columns) == 0 {
			continue
		}
		copied := source.toClientCopy(target)
		source.minRowCount, copied.HasAllColumns = 2*rowCount, source.hasAllColumns
		if err := schemachange.RecordCopy(w.source.Transaction, copied); err != nil {
			return err
		}
	}
	return nil
}

func (w rowWriter) startFill(table *schema.Table, column commit.ColumnID, written value.Value) *clientFill {
	fill, catalog := &clientFill{fillTarget: fillTarget{w.source.branchName, table.ID, column}, firstValue: bytes.Clone(written)}, w.source.GetCatalog()
	isEmpty := column != 0 || w.source.countRows(table) == 0
	// selectColumns returns false if read has no column that is older than the target.
	selectColumns := func(source *fillSource) bool {
		if current := catalog.Tables[source.table.ID]; current == nil || current.Drop != nil {
			return false
		}
		source.minRowCount, source.hasAllColumns = w.source.countRows(source.table)/2+1, source.hasAllStoredColumns()
		source.columns = slices.DeleteFunc(slices.Clone(source.columns), func(read commit.ColumnID) bool { return !isNewer(catalog, table, column, source.table, read) })
		if column != 0 {
			source.minRowCount = max(source.minRowCount, w.source.countRows(table)/2+1)
		}
		return len(source.columns) > 0
	}
	var ownRowCount int64 // of the largest table that the connection has read since the target's creation
	for _, read := range w.transaction.clientCopies.reads {
		source := fillSource{tableRead: read.tableRead, hasRange: read.hasRange}
		if read.branchName != w.source.branchName || !selectColumns(&source) {
			continue
		} else if read.followsCreation(w.source, fill.fillTarget) {
			ownRowCount = max(ownRowCount, w.source.countRows(read.table))
		}
		if isEmpty {
			fill.sources = append(fill.sources, source)
		}
	}
	shared, isFirst := w.transaction.provider.copies.startFill(w.source, fill.fillTarget, isEmpty, selectColumns)
	fill.nodeRowCount, fill.isJoined = &shared.rowCount, !isFirst
	for _, source := range shared.sources {
		// The connection's own reads explain its writes, unless they are of much smaller tables, such as lookup tables.
		if 2*ownRowCount <= w.source.countRows(source.table) && !slices.ContainsFunc(fill.sources, func(own fillSource) bool { return own.table.ID == source.table.ID && own.hasRange }) {
			fill.sources = append(fill.sources, source)
		}
	}
	return fill
}
