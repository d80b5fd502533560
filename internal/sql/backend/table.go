package backend

import (
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// table is a table as queries and DML see it. It shows no foreign keys and no checks, because the
// editor enforces those.
type table struct {
	definition *schema.Table
	branchName string
	past       *PastTable           // nil for the transaction's own state
	columns    sql.PrimaryKeySchema // parallel to definition.Columns, perhaps without the hidden key
	indexes    []sql.Index
	// columnTypes is parallel to definition.Columns, and converts values in the session's time zone.
	columnTypes []*value.Type

	// A scan returns the columns at positions. projection is nil if those are all.
	projection []string
	positions  []int
	projected  sql.Schema
	// readColumns lists the indexes into positions of the columns that the plan uses, and readPositions their
	// positions. A scan returns NULL for the others.
	readColumns, readPositions []int
	// quantityPositions lists the columns that satisfy isQuantity.
	quantityPositions []int
	// allowsTableScan is true if a lookup can return every row, in any order; see WithTableScanFallback.
	allowsTableScan bool
	// showsUnfitKeys is true if a value that satisfies merge.IsUnfitKey is read as NULL. A write gets an error instead, since NULL names no row.
	showsUnfitKeys bool
	// distinctPrefix has no index unless a scan can leave out duplicates; see WithDistinctColumns.
	distinctPrefix indexPrefix
	// readLock is nil unless a locking clause covers this reference to the table.
	readLock *ReadLock
	// references is nil unless MarkSearches has found this use of the table.
	references []*tableReference
}

var (
	_ sql.IndexAddressableTable = (*table)(nil)
	_ sql.IndexedTable          = (*table)(nil)
	_ sql.ProjectedTable        = (*table)(nil)
	_ sql.PrimaryKeyTable       = (*table)(nil)
	_ sql.StatisticsTable       = (*table)(nil)
	_ sql.AutoIncrementTable    = (*table)(nil)
	_ sql.InsertableTable       = (*table)(nil)
	_ sql.UpdatableTable        = (*table)(nil)
	_ sql.DeletableTable        = (*table)(nil)
	_ sql.ReplaceableTable      = (*table)(nil)
)

// tableKey identifies a cached table.
type tableKey struct {
	branchName string
	id         commit.TableID
	hasRowID   bool
	isUpdate   bool
	zoneOffset time.Duration
}

// getTable returns the table that the running statement must plan with.
func (t *Transaction) getTable(ctx *sql.Context, definition *schema.Table, branchName string) (*table, error) {
	inspected, err := t.inspectTable(ctx, definition, branchName)
	if err != nil {
		return nil, err
	}
	t.dependencies.addTable(inspected)
	if t.Statement.DefinesColumns {
		return newTemplateTable(definition, branchName, inspected.broken), nil
	}
	zoneOffset, err := getTableZoneOffset(ctx, definition)
	if err != nil {
		return nil, err
	}
	if t.ShowsHiddenKeys && t.Statement.IsQuery && hasHiddenKey(definition) {
		return newTableWithShownKey(definition, branchName, zoneOffset, inspected.broken), nil
	}
	// Only a write needs the hidden key, to tell equal rows apart.
	key := tableKey{branchName, definition.ID, !t.Statement.IsQuery && hasHiddenKey(definition), t.Statement.IsUpdate, zoneOffset}
	opened, err := t.open(ctx, branchName)
	if err != nil {
		return nil, err
	}
	cache := t.provider.tables.getTables(opened.GetCatalog())
	if cached, ok := cache.Load(key); ok && cached.(*table).definition == definition && len(inspected.broken) == 0 {
		return cached.(*table), nil
	}
	created := newTable(definition, branchName, key.hasRowID, zoneOffset, inspected.broken)
	if t.Statement.IsQuery && !t.Statement.NeedsDeclarations && hasUnfitKeys(definition, inspected.broken) {
		created.showsUnfitKeys, created.indexes = true, nil // no index orders such a key as NULL
	}
	for _, column := range created.columns.Schema {
		if types.IsEnum(column.Type) && !column.Nullable && column.Default == nil && column.Generated == nil {
			column.Default = sql.NewUnresolvedColumnDefaultValue("1") // its first label
		}
	}
	if key.isUpdate { // go-mysql-server would assign these by column name, in every joined table
		for _, column := range created.columns.Schema {
			column.Generated, column.OnUpdate = nil, nil
		}
	}
	if len(inspected.broken) == 0 && !isTemporary(branchName) {
		cache.Store(key, created)
	}
	return created, nil
}

// newTemplateTable returns a table whose columns can become those of a new table: each has its stored default, and a
// TIMESTAMP has its own type in any time zone.
func newTemplateTable(definition *schema.Table, branchName string, broken []merge.Conflict) *table {
	template := newTable(definition, branchName, false, 0, broken)
	for _, column := range template.columns.Schema {
		if column.Default != nil {
			column.Default = newShownDefault(column.Default.Expr.String())
		}
	}
	return template
}

// newTableWithShownKey returns a table whose hidden key is a primary key column named schema.HiddenKeyName.
func newTableWithShownKey(definition *schema.Table, branchName string, zoneOffset time.Duration, broken []merge.Conflict) *table {
	t := newTable(definition, branchName, true, zoneOffset, broken)
	keyColumn := t.columns.Schema[definition.Primary.Positions[0]]
	keyColumn.Name, keyColumn.HiddenSystem, keyColumn.Nullable = schema.HiddenKeyName, false, false
	t.columns.PkOrdinals = definition.Primary.Positions
	t.indexes = slices.Insert(t.indexes, 0, sql.Index(newIndex(t, definition.Primary, true)))
	return t
}

func hasHiddenKey(definition *schema.Table) bool {
	return definition.Columns[definition.Primary.Positions[0]].Hidden
}

// hasUnfitKeys reports whether broken, a result of findBrokenConstraints, has the conflict of a value that satisfies merge.IsUnfitKey.
func hasUnfitKeys(definition *schema.Table, broken []merge.Conflict) bool {
	return slices.ContainsFunc(definition.Primary.Columns, func(column schema.ColumnReference) bool {
		return slices.Contains(broken, merge.Conflict{Kind: merge.ConflictSchema, Subject: uint64(column.ID)})
	})
}

func getUniqueConflict(index *schema.Index) merge.Conflict {
	return merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(index.ID)}
}

// getNullConflicts returns the conflicts under which a NOT NULL column can show NULL.
func getNullConflicts(column *schema.Column) []merge.Conflict {
	return []merge.Conflict{{Kind: merge.ConflictCheck, Subject: uint64(column.ID)}, {Kind: merge.ConflictSchema, Subject: uint64(column.ID)}}
}

// findBrokenConstraints returns the open conflicts that contradict a UNIQUE or NOT NULL declaration.
func findBrokenConstraints(view *store.View, definition *schema.Table) ([]merge.Conflict, error) {
	if view.GetTableCounts(definition.ID).Conflicts == 0 {
		return nil, nil
	}
	var candidates []merge.Conflict
	for _, index := range definition.Indexes {
		if index.Unique {
			candidates = append(candidates, getUniqueConflict(index))
		}
	}
	for _, column := range definition.Columns {
		if column.NotNull {
			candidates = append(candidates, getNullConflicts(column)...)
		}
	}
	slices.SortFunc(candidates, func(left, right merge.Conflict) int { return int(left.Kind) - int(right.Kind) })
	return view.FindOpenConflicts(definition, candidates)
}

func newTable(definition *schema.Table, branchName string, hasRowID bool, zoneOffset time.Duration, broken []merge.Conflict) *table {
	t := &table{definition: definition, branchName: branchName}
	isBroken := func(conflict merge.Conflict) bool { return slices.Contains(broken, conflict) }
	for position, column := range definition.Columns {
		t.columnTypes = append(t.columnTypes, column.Type.WithZoneOffset(zoneOffset))
		if column.Hidden && !hasRowID {
			continue
		}
		if isQuantity(definition, position) {
			t.quantityPositions = append(t.quantityPositions, position)
		}
		converted := t.convertColumn(column, t.columnTypes[position])
		converted.Nullable = converted.Nullable || slices.ContainsFunc(getNullConflicts(column), isBroken)
		t.columns.Schema, t.positions = append(t.columns.Schema, converted), append(t.positions, position)
	}
	if !hasHiddenKey(definition) {
		t.columns.PkOrdinals = definition.Primary.Positions
		for _, position := range t.columns.PkOrdinals {
			t.columns.Schema[position].PrimaryKey = true
		}
		t.indexes = append(t.indexes, newIndex(t, definition.Primary, true))
	}
	for _, index := range definition.Indexes {
		t.indexes = append(t.indexes, newIndex(t, index, index.Unique && !isBroken(getUniqueConflict(index)) && !hasVaryingPrefix(definition, index)))
	}
	t.projected = t.columns.Schema
	t.selectReadColumns(nil)
	return t
}

func (t *table) convertColumn(column *schema.Column, zonedType *value.Type) *sql.Column {
	converted := &sql.Column{
		Name: column.Name, Type: zonedType.GetSQLType(), Source: t.Name(), DatabaseSource: t.getDatabaseName(),
		Nullable: !column.NotNull, AutoIncrement: column.AutoIncrement, Comment: column.Comment,
		Default:  convertExpression(convertTimeLiteral(column.Default, column.Type, zonedType)),
		OnUpdate: convertExpression(column.OnUpdate), Generated: convertExpression(column.Generated),
	}
	if column.AutoIncrement {
		converted.Extra = "auto_increment"
	}
	if column.Hidden {
		// The name differs between tables, so that NATURAL JOIN ignores the column.
		converted.Name = fmt.Sprintf("%s%x", sql.HiddenSystemColumnPrefix, uint64(t.definition.ID))
		converted.HiddenSystem, converted.Nullable = true, true
		converted.PrimaryKey = true // or UPDATE ... JOIN would refuse the table
	}
	return converted
}

func convertExpression(expression schema.Expression) *sql.ColumnDefaultValue {
	if !expression.IsSet() {
		return nil
	}
	return sql.NewUnresolvedColumnDefaultValue(expression.Text)
}

func (t *table) getDatabaseName() string {
	return joinDatabaseName(t.definition.DatabaseName, t.branchName)
}

func (t *table) Name() string                                       { return t.definition.Name }
func (t *table) String() string                                     { return t.definition.Name }
func (t *table) Comment() string                                    { return formatTableComment(t.definition) }
func (t *table) Collation() sql.CollationID                         { return parseCollation(t.definition.Collation) }
func (t *table) Schema(*sql.Context) sql.Schema                     { return t.projected }
func (t *table) PrimaryKeySchema(*sql.Context) sql.PrimaryKeySchema { return t.columns }
func (t *table) Projections() []string                              { return t.projection }

func (t *table) WithProjections(_ *sql.Context, names []string) (sql.Table, error) {
	projected := *t
	projected.projection = append([]string{}, names...)
	projected.positions, projected.projected = make([]int, len(names)), make(sql.Schema, len(names))
	for i, name := range names {
		position := t.columns.IndexOfColName(name)
		if position < 0 {
			return nil, sql.ErrTableColumnNotFound.New(t.Name(), name)
		}
		projected.positions[i], projected.projected[i] = position, t.columns.Schema[position]
	}
	projected.selectReadColumns(nil)
	return &projected, nil
}

// selectReadColumns selects the projected columns for whose index isUsed is true, or all if it is nil.
func (t *table) selectReadColumns(isUsed func(column int) bool) {
	t.readColumns, t.readPositions = make([]int, 0, len(t.positions)), make([]int, 0, len(t.positions))
	for column, position := range t.positions {
		if isUsed == nil || isUsed(column) {
			t.readColumns, t.readPositions = append(t.readColumns, column), append(t.readPositions, position)
		}
	}
}

// WithUsedColumns returns a table with the schema of original that returns NULL for each column for whose index isUsed
// is false. It returns nil if original cannot skip columns.
func WithUsedColumns(original sql.Table, isUsed func(column int) bool) sql.Table {
	if system, isSystem := original.(*systemTable); isSystem {
		return system.withUsedColumns(isUsed)
	}
	stored, ok := original.(*table)
	if !ok {
		return nil
	}
	narrowed := *stored
	narrowed.selectReadColumns(isUsed)
	return &narrowed
}

// decodeRow converts a stored row.
func (t *table) decodeRow(ctx *sql.Context, values []value.Value) (sql.Row, error) {
	row := make(sql.Row, len(t.positions))
	if err := t.decodeColumns(row, values, t.readColumns); err != nil || !t.definition.MayHoldReferences {
		return row, err
	}
	return row, LoadLazyValues(ctx, row, getTransaction(ctx).Statement.Write.readsColumn)
}

// decodeColumns converts the values of a stored row to the given columns of row.
func (t *table) decodeColumns(row sql.Row, values []value.Value, columns []int) (err error) {
	for _, column := range columns {
		position := t.positions[column]
		if values[position].IsReference() {
			row[column] = t.newLazyValue(values, position)
		} else if row[column], err = t.columnTypes[position].Decode(values[position]); err != nil &&
			(!t.showsUnfitKeys || !merge.IsUnfitKey(t.definition.Columns[position], values[position])) {
			return fmt.Errorf("reading column %s of table %s: %w", t.projected[column].Name, t.Name(), err)
		}
	}
	return nil
}

// GetIndexes returns a copy, because go-mysql-server sorts the result.
func (t *table) GetIndexes(*sql.Context) ([]sql.Index, error) { return slices.Clone(t.indexes), nil }

func (t *table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return t }

// PreciseMatch is false because a lookup can return more than its ranges; see getKeyRanges.
func (t *table) PreciseMatch() bool { return false }

// RowCount is exact, so that COUNT(*) needs no scan, if nothing can change it before the plan runs.
func (t *table) RowCount(ctx *sql.Context) (count uint64, isExact bool, err error) {
	transaction := getTransaction(ctx)
	source, err := transaction.open(ctx, t.branchName)
	if err != nil {
		return 0, false, err
	}
	isExact = transaction.Statement.IsQuery && !transaction.Statement.LocksRows && !source.HasChanges() && transaction.dependencies == nil &&
		t.past == nil && t.references == nil && transaction.checkInScope(t) == nil
	return uint64(source.countRows(t.definition)), isExact, nil
}

// estimatedValueBytes is the size of a value in DataLength, which only information_schema shows.
const estimatedValueBytes = 16

func (t *table) DataLength(ctx *sql.Context) (uint64, error) {
	rowCount, _, err := t.RowCount(ctx)
	return rowCount * uint64(len(t.definition.Columns)) * estimatedValueBytes, err
}
