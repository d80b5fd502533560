package engine

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file handles a view whose table or column is gone.

// dispatchCheckingViews is dispatchStatement with reportInvalidView.
func (s *Session) dispatchCheckingViews(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
	result, err := s.dispatchStatement(ctx, statement)
	if err == nil {
		return result, nil
	} else if prepare, isPrepare := statement.tree.(*sqlparser.Prepare); isPrepare {
		statement, _, _ = s.parseText(ctx, prepare.Expr, false) // without a tree, err stays
	}
	return result, s.reportInvalidView(ctx, statement.getExecutedTree(ctx), err)
}

// reportInvalidView returns MySQL's error in place of err, which can be nil, if a view of the statement causes it. go-mysql-server does
// so only for an unqualified column.
func (s *Session) reportInvalidView(ctx *sql.Context, tree sqlparser.Statement, err error) error {
	if !sql.ErrTableColumnNotFound.Is(err) && !sql.ErrMisusedAlias.Is(err) { // the builder takes an unknown column for an alias of its name
		return err
	}
	if !s.transaction.HasSnapshot() {
		defer s.transaction.Rollback()
	}
	for _, name := range listTableNames(tree) {
		databaseName := cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase())
		if view := backend.FindObject(ctx, databaseName, schema.ObjectView, name.Name.String()); view != nil {
			if _, bindErr := s.bindStatement(ctx, newStarQuery(name), ""); bindErr != nil {
				return sql.ErrInvalidRefInView.New(databaseName, view.Name)
			}
		}
	}
	return err
}

func listTableNames(tree sqlparser.Statement) (names []sqlparser.TableName) {
	syntax.CopyTree(tree, func(node any) any {
		switch node := node.(type) {
		case sqlparser.TableName:
			names = append(names, node)
		case *sqlparser.Insert:
			names = append(names, node.Table)
		case *sqlparser.Show:
			names = append(names, node.Table)
		}
		return nil
	})
	return names
}

// newStarQuery returns a query of all columns of a table or view that needs no privilege.
func newStarQuery(name sqlparser.TableName) *sqlparser.Select {
	return &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}}, From: sqlparser.TableExprs{
		&sqlparser.AliasedTableExpr{Expr: name, Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE}},
	}}
}

// showInvalidView returns the row that correctDefinition completes, if show, which has failed with err, asks for the text of such a view.
func showInvalidView(ctx *sql.Context, show *sqlparser.Show, err error) (resultSet, error) {
	view := backend.FindObject(ctx, cmp.Or(show.Table.DbQualifier.String(), ctx.GetCurrentDatabase()), schema.ObjectView, show.Table.Name.String())
	if view == nil || !sql.ErrInvalidRefInView.Is(err) || !strings.HasPrefix(strings.ToLower(show.Type), "create ") {
		return resultSet{}, err
	}
	ctx.Warn(kindCodes[sql.ErrInvalidRefInView].number, "%v", err)
	columns := plan.NewShowCreateTable(ctx, plan.NewSubqueryAlias(view.Name, "", plan.NewResolvedDualTable()), true).Schema(ctx)
	return resultSet{columns, sql.RowsToRowIter(sql.Row{view.Name, "", sql.Collation_Default.CharacterSet().Name(), ""})}, nil
}
