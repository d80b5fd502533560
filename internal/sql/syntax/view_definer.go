package syntax

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// This file makes CURRENT_USER() in a view its definer.

const definerMarker = "/* mesh:definer */ "

// MarkDefiner returns the statement of a view for HasDefinerMarker, as the argument of MarkCollation.
func MarkDefiner(text string) string { return definerMarker + text }

// HasDefinerMarker takes the result of MarkCollation, or any other text.
func HasDefinerMarker(text string) bool {
	_, rest, _ := strings.Cut(text, collationMarkerEnd)
	return strings.HasPrefix(text, collationMarkerStart) && strings.HasPrefix(rest, definerMarker)
}

// SplitDefiner takes the result of sqlparser.AccountName.String.
func SplitDefiner(definer string) (user, host string) {
	user, host, _ = strings.Cut(strings.TrimSuffix(strings.TrimPrefix(definer, "`"), "`"), "`@`")
	return strings.ReplaceAll(user, "``", "`"), strings.ReplaceAll(host, "``", "`")
}

// ApplyViewDefiner changes view, a result of Parse, unless definer is empty.
func ApplyViewDefiner(view *sqlparser.ViewSpec, definer string) {
	user, host := SplitDefiner(definer)
	view.ViewExpr = typing.RewriteSyntax(view.ViewExpr, func(node any) any {
		if call, isCall := node.(*sqlparser.FuncExpr); isCall && definer != "" && call.Qualifier.IsEmpty() && call.Name.EqualString("current_user") && len(call.Exprs) == 0 {
			return typing.NewCallSyntax("concat", sqlparser.NewStrVal([]byte(user+"@"+host)))
		}
		return node
	})
}
