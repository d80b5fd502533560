package backend

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// This file refuses a write on a scoped node that depends on the absence of rows that the node may only lack.
//
// A filter or inner join over the scope's rows selects fewer rows than on a full node, but no wrong ones. An aggregate, a subquery, an outer join or
// EXCEPT gives a result for the rows that are absent too. Its scans must therefore find all that a full node would, or follow owner keys.

// absenceTest describes the reads of one table below such operators.
type absenceTest struct {
	// totalsOwners is true if one of them is aggregated, and no condition of its query names one owner.
	totalsOwners bool
	// ignoresOwner is true if one of them reads no column that can confine it to the rows of one owner.
	ignoresOwner bool
}

// unknownResults names, for each kind of write, a table whose outside rows can have changed what it writes.
type unknownResults struct{ forSharedTables, forAllTables *schema.Table }

func (u *unknownResults) add(other unknownResults) {
	u.forSharedTables, u.forAllTables = cmp.Or(u.forSharedTables, other.forSharedTables), cmp.Or(u.forAllTables, other.forAllTables)
}

// statementScopeReads is what one statement has read of the tables of which the node has only a part.
type statementScopeReads struct {
	root sql.Node
	// assigned is the listAssignedVariables of root.
	assigned []string
	tests    map[commit.TableID]absenceTest
	// incompleteTables lists those of tests that had a scan which a full node can answer with more rows.
	incompleteTables []commit.TableID
	unknown          unknownResults
	// fromVariables is a table of the sessionScopeReads.inVariables that the statement reads, or nil.
	fromVariables *schema.Table
}

// sessionScopeReads outlasts a statement.
type sessionScopeReads struct {
	// inRoutines is from the queries of the triggers, functions and procedures of the running statement.
	inRoutines unknownResults
	// inVariables has unknownResults.forSharedTables by the lowercase name of a user variable, or privateTables.
	inVariables map[string]*schema.Table
	// assigned has those names for what the client's running statement can assign.
	assigned []string
}

// privateTables stands for all temporary and node-local tables among the names of variables.
const privateTables = ""

// SaveRoutineReads precedes a routine's statement. The caller runs discardLater if that has only returned its result to the client.
func SaveRoutineReads(ctx *sql.Context) (discardLater func()) {
	reads := &getTransaction(ctx).scopeReads
	saved := reads.inRoutines
	return func() { reads.inRoutines = saved }
}

// listAssignedVariables returns the names of the user variables that root, a statement, can assign.
func listAssignedVariables(root sql.Node) (names []string) {
	var targets []sql.Expression
	switch root := root.(type) {
	case *plan.Into:
		targets = root.IntoVars
	case *plan.Call:
		targets = root.Params
	case *plan.Set:
		for _, assignment := range root.Exprs {
			targets = append(targets, assignment.Children()[0])
		}
	}
	for _, target := range targets {
		if variable, isVariable := target.(*expression.UserVar); isVariable {
			names = append(names, strings.ToLower(variable.Name))
		}
	}
	return names
}

// startScopeReads begins a statement whose plan is root.
func (t *Transaction) startScopeReads(root sql.Node) {
	session, assigned := &t.scopeReads, listAssignedVariables(root)
	t.Statement.scopeReads.root, t.Statement.scopeReads.assigned = root, assigned
	if t.ProcedureDepth == 0 {
		session.inRoutines, session.assigned = unknownResults{}, assigned
	}
	// A SET of constants leaves nothing of the earlier values.
	if assignments, isSet := root.(*plan.Set); isSet && !slices.ContainsFunc(assignments.Exprs, func(assignment sql.Expression) bool {
		_, isConstant := assignment.Children()[1].(*expression.Literal)
		return !isConstant
	}) {
		for _, name := range assigned {
			delete(session.inVariables, name)
		}
	}
}

// readVariable records that the running statement reads the variable with name.
func (t *Transaction) readVariable(name string) {
	if table := t.scopeReads.inVariables[name]; table != nil {
		t.Statement.scopeReads.fromVariables = table
		t.passOnResults(unknownResults{forSharedTables: table})
	}
}

// passOnResults gives unknown, of the running statement, to the variables and routines that can receive its result.
func (t *Transaction) passOnResults(unknown unknownResults) {
	session, reads := &t.scopeReads, &t.Statement.scopeReads
	if _, isCall := reads.root.(*plan.Call); isCall || t.ProcedureDepth > 0 && (t.Statement.IsQuery || t.Statement.assignsVariables) {
		session.inRoutines.add(unknown)
	}
	names := slices.Concat(session.assigned, reads.assigned)
	if t.Statement.assignsVariables && reads.assigned == nil && !t.Statement.IsQuery {
		names = append(names, privateTables)
	}
	for _, name := range names {
		if session.inVariables == nil {
			session.inVariables = map[string]*schema.Table{}
		}
		session.inVariables[name] = cmp.Or(unknown.forSharedTables, session.inVariables[name])
	}
}

// TraceScopeReads precedes the execution of node.
func TraceScopeReads(ctx *sql.Context, node sql.Node) error {
	t := getTransaction(ctx)
	if !t.provider.isScoped {
		return nil
	}
	tracer, reads := assignmentTracer{ctx: ctx}, &t.Statement.scopeReads
	if reads.root == nil {
		t.startScopeReads(node)
	}
	if _, isCall := reads.root.(*plan.Call); t.Statement.IsQuery && t.ProcedureDepth == 0 && !t.Statement.assignsVariables && reads.assigned == nil && !isCall {
		return nil
	}
	if t.scopeReads.inVariables[privateTables] != nil && tracer.hasPrivateTable(node) {
		t.readVariable(privateTables)
	}
	var err error
	addTest := func(tested sql.Node, isAggregated bool) {
		err = cmp.Or(err, t.addAbsenceTests(ctx, tested, isAggregated))
	}
	switch node := node.(type) {
	case *plan.GroupBy, *plan.Window:
		addTest(node, true)
	case *plan.TableCountLookup:
		addTest(node, true)
		for _, counted := range tracer.listTables(node) {
			if test, isTested := reads.tests[counted.definition.ID]; isTested {
				t.addIncompleteScan(counted.definition, test)
			}
		}
	case *plan.JoinNode:
		if node.Op.IsFullOuter() {
			addTest(node, false)
		} else if node.Op.IsAnti() || node.Op.IsLeftOuter() {
			addTest(node.Right(), false)
		}
	case *plan.SetOp:
		if node.SetOpType == plan.ExceptType {
			addTest(node.Right(), false)
		}
	}
	// The engine builds the assignments of an UPDATE, and the rows of VALUES, without visiting their nodes.
	for _, holder := range append([]sql.Node{node}, node.Children()...) {
		if holder, hasExpressions := holder.(sql.Expressioner); hasExpressions {
			for _, operand := range holder.Expressions() {
				tracer.containsExpression(operand, func(inspected sql.Expression) bool {
					if subquery, isSubquery := inspected.(*plan.Subquery); isSubquery {
						addTest(subquery.Query, false)
					} else if variable, isVariable := inspected.(*expression.UserVar); isVariable {
						t.readVariable(strings.ToLower(variable.Name))
					}
					return false
				})
			}
		}
	}
	return err
}

// addAbsenceTests records the tables of query, which is the input of one operator.
func (t *Transaction) addAbsenceTests(ctx *sql.Context, query sql.Node, isAggregated bool) error {
	tables, namesOwner := assignmentTracer{ctx: ctx}.listTables(query), false
	tests := map[commit.TableID]absenceTest{}
	for _, tested := range tables {
		opened, err := t.open(ctx, tested.branchName)
		if err != nil {
			return err
		}
		_, rule, err := t.provider.findScopeRule(opened.GetView(), tested.definition)
		if err != nil {
			return err
		} else if rule == nil || rule.Positions == nil {
			continue
		}
		readsAll := func(positions []int) bool {
			return !slices.ContainsFunc(positions, func(position int) bool { return !slices.Contains(tested.readPositions, position) })
		}
		isJoinedToChild := slices.ContainsFunc(rule.Children, func(child *scope.Rule) bool {
			return slices.ContainsFunc(tables, func(other *table) bool { return other.definition.ID == child.Table.ID })
		})
		followsOwner := readsAll(rule.Positions) || readsAll(rule.Table.Primary.Positions) && (!isAggregated || isJoinedToChild)
		tests[rule.Table.ID] = absenceTest{ignoresOwner: tests[rule.Table.ID].ignoresOwner || !followsOwner}
		namesOwner = namesOwner || comparesWithConstant(ctx, query, rule.Table.Columns[rule.Positions[0]].Name)
	}
	reads := &t.Statement.scopeReads
	if reads.tests == nil {
		reads.tests = map[commit.TableID]absenceTest{}
	}
	for id, test := range tests {
		previous := reads.tests[id]
		reads.tests[id] = absenceTest{previous.totalsOwners || isAggregated && !namesOwner, previous.ignoresOwner || test.ignoresOwner}
	}
	return nil
}

// comparesWithConstant reports whether query requires a column with columnName to equal a value that depends on none of its rows.
func comparesWithConstant(ctx *sql.Context, query sql.Node, columnName string) bool {
	tracer := assignmentTracer{ctx: ctx}
	isAnyField := func(operand sql.Expression) bool { _, isField := operand.(*expression.GetField); return isField }
	return tracer.queryContains(query, func(inspected sql.Expression) bool {
		equality, isEquality := inspected.(expression.Equality)
		if !isEquality || !equality.RepresentsEquality() {
			return false
		}
		for _, operands := range [][2]sql.Expression{{equality.Left(), equality.Right()}, {equality.Right(), equality.Left()}} {
			if field, isField := operands[0].(*expression.GetField); isField && strings.EqualFold(field.Name(), columnName) && !tracer.containsExpression(operands[1], isAnyField) {
				return true
			}
		}
		return false
	})
}

// recordScopeRead follows the opening of a scan.
func (s *Scan) recordScopeRead() error {
	table := s.table.definition
	test, isTested := s.transaction.Statement.scopeReads.tests[table.ID]
	if !isTested || s.source == nil {
		return nil
	}
	held, rule, err := s.transaction.provider.findScopeRule(s.source.GetView(), table)
	if rule == nil {
		return err
	}
	for _, keys := range s.remaining {
		isComplete, rangeTest := false, test
		if owner := findOwnerInRange(rule, s.index, keys); owner != nil {
			isComplete, err = s.holdsOwner(held, rule, owner)
			rangeTest.ignoresOwner = true
		} else if keys.isPoint && s.index.Unique && s.index.PrefixLengths == nil {
			// A later insert of a key that was not found opens a conflict with the outside row.
			isComplete, err = s.hasEntry(keys)
			rangeTest.ignoresOwner = false
		}
		if err != nil {
			return err
		} else if !isComplete {
			s.transaction.addIncompleteScan(table, rangeTest)
		}
	}
	return nil
}

// findOwnerInRange returns the value of the owner key, or scope column, that all entries of index in keys have, or nil.
func findOwnerInRange(rule *scope.Rule, index *schema.Index, keys keyRange) []byte {
	if count := len(rule.Positions); len(index.Positions) < count || !slices.Equal(index.Positions[:count], rule.Positions) || index.PrefixLengths != nil {
		return nil
	}
	length := 0
	for range rule.Positions {
		if length >= len(keys.Lower) || value.GetKeyLength(keys.Lower[length:]) <= 0 {
			return nil
		}
		length += value.GetKeyLength(keys.Lower[length:])
	}
	if owner := keys.Lower[:length]; keys.Upper != nil && bytes.Compare(keys.Upper, store.GetPrefixRange(owner).Upper) <= 0 {
		return owner
	}
	return nil
}

func (s *Scan) holdsOwner(held *heldScope, rule *scope.Rule, owner []byte) (bool, error) {
	if rule.Kind == scope.KindRoot {
		return held.values[string(owner)], nil
	}
	if parent, err := s.source.Get(rule.Parent.Table, owner); parent != nil || err != nil {
		return true, err
	}
	// The transaction can have deleted the parent, as in its trigger.
	var record merge.Record
	err := s.source.GetView().GetState().ReadPresence(&record, rule.Parent.Table.ID, owner)
	return len(record.Versions) > 0 && record.ListVerdictGenerations(merge.VerdictOutside) == nil, err
}

func (s *Scan) hasEntry(keys keyRange) (bool, error) {
	rows, err := s.source.ScanBetweenWrites(s.table.definition, s.index, keys.KeyRange)
	if err != nil {
		return false, err
	}
	return rows.Next(), rows.Close()
}

func (t *Transaction) addIncompleteScan(table *schema.Table, test absenceTest) {
	reads, lasting := &t.Statement.scopeReads, unknownResults{}
	if !slices.Contains(reads.incompleteTables, table.ID) {
		reads.incompleteTables = append(reads.incompleteTables, table.ID)
	}
	if test.ignoresOwner {
		lasting = unknownResults{table, table}
	} else if test.totalsOwners {
		lasting.forSharedTables = table
	}
	reads.unknown.add(unknownResults{table, lasting.forAllTables})
	t.passOnResults(lasting)
}

// checkScopeReads refuses to write a row of table that had the values before, which are nil for an insert, after a read with an unknown result.
func (w rowWriter) checkScopeReads(table *schema.Table, before []value.Value) error {
	t := getTransaction(w.ctx)
	if !t.provider.isScoped || w.path.Depth > 0 || table.IsLocal || isTemporary(w.source.branchName) {
		return nil
	}
	reads := &t.Statement.scopeReads
	unknown := reads.unknown
	unknown.add(t.scopeReads.inRoutines)
	unknown.add(unknownResults{forSharedTables: reads.fromVariables})
	if unknown.forSharedTables == nil {
		return nil
	}
	_, rule, err := t.provider.findScopeRule(w.source.GetView(), table)
	read := unknown.forAllTables
	if rule == nil {
		read = unknown.forSharedTables
	} else if read == nil && before != nil {
		read, err = w.findAbsentParent(rule, before)
	}
	if read == nil || err != nil {
		return err
	}
	return w.source.GetView().CheckFullNode(fmt.Sprintf("a write to table %s that depends on the rows of table %s outside the scope", table.Name, read.Name))
}

// findAbsentParent returns a table in which the statement can have searched for a parent of the row with values that the node lacks, or nil.
func (w rowWriter) findAbsentParent(rule *scope.Rule, values []value.Value) (*schema.Table, error) {
	reads := &getTransaction(w.ctx).Statement.scopeReads
	for _, key := range rule.Table.ForeignKeys {
		reference := cascade.EncodeReference(key, values)
		if reference == "" || key == rule.OwnerKey || key.Parent == nil || !slices.Contains(reads.incompleteTables, key.Parent.ID) ||
			!(assignmentTracer{ctx: w.ctx}).queryContains(reads.root, func(inspected sql.Expression) bool {
				field, isField := inspected.(*expression.GetField)
				return isField && strings.EqualFold(field.Name(), key.Columns[0].Name)
			}) {
			continue
		}
		if parents, err := w.readRows(key.Parent, key.ParentIndex, []byte(reference), 1); len(parents) == 0 {
			return key.Parent, err
		}
	}
	return nil, nil
}
