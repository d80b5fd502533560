package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// wideGenerator adds to statementGenerator a third table, references to UNIQUE and composite keys, every ON DELETE
// action, and notes that fit only some column types.
type wideGenerator struct {
	statementGenerator
	// parentColumns are the columns of patients that visits refer to, and deleteAction is that foreign key's.
	parentColumns, deleteAction string
	hasRetypes                  bool
}

const compositeColumns = "ward, code"

func newWideGenerator(random *rand.Rand) *wideGenerator {
	return &wideGenerator{
		statementGenerator: statementGenerator{random: random}, parentColumns: chooseItem(random, "id", "code", compositeColumns),
		deleteAction: chooseItem(random, "CASCADE", "CASCADE", "SET NULL", "RESTRICT"), hasRetypes: random.IntN(3) == 0,
	}
}

func (g *wideGenerator) isComposite() bool { return g.parentColumns == compositeColumns }

func (g *wideGenerator) getSchema() string {
	uniqueColumns := "code"
	if g.isComposite() {
		uniqueColumns = compositeColumns
	}
	return fmt.Sprintf(`
CREATE TABLE patients (id INT PRIMARY KEY, ward INT, code INT, tag INT, note INT, stock INT,
	drug INT COMMENT 'mesh:group=dosage', dose INT COMMENT 'mesh:group=dosage', UNIQUE (%s));
CREATE TABLE visits (id INT PRIMARY KEY, ward INT, patient INT, tag INT, note INT,
	FOREIGN KEY (%s) REFERENCES patients (%s) ON DELETE %s ON UPDATE CASCADE);
CREATE TABLE samples (id INT PRIMARY KEY, visit INT, tag INT, note INT,
	FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE ON UPDATE CASCADE)`, uniqueColumns, g.getChildColumns(), g.parentColumns, g.deleteAction)
}

func (g *wideGenerator) getChildColumns() string {
	if g.isComposite() {
		return "ward, patient"
	}
	return "patient"
}

func (g *wideGenerator) listForeignKeys() []foreignKey {
	return []foreignKey{newForeignKey("visits", g.getChildColumns(), "patients", g.parentColumns), newForeignKey("samples", "visit", "visits", "id")}
}

func (g *wideGenerator) drawSteps() []func(*user) {
	steps := slices.Concat(
		slices.Repeat(basicSteps, 4),
		g.repeatStep((*user).resolveConflicts, 2, 5, 8),
		g.repeatStep((*user).revertCommit, 0, 2, 4),
		g.repeatStep((*user).revertRevert, 0, 2),
		g.repeatStep((*user).revertSeveralCommits, 0, 0, 1),
		g.repeatStep((*user).advanceBranch, 0, 4, 10),
		g.repeatStep((*user).collectGarbage, 0, 1, 4),
		g.repeatStep((*user).advanceBackup, 0, 0, 3),
		g.repeatStep((*user).dropOrErase, 0, 0, 0, 1),
	)
	if g.hasRetypes {
		steps = append(steps, g.repeatStep(func(u *user) { u.changeSchema("retype", g.generateRetype()) }, 3)...)
	}
	return steps
}

func (g *wideGenerator) getLeafTable() string { return "samples" }

func (g *wideGenerator) generateInitialRow(index int) string {
	if tables := []string{"patients", "visits", "samples"}; index < 2*len(tables) {
		return g.formatRow(tables[index/2], 1+index%2, g.formatWard(1), 1+index%2)
	}
	return ""
}

func (g *wideGenerator) formatWard(ward int) string {
	if g.isComposite() {
		return fmt.Sprint(ward)
	}
	return "NULL"
}

func (g *wideGenerator) drawWard() string { return g.formatWard(chooseItem(g.random, 1, 1, 2)) }

// drawNote returns a literal whose digits are a new value. The last three forms change under a retype, or do not fit it.
func (g *wideGenerator) drawNote() string {
	format := "%d"
	if g.hasRetypes {
		format = chooseItem(g.random, format, format, "'0%d'", "'x%d'", "1%06d")
	}
	return fmt.Sprintf(format, g.drawValue())
}

// formatRow returns the part of an INSERT or REPLACE after its verb. code is that of a patient, or else the row's reference.
func (g *wideGenerator) formatRow(table string, key int, ward string, code int) string {
	switch table {
	case "samples":
		return fmt.Sprintf("INTO samples (id, visit, tag) VALUES (%d, %d, %d)", key, code, g.drawValue())
	case "visits":
		return fmt.Sprintf("INTO visits VALUES (%d, %s, %d, %d, %d)", key, ward, code, g.drawValue(), g.drawValue())
	}
	return fmt.Sprintf("INTO patients (id, ward, code, tag, stock, drug, dose) VALUES (%d, %s, %d, %d, %d, %d, %d)",
		key, ward, code, g.drawValue(), g.drawValue(), g.drawValue(), g.drawValue())
}

func (g *wideGenerator) generateRow(table string, key int) string {
	return g.formatRow(table, key, g.drawWard(), g.drawKey())
}

// generateDeletion deletes the children of a RESTRICT key first, as an ORM does.
func (g *wideGenerator) generateDeletion(table string, key int) string {
	deletion := fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, key)
	if table != "patients" || g.deleteAction != "RESTRICT" {
		return deletion
	}
	return fmt.Sprintf("DELETE visits FROM visits JOIN patients ON visits.patient = patients.%s AND visits.ward <=> patients.ward WHERE patients.id = %d; %s",
		strings.TrimPrefix(g.parentColumns, "ward, "), key, deletion)
}

func (g *wideGenerator) generateWrite() (script, computedColumn string) {
	table, key := chooseItem(g.random, "patients", "patients", "patients", "visits", "visits", "samples"), g.drawKey()
	switch choice := g.random.IntN(24); {
	case choice < 5:
		return "INSERT " + g.generateRow(chooseItem(g.random, table, "visits"), key), ""
	case choice < 10:
		return fmt.Sprintf("UPDATE %s SET note = %s WHERE id = %d", table, g.drawNote(), key), ""
	case choice < 11:
		return fmt.Sprintf("UPDATE patients SET %s = %d WHERE id = %d", chooseItem(g.random, "drug", "dose"), g.drawValue(), key), ""
	case choice < 12:
		return fmt.Sprintf("UPDATE patients SET stock = stock - 1 WHERE id = %d", key), "stock"
	case choice < 17:
		column := map[string]string{"patients": "code", "visits": "patient", "samples": "visit"}[table]
		assignment := fmt.Sprintf("%s = %d", column, g.drawKey())
		if g.isComposite() && table != "samples" && g.random.IntN(2) == 0 {
			assignment = "ward = " + g.drawWard()
		}
		return fmt.Sprintf("UPDATE %s SET %s WHERE id = %d", table, assignment, key), ""
	case choice < 21:
		return "BEGIN; " + g.generateDeletion(table, key) + "; COMMIT", ""
	case choice < 22:
		return fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", table, 1+g.random.IntN(4), key), ""
	}
	return chooseItem(g.random,
		"REPLACE "+g.generateRow(table, key),
		fmt.Sprintf("BEGIN; %s; INSERT %s; COMMIT", g.generateDeletion(table, key), g.generateRow(table, key)),
		fmt.Sprintf(swapFormat, chooseItem(g.random, "patients", "visits")),
		"BEGIN; UPDATE patients SET code = code + 5 WHERE code < 3; UPDATE patients SET code = 8 - code WHERE code > 5; COMMIT",
	), ""
}

func (g *wideGenerator) generateRetype() string {
	return fmt.Sprintf("ALTER TABLE %s MODIFY note %s", chooseItem(g.random, "patients", "patients", "visits"),
		chooseItem(g.random, "INT", "SMALLINT", "VARCHAR(20)", "VARCHAR(20)"))
}
