package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/link"
)

// Each test in this file restates a public bug report about another system's partial replication.

const (
	countScopeConflicts = "SELECT COUNT(*) FROM mesh_conflicts"
	// prescriptionSchema adds a second level of owned rows, which refer to a full_only table.
	prescriptionSchema = `
CREATE TABLE stock (id INT PRIMARY KEY, batch VARCHAR(40));
CREATE TABLE prescriptions (id INT PRIMARY KEY, visit_id INT, stock_id INT, dose INT,
	FOREIGN KEY (visit_id) REFERENCES visits (id) ON DELETE CASCADE, FOREIGN KEY (stock_id) REFERENCES stock (id));
INSERT INTO stock VALUES (7, TO_BASE64(RANDOM_BYTES(24)));
INSERT INTO prescriptions VALUES (200, 20, 7, 1), (300, 30, 7, 1)`
	listOwnedKeys = "SELECT id FROM patients UNION ALL SELECT id FROM visits UNION ALL SELECT id FROM prescriptions ORDER BY id"
)

// newPrescriptionCluster returns a running server, and a running laptop of the scope "east" that syncs only on request.
func newPrescriptionCluster(t *testing.T) (server, laptop testNode) {
	c := newCluster(t)
	server = c.initNode("server").start()
	server.runSQL(scopeSchema + ";" + prescriptionSchema)
	return server, c.joinScoped("laptop", "east", server).start()
}

// requireKeysAfterSync syncs the scoped node once, and requires expectedKeys from listOwnedKeys.
func (n testNode) requireKeysAfterSync(server testNode, expectedKeys string) {
	n.t.Helper()
	n.syncWith(server)
	require.Equal(n.t, expectedKeys, n.runSQL(listOwnedKeys))
	n.requireScopeOf(server)
}

// startSlowSync returns once the server has sent the first 64 KiB of a download. The channel receives the result of the sync command.
func (n testNode) startSlowSync(server testNode, conditions link.Conditions) <-chan error {
	slowLink, err := link.Listen(server.SyncAddress, conditions)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = slowLink.Close() })
	syncError, minByteCount := make(chan error, 1), server.getStatus().BytesSent+64<<10
	go func() {
		_, err := n.RunCommand(n.ctx, "sync", "--peer", slowLink.GetAddress())
		syncError <- err
	}()
	require.NoError(n.t, cluster.WaitUntil(n.ctx, func() error {
		if byteCount := server.getStatus().BytesSent; byteCount < minByteCount {
			return fmt.Errorf("bytes_sent is %d, expected at least %d", byteCount, minByteCount)
		}
		return nil
	}))
	return syncError
}

// insertLargeVisits gives a patient visitCount visits with 1 KiB of incompressible data each, and keys from 1000.
func (n testNode) insertLargeVisits(patientID, visitCount int) {
	rows := make([]string, visitCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, %d, RANDOM_BYTES(1024))", 1000+index, patientID)
	}
	n.runSQL("INSERT INTO visits VALUES " + strings.Join(rows, ", "))
}

// https://github.com/medic/cht-core/issues/5701
func TestScopedEditsOfATransferredPatientReachTheNewScope(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	receiver := server.joinScoped("receiver", "west", server)
	server.runSQL("UPDATE patients SET clinic = 2 WHERE id = 2")
	laptop.runSQL("UPDATE visits SET note = 'edited' WHERE id = 20; INSERT INTO visits VALUES (21, 2, 'new')")
	laptop.requireKeysAfterSync(server, "1; 10")
	receiver.requireKeysAfterSync(server, "2; 3; 4; 20; 21; 30; 40; 200; 300")
	require.Equal(t, "20|edited; 21|new; 30|v; 40|v", receiver.runSQL(listVisits))
	require.Equal(t, "0", server.runSQL(countScopeConflicts))
}

// https://github.com/medic/cht-core/issues/11306
func TestServerCountsEveryScopedVisitAfterATransfer(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	server.runSQL("UPDATE patients SET clinic = 2 WHERE id = 2")
	var script strings.Builder
	for index := range 148 {
		fmt.Fprintf(&script, "INSERT INTO visits VALUES (%d, %d, 'report');", 1000+index, 1+index/108)
	}
	laptop.runSQL(script.String())
	require.EqualValues(t, 148, laptop.syncWith(server).CommitsSent)
	const countReports = "SELECT patient_id, COUNT(*) FROM visits WHERE id >= 1000 GROUP BY patient_id ORDER BY patient_id"
	require.Equal(t, "1|108; 2|40", server.runSQL(countReports))
	require.Equal(t, "1|108", laptop.runSQL(countReports))
	laptop.requireScopeOf(server)
}

// https://github.com/medic/cht-core/issues/6544
func TestScopeAssignmentBringsOldRowsAndKeepsUnsentCommits(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	laptop.runSQL("INSERT INTO visits VALUES (11, 1, 'unsent')")
	server.runSQL("CALL mesh_assign_scope('laptop', 'west')")
	server.runCommand("gc", "--older-than", "0s")
	laptop.requireKeysAfterSync(server, "3; 4; 30; 40; 300")
	require.Equal(t, "10|v; 11|unsent; 20|v; 30|v; 40|v", server.runSQL(listVisits))
}

// https://github.com/msupply-foundation/open-msupply/issues/12150
func TestFetchedRowKeepsAReferenceOutsideTheScope(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	laptop.stop()
	laptop.start(server)
	server.runSQL("UPDATE visits SET note = 'connected' WHERE id = 10")
	laptop.waitForRows(listVisits, "10|connected; 20|v")
	laptop.runSQL("CALL mesh_fetch_row('patients', 'chart', 'c3'); UPDATE prescriptions SET dose = 2 WHERE id = 300")
	laptop.requireKeysAfterSync(server, "1; 2; 3; 10; 20; 30; 200; 300")
	for _, member := range []testNode{server, laptop} {
		require.Equal(t, "7|2", member.runSQL("SELECT stock_id, dose FROM prescriptions WHERE id = 300"))
		require.Equal(t, "0", member.runSQL(countScopeConflicts))
	}
	require.False(t, laptop.hasBytes([]byte(server.runSQL("SELECT batch FROM stock"))))
}

// https://github.com/msupply-foundation/open-msupply/issues/12365
func TestScopedChildLacksItsParentOnlyInAConflict(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	laptop.runSQL("INSERT INTO prescriptions VALUES (101, 10, NULL, 1), (201, 20, NULL, 1)")
	server.runSQL("DELETE FROM patients WHERE id = 1; UPDATE patients SET clinic = 2 WHERE id = 2")
	laptop.requireKeysAfterSync(server, "101")
	require.Equal(t, "foreign_key|prescriptions|[101]", laptop.runSQL("SELECT kind, table_name, row_key FROM mesh_conflicts"))
	server.runSQL("UPDATE patients SET clinic = 1 WHERE id = 2")
	laptop.requireKeysAfterSync(server, "2; 20; 101; 200; 201")
}

// https://github.com/msupply-foundation/open-msupply/issues/7347
func TestPatientEntersAScopeWithDescendantsAndStaysCurrent(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"pin":      "CALL mesh_pin_row('east', 'patients', 'chart', 'c3')",
		"transfer": "UPDATE patients SET clinic = 1 WHERE id = 3",
	} {
		t.Run(name, func(t *testing.T) {
			server, laptop := newPrescriptionCluster(t)
			server.runSQL(statement)
			laptop.requireKeysAfterSync(server, "1; 2; 3; 10; 20; 30; 200; 300")
			server.runSQL("INSERT INTO visits VALUES (31, 3, 'new'); INSERT INTO prescriptions VALUES (310, 31, 7, 3); UPDATE prescriptions SET dose = 2 WHERE id = 300")
			laptop.requireKeysAfterSync(server, "1; 2; 3; 10; 20; 30; 31; 200; 300; 310")
			require.Equal(t, "1; 2; 3", laptop.runSQL("SELECT dose FROM prescriptions ORDER BY id"))
		})
	}
}

// https://github.com/electric-sql/electric/issues/4004
func TestCollectedCascadeLeavesTheScope(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	server.runSQL("DELETE FROM patients WHERE id = 2")
	server.runCommand("gc", "--older-than", "0s")
	laptop.requireKeysAfterSync(server, "1; 10")
}

// https://github.com/electric-sql/electric/issues/3854
func TestUpdatesDuringAScopedDownloadArrive(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	server.insertLargeVisits(3, 500)
	server.runSQL("UPDATE patients SET clinic = 1 WHERE id IN (3, 4)")
	syncError := laptop.startSlowSync(server, link.Conditions{BitsPerSecond: 2_000_000})
	server.runSQL(`BEGIN; UPDATE patients SET clinic = 2 WHERE id IN (3, 4); UPDATE patients SET clinic = 1 WHERE id = 3;
		DELETE FROM visits WHERE id >= 1000; UPDATE visits SET note = 'last' WHERE id = 30; COMMIT`)
	require.NoError(t, <-syncError)
	counts := laptop.runSQL("SELECT (SELECT COUNT(*) FROM patients), COUNT(*) FROM visits")
	require.Contains(t, []string{"4|504", "3|3"}, counts, "the row counts before or after the transaction")
	laptop.requireKeysAfterSync(server, "1; 2; 3; 10; 20; 30; 200; 300")
	require.Equal(t, "10|v; 20|v; 30|last", laptop.runSQL(listVisits))
}

// https://github.com/couchbase/sync_gateway/issues/264
func TestNarrowedScopeEvictsRowsAndKeepsEarlierEdits(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	server.runSQL("CALL mesh_set_scope('east', '[1, 2]')")
	laptop.requireKeysAfterSync(server, "1; 2; 3; 4; 10; 20; 30; 40; 200; 300")
	server.runSQL("CALL mesh_set_scope('east', '[1]')")
	laptop.runSQL("UPDATE visits SET note = 'before' WHERE id = 30")
	laptop.requireKeysAfterSync(server, "1; 2; 10; 20; 200")
	laptop.runSQL("UPDATE visits SET note = 'after'")
	laptop.syncWith(server)
	require.Equal(t, "10|after; 20|after; 30|before; 40|v", server.runSQL(listVisits))
}

// https://github.com/couchbase/couchbase-lite-c/issues/241
func TestScopedAuthorOfATransferEvictsItsRows(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	laptop.runSQL(`INSERT INTO patients VALUES (5, 1, 'c5', 'e'); INSERT INTO visits VALUES (50, 5, 'v'); INSERT INTO prescriptions VALUES (500, 50, NULL, 1);
		UPDATE patients SET clinic = 2 WHERE id IN (2, 5)`)
	laptop.requireKeysAfterSync(server, "1; 10")
	require.Equal(t, "1; 2; 3; 4; 5; 10; 20; 30; 40; 50; 200; 300; 500", server.runSQL(listOwnedKeys))
}

// https://github.com/medic/cht-core/issues/6246
func TestLargeScopedDownloadBlocksNoCommitOrOtherSync(t *testing.T) {
	server, laptop := newPrescriptionCluster(t)
	slow := server.joinScoped("slow", "west", server).start()
	server.insertLargeVisits(3, 8000)
	syncError := slow.startSlowSync(server, link.Conditions{BitsPerSecond: 250_000})
	server.runSQL("INSERT INTO visits VALUES (11, 1, 'server'), (31, 3, 'server')")
	laptop.runSQL("INSERT INTO visits VALUES (12, 1, 'laptop')")
	require.Less(t, int(laptop.syncWith(server).BytesReceived), 64<<10)
	laptop.requireKeysAfterSync(server, "1; 2; 10; 11; 12; 20; 200")
	require.Equal(t, "8003", server.joinScoped("fast", "west", server).runSQL("SELECT COUNT(*) FROM visits"))
	require.Empty(t, syncError, "the slow download has ended")
}
