package typing

import (
	"context"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// ParseFunc is the signature of sql.Parser's ParseWithOptions.
type ParseFunc func(
	ctx context.Context, query string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
) (_ sqlparser.Statement, parsedText, remainder string, _ error)

// ParseWithOptions implements sql.Parser.
func (parse ParseFunc) ParseWithOptions(
	ctx context.Context, query string, delimiter rune, allowsMore bool, options sqlparser.ParserOptions,
) (sqlparser.Statement, string, string, error) {
	return parse(ctx, query, delimiter, allowsMore, options)
}

// Parse implements sql.Parser.
func (parse ParseFunc) Parse(ctx *sql.Context, query string, allowsMore bool) (sqlparser.Statement, string, string, error) {
	return parse(ctx, query, ';', allowsMore, sql.LoadSqlMode(ctx).ParserOptions())
}

// ParseSimple implements sql.Parser.
func (parse ParseFunc) ParseSimple(query string) (sqlparser.Statement, error) {
	statement, _, _, err := parse(context.Background(), query, ';', false, sqlparser.ParserOptions{})
	return statement, err
}

// ParseOneWithOptions implements sql.Parser.
func (parse ParseFunc) ParseOneWithOptions(ctx context.Context, query string, options sqlparser.ParserOptions) (sqlparser.Statement, int, error) {
	statement, _, remainder, err := parse(ctx, query, ';', true, options)
	return statement, len(query) - len(remainder), err
}

// RewriteSyntax replaces each node of root, from the leaves up, by its rewrite, which must fit the node's field.
// It uses reflection, because sqlparser.Walk skips many clauses and cannot replace a node.
func RewriteSyntax[Node any](root Node, rewrite func(node any) any) Node {
	rewriteField(reflect.ValueOf(&root).Elem(), rewrite)
	return root
}

func rewriteField(field reflect.Value, rewrite func(any) any) {
	switch field.Kind() {
	case reflect.Slice:
		for i := range field.Len() {
			rewriteField(field.Index(i), rewrite)
		}
	case reflect.Struct:
		for i := range field.NumField() {
			if child := field.Field(i); child.CanInterface() {
				rewriteField(child, rewrite)
			}
		}
	case reflect.Interface, reflect.Pointer:
		if field.IsNil() {
			return
		}
		switch node := field.Interface().(type) {
		case *sqlparser.SQLVal, sqlparser.Injectable, sql.Type:
		case *sqlparser.ColName:
			if field.Kind() == reflect.Interface && field.CanSet() { // else it is the target of an assignment
				field.Set(reflect.ValueOf(rewrite(node)))
			}
		default:
			rewriteField(reflect.Indirect(reflect.ValueOf(node)), rewrite)
			if rewritten := rewrite(node); field.CanSet() {
				field.Set(reflect.ValueOf(rewritten))
			}
		}
	}
}

// BuildFunc makes an expression of the bound operands of an injected call.
type BuildFunc func(ctx *sql.Context, operands ...sql.Expression) (sql.Expression, error)

// injectedFunction applies its first argument, a builder, to the others. No client can write a builder.
var injectedFunction = sql.FunctionN{Name: "mesh injected", Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
	if len(arguments) > 0 {
		if injected, ok := arguments[0].(*builder); ok {
			return injected.build(ctx, arguments[1:]...)
		}
	}
	return nil, sql.ErrFunctionNotFound.New("mesh injected")
}}

// builder is both the syntax and the bound form of the first argument of injectedFunction.
type builder struct {
	sql.Expression
	name  string
	build BuildFunc
}

func (b *builder) String() string { return b.name }

func (b *builder) WithResolvedChildren(context.Context, []any) (any, error) { return b, nil }

// InjectSyntax returns syntax whose plan injected makes of those of children.
func InjectSyntax(injected sqlparser.Injectable, children ...sqlparser.Expr) sqlparser.Expr {
	return sqlparser.InjectedExpr{Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE}, Expression: injected, Children: children}
}

// InjectCall returns the syntax of a function call whose plan is the result of build.
func InjectCall(name string, build BuildFunc, operands ...sqlparser.Expr) sqlparser.Expr {
	injected := InjectSyntax(&builder{name: name, build: build})
	return NewCallSyntax(injectedFunction.Name, append([]sqlparser.Expr{injected}, operands...)...)
}

// NewCallSyntax returns the syntax of a call of the function name.
func NewCallSyntax(name string, arguments ...sqlparser.Expr) sqlparser.Expr {
	call := &sqlparser.FuncExpr{Name: sqlparser.NewColIdent(name)}
	for _, argument := range arguments {
		call.Exprs = append(call.Exprs, &sqlparser.AliasedExpr{Expr: argument})
	}
	return call
}
