package binder

import (
	"cmp"
	"reflect"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/typing"
)

// procedureVariables corrects how go-mysql-server's interpreter substitutes the variables of a procedure. It replaces
// t.id too if id is a variable, visits only a few clauses and operators, and makes text of a DECIMAL or a date.
type procedureVariables struct {
	// casts has the type of each variable by its lowercase name, or nil if its value needs no cast.
	casts map[string]*sqlparser.ConvertType
	// holders has the parentheses that have been put around each reference. The interpreter changes them in place.
	holders map[*sqlparser.ColName]*sqlparser.ParenExpr
}

func exposeVariables(procedure *sqlparser.ProcedureSpec) {
	v := procedureVariables{map[string]*sqlparser.ConvertType{}, map[*sqlparser.ColName]*sqlparser.ParenExpr{}}
	for _, parameter := range procedure.Params {
		v.declareVariable(parameter.Name, parameter.Type)
	}
	typing.RewriteSyntax(procedure.Body, func(node any) any {
		if declared, ok := node.(*sqlparser.DeclareVariables); ok {
			for _, name := range declared.Names {
				v.declareVariable(name.String(), declared.VarType)
			}
		}
		for _, visited := range listVisitedExpressions(node) {
			v.exposeReferences(node, visited)
		}
		return node
	})
}

func (v procedureVariables) declareVariable(name string, declared sqlparser.ColumnType) {
	var cast *sqlparser.ConvertType
	targets := map[string]string{"decimal": "decimal", "numeric": "decimal", "date": "date", "datetime": "datetime", "timestamp": "datetime", "time": "time"}
	if target := targets[strings.ToLower(declared.Type)]; target != "" {
		cast = &sqlparser.ConvertType{Type: target, Length: declared.Length, Scale: declared.Scale}
	}
	if earlier, isDeclared := v.casts[strings.ToLower(name)]; isDeclared && !reflect.DeepEqual(earlier, cast) { // in another block
		cast = nil
	}
	v.casts[strings.ToLower(name)] = cast
}

// listVisitedExpressions returns, for each query that node runs, an expression that the interpreter visits before that.
func listVisitedExpressions(node any) (visited []*sqlparser.Expr) {
	getCondition := func(where **sqlparser.Where) []*sqlparser.Expr {
		*where = cmp.Or(*where, sqlparser.NewWhere(sqlparser.WhereStr, sqlparser.BoolVal(true)))
		return []*sqlparser.Expr{&(*where).Expr}
	}
	switch node := node.(type) {
	case *sqlparser.Select:
		return getCondition(&node.Where)
	case *sqlparser.Update:
		return getCondition(&node.Where)
	case *sqlparser.Delete:
		return getCondition(&node.Where)
	case *sqlparser.Insert:
		if values, ok := node.Rows.(*sqlparser.AliasedValues); ok {
			for _, row := range values.Values {
				for i := range row {
					if _, isDefault := row[i].(*sqlparser.Default); !isDefault {
						return []*sqlparser.Expr{&row[i]}
					}
				}
			}
		}
		return listVisitedExpressions(node.Rows)
	case *sqlparser.SetVarExpr:
		return []*sqlparser.Expr{&node.Expr}
	case *sqlparser.While:
		return []*sqlparser.Expr{&node.Condition}
	case *sqlparser.Repeat:
		return []*sqlparser.Expr{&node.Condition}
	case *sqlparser.IfStatement:
		for i := range node.Conditions {
			visited = append(visited, &node.Conditions[i].Expr)
		}
	case *sqlparser.CaseStatement:
		for i := range node.Cases {
			visited = append(visited, &node.Cases[i].Case)
		}
	}
	return visited
}

// exposeReferences adds the variables of a statement to visited, as the arguments of a function that ignores them.
func (v procedureVariables) exposeReferences(statement any, visited *sqlparser.Expr) {
	exposed := &sqlparser.FuncExpr{Name: sqlparser.NewColIdent("icu_version")}
	rewrite := func(node any) any {
		column, isColumn := node.(*sqlparser.ColName)
		if !isColumn {
			return v.restoreName(node)
		}
		cast, isDeclared := v.casts[column.Name.Lowered()]
		holder, isHeld := v.holders[column]
		if isDeclared && !isHeld {
			holder = &sqlparser.ParenExpr{Expr: column}
			if v.holders[column], node = holder, holder; !column.Qualifier.IsEmpty() {
				node = typing.HideSyntax(holder)
			} else if cast != nil {
				node = &sqlparser.ConvertExpr{Name: "cast", Expr: holder, Type: cast}
			}
		}
		if isDeclared && column.Qualifier.IsEmpty() {
			exposed.Exprs = append(exposed.Exprs, &sqlparser.AliasedExpr{Expr: holder})
		}
		return node
	}
	switch statement.(type) {
	case *sqlparser.Select, *sqlparser.Update, *sqlparser.Delete, *sqlparser.Insert:
		typing.RewriteSyntax(statement, rewrite)
	default:
		*visited = typing.RewriteSyntax(*visited, rewrite)
	}
	if len(exposed.Exprs) > 0 {
		*visited = typing.InjectCall("variables", func(_ *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
			return operands[0], nil
		}, *visited, exposed)
	}
}

// restoreName undoes the effect of a holder on a LIMIT, which must be a bare name, and on the name of a result column.
func (v procedureVariables) restoreName(node any) any {
	unwrap := func(operand sqlparser.Expr) sqlparser.Expr {
		held := operand
		if cast, isCast := held.(*sqlparser.ConvertExpr); isCast {
			held = cast.Expr
		}
		if holder, ok := held.(*sqlparser.ParenExpr); ok {
			if column, _ := holder.Expr.(*sqlparser.ColName); v.holders[column] == holder {
				return column
			}
		}
		return operand
	}
	switch node := node.(type) {
	case *sqlparser.Limit:
		node.Offset, node.Rowcount = unwrap(node.Offset), unwrap(node.Rowcount)
	case *sqlparser.Select:
		for _, selected := range node.SelectExprs {
			if aliased, ok := selected.(*sqlparser.AliasedExpr); ok && aliased.As.IsEmpty() {
				if column, isVariable := unwrap(aliased.Expr).(*sqlparser.ColName); isVariable && v.holders[column] != nil {
					aliased.As = column.Name
				}
			}
		}
	}
	return node
}
