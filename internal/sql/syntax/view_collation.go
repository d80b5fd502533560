package syntax

import (
	"context"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

// This file gives the query of a view the collation of its creator's connection, in place of its reader's.

const collationMarkerStart, collationMarkerEnd = "/* mesh:collation=", " */ "

// MarkCollation returns the statement of a view for ReadCollationMarker. go-mysql-server hands its parser only that text.
func MarkCollation(text string, collation sql.CollationID) string {
	return collationMarkerStart + collation.Name() + collationMarkerEnd + text
}

// ReadCollationMarker returns the argument of MarkCollation, or sql.Collation_Unspecified for any other text.
func ReadCollationMarker(text string) sql.CollationID {
	rest, isMarked := strings.CutPrefix(text, collationMarkerStart)
	if !isMarked {
		return sql.Collation_Unspecified
	}
	name, _, _ := strings.Cut(rest, collationMarkerEnd)
	collation, _ := sql.ParseCollation("", name, false) // an unknown name is unspecified
	return collation
}

// ApplyViewCollation changes view, a result of Parse, so that its texts have collation wherever they would have the connection's.
func ApplyViewCollation(ctx context.Context, view *sqlparser.ViewSpec, collation sql.CollationID) {
	if statement, hasSession := ctx.(*sql.Context); collation != sql.Collation_Unspecified && (!hasSession || collation != statement.GetCollation()) {
		view.ViewExpr = collateTexts(view.ViewExpr, collation)
	}
}

func collateTexts[Node any](root Node, collation sql.CollationID) Node {
	return CopyTree(root, func(node any) any {
		switch node := node.(type) {
		case *sqlparser.UnaryExpr:
			if _, operand := CutMarker(node); isStringLiteral(operand) || isStringLiteral(node.Expr) { // it has an introducer, or is a date
				return node
			}
		case *sqlparser.SQLVal:
			if isStringLiteral(node) {
				return typing.InjectConnectionCollation(node, collation)
			}
		case *sqlparser.ConvertExpr:
			if strings.EqualFold(node.Type.Type, "char") {
				return typing.InjectConnectionCollation(new(collateTexts(*node, collation)), collation)
			}
		case *sqlparser.FuncExpr:
			if isAggregate, _ := planbuilder.IsMySQLAggregateFuncName(nil, node.Name.Lowered()); !isAggregate && node.Over == nil { // it ignores its context
				return typing.InjectConnectionCollation(new(collateTexts(*node, collation)), collation)
			}
		case *sqlparser.JSONTableColDef:
			column := collateTexts(*node, collation)
			if column.Spec == nil && column.Type.Charset == "" && column.Type.Collate == "" && sqltypes.IsText(column.Type.SQLType()) {
				column.Type.Collate = collation.Name()
			}
			return &column
		}
		return nil
	})
}

func isStringLiteral(operand sqlparser.Expr) bool {
	literal, isLiteral := operand.(*sqlparser.SQLVal)
	return isLiteral && literal.Type == sqlparser.StrVal
}
