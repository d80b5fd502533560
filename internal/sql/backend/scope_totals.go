package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
)

// An aggregate over a table of which the node has a part is exact only if each of its results is for chosen owners. This file finds what chooses them.

// fixedField is a column that a query groups by, or requires to equal values that depend on none of its rows.
type fixedField struct {
	field *expression.GetField
	// operands has those values. isConstant is true if they do not depend on an enclosing query either.
	operands   []sql.Expression
	isConstant bool
	// isDerived is true if field is of no stored table, so that its name says nothing.
	isDerived bool
}

// listFixedFields returns those of query, whose root can be an aggregate.
func listFixedFields(ctx *sql.Context, query sql.Node) (fixed []fixedField) {
	tracer, isStoredByID := assignmentTracer{ctx: ctx}, map[sql.TableId]bool{}
	transform.InspectWithOpaque(ctx, query, func(_ *sql.Context, node sql.Node) bool {
		if source, hasID := node.(plan.TableIdNode); hasID && source.Id() != 0 {
			isStoredByID[source.Id()] = isTableScan(node)
		}
		return true
	})
	containsField := func(operands []sql.Expression, mustBeInner bool) bool {
		return slices.ContainsFunc(operands, func(operand sql.Expression) bool {
			return tracer.containsExpression(operand, func(inspected sql.Expression) bool {
				field, isField := inspected.(*expression.GetField)
				if !isField {
					return false
				}
				_, isInner := isStoredByID[field.TableId()]
				return isInner || !mustBeInner
			})
		})
	}
	addField := func(compared sql.Expression, operands []sql.Expression) {
		if alias, isAlias := compared.(*expression.Alias); isAlias {
			compared = alias.Child
		}
		if field, isField := compared.(*expression.GetField); isField && !containsField(operands, true) {
			isStored, isInner := isStoredByID[field.TableId()]
			fixed = append(fixed, fixedField{field, operands, operands != nil && !containsField(operands, false), !isStored && (isInner || operands == nil)})
		}
	}
	for _, grouped := range listGroupingKeys(ctx, query) {
		addField(grouped, nil)
	}
	var addCondition func(sql.Expression)
	addCondition = func(condition sql.Expression) {
		switch condition := condition.(type) {
		case *expression.And:
			addCondition(condition.LeftChild)
			addCondition(condition.RightChild)
		case expression.Equality:
			if condition.RepresentsEquality() {
				addField(condition.Left(), []sql.Expression{condition.Right()})
				addField(condition.Right(), []sql.Expression{condition.Left()})
			}
		case *expression.InTuple:
			addField(condition.Left(), condition.Right().Children())
		case *expression.HashInTuple:
			addField(condition.Left(), condition.Right().Children())
		}
	}
	transform.InspectWithOpaque(ctx, query, func(_ *sql.Context, node sql.Node) bool {
		if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
			if _, isProjection := node.(sql.Projector); !isProjection {
				for _, held := range holder.Expressions() {
					addCondition(held)
				}
			}
		}
		return true
	})
	return fixed
}

// listGroupingKeys returns the GROUP BY or PARTITION BY expressions of node.
func listGroupingKeys(ctx *sql.Context, node sql.Node) (keys []sql.Expression) {
	switch node := node.(type) {
	case *plan.GroupBy:
		return node.GroupByExprs
	case *plan.Window:
		for _, selected := range node.SelectExprs {
			assignmentTracer{ctx: ctx}.containsExpression(selected, func(inspected sql.Expression) bool {
				if function, isWindowed := inspected.(interface{ GetPartitionKeys() []sql.Expression }); isWindowed {
					keys = append(keys, function.GetPartitionKeys()...)
				}
				return false
			})
		}
	}
	return keys
}

// selectsOwner reports whether f can confine the rows of the table of rule to chosen owners: it starts the owner key or a unique key.
func (f fixedField) selectsOwner(held *heldScope, rule *scope.Rule) bool {
	table := rule.Table
	isNamed := func(position int) bool { return strings.EqualFold(f.field.Name(), table.Columns[position].Name) }
	if f.isDerived {
		return !f.isConstant || isNamed(rule.Positions[0]) || table.GetColumn(f.field.Name()) == nil
	} else if isNamed(rule.Positions[0]) {
		return rule.Kind != scope.KindRoot || !slices.ContainsFunc(f.operands, func(operand sql.Expression) bool { return isOutsideLiteral(held, operand) })
	}
	return isNamed(table.Primary.Positions[0]) || slices.ContainsFunc(table.Indexes, func(index *schema.Index) bool { return index.Unique && isNamed(index.Positions[0]) })
}

// isOutsideLiteral reports whether operand is a literal value of the root's column that the scope lacks.
func isOutsideLiteral(held *heldScope, operand sql.Expression) bool {
	literal, isLiteral := operand.(*expression.Literal)
	if !isLiteral {
		return false
	}
	encoded, err := held.Root.Table.Columns[held.Root.Positions[0]].Type.Encode(literal.Value())
	if err != nil {
		return false
	}
	for component := range held.EncodeValues([]value.Value{encoded}) {
		return !held.values[component]
	}
	return false
}

// findOrderedLimit returns the first LIMIT below the root of query whose rows are sorted or come from an index in descending order, or else nil.
func findOrderedLimit(ctx *sql.Context, query sql.Node) sql.Node {
	switch query.(type) {
	case *plan.TopN:
		return query
	case *plan.Limit:
		isOrdered := false
		transform.Inspect(query, func(node sql.Node) bool {
			switch node := node.(type) {
			case *plan.Sort, *plan.TopN:
				isOrdered = true
			case *plan.IndexedTableAccess:
				if node.IsStatic() {
					lookup, _, _ := node.GetLookup(ctx, nil) // a static lookup cannot fail
					isOrdered = isOrdered || lookup.IsReverse
				}
			}
			return !isOrdered
		})
		if isOrdered {
			return query
		}
	}
	if children := query.Children(); len(children) == 1 {
		return findOrderedLimit(ctx, children[0])
	}
	return nil
}

// usesColumn reports whether root or a subquery computes with a column that has name. A projection that only passes it on does not.
func usesColumn(ctx *sql.Context, root sql.Node, name string) (isUsed bool) {
	isNamed := func(operand sql.Expression) bool {
		field, isField := operand.(*expression.GetField)
		return isField && strings.EqualFold(field.Name(), name)
	}
	transform.InspectWithOpaque(ctx, root, func(_ *sql.Context, node sql.Node) bool {
		if holder, hasExpressions := node.(sql.Expressioner); hasExpressions {
			_, isProjection := node.(*plan.Project)
			isUsed = isUsed || slices.ContainsFunc(holder.Expressions(), func(held sql.Expression) bool {
				return (!isProjection || !isNamed(held)) && assignmentTracer{ctx: ctx}.operandContains(held, isNamed)
			})
		}
		return !isUsed
	})
	return isUsed
}
