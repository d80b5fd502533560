package viewwrite

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/syntax"
)

// BindFunc returns the plan builder's result for a query.
type BindFunc func(sqlparser.Statement) (sql.Node, error)

// Check is the CHECK OPTION of a view for the rows of one table.
type Check struct {
	View, Table sqlparser.TableName
	// Condition must be true. It names the written row RowName, and has not passed the binder.
	Condition sqlparser.Expr
	RowName   string
	// IsForExistingRow is true if Condition instead tells whether the view shows the row that REPLACE or ON DUPLICATE KEY UPDATE would change.
	IsForExistingRow bool
}

type rewriter struct {
	ctx  *sql.Context
	bind BindFunc
	// expressionNames lists the common table expressions of the statement, and of the views that are being merged.
	expressionNames []string
	checks          []Check
	// err is an error of resolveNames or addRowConditions.
	err error
}

const errorSeveralTables, errorJoinViewColumns, errorJoinViewDelete, errorNotInsertable = 1393, 1394, 1395, 1471

// CanWriteView reports whether tree is a write that names a view where its target can be.
func CanWriteView(ctx *sql.Context, tree sqlparser.Statement) bool {
	var from sqlparser.TableExprs
	switch tree := tree.(type) {
	case *sqlparser.Explain:
		return CanWriteView(ctx, tree.Statement)
	case *sqlparser.Insert:
		return findView(ctx, tree.Table) != nil
	case *sqlparser.Update:
		from = tree.TableExprs
	case *sqlparser.Delete:
		from = tree.TableExprs
	}
	for table := range syntax.ListTables(from) {
		if name, isNamed := table.Expr.(sqlparser.TableName); isNamed && findView(ctx, name) != nil {
			return true
		}
	}
	return false
}

// RewriteStatement takes a result of binder.RewriteStatement for which CanWriteView is true. It returns nil if no view is a target.
func RewriteStatement(ctx *sql.Context, tree sqlparser.Statement, bind BindFunc) (rewritten sqlparser.Statement, _ []Check, err error) {
	r := &rewriter{ctx: ctx, bind: bind}
	if _, isInsert := tree.(*sqlparser.Insert); !isInsert { // whose query gets no syntax of the view
		r.expressionNames = listTableNames(tree).defined
	}
	switch tree := tree.(type) {
	case *sqlparser.Explain:
		explanation := *tree
		if explanation.Statement, r.checks, err = RewriteStatement(ctx, tree.Statement, bind); explanation.Statement == nil {
			return nil, nil, err
		}
		return &explanation, r.checks, err
	case *sqlparser.Insert:
		rewritten, err = r.rewriteInsert(*tree)
	case *sqlparser.Update:
		rewritten, err = r.rewriteUpdate(syntax.CopyTree(tree, nil))
	case *sqlparser.Delete:
		rewritten, err = r.rewriteDelete(syntax.CopyTree(tree, nil))
	}
	if _, isInsert := tree.(*sqlparser.Insert); isInsert && errors.Is(err, errNotMergeable) {
		err = mysql.NewSQLError(errorNotInsertable, "", "the target of the INSERT is not insertable-into: %v", err)
	} else if errors.Is(err, errNotMergeable) {
		err = mysql.NewSQLError(mysql.ERNonUpdateableTable, "", "the target of the statement is not updatable: %v", err)
	}
	return rewritten, r.checks, cmp.Or(err, r.err)
}

func joinConditions(conditions []sqlparser.Expr) sqlparser.Expr {
	joined := conditions[0]
	for _, condition := range conditions[1:] {
		joined = &sqlparser.AndExpr{Left: joined, Right: condition}
	}
	return joined
}

// addCheck records the CHECK OPTION of view, if it has one, for the rows of written.
func (r *rewriter) addCheck(view *mergedView, written *sqlparser.AliasedTableExpr) {
	r.addRowConditions(view, written, view.checkedConditions, false)
}

func (r *rewriter) addRowConditions(view *mergedView, written *sqlparser.AliasedTableExpr, conditions []sqlparser.Expr, isForExistingRow bool) {
	if len(conditions) == 0 {
		return
	}
	condition := joinConditions(conditions)
	r.err = cmp.Or(r.err, view.joinErr)
	if others := slices.DeleteFunc(slices.Clone(view.tables), func(table sqlparser.TableExpr) bool { return table == written }); len(others) > 0 {
		condition = &sqlparser.ExistsExpr{Subquery: &sqlparser.Subquery{Select: &sqlparser.Select{
			SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: sqlparser.BoolVal(true)}}, From: others, Where: sqlparser.NewWhere(sqlparser.WhereStr, condition),
		}}}
	}
	r.checks = append(r.checks, Check{view.name, written.Expr.(sqlparser.TableName), syntax.CopyTree(condition, nil), written.As.String(), isForExistingRow})
}

// applyBinder returns a copy of v whose columns and conditions have passed the binder, and the join of its tables.
func (v *mergedView) applyBinder() (*mergedView, sqlparser.TableExpr) {
	var values sqlparser.ValTuple
	for _, listed := range v.columns {
		values = append(values, listed.value)
	}
	query := &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: values}}, From: v.tables}
	if len(v.tables) > 1 {
		query.From = sqlparser.TableExprs{&sqlparser.ParenTableExpr{Exprs: v.tables}}
	}
	query.Where = sqlparser.NewWhere(sqlparser.WhereStr, sqlparser.ValTuple(v.conditions))
	query = binder.RewriteStatement(syntax.CopyTree(query, nil)).(*sqlparser.Select)
	bound := *v
	bound.columns, bound.conditions = nil, query.Where.Expr.(sqlparser.ValTuple)
	for position, selected := range query.SelectExprs[0].(*sqlparser.AliasedExpr).Expr.(sqlparser.ValTuple) {
		bound.columns = append(bound.columns, column{v.columns[position].name, selected})
	}
	return &bound, query.From[0]
}
