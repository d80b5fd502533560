package mysql_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// parameterMark surrounds each literal that a prepared statement can take as a parameter.
const parameterMark = "\x00"

// generator writes random SQL whose result is defined: every LIMIT and window frame has a total order.
type generator struct {
	source *rand.PCG // of random
	random *rand.Rand
	// literalRandom, if set, chooses the literals of columns instead of random.
	literalRandom *rand.Rand
	aliasCount    int
}

func newGenerator(seed uint64) *generator {
	source := rand.NewPCG(seed, 0)
	return &generator{source: source, random: rand.New(source)}
}

// generateVariants returns statements that differ only in their literals, so that the later ones reuse a plan.
func (g *generator) generateVariants(generate func(*generator) statement) (variants []statement) {
	g.literalRandom = rand.New(rand.NewPCG(g.random.Uint64(), 0))
	defer func() { g.literalRandom = nil }()
	start := *g.source
	for range variantCount {
		*g.source = start
		variants = append(variants, g.finishStatement(generate(g)))
	}
	return variants
}

func (g *generator) pickLiteral(literals []string) string {
	return markParameter(literals[cmp.Or(g.literalRandom, g.random).IntN(len(literals))])
}

func pickElement[Element any](g *generator, elements []Element) Element {
	return elements[g.random.IntN(len(elements))]
}

func (g *generator) pickText(texts ...string) string { return pickElement(g, texts) }

// drawOneIn returns true with probability 1/count.
func (g *generator) drawOneIn(count int) bool { return g.random.IntN(count) == 0 }

// finishStatement turns the marked literals of one statement in four into parameters.
func (g *generator) finishStatement(draft statement) statement {
	g.aliasCount = 0
	parts, isPrepared := strings.Split(draft.text, parameterMark), g.drawOneIn(4)
	for index := 1; isPrepared && index < len(parts); index += 2 {
		if number, err := strconv.ParseInt(parts[index], 10, 64); err == nil {
			draft.arguments, parts[index] = append(draft.arguments, number), "?"
		} else if strings.HasPrefix(parts[index], "'") {
			draft.arguments, parts[index] = append(draft.arguments, strings.Trim(parts[index], "'")), "?"
		}
	}
	draft.text = strings.Join(parts, "")
	return draft
}

func markParameter(literal string) string { return parameterMark + literal + parameterMark }

// pickTable returns a reference to a table under a new alias, and the table with qualified column names.
func (g *generator) pickTable() (reference string, qualified table) {
	g.aliasCount++
	qualified = pickElement(g, tables)
	if g.aliasCount > 1 && g.drawOneIn(2) {
		qualified = pickElement(g, tables[:3]) // the related tables
	}
	alias := fmt.Sprint("t", g.aliasCount)
	reference = qualified.name + " " + alias
	if g.aliasCount == 1 && g.drawOneIn(2) { // several of the planner's rules skip a table with an alias
		reference, alias = qualified.name, qualified.name
	}
	qualified.columns = slices.Clone(qualified.columns)
	for index := range qualified.columns {
		qualified.columns[index].name = alias + "." + qualified.columns[index].name
	}
	return reference, qualified
}

func filterFamily(columns []column, family string) []column {
	return slices.DeleteFunc(slices.Clone(columns), func(candidate column) bool { return candidate.family != family })
}

// pickPair returns comparable columns. Every table has a number, so there is a pair.
func (g *generator) pickPair(leftColumns, rightColumns []column) (left, right column) {
	for {
		if left, right = pickElement(g, leftColumns), pickElement(g, rightColumns); left.family == right.family {
			return left, right
		}
	}
}

func (g *generator) pickBound(compared column) string {
	switch {
	case g.drawOneIn(25) && compared.family != "big": // MariaDB runs BETWEEN with a NULL bound in DOUBLE
		return "NULL"
	case g.drawOneIn(3):
		return g.pickLiteral(compared.bounds)
	default:
		return g.pickLiteral(compared.values)
	}
}

func (g *generator) pickOperator() string {
	return g.pickText("=", "=", "=", "<", "<=", ">", ">=", "<>", "<=>")
}

func (g *generator) pickNegation() string { return g.pickText("", "", "NOT ") }

// generateComparison returns a condition on one column, of a form from which an index range can be derived.
func (g *generator) generateComparison(columns []column) string {
	compared := pickElement(g, columns)
	isPaddedKey := compared.family == "padded" && !compared.isNullable
	switch choice := g.random.IntN(10); {
	case choice == 0:
		return fmt.Sprintf("%s IS %sNULL", compared.name, g.pickNegation())
	case choice == 1:
		if isPaddedKey { // MariaDB's index range can miss rows that its scan finds. meshdb ignores these comments.
			compared.name = "/*M! CONCAT( */ " + compared.name + " /*M! ) */"
		}
		return fmt.Sprintf("%s %sBETWEEN %s AND %s", compared.name, g.pickNegation(), g.pickBound(compared), g.pickBound(compared))
	case choice == 2:
		return fmt.Sprintf("%s %sIN (%s, %s)", compared.name, g.pickNegation(), g.pickBound(compared), g.pickBound(compared))
	case choice == 3:
		return fmt.Sprintf("%s %s %s", g.pickBound(compared), g.pickOperator(), compared.name)
	case choice < 7 && slices.Contains([]string{"text", "collated", "padded", "unicode"}, compared.family):
		pattern := g.pickText("'a%'", "'A%'", "'ab%'", "'a_'", "'a %'", "'%b'", "'é%'", "'a'", "'%'", "''", "'a_c%'", "'z%'")
		// Under PAD SPACE, MariaDB's index range misses a final tab: for two of the patterns, and for any in the padded key.
		// An expression makes it compare each row.
		operand := compared.name
		if isPaddedKey || compared.family != "text" && (pattern == "'a_'" || pattern == "'a %'") {
			operand = "CONCAT(" + operand + ")"
		}
		return fmt.Sprintf("%s %sLIKE %s", operand, g.pickNegation(), markParameter(pattern))
	default:
		return fmt.Sprintf("%s %s %s", compared.name, g.pickOperator(), g.pickBound(compared))
	}
}

func (g *generator) generateCondition(columns []column) string {
	switch g.random.IntN(12) {
	case 0, 1:
		return fmt.Sprintf("(%s AND %s)", g.generateCondition(columns), g.generateCondition(columns))
	case 2:
		return fmt.Sprintf("(%s OR %s)", g.generateCondition(columns), g.generateCondition(columns))
	case 4: // can be a union of index lookups
		left, right := pickElement(g, columns), pickElement(g, columns)
		return fmt.Sprintf("(%s = %s OR %s = %s)", left.name, g.pickBound(left), right.name, g.pickBound(right))
	case 3:
		return fmt.Sprintf("NOT (%s)", g.generateCondition(columns))
	default:
		return g.generateComparison(columns)
	}
}

// generateOptionalCondition returns keyword and a condition, or nothing.
func (g *generator) generateOptionalCondition(keyword string, columns []column) string {
	if g.drawOneIn(2) {
		return ""
	}
	return " " + keyword + " " + g.generateCondition(columns)
}

func (g *generator) generateJoinCondition(leftColumns, rightColumns []column) string {
	left, right := g.pickPair(leftColumns, rightColumns)
	condition := fmt.Sprintf("%s %s %s", left.name, g.pickText("=", "=", g.pickOperator()), right.name)
	if g.drawOneIn(5) {
		return fmt.Sprintf("(%s %s %s)", condition, g.pickText("AND", "OR"), g.generateJoinCondition(leftColumns, rightColumns))
	}
	return condition
}

// generateSubqueryTest returns a condition with a subquery, which can refer to outerColumns.
func (g *generator) generateSubqueryTest(outerColumns []column) string {
	reference, inner := g.pickTable()
	left, right := g.pickPair(outerColumns, inner.columns)
	source := reference + g.generateOptionalCondition("WHERE", inner.columns)
	if g.drawOneIn(2) {
		source = reference + " WHERE " + g.generateJoinCondition(outerColumns, inner.columns) + g.generateOptionalCondition("AND", slices.Concat(inner.columns, outerColumns))
	} else if g.drawOneIn(5) {
		source = reference + " WHERE " + g.generateSubqueryTest(inner.columns)
	}
	switch choice := g.random.IntN(5); {
	case choice < 2:
		return fmt.Sprintf("%sEXISTS (SELECT 1 FROM %s)", g.pickText("", "NOT "), source)
	case choice == 2 && right.domain != enumDomain:
		return fmt.Sprintf("%s %s (SELECT %s(%s) FROM %s)", left.name, g.pickOperator(), g.pickText("MIN", "MAX"), right.name, source)
	default:
		return fmt.Sprintf("%s %sIN (SELECT %s FROM %s)", left.name, g.pickText("", "NOT "), right.name, source)
	}
}

func (g *generator) generateAggregate(columns []column) string {
	operand, number := pickElement(g, columns), pickElement(g, filterFamily(columns, numberFamily))
	switch g.random.IntN(6) {
	case 0:
		return "COUNT(*)"
	case 1:
		return fmt.Sprintf("COUNT(%s%s)", g.pickText("", "DISTINCT "), operand.name)
	case 2:
		return fmt.Sprintf("%s(%s%s)", g.pickText("SUM", "AVG"), g.pickText("", "", "DISTINCT "), number.name)
	case 3:
		return fmt.Sprintf("SUM(%s)", pickElement(g, append(filterFamily(columns, "big"), number)).name)
	default:
		return fmt.Sprintf("%s(%s)", g.pickText("MIN", "MAX"), operand.name)
	}
}

// generateTotalOrder returns an ORDER BY list that ends with the primary key.
func (g *generator) generateTotalOrder(ordered table) string {
	var columns []column
	for range g.random.IntN(3) {
		columns = append(columns, pickElement(g, ordered.columns))
	}
	direction := g.pickText("", " DESC")
	return joinMapped(append(columns, ordered.getKeyColumns()...), ", ", func(key column) string {
		return key.name + g.pickText(direction, direction, direction, " DESC")
	})
}
