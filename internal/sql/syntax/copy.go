package syntax

import (
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// CopyTree returns a deep copy of root. Unless replace is nil, it gets each node from the root down, and returns its
// replacement, which must fit the node's field, or nil to have it copied.
func CopyTree[Node any](root Node, replace func(node any) any) Node {
	copyField(reflect.ValueOf(&root).Elem(), replace)
	return root
}

// copyField makes field, a shallow copy, a deep one.
func copyField(field reflect.Value, replace func(any) any) {
	if !field.CanSet() || field.IsZero() {
		return
	}
	switch field.Kind() {
	case reflect.Slice:
		field.Set(reflect.AppendSlice(reflect.MakeSlice(field.Type(), 0, field.Len()), field))
		for index := range field.Len() {
			copyField(field.Index(index), replace)
		}
	case reflect.Struct:
		for _, child := range field.Fields() {
			copyField(child, replace)
		}
	case reflect.Interface, reflect.Pointer:
		field.Set(copyNode(field.Interface(), replace))
	}
}

func copyNode(node any, replace func(any) any) reflect.Value {
	if replace != nil {
		if replacement := replace(node); replacement != nil {
			return reflect.ValueOf(replacement)
		}
	}
	original := reflect.ValueOf(node)
	switch node.(type) {
	case *sqlparser.SQLVal, sqlparser.Injectable, sql.Type:
		return original
	}
	if original.Kind() == reflect.Pointer && original.IsNil() {
		return original
	}
	copied := reflect.New(reflect.Indirect(original).Type())
	copied.Elem().Set(reflect.Indirect(original))
	if copyField(copied.Elem(), replace); original.Kind() == reflect.Pointer {
		return copied
	}
	return copied.Elem()
}

// ConvertSubstring returns a call for a SUBSTRING of a name, whose own node can have no other operand.
func ConvertSubstring(node *sqlparser.SubstrExpr) sqlparser.Expr {
	operands := slices.DeleteFunc([]sqlparser.Expr{node.Name, node.From, node.To}, func(operand sqlparser.Expr) bool { return operand == nil })
	return typing.NewCallSyntax("substring", operands...)
}
