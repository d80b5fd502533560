package operator

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/model/typing"
)

// buildJSONTable replaces go-mysql-server's JSON_TABLE, which has other paths and adds rows for empty nested ones.
func buildJSONTable(ctx *sql.Context, node *plan.JSONTable, outerRow sql.Row) (sql.RowIter, error) {
	table := &jsonTable{outerRow: outerRow}
	root, err := table.compileColumn(plan.JSONTableCol{Path: node.RootPath, NestedCols: node.Cols})
	if err != nil {
		return nil, err
	}
	operand, err := node.DataExpr.Eval(ctx, outerRow)
	if err != nil || operand == nil {
		return sql.RowsToRowIter(), err
	}
	document, err := typing.ReadJSONDocument(ctx, operand, "json_table", 1)
	if err != nil {
		return nil, err
	}
	rows := &blockingIterator{input: sql.RowsToRowIter()}
	rows.compute = func(ctx *sql.Context, _ sql.RowIter) ([]sql.Row, error) {
		table.memory = &rows.memory
		err := table.addRows(ctx, root, document, make(sql.Row, table.columnCount))
		return table.rows, err
	}
	return rows, nil
}

type jsonTable struct {
	outerRow    sql.Row
	columnCount int
	rows        []sql.Row
	memory      *reservation
}

// jsonColumn is a column at position or, if it has no options, a path with columns.
type jsonColumn struct {
	options  *plan.JSONTableColOpts
	path     typing.JSONPath
	position int
	nested   []jsonColumn
}

func (t *jsonTable) compileColumn(declared plan.JSONTableCol) (column jsonColumn, err error) {
	column = jsonColumn{options: declared.Opts, position: t.columnCount}
	if declared.Opts != nil {
		t.columnCount++
	}
	if declared.Opts == nil || !declared.Opts.ForOrd {
		column.path, err = typing.ParseJSONPath(declared.Path)
	}
	column.nested = make([]jsonColumn, len(declared.NestedCols))
	for index := 0; err == nil && index < len(column.nested); index++ {
		column.nested[index], err = t.compileColumn(declared.NestedCols[index])
	}
	return column, err
}

// addRows adds the rows of each value that the path of group selects. enclosing has the columns of the paths around it.
func (t *jsonTable) addRows(ctx *sql.Context, group jsonColumn, document any, enclosing sql.Row) error {
	values, err := group.path.FindValues(ctx, document)
	for index := 0; err == nil && index < len(values); index++ {
		row, earlierCount := slices.Clone(enclosing), len(t.rows)
		for _, column := range group.nested {
			if column.options != nil && err == nil {
				row[column.position], err = t.computeColumn(ctx, column, values[index], index+1)
			}
		}
		for _, column := range group.nested {
			if column.options == nil && err == nil {
				err = t.addRows(ctx, column, values[index], row)
			}
		}
		if len(t.rows) == earlierCount && err == nil {
			t.rows, err = append(t.rows, row), t.memory.addBytes(ctx, entryOverheadBytes*len(row))
		}
	}
	return err
}

func (t *jsonTable) computeColumn(ctx *sql.Context, column jsonColumn, document any, ordinal int) (any, error) {
	options := column.options
	convert := func(original any) (_ any, err error) {
		if truth, isBoolean := original.(bool); isBoolean && types.IsText(options.Type) {
			original = strconv.FormatBool(truth)
		} else if text, isText := original.(string); isText && (types.IsTime(options.Type) || options.Type.Type() == sqltypes.Time) {
			if original, err = typing.ConvertAssigned(ctx, expression.NewLiteral(text, types.LongText), options.Type).Eval(ctx, nil); err != nil {
				return nil, err
			}
		}
		converted, inRange, err := options.Type.Convert(ctx, original)
		if err == nil && inRange != sql.InRange {
			err = sql.ErrValueOutOfRange.New(original, options.Type)
		}
		return converted, err
	}
	convertDefault := func(declared sql.Expression) (any, error) {
		original, err := declared.Eval(ctx, t.outerRow)
		if err == nil && original != nil {
			if original, err = convert(original); err != nil {
				err = sql.ErrInvalidJSONText.New(ordinal, "JSON_TABLE", "Invalid value.")
			}
		}
		return original, err
	}
	if options.ForOrd {
		return convert(ordinal)
	}
	values, err := column.path.FindValues(ctx, document)
	switch {
	case err != nil:
		return nil, err
	case options.Exists:
		return convert(min(len(values), 1))
	case len(values) == 0 && options.ErrorOnEmpty:
		return nil, fmt.Errorf("missing value for JSON_TABLE column '%s'", options.Name)
	case len(values) == 0:
		return convertDefault(options.DefEmptyVal)
	case types.IsJSON(options.Type) && column.path.HasWildcard:
		return types.JSONDocument{Val: values}, nil
	case types.IsJSON(options.Type):
		return types.JSONDocument{Val: values[0]}, nil
	}
	switch values[0].(type) {
	case nil:
		return nil, nil
	case []any, map[string]any:
	default:
		if converted, err := convert(values[0]); err == nil && len(values) == 1 {
			return converted, nil
		}
	}
	if options.ErrorOnError {
		return nil, sql.ErrInvalidJSONText.New(ordinal, "JSON_TABLE", "Invalid value.")
	}
	return convertDefault(options.DefErrorVal)
}
