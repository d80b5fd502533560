package backend

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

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
	// ignoresOwner is true if one of them reads no column that can confine it to the rows of one owner, or is aggregated over several owners.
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
	// assignsInsertID is true if root has a call of LAST_INSERT_ID with an argument.
	assignsInsertID bool
	// filledTable is the target of an insert into a temporary or node-local table.
	filledTable *table
	// filledSource is the query of that insert.
	filledSource sql.Node
	// updatedTables has the result of listUpdatedPrivateTables, or filledTable for an upsert.
	updatedTables []*table
	// mayChangePrivateTable is true for an UPDATE or DELETE with such a table, until it writes a replicated row.
	mayChangePrivateTable bool
	// partiallyCounted is a table whose outside rows can be missing from the statement's row count.
	partiallyCounted *schema.Table
	// isCountedByKey is true if that table's scan was for a unique key, for an owner in a partial copy, or in a query for chosen owners.
	isCountedByKey bool
	tests          map[commit.TableID]absenceTest
	// incompleteTables lists those of tests that had a scan which a full node can answer with more rows.
	incompleteTables []commit.TableID
	// unknown applies to the statement's own writes, and lasting to what it stores in variables.
	unknown, lasting unknownResults
}

// userVariableOrigin describes the last assignment of a user variable. absentKey is as in routineInputs.
type userVariableOrigin struct {
	totals    unknownResults
	absentKey *schema.Table
}

// sessionScopeReads outlasts a statement.
type sessionScopeReads struct {
	// inStatement is from the variables that the client's running statement has read, and from the queries that it can assign to variables.
	// It includes those of the statement's triggers, functions and procedures.
	inStatement unknownResults
	// isCall is true if that statement is a CALL, whose arguments can run as queries of their own.
	isCall bool
	// inVariables is keyed by the lowercase name of a user variable.
	inVariables map[string]userVariableOrigin
	// replacedNames has the variables that the running SET only assigns, or that the CALL which is being planned only passes.
	replacedNames []string
	// inPrivateTables describes the values that the session has stored in each temporary or node-local table.
	inPrivateTables map[privateTableKey]privateTableOrigin
	// partialCopies has, for each partial copy, the table whose outside rows it lacks.
	partialCopies map[privateTableKey]*schema.Table
	queryInfoReads
	cursorReads
}

// SaveRoutineReads precedes a routine's statement. The caller runs discardLater if that has only returned its result to the client.
func SaveRoutineReads(ctx *sql.Context) (discardLater func()) {
	reads := &getTransaction(ctx).scopeReads
	saved := reads.inStatement
	return func() { reads.inStatement = saved }
}

// StartScopeReads precedes each statement.
func (t *Transaction) StartScopeReads(tree sqlparser.Statement) {
	_, t.scopeReads.isSelect = tree.(sqlparser.SelectStatement)
	if t.scopeReads.replacedNames = nil; t.ProcedureDepth == 0 {
		t.scopeReads.inStatement, t.scopeReads.cursorReads = unknownResults{}, cursorReads{}
		_, t.scopeReads.isCall = tree.(*sqlparser.Call)
	}
}

// IgnoreReplacedVariables precedes the planning of tree, a SET or CALL, which looks up even the variables that it only assigns. submitted is tree or its EXECUTE.
// A procedure reads its IN and INOUT arguments again when it starts.
func (t *Transaction) IgnoreReplacedVariables(tree, submitted sqlparser.Statement) {
	if len(t.scopeReads.inVariables) == 0 {
		return
	}
	text := strings.ToLower(sqlparser.String(tree))
	if execute, isPrepared := submitted.(*sqlparser.Execute); isPrepared {
		text += strings.ToLower(strings.Join(execute.VarList, " "))
	}
	ignoreVariable := func(variable *sqlparser.ColName) {
		name := strings.TrimPrefix(variable.Name.Lowered(), "@")
		if mentions := regexp.MustCompile("@`?"+regexp.QuoteMeta(name)+`\b`).FindAllString(text, 2); len(mentions) == 1 {
			t.scopeReads.replacedNames = append(t.scopeReads.replacedNames, name)
		}
	}
	switch tree := tree.(type) {
	case *sqlparser.Set:
		for _, assignment := range tree.Exprs {
			if assignment.Scope == sqlparser.SetScope_User {
				ignoreVariable(assignment.Name)
			}
		}
	case *sqlparser.Call:
		for _, argument := range tree.Params {
			if variable, isName := argument.(*sqlparser.ColName); isName && strings.HasPrefix(variable.Name.String(), "@") {
				ignoreVariable(variable)
			}
		}
	}
}

// RecordVariableRead must accompany each read of a user variable, also while a statement is planned.
func (t *Transaction) RecordVariableRead(name string) {
	if reads := &t.scopeReads; reads.inVariables != nil && !slices.Contains(reads.replacedNames, strings.ToLower(name)) {
		origin := reads.inVariables[strings.ToLower(name)]
		reads.inStatement.add(origin.totals)
		reads.inputs.absentKey = cmp.Or(reads.inputs.absentKey, origin.absentKey)
	}
}

// RecordVariableWrite must accompany each assignment of a user variable.
func (t *Transaction) RecordVariableWrite(name string) {
	t.scopeReads.setVariableOrigin(name, userVariableOrigin{t.getInputTotals(), t.scopeReads.inputs.absentKey})
}

// RecordUnassignedVariable is RecordVariableWrite for a target of TraceAssignedQuery.
func RecordUnassignedVariable(ctx *sql.Context, name string) {
	t := getTransaction(ctx)
	t.RecordVariableRead(name)
	t.RecordVariableWrite(name)
}

func (r *sessionScopeReads) setVariableOrigin(name string, origin userVariableOrigin) {
	if origin == (userVariableOrigin{}) {
		delete(r.inVariables, strings.ToLower(name))
		return
	} else if r.inVariables == nil {
		r.inVariables = map[string]userVariableOrigin{}
	}
	r.inVariables[strings.ToLower(name)] = origin
}

// canAssignResult reports whether a variable can receive a result of the running statement.
func (t *Transaction) canAssignResult() bool {
	switch t.Statement.scopeReads.root.(type) {
	case *plan.Call, *plan.Set, *plan.Into:
		return true
	}
	return t.Statement.scopeReads.assignsInsertID || (t.ProcedureDepth > 0 || t.scopeReads.isCall) && t.Statement.IsQuery
}

// TraceScopeReads precedes the execution of node.
func TraceScopeReads(ctx *sql.Context, node sql.Node) error {
	t := getTransaction(ctx)
	if !t.provider.isScoped {
		return nil
	}
	tracer, reads := assignmentTracer{ctx: ctx}, &t.Statement.scopeReads
	if reads.root == nil {
		reads.root, reads.assignsInsertID = node, assignsInsertID(ctx, node)
		t.startRowCounts()
	}
	if t.Statement.IsQuery && !t.canAssignResult() {
		return nil
	}
	var err error
	addTest := func(tested sql.Node, isAggregated bool) {
		err = cmp.Or(err, t.addAbsenceTests(ctx, tested, isAggregated))
	}
	// The first rows in an order are an aggregate, unless an UPDATE or DELETE writes those rows themselves.
	addLimitTest := func(query sql.Node) {
		if limit := findOrderedLimit(ctx, query); limit != nil {
			addTest(limit, true)
		}
	}
	if !t.Statement.IsWrite || t.Statement.IsQuery {
		addLimitTest(node)
	}
	switch node := node.(type) {
	case *plan.Call:
		t.scopeReads.replacedNames = nil
	case *plan.InsertInto:
		if tracer.hasPrivateTable(node.Destination) {
			reads.filledTable, reads.filledSource = tracer.listTables(node.Destination)[0], node.Source
			if node.OnDupExprs.HasUpdates() {
				t.recordPrivateTableRead(reads.filledTable)
				reads.updatedTables = []*table{reads.filledTable}
			}
		}
		addLimitTest(node.Source)
	case *plan.Update, *plan.DeleteFrom:
		if reads.mayChangePrivateTable = tracer.hasPrivateTable(node); reads.mayChangePrivateTable {
			reads.updatedTables = t.listUpdatedPrivateTables(ctx, node)
		}
	case *plan.SubqueryAlias:
		addLimitTest(node.Child)
	case *plan.GroupBy, *plan.Window:
		addTest(node, true)
	case *plan.TableCountLookup:
		addTest(node, true)
		for _, counted := range tracer.listTables(node) {
			t.recordPrivateTableRead(counted)
			if test, isTested := reads.tests[counted.definition.ID]; t.findCopiedTable(counted) != nil {
				t.addIncompleteCopyScan(t.findCopiedTable(counted), test)
			} else if isTested {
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
						addLimitTest(subquery.Query)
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
	reads, tables, namesOwner := &t.Statement.scopeReads, assignmentTracer{ctx: ctx}.listTables(query), false
	tests, fixed, isPerOwner := map[commit.TableID]absenceTest{}, listFixedColumns(ctx, query), false
	for _, tested := range tables {
		if original := t.findCopiedTable(tested); original != nil {
			selectsOwners, err := t.selectsCopyByOwner(ctx, fixed, original)
			if err != nil {
				return err
			}
			reads.addTest(tested.definition.ID, absenceTest{totalsOwners: isAggregated && !selectsOwners, ignoresOwner: !selectsOwners})
			continue
		}
		opened, err := t.open(ctx, tested.branchName)
		if err != nil {
			return err
		}
		held, rule, err := t.provider.findScopeRule(opened.GetView(), tested.definition)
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
		selectsOwners, hasConstantOwner := findOwnerSelection(fixed, held, rule)
		isPerOwner, namesOwner = isPerOwner || selectsOwners, namesOwner || hasConstantOwner && t.confinesAllTables(ctx, opened.GetView(), query, fixed)
	}
	for id, test := range tests {
		reads.addTest(id, absenceTest{isAggregated && !namesOwner, test.ignoresOwner || isAggregated && !isPerOwner})
	}
	return nil
}

func (r *statementScopeReads) addTest(id commit.TableID, test absenceTest) {
	if r.tests == nil {
		r.tests = map[commit.TableID]absenceTest{}
	}
	r.tests[id] = absenceTest{r.tests[id].totalsOwners || test.totalsOwners, r.tests[id].ignoresOwner || test.ignoresOwner}
}

// traceLookup records the key ranges that a new scan searches. For a unionIndex, s.remaining has only the keys that its parts have found.
func (s *Scan) traceLookup(ctx *sql.Context, lookup sql.IndexLookup) error {
	if !s.transaction.provider.isScoped {
		return nil
	}
	union, isUnion := lookup.Index.(*unionIndex)
	if !isUnion {
		s.transaction.recordPrivateTableRead(s.table)
		return cmp.Or(s.recordScopeRead(), s.recordCountedScan(ctx))
	}
	for i, part := range union.parts {
		if complete, err := s.findCompleteLookup(ctx, union.equalityLookups[i]); err != nil {
			return err
		} else if !complete.IsEmpty() {
			part = complete
		}
		if err := s.copyForLookup(ctx, part).traceLookup(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// copyForLookup returns a copy of s with the index and key ranges of lookup.
func (s *Scan) copyForLookup(ctx *sql.Context, lookup sql.IndexLookup) *Scan {
	copied, index := *s, lookup.Index.(*Index)
	copied.index, copied.remaining = index.definition, index.getKeyRanges(ctx, lookup)
	return &copied
}

// findCompleteLookup returns the first of lookups whose key ranges all have coverageComplete, or an empty lookup.
func (s *Scan) findCompleteLookup(ctx *sql.Context, lookups []sql.IndexLookup) (sql.IndexLookup, error) {
	held, rule, err := s.transaction.provider.findScopeRule(s.source.GetView(), s.table.definition)
	if rule == nil || rule.Positions == nil {
		return sql.IndexLookup{}, err
	}
	for _, lookup := range lookups {
		scan, coverage := s.copyForLookup(ctx, lookup), coverageComplete
		for i := 0; i < len(scan.remaining) && coverage == coverageComplete; i++ {
			if coverage, err = scan.findCoverage(held, rule, scan.remaining[i]); err != nil {
				return sql.IndexLookup{}, err
			}
		}
		if coverage == coverageComplete {
			return lookup, nil
		}
	}
	return sql.IndexLookup{}, nil
}

// recordScopeRead follows the opening of a scan.
func (s *Scan) recordScopeRead() error {
	table := s.table.definition
	test, isTested := s.transaction.Statement.scopeReads.tests[table.ID]
	if !isTested {
		return nil
	} else if original, err := s.findIncompleteCopy(); original != nil {
		s.transaction.addIncompleteCopyScan(original, test)
		return err
	}
	held, rule, err := s.transaction.provider.findScopeRule(s.source.GetView(), table)
	if rule == nil {
		return err
	} else if s.source.GetView().HasTailOfFormerScope() { // the rows that it has inserted are hidden, under any owner
		test.ignoresOwner = true
		s.transaction.addIncompleteScan(table, test)
		return nil
	}
	for _, keys := range s.remaining {
		coverage, err := s.findCoverage(held, rule, keys)
		if err != nil {
			return err
		} else if coverage != coverageComplete {
			if coverage == coverageAbsentKey && s.transaction.canAssignResult() {
				s.transaction.scopeReads.inputs.absentKey = table
			}
			// A later insert of a key that was not found opens a conflict with the outside row.
			ignoresOwner := coverage == coverageAbsentOwner || coverage == coverageAnyOwner && test.ignoresOwner
			s.transaction.addIncompleteScan(table, absenceTest{test.totalsOwners, ignoresOwner})
		}
	}
	return nil
}

// rangeCoverage tells why a full node can have more entries in a key range.
type rangeCoverage int

const (
	coverageComplete rangeCoverage = iota
	coverageAbsentOwner
	coverageAbsentKey
	coverageAnyOwner
)

func (s *Scan) findCoverage(held *heldScope, rule *scope.Rule, keys keyRange) (coverage rangeCoverage, err error) {
	coverage, isComplete := coverageAnyOwner, false
	if owner := findOwnerInRange(rule, s.index, keys); owner != nil {
		coverage = coverageAbsentOwner
		isComplete, err = s.holdsOwner(held, rule, owner)
	} else if s.isUniqueLookup(keys) {
		coverage = coverageAbsentKey
		isComplete, err = s.hasEntry(keys)
	}
	if isComplete {
		return coverageComplete, err
	}
	return coverage, err
}

func (s *Scan) isUniqueLookup(keys keyRange) bool {
	return keys.isPoint && s.index.Unique && s.index.PrefixLengths == nil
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
	if reads.lasting.add(lasting); t.canAssignResult() {
		t.scopeReads.inStatement.add(lasting)
	}
}

// checkScopeReads refuses to write a row of table that had the values before, which are nil for an insert, after a read with an unknown result.
func (w rowWriter) checkScopeReads(table *schema.Table, before []value.Value) error {
	t := getTransaction(w.ctx)
	if !t.provider.isScoped {
		return nil
	} else if table.IsLocal || isTemporary(w.source.branchName) {
		t.recordPrivateTableWrite(getPrivateTableKey(w.source.branchName, table), before == nil)
		return nil
	} else if w.path.Depth > 0 {
		return nil
	}
	reads, session := &t.Statement.scopeReads, &t.scopeReads
	if reads.mayChangePrivateTable {
		reads.mayChangePrivateTable, reads.partiallyCounted, session.inLastCopy = false, nil, nil
	}
	unknown := reads.unknown
	unknown.add(t.getUnknownInputs())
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
		if reference == "" || key.Parent == nil || !slices.Contains(reads.incompleteTables, key.Parent.ID) ||
			!usesColumn(w.ctx, reads.root, key.Columns[0].Name) {
			continue
		}
		if parents, err := w.readRows(key.Parent, key.ParentIndex, []byte(reference), 1); err != nil || len(parents) == 0 && key != rule.OwnerKey {
			return key.Parent, err
		} else if len(parents) > 0 {
			continue
		}
		// A download can evict the parent of a row that the tail has inserted.
		if isOrphan, err := w.isKnownOrphan(key, values, []byte(reference)); !isOrphan {
			return key.Parent, err
		}
	}
	return nil, nil
}

// isKnownOrphan reports whether the node knows that no row has reference, the value of key in the row with values.
func (w rowWriter) isKnownOrphan(key *schema.ForeignKey, values []value.Value, reference []byte) (bool, error) {
	readers := w.source.GetView().NewRowReaders()
	defer readers.Close()
	id, record, err := readers.GetShownRow(key.Child.ID, key.Child.AppendKey(nil, key.Child.Primary, values))
	if record == nil { // the transaction has inserted the row
		return err == nil, err
	}
	return readers.IsKnownOrphan(key, record.SelectRow(id.Generation), reference)
}
