package typing

import (
	"errors"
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

// ErrUnsupportedMeasurement reports a geometry that go-mysql-server would measure only between its vertices, or in degrees.
var ErrUnsupportedMeasurement = errors.New(
	"ST_Distance of a line or polygon, and ST_Length in a geographic SRID, are not supported; use points, or a projected SRID")

// measurableGeometries has the test of an operand of each function that is exact only for some.
var measurableGeometries = map[string]func(types.GeometryValue) bool{
	"st_distance": hasOnlyPoints,
	"st_length":   func(geometry types.GeometryValue) bool { return geometry.GetSRID() != types.GeoSpatialSRID },
}

func hasOnlyPoints(geometry types.GeometryValue) bool {
	switch geometry := geometry.(type) {
	case types.Point, types.MultiPoint:
		return true
	case types.GeomColl:
		return !slices.ContainsFunc(geometry.Geoms, func(member types.GeometryValue) bool { return !hasOnlyPoints(member) })
	default:
		return false
	}
}

// checkMeasuredOperands returns nil unless call needs a measuredGeometry around an operand.
func checkMeasuredOperands(ctx *sql.Context, call sql.Expression, isMeasurable func(types.GeometryValue) bool) sql.Expression {
	operands, isChanged := slices.Clone(call.Children()), false
	for index, operand := range operands {
		if _, isChecked := operand.(*measuredGeometry); !isChecked {
			operands[index], isChanged = &measuredGeometry{operand, isMeasurable}, true
		}
	}
	if !isChanged {
		return nil
	}
	checked, _ := call.WithChildren(ctx, operands...) // fails only on a wrong number of children
	return checked
}

// measuredGeometry returns its operand unchanged, unless that is a geometry for which isMeasurable is false.
type measuredGeometry struct {
	sql.Expression
	isMeasurable func(types.GeometryValue) bool
}

func (m *measuredGeometry) Children() []sql.Expression { return []sql.Expression{m.Expression} }

func (m *measuredGeometry) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &measuredGeometry{children[0], m.isMeasurable}, nil
}

func (m *measuredGeometry) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operand, err := m.Expression.Eval(ctx, row)
	if geometry, isGeometry := operand.(types.GeometryValue); isGeometry && !m.isMeasurable(geometry) {
		return nil, ErrUnsupportedMeasurement
	}
	return operand, err
}
