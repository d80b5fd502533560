package backend

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
)

// This file refuses a statement that writes a replicated row on a scoped node after a search that a full node can answer differently.
//
// The node has all descendants of a row or none. So a search is exact if its tables are joined along owner keys, and it compares one owner key
// or unique key with values whose row the node has. The scans verify those values as they read them. Nothing outlasts the client's statement.

// missingKey is an entry of a unique index that a search has not found.
type missingKey struct {
	table *schema.Table
	index *schema.Index
	entry string
}

// searchLog describes the searches that were not exact.
type searchLog struct {
	// inexactTable is nil unless one of them has missed more than missingKeys.
	inexactTable *schema.Table
	// missingKeys loses a key when the statement writes it, since an outside row with that key then gives a conflict.
	missingKeys map[missingKey]struct{}
}

// scopeReads lasts for a statement of the client, with its triggers and routines.
type scopeReads struct {
	searchLog
	// ifEmpty is nil unless a routine's SELECT ... INTO is running. It applies if that finds no row.
	ifEmpty *searchLog
	isCall  bool
	// writtenTable is a replicated table that the running write has changed, or nil.
	writtenTable *schema.Table
}

// StartScopeReads precedes each statement.
func (t *Transaction) StartScopeReads(tree sqlparser.Statement) {
	if t.ProcedureDepth == 0 {
		_, isCall := tree.(*sqlparser.Call)
		t.scopeReads = scopeReads{isCall: isCall}
	}
}

// CheckScopeReads follows each attempt of a write that is no part of another. The caller undoes the write if it fails.
func (t *Transaction) CheckScopeReads() error {
	reads := &t.scopeReads
	written, searched := reads.writtenTable, reads.inexactTable
	for key := range reads.missingKeys {
		searched = cmp.Or(searched, key.table)
		break
	}
	if reads.writtenTable = nil; written == nil || searched == nil {
		return nil
	}
	return t.provider.store.CheckFullNode(fmt.Sprintf("a write to table %s that depends on the rows of table %s outside the scope", written.Name, searched.Name))
}

// recordScopedWrite notes the write of a replicated row. after is nil for a deletion.
func (r *scopeReads) recordScopedWrite(table *schema.Table, after []value.Value) {
	if r.writtenTable = cmp.Or(r.writtenTable, table); len(r.missingKeys) > 0 && after != nil {
		for _, index := range listUniqueKeys(table) {
			delete(r.missingKeys, missingKey{table, index, string(table.AppendKey(nil, index, after))})
		}
	}
}

// SaveScopeReads precedes a routine's statement. The caller runs restore if that has only returned its result to the client.
func SaveScopeReads(ctx *sql.Context) (restore func()) {
	reads := &getTransaction(ctx).scopeReads
	saved := searchLog{reads.inexactTable, maps.Clone(reads.missingKeys)}
	return func() { reads.searchLog = saved }
}

// CheckAssignedQuery calls runQuery, the query of an assignment in a routine. One that finds no row is a search.
func CheckAssignedQuery(ctx *sql.Context, runQuery func() (isEmpty bool)) {
	reads := &getTransaction(ctx).scopeReads
	own, enclosing := &searchLog{}, reads.ifEmpty
	defer func() { reads.ifEmpty = enclosing }()
	if reads.ifEmpty = own; runQuery() {
		reads.inexactTable = cmp.Or(reads.inexactTable, own.inexactTable)
		for key := range own.missingKeys {
			reads.addMissingKey(key)
		}
	}
}

func (l *searchLog) addMissingKey(key missingKey) {
	if l.missingKeys == nil {
		l.missingKeys = map[missingKey]struct{}{}
	}
	l.missingKeys[key] = struct{}{}
}

func listUniqueKeys(table *schema.Table) []*schema.Index {
	return slices.DeleteFunc(append([]*schema.Index{table.Primary}, table.Indexes...), func(index *schema.Index) bool { return !index.Unique || index.PrefixLengths != nil })
}

func isInUniqueKey(table *schema.Table, position int) bool {
	return slices.ContainsFunc(listUniqueKeys(table), func(index *schema.Index) bool { return slices.Contains(index.Positions, position) })
}

// searchCheck is what the scan of a table reference must verify for one search.
type searchCheck struct {
	search *search
	// rule is that of the table in whose index the node must have each value of key. index is nil for the root's column.
	rule  *scope.Rule
	index *schema.Index
	// key has an element for each column, or is nil if no key makes the search exact.
	key []equality
	// source is nil if key has only constants. Otherwise each row of source gives a value.
	source *tableReference
}

// checkPlanner derives the checks of a statement. rules has an entry for each reference to a table of which the node has a part.
type checkPlanner struct {
	rules map[*tableReference]*scope.Rule
}

// planChecks sets the checks of all references of a statement.
func planChecks(references []*tableReference, held *heldScope) {
	planner := checkPlanner{map[*tableReference]*scope.Rule{}}
	for _, reference := range references {
		reference.checks, reference.held = nil, held
		if rule := held.ByTable[reference.table.definition.ID]; rule != nil && rule.Positions != nil && !reference.table.IsTemporary() {
			planner.rules[reference] = rule
		}
	}
	for _, reference := range references {
		for within := reference.search; planner.rules[reference] != nil; within = within.parent {
			joined := planner.listJoinedReferences(reference, within)
			check := planner.findCheck(joined, within, within.equalities)
			isGrouped := check.key == nil && len(within.groupKeys) > 0
			if isGrouped {
				check = planner.findCheck(joined, nil, equateToThemselves(within.groupKeys))
			}
			if check.search = within; check.key == nil {
				check.rule = planner.rules[reference]
			}
			verifier := cmp.Or(check.source, reference)
			if verifier.checks = append(verifier.checks, check); !isGrouped || check.key == nil {
				break
			}
		}
	}
}

func equateToThemselves(columns []searchedColumn) (equalities []equality) {
	for _, column := range columns {
		equalities = append(equalities, equality{column: column, other: column})
	}
	return equalities
}

// listJoinedReferences returns start and the references that within joins to it along owner keys, so that their rows have one root row.
func (p checkPlanner) listJoinedReferences(start *tableReference, within *search) []*tableReference {
	listRowNames := func(rule *scope.Rule) map[*scope.Rule][]int {
		return map[*scope.Rule][]int{rule: rule.Table.Primary.Positions, rule.Parent: rule.Positions}
	}
	areJoined := func(left, right *tableReference) bool {
		rightNames := listRowNames(p.rules[right])
		for named, positions := range listRowNames(p.rules[left]) {
			if named != nil && slices.EqualFunc(positions, rightNames[named], func(leftPosition, rightPosition int) bool {
				return slices.ContainsFunc(within.equalities, func(e equality) bool {
					return e.column == searchedColumn{left, leftPosition} && e.other == searchedColumn{right, rightPosition}
				})
			}) {
				return true
			}
		}
		return false
	}
	joined := []*tableReference{start}
	for index := 0; index < len(joined); index++ {
		for _, other := range within.references {
			if p.rules[other] != nil && !slices.Contains(joined, other) && areJoined(joined[index], other) {
				joined = append(joined, other)
			}
		}
	}
	return joined
}

// findCheck returns the check of an owner key, or else of a unique key, of one of joined, if equalities gives that values from outside within.
func (p checkPlanner) findCheck(joined []*tableReference, within *search, equalities []equality) searchCheck {
	completeCheck := func(check searchCheck, reference *tableReference, positions []int) searchCheck {
		for _, position := range positions {
			index := slices.IndexFunc(equalities, func(e equality) bool {
				source := e.other.reference
				return e.column == searchedColumn{reference, position} &&
					(source == nil || (within == nil || !within.contains(source.search)) && source == cmp.Or(check.source, source))
			})
			if index < 0 {
				return searchCheck{}
			}
			check.key, check.source = append(check.key, equalities[index]), cmp.Or(check.source, equalities[index].other.reference)
		}
		return check
	}
	for _, reference := range joined {
		rule := p.rules[reference]
		check := searchCheck{rule: rule}
		if rule.Parent != nil {
			check = searchCheck{rule: rule.Parent, index: rule.Parent.Table.Primary}
		}
		if check = completeCheck(check, reference, rule.Positions); check.key != nil {
			return check
		}
	}
	for _, reference := range joined {
		for _, index := range listUniqueKeys(p.rules[reference].Table) {
			if check := completeCheck(searchCheck{rule: p.rules[reference], index: index}, reference, index.Positions); check.key != nil {
				return check
			}
		}
	}
	return searchCheck{}
}

// startSearchChecks verifies the constants of the scan's checks, and keeps the others for its rows.
func (s *Scan) startSearchChecks(ctx *sql.Context) error {
	if len(s.table.references) == 0 {
		return nil
	}
	node, err := s.transaction.open(ctx, "")
	if err != nil {
		return err
	}
	held, err := s.transaction.provider.loadHeldScope(node.GetView())
	if err != nil {
		return err
	}
	for _, reference := range s.table.references {
		if reference.held != held {
			planChecks(*reference.statementReferences, held)
		}
		for _, check := range reference.checks {
			verifier := searchVerifier{check, &s.transaction.scopeReads.searchLog, node, held}
			if check.search.parent == nil {
				verifier.log = s.transaction.scopeReads.ifEmpty
			}
			switch {
			case verifier.log == nil:
			case check.key == nil && check.search.needsOneRow:
				s.unansweredTable = check.rule.Table
			case check.key == nil || node.GetView().HasTailOfFormerScope(): // that tail's rows are hidden, under any owner
				verifier.log.inexactTable = check.rule.Table
			case check.source != nil && s.omitsKeyColumn(check): // the planner has removed the comparison, so its values are unknown
				verifier.log.inexactTable = check.rule.Table
			case check.source != nil:
				s.verifiers = append(s.verifiers, verifier)
			default:
				err = cmp.Or(err, verifier.verifyKeys(ctx, nil, nil, 0))
			}
		}
	}
	return err
}

// omitsKeyColumn reports whether the scan does not read a column from which check takes a value.
func (s *Scan) omitsKeyColumn(check searchCheck) bool {
	return slices.ContainsFunc(check.key, func(compared equality) bool {
		return compared.constants == nil && !slices.Contains(s.table.readPositions, compared.other.position)
	})
}

// verifySearches runs the checks of a row with values. Outside any search, only a row that isSelected by the scan's condition can be written.
func (s *Scan) verifySearches(ctx *sql.Context, values []value.Value, isSelected bool) (err error) {
	for _, verifier := range s.verifiers {
		if isSelected || verifier.source.search.parent != nil && s.hasSubquery {
			err = cmp.Or(err, verifier.verifyKeys(ctx, values, nil, 0))
		}
	}
	return err
}

type searchVerifier struct {
	searchCheck
	log  *searchLog
	node *source
	held *heldScope
}

// verifyKeys verifies each entry that starts with prefix, which has the first columnCount columns. sourceRow is nil if there is no source.
func (v searchVerifier) verifyKeys(ctx *sql.Context, sourceRow []value.Value, prefix []byte, columnCount int) (err error) {
	if columnCount == len(v.key) {
		return v.verifyEntry(prefix)
	}
	table, positions, compared := v.rule.Table, v.rule.Positions, v.key[columnCount]
	if v.index != nil {
		positions = v.index.Positions
	}
	columnType := table.Columns[positions[columnCount]].Type
	verifyValue := func(converted value.Value, fits bool) error {
		if !fits {
			v.log.inexactTable = table
		} else if !converted.IsNull() {
			return v.verifyKeys(ctx, sourceRow, columnType.AppendKey(slices.Clip(prefix), converted), columnCount+1)
		}
		return nil
	}
	if compared.constants == nil {
		return verifyValue(columnType.Coerce(sourceRow[compared.other.position]))
	}
	for index := 0; index < len(compared.constants) && err == nil && v.log.inexactTable == nil; index++ {
		constant, evaluationErr := compared.constants[index].Eval(ctx, nil)
		encoded, encodingErr := compared.column.reference.table.columnTypes[compared.column.position].Encode(constant)
		err = cmp.Or(ctx.Err(), verifyValue(encoded, evaluationErr == nil && encodingErr == nil))
	}
	return err
}

func (v searchVerifier) verifyEntry(entry []byte) error {
	table := v.rule.Table
	if v.index == nil {
		if !v.held.values[string(entry)] {
			v.log.inexactTable = table
		}
		return nil
	}
	if isKnown, err := v.node.knowsEntry(table, v.index, entry); isKnown || err != nil {
		return err
	}
	v.log.addMissingKey(missingKey{table, v.index, string(entry)})
	return nil
}

// knowsEntry reports whether a scoped node has the row with entry in a unique index, or knows that the row with that primary key is deleted.
func (s *source) knowsEntry(table *schema.Table, index *schema.Index, entry []byte) (bool, error) {
	if found, err := (rowWriter{rowLocker: rowLocker{source: s}}).readRows(table, index, entry, 1); len(found) > 0 || err != nil || index != table.Primary {
		return len(found) > 0, err
	}
	var record merge.Record
	err := s.GetView().GetState().ReadPresence(&record, table.ID, entry)
	return len(record.Versions) > 0 && record.ListVerdictGenerations(merge.VerdictOutside) == nil, err
}
