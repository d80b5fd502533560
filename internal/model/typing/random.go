package typing

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// IsRandomCall reports whether candidate has another result at each evaluation, like RAND() and UUID().
func IsRandomCall(candidate sql.Expression) bool {
	switch candidate := candidate.(type) {
	case *seededRandom:
		return candidate.hasConstantSeed
	case *function.Rand, *function.UUIDFunc, *function.UUIDShortFunc, *function.RandomBytes, interface{ WrapsRandomCall() }:
		return true
	default:
		return false
	}
}

// seededRandom is RAND(seed), with MySQL's sequence. A constant seed starts it once for the statement, and any other for each row.
type seededRandom struct {
	*function.Rand
	hasConstantSeed bool
	state           *randomState // shared by the copies of the call
}

type randomState struct {
	isSeeded      bool
	first, second uint64
}

// NewRandom builds a call of RAND.
func NewRandom(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
	if len(arguments) != 1 {
		return function.NewRand(ctx, arguments...)
	}
	variesByRow := transform.InspectExpr(ctx, arguments[0], func(_ *sql.Context, part sql.Expression) bool {
		subquery, isSubquery := part.(*plan.Subquery)
		_, isColumn := part.(*expression.GetField)
		return isColumn || IsRandomCall(part) || isSubquery && !subquery.Correlated().Empty()
	})
	return &seededRandom{&function.Rand{Child: arguments[0]}, !variesByRow, new(randomState)}, nil
}

func (r *seededRandom) IsNonDeterministic() bool { return r.hasConstantSeed }

func (r *seededRandom) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &seededRandom{&function.Rand{Child: children[0]}, r.hasConstantSeed, r.state}, nil
}

func (r *seededRandom) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	const modulus = 1<<30 - 1
	state := r.state
	if !state.isSeeded || !r.hasConstantSeed {
		evaluated, err := Coerce(ctx, r.Child, types.Int64).Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		seed, _ := GetInteger(evaluated) // 0 for NULL
		*state = randomState{true, uint64(seed*0x10001+55555555) & math.MaxUint32 % modulus, uint64(seed*0x10000001) & math.MaxUint32 % modulus}
	}
	state.first = (state.first*3 + state.second) % modulus
	state.second = (state.first + state.second + 33) % modulus
	return float64(state.first) / modulus, nil
}

// singleEvaluation is an operator such as BETWEEN or CASE, whose aligned form repeats a random operand. That has one value for each
// evaluation of the operator. The text and children are those of the original.
type singleEvaluation struct {
	sql.Expression
	aligned  sql.Expression
	operands []*cachedOperand
}

// cachedOperand keeps its first result until its singleEvaluation resets it.
type cachedOperand struct {
	sql.Expression
	isCached bool
	result   any
}

// repeatsRandomOperand reports whether candidate needs a singleEvaluation.
func repeatsRandomOperand(ctx *sql.Context, candidate sql.Expression) bool {
	switch typed := candidate.(type) {
	case *expression.Case:
		return typed.Expr != nil && isVolatile(ctx, typed.Expr)
	case *expression.Between, *expression.InTuple, *expression.NullSafeEquals, *function.StrCmp, *function.Field:
		return isVolatile(ctx, candidate)
	case expression.Comparer:
		_, isRow := typed.Left().(expression.Tuple)
		_, hasOtherRow := typed.Right().(expression.Tuple)
		return isRow && hasOtherRow && isVolatile(ctx, candidate)
	default:
		return false
	}
}

func isVolatile(ctx *sql.Context, operand sql.Expression) bool {
	return transform.InspectExpr(ctx, operand, func(_ *sql.Context, part sql.Expression) bool {
		subquery, isSubquery := part.(*plan.Subquery)
		return IsRandomCall(part) || isSubquery && subquery.Volatile()
	})
}

func newSingleEvaluation(ctx *sql.Context, original sql.Expression) (sql.Expression, error) {
	created := &singleEvaluation{Expression: original}
	caching, err := original.WithChildren(ctx, created.cacheOperands(ctx, original.Children())...)
	if err == nil {
		created.aligned, _, err = alignNode(ctx, caching)
	}
	return created, err
}

func (s *singleEvaluation) cacheOperands(ctx *sql.Context, operands []sql.Expression) []sql.Expression {
	operands = slices.Clone(operands)
	for index, operand := range operands {
		if row, isRow := operand.(expression.Tuple); isRow {
			operands[index] = expression.Tuple(s.cacheOperands(ctx, row))
		} else if isVolatile(ctx, operand) {
			cached := &cachedOperand{Expression: operand}
			operands[index], s.operands = cached, append(s.operands, cached)
		}
	}
	return operands
}

// Children flattens the rows and lists, which the analyzer allows only in its own operators.
func (s *singleEvaluation) Children() []sql.Expression {
	return flattenOperands(nil, s.Expression.Children())
}

func flattenOperands(scalars, operands []sql.Expression) []sql.Expression {
	for _, operand := range operands {
		if row, isRow := operand.(expression.Tuple); isRow {
			scalars = flattenOperands(scalars, row)
		} else {
			scalars = append(scalars, operand)
		}
	}
	return scalars
}

// nestOperands is the inverse of flattenOperands. It takes the shape from operands, and returns the unused scalars too.
func nestOperands(scalars, operands []sql.Expression) (nested, remaining []sql.Expression) {
	nested = make([]sql.Expression, len(operands))
	for index, operand := range operands {
		if row, isRow := operand.(expression.Tuple); isRow {
			row, scalars = nestOperands(scalars, row)
			nested[index] = row
		} else {
			nested[index], scalars = scalars[0], scalars[1:]
		}
	}
	return nested, scalars
}

func (s *singleEvaluation) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	operands, _ := nestOperands(children, s.Expression.Children())
	original, err := s.Expression.WithChildren(ctx, operands...)
	if err != nil {
		return nil, err
	}
	return newSingleEvaluation(ctx, original)
}

func (s *singleEvaluation) Type(ctx *sql.Context) sql.Type { return s.aligned.Type(ctx) }

func (s *singleEvaluation) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	for _, operand := range s.operands {
		operand.isCached = false
	}
	return s.aligned.Eval(ctx, row)
}

func (c *cachedOperand) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *cachedOperand) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	if !c.isCached {
		c.result, err = c.Expression.Eval(ctx, row)
		c.isCached = err == nil
	}
	return c.result, err
}
