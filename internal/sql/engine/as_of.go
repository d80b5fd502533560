package engine

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/history/feed"
	"meshdb/internal/sql/asof"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// resolveAsOf returns statement without AS OF. It must be planned before release. If isDescribed, its parameters have no values yet.
func (s *Session) resolveAsOf(ctx *sql.Context, statement parsedStatement, isDescribed bool) (_ parsedStatement, release func(), _ error) {
	text := statement.text
	execute, isExecute := statement.tree.(*sqlparser.Execute)
	if isExecute {
		text = s.state.preparedSources[execute.Name].text
	}
	if statement.plan != nil || statement.tree == nil || !asof.MayOccurIn(text) {
		return statement, func() {}, nil
	}
	resolved, err := s.restoreLiterals(ctx, statement)
	if isExecute {
		resolved = parsedStatement{text: text, tree: statement.getExecutedTree(ctx)}
	}
	if err != nil || !asof.OccursIn(resolved.tree) {
		return statement, func() {}, err
	} else if definition, isDefinition := resolved.tree.(*sqlparser.DDL); isDefinition && definition.OptSelect == nil {
		return statement, func() {}, asof.CheckAbsent(definition)
	} else if isExecute {
		resolved.bindings, err = bindVariables(ctx, execute.VarList)
	}
	rewriter := &asof.Rewriter{Context: ctx, Request: s.newAccessRequest(ctx, s.state.getActivePrivileges()), Evaluate: func(point sqlparser.Expr) (any, error) {
		if literal, isLiteral := point.(*sqlparser.SQLVal); isLiteral && literal.Type == sqlparser.StrVal {
			return string(literal.Val), nil
		} else if isDescribed {
			return asof.Present{}, nil
		}
		return s.evaluatePoint(ctx, point, resolved.bindings)
	}}
	if err == nil {
		resolved.tree, err = rewriter.RewriteStatement(resolved.tree)
	}
	if err != nil {
		return statement, rewriter.Close, err
	}
	resolved.bindings = selectBindings(resolved.tree, resolved.bindings)
	readPastTables := s.state.readsPastTables
	s.state.readsPastTables = true
	return resolved, func() {
		s.state.readsPastTables = readPastTables
		rewriter.Close()
	}, nil
}

// storePrepared runs a PREPARE of a text. It leaves the binding of one with AS OF to each execution.
func (s *Session) storePrepared(ctx *sql.Context, statement parsedStatement, tree sqlparser.Statement) (resultSet, error) {
	if prepare, isPrepare := statement.tree.(*sqlparser.Prepare); isPrepare && asof.MayOccurIn(prepare.Expr) {
		if parsed, _, err := s.parseText(ctx, prepare.Expr, false); err == nil && parsed.tree != nil && asof.OccursIn(parsed.tree) {
			ctx.PrepareQuery(prepare.Name, parsed.tree)
			return newOkResult(), nil
		}
	}
	return s.runQuery(ctx, statement, tree)
}

// describePastResult is bindResult for a statement that can have AS OF. The tables of such a one depend on its parameters, so only its
// execution reports an error.
func (s *Session) describePastResult(ctx *sql.Context, statement parsedStatement) (columns sql.Schema, _ error) {
	resolved, release, err := s.resolveAsOf(ctx, statement, true)
	defer release()
	if err == nil && resolved.tree == statement.tree {
		return s.bindResult(ctx, statement)
	} else if err == nil {
		columns, _ = s.bindResult(ctx, resolved)
	}
	return columns, nil
}

// bindVariables returns the bindings of EXECUTE ... USING.
func bindVariables(ctx *sql.Context, names []string) (map[string]sqlparser.Expr, error) {
	bindings := map[string]sqlparser.Expr{}
	for index, name := range names {
		valueType, stored, err := ctx.GetUserVariable(ctx, strings.TrimPrefix(name, "@"))
		converted := sqltypes.NULL
		if err == nil && stored != nil {
			converted, err = valueType.SQL(ctx, nil, stored)
		}
		if err == nil {
			bindings[fmt.Sprint("v", index+1)], err = sqlparser.ExprFromValue(converted)
		}
		if err != nil {
			return nil, err
		}
	}
	return bindings, nil
}

// selectBindings returns the bindings of the parameters in tree. go-mysql-server refuses others.
func selectBindings(tree sqlparser.Statement, bindings map[string]sqlparser.Expr) map[string]sqlparser.Expr {
	selected := map[string]sqlparser.Expr{}
	syntax.CopyTree(tree, func(node any) any {
		if parameter, isValue := node.(*sqlparser.SQLVal); isValue && parameter.Type == sqlparser.ValArg && bindings[string(parameter.Val[1:])] != nil {
			selected[string(parameter.Val[1:])] = bindings[string(parameter.Val[1:])]
		}
		return nil
	})
	return selected
}

// evaluatePoint computes the expression after AS OF in UTC, so that NOW() and a TIMESTAMP name the same instant in every session.
func (s *Session) evaluatePoint(ctx *sql.Context, point sqlparser.Expr, bindings map[string]sqlparser.Expr) (_ any, err error) {
	zone, err := ctx.GetSessionVariable(ctx, "time_zone")
	if err = cmp.Or(err, ctx.SetSessionVariable(ctx, "time_zone", "+00:00")); err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, ctx.SetSessionVariable(ctx, "time_zone", zone)) }()
	defer func(outer backend.Statement) { s.transaction.Statement = outer }(s.transaction.Statement)
	s.transaction.Statement = backend.Statement{IsQuery: true, IsReadOnly: true}
	query := &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: point, As: sqlparser.NewColIdent("point")}}}
	result, err := s.startExecution(ctx, parsedStatement{text: "AS OF", tree: query, bindings: selectBindings(query, bindings)})
	if err != nil {
		return nil, err
	}
	rows, err := result.readRows(ctx)
	if err != nil {
		return nil, err
	}
	return rows[0][0], nil
}

// readChangeCursor returns the cursor of the transaction's snapshot, on which the transaction then stays.
func (s *Session) readChangeCursor(ctx *sql.Context) (any, error) {
	if _, branchName := backend.SplitDatabaseName(ctx.GetCurrentDatabase()); branchName != "" {
		return nil, syntax.NewUnsupportedError(changeCursorFunctionName+"() on a branch", "use meshdb diff --branch")
	} else if s.getIsolation(ctx) == backend.ReadCommitted {
		return nil, syntax.NewUnsupportedError(changeCursorFunctionName+"() under READ COMMITTED",
			"each statement has its own snapshot there; run SET TRANSACTION ISOLATION LEVEL REPEATABLE READ before the transaction that copies the tables")
	}
	view, err := s.transaction.GetView(ctx, "")
	if err != nil {
		return nil, err
	}
	return feed.GetCursor(view)
}
