package backend

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
)

// This file follows a partial cursor's total through the local variables of routines, into the triggers and functions that their statements run.
//
// A variable holds a total if it was computed from one, or if it has kept its value across a FETCH, as a counter does.

// routineVariableReads is part of cursorReads.
type routineVariableReads struct {
	origins map[*typing.Variable]variableOrigin
	inputs  routineInputs
}

// routineInputs describes the variables that a routine's running statement reads.
type routineInputs struct {
	// total is the table of a total in one of them, or in those of an enclosing statement or condition.
	total *schema.Table
	// absentKey is a table in which the lookup of a unique key for one of them has found no row. It does not pass through a condition,
	// since a routine inserts such a key, which then conflicts with the outside row.
	absentKey    *schema.Table
	hasVariables bool
}

// variableOrigin describes the last assignment of a variable.
type variableOrigin struct {
	inputs routineInputs
	// fetchCounts has that of each partial cursor that was open.
	fetchCounts map[*PartialCursor]int
}

// findTotal returns the table of the variable's total, or nil. A flag that a loop resets for each row is none before the cursor's end.
func (o variableOrigin) findTotal() *schema.Table {
	for cursor, fetchCount := range o.fetchCounts {
		if cursor.fetchCount > fetchCount && (o.inputs.hasVariables || cursor.isAtEnd) {
			return cursor.table
		}
	}
	return o.inputs.total
}

// TraceRoutineInputs calls run, which reads variables.
func TraceRoutineInputs(ctx *sql.Context, variables []*typing.Variable, run func() error) error {
	reads := &getTransaction(ctx).scopeReads
	defer func(enclosing routineInputs) { reads.inputs = enclosing }(reads.inputs)
	reads.inputs.hasVariables = len(variables) > 0
	for _, variable := range variables {
		RecordRoutineVariableRead(ctx, variable)
	}
	return run()
}

// RecordRoutineVariableRead adds variable to the inputs of the running statement.
func RecordRoutineVariableRead(ctx *sql.Context, variable *typing.Variable) {
	if reads := &getTransaction(ctx).scopeReads; reads.origins != nil {
		origin := reads.origins[variable]
		reads.inputs.total, reads.inputs.absentKey = cmp.Or(reads.inputs.total, origin.findTotal()), cmp.Or(reads.inputs.absentKey, origin.inputs.absentKey)
	}
}

// TraceRoutineCondition is TraceRoutineInputs for a condition and the branch that it selects.
func TraceRoutineCondition(ctx *sql.Context, variables []*typing.Variable, evaluate func(), runBranch func() error) error {
	reads := &getTransaction(ctx).scopeReads
	enclosingKey := reads.inputs.absentKey
	return TraceRoutineInputs(ctx, variables, func() error {
		evaluate()
		reads.inputs.absentKey = enclosingKey
		return runBranch()
	})
}

// TraceAssignedQuery calls runQuery. If that finds no row where a full node can find one, it adds this to the running statement's inputs, and returns true.
// The caller then records a write of each variable that the query has left unchanged.
func TraceAssignedQuery(ctx *sql.Context, runQuery func() (isEmpty bool)) bool {
	t, isEmpty := getTransaction(ctx), false
	partial := t.runCursorQuery(func() { isEmpty = runQuery() })
	if partial == nil || !isEmpty {
		return false
	} else if t.scopeReads.isLastQueryByKey {
		t.scopeReads.inputs.absentKey = partial.table
	} else {
		t.scopeReads.inputs.total = partial.table
		partial.RecordTotal(ctx)
	}
	return true
}

// RecordRoutineVariableWrite must accompany each assignment of a parameter, local variable or field.
func RecordRoutineVariableWrite(ctx *sql.Context, variable *typing.Variable) {
	reads := &getTransaction(ctx).scopeReads
	if len(reads.openCursors) == 0 && reads.inputs.total == nil && reads.inputs.absentKey == nil {
		delete(reads.origins, variable)
		return
	} else if reads.origins == nil {
		reads.origins = map[*typing.Variable]variableOrigin{}
	}
	origin := variableOrigin{reads.inputs, map[*PartialCursor]int{}}
	for _, cursor := range reads.openCursors {
		origin.fetchCounts[cursor] = cursor.fetchCount
	}
	reads.origins[variable] = origin
}
