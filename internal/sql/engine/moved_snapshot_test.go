package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// In these statements, KEY is the referenced column of patients.
const (
	prescribeForAnn = "INSERT INTO prescriptions VALUES (7, 1, 'for Ann')"
	repointToAnn    = "UPDATE prescriptions SET patient = 1, note = 'for Ann' WHERE id = 2"
	renumberAnn     = "UPDATE patients SET KEY = 9 WHERE id = 1; INSERT INTO patients VALUES (IF('KEY' = 'id', 1, 5), IF('KEY' = 'id', 5, 1), 'Cy')"
	replaceAnn      = "DELETE FROM patients WHERE id = 1; INSERT INTO patients VALUES (1, 1, 'Cy')"
)

func TestMovedSnapshotGivesNoChildAnotherParent(t *testing.T) {
	type scenario struct {
		local, remote string
		isRefused     bool
	}
	var scenarios []scenario
	for _, child := range []string{prescribeForAnn, repointToAnn} {
		for _, parent := range []string{renumberAnn, replaceAnn} {
			scenarios = append(scenarios, scenario{child, parent, true}, scenario{parent, child, true})
		}
		for _, unrelated := range []string{"UPDATE patients SET name = 'Ann B' WHERE id = 1", "DELETE FROM patients WHERE id = 3", "INSERT INTO patients VALUES (4, 4, 'Di')"} {
			scenarios = append(scenarios, scenario{child, unrelated, false}, scenario{unrelated, child, false})
		}
	}
	// The store keeps no list of the keys of a large write.
	const largeWrite = "; INSERT INTO stock WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 40) SELECT 100 * a.id + b.id, 0 FROM n a, n b"
	for _, column := range []string{"id", "chart"} {
		for index, tested := range scenarios {
			for paddingIndex, padding := range []string{"", largeWrite} {
				t.Run(fmt.Sprint(column, "/", index, "/", paddingIndex), func(t *testing.T) {
					t.Parallel()
					nameColumn := strings.NewReplacer("KEY", column).Replace
					node := newTestNode(t)
					node.root.execute(`CREATE TABLE patients (id INT PRIMARY KEY, chart INT UNIQUE, name TEXT); CREATE TABLE stock (id INT PRIMARY KEY, units INT);
						CREATE TABLE prescriptions (id INT PRIMARY KEY, patient INT, note TEXT,
							FOREIGN KEY (patient) REFERENCES patients (` + column + `) ON DELETE CASCADE ON UPDATE CASCADE);
						INSERT INTO patients VALUES (1, 1, 'Ann'), (2, 2, 'Bo'), (3, 3, 'Al'); INSERT INTO prescriptions VALUES (2, 2, 'for Bo')`)
					peer := node.newPeer()
					node.root.execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN;" + nameColumn(tested.local))
					peer.root.execute(nameColumn(tested.remote) + padding)
					node.node.Pull(peer.node)
					if rest := "SELECT COUNT(*) FROM stock; COMMIT"; tested.isRefused {
						node.root.requireError(rest, 1213)
					} else {
						node.root.execute(rest)
					}
					node.root.requireRows("SELECT COUNT(*) FROM prescriptions JOIN patients ON patient = patients."+column+" WHERE name = 'Cy'", "0")
				})
			}
		}
	}
}

func TestWriteBeforeMovedSnapshotIsOnTheReviewList(t *testing.T) {
	writer, reverter := newSessionPair(t, `CREATE TABLE patients (id INT PRIMARY KEY, allergy TEXT); INSERT INTO patients VALUES (1, 'nuts'), (2, 'none');
		CREATE TABLE prescriptions (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id))`)
	reverter.execute("BEGIN; UPDATE patients SET allergy = 'none' WHERE id = 1; DELETE FROM patients WHERE id = 2; COMMIT; SET @merge = mesh_last_commit()")
	writer.execute("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN; INSERT INTO prescriptions VALUES (71, 1)")
	reverter.execute("CALL mesh_revert(@merge); SET @revert = mesh_last_commit()")
	writer.execute("SELECT COUNT(*) FROM patients; COMMIT; BEGIN; SELECT COUNT(*) FROM patients; INSERT INTO prescriptions VALUES (72, 1); COMMIT")
	rows, err := reverter.run("CALL mesh_review(@revert)")
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.Contains(t, rows[0], "[71]")
}
