package backend

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/history"
	"meshdb/internal/model/typing"
	"meshdb/internal/storage/store"
)

// SystemSearch says which rows of a system table a plan needs. The scan can return more, so the plan keeps its
// own filter and sort.
type SystemSearch struct {
	// Conditions is a conjunction over the table's columns.
	Conditions []sql.Expression
	// Limit, if not nil, is the number of rows that are needed of those that pass Conditions, sorted by Order.
	Limit sql.Expression
	Order sql.SortCondition
}

// WithSystemSearch returns a copy of a system table that skips what search does not need, or nil for another table.
func WithSystemSearch(scanned sql.Table, search SystemSearch) sql.Table {
	system, isSystem := scanned.(*systemTable)
	if !isSystem {
		return nil
	} else if system.name == conflictsTableName {
		return system.withConflictConditions(search.Conditions)
	} else if system.name == conflictAuthorsTableName {
		return system.withAuthorConditions(search.Conditions)
	} else if system.name != commitsTableName {
		return nil
	}
	narrowed := *system
	narrowed.readRows = func(ctx *sql.Context, view *store.View, branchName string, id *string) iter.Seq2[sql.Row, error] {
		if id != nil {
			return readCommits(ctx, view, branchName, id)
		}
		return convertRows(search.readLog(ctx, view), convertCommit)
	}
	return &narrowed
}

func (s *SystemSearch) readLog(ctx *sql.Context, view *store.View) iter.Seq2[history.Commit, error] {
	var filter history.LogFilter
	isExact := true
	for _, condition := range s.Conditions {
		isExact = addCondition(ctx, &filter, condition) && isExact
	}
	if isExact && s.Limit != nil && getColumnName(s.Order.Expr) == "time" {
		if count, _, err := types.Int64.Convert(ctx, evaluateConstant(ctx, s.Limit)); err == nil && count != nil && count.(int64) > 0 {
			return history.ReadLogExtremes(ctx, view, filter, int(count.(int64)), s.Order.Order == sql.Descending)
		}
	}
	return history.ReadLog(ctx, view, filter)
}

// addCondition narrows filter by condition, or returns false if a filter cannot express it.
func addCondition(ctx *sql.Context, filter *history.LogFilter, condition sql.Expression) bool {
	comparison, isComparison := condition.(expression.Comparer)
	if !isComparison {
		return false
	}
	if getColumnName(comparison.Left()) == "time" {
		return addTimeBound(ctx, filter, comparison, evaluateConstant(ctx, comparison.Right()))
	}
	switch column, text := getTextEquality(condition); {
	case column == "author":
		filter.Author = text
	case column == "user":
		filter.User = text
	case column == "node":
		filter.Node = text
	case column == "kind" && slices.Contains(history.ListCommitKinds(), text):
		filter.Kind = text
	default:
		return false
	}
	return true
}

// getTextEquality returns an empty column name unless condition equates a column with a literal of non-empty text. Any
// other operand can have a collation of its own.
func getTextEquality(condition sql.Expression) (columnName, text string) {
	if equality, isEquality := condition.(*expression.Equals); isEquality {
		if literal, isLiteral := equality.Right().(*expression.Literal); isLiteral {
			if text, _ = literal.Value().(string); text != "" {
				return getColumnName(equality.Left()), text
			}
		}
	}
	return "", ""
}

func addTimeBound(ctx *sql.Context, filter *history.LogFilter, comparison expression.Comparer, operand any) bool {
	switch operand.(type) {
	case string, time.Time:
	default:
		return false
	}
	converted, _, err := types.DatetimeMaxPrecision.Convert(ctx, operand)
	bound, _ := converted.(time.Time)
	if err != nil || bound.Year() <= 1 { // the filter takes the zero time for no bound
		return false
	}
	switch comparison.(type) {
	case *expression.GreaterThanOrEqual:
		filter.RaiseSince(bound)
	case *expression.GreaterThan:
		filter.RaiseSince(bound.Add(time.Nanosecond))
	case *expression.LessThan:
		filter.LowerUntil(bound)
	case *expression.LessThanOrEqual:
		filter.LowerUntil(bound.Add(time.Nanosecond))
	default:
		return false
	}
	return true
}

// getColumnName returns the empty string unless operand is a column.
func getColumnName(operand sql.Expression) string {
	if field, isField := operand.(*expression.GetField); isField {
		return strings.ToLower(field.Name())
	}
	return ""
}

// evaluateConstant returns the value of an operand that depends only on literals and the statement's time, or else nil.
func evaluateConstant(ctx *sql.Context, operand sql.Expression) any {
	isVariable := transform.InspectExpr(ctx, operand, func(_ *sql.Context, part sql.Expression) bool {
		switch part.(type) {
		case *expression.Literal, *function.Now:
			return false
		default:
			return !typing.IsStateless(part)
		}
	})
	if isVariable {
		return nil
	}
	evaluated, _ := operand.Eval(ctx, nil) // the plan's filter reports an error
	return evaluated
}
