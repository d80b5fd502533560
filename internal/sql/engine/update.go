package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/rowexec"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/operator"
	"meshdb/internal/sql/planner"
)

// This file executes UPDATE. go-mysql-server finds each table's part of a row by name, and skips a row whose values compare as equal.

// updateTarget is a table that an UPDATE assigns to. Its columns begin at start in the rows of the statement's input.
type updateTarget struct {
	backend.TriggerTable
	node              plan.TableIdNode
	start             int
	assignedPositions []int
	hasTriggers       bool
	// showsAssignments is true for the one table that MySQL changes while it reads the join, which is at most the first.
	showsAssignments bool
	// visitedKeys holds the primary keys that a join has returned. It is nil without a join.
	visitedKeys map[string]bool
}

func (t *updateTarget) getColumnsOf(row sql.Row) sql.Row {
	return row[t.start:][:len(t.GetColumns()):len(t.GetColumns())]
}

// updateExecution is one execution of an UPDATE. As a sql.RowIter, it returns the old and then the new values of each input row.
type updateExecution struct {
	sql.RowIter
	session     *Session
	update      *plan.Update
	assignments []sql.Expression
	// assignedTargets is parallel to assignments, and targets is in the order of the input's columns.
	assignedTargets, targets []*updateTarget
	assignedPositions        []int // parallel to assignments, in their targets
	counts                   plan.UpdateInfo
}

// runUpdate executes update to its end. It returns one types.OkResult, or the rows of RETURNING.
func (s *Session) runUpdate(ctx *sql.Context, update *plan.Update) (_ sql.RowIter, err error) {
	child := update.Child
	join, isJoined := child.(*plan.UpdateJoin)
	if isJoined {
		child = join.Child
	}
	source := child.(*plan.UpdateSource)
	execution := &updateExecution{session: s, update: update}
	if err := cmp.Or(execution.findTargets(ctx, source, isJoined), checkSafeUpdate(ctx, update)); err != nil {
		return nil, err
	}
	backend.TraceValues(ctx, source)
	if err := backend.TraceLocalColumnCopies(ctx, source); err != nil {
		return nil, err
	}
	s.transaction.Statement.Write = backend.WritePlan{Plan: update}
	if execution.RowIter, err = s.engine.executor.Analyzer.ExecBuilder.Build(ctx, source.Child, nil); err != nil {
		return nil, err
	}
	var rows sql.RowIter = execution
	if s.isRereading(ctx, source) {
		rows = newBufferedRows(rows)
	}
	returned := operator.RetainRows(&updatedRows{rows, execution})
	s.hasAssignedInsertID = false
	returnedRows, err := sql.RowIterToRows(ctx, returned)
	if summary := execution.summarize(ctx); len(update.Returning) == 0 {
		returnedRows = []sql.Row{{summary}}
	}
	return sql.RowsToRowIter(returnedRows...), err
}

func (e *updateExecution) findTargets(ctx *sql.Context, source *plan.UpdateSource, isJoined bool) error {
	inputColumns := source.Child.Schema(ctx)
	for _, assignment := range source.UpdateExprs.ExplicitUpdateExprs() {
		node, column, err := planner.FindAssignedTable(source, assignment)
		if err != nil {
			return err
		} else if node == nil {
			continue
		}
		index := slices.IndexFunc(e.targets, func(target *updateTarget) bool { return target.node.Id() == node.Id() })
		position := node.Schema(ctx).IndexOfColName(column.Name())
		if index < 0 {
			target := &updateTarget{node: node, start: column.Index() - position, showsAssignments: !isJoined || planner.IsFirstTable(source, node)}
			if name := e.session.transaction.Statement.RightTableName; name != "" {
				target.showsAssignments = strings.EqualFold(node.Name(), name)
			}
			if target.TriggerTable, target.hasTriggers, err = e.session.enableTriggers(ctx, node, source.UpdateExprs, true); err != nil {
				return err
			} else if !target.IsStored() {
				return cmp.Or(refuseGrantTables(node), error(plan.ErrUpdateForTableNotSupported.New(node.Name())))
			} else if err := target.checkColumns(inputColumns); err != nil {
				return err
			}
			if target.RecordTarget(ctx); isJoined {
				target.visitedKeys = map[string]bool{}
			}
			index, e.targets = len(e.targets), append(e.targets, target)
		}
		e.targets[index].assignedPositions = append(e.targets[index].assignedPositions, position)
		e.assignedPositions = append(e.assignedPositions, position)
		e.assignments, e.assignedTargets = append(e.assignments, assignment), append(e.assignedTargets, e.targets[index])
	}
	for _, target := range e.targets {
		if isJoined && target.showsAssignments && !target.canChangeDuringJoin(source) {
			target.showsAssignments = false
		}
	}
	slices.SortFunc(e.targets, func(left, right *updateTarget) int { return left.start - right.start })
	return nil
}

// canChangeDuringJoin is false if the statement assigns the target's primary key, or joins its table twice.
func (t *updateTarget) canChangeDuringJoin(source sql.Node) bool {
	own, useCount := t.GetColumns()[0], 0
	transform.Inspect(source, func(node sql.Node) bool {
		if table, isTable := node.(sql.TableNode); isTable && table.Name() == own.Source && strings.EqualFold(table.Database().Name(), own.DatabaseSource) {
			useCount++
		}
		return true
	})
	return useCount <= 1 && !slices.ContainsFunc(t.assignedPositions, func(position int) bool { return t.GetColumns()[position].PrimaryKey })
}

// checkColumns refuses a plan whose rows do not hold the whole row of the target.
func (t *updateTarget) checkColumns(inputColumns sql.Schema) error {
	end := t.start + len(t.GetColumns())
	if t.start >= 0 && end <= len(inputColumns) && slices.EqualFunc(inputColumns[t.start:end], t.GetColumns(),
		func(read, stored *sql.Column) bool { return strings.EqualFold(read.Name, stored.Name) }) {
		return nil
	}
	return backend.NewUnsupportedError(fmt.Sprintf("this join in an UPDATE of the table %s", t.node.Name()), "join the tables with ON")
}

// Next evaluates the assignments in their order. As in MySQL, each sees only the earlier ones to a target with showsAssignments.
func (e *updateExecution) Next(ctx *sql.Context) (sql.Row, error) {
	oldRow, err := e.RowIter.Next(ctx)
	if err != nil {
		return nil, err
	}
	row := slices.Concat(oldRow, oldRow)
	newRow := row[len(oldRow):]
	for index, assignment := range e.assignments {
		target, visible := e.assignedTargets[index], newRow
		for _, other := range e.targets {
			if !other.showsAssignments {
				visible = slices.Clone(visible)
				copy(other.getColumnsOf(visible), other.getColumnsOf(oldRow))
			}
		}
		assigned, err := assignment.Eval(ctx, visible)
		if err != nil {
			return nil, err
		}
		position := e.assignedPositions[index]
		if newRow[target.start+position] = assigned.(sql.Row)[target.start+position]; !target.hasTriggers { // which can replace a NULL
			e.replaceNull(ctx, target, target.getColumnsOf(oldRow), target.getColumnsOf(newRow), position)
			if column := target.GetColumns()[position]; newRow[target.start+position] == nil && oldRow[target.start+position] != nil &&
				!column.Nullable && !target.IsGenerated(position) && e.isAssignedAgain(index) { // the write checks only the last value
				return nil, sql.ErrInsertIntoNonNullableProvidedNull.New(column.Name)
			}
		}
	}
	return row, nil
}

// isAssignedAgain reports whether a later assignment has the column of the one at index.
func (e *updateExecution) isAssignedAgain(index int) bool {
	for later := index + 1; later < len(e.assignments); later++ {
		if e.assignedTargets[later] == e.assignedTargets[index] && e.assignedPositions[later] == e.assignedPositions[index] {
			return true
		}
	}
	return false
}

// updatedRows writes the rows of an updateExecution, and returns those of RETURNING.
type updatedRows struct {
	sql.RowIter
	execution *updateExecution
}

func (u *updatedRows) Next(ctx *sql.Context) (sql.Row, error) {
	for ctx.Err() == nil {
		row, err := u.RowIter.Next(ctx)
		if err != nil {
			return nil, err
		}
		oldRow, newRow := row[:len(row)/2], row[len(row)/2:]
		for _, target := range u.execution.targets {
			if err := u.execution.writeRow(ctx, target, target.getColumnsOf(oldRow), target.getColumnsOf(newRow)); err != nil {
				return nil, err
			}
		}
		if returning := u.execution.update.Returning; len(returning) > 0 {
			return rowexec.ProjectRow(ctx, returning, newRow)
		}
	}
	return nil, ctx.Err()
}

// writeRow skips the NULLs of an outer join, and a row that a join has returned before.
func (e *updateExecution) writeRow(ctx *sql.Context, target *updateTarget, oldRow, newRow sql.Row) error {
	key, err := target.EncodeKey(oldRow)
	if err != nil || key == nil || target.visitedKeys[string(key)] {
		return err
	} else if target.visitedKeys != nil {
		target.visitedKeys[string(key)] = true
	}
	e.counts.Matched++
	isChanged, err := e.completeRow(ctx, target, oldRow, newRow)
	if err != nil {
		return err
	} else if !isChanged {
		if err := target.LockRow(ctx, key); err != nil {
			return err
		} else if err := target.ReassignUnchangedRow(ctx, newRow, target.assignedPositions); err != nil || !target.hasTriggers {
			return err
		}
		return e.session.fireTriggers(ctx, target.TriggerTable, sqlparser.AfterStr, sqlparser.UpdateStr, oldRow, oldRow)
	}
	if err = target.UpdateRow(ctx, oldRow, newRow); err == nil {
		e.counts.Updated++
	} else if e.update.Ignore && planner.WarnIfIgnorable(ctx, err) {
		return nil
	}
	return err
}

// completeRow gives newRow its ON UPDATE values and those of the BEFORE triggers.
func (e *updateExecution) completeRow(ctx *sql.Context, target *updateTarget, oldRow, newRow sql.Row) (isChanged bool, err error) {
	if isChanged, err = target.IsChanged(oldRow, newRow); isChanged && err == nil {
		err = target.SetUpdateTimes(ctx, newRow, target.assignedPositions)
	}
	if err == nil && (target.hasTriggers || len(e.update.Returning) > 0) {
		err = target.ComputeGenerated(ctx, newRow)
	}
	if err == nil && target.hasTriggers {
		err = e.session.fireBeforeUpdate(ctx, target.TriggerTable, oldRow, newRow, target.assignedPositions)
	}
	if err != nil || !target.hasTriggers {
		return isChanged, err
	}
	for position := range newRow {
		e.replaceNull(ctx, target, oldRow, newRow, position)
	}
	return target.IsChanged(oldRow, newRow)
}

// replaceNull gives a NOT NULL column its zero instead of NULL, under IGNORE or outside strict mode.
func (e *updateExecution) replaceNull(ctx *sql.Context, target *updateTarget, oldRow, newRow sql.Row, position int) {
	if column := target.GetColumns()[position]; newRow[position] == nil && oldRow[position] != nil && !column.Nullable && !target.IsGenerated(position) &&
		(e.update.Ignore || !sql.LoadSqlMode(ctx).Strict()) {
		newRow[position] = planner.SubstituteForNull(ctx, column.Name, column.Type)
	}
}

// summarize also sets ROW_COUNT() and FOUND_ROWS().
func (e *updateExecution) summarize(ctx *sql.Context) types.OkResult {
	summary, info := types.OkResult{RowsAffected: uint64(e.counts.Updated), Info: e.counts}, ctx.GetLastQueryInfo()
	if ctx.Client().Capabilities&mysql.CapabilityClientFoundRows != 0 {
		summary.RowsAffected = uint64(e.counts.Matched)
	}
	if e.session.hasAssignedInsertID {
		summary.InsertID = uint64(info.LastInsertId.Load())
	}
	info.RowCount.Store(int64(summary.RowsAffected))
	info.FoundRows.Store(int64(e.counts.Matched))
	return summary
}

// executeUpdate corrects the columns of the result, which the plan has as those of the old and the new row.
func (s *Session) executeUpdate(ctx *sql.Context, statement parsedStatement, tree *sqlparser.Update) (resultSet, error) {
	s.transaction.Statement.RightTableName = findRightTableName(tree.TableExprs[0], false)
	result, err := s.collectResult(ctx, statement)
	if len(tree.Returning) == 0 {
		result.columns = types.OkResultSchema
	}
	return result, err
}

// findRightTableName returns backend.Statement.RightTableName for source. isRightInput is true below the right side of a RIGHT JOIN.
func findRightTableName(source sqlparser.TableExpr, isRightInput bool) string {
	switch source := source.(type) {
	case *sqlparser.ParenTableExpr:
		return findRightTableName(source.Exprs[0], isRightInput)
	case *sqlparser.JoinTableExpr:
		if source.Join == sqlparser.RightJoinStr || source.Join == sqlparser.NaturalRightJoinStr {
			return findRightTableName(source.RightExpr, true)
		}
		return findRightTableName(source.LeftExpr, isRightInput)
	case *sqlparser.AliasedTableExpr:
		if table, _ := source.Expr.(sqlparser.TableName); isRightInput {
			return cmp.Or(source.As.String(), table.Name.String())
		}
	}
	return ""
}
