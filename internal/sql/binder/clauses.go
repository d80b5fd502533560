package binder

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/syntax"
)

// placeholder holds the bound operands of an expression that BuildBlocks replaces.
type placeholder struct {
	text     string
	operands []sql.Expression
}

var errMisplacedAggregate = mysql.NewSQLError(mysql.ERInvalidGroupFuncUse, "",
	"Invalid use of group function: an aggregate or window function is not allowed in this clause")

func (p placeholder) String() string                        { return p.text }
func (p placeholder) Children() []sql.Expression            { return p.operands }
func (placeholder) Resolved() bool                          { return true }
func (placeholder) IsNullable(*sql.Context) bool            { return true }
func (placeholder) Eval(*sql.Context, sql.Row) (any, error) { return nil, errMisplacedAggregate }

// operandList collects the syntax of a placeholder's operands.
type operandList []sqlparser.Expr

// span is a range of a placeholder's operands.
type span struct{ start, end int }

func (s span) getOperands(p placeholder) []sql.Expression { return p.operands[s.start:s.end:s.end] }

func (l *operandList) addOperands(operands ...sqlparser.Expr) span {
	*l = append(*l, operands...)
	return span{len(*l) - len(operands), len(*l)}
}

// keyForm is how a key of GROUP BY or ORDER BY is written.
type keyForm int

const (
	formExpression keyForm = iota
	formName
	formPosition
)

// keyList is the keys of a GROUP BY or ORDER BY.
type keyList struct {
	span
	forms  []keyForm
	orders []sql.SortOrder
}

func (l *operandList) addKeys(keys sqlparser.OrderBy) keyList {
	added := keyList{span: span{len(*l), len(*l) + len(keys)}}
	for _, key := range keys {
		order := sql.Ascending
		if key.Direction == sqlparser.DescScr {
			order = sql.Descending
		}
		l.addOperands(key.Expr)
		added.forms, added.orders = append(added.forms, getKeyForm(key.Expr)), append(added.orders, order)
	}
	return added
}

func getKeyForm(key sqlparser.Expr) keyForm {
	switch key := key.(type) {
	case *sqlparser.ParenExpr:
		return getKeyForm(key.Expr)
	case *sqlparser.ColName:
		return formName
	case *sqlparser.SQLVal:
		if key.Type == sqlparser.IntVal && key.Val[0] != '-' {
			return formPosition
		}
	}
	return formExpression
}

// findPosition returns the index in a list of columnCount columns that the key at keyIndex stands for, or -1.
func (k keyList) findPosition(ctx *sql.Context, p placeholder, keyIndex, columnCount int) (int, error) {
	key := k.getOperands(p)[keyIndex]
	if k.forms[keyIndex] != formPosition || !typing.IsLiteral(key) || !types.IsInteger(key.Type(ctx)) {
		return -1, nil
	}
	position, err := strconv.Atoi(key.String())
	if err != nil || position < 1 || position > columnCount {
		return -1, sql.ErrColumnNotFound.New(key.String())
	}
	return position - 1, nil
}

func (k keyList) toConditions(keys []sql.Expression) (conditions sql.SortConditions) {
	for i, key := range keys {
		conditions = append(conditions, sql.SortCondition{Expr: key, Order: k.orders[i]})
	}
	return conditions
}

// clauses holds the clauses of one SELECT that follow WHERE. It is bound as the key of DISTINCT ON, where a name is
// looked up in the select list, then in FROM, then in the enclosing queries.
type clauses struct {
	placeholder
	groupBy, orderBy      keyList
	having                span
	windows               []windowClause
	isDistinct, hasRollup bool
}

func (clauses) Type(*sql.Context) sql.Type { return types.Null }

func (c clauses) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	c.operands = children
	return &c, nil
}

// needsBlock is false for the queries that the library's builder gets right: those without a hidden call or subquery
// in the select list, that sort only by columns of their tables.
func needsBlock(query *sqlparser.Select) (isNeeded bool) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch node.(type) {
		case *sqlparser.Subquery, sqlparser.InjectedExpr, *sqlparser.SubstrExpr: // Walk can skip the operands of the last
			isNeeded = true
		}
		return !isNeeded, nil
	}, query.SelectExprs)
	return isNeeded || len(query.GroupBy) > 0 || query.Having != nil || slices.ContainsFunc(query.OrderBy, func(key *sqlparser.Order) bool {
		column, isColumn := key.Expr.(*sqlparser.ColName)
		return !isColumn || slices.ContainsFunc(query.SelectExprs, func(selected sqlparser.SelectExpr) bool {
			aliased, ok := selected.(*sqlparser.AliasedExpr)
			return ok && aliased.As.Equal(column.Name)
		})
	})
}

func hideClauses(query *sqlparser.Select) {
	if len(query.QueryOpts.DistinctOn) > 0 {
		return
	}
	nameOuterColumns(query)
	var operands operandList
	var groupKeys sqlparser.OrderBy
	hidden := clauses{isDistinct: query.QueryOpts.Distinct}
	for _, key := range query.GroupBy {
		if marker, _ := syntax.CutMarker(key); marker == syntax.RollupMarker {
			hidden.hasRollup = true
		} else {
			groupKeys = append(groupKeys, &sqlparser.Order{Expr: key})
		}
	}
	hidden.groupBy, hidden.orderBy = operands.addKeys(groupKeys), operands.addKeys(query.OrderBy)
	if query.Having != nil {
		hidden.having = operands.addOperands(query.Having.Expr)
	}
	for _, window := range query.Window {
		hidden.windows = append(hidden.windows, operands.addWindow(window))
	}
	hideRepeatedAliases(query, operands)
	if query.Where == nil { // or the builder could drop the projection of a derived table
		query.Where = sqlparser.NewWhere(sqlparser.WhereStr, sqlparser.BoolVal(true))
	}
	query.GroupBy, query.Having, query.OrderBy, query.Window = nil, nil, nil, nil
	query.QueryOpts.Distinct, query.QueryOpts.DistinctOn = true, sqlparser.Exprs{typing.InjectCall("clauses", hidden.WithChildren, operands...)}
}

// nameOuterColumns gives an alias to each selected column of an enclosing query. A name in the hidden clauses that finds
// it can then be told from a qualified reference, and resolved to a column of FROM instead.
func nameOuterColumns(query *sqlparser.Select) {
	isOwn := map[string]bool{"": true}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		table, isTable := node.(*sqlparser.AliasedTableExpr)
		if isTable {
			name, _ := table.Expr.(sqlparser.TableName)
			isOwn[strings.ToLower(cmp.Or(table.As.String(), name.Name.String()))] = true
		}
		_, isSubquery := node.(*sqlparser.Subquery)
		return !isTable && !isSubquery, nil
	}, query.From)
	for _, selected := range query.SelectExprs {
		if aliased, ok := selected.(*sqlparser.AliasedExpr); ok && aliased.As.IsEmpty() {
			if column, isColumn := aliased.Expr.(*sqlparser.ColName); isColumn && !isOwn[strings.ToLower(column.Qualifier.Name.String())] {
				aliased.As = column.Name
			}
		}
	}
}

// findClauses returns the clauses and the filtered FROM of the query whose select list is node, or nil.
func findClauses(node sql.Node) (hidden *clauses, input sql.Node) {
	project, isProject := node.(*plan.Project)
	if !isProject {
		return nil, nil
	}
	distinct, isDistinct := project.Child.(*plan.Distinct)
	if !isDistinct || len(distinct.DistinctOn()) != 1 {
		return nil, nil
	}
	hidden, _ = distinct.DistinctOn()[0].(*clauses)
	input = distinct.Child
	if aliases, ok := input.(*plan.Project); ok {
		input = aliases.Child
	}
	if filter, ok := input.(*plan.Filter); ok && typing.IsLiteral(filter.Expression) && filter.Expression.(*expression.Literal).Value() == true {
		input = filter.Child
	}
	return hidden, input
}
