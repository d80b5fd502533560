// Package viewwrite rewrites an INSERT, UPDATE or DELETE of a view into one of its tables.
//
// Invariants:
//   - The statement can name only the columns of the view. The caller has authorized it before the rewrite.
//   - The given tree is not changed, because a prepared statement keeps it.
package viewwrite

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// source is a table or view, as its query sees it.
type source struct {
	alias string
	// databaseName is empty for a derived table.
	databaseName string
	columns      []column
}

// newSource returns table without its columns.
func (r *rewriter) newSource(table *sqlparser.AliasedTableExpr) source {
	created := source{alias: syntax.GetAlias(table)}
	if name, isNamed := table.Expr.(sqlparser.TableName); isNamed {
		created.databaseName = cmp.Or(name.DbQualifier.String(), r.ctx.GetCurrentDatabase())
	}
	return created
}

// canQualify reports whether the qualifier of name, which can be empty, fits s.
func (s source) canQualify(name *sqlparser.ColName) bool {
	database := name.Qualifier.DbQualifier
	return name.Qualifier.IsEmpty() ||
		syntax.MayBeSameName(s.alias, name.Qualifier.Name.String()) && (database.IsEmpty() || syntax.MayBeSameName(s.databaseName, database.String()))
}

// column gives a name the value that it has in terms of tables that are no merged views.
type column struct {
	name  string
	value sqlparser.Expr
}

// findColumn returns nil if s has no column with the name.
func (s source) findColumn(name string) sqlparser.Expr {
	if index := slices.IndexFunc(s.columns, func(listed column) bool { return syntax.MayBeSameName(listed.name, name) }); index >= 0 {
		return s.columns[index].value
	}
	return nil
}

// mergedView is a view, with those inside it, as a filter of the cross join of tables. Its syntax has not passed the binder.
type mergedView struct {
	source
	name sqlparser.TableName
	// Each of tables has a random alias, which no name of a statement or view can capture.
	tables sqlparser.TableExprs
	// conditions has one for each view that filters, after those of the views inside it. innerConditionCounts has their number.
	conditions           []sqlparser.Expr
	innerConditionCounts []int
	// checkedConditions has those of conditions that a CHECK OPTION covers.
	checkedConditions []sqlparser.Expr
	// innerViews has the merged views that its FROM clause names.
	innerViews []*mergedView
	// joinErr is the result of checkJoinedViews, here or in an inner view. It refuses each statement that joins the tables.
	joinErr error
}

// errNotMergeable reports a view whose rows are not those of its tables.
var errNotMergeable = errors.New("the view has an aggregate, DISTINCT, LIMIT, UNION, WITH, a window, an outer join, or ALGORITHM=TEMPTABLE")

// findView returns nil unless name is that of a view.
func findView(ctx *sql.Context, name sqlparser.TableName) *schema.StoredObject {
	database, err := backend.FindDatabaseDefinition(ctx, cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()))
	if err != nil { // the plan builder reports it
		return nil
	} else if view := database.GetObject(schema.ObjectView, name.Name.String()); view != nil && database.GetTable(view.Name) == nil {
		return view
	}
	return nil
}

// mergeView takes a view that the plan builder has accepted, which excludes a cycle. isCascaded is true inside a view WITH
// CASCADED CHECK OPTION.
func (r *rewriter) mergeView(name sqlparser.TableName, isCascaded bool) (*mergedView, error) {
	name.DbQualifier = sqlparser.NewTableIdent(cmp.Or(name.DbQualifier.String(), r.ctx.GetCurrentDatabase()))
	view, query, err := r.parseView(name)
	if err != nil {
		return nil, err
	}
	leave, err := r.enterQuery(query)
	if err != nil {
		return nil, err
	}
	defer leave()
	isCascaded = isCascaded || view.CheckOption == sqlparser.ViewCheckOptionCascaded
	merged, names := &mergedView{name: name}, resolver{rewriter: r}
	var conditions []sqlparser.Expr
	for part := range syntax.ListJoinParts(query.From) {
		if table, isTable := part.(*sqlparser.AliasedTableExpr); isTable {
			if err := checkSameBranch(name, table); err != nil {
				return nil, err
			}
			added, err := r.addTable(merged, table, isCascaded)
			if names.sources = append(names.sources, added); err != nil {
				return nil, err
			}
		} else if join, isJoin := part.(*sqlparser.JoinTableExpr); isJoin && (join.Join == sqlparser.JoinStr || join.Join == sqlparser.StraightJoinStr) {
			conditions = append(conditions, names.listJoinConditions(join)...)
		} else {
			return nil, errNotMergeable
		}
	}
	if query.Where != nil {
		conditions = append(conditions, resolveNames(names, query.Where.Expr))
	}
	if len(conditions) > 0 {
		merged.innerConditionCounts = append(merged.innerConditionCounts, len(merged.conditions))
		merged.conditions = append(merged.conditions, joinConditions(conditions))
	}
	merged.joinErr = cmp.Or(merged.joinErr, r.checkJoinedViews(merged.innerViews, merged.tables))
	if isChecked := isCascaded || view.CheckOption == sqlparser.ViewCheckOptionLocal; isChecked && len(merged.tables) > 1 {
		merged.checkedConditions = merged.listGuardedConditions() // the check reads other tables, and must skip their excluded rows
	} else if isChecked {
		merged.checkedConditions = append(merged.checkedConditions, conditions...)
	}
	bound, err := r.bindSource(&sqlparser.AliasedTableExpr{Expr: name})
	values := names.listSelectedValues(query.SelectExprs)
	if merged.columns = bound.columns; err != nil || len(values) != len(bound.columns) { // a star beside USING
		return nil, cmp.Or(err, errNotMergeable)
	}
	for position, selected := range values {
		merged.columns[position].value = selected
	}
	return merged, nil
}

// checkSameBranch refuses a write through a branch's view of a table outside that branch.
func checkSameBranch(view sqlparser.TableName, table *sqlparser.AliasedTableExpr) error {
	name, _ := table.Expr.(sqlparser.TableName)
	_, viewBranch := backend.SplitDatabaseName(view.DbQualifier.String())
	if _, tableBranch := backend.SplitDatabaseName(name.DbQualifier.String()); viewBranch == "" || name.DbQualifier.IsEmpty() || strings.EqualFold(viewBranch, tableBranch) {
		return nil
	}
	return mysql.NewSQLError(mysql.EROptionPreventsStatement, "", "the view %s of branch %s names %s.%s, which is outside the branch; write to the branch's table instead",
		view.Name, viewBranch, name.DbQualifier, name.Name)
}

// parseView takes a qualified name, and qualifies the tables and stored functions of the view.
func (r *rewriter) parseView(name sqlparser.TableName) (*sqlparser.ViewSpec, *sqlparser.Select, error) {
	stored := findView(r.ctx, name)
	tree, _, _, err := syntax.Parse(r.ctx, backend.GetStatement(stored), ';', false, sql.NewSqlModeFromString(stored.SQLMode).ParserOptions())
	database, findErr := backend.FindDatabaseDefinition(r.ctx, name.DbQualifier.String())
	if err = cmp.Or(err, findErr); err != nil {
		return nil, nil, err
	}
	view := tree.(*sqlparser.DDL).ViewSpec
	syntax.QualifyWithBranch(&view.ViewExpr, name.DbQualifier.String())
	syntax.ApplyViewDefiner(view, backend.GetCurrentUser(stored))
	syntax.ApplyViewCollation(r.ctx, view, backend.GetObjectCollation(r.ctx, stored))
	query, isSelect := view.ViewExpr.(*sqlparser.Select)
	if !isSelect || strings.EqualFold(view.Algorithm, "temptable") || !isMergeable(query) {
		return nil, nil, errNotMergeable
	}
	return view, typing.RewriteSyntax(query, func(node any) any {
		switch node := node.(type) {
		case sqlparser.TableName:
			if node.DbQualifier.IsEmpty() && (database.GetTable(node.Name.String()) != nil || backend.IsSystemTable(node.Name.String()) ||
				database.GetObject(schema.ObjectView, node.Name.String()) != nil) {
				node.DbQualifier = name.DbQualifier
			}
			return node
		case *sqlparser.FuncExpr:
			syntax.QualifyStoredCall(node, name.DbQualifier)
		}
		return node
	}), nil
}

func isMergeable(query *sqlparser.Select) bool {
	combinesRows := false
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *sqlparser.Subquery:
			return false, nil
		case *sqlparser.GroupConcatExpr:
			combinesRows = true
		case *sqlparser.FuncExpr:
			isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, node.Name.Lowered()) // it ignores its context
			combinesRows = combinesRows || isAggregate || node.Over != nil
		}
		return true, nil
	}, query.SelectExprs, query.OrderBy)
	return !combinesRows && !query.QueryOpts.Distinct && query.With == nil && query.Having == nil && query.Limit == nil && len(query.GroupBy) == 0 && len(query.From) > 0
}

// addTable adds an element of the FROM clause of a view to merged.
func (r *rewriter) addTable(merged *mergedView, table *sqlparser.AliasedTableExpr, isCascaded bool) (source, error) {
	added := r.newSource(table)
	if name, isNamed := table.Expr.(sqlparser.TableName); isNamed && findView(r.ctx, name) != nil {
		inner, err := r.mergeView(name, isCascaded)
		if err == nil {
			merged.tables, merged.conditions = append(merged.tables, inner.tables...), append(merged.conditions, inner.conditions...)
			merged.innerConditionCounts = append(merged.innerConditionCounts, inner.innerConditionCounts...)
			merged.checkedConditions = append(merged.checkedConditions, inner.checkedConditions...)
			merged.innerViews, merged.joinErr = append(merged.innerViews, inner), cmp.Or(merged.joinErr, inner.joinErr)
			added.columns = inner.columns
			return added, nil
		} else if !errors.Is(err, errNotMergeable) {
			return source{}, err
		}
	}
	table.As = sqlparser.NewTableIdent(syntax.MergedViewTablePrefix + strings.ToLower(rand.Text()))
	merged.tables = append(merged.tables, table)
	bound, err := r.bindSource(table)
	added.columns = bound.columns
	return added, err
}

// findWrittenColumn returns the column of a stored table that the column name of the view shows.
func (r *rewriter) findWrittenColumn(view *mergedView, name string) (*sqlparser.ColName, *sqlparser.AliasedTableExpr, error) {
	const errorColumnNotUpdatable = 1348
	shown := view.findColumn(name)
	if shown == nil {
		return nil, nil, sql.ErrTableColumnNotFound.New(view.name.Name.String(), name)
	}
	if stored, isColumn := shown.(*sqlparser.ColName); isColumn {
		for table := range syntax.ListTables(view.tables) {
			if table.As == stored.Qualifier.Name && r.isStoredTable(table) {
				return stored, table, nil
			}
		}
	}
	return nil, nil, mysql.NewSQLError(errorColumnNotUpdatable, "", "Column '%s' is not updatable", name)
}

func (r *rewriter) isStoredTable(table *sqlparser.AliasedTableExpr) bool {
	name, isNamed := table.Expr.(sqlparser.TableName)
	return isNamed && findView(r.ctx, name) == nil
}
