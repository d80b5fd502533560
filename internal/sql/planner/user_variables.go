package planner

import (
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// UserVariables holds what a plan assumes of the user variables that it reads.
type UserVariables []userVariable

type userVariable struct {
	name      string
	valueType sql.Type
	value     any
	// isFolded is true if the analyzer can replace the variable by value.
	isFolded bool
}

// RecordUserVariables takes a plan at StageBound.
func RecordUserVariables(ctx *sql.Context, root sql.Node) (recorded UserVariables) {
	hasSubquery, isAssigned := false, map[*expression.UserVar]bool{}
	VisitPlan(ctx, root, func(node sql.Node) {
		hasSubquery = hasSubquery || sql.IsOpaque(node)
	}, func(holder sql.Node, held sql.Expression) {
		switch held := held.(type) {
		case *plan.Subquery:
			hasSubquery = true
		case *expression.SetField:
			assigned, _ := held.LeftChild.(*expression.UserVar)
			isAssigned[assigned] = true
		case *expression.UserVar:
			if _, isSet := holder.(*plan.Set); !isAssigned[held] {
				valueType, value, _ := ctx.GetUserVariable(ctx, held.Name) // it never fails
				recorded = append(recorded, userVariable{held.Name, valueType, value, !isSet && !isNeverFolded(holder, StageAnalyzed)})
			}
		}
	})
	for i := range recorded { // the analyzer can move a subquery's projection into a condition
		recorded[i].isFolded = recorded[i].isFolded || hasSubquery
	}
	return recorded
}

// AreCurrent reports whether the plan is valid for the session's variables.
func (v UserVariables) AreCurrent(ctx *sql.Context) bool {
	return !slices.ContainsFunc(v, func(recorded userVariable) bool {
		valueType, value, _ := ctx.GetUserVariable(ctx, recorded.name)
		return !reflect.DeepEqual(valueType, recorded.valueType) || recorded.isFolded && !reflect.DeepEqual(value, recorded.value)
	})
}
