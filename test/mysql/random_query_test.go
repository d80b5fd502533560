package mysql_test

import (
	"fmt"
	"slices"
)

// queryForm is a kind of generated query.
type queryForm struct {
	name     string
	generate func(*generator) statement
}

var queryForms = []queryForm{
	{"range", (*generator).generateRangeQuery},
	{"projection", (*generator).generateProjectionQuery},
	{"order", (*generator).generateOrderedQuery},
	{"join", (*generator).generateJoinQuery},
	{"subquery", (*generator).generateSubqueryQuery},
	{"group", (*generator).generateGroupedQuery},
	{"distinct", (*generator).generateDistinctQuery},
	{"window", (*generator).generateWindowQuery},
	{"set", (*generator).generateSetQuery},
	{"derived", (*generator).generateDerivedQuery},
	{"scalar", (*generator).generateScalarQuery},
	{"function", (*generator).generateFunctionQuery},
	{"computed key", (*generator).generateComputedKeyQuery},
	{"row", (*generator).generateRowQuery},
}

func (g *generator) generateRangeQuery() statement {
	reference, source := g.pickTable()
	return statement{text: fmt.Sprintf("SELECT * FROM %s WHERE %s", reference, g.generateCondition(source.columns))}
}

func (g *generator) generateProjectionQuery() statement {
	reference, source := g.pickTable()
	condition := g.generateCondition(source.columns)
	if g.drawOneIn(3) {
		condition = g.generateSubqueryTest(source.columns)
	}
	return statement{text: fmt.Sprintf("SELECT %s, %s FROM %s", listNames(source.getKeyColumns()), condition, reference)}
}

func (g *generator) generateOrderedQuery() statement {
	reference, source := g.pickTable()
	return statement{isOrdered: true, text: fmt.Sprintf("SELECT %s FROM %s%s ORDER BY %s%s", listNames(source.getKeyColumns()), reference,
		g.generateOptionalCondition("WHERE", source.columns), g.generateTotalOrder(source), g.pickText("", " LIMIT 1",
			" LIMIT 5", " LIMIT 3 OFFSET 2"))}
}

// generateJoin returns a join of tableCount tables, its columns, and those of them that are primary keys.
func (g *generator) generateJoin(tableCount int) (source string, columns, keyColumns []column) {
	for index := range tableCount {
		reference, joined := g.pickTable()
		if index == 0 {
			source = reference
		} else {
			source += fmt.Sprintf(" %s %s ON %s", g.pickText("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"), reference,
				g.generateJoinCondition(columns, joined.columns))
			if g.drawOneIn(4) {
				source += " AND " + g.generateComparison(slices.Concat(columns, joined.columns))
			}
		}
		columns, keyColumns = slices.Concat(columns, joined.columns), slices.Concat(keyColumns, joined.getKeyColumns())
	}
	return source + g.generateOptionalCondition("WHERE", columns), columns, keyColumns
}

func (g *generator) generateJoinQuery() statement {
	source, _, keyColumns := g.generateJoin(2 + g.random.IntN(2))
	return statement{text: fmt.Sprintf("SELECT %s FROM %s", listNames(keyColumns), source)}
}

func (g *generator) generateSubqueryQuery() statement {
	reference, source := g.pickTable()
	return statement{text: fmt.Sprintf("SELECT %s FROM %s WHERE %s%s", listNames(source.getKeyColumns()), reference,
		g.generateSubqueryTest(source.columns), g.generateOptionalCondition(g.pickText("AND", "OR"), source.columns))}
}

func (g *generator) generateGroupedQuery() statement {
	source, columns, _ := g.generateJoin(1 + g.random.IntN(2))
	if g.drawOneIn(3) {
		return statement{picksRepresentative: true, text: fmt.Sprintf("SELECT %s FROM %s", g.generateAggregate(columns), source)}
	}
	keys := listNames(g.pickColumns(columns))
	return statement{
		picksRepresentative: true,
		text: fmt.Sprintf("SELECT %s, %s FROM %s GROUP BY %s%s",
			keys, g.generateAggregate(columns), source, keys, g.pickText("", "", " HAVING COUNT(*) > 1")),
	}
}

// pickColumns returns one or two different columns.
func (g *generator) pickColumns(columns []column) []column {
	return slices.Compact([]column{pickElement(g, columns), pickElement(g, columns)}[g.random.IntN(2):])
}

func (g *generator) generateDistinctQuery() statement {
	source, columns, _ := g.generateJoin(1 + g.random.IntN(2))
	keys := listNames(g.pickColumns(columns))
	query := statement{picksRepresentative: true, isOrdered: g.drawOneIn(2), text: fmt.Sprintf("SELECT DISTINCT %s FROM %s", keys, source)}
	if query.isOrdered {
		query.text += " ORDER BY " + keys + " LIMIT 4"
	}
	return query
}

func (g *generator) generateWindowQuery() statement {
	reference, source := g.pickTable()
	number := pickElement(g, filterFamily(source.columns, numberFamily)).name
	partition := g.pickText("", "PARTITION BY "+pickElement(g, source.columns).name+" ")
	aggregate := fmt.Sprintf("%s(%s)", g.pickText("SUM", "COUNT", "MIN", "MAX", "AVG"), number)
	var window string
	switch g.random.IntN(5) {
	case 4:
		signedColumns := slices.DeleteFunc(filterFamily(source.columns, numberFamily), func(key column) bool { return key.domain == unsignedDomain }) // MariaDB fails below 0
		window = fmt.Sprintf("%s OVER (%sORDER BY %s%s RANGE BETWEEN %s AND %s)", aggregate, partition, pickElement(g, signedColumns).name, g.pickText("", " DESC"),
			g.pickText("UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"), g.pickText("CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"))
	case 0:
		window = fmt.Sprintf("%s OVER (%sORDER BY %s%s)",
			g.pickText("RANK()", "DENSE_RANK()", aggregate), partition, pickElement(g, source.columns).name, g.pickText("", " DESC"))
	case 1:
		window = fmt.Sprintf("%s OVER (%sORDER BY %s)",
			g.pickText("ROW_NUMBER()", "LAG("+number+")", "LEAD("+number+", 2)", "FIRST_VALUE("+number+")", "NTILE(3)",
				aggregate), partition, g.generateTotalOrder(source))
	case 2:
		window = fmt.Sprintf("%s OVER (%sORDER BY %s ROWS BETWEEN %s AND %s)", aggregate, partition, g.generateTotalOrder(source),
			g.pickText("UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"), g.pickText("CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"))
	default:
		window = fmt.Sprintf("%s OVER (%s)", aggregate, partition)
	}
	return statement{text: fmt.Sprintf("SELECT %s, %s FROM %s%s", listNames(source.getKeyColumns()), window, reference, g.generateOptionalCondition("WHERE", source.columns))}
}

func (g *generator) generateSetQuery() statement {
	leftReference, leftTable := g.pickTable()
	rightReference, rightTable := g.pickTable()
	left, right := g.pickPair(leftTable.columns, rightTable.columns)
	suffix := g.pickText("", " ORDER BY 1", " ORDER BY 1 DESC LIMIT 3 OFFSET 1")
	if left.domain == enumDomain { // MySQL sorts the result as text, and MariaDB as an ENUM
		suffix = ""
	}
	return statement{picksRepresentative: true, isOrdered: suffix != "", text: fmt.Sprintf("SELECT %s FROM %s%s %s%s SELECT %s FROM %s%s%s",
		left.name, leftReference, g.generateOptionalCondition("WHERE", leftTable.columns), g.pickText("UNION", "INTERSECT",
			"EXCEPT"), g.pickText("", " ALL"),
		right.name, rightReference, g.generateOptionalCondition("WHERE", rightTable.columns), suffix)}
}

// generateDerivedQuery filters or joins the result of a subquery, into which a planner can push conditions.
func (g *generator) generateDerivedQuery() statement {
	reference, source := g.pickTable()
	key, number := pickElement(g, source.columns), pickElement(g, filterFamily(source.columns, numberFamily))
	filtered := reference + g.generateOptionalCondition("WHERE", source.columns)
	inner := g.pickText(
		fmt.Sprintf("SELECT %s AS k, %s AS n FROM %s", key.name, number.name, filtered),
		fmt.Sprintf("SELECT DISTINCT %s AS k, %s AS n FROM %s", key.name, number.name, filtered),
		fmt.Sprintf("SELECT %s AS k, %s AS n FROM %s ORDER BY %s LIMIT 5", key.name, number.name, filtered, g.generateTotalOrder(source)),
		fmt.Sprintf("SELECT %s AS k, %s(%s) AS n FROM %s GROUP BY %[1]s", key.name, g.pickText("COUNT", "SUM", "MAX"), number.name, filtered),
		fmt.Sprintf("SELECT %s AS k, ROW_NUMBER() OVER (ORDER BY %s) AS n FROM %s", key.name, g.generateTotalOrder(source), filtered),
	)
	columns, prefix, derived := []column{{"d.k", key.domain, true}, {"d.n", number.domain, true}}, "", "("+inner+") d"
	if g.drawOneIn(3) {
		prefix, derived = "WITH d AS ("+inner+") ", "d"
	}
	selected := columns
	if g.drawOneIn(2) {
		joinedReference, joined := g.pickTable()
		derived += fmt.Sprintf(" %s %s ON %s",
			g.pickText("JOIN", "LEFT JOIN", "RIGHT JOIN"), joinedReference, g.generateJoinCondition(columns, joined.columns))
		selected, columns = slices.Concat(columns, joined.getKeyColumns()), slices.Concat(columns, joined.columns)
	}
	// LIKE can tell apart the values of which DISTINCT or GROUP BY keeps any one.
	filterColumns := slices.DeleteFunc(slices.Clone(columns), func(filtered column) bool {
		return filtered.domain == collatedDomain || filtered.domain == paddedDomain || filtered.domain == unicodeDomain
	})
	return statement{
		picksRepresentative: true,
		text: fmt.Sprintf("%sSELECT %s FROM %s%s",
			prefix, listNames(selected), derived, g.generateOptionalCondition("WHERE", filterColumns)),
	}
}

// generateScalarQuery selects a computed value or a correlated subquery.
func (g *generator) generateScalarQuery() statement {
	reference, source := g.pickTable()
	innerReference, inner := g.pickTable()
	numbers := slices.DeleteFunc(filterFamily(source.columns, numberFamily), func(operand column) bool { return operand.domain == unsignedDomain })
	left, right := pickElement(g, numbers).name, pickElement(g, numbers).name
	value := g.pickText(
		fmt.Sprintf("%s %s %s", left, g.pickText("+", "-", "*", "DIV", "%"), right),
		fmt.Sprintf("%s(%s, %s)", g.pickText("COALESCE", "IFNULL", "NULLIF", "GREATEST", "LEAST"), left, right),
		fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", g.generateCondition(source.columns), left, right),
		fmt.Sprintf("CASE %s WHEN %s THEN 1 ELSE 0 END", left, right),
		fmt.Sprintf("(SELECT %s FROM %s WHERE %s)",
			g.generateAggregate(inner.columns), innerReference, g.generateJoinCondition(source.columns, inner.columns)),
		fmt.Sprintf("(SELECT %s FROM %s WHERE %s ORDER BY %s LIMIT 1)", pickElement(g, inner.columns).name, innerReference,
			g.generateJoinCondition(source.columns, inner.columns), g.generateTotalOrder(inner)),
	)
	return statement{picksRepresentative: true, text: fmt.Sprintf("SELECT %s, %s FROM %s", listNames(source.getKeyColumns()), value, reference)}
}
