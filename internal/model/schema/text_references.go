package schema

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/lexer"
)

// textReference names, in lower case, a routine, or else a table or view (ObjectView) and optionally one of its columns.
type textReference struct {
	kind                   ObjectKind
	database, name, column string
}

// tokenList has the code tokens of a statement, in lower case.
type tokenList []lexer.Token

// matches reports whether the token at index is one of texts, which are keywords or symbols.
func (t tokenList) matches(index int, texts ...string) bool {
	return index >= 0 && index < len(t) && slices.Contains(texts, t[index].Text)
}

// readPath returns the dot-separated names that start at index, and the index after them.
func (t tokenList) readPath(index int) (names []string, end int) {
	for end = index; index < len(t) && (t[index].Kind == lexer.Word || t[index].Kind == lexer.QuotedName); index += 2 {
		if names, end = append(names, lexer.UnquoteName(t[index].Text)), index+1; !t.matches(end, ".") {
			break
		}
	}
	return names, end
}

// listTablePositions returns the indexes at which the grammar expects the name of a table.
func (t tokenList) listTablePositions() (positions []int) {
	const otherClause, selectList, tableList = 0, 1, 2
	clauses := []int{otherClause} // one for each open parenthesis
	isExpected := false
	for index := range t {
		clause, wasExpected := &clauses[len(clauses)-1], isExpected
		switch isExpected = false; {
		case t.matches(index-1, "."):
		case t.matches(index, "(") && wasExpected:
			clauses, isExpected = append(clauses, tableList), true
		case t.matches(index, "("):
			clauses = append(clauses, otherClause)
		case t.matches(index, ")"):
			clauses = clauses[:max(1, len(clauses)-1)]
		case t.matches(index, "select", "delete"):
			*clause = selectList
		case t.matches(index, "from") && *clause == selectList, t.matches(index, "update") && !t.matches(index-1, "key", "for", "before", "after"):
			*clause, isExpected = tableList, true
		case t.matches(index, ",", "join", "straight_join"):
			isExpected = *clause == tableList
		case t.matches(index, "into") && t.matches(index-1, "insert", "replace", "ignore"):
			*clause, isExpected = otherClause, true
		case t.matches(index, ";", "where", "group", "having", "window", "order", "limit", "set", "update", "with", "values"),
			t.matches(index, "into") && *clause == tableList:
			*clause = otherClause
		case wasExpected:
			positions = append(positions, index)
		}
	}
	return positions
}

// listTextReferences returns what the text of o, an object of databaseName, certainly refers to. It omits the content of strings, and each
// column without a qualifier, which can be a variable or an alias. A view with HasResolvedNames has no such column.
func (o *StoredObject) listTextReferences(databaseName string) (references []textReference) {
	var tokens tokenList
	for token := range lexer.ScanTokens(strings.ToLower(o.Statement), sql.NewSqlModeFromString(o.SQLMode).ParserOptions()) {
		if token.IsCode() {
			tokens = append(tokens, token)
		}
	}
	newReference := func(kind ObjectKind, path []string) textReference {
		path = append([]string{strings.ToLower(databaseName)}, path...)
		return textReference{kind: kind, database: path[len(path)-2], name: path[len(path)-1]}
	}
	var commonTables []string
	for index := range tokens {
		if tokens.matches(index+1, "as") && tokens.matches(index+2, "(") && tokens.matches(index-1, "with", "recursive", ",") || tokens.matches(index-1, "with", "recursive") {
			commonTables = append(commonTables, lexer.UnquoteName(tokens[index].Text))
		}
	}
	tablesByQualifier := map[string][]textReference{}
	if o.Kind == ObjectTrigger {
		table := []textReference{newReference(ObjectView, []string{strings.ToLower(o.GetTriggerTableName())})}
		tablesByQualifier["new"], tablesByQualifier["old"] = table, table
	}
	positions := tokens.listTablePositions()
	for _, index := range positions {
		path, end := tokens.readPath(index)
		if len(path) == 0 || len(path) == 1 && slices.Contains(commonTables, path[0]) {
			continue
		} else if tokens.matches(end, "as") {
			end++
		}
		table := newReference(ObjectView, path)
		alias, _ := tokens.readPath(end) // or a keyword, which qualifies no column
		for _, qualifier := range append(alias, table.name) {
			tablesByQualifier[qualifier] = slices.Compact(append(tablesByQualifier[qualifier], table))
		}
		references = append(references, table)
	}
	for index := range tokens {
		switch path, end := tokens.readPath(index); {
		case len(path) == 0 || tokens.matches(index-1, ".") || slices.Contains(positions, index):
		case tokens.matches(index-1, "call"):
			references = append(references, newReference(ObjectProcedure, path))
		case tokens.matches(end, "("):
			references = append(references, newReference(ObjectFunction, path))
		case len(path) > 1 && len(tablesByQualifier[path[len(path)-2]]) == 1:
			column := tablesByQualifier[path[len(path)-2]][0]
			column.column = path[len(path)-1]
			references = append(references, column)
		}
	}
	return references
}
