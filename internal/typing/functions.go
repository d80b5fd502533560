package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// correction replaces the evaluation of a built-in function that go-mysql-server gets wrong.
type correction struct {
	// compute takes the values of the call's children. If one is NULL, so is the result.
	compute func(ctx *sql.Context, call *correctedCall, arguments []any) (any, error)
	// isNeeded tests the type of the first argument. If it is nil, every call is corrected.
	isNeeded func(sql.Type) bool
	// getType is nil if the original has the right type.
	getType func(ctx *sql.Context, original sql.Expression) sql.Type
	// keepsDigits is true if a quotient reaches the first argument unrounded.
	keepsDigits bool
	// hasLocale is true if the third argument is a locale, where NULL stands for the default.
	hasLocale bool
}

var corrections = map[string]*correction{
	"round":    {compute: computeRound, isNeeded: isFractional, getType: getRoundedType, keepsDigits: true},
	"truncate": {compute: computeTruncate, isNeeded: types.IsDecimal, getType: getRoundedType, keepsDigits: true},
	"floor":    {compute: computeFloor, isNeeded: isFractional, keepsDigits: true},
	"ceil":     {compute: computeCeiling, isNeeded: isFractional, keepsDigits: true},
	"ceiling":  {compute: computeCeiling, isNeeded: isFractional, keepsDigits: true},
	"abs":      {compute: computeAbsolute, isNeeded: types.IsSigned, getType: getSignedType},
	"sign":     {compute: computeSign, isNeeded: isFractional},
	"format":   {compute: computeFormat, keepsDigits: true, hasLocale: true},

	"lpad":        {compute: computeLeftPad},
	"rpad":        {compute: computeRightPad},
	"insert":      {compute: computeInsert},
	"locate":      {compute: computeLocate},
	"instr":       {compute: computeInstr},
	"find_in_set": {compute: computeFindInSet},

	"datediff":    {compute: computeDateDifference},
	"str_to_date": {compute: computeParsedDate},
	"week":        {compute: computeWeek},
	"date_format": {compute: computeDateFormat},
	"time_format": {compute: computeTimeFormat, isNeeded: canBeDuration},
	"hour":        {compute: computeHour, isNeeded: canBeDuration},
	"minute":      {compute: computeMinute, isNeeded: canBeDuration},
	"second":      {compute: computeSecond, isNeeded: canBeDuration},
	"time_to_sec": {compute: computeSeconds, isNeeded: canBeDuration, getType: getSignedType},
}

// statisticNames lists the aggregates whose result go-mysql-server would round to the type of their argument.
var statisticNames = []string{"std", "stddev", "stddev_pop", "stddev_samp", "variance", "var_pop", "var_samp"}

// Every function registry of the process is built from this list, so the corrections also reach defaults, and
// give their types to the columns that the plan builder derives.
func init() {
	for i, builtIn := range function.BuiltIns {
		name := builtIn.FunctionName()
		if corrected := corrections[name]; corrected != nil {
			function.BuiltIns[i] = sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
				original, err := builtIn.NewInstance(ctx, arguments)
				if err != nil || corrected.isNeeded != nil && !corrected.isNeeded(arguments[0].Type(ctx)) {
					return original, err
				}
				return newCorrectedCall(original, corrected), nil
			}}
		} else if name == "curdate" || name == "current_date" {
			function.BuiltIns[i] = sql.NewFunction0(name, func(ctx *sql.Context) sql.Expression {
				return currentDate{builtIn.(sql.Function0).Fn(ctx).(function.CurrDate)}
			})
		} else if slices.Contains(statisticNames, name) {
			function.BuiltIns[i] = sql.Function1{Name: name, Fn: func(ctx *sql.Context, argument sql.Expression) sql.Expression {
				return builtIn.(sql.Function1).Fn(ctx, &Conversion{argument, types.Float64})
			}}
		}
	}
}

// correctedCall has the name, text and children of the original call.
type correctedCall struct {
	sql.FunctionExpression
	*correction
	arguments []sql.Expression
}

func newCorrectedCall(original sql.Expression, corrected *correction) *correctedCall {
	call := &correctedCall{original.(sql.FunctionExpression), corrected, original.Children()}
	if corrected.keepsDigits {
		disableRounding(call.arguments[0])
	}
	return call
}

// disableRounding makes a quotient keep more digits than its type has, as go-mysql-server's comparisons do.
func disableRounding(operand sql.Expression) {
	if operation, ok := operand.(expression.ArithmeticOp); ok {
		operation.SetOpCount(-1)
	}
}

func (c *correctedCall) Type(ctx *sql.Context) sql.Type {
	if c.getType != nil {
		return c.getType(ctx, c.FunctionExpression)
	}
	return c.FunctionExpression.Type(ctx)
}

func (c *correctedCall) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	original, err := c.FunctionExpression.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return newCorrectedCall(original, c.correction), nil
}

func (c *correctedCall) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	values := make([]any, len(c.arguments))
	for i, argument := range c.arguments {
		if values[i], err = argument.Eval(ctx, row); err != nil || values[i] == nil && (!c.hasLocale || i != localePosition) {
			return nil, err
		}
	}
	return c.compute(ctx, c, values)
}

// evaluateOriginal runs go-mysql-server's function on the values of its arguments.
func (c *correctedCall) evaluateOriginal(ctx *sql.Context, values []any) (any, error) {
	literals := make([]sql.Expression, len(values))
	for i, argument := range c.arguments {
		literals[i] = expression.NewLiteral(values[i], argument.Type(ctx))
	}
	original, err := c.FunctionExpression.WithChildren(ctx, literals...)
	if err != nil {
		return nil, err
	}
	return original.Eval(ctx, nil)
}
