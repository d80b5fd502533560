package viewwrite

import (
	"cmp"
	"slices"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file rewrites UPDATE and DELETE.

func (r *rewriter) rewriteUpdate(update *sqlparser.Update) (sqlparser.Statement, error) {
	search := &sqlparser.Select{With: update.With, From: update.TableExprs, Where: update.Where}
	var readValues []sqlparser.Expr
	for _, assignment := range update.Exprs {
		if readValues = append(readValues, assignment.Name); !isDefault(assignment.Expr) {
			readValues = append(readValues, assignment.Expr)
		}
	}
	listAssignments := func(view source) []*sqlparser.AssignmentExpr {
		return slices.DeleteFunc(slices.Clone(update.Exprs), func(assignment *sqlparser.AssignmentExpr) bool {
			return resolver{sources: []source{view}}.findValue(assignment.Name) == nil
		})
	}
	views, names, err := r.mergeTargets(search, update.OrderBy, readValues, func(view source) bool { return len(listAssignments(view)) > 0 })
	if err != nil || len(views) == 0 {
		return nil, err
	}
	for _, view := range views {
		if len(view.tables) > 1 && (update.Limit != nil || len(update.OrderBy) > 0) {
			return nil, mysql.NewSQLError(mysql.ERWrongUsage, "", "an UPDATE of the join view %s cannot have ORDER BY or LIMIT", view.name.Name)
		} else if err := r.redirectAssignments(view, listAssignments(view.source)); err != nil {
			return nil, err
		}
	}
	for _, assignment := range update.Exprs {
		assignment.Expr = resolveNames(names, assignment.Expr)
	}
	update.TableExprs, update.Where, update.OrderBy = search.From, search.Where, names.resolveOrder(update.OrderBy)
	return update, nil
}

func isDefault(assigned sqlparser.Expr) bool {
	_, isDefault := assigned.(*sqlparser.Default)
	return isDefault
}

// redirectAssignments gives assignments to view the names of the columns of its table.
func (r *rewriter) redirectAssignments(view *mergedView, assignments []*sqlparser.AssignmentExpr) error {
	var written *sqlparser.AliasedTableExpr
	for _, assignment := range assignments {
		stored, table, err := r.findWrittenColumn(view, assignment.Name.Name.String())
		if err != nil {
			return err
		} else if written = cmp.Or(written, table); table != written {
			return newSeveralTablesError(view)
		}
		if assignment.Name = new(*stored); isDefault(assignment.Expr) {
			assignment.Expr = &sqlparser.Default{}
		}
	}
	r.addCheck(view, written)
	return nil
}

func newSeveralTablesError(view *mergedView) error {
	return mysql.NewSQLError(errorSeveralTables, "", "Can not modify more than one base table through the join view %s", view.name.Name)
}

func (r *rewriter) rewriteDelete(deletion *sqlparser.Delete) (sqlparser.Statement, error) {
	search := &sqlparser.Select{With: deletion.With, From: deletion.TableExprs, Where: deletion.Where}
	findTarget := func(view source) int {
		return slices.IndexFunc(deletion.Targets, func(target sqlparser.TableName) bool { return syntax.MayBeSameName(target.Name.String(), view.alias) })
	}
	views, names, err := r.mergeTargets(search, deletion.OrderBy, nil, func(view source) bool { return len(deletion.Targets) == 0 || findTarget(view) >= 0 })
	if err != nil || len(views) == 0 {
		return nil, err
	}
	for _, view := range views {
		if table := view.tables[0].(*sqlparser.AliasedTableExpr); len(view.tables) > 1 {
			return nil, mysql.NewSQLError(errorJoinViewDelete, "", "Can not delete from the join view %s", view.name.Name)
		} else if !r.isStoredTable(table) {
			return nil, errNotMergeable
		} else if index := findTarget(view.source); index >= 0 {
			deletion.Targets[index] = sqlparser.TableName{Name: table.As}
		} else { // the library loses the alias of an implicit target
			deletion.Targets = sqlparser.TableNames{{Name: table.As}}
		}
	}
	deletion.TableExprs, deletion.Where, deletion.OrderBy = search.From, search.Where, names.resolveOrder(deletion.OrderBy)
	return deletion, nil
}

// mergeTargets replaces each view of search for which isTarget is true by its tables and conditions. order and readValues are the
// statement's other expressions.
func (r *rewriter) mergeTargets(
	search *sqlparser.Select, order sqlparser.OrderBy, readValues []sqlparser.Expr, isTarget func(source) bool,
) (views []*mergedView, names resolver, err error) {
	if err := checkAliases(search.From); err != nil {
		return nil, names, err
	}
	names.rewriter = r
	replacements := map[*sqlparser.AliasedTableExpr]sqlparser.TableExpr{}
	var boundViews []*mergedView
	for table := range syntax.ListTables(search.From) {
		name, isNamed := table.Expr.(sqlparser.TableName)
		if !isNamed || isDefinedBy(search.With, name) {
			continue
		}
		bound, err := r.bindSource(table)
		if err != nil {
			return nil, names, err
		} else if findView(r.ctx, name) != nil && isTarget(bound) {
			view, err := r.mergeView(name, false)
			if err = cmp.Or(err, checkJoins(search.From, table)); err != nil {
				return nil, names, err
			}
			view.alias, view.databaseName = bound.alias, bound.databaseName
			boundView, tables := view.applyBinder()
			views, boundViews, replacements[table], bound = append(views, view), append(boundViews, boundView), tables, boundView.source
		}
		names.sources = append(names.sources, bound)
	}
	if len(views) == 0 {
		return nil, names, nil
	}
	err = r.checkNames(search, order, readValues)
	search.From = syntax.CopyTree(search.From, func(node any) any {
		if table, isTable := node.(*sqlparser.AliasedTableExpr); isTable && replacements[table] != nil {
			return replacements[table]
		}
		return names.replaceNode(node)
	})
	var conditions, guards []sqlparser.Expr
	for _, view := range boundViews {
		conditions, guards = append(conditions, view.listGuardedConditions()...), append(guards, view.conditions...)
		err = cmp.Or(err, view.joinErr, guardJoins(search.From, search.With, view))
	}
	err = cmp.Or(err, r.checkJoinedViews(boundViews, search.From))
	if search.Where != nil {
		conditions = append(conditions, guardCondition(guards, resolveNames(names, search.Where.Expr)))
	}
	if len(conditions) > 0 {
		search.Where = sqlparser.NewWhere(sqlparser.WhereStr, joinConditions(conditions))
	}
	return views, names, err
}

func isDefinedBy(with *sqlparser.With, name sqlparser.TableName) bool {
	return with != nil && name.DbQualifier.IsEmpty() &&
		slices.ContainsFunc(with.Ctes, func(definition *sqlparser.CommonTableExpr) bool {
			return syntax.MayBeSameName(definition.As.String(), name.Name.String())
		})
}

// checkNames binds the expressions of a statement to its views, so that none can name a column that a view omits.
func (r *rewriter) checkNames(search *sqlparser.Select, order sqlparser.OrderBy, readValues []sqlparser.Expr) error {
	query := *search
	for _, key := range order {
		readValues = append(readValues, key.Expr)
	}
	for _, selected := range append(readValues, sqlparser.BoolVal(true)) {
		query.SelectExprs = append(query.SelectExprs, &sqlparser.AliasedExpr{Expr: selected})
	}
	_, err := r.bind(syntax.CopyTree(&query, nil))
	return err
}

// checkJoins refuses a join in which the conditions of view cannot move to WHERE, or that matches columns by their names.
func checkJoins(from sqlparser.TableExprs, view *sqlparser.AliasedTableExpr) error {
	containsView := func(part sqlparser.TableExpr) bool {
		return slices.Contains(slices.Collect(syntax.ListTables(sqlparser.TableExprs{part})), view)
	}
	for part := range syntax.ListJoinParts(from) {
		join, isJoin := part.(*sqlparser.JoinTableExpr)
		if !isJoin || !containsView(join) {
			continue
		}
		isPreserved := join.Join == sqlparser.JoinStr || join.Join == sqlparser.StraightJoinStr ||
			join.Join == sqlparser.LeftJoinStr && containsView(join.LeftExpr) || join.Join == sqlparser.RightJoinStr && containsView(join.RightExpr)
		if !isPreserved || len(join.Condition.Using) > 0 {
			return backend.NewUnsupportedError("writing a view that is joined by USING or NATURAL, or on the inner side of an outer join,", "use JOIN ... ON")
		}
	}
	return nil
}
