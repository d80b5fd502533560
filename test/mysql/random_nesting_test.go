package mysql_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// This file generates nested queries. Every table, view and derived table has the same four columns, and there are few
// aliases and literals, so that equal and nearly equal expressions recur at different levels with different meanings.

var (
	nestedTables  = []string{"a", "b", "c"}
	nestedColumns = []string{"id", "k", "n", "s"}
	nestedKinds   = []valueKind{kindNumber, kindNumber, kindNumber, kindText}
)

func (g *generator) generateNestedSchema(hasIndexes bool) (statements []string) {
	for index, name := range nestedTables {
		keys := ""
		if hasIndexes {
			keys = ", PRIMARY KEY (id), KEY (k), KEY (s, n)"
		}
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s (id INT, k INT, n INT, s VARCHAR(8)%s)", name, keys))
		for id := range 6 - index {
			statements = append(statements, fmt.Sprintf("INSERT INTO %s VALUES (%d, %s, %s, %s)", name, id+1, g.pickText("1", "2", "2", "3", "NULL"),
				g.pickText("0", "1", "2", "5", "-3", "NULL"), g.pickText("'a'", "'A'", "'b'", "'a'", "NULL")))
		}
	}
	return append(statements, "SET sql_mode = 'STRICT_TRANS_TABLES'", "CREATE VIEW whole AS SELECT * FROM b",
		"CREATE VIEW swapped AS SELECT id, n AS k, k AS n, UPPER(s) AS s FROM a WHERE id > 1",
		"CREATE VIEW grouped AS SELECT MIN(id) AS id, k, SUM(n) AS n, MAX(s) AS s FROM a GROUP BY k")
}

// nestedScope is what an expression can refer to.
type nestedScope struct {
	// own and outer have the references to the columns of this query and of the enclosing ones.
	own, outer []string
	// input is the scope of an aggregate's argument, or nil if no aggregate is allowed.
	input *nestedScope
	// allowsWindow is true in a select list. totalOrder then tells all rows apart, unless it is empty.
	allowsWindow bool
	totalOrder   string
	// depth is the number of query levels that can still be nested.
	depth  int
	tables []string
}

func listQualified(references ...[]string) []string {
	return slices.DeleteFunc(slices.Concat(references...), func(name string) bool { return !strings.Contains(name, ".") })
}

func (g *generator) pickReference(references []string, kind valueKind) string {
	references = slices.DeleteFunc(slices.Clone(references), func(name string) bool {
		return strings.HasSuffix(removeBarriers(name), "s") != (kind == kindText)
	})
	if len(references) == 0 {
		return g.pickNestedLiteral(kind)
	}
	return pickElement(g, references)
}

func (g *generator) pickNestedLiteral(kind valueKind) string {
	if kind == kindText {
		return g.pickText("'a'", "'A'", "'b'")
	}
	return g.pickText("1", "2", "3")
}

func (g *generator) pickNestedKind() valueKind { return pickElement(g, nestedKinds) }

func (g *generator) generateNestedValue(scope nestedScope, kind valueKind) string {
	allowsWindow := scope.allowsWindow
	scope.allowsWindow = false // inside an expression, MariaDB can lose its value
	switch choice := g.random.IntN(14); {
	case choice < 5 && scope.input != nil:
		return g.generateNestedAggregate(*scope.input, kind, true)
	case choice == 5 && scope.depth > 0, choice == 6 && scope.depth > 1:
		return "(" + g.generateNestedQuery(scope, shapeOneRow, kind) + ")"
	case (choice == 7 || choice == 8) && allowsWindow:
		return g.generateNestedWindow(scope, kind)
	case choice == 9 && kind == kindNumber:
		return fmt.Sprintf(g.pickText("(%s + %s)", "(%s - %s)", "COALESCE(%s, %s)"), g.generateNestedValue(scope, kind), g.generateNestedValue(scope, kind))
	case choice == 9:
		return fmt.Sprintf(g.pickText("CONCAT(%s, %s)", "IFNULL(%s, %s)"), g.generateNestedValue(scope, kind), g.pickNestedLiteral(kind))
	case choice == 10 && kind == kindNumber:
		return "(" + g.generateNestedCondition(scope) + ")"
	case choice == 11:
		return g.pickReference(scope.outer, kind)
	default:
		return g.pickReference(scope.own, kind)
	}
}

// generateNestedAggregate returns an aggregate that reads a column of its own query.
func (g *generator) generateNestedAggregate(scope nestedScope, kind valueKind, allowsDistinct bool) string {
	number, text := g.pickReference(scope.own, kindNumber), g.pickReference(scope.own, kindText)
	if kind == kindText {
		if allowsDistinct && g.drawOneIn(3) {
			return fmt.Sprintf("GROUP_CONCAT(%sCONCAT(%s, %s) ORDER BY 1%s)", g.pickText("", "DISTINCT "), text, g.generateNestedValue(scope, kind),
				g.pickText("", " DESC", " SEPARATOR 'a'", " SEPARATOR 'A'"))
		}
		return fmt.Sprintf("%s(%s)", g.pickText("MIN", "MAX"), g.pickText(text, "CONCAT("+text+", "+g.pickNestedLiteral(kind)+")"))
	}
	column := "«COALESCE(»" + number + "«)»" // MariaDB's MAX of a view's column can ignore its window frame
	argument := g.pickText(column, column, text+" = "+g.pickNestedLiteral(kindText), number+" + "+g.generateNestedValue(scope, kind))
	if allowsDistinct && g.drawOneIn(6) {
		argument = "DISTINCT " + argument
	}
	call := g.pickText("COUNT(*)", "COUNT("+argument+")", "SUM("+argument+")", "SUM("+argument+")", "MIN("+argument+")", "MAX("+argument+")")
	if strings.HasPrefix(call, "SUM(DISTINCT") { // without rows, MariaDB can return that of the previous execution
		return "«IF(COUNT(*), »" + call + "«, NULL)»"
	} else if strings.HasPrefix(call, "COUNT(DISTINCT") {
		return "«IF(COUNT(*), »" + call + "«, 0)»"
	}
	return call
}

func (g *generator) generateNestedWindow(scope nestedScope, kind valueKind) string {
	// In a window, MySQL takes an unqualified name for a column, and MariaDB for an alias.
	scope.allowsWindow, scope.own, scope.outer = false, listQualified(scope.own), nil
	partition, order := g.pickText(fmt.Sprintf("«PARTITION BY %s <=> %[1]s»", scope.own[0]), "PARTITION BY "+pickElement(g, scope.own)), " ORDER BY "+pickElement(g, scope.own)+g.pickText("", " DESC")
	calls := []string{g.generateNestedAggregate(scope, kind, false) + " OVER (" + partition + g.pickText("", order) + ")"}
	if kind == kindNumber {
		calls = append(calls, g.pickText("RANK()", "DENSE_RANK()")+" OVER ("+partition+order+")")
	}
	if window := " OVER (" + partition + order + ", " + scope.totalOrder; scope.totalOrder != "" {
		value := g.pickReference(scope.own, kind)
		calls = append(calls, fmt.Sprintf(g.pickText("LAG(%s)", "LEAD(%s, 2)", "NTH_VALUE(%s, 2)", "FIRST_VALUE(%s)", "LAST_VALUE(%s)"), value)+window+")")
		if kind == kindNumber {
			calls = append(calls, g.pickText("ROW_NUMBER()", "NTILE(2)", "NTILE(3)")+window+")", fmt.Sprintf("SUM(%s)%s ROWS BETWEEN %s AND %s)", value, window,
				g.pickText("UNBOUNDED PRECEDING", "2 PRECEDING", "1 PRECEDING"), g.pickText("1 PRECEDING", "CURRENT ROW", "1 FOLLOWING")))
		}
	}
	return pickElement(g, calls)
}

func (g *generator) generateNestedCondition(scope nestedScope) string {
	kind, operator := g.pickNestedKind(), g.pickText("=", "=", "<", ">=", "<>")
	operand := g.pickReference(scope.own, kind)
	switch choice := g.random.IntN(12); {
	case choice < 2 && scope.depth > 0:
		return g.pickNegation() + "EXISTS (" + g.generateNestedQuery(scope, shapeAny, kind) + ")"
	case choice == 2 && scope.depth > 0:
		return fmt.Sprintf("«COALESCE(»%s«)» %sIN (‹SELECT * FROM (›%s‹) listed›)", operand, g.pickNegation(), g.generateNestedQuery(scope, shapeUnlimited, kind))
	case choice == 3 && scope.depth > 0: // MariaDB can give false for NULL
		return fmt.Sprintf("(«COALESCE(»%s«)» %s %s (%s)) IS TRUE", operand, operator, g.pickText("ANY", "ALL"), g.generateNestedSelect(scope, shapeUnlimited, kind))
	case choice == 4:
		return fmt.Sprintf("(%s %s %s)", g.generateNestedCondition(scope), g.pickText("AND", "AND", "OR"), g.generateNestedCondition(scope))
	case choice == 5:
		return fmt.Sprintf("%s IS %sNULL", operand, g.pickNegation())
	case choice < 9 && len(scope.outer) > 0:
		return fmt.Sprintf("%s %s %s", operand, operator, g.pickReference(scope.outer, kind))
	case choice < 10:
		return fmt.Sprintf("%s %s %s", g.generateNestedValue(scope, kind), operator, g.pickNestedLiteral(kind))
	default:
		return fmt.Sprintf("%s %s %s", g.generateNestedValue(scope, kind), operator, g.generateNestedValue(scope, kind))
	}
}

// queryShape is what the position of a query requires of it.
type queryShape int

const (
	shapeAny queryShape = iota
	shapeOneRow
	shapeUnlimited
	shapeTable // a derived table or a whole statement, which can have windows and WITH ROLLUP
)

// generateNestedSource returns a FROM clause without its keyword, and the scope of its rows.
func (g *generator) generateNestedSource(enclosing nestedScope) (source string, scope nestedScope) {
	scope = nestedScope{depth: enclosing.depth - 1, tables: enclosing.tables}
	scope.outer = listQualified(enclosing.own, enclosing.outer)
	var aliases, references []string
	hasKeys := true
	for range 1 + g.random.IntN(3)/2 {
		name := pickElement(g, scope.tables)
		alias := g.pickText(name, "x", "y")
		if scope.depth > 0 && g.drawOneIn(3) {
			name = "(" + g.generateNestedQuery(nestedScope{depth: scope.depth, tables: scope.tables}, shapeTable, nestedKinds...) + ")"
		}
		if slices.Contains(aliases, alias) {
			alias = "z"
		}
		hasKeys, aliases = hasKeys && slices.Contains(nestedTables, name), append(aliases, alias)
		references = append(references, strings.Join(slices.Compact([]string{name, alias}), " "))
		scope.outer = slices.DeleteFunc(scope.outer, func(name string) bool { return strings.HasPrefix(name, alias+".") })
		for _, column := range nestedColumns {
			scope.own = append(scope.own, alias+"."+column)
		}
	}
	if hasKeys {
		scope.totalOrder = strings.Join(aliases, ".id, ") + ".id"
	}
	if len(aliases) == 1 {
		scope.own = append(scope.own, nestedColumns...)
		return references[0], scope
	}
	source = fmt.Sprintf("%s %s %s ON «IF(»%s.%s = %s.%s", references[0], g.pickText("JOIN", "LEFT JOIN"), references[1],
		aliases[0], g.pickText("id", "k"), aliases[1], g.pickText("id", "k", "n"))
	if g.drawOneIn(3) {
		source += " AND " + g.generateNestedCondition(scope)
	}
	return source + "«, 1, 0)»", scope
}

// generateNestedSelect returns one SELECT with a column of each of kinds.
func (g *generator) generateNestedSelect(enclosing nestedScope, shape queryShape, kinds ...valueKind) string {
	clauses, rows := g.generateNestedSource(enclosing)
	if len(rows.outer) > 0 || g.drawOneIn(2) {
		clauses += " WHERE «IF(»" + g.generateNestedCondition(rows) + "«, 1, 0)»"
	}
	scope, hasRollup, hasHaving := rows, false, false
	if g.drawOneIn(2) {
		scope.input, scope.own = &rows, nil
		if g.drawOneIn(2) {
			scope.own = slices.Compact([]string{pickElement(g, rows.own[:len(nestedColumns)]), pickElement(g, rows.own[:len(nestedColumns)])})
			scope.totalOrder, hasRollup = strings.Join(scope.own, ", "), shape == shapeTable && g.drawOneIn(6)
			clauses += " GROUP BY " + scope.totalOrder
		}
		if hasRollup {
			clauses += " WITH ROLLUP"
		} else if hasHaving = g.drawOneIn(2); hasHaving {
			tested := scope // MariaDB gives a subquery in HAVING the key of the wrong group
			if g.drawOneIn(2) {
				tested.own = nil
			} else {
				tested.depth, tested.own = 0, nil
				for _, key := range scope.own {
					tested.own = append(tested.own, "«MIN(»"+key+"«)»")
				}
			}
			clauses += " HAVING «IF(»" + g.generateNestedCondition(tested) + "«, 1, 0)»"
		}
	}
	scope.allowsWindow = shape == shapeTable && len(scope.own) > 0 && !hasRollup && !hasHaving && // MariaDB loses rows if it has these too
		!strings.Contains(clauses, "NOT IN") && !strings.Contains(clauses, "<> ALL")
	var selected, order []string
	for index, kind := range kinds {
		value := g.generateNestedValue(scope, kind)
		if hasRollup { // MariaDB gives only the first reference to a key the NULL of a summary
			value = g.pickReference(scope.own, kind)
			scope.own = slices.DeleteFunc(scope.own, func(name string) bool { return name == value })
		}
		if hasRollup && !strings.Contains(value, ".") || !hasRollup && index == 0 && len(scope.own) == 0 {
			value = g.generateNestedAggregate(rows, kind, true)
		}
		key := fmt.Sprint(index + 1)
		if len(kinds) > 1 {
			value, key = value+" AS "+nestedColumns[index], g.pickText(key, nestedColumns[index])
		}
		selected, order = append(selected, value), append(order, key+g.pickText("", " DESC"))
	}
	limit := ""
	if g.random.Shuffle(len(order), reflect.Swapper(order)); shape == shapeOneRow && len(scope.own) > 0 {
		limit = " ORDER BY " + order[0] + " LIMIT 1"
	} else if shape != shapeUnlimited && !hasRollup && g.drawOneIn(4) {
		limit = " ORDER BY " + strings.Join(order, ", ") + g.pickText(" LIMIT 1", " LIMIT 3")
	}
	keyword := "SELECT"
	if !hasRollup && g.drawOneIn(8) {
		keyword = "SELECT DISTINCT"
	}
	query := keyword + " " + strings.Join(selected, ", ") + " FROM " + clauses
	if len(rows.outer) == 0 {
		query = "‹" + keyword + " * FROM (›" + query + "‹) computed›"
	}
	return query + limit
}

func (g *generator) generateNestedQuery(enclosing nestedScope, shape queryShape, kinds ...valueKind) string {
	if shape == shapeOneRow || !g.drawOneIn(8) { // MariaDB ignores the ORDER BY of a UNION that is a scalar subquery
		return g.generateNestedSelect(enclosing, shape, kinds...)
	}
	query := g.generateNestedSelect(enclosing, shapeUnlimited, kinds...) + g.pickText(" UNION ", " UNION ALL ") +
		g.generateNestedSelect(enclosing, shapeUnlimited, kinds...)
	if shape == shapeTable && g.drawOneIn(2) {
		query += " ORDER BY 4 DESC, n, 2, id LIMIT 3"
	}
	return query
}

func newNestedScope(depth int) nestedScope {
	return nestedScope{depth: depth, tables: slices.Concat(nestedTables, nestedTables, []string{"whole", "swapped", "grouped"})}
}

var nestedForms = []queryForm{
	{"one level", func(g *generator) statement {
		return statement{text: g.generateNestedQuery(newNestedScope(1), shapeTable, nestedKinds...)}
	}},
	{"two levels", func(g *generator) statement {
		return statement{text: g.generateNestedQuery(newNestedScope(2), shapeTable, nestedKinds...)}
	}},
	{"three levels", func(g *generator) statement {
		return statement{text: g.generateNestedSelect(newNestedScope(3), shapeTable, kindNumber, kindNumber)}
	}},
	{"common table levels", func(g *generator) statement {
		scope := newNestedScope(2)
		scope.tables = []string{"a", "w", "w"}
		return statement{text: fmt.Sprintf("WITH w AS (%s) %s", g.generateNestedQuery(newNestedScope(1), shapeTable, nestedKinds...),
			g.generateNestedSelect(scope, shapeTable, kindNumber, kindNumber))}
	}},
	{"write levels", (*generator).generateNestedWrite},
}

// sortedForm selects and sorts by the same columns, so that the order of its rows is defined.
var sortedForm = queryForm{"sorted levels", func(g *generator) statement {
	source, scope := g.generateNestedSource(newNestedScope(2 + g.random.IntN(2)))
	first, second, direction := pickElement(g, scope.own), pickElement(g, scope.own), g.pickText("", " DESC")
	template := g.pickText("SELECT %[1]s FROM %[3]s ORDER BY %[1]s%[4]s", "SELECT %s, %s FROM %s ORDER BY 1%s, 2%[4]s")
	return statement{text: fmt.Sprintf(template, first, second, source, direction) + g.pickText("", " LIMIT 2"), isOrdered: true}
}}

// generateNestedWrite changes the table c, which no view reads.
func (g *generator) generateNestedWrite() statement {
	scope := newNestedScope(1 + g.random.IntN(2))
	scope.tables = slices.DeleteFunc(scope.tables, func(name string) bool { return name == "c" })
	source := g.generateNestedQuery(scope, shapeTable, nestedKinds...)
	scope.own = []string{"c.id", "c.k", "c.n", "c.s"}
	return statement{isWrite: true, changedTable: "c", text: g.pickText(
		"DELETE FROM c WHERE "+g.generateNestedCondition(scope),
		"UPDATE c SET n = "+g.generateNestedValue(scope, kindNumber)+" WHERE "+g.generateNestedCondition(scope),
		"INSERT INTO c SELECT 10 + ROW_NUMBER() OVER (ORDER BY k, n, s), k, n, LEFT(s, 8) FROM ("+source+") x",
	)}
}
