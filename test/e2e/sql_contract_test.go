package e2e

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
)

func executeSQL(t *testing.T, session client.Session, statement string, arguments ...any) sql.Result {
	t.Helper()
	result, err := session.ExecContext(t.Context(), statement, arguments...)
	require.NoError(t, err, statement)
	return result
}

func TestTransactionReadsOneSnapshotAndLosesARaceWith1213(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	pool := clinic.openSQL("main")
	transaction, err := pool.Begin()
	require.NoError(t, err)
	readState := func() (state string) {
		require.NoError(t, transaction.QueryRow(`SELECT CONCAT_WS('|', (SELECT phone FROM patients WHERE id = 1),
			(SELECT COUNT(*) FROM mesh_commits), (SELECT COUNT(*) FROM mesh_conflicts))`).Scan(&state))
		return state
	}
	before := readState()
	clinic.runSQL("UPDATE patients SET phone = 'clinic' WHERE id = 1")
	laptop.runSQL("UPDATE patients SET phone = 'laptop' WHERE id = 1")
	group.syncAll()
	require.Equal(t, before, readState())
	if _, err = transaction.Exec("UPDATE patients SET phone = 'stale' WHERE id = 1"); err == nil {
		err = transaction.Commit()
	}
	require.True(t, client.IsRetryable(err), "%v", err)

	// The server retries autocommit statements, so none fails and none is lost.
	executeSQL(t, pool, "UPDATE patients SET phone = '0' WHERE id = 2")
	var writers errgroup.Group
	writers.SetLimit(16)
	for range 200 {
		writers.Go(func() error {
			_, err := pool.Exec("UPDATE patients SET phone = phone + ? WHERE id = ?", 1, 2)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	group.syncAll()
	group.requireRows("SELECT id, phone FROM patients", "1|laptop", "2|200", "3|")
	group.requireConflicts("update patients [1] phone")
}

func TestCommitTableDescribesEachTransaction(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	left := clinic.commitSQL("UPDATE patients SET phone = 'clinic' WHERE id = 1")
	right := laptop.commitSQL("UPDATE patients SET phone = 'laptop' WHERE id = 2")
	traffic := laptop.syncWith(clinic)
	require.Equal(t, []int64{1, 1}, []int64{traffic.CommitsSent, traffic.CommitsReceived})
	commitCount := laptop.getStatus().CommitCount
	id := laptop.commitSQL("BEGIN; UPDATE patients SET label = 'One'; INSERT INTO prescriptions VALUES (7, 1, 'insulin'); COMMIT; BEGIN; DELETE FROM prescriptions; ROLLBACK")
	require.Equal(t, commitCount+1, laptop.getStatus().CommitCount)
	group.syncAll()

	condition := " FROM mesh_commits WHERE id = '" + id + "'"
	group.requireRows("SELECT node, author, row_count, ABS(TIMESTAMPDIFF(HOUR, time, UTC_TIMESTAMP()))"+condition, "laptop|root|4|0")
	var parents []string
	require.NoError(t, json.Unmarshal([]byte(clinic.queryRows("SELECT parents" + condition)[0]), &parents))
	require.ElementsMatch(t, []string{left, right}, parents)
	group.requireRows("SELECT COUNT(*) FROM mesh_commits", fmt.Sprint(commitCount+1))
	require.Zero(t, clinic.getStatus().DuplicateCommitsReceived)

	before := clinic.getDigest()
	require.Positive(t, clinic.collectAll().CommitsPruned)
	require.Empty(t, clinic.queryRows("SELECT id"+condition))
	require.Equal(t, before, clinic.getDigest())
}

func TestUpsertsCascadesAndKeyUpdatesReplicate(t *testing.T) {
	group := startDisconnectedNodes(t, `CREATE TABLE wards (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE, beds INT CHECK (beds >= 0));
		CREATE TABLE stays (id INT PRIMARY KEY, ward_id INT, FOREIGN KEY (ward_id) REFERENCES wards (id) ON DELETE CASCADE ON UPDATE CASCADE);
		INSERT INTO wards VALUES (1, 'east', 1), (2, 'west', 2), (3, 'old', 3); INSERT INTO stays VALUES (1, 1), (3, 3)`, "clinic", "laptop")
	expectedRows := []string{"10|east|1", "2|west|12"}
	for _, member := range group {
		id, err := executeSQL(t, member.openSQL("main"), "INSERT INTO wards (name, beds) VALUES (?, ?)", member.Name, 5).LastInsertId()
		require.NoError(t, err)
		require.Less(t, id, int64(1)<<53)
		secondID := member.runSQL("INSERT INTO wards (name) VALUES ('" + member.Name + " 2'); SELECT LAST_INSERT_ID()")
		expectedRows = append(expectedRows, fmt.Sprint(id, "|", member.Name, "|5"), secondID+"|"+member.Name+" 2|")
	}
	group[0].runSQL("UPDATE wards SET id = 10 WHERE id = 1; INSERT INTO wards VALUES (2, 'west', 10) ON DUPLICATE KEY UPDATE beds = beds + VALUES(beds)")
	group[1].runSQL("DELETE FROM wards WHERE id = 3; REPLACE INTO stays VALUES (2, 2)")
	for statement, expectedText := range map[string]string{
		"INSERT INTO wards (name) VALUES ('west')": "1062", "INSERT INTO stays VALUES (9, 9)": "1452", "UPDATE wards SET beds = -1": "3819",
	} {
		_, err := group[1].openSQL("main").Exec(statement)
		require.ErrorContains(t, err, expectedText)
	}
	group.syncAll()
	group.requireRows("SELECT * FROM wards", expectedRows...)
	group.requireRows("SELECT * FROM stays", "1|10", "2|2")
	group.requireConflicts()
}

func TestEachConflictKindIsListedAlikeBeforeAndAfterCollection(t *testing.T) {
	group := startDisconnectedNodes(t, `CREATE TABLE doses (patient VARCHAR(10), line INT, amount DECIMAL(6,2), due DATE, low INT, high INT,
		serial_number INT UNIQUE, PRIMARY KEY (patient, line), CHECK (low <= high));
		INSERT INTO doses (patient, line, low, high) VALUES ('a', 1, 1, 9), ('a', 2, 1, 9), ('a', 3, 1, 9), ('a', 4, 1, 9)`, "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	clinic.runSQL(`UPDATE doses SET amount = 1.5, due = '2027-01-02' WHERE line = 1; UPDATE doses SET low = 7, serial_number = 5 WHERE line = 2;
		DELETE FROM doses WHERE line = 4; INSERT INTO doses (patient, line, low) VALUES ('b', 1, 1)`)
	laptop.runSQL(`UPDATE doses SET amount = 2.25, due = '2027-03-04' WHERE line = 1; UPDATE doses SET high = 3 WHERE line = 2;
		UPDATE doses SET serial_number = 5 WHERE line = 3; UPDATE doses SET amount = 4 WHERE line = 4; INSERT INTO doses (patient, line, low) VALUES ('b', 1, 2)`)
	group.syncAll()
	expectedConflicts := []string{`update doses ["a", 1] amount`, `update doses ["a", 1] due`, `update doses ["b", 1] low`,
		`check doses ["a", 2]`, `unique doses ["a", 2]`, `unique doses ["a", 3]`, `delete doses ["a", 4]`}
	group.requireConflicts(expectedConflicts...)
	group.requireRows("SELECT JSON_EXTRACT(detail, '$.versions[*].value') FROM mesh_conflicts WHERE kind IN ('update', 'delete')",
		`["2.25", "1.50"]`, `["2027-03-04", "2027-01-02"]`, `[2, 1]`, `["4.00"]`)
	require.Positive(t, clinic.collectAll().CommitsPruned)
	group.requireConflicts(expectedConflicts...)

	// An ordinary write closes a conflict only with the competing value, and never blocks on an open one.
	clinic.runSQL("UPDATE doses SET amount = 3, due = '2027-01-02' WHERE patient = 'a' AND line = 1; UPDATE doses SET amount = 1 WHERE line = 2")
	group.syncAll()
	group.requireConflicts(append(expectedConflicts[:1:1], expectedConflicts[2:]...)...)
	for _, refusal := range [][2]string{{"kind = 'check'", "keep"}, {"kind = 'check'", "restore"}, {"column_name = 'low'", "restore"}} {
		clinic.requireResponse(409, "POST", "/conflicts/"+clinic.findConflict(refusal[0])+"/resolve", `{"action": "`+refusal[1]+`"}`)
	}
	clinic.requireResponse(404, "POST", "/conflicts/unknown/resolve", `{"action": "keep"}`)
	clinic.runSQL("CALL mesh_resolve('" + clinic.findConflict("kind = 'check'") + "', 'delete')")
	group.syncAll()
	group.requireConflicts(expectedConflicts[0], expectedConflicts[2], expectedConflicts[6])
}

func TestNodeDialsOnlyItsPeersAndAdvertisedMembers(t *testing.T) {
	group := startDisconnectedNodes(t, noteSchema, "north", "south", "laptop")
	north, south, laptop := group[0], group[1], group[2]
	require.Empty(t, laptop.getStatus().Links)
	for _, server := range group[:2] {
		server.stop()
		require.NoError(t, server.Start(server.ctx, cluster.ServeOptions{Advertise: true}))
	}
	north.syncWith(south)
	south.addNote("over an advertised address")
	north.requireConverged(north, south)
	require.Empty(t, laptop.queryRows("SELECT body FROM notes"))

	// A stopped directory can be moved.
	laptop.stop()
	moved := laptop.addNode("moved")
	require.NoError(t, os.Rename(laptop.Directory, moved.Directory))
	moved.start(north).addNote("relayed")
	group[2] = moved
	north.requireConverged(group...)
	group.requireRows("SELECT body FROM notes", "over an advertised address", "relayed")
}
