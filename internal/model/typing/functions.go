package typing

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/hooks"
	"meshdb/internal/model/value"
)

// definition says how a function converts its arguments, and replaces its evaluation if go-mysql-server's is wrong.
type definition struct {
	// parameters has a letter for each argument, and the last letter stands for any further ones: s for a string,
	// i for a BIGINT, u for a BIGINT UNSIGNED, f for a DOUBLE, n for any number, d for a DATETIME, t for a TIME, r for
	// the type of the result, b for the operand of a bit operation, p for a DATETIME with the argument's precision,
	// c for r with an invalid date as zero, e for the bytes of a string in its character set, x for b if the argument is a
	// number and else e, w for an integer that the library converts, and - for no conversion.
	parameters string
	// compute takes the converted arguments. If one is NULL, so is the result. It is nil if the library's is right.
	compute computeFunc
	// getType takes the unconverted arguments. It is nil if the library's type is right.
	getType typeFunc
	// isAdded is true if the library lacks the function, or drops an argument. Of its parameters, the last
	// optionalCount can be omitted, and the last can be repeated if isVariadic is true.
	isAdded, isVariadic bool
	optionalCount       int
	// nullableIndex, unless it is 0, is the index from which compute accepts NULL arguments.
	nullableIndex int
}

type (
	computeFunc func(ctx *sql.Context, call *correctedCall, arguments []any) (any, error)
	typeFunc    func(ctx *sql.Context, arguments []sql.Expression) sql.Type
)

func acceptNullFrom(index int, defined *definition) *definition {
	defined.nullableIndex = index
	return defined
}

func returnType(result sql.Type) typeFunc {
	return func(*sql.Context, []sql.Expression) sql.Type { return result }
}

// namesByParameters lists the functions that need only the conversion of their arguments.
var namesByParameters = map[string]string{
	"s":     "char_length character_length from_base64 lower ltrim rtrim soundex trim unhex upper",
	"e":     "bit_length length md5 sha1 to_base64",
	"ei":    "sha2",
	"is":    "elt",
	"w":     "char inet_ntoa",
	"-w":    "bin_to_uuid st_srid uuid_to_bin",
	"w---w": "export_set",
	"us":    "make_set",
	"f":     "acos asin atan atan2 cos cot degrees ln log log10 log2 radians sin sqrt tan",
}

var definitions = map[string]*definition{}

// Every function registry of the process is built from function.BuiltIns, so the definitions also reach defaults, and
// give their types to the columns that the plan builder derives.
func init() {
	for _, group := range []map[string]*definition{numberFunctions, stringFunctions, patternFunctions, dateFunctions, timeFunctions, jsonFunctions, encryptionFunctions} {
		maps.Copy(definitions, group)
	}
	for parameters, names := range namesByParameters {
		for _, name := range strings.Fields(names) {
			definitions[name] = &definition{parameters: parameters}
		}
	}
	added := append(listClockFunctions(), injectedFunction)
	for name, defined := range definitions {
		if defined.isAdded {
			added = append(added, sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
				if omittedCount := len(defined.parameters) - len(arguments); omittedCount < 0 && !defined.isVariadic || omittedCount > defined.optionalCount {
					return nil, sql.ErrInvalidArgumentNumber.New(name, len(defined.parameters), len(arguments))
				}
				return &namedCall{name: name, arguments: arguments}, nil
			}})
		}
	}
	hooks.AddFunctions(added...)
	hooks.WrapFunctions(func(builtIn sql.Function) sql.CreateFuncNArgs {
		defined := definitions[builtIn.FunctionName()]
		if builtIn.FunctionName() == "unix_timestamp" {
			return newUnixTimestamp
		} else if defined == nil || defined.compute == nil {
			return nil
		}
		return func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
			original, err := builtIn.NewInstance(ctx, arguments)
			if err != nil {
				return nil, err
			}
			return defined.newCall(ctx, original), nil
		}
	})
}

// alignCall returns nil if call needs no change.
func alignCall(ctx *sql.Context, call sql.FunctionExpression) sql.Expression {
	if isBoundedCall(strings.ToLower(call.FunctionName())) {
		return newBoundedDocument(ctx, call)
	}
	return alignArguments(ctx, call)
}

// alignArguments is alignCall without a bound on the result.
func alignArguments(ctx *sql.Context, call sql.FunctionExpression) sql.Expression {
	name := strings.ToLower(call.FunctionName())
	switch defined := definitions[name]; {
	case strings.HasPrefix(name, "json") && defined == nil:
		return convertChildren(ctx, call, func(index int, argument sql.Expression) sql.Expression {
			if _, isWrapped := argument.(*mutatedOperand); index == 0 && !isWrapped && slices.Contains(mutatingFunctions, name) {
				return &mutatedOperand{argument}
			} else if name == "json_search" && index == 2 && types.IsTextOnly(argument.Type(ctx)) && isInStatement(ctx) {
				return collateSearchPattern(ctx, argument)
			} else if argumentClass := getClass(argument.Type(ctx)); argumentClass.isTemporal() || argumentClass == classLabels {
				return CoerceToText(ctx, argument)
			} else if argumentClass == classDouble {
				return AddJSONParser(argument)
			} else if argumentClass == classBinary && isJSONValueArgument(name, index) {
				return &binaryJSONValue{Conversion{argument, types.LongText}}
			}
			return argument
		})
	case name == "elt" && isInStatement(ctx) && getTextCollation(ctx, defined.parameters, call.Children()) == value.BinaryCollation:
		return expandBinaryElement(ctx, call.Children())
	case measurableGeometries[name] != nil && isInStatement(ctx):
		return checkMeasuredOperands(ctx, call, measurableGeometries[name])
	case defined == nil:
		return nil
	case defined.compute != nil:
		return defined.newCall(ctx, call)
	default:
		return convertChildren(ctx, call, func(index int, argument sql.Expression) sql.Expression {
			return defined.convertArgument(ctx, index, argument, nil)
		})
	}
}

// convertChildren returns nil if convert changes the type of no child.
func convertChildren(ctx *sql.Context, parent sql.Expression, convert func(index int, child sql.Expression) sql.Expression) sql.Expression {
	var children []sql.Expression
	for i, child := range parent.Children() {
		if child == nil || !child.Resolved() || getClass(child.Type(ctx)) == classOther {
			continue
		}
		if converted := convert(i, child); !IsIdentical(converted, child) {
			if children == nil {
				children = slices.Clone(parent.Children())
			}
			children[i] = converted
		}
	}
	if children == nil {
		return nil
	}
	converted, _ := parent.WithChildren(ctx, children...) // fails only on a wrong number of children
	return converted
}

var parameterTypes = map[byte]sql.Type{'i': types.Int64, 'u': types.Uint64, 'f': types.Float64, 'd': types.DatetimeMaxPrecision, 't': types.Time}

// getParameter returns the letter of the argument at index.
func getParameter(parameters string, index int) byte {
	return parameters[min(index, len(parameters)-1)]
}

func (d *definition) convertArgument(ctx *sql.Context, index int, argument sql.Expression, resultType sql.Type) sql.Expression {
	letter := getParameter(d.parameters, index)
	if letter == 'x' {
		if letter = 'e'; getClass(argument.Type(ctx)).isNumber() {
			letter = 'b'
		}
	}
	if letter == 'e' {
		argument, letter = encodeText(ctx, argument), 's'
	}
	target := parameterTypes[letter]
	switch letter {
	case '-':
		return argument
	case 'w':
		if _, isConverted := argument.(*assignedInteger); !isConverted && (types.IsFloat(argument.Type(ctx)) || types.IsJSON(argument.Type(ctx))) {
			return &assignedInteger{argument}
		}
		return argument
	case 'c', 'r':
		if letter == 'c' && getClass(resultType) == classDate {
			return coerceComparedOperand(ctx, argument, resultType)
		}
		return Coerce(ctx, argument, resultType)
	case 'b':
		argument, target = coerceToBits(ctx, argument), types.Uint64
	case 'p':
		target = newDatetimeType(getTimePrecision(ctx, argument))
	case 'n':
		return KeepDigits(CoerceToNumber(ctx, argument))
	case 's':
		if target = types.LongText; d.compute == nil {
			return CoerceToText(ctx, argument)
		}
	}
	converted := Coerce(ctx, argument, target)
	if _, isConverted := converted.(*Conversion); !isConverted && d.compute != nil { // it relies on the value's Go type
		return &Conversion{argument, target}
	}
	return converted
}

// correctedCall has the name, text and children of the original call.
type correctedCall struct {
	sql.FunctionExpression
	*definition
	arguments  []sql.Expression // converted
	resultType sql.Type
	collation  value.Collation // of the string arguments
}

func (d *definition) newCall(ctx *sql.Context, original sql.Expression) sql.Expression {
	call := &correctedCall{FunctionExpression: original.(sql.FunctionExpression), definition: d}
	call.collation = getTextCollation(ctx, d.parameters, original.Children())
	if d.getType != nil {
		call.resultType = d.getType(ctx, original.Children())
	} else {
		call.resultType = original.Type(ctx)
	}
	for i, argument := range original.Children() {
		if call.collation == value.BinaryCollation && getParameter(d.parameters, i) == 's' {
			argument = encodeText(ctx, argument)
		}
		call.arguments = append(call.arguments, d.convertArgument(ctx, i, argument, call.resultType))
	}
	if acceptsPartialDate(call) {
		call.arguments[0] = requireWholeDate(call.arguments[0])
	}
	return call
}

func (c *correctedCall) Type(*sql.Context) sql.Type   { return c.resultType }
func (c *correctedCall) IsNullable(*sql.Context) bool { return true }

func (c *correctedCall) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return rebuildWrapper(ctx, c.FunctionExpression, children, c.newCall)
}

func (c *correctedCall) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	values := make([]any, len(c.arguments))
	for i, argument := range c.arguments {
		if values[i], err = argument.Eval(ctx, row); err != nil || values[i] == nil && (c.nullableIndex == 0 || i < c.nullableIndex) {
			return nil, err
		}
	}
	result, err := c.compute(ctx, c, values)
	if err == nil {
		err = cmp.Or(checkResultSize(result), ctx.Err()) // a call can build 64 MiB, so that the checks between rows are too rare
	}
	return result, err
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

// namedCall is the name and arguments of a function that go-mysql-server lacks. Its wrapper has its type and value.
type namedCall struct {
	sql.Expression
	name      string
	arguments []sql.Expression
}

func (c *namedCall) FunctionName() string { return c.name }
func (c *namedCall) Description() string  { return c.name }
func (c *namedCall) String() string {
	texts := make([]string, len(c.arguments))
	for i, argument := range c.arguments {
		texts[i] = argument.String()
	}
	return c.name + "(" + strings.Join(texts, ",") + ")"
}

func (c *namedCall) Resolved() bool             { return expression.ExpressionsResolved(c.arguments...) }
func (c *namedCall) Children() []sql.Expression { return c.arguments }

func (c *namedCall) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &namedCall{name: c.name, arguments: children}, nil
}
