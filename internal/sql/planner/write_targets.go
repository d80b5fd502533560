package planner

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/sql/backend"
)

// This file finds the tables that an UPDATE or DELETE writes. go-mysql-server finds them by name, also below an alias and
// in a subquery, and so can take a table of another database or branch.

// findInputTable returns the first table, alias or derived table of input that satisfies isMatch, or nil. It looks below none of them.
func findInputTable(input sql.Node, isMatch func(plan.TableIdNode) bool) (found plan.TableIdNode) {
	transform.Inspect(input, func(node sql.Node) bool {
		table, isTable := node.(plan.TableIdNode)
		if isTable && found == nil && isMatch(table) {
			found = table
		}
		return !isTable
	})
	return found
}

// FindAssignedTable returns the table of source whose column assignment sets, and that column. The table is nil if the
// analyzer has removed it, because no row of it can match.
func FindAssignedTable(source *plan.UpdateSource, assignment sql.Expression) (plan.TableIdNode, *expression.GetField, error) {
	column, isColumn := assignment.Children()[0].(*expression.GetField)
	if !isColumn {
		return nil, nil, sql.ErrColumnNotFound.New(assignment.Children()[0].String())
	}
	table := findInputTable(source.Child, func(table plan.TableIdNode) bool { return table.Id() == column.TableId() && !isEmptyTable(table) })
	if table == nil && containsNode(source.Child, isEmptyTable) {
		return nil, column, nil
	} else if table != nil {
		if _, err := plan.GetUpdatable(table); err == nil {
			return table, column, nil
		}
	}
	return nil, nil, mysql.NewSQLError(mysql.ERNonUpdateableTable, "", "%v", plan.ErrUpdateForTableNotSupported.New(column.Table()))
}

func isEmptyTable(node sql.Node) bool {
	_, isEmpty := node.(*plan.EmptyTable)
	return isEmpty
}

// assignUpdateTargets replaces the library's rule that gives a joined UPDATE its targets.
func assignUpdateTargets(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	update, isUpdate := root.(*plan.Update)
	if !isUpdate {
		return root, transform.SameTree, nil
	}
	source, isUnassigned := update.Child.(*plan.UpdateSource)
	if !isUnassigned || !containsNode(source, func(node sql.Node) bool { return len(node.Children()) > 1 }) {
		return root, transform.SameTree, nil
	}
	targets := map[string]sql.Node{}
	for _, assignment := range source.UpdateExprs.ExplicitUpdateExprs() {
		table, _, err := FindAssignedTable(source, assignment)
		if err != nil {
			return nil, transform.SameTree, err
		} else if table != nil {
			targets[strings.ToLower(table.Name())] = table
		}
	}
	assigned, err := update.WithChildren(ctx, plan.NewUpdateJoin(targets, source))
	return assigned, transform.NewTree, err
}

// rebindWrite corrects what the library's builder has found by name: the targets of a DELETE, and each DEFAULT of a joined UPDATE.
func rebindWrite(
	ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	switch write := root.(type) {
	case *plan.DeleteFrom:
		if write.HasExplicitTargets() {
			return rebindDeleteTargets(write)
		}
	case *plan.Update:
		if source, isBound := write.Child.(*plan.UpdateSource); isBound {
			assignments := slices.Clone(source.UpdateExprs.AllExpressions())
			if isChanged, err := rebindDefaults(ctx, a.Catalog, source, assignments, write.IsJoin); err != nil || !isChanged {
				return root, transform.SameTree, err
			}
			rebound := *source
			rebound.UpdateExprs = plan.NewUpdateExprs(assignments, len(source.UpdateExprs.ExplicitUpdateExprs()))
			update, err := write.WithChildren(ctx, &rebound)
			return update, transform.NewTree, err
		}
	}
	return root, transform.SameTree, nil
}

func rebindDeleteTargets(deletion *plan.DeleteFrom) (sql.Node, transform.TreeIdentity, error) {
	var targets []sql.Node
	for _, bound := range deletion.GetDeleteTargets() {
		name := bound.(sql.Nameable).Name()
		target := findInputTable(deletion.Child, func(table plan.TableIdNode) bool { return strings.EqualFold(table.Name(), name) })
		if target == nil {
			return nil, transform.SameTree, NewUnknownTargetError(name)
		}
		targets = append(targets, target)
	}
	return deletion.WithTargets(targets), transform.NewTree, nil
}

// NewUnknownTargetError reports that a DELETE names a table that it does not read.
func NewUnknownTargetError(name string) error {
	return mysql.NewSQLError(mysql.ERUnknownTable, "42S02", "Unknown table '%s' in MULTI DELETE", name)
}

// rebindDefaults also refuses any other value than DEFAULT for a generated column, which the library does not see as one.
func rebindDefaults(ctx *sql.Context, catalog sql.Catalog, source *plan.UpdateSource, assignments []sql.Expression, isJoin bool) (isChanged bool, _ error) {
	for index, assignment := range source.UpdateExprs.ExplicitUpdateExprs() {
		table, column, err := FindAssignedTable(source, assignment)
		if table == nil {
			return false, err
		}
		columns := table.Schema(ctx)
		position := columns.IndexOfColName(column.Name())
		_, isDefault := assignment.Children()[1].(*expression.Wrapper)
		if !isDefault && isGeneratedColumn(table, position) {
			return false, sql.ErrGeneratedColumnValue.New(column.Name(), table.Name())
		} else if !isDefault || !isJoin {
			continue
		}
		declared := planbuilder.New(ctx, catalog, nil).ResolveSchemaDefaults(column.Database(), table.Name(), columns)[position].Default
		var assigned sql.Expression = declared
		if declared != nil {
			fields := expression.SchemaToGetFields(columns[:table.Columns().Len()], table.Columns())
			assigned, _, err = transform.Expr(ctx, declared, func(_ *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				if field, isField := part.(*expression.GetField); isField {
					return fields[columns.IndexOfColName(field.Name())], transform.NewTree, nil
				}
				return part, transform.SameTree, nil
			})
			if err != nil {
				return false, err
			}
		}
		assignments[index], isChanged = expression.NewSetField(column, expression.WrapExpression(assigned)), true
	}
	return isChanged, nil
}

func isGeneratedColumn(table plan.TableIdNode, position int) bool {
	updatable, _ := plan.GetUpdatable(table)
	stored, isStored := backend.GetTriggerTable(updatable)
	return isStored && stored.IsGenerated(position)
}
