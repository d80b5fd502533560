package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
)

func TestLaptopReturnsAfterItsRowsWereCollected(t *testing.T) {
	t.Parallel()
	for name, isRelayed := range map[string]bool{"directly": false, "through a stale laptop": true} {
		t.Run(name, func(t *testing.T) {
			const rowCount, deletedRowCount = 64_000, 20_000
			clinic := startDisconnectedNodes(t, visitSchema, "clinic")[0]
			// Patients 0 to 999 are entered on both sides after the laptops have left.
			clinic.importRows("patients", "id,label", formatRange("%[1]d,Patient %[1]d", 1000, rowCount))
			group := clinic.addMembers("archive", "laptop", "relay")
			archive, laptop, relay := group[1], group[2], group[3]

			clinic.importRows("patients", "id,label", formatRange("%d,clinic", 0, 1000))
			clinic.runSQL(fmt.Sprint("DELETE FROM patients WHERE id < ", deletedRowCount))
			archive.syncWith(clinic)
			clinic.restartWith("--clock-offset", "720h")
			require.EqualValues(t, deletedRowCount, clinic.collectAll().TombstonesCollected)
			require.Zero(t, clinic.getStatus().Tombstones)

			// 50,000 edits, of which 6,000 insert, re-insert, update or add a child to a deleted row.
			laptop.importRows("patients", "id,label", formatRange("%d,laptop", 0, 1000))
			laptop.runSQL(`DELETE FROM patients WHERE id >= 1000 AND id < 2000`)
			laptop.importRows("patients", "id,label", formatRange("%d,laptop", 1000, 2000))
			laptop.runSQL(`UPDATE patients SET phone = 'laptop' WHERE id >= 2000 AND id < 4000 OR id >= 20000;
				INSERT INTO visits SELECT id, id, 'laptop' FROM patients WHERE id >= 4000 AND id < 5000`)
			if isRelayed {
				laptop.syncWith(relay)
				relay.syncWith(clinic)
				laptop.syncWith(relay)
			} else {
				laptop.syncWith(clinic)
			}
			require.Equal(t, clinic.getDigest(), laptop.getDigest())

			group.syncAll()
			expectedConflicts := slices.Concat(formatRange("delete patients [%d]", 0, 4000), formatRange("foreign_key visits [%d]", 4000, 5000))
			group.requireRows("SELECT * FROM patients", formatRange("%[1]d|Patient %[1]d|laptop", deletedRowCount, rowCount)...)
			group.requireRows("SELECT * FROM visits", formatRange("%[1]d|%[1]d|laptop", 4000, 5000)...)
			group.requireRows(`SELECT COUNT(*) FROM mesh_conflicts WHERE CAST(detail AS CHAR) LIKE '%"value": "laptop"%'`, "4000")
			group.requireConflicts(expectedConflicts...)

			// Only a node that still has the rows' values can restore them.
			id := clinic.findConflict("CAST(row_key AS CHAR) = '[2000]'")
			clinic.requireResponse(409, "POST", "/conflicts/"+id+"/resolve", `{"action": "restore"}`)
			laptop.collectAll()
			laptop.requireResponse(200, "POST", "/conflicts/"+id+"/resolve", `{"action": "restore"}`)
			group.syncAll()
			group.requireRows("SELECT * FROM patients WHERE id < 20000", "2000|Patient 2000|laptop")
			group.requireConflicts(slices.Delete(expectedConflicts, 2000, 2001)...)
		})
	}
}

func TestTwoGroupsThatBothCollectedMeet(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema+", (4, 'Patient 4', NULL), (5, 'Patient 5', NULL)", "north", "north2", "south", "south2")
	north, south := group[:2], group[2:]
	north[0].runSQL(`DELETE FROM patients WHERE id IN (2, 4); UPDATE patients SET phone = 'north' WHERE id IN (1, 3);
		INSERT INTO patients VALUES (6, 'Patient 6', NULL); ALTER TABLE patients ADD COLUMN ward INT DEFAULT 7`)
	south[1].runSQL(`DELETE FROM patients WHERE id IN (3, 4); UPDATE patients SET phone = 'south' WHERE id IN (1, 5);
		INSERT INTO prescriptions VALUES (7, 2, 'insulin')`)
	for _, side := range []nodeGroup{north, south} {
		side.syncAll()
		for _, member := range side {
			require.EqualValues(t, 2, member.collectAll().TombstonesCollected)
		}
	}

	north[1].syncWith(south[0])
	require.Equal(t, north[1].getDigest(), south[0].getDigest())
	group.syncAll()
	for range 2 {
		group.requireRows("SELECT * FROM patients", "1|Patient 1|south|7", "5|Patient 5|south|7", "6|Patient 6||7")
		group.requireConflicts("update patients [1] phone", "delete patients [3]", "foreign_key prescriptions [7]")
		for _, member := range group {
			member.collectAll()
		}
	}
}

func TestBackgroundCollectionRunsWhileAMemberIsAbsent(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "district", "laptop")
	clinic := group[0]
	clinic.restartWith("--retention", "1s")
	deletion := clinic.commitSQL("DELETE FROM patients WHERE id = 3")
	group[1].syncWith(clinic)
	require.NoError(t, cluster.WaitUntil(clinic.ctx, func() error {
		if count := clinic.getStatus().Tombstones; count > 0 {
			return fmt.Errorf("%d tombstones remain", count)
		}
		return nil
	}))
	clinic.requireResponse(409, "POST", "/revert", `{"commit": "`+deletion+`"}`)
	group.syncAll()
	group.requireRows("SELECT id FROM patients", "1", "2")
	group.requireConflicts()
}

func TestClocksThatAreYearsWrongChangeNoOutcome(t *testing.T) {
	group := startDisconnectedNodes(t, patientSchema, "clinic", "future", "past")
	clinic, future, past := group[0], group[1], group[2]
	future.restartWith("--clock-offset", "87600h")
	past.restartWith("--clock-offset", "-87600h")
	future.runSQL("UPDATE patients SET phone = 'future'")
	past.runSQL("DELETE FROM patients WHERE id = 3")
	clinic.runSQL("UPDATE patients SET phone = 'clinic' WHERE id = 2")
	future.syncWith(past)
	// An edit replaces what its author saw, however far ahead that was written.
	past.runSQL("UPDATE patients SET phone = 'past' WHERE id = 1")
	group.syncAll()
	group.requireRows("SELECT id, phone FROM patients", "1|past", "2|future")
	group.requireConflicts("update patients [2] phone", "delete patients [3]")

	commits := runJSON[api.CommitList](clinic, "log", "--table", "patients", "--row", "1", "--limit", "2").Commits
	require.InDelta(t, 2*87600, commits[1].Time.Sub(commits[0].Time).Hours(), 1)
	nodeGroup{past}.requireRows("SELECT TIMESTAMPDIFF(HOUR, MAX(time), UTC_TIMESTAMP()) FROM mesh_commits WHERE node = 'past' AND kind = 'write'", "0")
	require.Zero(t, future.requireResponse(200, "POST", "/gc", `{"older_than": "30d"}`)["commits_pruned"])

	// Enrolment works through a member with either clock.
	for _, source := range group[1:] {
		joined := clinic.addNode("through-" + source.Name)
		require.NoError(t, joined.Enrol(clinic.ctx, clinic.Node, source.Node))
		require.Equal(t, "past; future", joined.runSQL("SELECT phone FROM patients ORDER BY id"))
	}
}
