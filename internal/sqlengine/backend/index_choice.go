package backend

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// maxProbedEntryCount bounds the index entries that planning reads to compare indexes.
const maxProbedEntryCount = 256

var errProbeLimit = errors.New("the probe reached its limit")

var _ sql.IndexSearchableTable = (*table)(nil)

// SkipIndexCosting is false: go-mysql-server chooses an index where LookupForExpressions does not.
func (t *table) SkipIndexCosting() bool { return false }

// LookupForExpressions chooses among the indexes on which conditions have equalities. go-mysql-server
// has no statistics to tell patient_id = 7 from status = 'open', and takes the first by name.
func (t *table) LookupForExpressions(
	ctx *sql.Context, conditions ...sql.Expression,
) (sql.IndexLookup, *sql.FuncDepSet, sql.Expression, bool, error) {
	constants, equalityCount := t.findConstants(ctx, conditions)
	var candidates []sql.IndexLookup
	for _, listed := range t.indexes {
		lookup, matchCount := listed.(*Index).lookUpConstants(constants)
		if matchCount == len(listed.Expressions()) && listed.IsUnique() {
			return lookup, nil, nil, true, nil
		} else if matchCount > 0 {
			candidates = append(candidates, lookup)
		}
	}
	for i := 0; len(candidates) == 0 && i < len(conditions); i++ {
		if _, isDisjunction := conditions[i].(*expression.Or); isDisjunction {
			if union := t.lookUpDisjunction(ctx, conditions[i]); !union.IsEmpty() {
				return union, nil, nil, true, nil
			}
		}
	}
	if len(candidates) == 1 && equalityCount == len(conditions) {
		return candidates[0], nil, nil, true, nil
	} else if len(candidates) < 2 {
		return sql.IndexLookup{}, nil, nil, false, nil
	}
	best, err := t.findSmallestLookup(ctx, candidates)
	return best, nil, nil, !best.IsEmpty(), err
}

// findConstants returns, by position, the literal that each column must equal. It takes only literals of
// the column's own kind, which need no conversion to be compared.
func (t *table) findConstants(ctx *sql.Context, conditions []sql.Expression) (constants []any, equalityCount int) {
	constants = make([]any, len(t.columns.Schema))
	for _, condition := range conditions {
		equality, ok := condition.(*expression.Equals)
		if !ok {
			continue
		}
		field, isField := equality.Left().(*expression.GetField)
		literal, isLiteral := equality.Right().(*expression.Literal)
		if !isField || !isLiteral || literal.Value() == nil || IsTriggerField(field) {
			continue
		}
		position := t.columns.IndexOfColName(field.Name())
		if position < 0 {
			continue
		}
		columnType, literalType := t.columns.Schema[position].Type, literal.Type(ctx)
		if types.IsInteger(columnType) && types.IsInteger(literalType) || types.IsTextOnly(columnType) && types.IsTextOnly(literalType) {
			constants[position] = literal.Value()
			equalityCount++
		}
	}
	return constants, equalityCount
}

// IsTriggerField reports whether field is a column of a trigger's NEW or OLD row.
func IsTriggerField(field *expression.GetField) bool {
	return strings.EqualFold(field.Table(), "new") || strings.EqualFold(field.Table(), "old")
}

// lookUpConstants returns the lookup of the index's leading columns that have constants, and their number.
func (i *Index) lookUpConstants(constants []any) (_ sql.IndexLookup, matchCount int) {
	positions := i.definition.Positions
	if matchCount = slices.IndexFunc(positions, func(position int) bool { return constants[position] == nil }); matchCount == 0 {
		return sql.IndexLookup{}, 0
	} else if matchCount < 0 {
		matchCount = len(positions)
	}
	columnRanges := make(sql.MySQLRange, len(positions))
	for ordinal, position := range positions {
		if columnRanges[ordinal] = sql.AllRangeColumnExpr(i.types[ordinal].Type); ordinal < matchCount {
			columnRanges[ordinal] = sql.ClosedRangeColumnExpr(constants[position], constants[position], i.types[ordinal].Type)
		}
	}
	return sql.IndexLookup{Index: i, Ranges: sql.MySQLRangeCollection{columnRanges}}, matchCount
}

// findSmallestLookup counts each candidate's entries, and returns no lookup if all have too many to count.
func (t *table) findSmallestLookup(ctx *sql.Context, candidates []sql.IndexLookup) (best sql.IndexLookup, _ error) {
	view, err := getTransaction(ctx).GetView(ctx, t.branchName)
	if err != nil {
		return best, err
	}
	bestCount := maxProbedEntryCount
	for _, candidate := range candidates {
		index, entryCount := candidate.Index.(*Index), 0
		for _, keys := range index.getKeyRanges(ctx, candidate) {
			err := view.FindRows(t.definition, index.definition, keys.Lower, func([]byte) error {
				if entryCount++; entryCount >= bestCount {
					return errProbeLimit
				}
				return nil
			})
			if err != nil && !errors.Is(err, errProbeLimit) {
				return best, err
			}
		}
		if entryCount < bestCount {
			best, bestCount = candidate, entryCount
		}
	}
	return best, nil
}
