package mysql_test

import (
	"fmt"
	"regexp"
	"slices"
)

// valueKind is the kind of a computed value, as a template names it.
type valueKind string

const (
	kindNumber valueKind = "{number}"
	kindText   valueKind = "{text}"
	kindDate   valueKind = "{date}"
)

// templatesByKind holds expressions whose placeholders stand for other expressions. None is a DOUBLE, whose last
// digits and text differ between servers.
var templatesByKind = map[valueKind][]string{
	kindNumber: {
		"({number} + {number})", "({number} - {number})", "({number} * {number})", "({number} DIV {number})",
		"(1 + {number} % {number})", // MariaDB tells a remainder of -0 from 0
		"ROUND({number} / {number}, 2)", "(-{number})", "ABS({number})", "SIGN({number})", "ROUND({number})", "ROUND({number}, 1)",
		"TRUNCATE({number}, 1)", "FLOOR({number})", "CEIL({number})", "CAST({number} AS SIGNED)", "CAST({number} AS DECIMAL(30,1))",
		"COALESCE({number}, {number})", "IFNULL({number}, {number})", "NULLIF({number}, {number})", "GREATEST({number}, {number})",
		"IF({number}, {number}, {number})", "CASE {number} WHEN {number} THEN {number} ELSE {number} END",
		"({number} < {number})", "({number} = {number})", "({number} IN ({number}, {number}))", "({number} BETWEEN {number} AND {number})",
		"CHAR_LENGTH({text})", "LENGTH({text})", "LOCATE({text}, 'bAb a')", "LOCATE('B', {text})", "FIELD({text}, {text}, {text})", "STRCMP({text}, {text})",
		"({text} = {text})", "({text} < {text})", "({text} IN ({text}, 'A'))", "({text} LIKE 'a%')", "ASCII({text})",
		"YEAR({date})", "DAY({date})", "WEEKDAY({date})", "WEEK({date}, 3)", "DATEDIFF({date}, {date})", "({date} <= {date})",
		"TIMESTAMPDIFF(DAY, {date}, {date})", "TIMESTAMPDIFF(MONTH, {date}, {date})",
	},
	kindText: {
		"CONCAT({text}, {text})", "CONCAT_WS('-', {text}, {text})", "UPPER({text})", "LOWER({text})", "TRIM({text})", "RTRIM({text})",
		"REVERSE({text})", "LEFT({text}, 2)", "RIGHT({text}, 1)", "SUBSTRING({text}, 2)", "SUBSTRING({text}, -2, 1)", "REPEAT({text}, 2)",
		"LPAD({text}, 4, 'é')", "RPAD({text}, 2, 'x')", "REPLACE({text}, 'a', IFNULL({text}, 'x'))", "INSERT({text}, 1, 1, {text})",
		"SUBSTRING_INDEX({text}, 'b', 1)", "COALESCE({text}, {text})", "IFNULL({text}, {text})", "NULLIF({text}, {text})",
		"IF({number}, {text}, {text})", "CASE WHEN {number} > 1 THEN {text} ELSE {text} END", "CONCAT({text}, DATE({date}))",
	},
	kindDate: {
		"({date} - INTERVAL 1 MONTH)", "({date} - INTERVAL 1 YEAR)", "DATE_SUB({date}, INTERVAL 36 HOUR)", "DATE({date})", "LAST_DAY({date})",
		"CAST({date} AS DATE)", "COALESCE({date}, {date})", "IFNULL({date}, {date})", "GREATEST({date}, {date})", "IF({number}, {date}, {date})",
	},
}

var literalsByKind = map[valueKind][]string{
	kindNumber: {"0", "1", "2", "200", "0.5", "2.25"},
	kindText:   {"'a'", "'B'", "'ab '", "'é'", "''"},
	kindDate:   {"CAST('2024-03-31' AS DATE)", "CAST('2023-01-31 23:00:00' AS DATETIME)"},
}

var placeholderPattern = regexp.MustCompile(`\{\w+}`)

// operandColumns holds the columns for each kind of value. Those of text have one collation, and any text
// expression has one of them, so that the connection's collation never applies.
type operandColumns map[valueKind][]column

func (g *generator) pickOperandColumns(columns []column) operandColumns {
	filterDomains := func(domains ...*domain) []column {
		return slices.DeleteFunc(slices.Clone(columns), func(candidate column) bool { return !slices.Contains(domains, candidate.domain) })
	}
	return operandColumns{
		kindNumber: filterDomains(keyDomain, intDomain, tinyDomain, decimalDomain),
		kindText:   filterDomains(pickElement(g, []*domain{textDomain, collatedDomain, collatedDomain, unicodeDomain, paddedDomain, enumDomain})),
		kindDate:   filterDomains(dateDomain, datetimeDomain),
	}
}

// generateFunction returns an expression of at most depth nested templates. Only a template's later operands
// can be literals.
func (g *generator) generateFunction(operands operandColumns, kind valueKind, depth int) string {
	if depth == 0 || g.drawOneIn(5) {
		return pickElement(g, operands[kind]).name
	}
	lacksColumn := func(placeholder string) bool { return len(operands[valueKind(placeholder)]) == 0 }
	template := pickElement(g, slices.DeleteFunc(slices.Clone(templatesByKind[kind]), func(candidate string) bool {
		return slices.ContainsFunc(placeholderPattern.FindAllString(candidate, -1), lacksColumn)
	}))
	hasColumn := map[valueKind]bool{}
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		operandKind := valueKind(placeholder)
		if hasColumn[operandKind] && g.drawOneIn(2) {
			return pickElement(g, literalsByKind[operandKind])
		}
		hasColumn[operandKind] = true
		return g.generateFunction(operands, operandKind, depth-1)
	})
}

// generateAnyFunction returns an expression of a kind for which operands has a column.
func (g *generator) generateAnyFunction(operands operandColumns, depth int) string {
	for {
		if kind := pickElement(g, []valueKind{kindNumber, kindNumber, kindText, kindDate}); len(operands[kind]) > 0 {
			return g.generateFunction(operands, kind, depth)
		}
	}
}

func (g *generator) generateFunctionQuery() statement {
	reference, source := g.pickTable()
	operands, keys := g.pickOperandColumns(source.columns), listNames(source.getKeyColumns())
	if g.drawOneIn(4) {
		return statement{text: fmt.Sprintf("SELECT %s FROM %s WHERE %s", keys, reference, g.generateFunction(operands, kindNumber, 2))}
	}
	return statement{text: fmt.Sprintf("SELECT %s, %s FROM %s", keys, g.generateAnyFunction(operands, 2), reference)}
}

// generateComputedKeyQuery groups, sorts or joins by a computed value.
func (g *generator) generateComputedKeyQuery() statement {
	reference, source := g.pickTable()
	operands, order := g.pickOperandColumns(source.columns), g.generateTotalOrder(source)
	key, number := g.generateAnyFunction(operands, 1), g.generateFunction(operands, kindNumber, 1)
	if g.drawOneIn(4) {
		return statement{isOrdered: true, text: fmt.Sprintf("SELECT %s FROM %s ORDER BY %s, %s", listNames(source.getKeyColumns()), reference, key, order)}
	}
	return statement{text: g.pickText(
		fmt.Sprintf("SELECT COUNT(*), SUM(%s), AVG(%[1]s), 10 * AVG(%[1]s) FROM %s GROUP BY %s", number, reference, key),
		// MariaDB's GROUP_CONCAT sorts NULL as zero, so this order has no nullable column.
		fmt.Sprintf("SELECT GROUP_CONCAT(%s ORDER BY %s) FROM %s GROUP BY %s", source.columns[0].name, listNames(source.getKeyColumns()), reference, key),
		fmt.Sprintf("SELECT COUNT(DISTINCT %s) FROM %s HAVING MAX(%s) > 1", key, reference, number),
		fmt.Sprintf("SELECT COUNT(*) FROM (SELECT DISTINCT %s AS k FROM %s) d", key, reference),
		fmt.Sprintf("WITH d AS (SELECT %s AS k FROM %s) SELECT COUNT(*) FROM d a JOIN d b USING (k)", key, reference),
		fmt.Sprintf("SELECT %s, COUNT(*) OVER (PARTITION BY %s) FROM %s", listNames(source.getKeyColumns()), key, reference),
	)}
}

// generateRowQuery compares rows of two columns with a list or a subquery.
func (g *generator) generateRowQuery() statement {
	reference, source := g.pickTable()
	innerReference, inner := g.pickTable()
	firstLeft, firstRight := g.pickPair(source.columns, inner.columns)
	secondLeft, secondRight := g.pickPair(source.columns, inner.columns)
	generateRow := func() string { return fmt.Sprintf("(%s, %s)", g.generateValue(firstLeft), g.generateValue(secondLeft)) }
	test := g.pickText(
		fmt.Sprintf("%s %s", g.pickOperator(), generateRow()),
		fmt.Sprintf("%sIN (%s, %s)", g.pickNegation(), generateRow(), generateRow()),
		fmt.Sprintf("%sIN (SELECT %s, %s FROM %s%s)", g.pickNegation(), firstRight.name, secondRight.name, innerReference,
			g.generateOptionalCondition("WHERE", inner.columns)),
	)
	return statement{text: fmt.Sprintf("SELECT %s FROM %s WHERE (%s, %s) %s",
		listNames(source.getKeyColumns()), reference, firstLeft.name, secondLeft.name, test)}
}
