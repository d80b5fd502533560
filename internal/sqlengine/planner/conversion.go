package planner

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/sqlengine/operator"
	"meshdb/internal/typing"
)

// alignSetColumns corrects the casts that give the sides of a set operation equal types. go-mysql-server casts
// DOUBLE, dates and collated text to plain text, BIGINT UNSIGNED to a signed integer, and DECIMAL to a type
// that compares without the fraction.
func alignSetColumns(ctx *sql.Context, operation *plan.SetOp) (sql.Node, transform.TreeIdentity, error) {
	left, isLeftProjected := operation.Left().(*plan.Project)
	right, isRightProjected := operation.Right().(*plan.Project)
	if !isLeftProjected || !isRightProjected || len(left.Projections) != len(right.Projections) {
		return operation, transform.SameTree, nil
	}
	sides := [2][]sql.Expression{slices.Clone(left.Projections), slices.Clone(right.Projections)}
	for column := range left.Projections {
		operands := [2]sql.Expression{getCastField(sides[0][column]), getCastField(sides[1][column])}
		if operands[0] == nil || operands[1] == nil {
			continue
		}
		leftType, rightType := operands[0].Type(ctx), operands[1].Type(ctx)
		common, current := typing.GetCommonType(leftType, rightType), sides[0][column].Type(ctx)
		isText := types.IsTextOnly(current) && common != nil && (!types.IsTextOnly(common) || typing.IsCollated(common))
		isOverflow := current.Equals(types.Int64) && common != nil && (leftType.Equals(types.Uint64) || rightType.Equals(types.Uint64))
		isDecimal := common != nil && (types.IsDecimal(leftType) || types.IsDecimal(rightType))
		if !isText && !isOverflow && !isDecimal {
			continue
		}
		if typing.IsCollated(common) { // a column's type, not an operand's
			common = types.CreateLongText(common.(sql.StringType).Collation())
		}
		for side, operand := range operands {
			sides[side][column], _ = sides[side][column].WithChildren(ctx, &typing.Conversion{Expression: operand, Target: common})
		}
	}
	aligned, err := operation.WithChildren(ctx, plan.NewProject(ctx, sides[0], left.Child), plan.NewProject(ctx, sides[1], right.Child))
	if err != nil {
		return nil, transform.SameTree, err
	}
	// The sort keys have the types of the left side before its casts.
	columns := aligned.(*plan.SetOp).Left().Schema(ctx)
	aligned, _, err = transform.OneNodeExpressions(ctx, aligned,
		func(ctx *sql.Context, sortKey sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if field, ok := sortKey.(*expression.GetField); ok && columns.IndexOfColName(field.Name()) >= 0 {
				return typing.RetypeField(ctx, field, columns[columns.IndexOfColName(field.Name())].Type), transform.NewTree, nil
			}
			return sortKey, transform.SameTree, nil
		})
	return aligned, transform.NewTree, err
}

// getCastField returns the column in a projection of the form that the plan builder adds, or nil.
func getCastField(projection sql.Expression) sql.Expression {
	alias, ok := projection.(*expression.Alias)
	if !ok {
		return nil
	}
	operand := alias.Child
	if cast, ok := operand.(*expression.Convert); ok {
		operand = cast.Child
	}
	if text, ok := operand.(*typing.TextForm); ok {
		operand = text.Expression
	}
	if field, ok := operand.(*expression.GetField); ok && field.Name() == alias.Name() {
		return field
	}
	return nil
}

// widenSubqueryTests replaces each IN (subquery) on collated text or on different types of number or date that
// has not become a join. go-mysql-server converts the left operand to the subquery's type, so that 1.5 is in (2).
func widenSubqueryTests(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return transform.NodeExprs(ctx, root, func(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if test, ok := original.(*plan.InSubquery); ok {
			if widened := widenSubqueryTest(ctx, test); widened != nil {
				return widened, transform.NewTree, nil
			}
		}
		return original, transform.SameTree, nil
	})
}

// widenSubqueryTest returns nil if test needs no change.
func widenSubqueryTest(ctx *sql.Context, test *plan.InSubquery) sql.Expression {
	leftType, rightType := test.LeftChild.Type(ctx), test.RightChild.Type(ctx)
	common := typing.GetCommonType(leftType, rightType)
	if types.IsTextOnly(common) {
		common = typing.CollateComparison(ctx, expression.NewEquals(test.LeftChild, test.RightChild)).Left().Type(ctx)
	}
	isCollated := common != nil && (typing.IsCollated(common) || typing.IsCollated(leftType) || typing.IsCollated(rightType))
	if common == nil || !isCollated && (leftType.Equals(rightType) || types.IsTextOnly(common)) {
		return nil
	}
	return &widenedSubqueryTest{BinaryExpressionStub: test.BinaryExpressionStub, common: common}
}

// widenedSubqueryTest is IN (subquery) in a common type.
type widenedSubqueryTest struct {
	expression.BinaryExpressionStub
	common sql.Type

	// keys holds those of values, the subquery's last result, which it returns again unless it is correlated.
	values  []any
	keys    map[string]bool
	hasNull bool
}

func (t *widenedSubqueryTest) Type(*sql.Context) sql.Type   { return types.Boolean }
func (t *widenedSubqueryTest) IsNullable(*sql.Context) bool { return true }
func (t *widenedSubqueryTest) String() string {
	return fmt.Sprintf("(%s IN %s)", t.LeftChild, t.RightChild)
}

func (t *widenedSubqueryTest) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &widenedSubqueryTest{
		BinaryExpressionStub: expression.BinaryExpressionStub{LeftChild: children[0], RightChild: children[1]}, common: t.common,
	}, nil
}

func (t *widenedSubqueryTest) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	values, err := t.RightChild.(*plan.Subquery).EvalMultiple(ctx, row)
	if err != nil || len(values) == 0 {
		return false, err
	}
	if len(t.values) != len(values) || &t.values[0] != &values[0] {
		t.values, t.keys, t.hasNull = values, map[string]bool{}, slices.Contains(values, nil)
		for _, value := range values {
			key, err := t.getKey(ctx, value)
			if err != nil {
				return nil, err
			}
			t.keys[key] = true
		}
	}
	value, err := t.LeftChild.Eval(ctx, row)
	if err != nil || value == nil {
		return nil, err
	}
	key, err := t.getKey(ctx, value)
	if err != nil || !t.keys[key] && t.hasNull {
		return nil, err
	}
	return t.keys[key], nil
}

func (t *widenedSubqueryTest) getKey(ctx *sql.Context, value any) (string, error) {
	if types.IsJSON(t.common) {
		key, err := typing.AppendJSONKey(ctx, nil, value)
		return string(key), err
	}
	widened, err := typing.WidenValue(ctx, value, t.common)
	if err != nil {
		return "", err
	}
	key, err := operator.AppendKey(ctx, nil, t.common, widened)
	return string(key), err
}
