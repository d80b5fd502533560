package binder

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// DeferInsertedColumn returns the syntax of a column that the VALUES of an INSERT name.
func DeferInsertedColumn(name *sqlparser.ColName) sqlparser.Expr {
	return typing.InjectSyntax(&DeferredColumn{placeholder: placeholder{text: sqlparser.String(name)}, Name: name})
}

// deferInsertedColumns makes a DeferredColumn of each column that the VALUES of statement name outside a subquery. The library's builder
// finds no column there.
func deferInsertedColumns(statement sqlparser.Statement) {
	insert, isInsert := statement.(*sqlparser.Insert)
	if !isInsert {
		return
	}
	rows, isValues := insert.Rows.(*sqlparser.AliasedValues)
	if !isValues {
		return
	}
	isColumn := map[*sqlparser.ColName]bool{}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch node := node.(type) {
		case *sqlparser.ColName:
			if node != nil && !strings.HasPrefix(node.Qualifier.Name.String()+node.Name.String(), "@") {
				isColumn[node] = true
			}
		case *sqlparser.Subquery, *sqlparser.ValuesFuncExpr:
			return false, nil
		}
		return true, nil
	}, rows.Values)
	if len(isColumn) == 0 {
		return
	}
	typing.RewriteSyntax(rows.Values, func(node any) any {
		if name, isName := node.(*sqlparser.ColName); isName && isColumn[name] {
			return DeferInsertedColumn(name)
		} else if call, isSubstring := node.(*sqlparser.SubstrExpr); isSubstring && isColumn[call.Name] { // its operand can only be a name
			return typing.NewCallSyntax("substring", DeferInsertedColumn(call.Name), call.From, call.To)
		}
		return node
	})
}
