package syntax

import (
	"context"
	"regexp"
	"strconv"
	"strings"

	"meshdb/internal/model/typing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file gives a literal such as DATE '2024-02-29' its type. vitess reads it as plain text.

var (
	temporalPattern = regexp.MustCompile(`(?i)[^\w.@$](date|time|timestamp)\s*'`)
	temporalMarkers = map[string]string{"date": "-!-", "time": "-!~", "timestamp": "+!~"}
)

// temporalCastName tells the CAST of a literal from one that is written.
const temporalCastName = "cast "

// canHaveTemporalLiteral is much faster than temporalPattern, and false for most statements.
func canHaveTemporalLiteral(query string) bool {
	isQuoted := false
	for part := range strings.SplitSeq(query, "'") {
		trimmed := strings.TrimSpace(part)
		if end := trimmed[max(len(trimmed)-len("date"), 0):]; !isQuoted && len(part) < len(query) &&
			(strings.EqualFold(end, "date") || strings.EqualFold(end, "time") || strings.EqualFold(end, "tamp")) {
			return true
		}
		isQuoted = !isQuoted || (len(part)-len(strings.TrimRight(part, `\`)))%2 == 1
	}
	return false
}

// restoreTemporalLiteral returns a CAST for a marked literal, and any other operation unchanged. An invalid literal stays
// text, which a column or a comparison refuses; a CAST would make it NULL.
func restoreTemporalLiteral(operation *sqlparser.UnaryExpr) sqlparser.Expr {
	marker, operand := CutMarker(operation)
	for name, expected := range temporalMarkers {
		if literal, isLiteral := operand.(*sqlparser.SQLVal); isLiteral && marker == expected {
			target, checked := &sqlparser.ConvertType{Type: strings.Replace(name, "timestamp", "datetime", 1)}, sql.Type(types.DatetimeMaxPrecision)
			if _, fraction, _ := strings.Cut(string(literal.Val), "."); name != "date" && fraction != "" {
				target.Length = sqlparser.NewIntVal(strconv.AppendInt(nil, int64(min(len(fraction), types.MaxDatetimePrecision)), 10))
			}
			if name == "time" {
				checked = types.Time
			}
			if _, _, err := checked.Convert(context.Background(), string(literal.Val)); err != nil {
				return literal
			}
			return &sqlparser.ConvertExpr{Name: temporalCastName, Expr: literal, Type: target}
		}
	}
	return operation
}

// removeTemporalCasts makes text of the temporal literals among the arguments of NAME_CONST, which takes no CAST.
func removeTemporalCasts(arguments sqlparser.SelectExprs) {
	typing.RewriteSyntax(arguments, func(node any) any {
		if cast, isCast := node.(*sqlparser.ConvertExpr); isCast && cast.Name == temporalCastName {
			return cast.Expr
		}
		return node
	})
}
