package planner

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/sqlengine/operator"
	"meshdb/internal/typing"
)

// widenSubqueryTests replaces each IN (subquery) that has not become a join, unless it compares single values of
// one type by their bytes. go-mysql-server converts the left operand to the subquery's type, so that 1.5 is in (2),
// and takes a NULL in a row for a value.
func widenSubqueryTests(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return transform.NodeExprs(ctx, root, func(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if test, ok := original.(*plan.InSubquery); ok {
			if commonTypes, isConverted := listCommonTypes(ctx, test); isConverted || len(commonTypes) > 1 {
				return newWidenedSubqueryTest(test, commonTypes), transform.NewTree, nil
			}
		}
		return original, transform.SameTree, nil
	})
}

// alignSubqueryTest returns nil unless test would be wrong even as a join's equality.
func alignSubqueryTest(ctx *sql.Context, test *plan.InSubquery) sql.Expression {
	leftType, rightType := test.LeftChild.Type(ctx), test.RightChild.Type(ctx)
	commonTypes, isConverted := listCommonTypes(ctx, test)
	if isConverted && (len(commonTypes) > 1 || typing.ComparesAsJSON(leftType, rightType) || typing.LosesDigits(leftType, rightType)) {
		return newWidenedSubqueryTest(test, commonTypes)
	}
	return nil
}

// allowWidenedRows corrects the check of column counts, which allows a row only in go-mysql-server's own operators.
func allowWidenedRows(validate analyzer.RuleFunc) analyzer.RuleFunc {
	return validateAfterRewrite(validate, func(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if test, ok := candidate.(*widenedSubqueryTest); ok {
			return plan.NewInSubquery(ctx, test.LeftChild, test.RightChild), transform.NewTree, nil
		}
		return candidate, transform.SameTree, nil
	})
}

// listCommonTypes returns the type in which each column of test is compared, and whether go-mysql-server compares
// any in another way. It returns nil if the column counts differ, which the analyzer reports.
func listCommonTypes(ctx *sql.Context, test *plan.InSubquery) (commonTypes []sql.Type, isConverted bool) {
	operands, isRow := test.LeftChild.(expression.Tuple)
	rightTypes, isRightRow := test.RightChild.Type(ctx).(types.TupleType)
	if !isRow {
		operands = expression.Tuple{test.LeftChild}
	}
	if !isRightRow {
		rightTypes = types.TupleType{test.RightChild.Type(ctx)}
	}
	if len(operands) != len(rightTypes) {
		return nil, false
	}
	for i, operand := range operands {
		leftType, rightType := operand.Type(ctx), rightTypes[i]
		common := typing.GetCommonType(leftType, rightType)
		switch {
		case typing.ComparesAsJSON(leftType, rightType):
			common, isConverted = types.JSON, true
		case types.IsNullType(rightType):
			common = leftType
		case common == nil:
			common = rightType.Promote()
		case types.IsTextOnly(common):
			column := expression.NewGetField(0, rightType, "", true)
			common = typing.CollateComparison(ctx, expression.NewEquals(operand, column)).Left().Type(ctx).Promote()
			isConverted = isConverted || slices.ContainsFunc([]sql.Type{common, leftType, rightType}, typing.IsCollated)
		default:
			isConverted = isConverted || !leftType.Equals(rightType)
		}
		commonTypes = append(commonTypes, common)
	}
	return commonTypes, isConverted
}

// widenedSubqueryTest is IN (subquery) in commonTypes.
type widenedSubqueryTest struct {
	expression.BinaryExpressionStub
	commonTypes []sql.Type

	// values is the subquery's last result, which it returns again unless it is correlated. The other fields
	// hold the keys of its rows without a NULL, of those with one, and of all.
	values           []any
	completeRows     map[string]bool
	partialRows, all []rowKeys
}

// rowKeys holds the key of each value of a row, or "" for NULL.
type rowKeys []string

func (k rowKeys) hasNull() bool { return slices.Contains(k, "") }

func (k rowKeys) canEqual(other rowKeys) bool {
	return slices.EqualFunc(k, other, func(left, right string) bool { return left == right || left == "" || right == "" })
}

func newWidenedSubqueryTest(test *plan.InSubquery, commonTypes []sql.Type) sql.Expression {
	return &widenedSubqueryTest{BinaryExpressionStub: test.BinaryExpressionStub, commonTypes: commonTypes}
}

func (t *widenedSubqueryTest) Type(*sql.Context) sql.Type   { return types.Boolean }
func (t *widenedSubqueryTest) IsNullable(*sql.Context) bool { return true }
func (t *widenedSubqueryTest) String() string {
	return fmt.Sprintf("(%s IN %s)", t.LeftChild, t.RightChild)
}

func (t *widenedSubqueryTest) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newWidenedSubqueryTest(plan.NewInSubquery(ctx, children[0], children[1]), t.commonTypes), nil
}

func (t *widenedSubqueryTest) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	values, err := t.RightChild.(*plan.Subquery).EvalMultiple(ctx, row)
	if err != nil || len(values) == 0 {
		return false, err
	}
	if len(t.values) != len(values) || &t.values[0] != &values[0] {
		if err := t.indexValues(ctx, values); err != nil {
			return nil, err
		}
	}
	value, err := t.LeftChild.Eval(ctx, row)
	if err != nil {
		return nil, err
	}
	keys, err := t.encodeKeys(ctx, value)
	if err != nil {
		return nil, err
	}
	candidates := t.partialRows
	if keys.hasNull() {
		candidates = t.all
	} else if t.completeRows[strings.Join(keys, "")] {
		return true, nil
	}
	if slices.ContainsFunc(candidates, keys.canEqual) {
		return nil, nil
	}
	return false, nil
}

func (t *widenedSubqueryTest) indexValues(ctx *sql.Context, values []any) error {
	t.values, t.completeRows, t.partialRows, t.all = nil, map[string]bool{}, nil, nil
	for _, value := range values {
		keys, err := t.encodeKeys(ctx, value)
		if err != nil {
			return err
		}
		if t.all = append(t.all, keys); keys.hasNull() {
			t.partialRows = append(t.partialRows, keys)
		} else {
			t.completeRows[strings.Join(keys, "")] = true
		}
	}
	t.values = values
	return nil
}

// encodeKeys takes a single value, or a row of them.
func (t *widenedSubqueryTest) encodeKeys(ctx *sql.Context, operand any) (rowKeys, error) {
	keys, values := make(rowKeys, len(t.commonTypes)), []any{operand}
	if len(keys) > 1 {
		values = operand.([]any)
	}
	for i, value := range values {
		if value == nil {
			continue
		}
		var key []byte
		var err error
		if types.IsJSON(t.commonTypes[i]) {
			key, err = typing.AppendJSONKey(ctx, nil, value)
		} else if value, err = typing.WidenValue(ctx, value, t.commonTypes[i]); err == nil {
			key, err = operator.AppendKey(ctx, nil, t.commonTypes[i], value)
		}
		if err != nil {
			return nil, err
		}
		keys[i] = string(key)
	}
	return keys, nil
}
