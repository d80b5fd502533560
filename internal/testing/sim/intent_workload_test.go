package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// intentSchema has a tag in each row, which no statement changes. The oracle follows every column but the keys.
const intentSchema = `
CREATE TABLE patients (id INT PRIMARY KEY, code INT UNIQUE, tag INT, note INT, stock INT,
	drug INT COMMENT 'mesh:group=dosage', dose INT COMMENT 'mesh:group=dosage');
CREATE TABLE visits (id INT PRIMARY KEY, patient INT, tag INT, note INT,
	FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE)`

// intentWorkload generates the SQL of a history.
type intentWorkload interface {
	getSchema() string
	listForeignKeys() []foreignKey
	// getLeafTable returns the table that no foreign key refers to.
	getLeafTable() string
	// generateInitialRow returns what follows INSERT for the row with index, or "" after the last.
	generateInitialRow(index int) string
	generateWrite() (script, computedColumn string)
	// drawSteps returns the kinds of step of one history, each as often as its weight.
	drawSteps() []func(*user)
	// getLastValue returns the counter of written values.
	getLastValue() *int
}

type foreignKey struct {
	childTable, parentTable     string
	childColumns, parentColumns []string
}

// newForeignKey takes lists of columns as SQL has them.
func newForeignKey(childTable, childColumns, parentTable, parentColumns string) foreignKey {
	return foreignKey{childTable, parentTable, strings.Split(childColumns, ", "), strings.Split(parentColumns, ", ")}
}

// statementGenerator generates SQL over few keys, in which no value occurs twice.
type statementGenerator struct {
	random    *rand.Rand
	lastValue int
}

func (g *statementGenerator) getSchema() string    { return intentSchema }
func (g *statementGenerator) getLastValue() *int   { return &g.lastValue }
func (g *statementGenerator) getLeafTable() string { return "visits" }

func (g *statementGenerator) listForeignKeys() []foreignKey {
	return []foreignKey{newForeignKey("visits", "patient", "patients", "id")}
}

// repeatStep returns step as often as one of weights says.
func (g *statementGenerator) repeatStep(step func(*user), weights ...int) []func(*user) {
	return slices.Repeat([]func(*user){step}, chooseItem(g.random, weights...))
}

var basicSteps = []func(*user){(*user).writeRows, (*user).writeRows, (*user).pullFromPeer}

func (g *statementGenerator) drawSteps() []func(*user) {
	steps := slices.Repeat(basicSteps, 3)
	for _, step := range []func(*user){(*user).resolveConflicts, (*user).resolveConflicts, (*user).revertCommit, (*user).advanceBranch} {
		steps = append(steps, g.repeatStep(step, 0, 2, 5)...)
	}
	return append(steps, []func(*user){(*user).collectGarbage, (*user).dropOrErase}[g.random.IntN(2):1+g.random.IntN(2)]...)
}

func (g *statementGenerator) generateInitialRow(index int) string {
	if tables := []string{"patients", "visits"}; index < 2*len(tables) {
		return g.generateRow(tables[index/2], 1+index%2)
	}
	return ""
}

// drawValue leaves room below each value for its decrements.
func (g *statementGenerator) drawValue() int {
	g.lastValue += 100
	return g.lastValue
}

func (g *statementGenerator) drawKey() int { return 1 + g.random.IntN(3) }

func (g *statementGenerator) generateRow(table string, key int) string {
	if table == "visits" {
		return fmt.Sprintf("INTO visits (id, patient, tag, note) VALUES (%d, %d, %d, %d)", key, g.drawKey(), g.drawValue(), g.drawValue())
	}
	return fmt.Sprintf("INTO patients (id, code, tag, stock, drug, dose) VALUES (%d, %s, %d, %d, %d, %d)",
		key, chooseItem(g.random, "NULL", "1", "2"), g.drawValue(), g.drawValue(), g.drawValue(), g.drawValue())
}

// generateWrite returns a transaction, which can fail, and the column that it computes from its previous value.
func (g *statementGenerator) generateWrite() (script, computedColumn string) {
	table, key := chooseItem(g.random, "patients", "patients", "visits"), g.drawKey()
	switch choice := g.random.IntN(20); {
	case choice < 4:
		return "INSERT " + g.generateRow(table, key), ""
	case choice < 8:
		return fmt.Sprintf("UPDATE %s SET note = %d WHERE id = %d", table, g.drawValue(), key), ""
	case choice < 10:
		return fmt.Sprintf("UPDATE patients SET %s = %d WHERE id = %d", chooseItem(g.random, "drug", "dose"), g.drawValue(), key), ""
	case choice < 12:
		return fmt.Sprintf("UPDATE patients SET stock = stock - 1 WHERE id = %d", key), "stock"
	case choice < 13:
		return fmt.Sprintf("UPDATE patients SET code = 3 WHERE id = %d", key), ""
	case choice < 16:
		return fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, key), ""
	case choice < 18:
		return fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", table, 1+g.random.IntN(4), key), ""
	}
	return chooseItem(g.random,
		"REPLACE "+g.generateRow(table, key),
		fmt.Sprintf("BEGIN; DELETE FROM %s WHERE id = %d; INSERT %s; COMMIT", table, key, g.generateRow(table, key)),
		fmt.Sprintf("UPDATE %s SET id = id + 1 ORDER BY id DESC", table),
		fmt.Sprintf(swapFormat, table),
	), ""
}

const swapFormat = "BEGIN; UPDATE %[1]s SET id = id + 10 WHERE id < 3; UPDATE %[1]s SET id = 13 - id WHERE id IN (11, 12); COMMIT"

// getSwappedTable returns the table in which script exchanges two keys, or "".
func getSwappedTable(script string) string {
	return map[string]string{fmt.Sprintf(swapFormat, "patients"): "patients", fmt.Sprintf(swapFormat, "visits"): "visits"}[script]
}
