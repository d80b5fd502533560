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

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/operator"
)

// widenSubqueryTests replaces each IN (subquery) that has not become a join. go-mysql-server converts the left operand
// to the subquery's type, so that 1.5 is in (2), and takes a NULL in a row for a value.
func widenSubqueryTests(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return transform.NodeExprs(ctx, root, func(ctx *sql.Context, original sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if test, ok := original.(*plan.InSubquery); ok && listComparedTypes(ctx, test) != nil {
			return &widenedSubqueryTest{BinaryExpressionStub: test.BinaryExpressionStub}, transform.NewTree, nil
		}
		return original, transform.SameTree, nil
	})
}

// alignSubqueryTest returns nil unless test would be wrong even as a join's equality. scales is the result of findSubqueryScales.
func alignSubqueryTest(ctx *sql.Context, test *plan.InSubquery, scales map[int][2]int) sql.Expression {
	if len(scales) > 0 {
		return &widenedSubqueryTest{BinaryExpressionStub: test.BinaryExpressionStub, scales: scales}
	}
	pairs := listComparedTypes(ctx, test)
	_, isTuple := test.LeftChild.(expression.Tuple)
	if subquery := getTestedSubquery(test); len(pairs) == 1 && typing.IsCollated(typing.GetCollatedType(ctx, test.LeftChild)) &&
		subquery != nil && typing.SelectsLiteral(ctx, subquery.Query, 0) { // a join would not let the literal take the operand's collation
		return &widenedSubqueryTest{BinaryExpressionStub: test.BinaryExpressionStub}
	}
	for _, pair := range pairs {
		if !typing.ComparesExactly(pair[0], pair[1]) || len(pairs) > 1 && (!isTuple || !pair[0].Equals(pair[1]) || typing.IsCollated(pair[0])) {
			return &widenedSubqueryTest{BinaryExpressionStub: test.BinaryExpressionStub}
		}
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

// listComparedTypes returns the left and right type of each column of test. It returns nil if the column counts
// differ, which the analyzer reports.
func listComparedTypes(ctx *sql.Context, test sql.Expression) (pairs [][2]sql.Type) {
	left, right := test.Children()[0].Type(ctx), test.Children()[1].Type(ctx)
	if types.NumColumns(left) != types.NumColumns(right) {
		return nil
	} else if !types.IsTuple(left) {
		return [][2]sql.Type{{left, right}}
	}
	for i, leftColumn := range left.(types.TupleType) {
		pairs = append(pairs, [2]sql.Type{leftColumn, right.(types.TupleType)[i]})
	}
	return pairs
}

// widenedSubqueryTest is IN (subquery), in the types in which MySQL compares its columns.
type widenedSubqueryTest struct {
	expression.BinaryExpressionStub
	// operands are the converted left columns, and elements convert those of a row of the subquery.
	operands, elements []sql.Expression
	// hasRowSubquery is true if LeftChild is a subquery of several columns. operands then read its row.
	hasRowSubquery bool
	scales         map[int][2]int // of findSubqueryScales

	// values is the subquery's last result, which it returns again unless it is correlated. The other fields
	// hold the keys of its rows without a NULL, of those with one, and of all.
	values           []any
	completeRows     map[string]bool
	partialRows, all []rowKeys
	keyCharge        operator.CacheCharge
}

// rowKeys holds the key of each value of a row, or "" for NULL.
type rowKeys []string

func (k rowKeys) hasNull() bool { return slices.Contains(k, "") }

// estimateBytes includes the entries of k in a list and a map.
func (k rowKeys) estimateBytes() int {
	const overheadBytes = 64
	byteCount := overheadBytes
	for _, key := range k {
		byteCount += len(key)
	}
	return byteCount
}

func (k rowKeys) canEqual(other rowKeys) bool {
	return slices.EqualFunc(k, other, func(left, right string) bool { return left == right || left == "" || right == "" })
}

func (t *widenedSubqueryTest) coerceColumns(ctx *sql.Context) {
	pairs, operands := listComparedTypes(ctx, t), expression.Tuple{t.LeftChild}
	if len(pairs) > 1 {
		if operands, _ = t.LeftChild.(expression.Tuple); operands == nil {
			t.hasRowSubquery = true
			for i, pair := range pairs {
				operands = append(operands, expression.NewGetField(i, pair[0], "", true))
			}
		}
	}
	for i := range pairs {
		operand, element := typing.CoerceSubqueryColumn(ctx, operands[i], t.RightChild.(*plan.Subquery), i)
		if scales, isScaled := t.scales[i]; isScaled {
			operand, element = typing.RoundToScale(operand, scales[0]), typing.RoundToScale(element, scales[1])
		}
		t.operands, t.elements = append(t.operands, operand), append(t.elements, element)
	}
}

func (t *widenedSubqueryTest) Type(*sql.Context) sql.Type   { return types.Boolean }
func (t *widenedSubqueryTest) IsNullable(*sql.Context) bool { return true }
func (t *widenedSubqueryTest) String() string {
	return fmt.Sprintf("(%s IN %s)", t.LeftChild, t.RightChild)
}

func (t *widenedSubqueryTest) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &widenedSubqueryTest{BinaryExpressionStub: expression.BinaryExpressionStub{LeftChild: children[0], RightChild: children[1]}, scales: t.scales}, nil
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
	if t.hasRowSubquery {
		selected, err := t.LeftChild.Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		columns, _ := selected.([]any) // without a row, each column is NULL
		row = make(sql.Row, len(t.operands))
		copy(row, columns)
	}
	keys, err := encodeKeys(ctx, t.operands, row)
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
	if t.operands == nil {
		t.coerceColumns(ctx)
	}
	t.values, t.completeRows, t.partialRows, t.all = nil, map[string]bool{}, nil, nil
	t.keyCharge.Clear(ctx)
	for _, value := range values {
		row := sql.Row{value}
		if len(t.elements) > 1 {
			row = value.([]any)
		}
		keys, err := encodeKeys(ctx, t.elements, row)
		if err == nil {
			err = t.keyCharge.AddBytes(ctx, keys.estimateBytes())
		}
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

func encodeKeys(ctx *sql.Context, columns []sql.Expression, row sql.Row) (rowKeys, error) {
	keys := make(rowKeys, len(columns))
	for i, column := range columns {
		var key []byte
		value, err := column.Eval(ctx, row)
		if err == nil && value != nil {
			key, err = operator.AppendKey(ctx, nil, column.Type(ctx), value)
		}
		if err != nil {
			return nil, err
		}
		keys[i] = string(key)
	}
	return keys, nil
}

// validateAfterRewrite accepts a plan that passes validate as it is, or in a copy with rewritten expressions.
func validateAfterRewrite(validate analyzer.RuleFunc, rewrite transform.ExprFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if _, _, err := validate(ctx, a, root, scope, selector, flags); err == nil {
			return root, transform.SameTree, nil
		}
		marked, _, err := transform.NodeExprsWithOpaque(ctx, root, rewrite)
		if err == nil {
			_, _, err = validate(ctx, a, marked, scope, selector, flags)
		}
		return root, transform.SameTree, err
	}
}
