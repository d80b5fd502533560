package scoped

import "fmt"

// Each child can also refer to any patient, by primary key or by a UNIQUE value. Neither reference may bring it into that patient's scope.
const crossReferenceSchema = `ALTER TABLE patients ADD chart INT UNIQUE;
ALTER TABLE visits ADD donor INT, ADD chart INT, ADD CONSTRAINT visits_donor FOREIGN KEY (donor) REFERENCES patients (id) ON DELETE SET NULL ON UPDATE CASCADE;
ALTER TABLE results ADD donor INT, ADD chart INT, ADD CONSTRAINT results_chart FOREIGN KEY (chart) REFERENCES patients (chart) ON DELETE SET NULL ON UPDATE CASCADE;
CREATE TABLE drafts (id INT PRIMARY KEY) COMMENT 'mesh:local'`

// addCrossReferences applies crossReferenceSchema to f.
func (w *workload) addCrossReferences(f *fleet) {
	w.hasCrossReferences = true
	f.servers[0].Run(crossReferenceSchema)
	f.servers[0].driver.NotifyCommit()
	f.syncAll()
}

// listCrossReferenceQueries returns the queries for the rows that refer to parent by another column than their owner key.
func (w *workload) listCrossReferenceQueries(parent shownRow) (queries []string) {
	if !w.hasCrossReferences || parent.table != "patients" {
		return nil
	}
	for _, table := range []string{"visits", "results"} {
		queries = append(queries, buildKeyQuery(table, fmt.Sprintf("donor = %s OR chart = (SELECT chart FROM patients WHERE id = %[1]s)", parent.id)))
	}
	return queries
}

// drawCrossReference returns a statement that gives no row another owner: a write of such a reference or of a local table, or a migration.
func (w *workload) drawCrossReference(n *node) (_ statement, isFound bool) {
	rows := listRows(n)
	if len(rows) == 0 {
		return statement{}, false
	}
	row, other, table := chooseItem(w, rows...), chooseItem(w, rows...), chooseItem(w, "visits", "results")
	text, childQueries, newParent := "", []string(nil), shownRow{}
	switch draw, modifier := w.random.IntN(20), chooseItem(w, "", "IGNORE"); {
	case draw < 4:
		text = fmt.Sprintf("UPDATE patients SET chart = %d WHERE id = %s", w.random.IntN(8), row.patient)
		childQueries = w.listCrossReferenceQueries(shownRow{table: "patients", id: row.patient})
	case draw < 10:
		text = fmt.Sprintf("UPDATE %s %s SET donor = %s WHERE id = %s", modifier, table, other.patient, row.id)
		newParent = shownRow{table: "patients", id: other.patient, patient: other.patient}
	case draw < 14:
		chart := w.random.IntN(8)
		text = fmt.Sprintf("UPDATE %s %s SET chart = %d WHERE id = %s", modifier, table, chart, row.id)
		// A reference to a value in a unique conflict means each holder that its author has.
		childQueries = []string{buildKeyQuery("patients", fmt.Sprint("chart = ", chart))}
	case draw < 16:
		text = fmt.Sprintf("INSERT INTO drafts VALUES (%d)", w.step)
	default:
		text = fmt.Sprintf(chooseItem(w,
			"ALTER TABLE %[1]s ADD CONSTRAINT %[1]s_donor FOREIGN KEY (donor) REFERENCES patients (id) ON DELETE SET NULL ON UPDATE CASCADE",
			"ALTER TABLE %[1]s ADD CONSTRAINT %[1]s_chart FOREIGN KEY (chart) REFERENCES patients (chart) ON DELETE SET NULL ON UPDATE CASCADE",
			"ALTER TABLE %[1]s DROP FOREIGN KEY %[1]s_donor", "ALTER TABLE %[1]s DROP FOREIGN KEY %[1]s_chart", "ALTER TABLE %[1]s MODIFY parent BIGINT",
			"ALTER TABLE patients MODIFY clinic VARCHAR(9) COMMENT '%s'",
		), table)
	}
	return statement{text: text, recordEffect: func() {}, row: row, childQueries: childQueries, newParent: newParent}, true
}
