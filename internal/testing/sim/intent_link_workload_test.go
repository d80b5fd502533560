package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"meshdb/internal/testing/sim/intent"
)

// linkGenerator generates the work of a clinic's application: link tables whose key contains one or two foreign keys, lists that are
// saved by DELETE and INSERT, merges of two patients, and registrations under a number that another node can take too.
type linkGenerator struct {
	statementGenerator
	// deleteAction is that of the references to patients.
	deleteAction string
	// hasReactions gives the rows of a link table children. hasRenumbering updates the keys of patients and nurses.
	hasReactions, hasRenumbering bool
}

// linkColumns holds the second key column of each link table. The first is patient.
var linkColumns = map[string]string{"allergies": "allergen", "assignments": "nurse"}

func newLinkGenerator(random *rand.Rand) *linkGenerator {
	return &linkGenerator{
		statementGenerator: statementGenerator{random: random}, deleteAction: chooseItem(random, "CASCADE", "RESTRICT"),
		hasReactions: random.IntN(3) == 0, hasRenumbering: random.IntN(2) == 0,
	}
}

func (g *linkGenerator) getSchema() string {
	schema := fmt.Sprintf(`
CREATE TABLE patients (id INT PRIMARY KEY, tag INT, note INT);
CREATE TABLE nurses (id INT PRIMARY KEY, tag INT, note INT);
CREATE TABLE visits (id INT PRIMARY KEY, patient INT, nurse INT, tag INT, note INT, %[1]s,
	FOREIGN KEY (nurse) REFERENCES nurses (id) ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE allergies (patient INT, allergen INT, tag INT, note INT, PRIMARY KEY (patient, allergen), %[1]s);
CREATE TABLE assignments (patient INT, nurse INT, tag INT, note INT, PRIMARY KEY (patient, nurse), %[1]s,
	FOREIGN KEY (nurse) REFERENCES nurses (id) ON DELETE CASCADE ON UPDATE CASCADE)`,
		"\n\tFOREIGN KEY (patient) REFERENCES patients (id) ON DELETE "+g.deleteAction+" ON UPDATE CASCADE")
	if g.hasReactions {
		schema += `;
CREATE TABLE reactions (id INT PRIMARY KEY, patient INT, allergen INT, tag INT, note INT,
	FOREIGN KEY (patient, allergen) REFERENCES allergies (patient, allergen) ON DELETE CASCADE ON UPDATE CASCADE)`
	}
	return schema
}

var linkForeignKeys = []foreignKey{
	newForeignKey("visits", "patient", "patients", "id"), newForeignKey("visits", "nurse", "nurses", "id"),
	newForeignKey("allergies", "patient", "patients", "id"),
	newForeignKey("assignments", "patient", "patients", "id"), newForeignKey("assignments", "nurse", "nurses", "id"),
	newForeignKey("reactions", "patient, allergen", "allergies", "patient, allergen"),
}

func (g *linkGenerator) listForeignKeys() []foreignKey { return linkForeignKeys }

// formatRows returns the part of an INSERT after its verb. Each of rows holds the columns before the tag.
func (g *linkGenerator) formatRows(table string, rows ...[]int) string {
	var tuples []string
	for _, row := range rows {
		tuple := "("
		for _, number := range row {
			tuple += fmt.Sprint(number, ", ")
		}
		tuples = append(tuples, fmt.Sprintf("%s%d, %d)", tuple, g.drawValue(), g.drawValue()))
	}
	return fmt.Sprintf("INTO %s VALUES %s", table, strings.Join(tuples, ", "))
}

func (g *linkGenerator) generateInitialRow(index int) string {
	switch {
	case index < 2:
		return g.formatRows([]string{"patients", "nurses"}[index], []int{1}, []int{2})
	case index == 2:
		return g.formatRows("visits", []int{1, 1, 1}, []int{2, 2, 2})
	case index < 5:
		return g.formatRows([]string{"allergies", "assignments"}[index-3], []int{1, 1}, []int{2, 2})
	case index == 5 && g.hasReactions:
		return g.formatRows("reactions", []int{1, 1, 1}, []int{2, 2, 2})
	}
	return ""
}

func formatTransaction(statements ...string) string {
	return "BEGIN; " + strings.Join(statements, "; ") + "; COMMIT"
}

// drawPair returns two different keys.
func (g *linkGenerator) drawPair() (first, second int) {
	first = g.drawKey()
	return first, 1 + (first+g.random.IntN(2))%3
}

// formatPatientMerge gives the rows of a duplicate to the surviving patient, except the link rows that both have.
func formatPatientMerge(survivor, duplicate int) string {
	return fmt.Sprintf(formatTransaction(
		"UPDATE visits SET patient = %[1]d WHERE patient = %[2]d",
		"UPDATE IGNORE allergies SET patient = %[1]d WHERE patient = %[2]d", "DELETE FROM allergies WHERE patient = %[2]d",
		"UPDATE IGNORE assignments SET patient = %[1]d WHERE patient = %[2]d", "DELETE FROM assignments WHERE patient = %[2]d",
		"DELETE FROM patients WHERE id = %[2]d"), survivor, duplicate)
}

func isPatientMerge(script string) bool { return strings.Contains(script, "UPDATE IGNORE") }

func (g *linkGenerator) generateSavedList(table string, patient int) string {
	first, second := g.drawPair()
	rows := [][]int{{patient, first}, {patient, second}}[:1+g.random.IntN(2)]
	return formatTransaction(fmt.Sprintf("DELETE FROM %s WHERE patient = %d", table, patient), "INSERT "+g.formatRows(table, rows...))
}

// generateRegistration inserts a patient with children, mostly under the first number that no initial row has.
func (g *linkGenerator) generateRegistration() string {
	patient := chooseItem(g.random, 3, g.drawKey())
	return formatTransaction([]string{
		"INSERT " + g.formatRows("patients", []int{patient}),
		"INSERT " + g.formatRows("allergies", []int{patient, g.drawKey()}),
		"INSERT " + g.formatRows("visits", []int{3 + g.random.IntN(2), patient, 1 + g.random.IntN(2)}),
	}[:2+g.random.IntN(2)]...)
}

// generatePatientDeletion deletes the children of a RESTRICT key first, as an ORM does.
func (g *linkGenerator) generatePatientDeletion(patient int) string {
	statements := []string{"DELETE FROM patients WHERE id = %[1]d"}
	if g.deleteAction == "RESTRICT" {
		statements = slices.Insert(statements, 0,
			"DELETE FROM visits WHERE patient = %[1]d", "DELETE FROM allergies WHERE patient = %[1]d", "DELETE FROM assignments WHERE patient = %[1]d")
	}
	return fmt.Sprintf(formatTransaction(statements...), patient)
}

func (g *linkGenerator) generateWrite() (script, computedColumn string) {
	linkTable, parentTable, childTable := chooseItem(g.random, "allergies", "allergies", "assignments"), chooseItem(g.random, "patients", "nurses"), "visits"
	if g.hasReactions {
		childTable = chooseItem(g.random, childTable, "reactions")
	}
	key, otherKey := g.drawPair()
	switch choice := g.random.IntN(28); {
	case choice < 3:
		script = g.generateRegistration()
	case choice < 5:
		script = formatPatientMerge(g.drawPair())
	case choice < 8:
		script = g.generateSavedList(linkTable, key)
	case choice < 10:
		script = "INSERT " + g.formatRows(linkTable, []int{key, g.drawKey()})
	case choice < 11:
		script = "INSERT " + g.formatRows(childTable, []int{1 + g.random.IntN(4), key, g.drawKey()})
	case choice < 12:
		script = "INSERT " + g.formatRows("nurses", []int{key})
	case choice < 15:
		script = fmt.Sprintf("UPDATE %s SET note = %d WHERE patient = %d ORDER BY %s LIMIT 1", linkTable, g.drawValue(), key, g.drawOrder(linkTable))
	case choice < 19:
		script = fmt.Sprintf("UPDATE %s SET note = %d WHERE id = %d", chooseItem(g.random, "patients", parentTable, parentTable, childTable), g.drawValue(), key)
	case choice < 21:
		assignment := chooseItem(g.random, "nurse = NULL", fmt.Sprint("nurse = ", g.drawKey()), fmt.Sprint("nurse = ", otherKey), fmt.Sprint("patient = ", otherKey))
		script = fmt.Sprintf("UPDATE visits SET %s WHERE id = %d", assignment, key)
	case choice < 23:
		script = fmt.Sprintf("UPDATE %s SET %s = %d WHERE patient = %d ORDER BY %s LIMIT 1",
			linkTable, chooseItem(g.random, "patient", linkColumns[linkTable]), otherKey, key, g.drawOrder(linkTable))
	case choice < 24:
		script = g.generatePatientDeletion(key)
	case choice < 25:
		script = fmt.Sprintf("DELETE FROM %s WHERE id = %d", chooseItem(g.random, "nurses", "nurses", childTable), key)
	case choice < 27 && g.hasRenumbering:
		script = fmt.Sprintf("UPDATE %s SET id = %d WHERE id = %d", parentTable, otherKey, key)
	default:
		script = fmt.Sprintf("DELETE FROM %s WHERE patient = %d ORDER BY %s LIMIT 1", linkTable, key, g.drawOrder(linkTable))
	}
	return script, ""
}

// drawOrder returns an ORDER BY expression that selects the first or the last of a patient's rows in linkTable.
func (g *linkGenerator) drawOrder(linkTable string) string {
	return linkColumns[linkTable] + chooseItem(g.random, "", " DESC")
}

func (g *linkGenerator) drawSteps() []func(*user) {
	return slices.Concat(
		slices.Repeat(basicSteps, 4),
		g.repeatStep((*user).writeConcurrently, 1, 4),
		g.repeatStep(func(u *user) { u.mergePatientsOnTwoNodes(formatPatientMerge(g.drawPair())) }, 0, 1),
		g.repeatStep((*user).revertPatientMerge, 1, 2),
		g.repeatStep((*user).writeLosingValue, 0, 2),
		g.repeatStep((*user).resolveConflicts, 2, 5, 8),
		g.repeatStep((*user).revertCommit, 0, 1, 3),
		g.repeatStep((*user).revertRevert, 0, 0, 1),
		g.repeatStep((*user).revertSeveralCommits, 0, 0, 1),
		g.repeatStep((*user).advanceBranch, 0, 4, 10),
		g.repeatStep((*user).collectGarbage, 0, 0, 2),
		g.repeatStep((*user).advanceBackup, 0, 0, 2),
	)
}

// writeConcurrently makes a commit on each of two nodes, if one of three attempts succeeds, and then syncs one with the other.
func (u *user) writeConcurrently() {
	peer := chooseItem(u.random, slices.DeleteFunc(slices.Clone(u.users), func(other *user) bool { return other == u })...)
	for _, writer := range []*user{u, peer} {
		for range 3 {
			if writer.runWrite(u.workload.generateWrite()) {
				break
			}
		}
	}
	u.pull(peer)
}

func (u *user) mergePatientsOnTwoNodes(script string) {
	if u.runWrite(script, "") && chooseItem(u.random, u.users...).runWrite(script, "") {
		u.paths["equal patient merges"]++
	}
}

// revertPatientMerge reverts the last merge of two patients that the node holds, together with an equal one that precedes it.
func (u *user) revertPatientMerge() {
	merges := slices.DeleteFunc(u.listKnownRequests(), func(id eventID) bool { return !isPatientMerge(u.events[id].Script) })
	if len(merges) == 0 {
		return
	}
	last, previous := merges[len(merges)-1], merges[max(0, len(merges)-2)]
	isRepeated := u.findCommit(previous) != u.findCommit(last) && u.events[previous].Script == u.events[last].Script
	if isRepeated && u.revertRequests(previous, last) || u.revertRequests(last) {
		u.paths["revert of a patient merge"]++
	}
}

// writeLosingValue assigns the note that has lost an update conflict, unless a row shows it.
func (u *user) writeLosingValue() {
	candidates := slices.DeleteFunc(slices.Clone(u.shown.Conflicts), func(open listedConflict) bool { return open.Column != "note" })
	if len(candidates) == 0 {
		return
	}
	open := chooseItem(u.random, candidates...)
	values := observeConflict(u.t, open).Values
	losing, keyColumns := values[len(values)-1], strings.Join(listKeyColumns(open.Table), ", ")
	if losing.Number != 0 && !slices.ContainsFunc(u.observeListing(u.shown).Cells, func(cell intent.Cell) bool { return cell.Value == losing }) &&
		u.runWrite(fmt.Sprintf("UPDATE %s SET note = %d WHERE (%s) = (%s)", open.Table, losing.Number, keyColumns, strings.Trim(string(open.Key), "[]")), "") {
		u.paths["write of a losing value"]++
	}
}
