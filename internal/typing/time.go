package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/value"
)

// resolveTimeTypes keeps the precision of the TIME columns that definition declares.
func resolveTimeTypes(definition *sqlparser.DDL) {
	if definition.TableSpec != nil {
		for _, column := range definition.TableSpec.Columns {
			value.ResolveTimeType(&column.Type)
		}
	}
}

// promoteTime gives a TIME go-mysql-server's own type, for the operators that test for it. It returns nil if
// operand has that type, or is no TIME.
func promoteTime(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if _, isOwnType := operand.Type(ctx).(value.TimeType); !isOwnType {
		return nil
	} else if field, isField := operand.(*expression.GetField); isField {
		return RetypeField(ctx, field, types.Time)
	}
	return &Conversion{operand, types.Time}
}
