package syntax

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
)

// This file replaces syntax that vitess lacks by text that has the same meaning in MySQL, so that a view or routine can store it.

// replaceSynonyms is for a query that has failed to parse.
func replaceSynonyms(query string, options sqlparser.ParserOptions) string {
	e := newTokenEditor(query, options)
	// A rule returns the index after the tokens that it has examined, which keeps each pass linear.
	for _, applyRule := range []func(index int) (end int){
		e.quoteExtendedName, e.expandCharset, e.quoteBinarySetting, e.removeModifier, e.removeIndexType, e.removeIndexHint, e.splitAddedColumns,
		e.orderFieldOptions, e.addDeleteTarget, e.encloseCreatedQuery, e.replaceDo,
	} {
		for index := 0; index < len(e.tokens); {
			index = max(index+1, applyRule(index))
		}
	}
	if len(e.replacements) == 0 {
		return query
	}
	return e.String()
}

// quoteExtendedName quotes a name that contains $ or a character outside ASCII.
func (e *tokenEditor) quoteExtendedName(index int) (end int) {
	isExtended := func(character rune) bool { return character == '$' || character > unicode.MaxASCII }
	if current := e.tokens[index]; current.Kind != lexer.Word || !strings.ContainsFunc(current.Text, isExtended) {
		return index
	} else if e.hasToken(index-1, "@") { // vitess cannot quote a user variable, so it is renamed
		e.replacements[index] = fmt.Sprintf("mesh_%x", strings.ToLower(current.Text))
	} else {
		e.encloseTokens(index, index+1, "`", "`")
	}
	return index
}

// expandCharset replaces CHARSET, which vitess accepts only in some clauses.
func (e *tokenEditor) expandCharset(index int) (end int) {
	if name := e.skipSequence(index, "charset =", "charset"); name > index && name < len(e.tokens) && e.tokens[name].Kind == lexer.Word {
		if _, err := sql.ParseCharacterSet(strings.ToLower(e.tokens[name].Text)); err == nil {
			e.replacements[index] = "CHARACTER SET"
		}
	}
	return index
}

// quoteBinarySetting quotes the keyword in SET name = binary.
func (e *tokenEditor) quoteBinarySetting(index int) (end int) {
	if e.hasToken(0, "set") && e.hasToken(index-1, "=") && e.hasToken(index, "binary") && (index+1 == len(e.tokens) || e.hasToken(index+1, ",", ";")) {
		e.replacements[index] = "'binary'"
	}
	return index
}

// removeModifier removes a keyword that changes no result. Without IGNORE, a DELETE fails instead of skipping a row.
func (e *tokenEditor) removeModifier(index int) (end int) {
	switch {
	case e.hasToken(index-1, ".", "@") || e.hasToken(index+1, "."):
	case e.hasToken(index, "distinctrow"):
		e.replacements[index] = "DISTINCT"
	case e.hasToken(index, "low_priority", "high_priority", "delayed", "sql_small_result", "sql_big_result", "sql_buffer_result"),
		e.hasToken(index, "quick", "ignore") && (e.hasToken(index-1, "delete", "quick") || e.skipSequence(index-2, "delete low_priority") == index) &&
			!e.hasToken(index+1, "index", "key"),
		e.skipSequence(index-2, "load data concurrent") > index:
		e.replacements[index] = ""
	}
	return index
}

// removeIndexType removes the USING before the columns of a key.
func (e *tokenEditor) removeIndexType(index int) (end int) {
	end = e.skipSequence(index, "using btree (", "using hash (")
	e.replaceTokens(index, end-1, "")
	return end
}

func (e *tokenEditor) removeIndexHint(index int) (end int) {
	if !e.hasToken(index, "use", "force", "ignore") || !e.hasToken(index+1, "index", "key") {
		return index
	}
	if opening := e.skipSequence(index+2, "for join", "for order by", "for group by"); e.hasToken(opening, "(") {
		for end = opening + 1; end < len(e.tokens) && (e.tokens[end].Kind != lexer.Symbol || e.hasToken(end, ",")); {
			end++
		}
		if e.hasToken(end, ")") {
			e.replaceTokens(index, end+1, "")
		}
	}
	return end
}

// splitAddedColumns replaces ADD (a INT, b INT) by an ADD for each.
func (e *tokenEditor) splitAddedColumns(index int) (end int) {
	start := e.skipSequence(index, "add (", "add column (")
	if start == index || e.hasToken(index-1, ".") {
		return index
	}
	for end = e.findToken(start, ",", ")"); e.hasToken(end, ","); end = e.findToken(end+1, ",", ")") {
		e.replacements[end] = ", ADD "
	}
	if e.hasToken(end, ")") {
		e.replacements[start-1], e.replacements[end] = " ", " "
	}
	return end
}

// orderFieldOptions sorts the options after FIELDS into the only order that vitess accepts.
func (e *tokenEditor) orderFieldOptions(index int) (end int) {
	if !e.hasToken(index, "fields", "columns") {
		return index
	}
	keywords := []string{"terminated by", "optionally enclosed by", "enclosed by", "escaped by"}
	options, end := make([]string, len(keywords)), index+1
	for range keywords {
		if rank := slices.IndexFunc(keywords, func(keyword string) bool { return e.skipSequence(end, keyword) > end }); rank >= 0 {
			next := e.skipSequence(end, keywords[rank]) + 1
			options[rank], end = e.formatTokens(end, next), next
		}
	}
	e.replaceTokens(index+1, end, strings.Join(options, " "))
	return end
}

// addDeleteTarget replaces DELETE FROM t AS a by DELETE a FROM t AS a.
func (e *tokenEditor) addDeleteTarget(index int) (end int) {
	if table := e.skipSequence(index, "delete from"); table > index {
		if alias := e.skipSequence(e.skipName(table), "as"); !e.hasToken(alias, ";") && (alias+1 == len(e.tokens) || e.hasToken(alias+1, "where", ";")) {
			e.encloseTokens(index, index+1, "", " "+e.formatTokens(alias, alias+1))
		}
	}
	return index
}

// encloseCreatedQuery makes a derived table of the query of CREATE TABLE ... AS WITH.
func (e *tokenEditor) encloseCreatedQuery(index int) (end int) {
	if e.skipSequence(index, "create table", "create temporary table") == index {
		return index
	}
	end = e.findToken(index, ";")
	if start := e.findToken(index, "as", "select", ";"); e.skipSequence(start, "as with") > start {
		e.encloseTokens(start+1, end, "SELECT * FROM (", ") AS created_rows")
	}
	return end
}

// discardedVariable receives the values of DO.
const discardedVariable = "@mesh_discarded"

// replaceDo replaces a DO statement by a SET.
func (e *tokenEditor) replaceDo(index int) (end int) {
	if e.hasToken(index, "while") && !e.hasToken(index-1, "end") {
		return e.findToken(index, "do") + 1
	} else if !e.hasToken(index, "do") || e.hasToken(index+1, "end", "when", "else", "from", "on", ",", ".") ||
		index > 0 && !e.hasToken(index-1, ";", "begin", "then", "else", "loop", "repeat", "do", "row") {
		return index
	}
	e.replacements[index] = "SET " + discardedVariable + " ="
	for end = e.findToken(index, ",", ";"); e.hasToken(end, ","); end = e.findToken(end+1, ",", ";") {
		e.replacements[end] = ", " + discardedVariable + " ="
	}
	return end
}
