package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/backend"
)

// PrepareDefault returns the default of a column as an INSERT evaluates it, for a row of stored values.
func PrepareDefault(ctx *sql.Context, declared sql.Expression) (sql.Expression, error) {
	aligned, _, err := typing.ApplyStoredCollation(ctx, declared.(*sql.ColumnDefaultValue))
	if err == nil {
		aligned, _, err = transform.Expr(ctx, aligned, typing.Align)
	}
	if err == nil {
		aligned, _, err = transform.Expr(ctx, aligned, addOperandParsers)
	}
	return aligned, err
}

// alignDefault also gives a default of insert the values that the other columns will store, instead of those that were written.
func alignDefault(ctx *sql.Context, insert *plan.InsertInto, declared sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	return transform.Expr(ctx, declared, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		field, isField := part.(*expression.GetField)
		if !isField {
			return typing.Align(ctx, part)
		} else if types.IsTime(field.Type(ctx)) { // its stored value is in another time zone
			return &rangeCheck{field, field.Type(ctx)}, transform.NewTree, nil
		} else if typing.IsNumeric(field.Type(ctx)) {
			part = &rangeCheck{field, field.Type(ctx)}
		}
		name := sqlparser.TableName{DbQualifier: sqlparser.NewTableIdent(insert.Database().Name()), Name: sqlparser.NewTableIdent(insert.Destination.Schema(ctx)[0].Source)}
		if table := backend.FindTable(ctx, name); table != nil && table.GetColumn(field.Name()) != nil {
			part = &storedValue{part, table.GetColumn(field.Name()).Type}
		}
		return part, transform.NewTree, nil
	})
}

// storedValue keeps a value that does not fit its type, because the write refuses or replaces that.
type storedValue struct {
	sql.Expression
	storedType *value.Type
}

func (s *storedValue) Children() []sql.Expression { return []sql.Expression{s.Expression} }

func (s *storedValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &storedValue{children[0], s.storedType}, nil
}

func (s *storedValue) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, s.Expression)
}

func (s *storedValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	written, err := s.Expression.Eval(ctx, row)
	if written == nil || err != nil {
		return nil, err
	} else if encoded, err := s.storedType.Encode(written); err == nil {
		return s.storedType.Decode(encoded)
	}
	return written, nil
}
