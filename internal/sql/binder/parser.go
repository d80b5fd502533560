// Package binder builds the part of a query's plan between WHERE and LIMIT: grouping, HAVING, windows, ORDER BY and
// DISTINCT. go-mysql-server's plan builder matches aggregates and windows by their lowercase text, even across query
// levels, and so confuses different ones.
//
// It works in two steps. Parse hides those clauses in expressions that the library binds like any others (clauses.go,
// calls.go). BuildBlocks, the analyzer's first rule, turns the bound expressions into plan nodes (block.go).
//
// Invariants:
//   - The library's plan builder sees no aggregate, window, GROUP BY or HAVING.
//   - Each computed column below a select list has a name and an ID that are unique in its statement.
package binder

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/operator"
	"meshdb/internal/sql/syntax"
)

// Parse parses every statement and view of the engine. It leaves out the body of a trigger or procedure, which the package
// routine runs.
var Parse typing.ParseFunc = func(
	ctx context.Context, query string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
) (sqlparser.Statement, string, string, error) {
	statement, parsedText, remainder, err := syntax.Parse(ctx, query, delimiter, allowsMore, options)
	if err != nil {
		return nil, parsedText, remainder, err
	}
	if definition, ok := statement.(*sqlparser.DDL); ok && definition.ProcedureSpec != nil {
		definition.ProcedureSpec.Body = &sqlparser.BeginEndBlock{}
	} else if ok && definition.TriggerSpec != nil {
		definition.TriggerSpec.Body = &sqlparser.BeginEndBlock{}
	} else if ok && definition.ViewSpec != nil {
		definition.ViewSpec.CheckOption = sqlparser.ViewCheckOptionUnspecified // the builder refuses LOCAL; package viewwrite applies it
	}
	if err := syntax.CheckSupport(statement); err != nil {
		return nil, parsedText, remainder, err
	}
	if definition, ok := statement.(*sqlparser.DDL); ok && definition.ViewSpec != nil {
		if syntax.HasDefinerMarker(query) {
			syntax.ApplyViewDefiner(definition.ViewSpec, definition.ViewSpec.Definer)
		}
		syntax.ApplyViewCollation(ctx, definition.ViewSpec, syntax.ReadCollationMarker(query))
	}
	return RewriteStatement(statement), parsedText, remainder, nil
}

// RewriteStatement prepares a statement of syntax.Parse for the library's plan builder and BuildBlocks.
func RewriteStatement(statement sqlparser.Statement) sqlparser.Statement {
	var viewDatabase sqlparser.TableIdent // the builder resolves only the tables of a view there
	if definition, isDefinition := statement.(*sqlparser.DDL); isDefinition && definition.ViewSpec != nil {
		viewDatabase = definition.ViewSpec.ViewName.DbQualifier
		syntax.QualifyWithBranch(&definition.ViewSpec.ViewExpr, viewDatabase.String())
	}
	prepareDefinitions(statement)
	deferUpsertColumns(statement)
	deferInsertedColumns(statement)
	orderByRelevance(statement)
	hasMatch, hasLock := false, false
	statement = typing.RewriteSyntax(typing.CorrectSyntax(statement), func(node any) any {
		switch node = rewriteNode(node); node := node.(type) {
		case *sqlparser.MatchExpr:
			hasMatch = true
		case *sqlparser.Lock:
			hasLock = hasLock || node.Type != ""
		case *sqlparser.FuncExpr:
			syntax.QualifyStoredCall(node, viewDatabase)
		}
		return node
	})
	if hasLock {
		hideLockingClauses(statement)
	}
	if hasMatch {
		return hideMatches(statement, viewDatabase.String())
	}
	return statement
}

// rewriteNode must accept its own result, because a node can have two parents.
func rewriteNode(node any) any {
	switch node := node.(type) {
	case *sqlparser.Select:
		if node.From = joinLateralPredecessors(node.From); needsBlock(node) {
			hideClauses(node)
		}
	case *sqlparser.SetOp:
		prepareSetOperation(node)
	case *sqlparser.Update:
		node.TableExprs = joinLateralPredecessors(node.TableExprs)
	case *sqlparser.Delete: // the library's builder looks for a target among lowercase names
		node.TableExprs = joinLateralPredecessors(node.TableExprs)
		for index, target := range node.Targets {
			node.Targets[index].Name = sqlparser.NewTableIdent(strings.ToLower(target.Name.String()))
		}
	case *sqlparser.With:
		shareNestedDefinitions(node)
	case *sqlparser.FuncExpr:
		if name := node.Name.Lowered(); node.Qualifier.IsEmpty() && (name == "elt" || name == "make_set" || name == "export_set") {
			return typing.InjectCall(name, func(ctx *sql.Context, built ...sql.Expression) (sql.Expression, error) {
				return typing.KeepBinary(ctx, built[0], built[0].Children()[min(1, len(built[0].Children())):]), nil
			}, node)
		}
		return hideCall(node)
	case *sqlparser.GroupConcatExpr:
		return hideConcatenation(node)
	case *sqlparser.ComparisonExpr:
		return rewriteQuantifier(node)
	case *sqlparser.ShowFilter:
		if node.Like == "" && node.Filter == nil { // the library's builder takes LIKE '' for no filter
			node.Filter = sqlparser.BoolVal(false)
		}
	case *sqlparser.ParenTableExpr: // the library's builder takes only one table in parentheses
		node.Exprs = sqlparser.TableExprs{joinTables(joinLateralPredecessors(node.Exprs))}
	}
	return node
}

// rewriteQuantifier replaces a comparison with ANY or ALL, and returns any other unchanged.
func rewriteQuantifier(comparison *sqlparser.ComparisonExpr) sqlparser.Expr {
	marker, operand := syntax.CutMarker(comparison.Right)
	if _, isSubquery := operand.(*sqlparser.Subquery); !isSubquery || marker != syntax.AnyMarker && marker != syntax.AllMarker {
		return comparison
	}
	switch isAll := marker == syntax.AllMarker; {
	case comparison.Operator == sqlparser.EqualStr && !isAll:
		return &sqlparser.ComparisonExpr{Left: comparison.Left, Operator: sqlparser.InStr, Right: operand}
	case comparison.Operator == sqlparser.NotEqualStr && isAll:
		return &sqlparser.ComparisonExpr{Left: comparison.Left, Operator: sqlparser.NotInStr, Right: operand}
	default:
		return typing.InjectCall(comparison.Operator+marker, func(ctx *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
			return operator.NewQuantifiedComparison(operands[0], comparison.Operator, isAll, operands[1]), nil
		}, comparison.Left, operand)
	}
}
