package typing

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/hooks"
	"meshdb/internal/model/value"
)

// This file validates strings before go-mysql-server parses them as geometries. Its parsers allocate by the counts in
// their input and recurse without a limit, and either would end the process.

func init() {
	hooks.WrapFunctions(func(builtIn sql.Function) sql.CreateFuncNArgs {
		name := builtIn.FunctionName()
		_, format, _ := strings.Cut(name, "from")
		isValid := map[string]func([]byte) bool{"wkb": isWellFormedWKB, "text": isShallowWKT, "txt": isShallowWKT}[format]
		if isValid == nil {
			return nil
		}
		return func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
			if arguments = slices.Clone(arguments); len(arguments) > 0 {
				arguments[0] = &geometryInput{Conversion{arguments[0], types.LongBlob}, name, isValid}
			}
			return builtIn.NewInstance(ctx, arguments)
		}
	})
}

func isWellFormedWKB(data []byte) bool {
	return value.IsGeometry(append(make([]byte, types.SRIDSize), data...))
}

func isShallowWKT(text []byte) bool {
	depth := 0
	for _, character := range text {
		switch character {
		case '(':
			if depth++; depth > value.MaxGeometryDepth {
				return false
			}
		case ')':
			depth = max(depth-1, 0)
		}
	}
	return true
}

// geometryInput returns its operand unchanged, unless that is a string for which isValid is false.
type geometryInput struct {
	Conversion
	consumerName string // of the function or column type that parses it
	isValid      func([]byte) bool
}

// ValidateGeometry returns assigned with the geometry type columnType. Evaluating it fails for a malformed string.
func ValidateGeometry(assigned sql.Expression, columnType sql.Type) sql.Expression {
	return &geometryInput{Conversion{assigned, columnType}, columnType.String(), value.IsGeometry}
}

func (g *geometryInput) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &geometryInput{Conversion{children[0], g.Target}, g.consumerName, g.isValid}, nil
}

func (g *geometryInput) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := g.Expression.Eval(ctx, row)
	if data, isString := value.GetStringBytes(operand); isString && !g.isValid(data) {
		return nil, sql.ErrInvalidGISData.New(g.consumerName)
	}
	return operand, err
}
