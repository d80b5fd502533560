package mysql_test

import "fmt"

// generateValue returns a value of the column's type, which can be NULL or break a constraint.
func (g *generator) generateValue(assigned column) string {
	if assigned.isNullable && g.drawOneIn(5) {
		return "NULL"
	}
	return g.pickLiteral(assigned.values)
}

// generateRow returns a tuple. It has at most one NULL in a NOT NULL column, which is never a key column.
func (g *generator) generateRow(target table) string {
	required := pickElement(g, target.columns[target.keyColumnCount:])
	return "(" + joinMapped(target.columns, ", ", func(assigned column) string {
		assigned.isNullable = assigned.isNullable || assigned == required
		return g.generateValue(assigned)
	}) + ")"
}

// generateRows returns INSERT statements that fill every table, if those that break a constraint are skipped.
func (g *generator) generateRows() (inserts []statement) {
	const rowCount = 30
	for _, target := range tables {
		for range rowCount {
			inserts = append(inserts, g.finishStatement(statement{
				isWrite: true, text: fmt.Sprintf("INSERT INTO %s VALUES %s", target.name, g.generateRow(target)),
			}))
		}
	}
	return inserts
}

func (g *generator) generateAssignment(assigned column) string {
	if assigned.domain == intDomain && g.drawOneIn(2) {
		return fmt.Sprintf("%s = %[1]s %s 1", assigned.name, g.pickText("+", "-"))
	}
	return assigned.name + " = " + g.generateValue(assigned)
}

// generateWrite returns a statement that changes rows or controls the transaction.
func (g *generator) generateWrite() statement {
	target := pickElement(g, tables[:3+3*g.random.IntN(2)])
	assigned := pickElement(g, target.columns)
	var text string
	switch g.random.IntN(12) {
	case 0, 1:
		text = fmt.Sprintf("INSERT INTO %s VALUES %s", target.name, g.generateRow(target))
	case 2:
		text = fmt.Sprintf("INSERT INTO %s VALUES %s, %s", target.name, g.generateRow(target), g.generateRow(target))
	case 3:
		text = fmt.Sprintf("REPLACE INTO %s VALUES %s", target.name, g.generateRow(target))
	case 4, 5:
		text = fmt.Sprintf("INSERT INTO %s VALUES %s ON DUPLICATE KEY UPDATE %s", target.name, g.generateRow(target),
			g.pickText(g.generateAssignment(assigned), fmt.Sprintf("%s = VALUES(%[1]s)", assigned.name)))
	case 6, 7:
		// Whether a multi-row update breaks a constraint can depend on its order.
		text = fmt.Sprintf("UPDATE %s SET %s WHERE %s ORDER BY %s%s", target.name, g.generateAssignment(assigned), g.generateCondition(target.columns),
			g.generateTotalOrder(target), g.pickText("", " LIMIT 1"))
	case 8:
		text = fmt.Sprintf("DELETE FROM %s WHERE %s%s",
			target.name, g.generateCondition(target.columns), g.pickText("", " ORDER BY "+g.generateTotalOrder(target)+" LIMIT 2"))
	case 9:
		text = g.generateJoinedWrite()
	default:
		text = g.pickText("BEGIN", "BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT a", "SAVEPOINT a", "SAVEPOINT b", "ROLLBACK TO a",
			"ROLLBACK TO a", "ROLLBACK TO b", "RELEASE SAVEPOINT a")
	}
	return statement{isWrite: true, text: text}
}

// generateJoinedWrite returns a write to notes, which has no children, that depends on another table.
func (g *generator) generateJoinedWrite() string {
	notes := tables[2]
	g.aliasCount++
	reference, other := g.pickTable()
	for other.name == notes.name {
		reference, other = g.pickTable()
	}
	left, right := g.pickPair(notes.columns, other.columns)
	filter := g.generateCondition(other.columns)
	return g.pickText(
		fmt.Sprintf("UPDATE notes JOIN %s ON %s = %s SET score = score + 1 WHERE %s", reference, left.name, right.name, filter),
		fmt.Sprintf("UPDATE notes SET score = (SELECT COUNT(*) FROM %s WHERE %s = %s AND %s)", reference, left.name, right.name, filter),
		fmt.Sprintf("DELETE notes FROM notes JOIN %s ON %s = %s WHERE %s", reference, left.name, right.name, filter),
		fmt.Sprintf("DELETE FROM notes WHERE %s IN (SELECT %s FROM %s WHERE %s)", left.name, right.name, reference, filter),
		fmt.Sprintf("INSERT INTO notes (tag, line) SELECT 'copy', t%d.id FROM %s WHERE %s", g.aliasCount, reference, filter),
	)
}
