// Package typing applies MySQL's rules for comparing, converting and computing values to go-mysql-server's expressions.
// That library converts a value without its type, in another way in each operator. Here every operand passes through
// one Conversion, which knows both types (class.go, conversion.go).
//
// Invariant: Align depends on nothing but its expression, so a condition has the same result in a query, a
// CHECK and a generated column, unless the query is refused (CheckCollations, ErrPartialDate).
package typing

import (
	"cmp"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Align rewrites one node of an expression, whose children are aligned already. It leaves its own result unchanged.
func Align(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if repeatsRandomOperand(ctx, original) {
		aligned, err := newSingleEvaluation(ctx, original)
		return aligned, transform.NewTree, err
	}
	return alignNode(ctx, original)
}

func alignNode(ctx *sql.Context, original sql.Expression) (aligned sql.Expression, _ transform.TreeIdentity, err error) {
	switch original := original.(type) {
	case *correctedCall, *boundedDocument, *jsonTypeName, *seededRandom:
	case *variableValue:
		aligned = cmp.Or(ConvertForUserVariable(ctx, original.Expression), original.Expression)
	case *protectedLiteral:
		aligned = original.Expression
	case *expression.And, *expression.Or, *expression.Xor, *expression.Not, *expression.IsTrue:
		aligned = convertChildren(ctx, original, func(_ int, operand sql.Expression) sql.Expression { return AlignCondition(ctx, operand) })
	case *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual, *expression.GreaterThan, *expression.GreaterThanOrEqual:
		aligned = alignComparison(ctx, original.(expression.Comparer))
	case *expression.NullSafeEquals:
		aligned = expandNullSafeEquals(ctx, original.Left(), original.Right())
	case *expression.Between:
		aligned = alignRange(ctx, original)
	case *expression.InTuple:
		aligned = alignList(ctx, original)
	case *expression.Like:
		if aligned, err = alignEscape(ctx, original); aligned != nil {
			return cmp.Or(alignPatternMatch(ctx, aligned.(*expression.Like)), aligned), transform.NewTree, nil
		} else if err == nil {
			aligned = alignPatternMatch(ctx, original)
		}
	case *function.StrCmp:
		aligned = expandStringComparison(ctx, CoerceToText(ctx, original.LeftChild), CoerceToText(ctx, original.RightChild))
	case *function.Quote: // it does not report its name
		aligned = &quotation{function.NewQuote(ctx, CoerceToText(ctx, original.Child)).(*function.Quote)}
	case *expression.EnumToString: // its operand need no longer be an ENUM
		aligned = CoerceToText(ctx, original.Enum)
	case *function.Field:
		aligned = expandField(ctx, original.Children())
	case *expression.Case, *function.Coalesce, *function.IfNull, *function.If, *function.NullIf:
		aligned = newChoice(ctx, original)
	case *expression.Arithmetic:
		if aligned, err = alignIntervalArithmetic(ctx, original, original.Op == sqlparser.MinusStr); aligned == nil && err == nil {
			aligned = newArithmetic(ctx, original)
		}
	case *expression.Div, *expression.IntDiv, *expression.Mod, *expression.UnaryMinus, *expression.BitOp:
		aligned = newArithmetic(ctx, original)
	case *function.DateAdd:
		aligned, err = alignIntervalArithmetic(ctx, original, false)
	case *function.DateSub:
		aligned, err = alignIntervalArithmetic(ctx, original, true)
	case *sql.ColumnDefaultValue:
		aligned = alignDefault(ctx, original)
	case *expression.SetField:
		aligned = alignAssignment(ctx, original)
	case *json.JSONArray, json.JSONObject, json.JSONArrayAppend, json.JSONArrayInsert, json.JSONInsert, json.JSONReplace, *json.JSONSet,
		json.JSONRemove, *json.JSONQuote:
		aligned = newBoundedDocument(ctx, original)
	case *json.JsonValue:
		if _, isSearched := original.JSON.(*searchedOperand); !isSearched {
			aligned = &json.JsonValue{JSON: &searchedOperand{original.JSON}, Path: original.Path, Typ: types.JSON}
			if !types.IsJSON(original.Typ) {
				aligned = &jsonScalar{aligned, original.Typ}
			}
		}
	case *json.JsonLength, *json.JSONKeys, *json.JSONContains, json.JSONContainsPath, *json.JSONContainsPath:
		aligned = alignSearchedOperand(ctx, original)
	case json.JSONType, *json.JSONType:
		aligned = &jsonTypeName{cmp.Or(parseTextOperands(ctx, original), original).(sql.FunctionExpression)}
	case *expression.Convert:
		if types.IsJSON(original.Type(ctx)) {
			aligned = parseTextOperands(ctx, original)
		}
	case sql.FunctionExpression:
		aligned = alignCall(ctx, original)
	}
	if aligned == nil {
		return original, transform.SameTree, err
	}
	return aligned, transform.NewTree, err
}

// AlignSortKey returns an expression whose type sorts the values of key as MySQL does, or nil if key's own does.
func AlignSortKey(ctx *sql.Context, key sql.Expression) sql.Expression {
	if types.IsJSON(key.Type(ctx)) {
		return &jsonSortKey{key}
	}
	if needsCollating(ctx, key) {
		collation, _ := deriveCollation(ctx, key)
		return collateOperand(ctx, key, collation)
	}
	return nil
}

// IsStateless reports whether candidate is one of this package's expressions that depend only on their children.
func IsStateless(candidate sql.Expression) bool {
	switch candidate.(type) {
	case *Conversion, *CoercibleText, *connectionText, *quotation, *OpaqueCondition, *comparedTime, *assignedDate, *assignedText, *refusedDocument, *assignedFloat, *assignedLabels, *assignedInteger, *searchedOperand, *unroundedValue, *protectedLiteral, *arithmetic, *assignedJSONNumber, *assignedJSONTime, *binaryJSONValue, *cast, *characterSetConversion, *choice, *dateShift,
		*correctedCall, *JSONParser, *mutatedOperand, *cancellableMatch, *scaledText, *scaledOrder, *StoredExpression, *yearCast, *Variable, *expression.ProcedureParam: // the last is the child of a Variable
		return true
	default:
		return false
	}
}

// IsIdentical is == for nodes and expressions, a few of which are slices or structs that == panics on.
func IsIdentical(left, right any) bool {
	if kind := reflect.ValueOf(left).Kind(); kind == reflect.Slice || kind == reflect.Struct {
		return reflect.DeepEqual(left, right)
	}
	return left == right
}
