package syntax

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
	"meshdb/internal/model/typing"
)

// This file marks SOUNDS LIKE, and MariaDB's IF [NOT] EXISTS in a clause of ALTER TABLE, in the way of grammar.go.

const (
	soundsMarker = "~!~"
	// conditionMarker is the name of a dropped column that precedes a conditional clause.
	conditionMarker = "  "
)

// markTokens returns text of the length of query.
func markTokens(query string, options sqlparser.ParserOptions) string {
	if lowered := strings.ToLower(query); !strings.Contains(lowered, "sounds") && !strings.Contains(lowered, "exists") {
		return query
	}
	e, clauseStart, isAlteration := newTokenEditor(query, options), -1, false
	for index := range e.tokens {
		switch conditionEnd := e.skipSequence(index, "if exists", "if not exists"); {
		case e.skipSequence(index, "sounds like") > index && e.endsOperand(index-1):
			e.replacements[index], e.replacements[index+1] = "LIKE  ", soundsMarker+" "
		case e.hasToken(index, ";") || e.skipSequence(index-1, "alter table") > index:
			clauseStart, isAlteration = -1, !e.hasToken(index, ";")
		case isAlteration && e.hasToken(index, "add", "drop", "modify", "change", "rename", "alter"):
			clauseStart = index
		case conditionEnd > index && clauseStart >= 0: // the marker is one byte longer than IF and EXISTS, so it also takes their separator
			e.replacements[index], e.replacements[index+1], e.replacements[conditionEnd-1] = "", "   ", ""
			separatorLength := e.tokens[index+1].Offset - e.tokens[index].GetEnd()
			e.tokens[index].Text = query[e.tokens[index].Offset:e.tokens[index+1].Offset]
			e.encloseTokens(clauseStart, clauseStart+1, "DROP`"+conditionMarker+"`,"+strings.Repeat(" ", separatorLength-1), "")
			clauseStart = -1
		}
	}
	if len(e.replacements) == 0 {
		return query
	}
	return e.String() + query[e.tokens[len(e.tokens)-1].GetEnd():]
}

// endsOperand is false for a token after which SOUNDS is the name of a column.
func (e *tokenEditor) endsOperand(index int) bool {
	return index >= 0 && (e.tokens[index].Kind != lexer.Symbol || e.hasToken(index, ")", "?")) &&
		!e.hasToken(index, "select", "distinct", "where", "having", "on", "by", "and", "or", "xor", "not", "binary", "case", "when", "then", "else", "if", "return")
}

// restoreSoundsLike returns the comparison of two SOUNDEX values for a marked LIKE, and any other comparison unchanged.
func restoreSoundsLike(comparison *sqlparser.ComparisonExpr) sqlparser.Expr {
	first := &comparison.Right
	for operation, isBinary := (*first).(*sqlparser.BinaryExpr); isBinary; operation, isBinary = (*first).(*sqlparser.BinaryExpr) {
		first = &operation.Left
	}
	if marker, _ := CutMarker(*first); comparison.Operator != sqlparser.LikeStr || !strings.HasPrefix(marker, soundsMarker) {
		return comparison
	}
	for range soundsMarker {
		*first = (*first).(*sqlparser.UnaryExpr).Expr
	}
	return &sqlparser.ComparisonExpr{
		Left: typing.NewCallSyntax("soundex", comparison.Left), Operator: sqlparser.EqualStr, Right: typing.NewCallSyntax("soundex", comparison.Right),
	}
}

// IsConditional reports whether a clause of ALTER TABLE has IF EXISTS or IF NOT EXISTS.
func IsConditional(clause *sqlparser.DDL) bool { return clause.SubStatementStr == conditionMarker }
