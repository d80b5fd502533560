package typing

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// Variable is a variable of a trigger or procedure, or a field of NEW or OLD. A plan that holds it reads Value when it runs.
type Variable struct {
	Name      string
	ValueType sql.Type
	Value     any
	// ColumnType is the declared type of a field, and otherwise nil.
	ColumnType *value.Type
	// IsCoercible is true for text that has the collation of its database, and for a BLOB parameter. Each yields to the collation of a column.
	IsCoercible bool
	// WasRead is set by each evaluation, so that a planner can tell whether its plan depends on Value.
	WasRead bool
}

func (v *Variable) String() string               { return v.Name }
func (v *Variable) Resolved() bool               { return true }
func (v *Variable) Type(*sql.Context) sql.Type   { return v.ValueType }
func (v *Variable) IsNullable(*sql.Context) bool { return true }

func (v *Variable) Eval(*sql.Context, sql.Row) (any, error) {
	v.WasRead = true
	return v.Value, nil
}

// Children returns the one expression, apart from a column, that keeps the analyzer from folding v into a constant.
func (v *Variable) Children() []sql.Expression {
	return []sql.Expression{expression.NewProcedureParam(v.Name, v.ValueType)}
}

func (v *Variable) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return v, nil
}

// binaryColumnText is the type of a literal that keeps utf8mb4_0900_bin as strongly as a column does. The parser gives it to none.
var binaryColumnText = types.MediumText

func isBinaryColumnText(operand sql.Expression) bool {
	literal, isLiteral := operand.(*expression.Literal)
	return isLiteral && literal.Typ == binaryColumnText
}

// ToConstant returns the current value as a literal, from which index ranges can be derived. It returns v itself if a
// literal would compare in another way.
func (v *Variable) ToConstant() sql.Expression {
	literal := expression.NewLiteral(v.Value, v.ValueType)
	switch valueClass := getClass(v.ValueType); {
	case types.IsInteger(v.ValueType): // LIMIT takes only a bare literal
		return literal
	case v.ColumnType != nil && v.ColumnType.GetFloatScale() != value.UnfixedScale:
		return v
	case valueClass == classText && !v.IsCoercible && !IsCollated(v.ValueType) && !types.LongText.Equals(v.ValueType):
		return &protectedLiteral{expression.NewLiteral(v.Value, binaryColumnText)}
	case isFractional(v.ValueType), valueClass.isTemporal(), valueClass == classText && v.IsCoercible,
		valueClass == classBinary && !types.LongBlob.Equals(v.ValueType): // that is the type of 0x41
		return &protectedLiteral{literal}
	default:
		return v
	}
}

// StoredFunctionCall is an expression whose result has its declared collation, whichever its arguments have.
type StoredFunctionCall interface{ CallsStoredFunction() }

// GetUserVariableType returns the type of a user variable that holds assigned, the value of source. A text keeps its collation.
func GetUserVariableType(ctx *sql.Context, assigned any, source sql.Expression) sql.Type {
	approximate := types.ApproximateTypeFromValue(assigned)
	if _, isText := assigned.(string); !isText {
		return approximate
	}
	collation, coercibility := deriveCollation(ctx, source)
	if coercibility == noCoercibility && getClass(source.Type(ctx)) != classBinary {
		collation = getComputedCollation(ctx, collation)
	}
	if collation == value.DefaultCollation || collation == value.BinaryCollation {
		return approximate
	}
	if text, isText := approximate.(sql.TypeWithCollation); isText {
		if collated, err := text.WithNewCollation(collation.CollationID); err == nil && collated.(sql.StringType).Length() >= int64(len(assigned.(string))) {
			return collated
		}
	}
	return collation.GetTextType()
}
