package expression

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// FormatSource returns the text to store for a declared expression: the first of preferred and the text of its syntax
// that Parse reads as the same syntax. It returns false if neither is.
func FormatSource(declared Source, preferred string) (text string, isExact bool) {
	for _, text := range []string{preferred, declared.text} {
		if parsed, err := parseExpression(text); err == nil && utf8.ValidString(text) && describeSyntax(parsed) == declared.description {
			return text, true
		}
	}
	return declared.text, false
}

// Source is the syntax of an expression as a statement declared it.
type Source struct{ text, description string }

// NewSource records tree, which can change afterwards.
func NewSource(tree sqlparser.Expr) Source {
	text := sqlparser.NewTrackedBuffer(func(buffer *sqlparser.TrackedBuffer, node sqlparser.SQLNode) {
		switch node := normalizeLiteral(node).(type) {
		case *sqlparser.ColName:
			buffer.WriteString(QuoteIdentifier(node.Name.String()))
		case *sqlparser.ConvertExpr:
			buffer.Myprintf("cast(%v as %v)", node.Expr, node.Type)
		default:
			node.(sqlparser.SQLNode).Format(buffer)
		}
	})
	text.Myprintf("%v", tree)
	return Source{text.String(), describeSyntax(tree)}
}

// normalizeLiteral returns a string that is not UTF-8 in hexadecimal, and any other node unchanged.
func normalizeLiteral(node any) any {
	if literal, isLiteral := node.(*sqlparser.SQLVal); isLiteral && literal.Type == sqlparser.StrVal && !utf8.Valid(literal.Val) {
		return sqlparser.NewHexVal(fmt.Appendf(nil, "%X", literal.Val))
	}
	return node
}

// describeSyntax returns text that is equal for two trees only if they have the same meaning. It reads every field,
// where a tree's own text can omit one.
func describeSyntax(tree sqlparser.Expr) string {
	var description strings.Builder
	describeValue(&description, reflect.ValueOf(tree))
	return description.String()
}

func describeValue(description *strings.Builder, node reflect.Value) {
	if !node.IsValid() || node.IsZero() && node.Kind() != reflect.Bool {
		description.WriteString("nil")
		return
	}
	switch normalized := normalizeNode(node.Interface()).(type) {
	case sqlparser.ColIdent:
		fmt.Fprintf(description, "%q", normalized.Lowered())
		return
	case sqlparser.TableIdent:
		fmt.Fprintf(description, "%q", normalized.String())
		return
	case []byte:
		fmt.Fprintf(description, "%q", normalized)
		return
	default:
		node = reflect.Indirect(reflect.ValueOf(normalized))
	}
	description.WriteString(node.Type().Name() + "(")
	switch node.Kind() {
	case reflect.Struct:
		for _, field := range node.Fields() {
			describeValue(description, field)
			description.WriteByte(',')
		}
	case reflect.Slice:
		for index := range node.Len() {
			describeValue(description, node.Index(index))
			description.WriteByte(',')
		}
	default: // an operator, a keyword or a flag
		fmt.Fprintf(description, "%q", strings.ToLower(fmt.Sprint(node)))
	}
	description.WriteByte(')')
}

// negatedOperators gives the operator whose negation each one is.
var negatedOperators = map[string]string{
	sqlparser.NotEqualStr: sqlparser.EqualStr, sqlparser.NotInStr: sqlparser.InStr, sqlparser.NotLikeStr: sqlparser.LikeStr,
}

var functionSynonyms = map[string]string{
	"pow": "power", "current_timestamp": "now", "substring": "substr", "ceiling": "ceil", "lcase": "lower", "ucase": "upper",
	"character_length": "char_length",
}

// normalizeNode returns one of the equivalent spellings of node.
func normalizeNode(node any) any {
	switch node := node.(type) {
	case *sqlparser.ParenExpr:
		return normalizeNode(node.Expr)
	case *sqlparser.AliasedExpr: // an argument
		return normalizeNode(node.Expr)
	case *sqlparser.ColName:
		return &sqlparser.ColName{Name: node.Name}
	case *sqlparser.ConvertExpr:
		return &sqlparser.ConvertExpr{Expr: node.Expr, Type: node.Type}
	case *sqlparser.FuncExpr:
		name := sqlparser.NewColIdent(cmp.Or(functionSynonyms[node.Name.Lowered()], node.Name.Lowered()))
		return &sqlparser.FuncExpr{Name: name, Qualifier: node.Qualifier, Exprs: node.Exprs, Distinct: node.Distinct, Over: node.Over}
	case *sqlparser.SubstrExpr:
		call := &sqlparser.FuncExpr{Name: sqlparser.NewColIdent("substr")}
		for _, argument := range []sqlparser.Expr{node.Name, node.StrVal, node.From, node.To} {
			if argument != nil && !reflect.ValueOf(argument).IsZero() {
				call.Exprs = append(call.Exprs, &sqlparser.AliasedExpr{Expr: argument})
			}
		}
		return call
	case *sqlparser.ComparisonExpr:
		if operator, isNegated := negatedOperators[node.Operator]; isNegated {
			return &sqlparser.NotExpr{Expr: &sqlparser.ComparisonExpr{Left: node.Left, Operator: operator, Right: node.Right, Escape: node.Escape}}
		}
	}
	return normalizeLiteral(node)
}
