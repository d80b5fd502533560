package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
)

const relatedSchema = `CREATE TABLE patients (id INT PRIMARY KEY, name TEXT);
	CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE);
	INSERT INTO patients VALUES (1, 'Ann'), (2, 'Bea'); INSERT INTO visits VALUES (10, 1, ''), (11, 1, ''), (12, 1, ''), (20, 2, '')`

func (n testNode) requireRelatedRows(patientID string, expected ...string) {
	n.t.Helper()
	var related history.RelatedRows
	require.NoError(n.t, n.GetClient().Call(n.ctx, http.MethodGet, "/related-rows?former=true&table=patients&row_key="+patientID, nil, &related))
	var actual []string
	for _, row := range related.Rows {
		actual = append(actual, string(row.Key)+" "+row.Relation)
	}
	require.ElementsMatch(n.t, expected, actual)
}

func TestRelatedRowsOmitThoseOfAnEarlierRowWithTheKey(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(relatedSchema + "; UPDATE visits SET patient_id = 2 WHERE id = 11; DELETE FROM patients WHERE id = 1")
	clinic.requireRelatedRows("1", "[10] deleted", "[11] moved", "[12] deleted")
	clinic.runSQL(`INSERT INTO patients VALUES (1, 'Cleo'); INSERT INTO visits VALUES (30, 1, ''), (31, 1, ''), (32, 1, '');
		DELETE FROM visits WHERE id = 30; UPDATE visits SET patient_id = 2 WHERE id = 31`)
	clinic.requireRelatedRows("1", "[30] deleted", "[31] moved", "[32] descendant")
}

func TestRelatedRowsFollowAKeyUpdateAndARevert(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL(relatedSchema + "; DELETE FROM visits WHERE id IN (10, 20); UPDATE visits SET patient_id = 2 WHERE id = 11")
	clinic.runCommand("revert", clinic.commitSQL("DELETE FROM patients WHERE id = 1"))
	clinic.requireRelatedRows("1", "[10] deleted", "[11] moved", "[12] descendant")
	clinic.runSQL("UPDATE patients SET id = 5 WHERE id = 1; UPDATE patients SET id = 1 WHERE id = 2")
	clinic.requireRelatedRows("5", "[10] deleted", "[11] moved", "[12] descendant")
	clinic.requireRelatedRows("1", "[20] deleted", "[11] descendant")
	clinic.runSQL("DELETE FROM visits")
	clinic.requireRelatedRows("5", "[10] deleted", "[11] deleted", "[12] deleted")
	clinic.requireRelatedRows("1", "[20] deleted", "[11] deleted")
}
