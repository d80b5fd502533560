package backend

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// systemTableDefinition describes a read-only table that exists in every database. Its first column
// is a unique ID.
type systemTableDefinition struct {
	columns   sql.Schema
	countRows func(*store.View) uint64 // an estimate
	// readRows returns the row with the given ID, or all rows if id is nil.
	readRows func(ctx *sql.Context, view *store.View, branchName string, id *string) iter.Seq2[sql.Row, error]
}

const commitsTableName, conflictsTableName = "mesh_commits", "mesh_conflicts"

var nameType = types.MustCreateStringWithDefaults(sqltypes.VarChar, 255)

var conflictColumns = sql.Schema{
	{Name: "id", Type: nameType}, {Name: "kind", Type: nameType}, {Name: "table_name", Type: nameType},
	{Name: "row_key", Type: types.JSON}, {Name: "column_name", Type: nameType, Nullable: true}, {Name: "detail", Type: types.JSON},
}

var systemTables = map[string]systemTableDefinition{
	commitsTableName: {
		columns: sql.Schema{
			{Name: "id", Type: nameType}, {Name: "node", Type: nameType}, {Name: "author", Type: nameType},
			{Name: "time", Type: types.MustCreateDatetimeType(sqltypes.Datetime, 3)}, {Name: "kind", Type: nameType},
			{Name: "message", Type: types.Text}, {Name: "parents", Type: types.JSON}, {Name: "row_count", Type: types.Int64},
			{Name: "user", Type: nameType, Nullable: true},
			{Name: "arrival_time", Type: types.DatetimeMaxPrecision, Nullable: true},
		},
		countRows: (*store.View).GetCommitCount,
		readRows:  readCommits,
	},
	conflictsTableName: {
		columns:   conflictColumns,
		countRows: func(view *store.View) uint64 { return uint64(view.GetTotalCounts().Conflicts) },
		readRows:  conflictSearch{}.readRows,
	},
	conflictAuthorsTableName: conflictAuthorsTable,
	"mesh_local_conflicts":   {columns: conflictColumns, countRows: func(*store.View) uint64 { return 1 }, readRows: readLocalConflicts},
	"mesh_missing_values":    missingValuesTable,
	"mesh_policies": {
		columns:   sql.Schema{{Name: "id", Type: nameType}, {Name: "table_name", Type: nameType}, {Name: "column_name", Type: nameType}, {Name: "policy", Type: nameType}},
		countRows: func(view *store.View) uint64 { return uint64(len(history.ListPolicies(view.GetCatalog()))) },
		readRows:  readPolicies,
	},
}

// GetGoverningDatabase returns the database whose privileges cover the system table tableName of databaseName. The other tables omit the
// rows that an account cannot read, but mesh_commits has the messages of every database.
func GetGoverningDatabase(databaseName, tableName string) string {
	if _, branchName := SplitDatabaseName(databaseName); strings.ToLower(tableName) == commitsTableName {
		return joinDatabaseName(history.DefaultDatabase, branchName)
	}
	return databaseName
}

// yieldOne returns the result of a lookup by ID as a sequence, which is empty if there is no such ID.
func yieldOne[T any](found T, err error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if !errors.Is(err, history.ErrNotFound) {
			yield(found, err)
		}
	}
}

// convertRows converts each item to a row, and skips those for which convert returns nil.
func convertRows[T any](items iter.Seq2[T, error], convert func(T) (sql.Row, error)) iter.Seq2[sql.Row, error] {
	return func(yield func(sql.Row, error) bool) {
		for item, err := range items {
			var row sql.Row
			if err == nil {
				row, err = convert(item)
			}
			if (row != nil || err != nil) && !yield(row, err) {
				return
			}
		}
	}
}

func readCommits(ctx *sql.Context, view *store.View, _ string, id *string) iter.Seq2[sql.Row, error] {
	commits := history.ReadLog(ctx, view, history.LogFilter{})
	if id != nil {
		commits = yieldOne(history.GetCommit(view, *id))
	}
	return convertRows(commits, convertCommit)
}

func convertCommit(commit history.Commit) (sql.Row, error) {
	var arrivalTime any
	if !commit.ArrivalTime.IsZero() {
		arrivalTime = commit.ArrivalTime
	}
	parents := make([]any, len(commit.Parents))
	for i, parent := range commit.Parents {
		parents[i] = parent.String()
	}
	return sql.Row{
		commit.ID.String(), commit.Node, commit.Author, commit.Time.UTC(), commit.Kind,
		commit.Message, types.JSONDocument{Val: parents}, int64(commit.RowCount), convertEmptyToNull(commit.User), arrivalTime,
	}, nil
}

// readPolicies leaves out the tables that the account cannot read. An ID has the form database.table.column.
func readPolicies(ctx *sql.Context, view *store.View, branchName string, id *string) iter.Seq2[sql.Row, error] {
	return func(yield func(sql.Row, error) bool) {
		for _, listed := range history.ListPolicies(view.GetCatalog()) {
			name := listed.Database + "." + listed.Table + "." + listed.Column
			if (id == nil || strings.EqualFold(*id, name)) && ctx.Session.(Session).CanSelect(ctx, joinDatabaseName(listed.Database, branchName), listed.Table) &&
				!yield(sql.Row{name, listed.Table, listed.Column, string(listed.Policy)}, nil) {
				return
			}
		}
	}
}

// readLocalConflicts scans even for one id, because the index of IDs omits node-local tables.
func readLocalConflicts(ctx *sql.Context, view *store.View, branchName string, id *string) iter.Seq2[sql.Row, error] {
	return convertRows(convertConflicts(ctx, view, branchName, conflict.Read(ctx, view, conflict.Filter{IsLocal: true})), func(row sql.Row) (sql.Row, error) {
		if id != nil && row[0] != *id {
			return nil, nil
		}
		return row, nil
	})
}

// conflictSearch says which rows and columns of mesh_conflicts a plan needs.
type conflictSearch struct {
	filter conflict.Filter
	// skipsDetails is true if the plan uses neither row_key nor detail, and skipsIDs if it does not use id.
	skipsDetails, skipsIDs bool
}

func (s conflictSearch) readRows(ctx *sql.Context, view *store.View, branchName string, id *string) iter.Seq2[sql.Row, error] {
	switch {
	case id != nil:
		return convertConflicts(ctx, view, branchName, yieldOne(conflict.GetDetail(view, *id)))
	case s.skipsDetails:
		return convertConflicts(ctx, view, branchName, conflict.ReadHeadings(ctx, view, s.filter))
	default:
		return convertConflicts(ctx, view, branchName, conflict.Read(ctx, view, s.filter))
	}
}

// withConflictConditions returns a copy of mesh_conflicts that reads only the table that conditions name, if any.
func (t *systemTable) withConflictConditions(conditions []sql.Expression) *systemTable {
	narrowed := *t
	for _, condition := range conditions {
		if column, text := getTextEquality(condition); column == "table_name" {
			narrowed.conflicts.filter.ExactTableName = text
		}
	}
	narrowed.readRows = narrowed.conflicts.readRows
	return &narrowed
}

// convertConflicts leaves out the tables that the account cannot read, since a detail holds their values.
func convertConflicts(ctx *sql.Context, view *store.View, branchName string, conflicts iter.Seq2[conflict.Conflict, error]) iter.Seq2[sql.Row, error] {
	return convertRows(conflicts, func(open conflict.Conflict) (sql.Row, error) {
		if !canReadConflict(ctx, view, branchName, open) {
			return nil, nil
		}
		column := convertEmptyToNull(open.Column)
		if open.Detail == nil {
			return sql.Row{open.ID, open.Kind, open.Table, nil, column, nil}, nil
		}
		key, err := value.ParseJSON(open.Key)
		detail, detailErr := open.GetReadableDetail(view.GetCatalog(), newSelectTest(ctx, branchName))
		return sql.Row{open.ID, open.Kind, open.Table, key, column, lazyJSON(detail)}, cmp.Or(err, detailErr)
	})
}

func canReadConflict(ctx *sql.Context, view *store.View, branchName string, open conflict.Conflict) bool {
	return open.IsReadable(view.GetCatalog(), newSelectTest(ctx, branchName))
}

func newSelectTest(ctx *sql.Context, branchName string) (canSelect func(database, table string) bool) {
	return func(database, table string) bool {
		return ctx.Session.(Session).CanSelect(ctx, joinDatabaseName(database, branchName), table)
	}
}

// lazyJSON is a document that is parsed only if a query looks inside it; a client receives its text. Unlike
// types.LazyJSONDocument it keeps 64-bit integers exact.
type lazyJSON string

var _ types.JSONBytes = lazyJSON("")

func (j lazyJSON) Clone(context.Context) sql.JSONWrapper { return j }

func (j lazyJSON) GetBytes(context.Context) ([]byte, error) { return []byte(j), nil }

func (j lazyJSON) ToInterface(context.Context) (any, error) {
	document, err := value.ParseJSON([]byte(j))
	if err != nil {
		return nil, err
	}
	return document.(types.JSONDocument).Val, nil
}

// systemTable is a system table of one database. It shows the snapshot of that database's store.
type systemTable struct {
	systemTableDefinition
	name      string
	database  *database
	conflicts conflictSearch
}

var (
	_ sql.IndexAddressableTable = (*systemTable)(nil)
	_ sql.StatisticsTable       = (*systemTable)(nil)
)

func findSystemTable(owner *database, name string) (sql.Table, bool) {
	name = strings.ToLower(name)
	definition, ok := systemTables[name]
	if !ok {
		return nil, false
	}
	definition.columns = definition.columns.Copy()
	for _, column := range definition.columns {
		column.Source, column.DatabaseSource = name, owner.Name()
	}
	return &systemTable{systemTableDefinition: definition, name: name, database: owner}, true
}

// withUsedColumns is WithUsedColumns.
func (t *systemTable) withUsedColumns(isUsed func(column int) bool) sql.Table {
	if t.name != conflictsTableName {
		return nil
	}
	narrowed := *t
	narrowed.conflicts.skipsIDs = !isUsed(t.columns.IndexOfColName("id"))
	narrowed.conflicts.skipsDetails = !isUsed(t.columns.IndexOfColName("row_key")) && !isUsed(t.columns.IndexOfColName("detail"))
	narrowed.readRows = narrowed.conflicts.readRows
	return &narrowed
}

func (t *systemTable) Name() string                   { return t.name }
func (t *systemTable) String() string                 { return t.name }
func (t *systemTable) Schema(*sql.Context) sql.Schema { return t.columns }
func (t *systemTable) Collation() sql.CollationID     { return sql.Collation_Default }
func (t *systemTable) PreciseMatch() bool             { return false }

func (t *systemTable) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return t }
func (t *systemTable) Partitions(*sql.Context) (sql.PartitionIter, error)           { return &partition{}, nil }
func (t *systemTable) DataLength(*sql.Context) (uint64, error)                      { return 0, nil }

func (t *systemTable) LookupPartitions(_ *sql.Context, lookup sql.IndexLookup) (sql.PartitionIter, error) {
	return &partition{lookup: lookup}, nil
}

func (t *systemTable) RowCount(ctx *sql.Context) (uint64, bool, error) {
	view, err := getTransaction(ctx).TakeSnapshot(ctx, t.database.branchName)
	if err != nil {
		return 0, false, err
	}
	return t.countRows(view), false, nil
}

func (t *systemTable) GetIndexes(*sql.Context) ([]sql.Index, error) {
	return []sql.Index{idIndex{newIndexDescription(t.database.Name(), t.name, t.columns[:1]), t.name != conflictAuthorsTableName}}, nil
}

func (t *systemTable) PartitionRows(ctx *sql.Context, scanned sql.Partition) (sql.RowIter, error) {
	transaction := getTransaction(ctx)
	view, err := transaction.GetView(ctx, t.database.branchName)
	if err != nil {
		return nil, err
	}
	ids := []*string{nil}
	if lookup := scanned.(*partition).lookup; !lookup.IsEmpty() {
		ids = listIDs(ctx, lookup)
	}
	rows := &sequenceIterator{transaction: transaction}
	rows.next, rows.stop = iter.Pull2(func(yield func(sql.Row, error) bool) {
		for _, id := range ids {
			for row, err := range t.readRows(ctx, view, t.database.branchName, id) {
				if !yield(row, err) {
					return
				}
			}
		}
	})
	transaction.cursors[rows] = struct{}{}
	return rows, nil
}

func listIDs(ctx *sql.Context, lookup sql.IndexLookup) (ids []*string) {
	if lookup.IsEmptyRange {
		return nil
	}
	for _, idRange := range lookup.Ranges.(sql.MySQLRangeCollection) {
		id, _ := GetEqualityValue(ctx, idRange[0])
		if text, ok := id.(string); ok {
			ids = append(ids, &text)
		}
	}
	return ids
}

// idIndex finds rows of a system table by equality on the ID.
type idIndex struct {
	indexDescription
	isUnique bool
}

func (idIndex) ID() string                        { return "id" }
func (i idIndex) IsUnique() bool                  { return i.isUnique }
func (idIndex) Comment() string                   { return "" }
func (idIndex) CoversColumns([]string) bool       { return true }
func (idIndex) PrefixLengths() []uint16           { return nil }
func (idIndex) Order(*sql.Context) sql.IndexOrder { return sql.IndexOrderNone }

func (idIndex) CanSupport(ctx *sql.Context, ranges ...sql.Range) bool {
	for _, idRange := range ranges {
		isEmpty, _ := idRange.(sql.MySQLRange).IsEmpty(ctx)
		if _, isEquality := GetEqualityValue(ctx, idRange.(sql.MySQLRange)[0]); !isEquality && !isEmpty {
			return false
		}
	}
	return true
}

// sequenceIterator pulls rows from a sequence.
type sequenceIterator struct {
	next        func() (sql.Row, error, bool)
	stop        func()
	transaction *Transaction
}

func (s *sequenceIterator) Next(*sql.Context) (sql.Row, error) {
	row, err, ok := s.next()
	if !ok {
		return nil, io.EOF
	}
	return row, err
}

func (s *sequenceIterator) Close(*sql.Context) error {
	delete(s.transaction.cursors, s)
	s.stop()
	return nil
}
