package infile

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/syntax"
)

// substituteFields returns a copy of an expression of SET, with each name replaced by the result of findValue, unless that is nil.
// In a subquery, only user variables are replaced.
func substituteFields[Node any](root Node, isInSubquery bool, findValue func(*sqlparser.ColName) sqlparser.Expr) Node {
	return syntax.CopyTree(root, func(node any) any {
		switch node := node.(type) {
		case *sqlparser.Subquery:
			return new(substituteFields(*node, true, findValue))
		case *sqlparser.SubstrExpr:
			if node.Name != nil {
				return substituteFields(syntax.ConvertSubstring(node), isInSubquery, findValue)
			}
		case *sqlparser.ValuesFuncExpr:
			return node
		case *sqlparser.ColName:
			if !isInSubquery || strings.HasPrefix(node.Name.String(), "@") {
				return findValue(node)
			}
		}
		return nil
	})
}
