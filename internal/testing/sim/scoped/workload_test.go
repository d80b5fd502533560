package scoped

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node inserts a step's number into steps after the step's commit, so the table tells what it has seen.
const clinicSchema = `CREATE DATABASE main;
CREATE TABLE steps (id INT PRIMARY KEY);
CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, entity VARCHAR(20), note VARCHAR(20), total INT DEFAULT 0);
CREATE TABLE visits (id INT PRIMARY KEY, parent INT, note VARCHAR(20), total INT DEFAULT 0,
	FOREIGN KEY (parent) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE results (id INT PRIMARY KEY, parent INT, note VARCHAR(20), total INT DEFAULT 0,
	FOREIGN KEY (parent) REFERENCES visits (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE allergies (id INT, parent INT, note VARCHAR(20), total INT DEFAULT 0, PRIMARY KEY (parent, id),
	FOREIGN KEY (parent) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE);
CALL mesh_set_policy('patients', 'total', 'sum');
CALL mesh_set_policy('visits', 'total', 'sum');
CALL mesh_set_scope_root('patients', 'clinic');
CALL mesh_set_scope_table('steps', 'shared_writable');
CALL mesh_set_scope('1', '[1]');
CALL mesh_set_scope('2', '[2]')`

const listRowsQuery = `SELECT 'patients', id, '', id, clinic, entity FROM patients
UNION ALL SELECT 'visits', v.id, parent, p.id, clinic, entity FROM visits v JOIN patients p ON parent = p.id
UNION ALL SELECT 'allergies', a.id, parent, p.id, clinic, entity FROM allergies a JOIN patients p ON parent = p.id
UNION ALL SELECT 'results', r.id, r.parent, p.id, clinic, entity FROM results r JOIN visits v ON r.parent = v.id JOIN patients p ON v.parent = p.id`

// shownRow is a row with its patient.
type shownRow struct{ table, id, parent, patient, clinic, entity string }

// getKey returns the row_key of the row's conflicts.
func (r shownRow) getKey() string {
	if r.table == "allergies" {
		return fmt.Sprintf("[%s,%s]", r.parent, r.id)
	}
	return "[" + r.id + "]"
}

// listLineage returns the table and key of the row and of its ancestors.
func (r shownRow) listLineage() [][2]string {
	lineage := [][2]string{{r.table, r.getKey()}, {"patients", "[" + r.patient + "]"}}
	if r.table == "results" {
		lineage = append(lineage, [2]string{"visits", "[" + r.parent + "]"})
	}
	return lineage
}

func (r shownRow) getCondition() string {
	if r.table == "allergies" {
		return fmt.Sprintf("parent = %s AND id = %s", r.parent, r.id)
	}
	return "id = " + r.id
}

// workload draws statements for the rows that a node shows.
type workload struct {
	disclosureOracle
	random *rand.Rand
	step   int
	trace  []string
	// hasCollisions lets an insert take a key that another scope can have.
	hasCollisions bool
	// deletedRows can each be inserted again.
	deletedRows []shownRow
	// hasCrossReferences is true if the tables have the columns of crossReferenceSchema.
	hasCrossReferences bool
	// resolvedParentKeys has the table and key of each row whose update conflict of the column parent a laptop has resolved.
	resolvedParentKeys [][2]string
}

// statement has a text, and the effect on the oracle if that succeeds.
type statement struct {
	text         string
	recordEffect func()
	row          shownRow
	// insertedKey is the table and key of an insert.
	insertedKey [2]string
	// childQueries select the table and key of the rows whose references the statement changes or follows, apart from the cascades along owner keys.
	childQueries []string
	// freesKey is true if the statement deletes row.
	freesKey bool
	// newParent is the patient to which the statement makes existing rows refer.
	newParent shownRow
}

func newWorkload(t *testing.T, seed uint64, hasCollisions bool) *workload {
	w := &workload{random: rand.New(rand.NewPCG(seed, 1)), hasCollisions: hasCollisions}
	w.values, w.mergedInto, w.entitiesByKey = map[string]writtenValue{}, map[string]string{}, map[[2]string][]string{}
	w.newParents, w.movedKeys = map[[2]string][]shownRow{}, map[[2]string][][2]string{}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("steps:\n%s", strings.Join(w.trace, "\n"))
		}
	})
	return w
}

func chooseItem[T any](w *workload, items ...T) T { return items[w.random.IntN(len(items))] }

func (w *workload) getTime() time.Time {
	return time.Date(2030, 1, 1, 0, 0, w.step, 0, time.UTC)
}

func (w *workload) logStep(n *node, format string, arguments ...any) {
	w.trace = append(w.trace, fmt.Sprintf("%d %s: %s", w.step, n, fmt.Sprintf(format, arguments...)))
}

// listConflictKeys returns the table and key of each conflict of the given kind.
func listConflictKeys(n *node, kind string) (keys [][2]string) {
	for _, line := range n.Run("SELECT table_name, REPLACE(row_key, ' ', '') FROM mesh_conflicts WHERE kind = '" + kind + "'") {
		keys = append(keys, [2]string(strings.Split(line, "|")))
	}
	return keys
}

// listConflictValues returns the values that n lists in the update conflict of a patient's column.
func listConflictValues(n *node, patient, column string) (values []string) {
	const query = "SELECT detail FROM mesh_conflicts WHERE kind = 'update' AND table_name = 'patients' AND row_key->>'$[0]' = '%s' AND column_name = '%s'"
	for _, line := range n.Run(fmt.Sprintf(query, patient, column)) {
		var detail struct{ Versions []struct{ Value any } }
		require.NoError(n.fleet.t, json.Unmarshal([]byte(line), &detail))
		for _, version := range detail.Versions {
			values = append(values, fmt.Sprint(version.Value))
		}
	}
	return values
}

func listJoinedRows(n *node) (rows []shownRow) {
	for _, line := range slices.Sorted(slices.Values(n.Run(listRowsQuery))) {
		fields := strings.Split(line, "|")
		rows = append(rows, shownRow{fields[0], fields[1], fields[2], fields[3], fields[4], fields[5]})
	}
	return rows
}

// listRows omits the rows in or under a foreign_key conflict, whose patient can be another than the one with their reference's key.
func listRows(n *node) []shownRow {
	orphans := listConflictKeys(n, "foreign_key")
	return slices.DeleteFunc(listJoinedRows(n), func(row shownRow) bool {
		return slices.ContainsFunc(row.listLineage(), func(key [2]string) bool { return slices.Contains(orphans, key) })
	})
}

var childTables = map[string][]string{"patients": {"visits", "allergies"}, "visits": {"results"}}

// buildKeyQuery returns the query for the table name and the shownRow.getKey of each row of table that satisfies condition.
func buildKeyQuery(table, condition string) string {
	key := "id"
	if table == "allergies" {
		key = "parent, ',', id"
	}
	return fmt.Sprintf("SELECT '%s', CONCAT('[', %s, ']') FROM %[1]s WHERE %[3]s", table, key, condition)
}

// listChildQueries returns a query of each table for the rows whose owner key has the key of parent.
func listChildQueries(parent shownRow) (queries []string) {
	for _, table := range childTables[parent.table] {
		queries = append(queries, buildKeyQuery(table, "parent = "+parent.id))
	}
	return queries
}

// listChildren returns the rows on n that refer to the key of parent. They have only a table, an ID and a parent.
func listChildren(n *node, parent shownRow) (children []shownRow) {
	for _, table := range childTables[parent.table] {
		for _, id := range n.Run(fmt.Sprintf("SELECT id FROM %s WHERE parent = %s ORDER BY id", table, parent.id)) {
			children = append(children, shownRow{table: table, id: id, parent: parent.id})
		}
	}
	return children
}

func (w *workload) drawKey(inserted shownRow) string {
	index := slices.IndexFunc(w.deletedRows, func(deleted shownRow) bool {
		return deleted.table == inserted.table && deleted.clinic == inserted.clinic && (deleted.table != "allergies" || deleted.parent == inserted.parent)
	})
	if index >= 0 && w.random.IntN(2) == 0 {
		key := w.deletedRows[index].id
		w.deletedRows = slices.DeleteFunc(w.deletedRows, func(deleted shownRow) bool { return deleted.table == inserted.table && deleted.id == key })
		return key
	} else if w.hasCollisions && w.random.IntN(3) == 0 {
		return fmt.Sprint(w.random.IntN(4))
	}
	return fmt.Sprint(1000 + w.step)
}

// drawStatement returns the statement of the present step for n, which has seen seenSteps.
func (w *workload) drawStatement(n *node, seenSteps []string) statement {
	rows, step := listRows(n), fmt.Sprint(w.step)
	text, draw := "value"+step, w.random.IntN(100)
	if len(rows) == 0 || draw < 12 {
		row := shownRow{table: "patients", clinic: cmp.Or(n.clinic, chooseItem(w, "1", "2")), entity: text}
		row.id = w.drawKey(row)
		row.patient = row.id
		w.values[text] = writtenValue{row, n.clinic, seenSteps, nil}
		return statement{fmt.Sprintf("INSERT INTO patients (id, clinic, entity) VALUES (%s, %s, '%s')", row.id, row.clinic, text), func() {
			w.addKey(row.table, row.getKey(), text)
			w.addGrant(text, row.clinic, step, false)
		}, row, row.listLineage()[0], nil, false, shownRow{}}
	}
	row, other := chooseItem(w, rows...), chooseItem(w, rows...)
	seenEntities := listConflictValues(n, row.patient, "entity")
	rowEntities := seenEntities
	if key := row.listLineage()[0]; row.table != "patients" && len(w.entitiesByKey[key]) > 1 && slices.Contains(listConflictKeys(n, "update"), key) {
		rowEntities = slices.Concat(seenEntities, w.entitiesByKey[key])
	}
	w.values[text] = writtenValue{row, n.clinic, seenSteps, rowEntities}
	drawn := statement{row: row, recordEffect: func() {}}
	switch {
	case draw < 40:
		child := shownRow{table: chooseItem(w, "visits", "visits", "allergies"), parent: row.patient, patient: row.patient, clinic: row.clinic, entity: row.entity}
		if row.table == "visits" {
			child.table, child.parent = "results", row.id
		}
		child.id = w.drawKey(child)
		drawn.insertedKey = child.listLineage()[0]
		drawn.text = fmt.Sprintf("INSERT INTO %s (id, parent, note) VALUES (%s, %s, '%s')", child.table, child.id, child.parent, text)
		w.values[text] = writtenValue{child, n.clinic, seenSteps, seenEntities}
		drawn.recordEffect = func() { w.addKey(child.table, child.getKey(), row.entity) }
	case draw < 64:
		drawn.text = fmt.Sprintf("UPDATE %s SET %s = '%s' WHERE %s", row.table, chooseItem(w, "note", "note", "note", "extra"), text, row.getCondition())
	case draw < 70:
		drawn.text = fmt.Sprintf("UPDATE %s SET total = total + %s WHERE %s", row.table, step, row.getCondition())
	case draw < 80:
		drawn.text = fmt.Sprintf("DELETE FROM %s WHERE %s", row.table, row.getCondition())
		drawn.childQueries, drawn.freesKey = w.listCrossReferenceQueries(row), true
		drawn.recordEffect = func() {
			deleted := slices.DeleteFunc(rows, func(shown shownRow) bool { return !slices.Contains(shown.listLineage(), row.listLineage()[0]) })
			w.deletedRows = append(w.deletedRows, deleted...)
		}
	case draw < 91:
		clinic := chooseItem(w, slices.DeleteFunc([]string{"1", "2", "1", "2", "3"}, func(clinic string) bool { return clinic == row.clinic })...)
		drawn.text = fmt.Sprintf("UPDATE patients SET clinic = %s WHERE id = %s", clinic, row.patient)
		drawn.recordEffect = func() {
			if !slices.Contains(listConflictValues(n, row.patient, "clinic"), row.clinic) {
				w.endGrants(row.entity, row.clinic, step, seenSteps)
			}
			w.addGrant(row.entity, clinic, step, false)
		}
	case draw < 93 && other.patient != row.patient:
		drawn.text = fmt.Sprintf("UPDATE visits SET parent = %[1]s WHERE parent = %[2]s;\nUPDATE allergies SET parent = %[1]s WHERE parent = %[2]s;\n"+
			"DELETE FROM patients WHERE id = %[2]s", other.patient, row.patient)
		merged := shownRow{table: "patients", id: row.patient}
		children := listChildren(n, merged)
		drawn.newParent = shownRow{table: "patients", id: other.patient, patient: other.patient}
		drawn.childQueries = append(listChildQueries(merged), w.listCrossReferenceQueries(merged)...)
		drawn.recordEffect = func() {
			w.mergeEntities(row.entity, other.entity)
			w.moveAllergies(children, other.patient)
			w.addNewParent(children, shownRow{table: "patients", id: other.patient, patient: other.patient, entity: other.entity})
		}
	case draw < 97:
		moved := row
		moved.id = fmt.Sprint(1000 + w.step)
		drawn.text = fmt.Sprintf("UPDATE %s SET id = %s WHERE %s", row.table, moved.id, row.getCondition())
		children := listChildren(n, row)
		drawn.recordEffect = func() {
			w.addKeyUpdate(row, moved)
			w.moveAllergies(children, moved.id)
			w.addKey(row.table, moved.getKey(), append(slices.Clone(w.entitiesByKey[row.listLineage()[0]]), row.entity)...)
		}
	case draw < 99:
		drawn.text = fmt.Sprintf("ALTER TABLE %s %s", row.table, chooseItem(w, "ADD COLUMN extra VARCHAR(20)", "ADD COLUMN extra VARCHAR(20)", "DROP COLUMN extra"))
	default:
		clinic := chooseItem(w, "1", "2")
		drawn.text = fmt.Sprintf("CALL mesh_%s_row('%s', 'patients', 'id', '%s')", chooseItem(w, "pin", "pin", "unpin"), clinic, row.patient)
		drawn.recordEffect = func() { w.addGrant(row.entity, clinic, step, true) }
	}
	return drawn
}

const listConflictsQuery = `SELECT table_name, REPLACE(row_key, ' ', ''), kind, column_name, id, detail->>'$.versions[0].id'
FROM mesh_conflicts WHERE row_key IS NOT NULL`

// listRemainingEntities returns entities without that of the patient which a separation has given the key id.
func listRemainingEntities(n *node, table, id string, entities []string) []string {
	if table != "patients" {
		return entities // the row's patient can be that of both inserts
	}
	separated := n.Run("SELECT entity FROM patients WHERE id = " + id)
	return slices.DeleteFunc(slices.Clone(entities), func(entity string) bool { return slices.Contains(separated, entity) })
}

// drawResolution returns false if n has no conflict of a row.
func (w *workload) drawResolution(n *node) (_ statement, isFound bool) {
	conflicts := n.Run(listConflictsQuery)
	if len(conflicts) == 0 {
		return statement{}, false
	}
	fields := strings.Split(chooseItem(w, slices.Sorted(slices.Values(conflicts))...), "|")
	action := chooseItem(w, "'keep'", "'keep'", "'restore'", "'delete'")
	if w.hasCollisions && fields[2] == "update" {
		action = chooseItem(w, "'keep'", fmt.Sprintf("'choose', '%s'", fields[5]), fmt.Sprintf("'separate', '%s', '[%d]'", fields[5], 1000+w.step))
	}
	return statement{text: fmt.Sprintf("CALL mesh_resolve('%s', %s)", fields[4], action), recordEffect: func() {
		if n.clinic != "" && fields[2] == "update" && fields[3] == "parent" {
			w.resolvedParentKeys = append(w.resolvedParentKeys, [2]string(fields))
		}
		if entities := w.listEntitiesOfKey([2]string(fields)); strings.HasPrefix(action, "'separate'") {
			w.addKey(fields[0], fmt.Sprintf("[%d]", 1000+w.step), entities...)
			w.remainingEntities = append(w.remainingEntities, listRemainingEntities(n, fields[0], fmt.Sprint(1000+w.step), entities)...)
		} else {
			w.mergeEntities(entities...)
		}
		for _, row := range listJoinedRows(n) {
			if row.listLineage()[0] != [2]string(fields) {
				continue
			} else if fields[2] == "foreign_key" && action == "'keep'" { // the row has accepted the parent with its key
				w.addNewParent([]shownRow{row}, row)
			}
		}
		if fields[0] == "results" && fields[2] == "foreign_key" && action == "'keep'" { // the accepted visit can be an orphan, of its last patient
			result := shownRow{table: "results", id: strings.Trim(fields[1], "[]")}
			for _, note := range n.Run("SELECT v.note FROM results r JOIN visits v ON v.id = r.parent WHERE r.id = " + result.id) {
				w.addNewParent([]shownRow{result}, w.values[note].row)
			}
		}
	}}, true
}
