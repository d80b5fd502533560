package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/hooks"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// indexDescription implements the part of sql.OrderedIndex that all indexes share.
type indexDescription struct {
	databaseName, tableName string
	expressions             []string
	types                   []sql.ColumnExpressionType
}

func newIndexDescription(databaseName, tableName string, columns sql.Schema) indexDescription {
	description := indexDescription{databaseName, tableName, make([]string, len(columns)), make([]sql.ColumnExpressionType, len(columns))}
	for i, column := range columns {
		description.expressions[i] = tableName + "." + column.Name
		description.types[i] = sql.ColumnExpressionType{Type: getLookupType(column.Type), Expression: description.expressions[i]}
	}
	return description
}

// getLookupType returns the type to which the planner converts a value that it looks up. A column's own
// type would round the value or reject it; getKeyRanges deals with values that the column cannot hold.
func getLookupType(columnType sql.Type) sql.Type {
	switch {
	case types.IsDecimal(columnType):
		return types.InternalDecimalType
	case types.IsFloat(columnType):
		return types.Float64
	case types.IsTime(columnType):
		return types.DatetimeMaxPrecision
	case types.IsTextOnly(columnType):
		return value.GetCollation(columnType).GetComparisonType()
	case types.IsText(columnType), columnType.Type() == sqltypes.Time:
		return columnType.Promote()
	default:
		return columnType
	}
}

func (d indexDescription) Database() string      { return d.databaseName }
func (d indexDescription) Table() string         { return d.tableName }
func (d indexDescription) Expressions() []string { return d.expressions }
func (d indexDescription) ColumnExpressionTypes(*sql.Context) []sql.ColumnExpressionType {
	if hooks.IsCalledByRangeBuilder() { // other callers test for concrete types
		return listCancellableTypes(d.types)
	}
	return d.types
}
func (indexDescription) IsSpatial() bool                       { return false }
func (indexDescription) IsFullText() bool                      { return false }
func (indexDescription) IsVector() bool                        { return false }
func (indexDescription) IsGenerated() bool                     { return false }
func (indexDescription) IndexType() string                     { return "BTREE" }
func (indexDescription) CanSupportOrderBy(sql.Expression) bool { return false }
func (indexDescription) Reversible(*sql.Context) bool          { return true }

// Index is a primary key or secondary index as the planner sees it.
type Index struct {
	indexDescription
	table      *table
	definition *schema.Index
	isUnique   bool
}

var _ sql.OrderedIndex = (*Index)(nil)

func newIndex(indexed *table, definition *schema.Index, isUnique bool) *Index {
	columns := make(sql.Schema, len(definition.Positions))
	for i, position := range definition.Positions {
		columns[i] = indexed.columns.Schema[position]
	}
	return &Index{newIndexDescription(indexed.getDatabaseName(), indexed.Name(), columns), indexed, definition, isUnique}
}

func (i *Index) ID() string                                 { return i.definition.Name }
func (i *Index) Comment() string                            { return i.definition.Comment }
func (i *Index) IsUnique() bool                             { return i.isUnique }
func (i *Index) CanSupport(*sql.Context, ...sql.Range) bool { return true }

// CoversColumns is true only of the primary key. The cost model asks Covers.
func (i *Index) CoversColumns([]string) bool { return i.IsPrimary() }

// Order is none for an index on prefixes, whose entries do not sort as the values do.
func (i *Index) Order(*sql.Context) sql.IndexOrder {
	if len(i.definition.PrefixLengths) > 0 {
		return sql.IndexOrderNone
	}
	return sql.IndexOrderAsc
}

func (i *Index) PrefixLengths() (lengths []uint16) {
	for _, length := range i.definition.PrefixLengths {
		lengths = append(lengths, uint16(length))
	}
	return lengths
}

// IsPrimary reports whether the index's entries are the rows.
func (i *Index) IsPrimary() bool { return i.definition == i.table.definition.Primary }

// FindIndex returns an index of a stored table whose first column has the given name, or nil.
func FindIndex(indexed sql.Table, columnName string) *Index {
	if stored, ok := indexed.(*table); ok {
		position := stored.columns.IndexOfColName(columnName)
		for _, listed := range stored.indexes {
			if index := listed.(*Index); index.definition.Positions[0] == position {
				return index
			}
		}
	}
	return nil
}

// HasOrder reports whether the entries that share their first equalityCount values are sorted by the named columns.
// An entry ends with the primary key.
func (i *Index) HasOrder(ctx *sql.Context, columnNames []string, equalityCount int) bool {
	definition := i.table.definition
	if i.Order(ctx) == sql.IndexOrderNone {
		return false
	}
	positions := i.definition.Positions
	if len(definition.Primary.PrefixLengths) == 0 {
		positions = slices.Concat(positions, definition.Primary.Positions)
	}
	sortedCount := equalityCount
	for _, name := range columnNames {
		position := i.table.columns.IndexOfColName(name)
		for sortedCount < len(positions) && slices.Contains(positions[:sortedCount], positions[sortedCount]) {
			sortedCount++
		}
		if slices.Contains(positions[:sortedCount], position) {
			continue
		}
		if sortedCount == len(positions) || positions[sortedCount] != position || !definition.Columns[position].Type.HasOrderedKey() {
			return false
		}
		sortedCount++
	}
	return true
}

// Covers reports whether the index is secondary and a scan of scanned through it reads no rows.
func (i *Index) Covers(scanned sql.Table) bool {
	stored, ok := scanned.(*table)
	return ok && store.IsCoveringIndex(stored.definition, i.definition, stored.readPositions)
}

// EstimateRowCount returns the expected number of rows that share the values of the first columnCount
// columns, which is the table's size if columnCount is zero. It needs no statistics beyond row counts: the
// children of a foreign key are taken to be spread evenly over its parents.
func (i *Index) EstimateRowCount(ctx *sql.Context, columnCount int) float64 {
	opened, err := getTransaction(ctx).open(ctx, i.table.branchName)
	if err != nil {
		return 1 // the scan will report the error
	}
	countRows := func(table *schema.Table) float64 { return max(1, float64(opened.countRows(table))) }
	estimate := countRows(i.table.definition)
	if i.definition.Unique && columnCount == len(i.definition.Positions) {
		return 1
	}
	for _, position := range i.definition.Positions[:columnCount] {
		distinctCount := float64(defaultDistinctCount)
		for _, key := range i.table.definition.ForeignKeys {
			if key.Parent != nil && key.ChildIndex.Positions[0] == position {
				distinctCount = countRows(key.Parent)
			}
		}
		estimate /= distinctCount
	}
	return max(1, estimate)
}

// defaultDistinctCount is the assumed number of values of an indexed column that is no foreign key.
// It is high because people index the columns that select few rows.
const defaultDistinctCount = 1000
