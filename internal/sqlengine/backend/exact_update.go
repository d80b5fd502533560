package backend

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/typing"
)

// CompareUpdatedColumnsExactly gives the assigned columns of a planned UPDATE a binary collation in the
// schemas of its rows. go-mysql-server skips a row whose old and new values compare as equal, which
// would lose a change from 'smith' to 'Smith'. Conditions keep their collations: they hold their own types.
func CompareUpdatedColumnsExactly(ctx *sql.Context, update *plan.Update) (_ sql.Node, isChanged bool, _ error) {
	var columns assignedColumns
	transform.Inspect(update, func(node sql.Node) bool {
		if source, ok := node.(*plan.UpdateSource); ok {
			for _, assignment := range source.UpdateExprs.ExplicitUpdateExprs() {
				if field, ok := assignment.Children()[0].(*expression.GetField); ok && getExactType(field.Type(ctx)) != nil {
					columns = append(columns, strings.ToLower(field.Name()))
				}
			}
			return false
		}
		return true
	})
	if len(columns) == 0 {
		return update, false, nil
	}
	rewritten, identity, err := transform.Node(ctx, update, columns.rewriteNode)
	return rewritten, identity == transform.NewTree, err
}

// assignedColumns holds lowercase names.
type assignedColumns []string

// exactJSONType tells apart the integers above 2^53, which go-mysql-server compares as float64.
type exactJSONType struct{ types.JsonType }

func (exactJSONType) Compare(_ context.Context, left, right any) (int, error) {
	leftValue, leftErr := jsonType.Encode(left)
	rightValue, rightErr := jsonType.Encode(right)
	return bytes.Compare(leftValue, rightValue), errors.Join(leftErr, rightErr)
}

// exactCharType ignores trailing spaces, which a CHAR does not store.
type exactCharType struct{ types.StringType }

func (t exactCharType) Compare(ctx context.Context, left, right any) (int, error) {
	trim := func(operand any) any {
		if text, isText := operand.(string); isText {
			return strings.TrimRight(text, " ")
		}
		return operand
	}
	return t.StringType.Compare(ctx, trim(left), trim(right))
}

// getExactType returns nil unless the column is assigned and needs another type.
func (c assignedColumns) getExactType(name string, columnType sql.Type) sql.Type {
	if !slices.Contains(c, strings.ToLower(name)) {
		return nil
	}
	return getExactType(columnType)
}

// getExactType returns a type that compares a column's values by their stored bytes, or nil if columnType does.
func getExactType(columnType sql.Type) sql.Type {
	switch {
	case columnType.Type() == sqltypes.Char:
		return exactCharType{types.LongText.(types.StringType)}
	case types.IsJSON(columnType):
		return exactJSONType{}
	case typing.IsCollated(columnType):
		return types.LongText
	default:
		return nil
	}
}

func (c assignedColumns) rewriteNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node := node.(type) {
	case *plan.ResolvedTable:
		if exact := c.rewriteTable(node.UnderlyingTable()); exact != nil {
			rewritten, err := node.ReplaceTable(ctx, exact)
			return rewritten, transform.NewTree, err
		}
	case *plan.IndexedTableAccess:
		resolved, identity, err := c.rewriteNode(ctx, node.TableNode)
		rewritten := *node
		rewritten.TableNode, _ = resolved.(sql.TableNode)
		return &rewritten, identity, err
	case *plan.Project: // restores the column order above a join
		return transform.OneNodeExpressions(ctx, node,
			func(ctx *sql.Context, projection sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				if field, ok := projection.(*expression.GetField); ok {
					if exact := c.getExactType(field.Name(), field.Type(ctx)); exact != nil {
						return expression.NewGetFieldWithTable(field.Index(), int(field.TableId()), exact, field.Database(), field.Table(),
							field.Name(), true), transform.NewTree, nil
					}
				}
				return projection, transform.SameTree, nil
			})
	}
	return node, transform.SameTree, nil
}

// rewriteTable returns nil if the table needs no change.
func (c assignedColumns) rewriteTable(original sql.Table) (rewritten *table) {
	source, ok := original.(*table)
	if !ok {
		return nil
	}
	for i, column := range source.projected {
		if exact := c.getExactType(column.Name, column.Type); exact != nil {
			if rewritten == nil {
				rewritten = new(*source)
				rewritten.projected = source.projected.Copy()
			}
			rewritten.projected[i].Type = exact
		}
	}
	return rewritten
}
