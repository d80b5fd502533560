package planner

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
)

// checkCollations is checkCollationMix for a query.
func (a aligner) checkCollations(ctx *sql.Context, candidate sql.Expression) error {
	// A constant has the connection's collation, and in MySQL stays coercible as the column of a derived table.
	return checkCollationMix(ctx, candidate, func(operand sql.Expression, collation sql.CollationID) bool {
		return !a.readsCollatedColumn(ctx, operand, collation) && a.isConnectionCollation(ctx, collation)
	})
}

// isConnectionCollation reports whether collation is that of the connection, or of the creator of one of the statement's views.
func (a aligner) isConnectionCollation(ctx *sql.Context, collation sql.CollationID) bool {
	return collation == ctx.GetCollation() || slices.Contains(a.listViewCollations(), collation)
}

func listViewCollations(ctx *sql.Context, root sql.Node) (collations []sql.CollationID) {
	VisitPlan(ctx, root, func(sql.Node) {}, func(_ sql.Node, held sql.Expression) {
		if collation, isFound := typing.GetViewCollation(held); isFound {
			collations = append(collations, collation)
		}
	})
	return collations
}

// checkCollationMix refuses an operator that compares an illegal mix of collations, or combines the bits of binary strings. isIgnored is
// that of typing.CheckCollations.
func checkCollationMix(ctx *sql.Context, candidate sql.Expression, isIgnored func(sql.Expression, sql.CollationID) bool) error {
	if err := typing.CheckBitOperands(ctx, candidate); err != nil {
		return err
	}
	operands := typing.ListComparedOperands(ctx, candidate)
	if len(operands) == 0 {
		return nil
	}
	return typing.CheckCollations(ctx, operands, isIgnored)
}

// checkDeclaredCollations refuses an illegal mix of collations, or of JSON and text, in each CHECK, generated column and default that a
// schema statement declares. A dump can declare one, because a table of an earlier format can have it.
func checkDeclaredCollations(ctx *sql.Context, root sql.Node) (err error) {
	if backend.IsLoadingDump(ctx) {
		return nil
	}
	transform.InspectExpressions(ctx, root, func(ctx *sql.Context, inspected sql.Expression) bool {
		if err == nil && backend.IsDeclaredExpression(inspected) {
			_, _, err = transform.Expr(ctx, inspected, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				if typing.ComparesJSONWithText(ctx, part) {
					return nil, transform.SameTree, backend.NewUnsupportedError("CASE of a JSON value WHEN a string, in a CHECK, generated column or default,",
						"write CASE CAST(value AS CHAR), or CASE WHEN JSON_TYPE(value) = 'NULL'")
				}
				return part, transform.SameTree, checkCollationMix(ctx, part, func(operand sql.Expression, collation sql.CollationID) bool {
					return collation == ctx.GetCollation() && !readsCollatedField(ctx, operand, collation) // a CAST
				})
			})
		}
		return err == nil
	})
	return err
}

// collateDefaults makes the defaults that node assigns independent of the connection's collation.
func collateDefaults(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	switch node.(type) {
	case *plan.Project, *plan.Values, *plan.UpdateSource, *plan.InsertInto:
		if ctx.GetCollation() != typing.StoredCollation {
			collated, _, err := transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				if declared, isDefault := part.(*sql.ColumnDefaultValue); isDefault {
					return typing.ApplyStoredCollation(ctx, declared)
				}
				return part, transform.SameTree, nil
			})
			return collated, err
		}
	}
	return node, nil
}

// alignAssignments aligns the expressions of node. They include a table's generated columns, in which an illegal mix of
// collations must not prevent every write.
func (a aligner) alignAssignments(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	aligned, identity, err := transform.OneNodeExpressions(ctx, node, a.alignExpression)
	if (errors.Is(err, typing.ErrIllegalCollationMix) || errors.Is(err, typing.ErrBinaryBitOperand)) && transform.InspectExpr(ctx, expression.Tuple(node.(sql.Expressioner).Expressions()), a.isRefusedDefault) {
		a.allowsCollationMix = true
		return transform.OneNodeExpressions(ctx, node, a.alignExpression)
	}
	return aligned, identity, err
}

func (a aligner) isRefusedDefault(ctx *sql.Context, candidate sql.Expression) bool {
	declared, _ := candidate.(*sql.ColumnDefaultValue)
	if declared == nil {
		return false
	}
	_, _, err := transform.Expr(ctx, declared, a.alignExpression)
	return err != nil
}

// readsCollatedColumn reports whether operand reads a column of a table, not a derived one, that has collation.
func (a aligner) readsCollatedColumn(ctx *sql.Context, operand sql.Expression, collation sql.CollationID) bool {
	if field, isField := operand.(*expression.GetField); isField {
		text, isText := field.Type(ctx).(sql.TypeWithCollation)
		return isText && text.Collation() == collation && field.Database() != "" && a.tables[field.Id()] == 0
	}
	return slices.ContainsFunc(operand.Children(), func(child sql.Expression) bool { return a.readsCollatedColumn(ctx, child, collation) })
}

func readsCollatedField(ctx *sql.Context, operand sql.Expression, collation sql.CollationID) bool {
	return slices.ContainsFunc(binder.ListColumns(ctx, operand), func(field *expression.GetField) bool {
		text, isText := field.Type(ctx).(sql.TypeWithCollation)
		return isText && text.Collation() == collation
	})
}

// markLiteralColumns makes each operand of candidate coercible that is a derived table's literal. It returns nil if there is none.
func (a aligner) markLiteralColumns(ctx *sql.Context, candidate sql.Expression) sql.Expression {
	switch candidate.(type) {
	case *expression.Alias, *typing.CoercibleText:
		return nil
	}
	if len(a.isLiteral) == 0 {
		return nil
	}
	operands, isMarked := slices.Clone(candidate.Children()), false
	for i, operand := range operands {
		if field, isField := operand.(*expression.GetField); isField && a.isLiteral[field.Id()] {
			operands[i], isMarked = &typing.CoercibleText{Expression: field}, true
		}
	}
	if !isMarked {
		return nil
	}
	marked, _ := candidate.WithChildren(ctx, operands...) // fails only on a wrong number of children
	return marked
}

// unmarkComparedColumns removes the marks from the operands of an aligned comparison, which have one collation by then.
// Some joins use an index or a hash table only for plain columns.
func unmarkComparedColumns(ctx *sql.Context, aligned sql.Expression) sql.Expression {
	if _, isComparison := aligned.(expression.Comparer); !isComparison {
		return aligned
	}
	operands := slices.Clone(aligned.Children())
	for i, operand := range operands {
		if marked, isMarked := operand.(*typing.CoercibleText); isMarked {
			operands[i] = marked.Expression
		}
	}
	unmarked, _ := aligned.WithChildren(ctx, operands...) // fails only on a wrong number of children
	return unmarked
}

// restoreCollations aligns the comparisons of text again after pushDown, which replaces an alias by an expression that lacks the
// comparison type of its collation.
func restoreCollations(pushDown analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		pushed, identity, err := pushDown(ctx, a, root, scope, selector, flags)
		if err != nil || identity == transform.SameTree {
			return pushed, identity, err
		}
		pushed, _, err = transform.NodeWithOpaque(ctx, pushed, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			if _, isFilter := node.(*plan.Filter); !isFilter {
				return node, transform.SameTree, nil
			}
			return transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				if comparison, isComparison := part.(expression.Comparer); isComparison && typing.LacksComparisonType(ctx, comparison) {
					return typing.CollateComparison(ctx, comparison), transform.NewTree, nil
				}
				return part, transform.SameTree, nil
			})
		})
		return pushed, identity, err
	}
}
