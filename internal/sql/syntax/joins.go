package syntax

import (
	"cmp"
	"iter"
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// ListJoinParts yields the tables of a FROM clause, and each join after its operands.
func ListJoinParts(from sqlparser.TableExprs) iter.Seq[sqlparser.TableExpr] {
	return func(yield func(sqlparser.TableExpr) bool) { yieldJoinParts(from, yield) }
}

func yieldJoinParts(from sqlparser.TableExprs, yield func(sqlparser.TableExpr) bool) (continues bool) {
	return !slices.ContainsFunc(from, func(part sqlparser.TableExpr) (stops bool) {
		switch part := part.(type) {
		case *sqlparser.ParenTableExpr:
			return !yieldJoinParts(part.Exprs, yield)
		case *sqlparser.JoinTableExpr:
			return !yieldJoinParts(sqlparser.TableExprs{part.LeftExpr, part.RightExpr}, yield) || !yield(part)
		default:
			return !yield(part)
		}
	})
}

// ListTables yields the named and derived tables of a FROM clause.
func ListTables(from sqlparser.TableExprs) iter.Seq[*sqlparser.AliasedTableExpr] {
	return func(yield func(*sqlparser.AliasedTableExpr) bool) {
		for part := range ListJoinParts(from) {
			if table, isTable := part.(*sqlparser.AliasedTableExpr); isTable && !yield(table) {
				return
			}
		}
	}
}

// GetAlias returns the name that qualifies the columns of table.
func GetAlias(table *sqlparser.AliasedTableExpr) string {
	name, _ := table.Expr.(sqlparser.TableName)
	return cmp.Or(table.As.String(), name.Name.String())
}

// MergedViewTablePrefix starts the alias of each table of a view that a write has merged into its statement.
const MergedViewTablePrefix = "mesh_view_table_"
