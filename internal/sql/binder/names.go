package binder

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// resolveClauses sets the expressions of b. The library's builder has preferred an alias of the select list to a column
// of FROM in every clause, which MySQL does only for a whole key of ORDER BY, and in HAVING outside aggregates.
func (b *block) resolveClauses(original *plan.Project) {
	for i, column := range original.Schema(b.ctx) {
		selected := original.Projections[i]
		if alias, isAlias := selected.(*expression.Alias); isAlias {
			selected = alias.Child
		}
		selected = b.resolveNames(selected, preferColumn) // a subquery can refer to an earlier alias
		b.names, b.selected = append(b.names, column.Name), append(b.selected, selected)
	}
	for i, selected := range b.selected { // a named window can refer to any
		b.selected[i] = b.inlineSelected(b.resolveNames(b.resolveWindows(selected), preferColumn))
	}
	for _, key := range b.resolveKeys(b.groupBy, preferColumn) {
		b.groupKeys = append(b.groupKeys, b.inlineSelected(key))
	}
	for _, condition := range b.having.getOperands(b.placeholder) {
		b.conditions = append(b.conditions, b.resolveNames(condition, b.isGroupKey))
	}
	b.sortKeys = b.resolveKeys(b.orderBy, preferAlias)
}

func preferAlias(sql.Expression) bool  { return false }
func preferColumn(sql.Expression) bool { return true }

func (b *block) isGroupKey(candidate sql.Expression) bool {
	return findEquivalent(b.groupKeys, candidate) >= 0
}

// resolveKeys applies isPreferred to the keys that are a single name.
func (b *block) resolveKeys(list keyList, isPreferred func(column sql.Expression) bool) (keys []sql.Expression) {
	for i, key := range list.getOperands(b.placeholder) {
		position, err := list.findPosition(b.ctx, b.placeholder, i, len(b.selected))
		switch b.recordError(err); {
		case position >= 0:
			key = &selectedColumn{owner: b, index: position}
		case list.forms[i] == formName:
			key = b.resolveNames(key, isPreferred)
		default:
			key = b.resolveNames(b.resolveWindows(key), preferColumn)
		}
		keys = append(keys, key)
	}
	return keys
}

// resolveWindows leaves each windowCall of root with one operand, its operator.WindowCall.
func (b *block) resolveWindows(root sql.Expression) sql.Expression {
	call, ok := root.(*windowCall)
	if !ok {
		return b.mapChildren(root, b.resolveWindows)
	}
	resolved, err := b.resolveWindow(call.window, call.placeholder, 0)
	b.recordError(err)
	resolved.Function = call.getFunction()
	return &windowCall{placeholder: placeholder{call.text, []sql.Expression{&resolved}}}
}

// resolveNames replaces the references of root to the select list, by the input column of the same name if isPreferred
// accepts that.
func (b *block) resolveNames(root sql.Expression, isPreferred func(column sql.Expression) bool) sql.Expression {
	return b.replaceExpressions(root, func(candidate sql.Expression, isOuter func(sql.ColumnId) bool) sql.Expression {
		switch candidate := candidate.(type) {
		case *aggregateCall, *windowCall:
			if isOuter == nil {
				return b.mapChildren(candidate, func(operand sql.Expression) sql.Expression {
					return b.inlineSelected(b.resolveNames(operand, preferColumn))
				})
			}
		case *expression.GetField:
			if candidate.Table() != "" || b.isInputColumn(candidate) || isOuter != nil && !isOuter(candidate.Id()) {
				return nil
			}
			resolved := b.resolveAlias(candidate.Name(), isPreferred)
			if isOuter != nil {
				return b.inlineSelected(resolved)
			}
			return resolved
		}
		return nil
	})
}

// resolveAlias returns nil if the select list has no column called name.
func (b *block) resolveAlias(name string, isPreferred func(column sql.Expression) bool) sql.Expression {
	index := slices.IndexFunc(b.names, func(listed string) bool { return strings.EqualFold(listed, name) })
	if index < 0 {
		return nil
	}
	for _, column := range b.columns {
		if strings.EqualFold(column.field.Name(), name) && isPreferred(column.field) {
			if field, isField := b.selected[index].(*expression.GetField); isField && b.isInputColumn(field) && strings.EqualFold(field.Name(), name) {
				return field // which several tables can have
			}
			return column.field
		}
	}
	return &selectedColumn{owner: b, index: index}
}

func (b *block) inlineSelected(root sql.Expression) sql.Expression {
	return b.replaceExpressions(root, func(candidate sql.Expression, _ func(sql.ColumnId) bool) sql.Expression {
		if reference, ok := candidate.(*selectedColumn); ok {
			return b.selected[reference.index]
		}
		return nil
	})
}

// hideRepeatedAliases leaves to resolveAlias the references of operands to an alias that query repeats, which the library's
// builder refuses. As in MySQL, they mean its first use, unless that is a column and a later use is something else.
func hideRepeatedAliases(query *sqlparser.Select, operands operandList) {
	firstUses, isResolvable := map[string]sqlparser.Expr{}, map[string]bool{}
	for _, selected := range query.SelectExprs {
		if aliased, ok := selected.(*sqlparser.AliasedExpr); ok && !aliased.As.IsEmpty() {
			name := aliased.As.Lowered()
			if first := firstUses[name]; first == nil {
				firstUses[name] = aliased.Expr
			} else if wasResolvable, isKnown := isResolvable[name]; wasResolvable || !isKnown {
				isResolvable[name] = getKeyForm(first) != formName || sqlparser.String(first) == sqlparser.String(aliased.Expr)
			}
		}
	}
	if len(isResolvable) == 0 {
		return
	}
	isHidden := map[*sqlparser.ColName]bool{}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if name, isName := node.(*sqlparser.ColName); isName && name != nil {
			isHidden[name] = name.Qualifier.IsEmpty() && isResolvable[name.Name.Lowered()]
		}
		switch node.(type) {
		case *sqlparser.Subquery, *sqlparser.SubstrExpr, *sqlparser.ValuesFuncExpr: // the last two take only a name
			return false, nil
		}
		return true, nil
	}, sqlparser.Exprs(operands))
	for i, operand := range operands {
		operands[i] = typing.RewriteSyntax(operand, func(node any) any {
			if name, isName := node.(*sqlparser.ColName); isName && isHidden[name] {
				return typing.InjectCall(name.Name.String(), func(*sql.Context, ...sql.Expression) (sql.Expression, error) {
					return expression.NewGetField(0, types.Null, name.Name.String(), true), nil
				})
			}
			return node
		})
	}
}
