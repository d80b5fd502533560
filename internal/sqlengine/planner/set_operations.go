package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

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
		if collatedIndex := slices.IndexFunc([]sql.Type{leftType, rightType}, typing.IsCollated); collatedIndex >= 0 &&
			types.IsNumber(operands[1-collatedIndex].Type(ctx)) {
			common = operands[collatedIndex].Type(ctx)
		}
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
