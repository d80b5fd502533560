package typing

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/value"
)

// TextForm is the text of a date, TIME, ENUM or SET. go-mysql-server converts values without their types, so that
// a DATE gets a time of day, an ENUM becomes its ordinal, and a TIME is an error.
type TextForm struct{ sql.Expression }

// hasTextForm reports whether values of a type need TextForm to become text.
func hasTextForm(sqlType sql.Type) bool {
	return sqlType != nil && (types.IsTime(sqlType) || sqlType.Type() == sqltypes.Time || hasLabels(sqlType))
}

func hasLabels(sqlType sql.Type) bool { return types.IsEnum(sqlType) || types.IsSet(sqlType) }

// Type implements sql.Expression.
func (t *TextForm) Type(ctx *sql.Context) sql.Type {
	return types.CreateLongText(getCollation(t.Expression.Type(ctx)))
}

// Children implements sql.Expression.
func (t *TextForm) Children() []sql.Expression { return []sql.Expression{t.Expression} }

// WithChildren implements sql.Expression.
func (t *TextForm) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &TextForm{children[0]}, nil
}

// Eval implements sql.Expression.
func (t *TextForm) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := t.Expression.Eval(ctx, row)
	if _, isText := evaluated.(string); err != nil || evaluated == nil || isText {
		return evaluated, err
	}
	sourceType := t.Expression.Type(ctx)
	_, isColumn := t.Expression.(*expression.GetField)
	switch {
	case hasLabels(sourceType):
		text, _, err := types.ConvertToCollatedString(ctx, evaluated, sourceType)
		return text, err
	case types.IsTimespan(sourceType):
		sourceType = value.TimeType{}
	case types.IsTime(sourceType) && !types.IsDateType(sourceType) && !isColumn: // its declared precision is a guess
		return types.ConvertToString(ctx, evaluated, types.LongText, nil)
	}
	text, err := sourceType.SQL(ctx, nil, evaluated)
	return text.ToString(), err
}

// textFunctions names the string functions whose own type does not tell that they read text.
var textFunctions = strings.Fields(`ascii bit_length char_length character_length crc32 find_in_set hex instr lcase left length
	locate lower ltrim ord regexp_instr regexp_like reverse right rtrim strcmp substring trim ucase upper`)

// dateFormatters names the functions that return text but read a date.
var dateFormatters = []string{"date_format", "dayname", "monthname"}

// listTextOperands returns the children that parent takes as text, among others that need no conversion.
func listTextOperands(ctx *sql.Context, parent sql.Expression) []sql.Expression {
	returnsText := func() bool { return types.IsText(parent.Type(ctx)) }
	switch parent := parent.(type) {
	case *expression.Like:
		return parent.Children()
	case *expression.Convert:
		if returnsText() || types.IsJSON(parent.Type(ctx)) && parent.Child.Type(ctx).Type() == sqltypes.Time {
			return parent.Children()
		}
	case *function.NullIf: // an ENUM is compared with a number by its ordinal
		if hasLabels(parent.Type(ctx)) && !types.IsNumber(parent.RightChild.Type(ctx)) || returnsText() {
			return parent.Children()
		}
	case *function.Greatest, *function.Least: // they compare dates as dates
	case *expression.Case, *function.If, *function.IfNull, *function.Coalesce:
		if (returnsText() || hasLabels(parent.Type(ctx))) && findChoiceType(ctx, listResults(parent)) == nil {
			return listResults(parent)
		}
	case sql.FunctionExpression:
		name := strings.ToLower(parent.FunctionName())
		if slices.Contains(textFunctions, name) || returnsText() && !slices.Contains(dateFormatters, name) || types.IsJSON(parent.Type(ctx)) {
			return listResults(parent)
		}
	}
	return nil
}

// listResults returns the children of parent that its result is made of, unlike conditions and sort keys.
func listResults(parent sql.Expression) []sql.Expression {
	switch parent := parent.(type) {
	case *expression.Case:
		results := []sql.Expression{parent.Else}
		for _, branch := range parent.Branches {
			results = append(results, branch.Value)
		}
		return results
	case *function.If:
		return parent.Children()[1:]
	case *aggregation.GroupConcat:
		return parent.OutputExpressions()
	case sql.WindowAdaptableExpression:
		if window := parent.Window(); window != nil {
			keys := window.ToExpressions()
			return slices.DeleteFunc(slices.Clone(parent.Children()), func(child sql.Expression) bool { return containsOperand(keys, child) })
		}
	}
	return parent.Children()
}

// containsOperand is slices.Contains for expressions, of which a row cannot be compared.
func containsOperand(operands []sql.Expression, operand sql.Expression) bool {
	_, isRow := operand.(expression.Tuple)
	return !isRow && slices.Contains(operands, operand)
}

// convertOperands gives the dates, TIMEs, ENUMs and SETs among the children of parent a form that
// go-mysql-server handles there.
func convertOperands(ctx *sql.Context, parent sql.Expression) (sql.Expression, transform.TreeIdentity) {
	switch parent.(type) {
	case expression.Comparer, *expression.Between, expression.Tuple, *expression.Arithmetic, *expression.Like, *expression.Convert,
		*expression.Case, sql.FunctionExpression:
	default:
		return parent, transform.SameTree
	}
	var operands []sql.Expression
	for i, operand := range parent.Children() {
		if operand == nil || !operand.Resolved() || !hasTextForm(operand.Type(ctx)) {
			continue
		}
		if converted := convertOperand(ctx, parent, operand); converted != nil {
			if operands == nil {
				operands = slices.Clone(parent.Children())
			}
			operands[i] = converted
		}
	}
	if operands == nil {
		return parent, transform.SameTree
	}
	converted, _ := parent.WithChildren(ctx, operands...) // fails only on a wrong number of children
	return converted, transform.NewTree
}

// convertOperand returns nil if operand needs no change.
func convertOperand(ctx *sql.Context, parent, operand sql.Expression) sql.Expression {
	if needsNumberForm(ctx, parent, operand.Type(ctx)) {
		return &numberForm{operand}
	}
	switch parent.(type) {
	case expression.Comparer, *expression.Between, expression.Tuple, *function.DateAdd, *function.DateSub, *expression.Arithmetic:
		if _, isSubquery := operand.(*plan.Subquery); isSubquery { // the analyzer finds it by its parent
			return nil
		}
		return promoteTime(ctx, operand)
	}
	if containsOperand(listTextOperands(ctx, parent), operand) {
		return &TextForm{operand}
	}
	return nil
}

func needsNumberForm(ctx *sql.Context, parent sql.Expression, operandType sql.Type) bool {
	_, isCast := parent.(*expression.Convert)
	_, isArithmetic := parent.(*expression.Arithmetic)
	isWrong := isCast && !hasLabels(operandType) || isArithmetic && (types.IsDateType(operandType) || operandType.Type() == sqltypes.Time)
	return isWrong && types.IsNumber(parent.Type(ctx)) && !types.IsYear(parent.Type(ctx))
}

// numberForm is a date or TIME as a number, such as 20240229.
type numberForm struct{ sql.Expression }

var separatorRemover = strings.NewReplacer("-", "", ":", "", " ", "")

func (n *numberForm) Type(*sql.Context) sql.Type { return types.InternalDecimalType }
func (n *numberForm) Children() []sql.Expression { return []sql.Expression{n.Expression} }

func (n *numberForm) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &numberForm{children[0]}, nil
}

func (n *numberForm) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := (&TextForm{n.Expression}).Eval(ctx, row)
	text, _ := evaluated.(string)
	if err != nil || text == "" {
		return nil, err
	}
	return types.InternalDecimalType.ConvertToDecimal(text[:1] + separatorRemover.Replace(text[1:])) // keeps a sign
}

// ConvertAssigned returns assigned in the form in which a column of columnType takes it, or nil if that is its own.
func ConvertAssigned(ctx *sql.Context, assigned sql.Expression, columnType sql.Type) sql.Expression {
	if !types.IsText(columnType) && !hasLabels(columnType) {
		return nil
	}
	if assignedType := assigned.Type(ctx); hasTextForm(assignedType) && !assignedType.Equals(columnType) {
		return &TextForm{assigned}
	}
	return nil
}

// alignDefault returns nil if the expression of a default or generated column needs no conversion to the column's type.
func alignDefault(ctx *sql.Context, declared *sql.ColumnDefaultValue) sql.Expression {
	if declared.IsLiteral() || declared.OutType == nil {
		return nil
	}
	aligned := *declared
	if aligned.Expr = ConvertAssigned(ctx, declared.Expr, declared.OutType); aligned.Expr == nil {
		return nil
	}
	return &aligned
}

// alignAssignment returns nil if assignment needs no change.
func alignAssignment(ctx *sql.Context, assignment *expression.SetField) sql.Expression {
	if _, isVariable := assignment.LeftChild.(*expression.UserVar); isVariable && hasLabels(assignment.RightChild.Type(ctx)) {
		return expression.NewSetField(assignment.LeftChild, &TextForm{assignment.RightChild})
	}
	column, isColumn := assignment.LeftChild.(*expression.GetField)
	if !isColumn {
		return nil
	}
	if converted := ConvertAssigned(ctx, assignment.RightChild, column.Type(ctx)); converted != nil {
		return expression.NewSetField(column, converted)
	}
	// UPDATE counts a row as changed before the column's type removes the spaces.
	if _, isTrimmed := assignment.RightChild.(*function.RightTrim); !isTrimmed &&
		column.Type(ctx).Type() == sqltypes.Char && types.IsTextOnly(assignment.RightChild.Type(ctx)) {
		return expression.NewSetField(column, function.NewRightTrim(ctx, assignment.RightChild))
	}
	return nil
}
