package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
)

func (s testSession) findConflict(condition string) string {
	s.t.Helper()
	ids := s.execute("SELECT id FROM mesh_conflicts WHERE " + condition)
	require.Len(s.t, ids, 1, condition)
	return ids[0]
}

func (s testSession) resolveConflict(condition, action string) {
	s.t.Helper()
	s.execute(fmt.Sprintf("CALL mesh_resolve('%s', '%s')", s.findConflict(condition), action))
}

func (s testSession) requireStaleListing(script string) {
	s.t.Helper()
	_, err := s.run(script)
	require.ErrorContains(s.t, err, "has changed since it was listed")
}

const clinicSetup = `CREATE TABLE p (id INT PRIMARY KEY, number INT UNIQUE, phone INT, weight INT); INSERT INTO p VALUES (1, 1, 111, 60);
	CREATE TABLE rx (id INT PRIMARY KEY, patient INT, dose INT, FOREIGN KEY (patient) REFERENCES p (id) ON DELETE CASCADE ON UPDATE CASCADE);
	INSERT INTO rx VALUES (1, 1, 5)`

func TestOppositeResolutionsReopenAConflict(t *testing.T) {
	t.Run("unique", func(t *testing.T) {
		node, peer := mergeScripts(t, clinicSetup, "INSERT INTO p (id, number) VALUES (2, 7); INSERT INTO rx VALUES (2, 2, 1)", "INSERT INTO p (id, number) VALUES (3, 7)")
		node.root.resolveConflict("row_key->>'$[0]' = 2", "delete")
		peer.root.resolveConflict("row_key->>'$[0]' = 3", "delete")
		node.syncWith(peer)
		node.root.requireRows(listConflicts, "delete [2] NULL", "delete [3] NULL")
		peer.root.resolveConflict("row_key->>'$[0]' = 2", "restore")
		peer.root.requireRows("SELECT number FROM p JOIN rx ON patient = p.id WHERE rx.id = 2", "7")
	})
	for actions, expected := range map[[2]string][]string{
		{"delete", "restore"}: {"delete [2] NULL"}, {"restore", "restore"}: nil, {"delete", "delete"}: nil,
	} {
		t.Run(fmt.Sprint("foreign key ", actions), func(t *testing.T) {
			node, peer := mergeScripts(t, clinicSetup, "DELETE FROM p", "INSERT INTO rx VALUES (2, 1, 1)")
			node.root.resolveConflict("TRUE", actions[0])
			peer.root.resolveConflict("TRUE", actions[1])
			node.syncWith(peer)
			node.root.requireRows(listConflicts, expected...)
		})
	}
	t.Run("key update", func(t *testing.T) {
		node, peer := mergeScripts(t, patientsSetup, "DELETE FROM p WHERE id = 1", "UPDATE p SET id = 6 WHERE id = 1")
		node.root.requireRows("SELECT row_key, detail->>'$.versions[0].value' FROM mesh_conflicts", "[6] 6")
		node.root.resolveConflict("row_key->>'$[0]' = 6", "delete")
		node.root.requireRows("SELECT id FROM p", "2")
		peer.root.resolveConflict("row_key->>'$[0]' = 6", "restore")
		peer.root.requireRows("SELECT id FROM p ORDER BY id", "2", "6")
		node.syncWith(peer)
		node.root.requireRows(listConflicts, "delete [6] NULL")
	})
}

func TestRestoreShowsOnlyDecidedEdits(t *testing.T) {
	const edits = "UPDATE p SET phone = 222; UPDATE rx SET dose = 50; INSERT INTO rx VALUES (2, 1, 1)"
	const shown = "SELECT phone, dose FROM p, rx WHERE rx.id = 1"
	for name, test := range map[string]struct {
		resolutions [][2]string
		shown       string
		conflicts   []string
	}{
		"undecided": {[][2]string{{"kind = 'foreign_key'", "restore"}}, "222 5", []string{"update [1] dose"}},
		"restored":  {[][2]string{{"table_name = 'p'", "restore"}}, "222 5", []string{"update [1] dose"}},
		"discarded": {[][2]string{{"table_name = 'p'", "keep"}, {"kind = 'delete'", "keep"}, {"TRUE", "restore"}}, "111 5", nil},
	} {
		t.Run(name, func(t *testing.T) {
			node, _ := mergeScripts(t, clinicSetup, "DELETE FROM p", edits)
			for _, resolution := range test.resolutions {
				node.root.resolveConflict(resolution[0], resolution[1])
			}
			node.root.requireRows(shown, test.shown)
			node.root.requireRows(listConflicts, test.conflicts...)
		})
	}
}

func TestRevertedResolutionKeepsAuthors(t *testing.T) {
	const authors = "SELECT detail->'$.versions[*].commit', detail->'$.versions[*].node', detail->'$.deletions[*].commit' FROM mesh_conflicts WHERE table_name = 'p'"
	for _, left := range []string{"DELETE FROM p", "UPDATE p SET phone = phone + 1", "UPDATE p SET phone = 333"} {
		node, peer := mergeScripts(t, clinicSetup, left, "UPDATE p SET phone = phone + 1")
		original := node.root.execute(authors)
		node.root.resolveConflict("TRUE", "keep")
		node.root.execute("CALL mesh_revert(mesh_last_commit())")
		node.root.requireRows(authors, original...)
		if left != "DELETE FROM p" {
			node.root.execute("CALL mesh_resolve_all('choose', '--commit=" + peer.root.execute("SELECT mesh_last_commit()")[0] + "')")
			node.root.requireRows("SELECT phone, (SELECT COUNT(*) FROM mesh_conflicts) FROM p", "112 0")
		}
	}
}

func TestChoosingPartOfAGroupRestoresWhatItsAuthorSaw(t *testing.T) {
	node, peer := mergeScripts(t, "CREATE TABLE r (id INT PRIMARY KEY, drug TEXT, dose INT); INSERT INTO r VALUES (1, 'paracetamol', 500)",
		"ALTER TABLE r MODIFY drug TEXT COMMENT 'mesh:group=d', MODIFY dose INT COMMENT 'mesh:group=d'; UPDATE r SET drug = 'codeine'; UPDATE r SET drug = 'morphine'",
		"UPDATE r SET dose = 999; UPDATE r SET dose = 1000")
	node.root.execute("CALL mesh_resolve_all('choose', '" + peer.root.execute("SELECT mesh_last_commit()")[0] + "')")
	node.root.requireRows("SELECT drug, dose FROM r", "paracetamol 1000")
}

func TestResolutionRefusesWhatArrivedAfterTheListing(t *testing.T) {
	t.Run("version", func(t *testing.T) {
		node, peer := mergeScripts(t, clinicSetup, "UPDATE p SET phone = 1, weight = 1", "UPDATE p SET phone = 2, weight = 2")
		keep := "CALL mesh_resolve('" + node.root.findConflict("column_name = 'phone'") + "', 'keep')"
		peer.root.execute("UPDATE p SET phone = 3")
		node.syncWith(peer)
		node.root.execute("SELECT COUNT(*) FROM mesh_conflicts; SELECT * FROM mesh_conflicts WHERE column_name = 'weight'")
		node.root.requireStaleListing(keep)
		node.openSession("root", "main").requireStaleListing("CALL mesh_resolve_all('keep')")
		node.root.execute("SELECT detail FROM mesh_conflicts; UPDATE p SET phone = 4;" + keep)
		node.root.requireRows(listConflicts, "update [1] weight")
	})
	t.Run("conflict", func(t *testing.T) {
		node, peer := mergeScripts(t, clinicSetup, "UPDATE p SET phone = 1", "UPDATE p SET phone = 2")
		node.root.execute("SELECT * FROM mesh_conflicts; UPDATE p SET weight = 1")
		peer.root.execute("CALL mesh_resolve_all('keep'); UPDATE p SET weight = 2")
		node.syncWith(peer)
		node.root.requireStaleListing("CALL mesh_resolve_all('keep')")
		node.root.execute("CALL mesh_resolve_all('keep', '--dry-run'); CALL mesh_resolve_all('keep')")
	})
	t.Run("child", func(t *testing.T) {
		node, peer := mergeScripts(t, clinicSetup, "UPDATE p SET phone = 1", "UPDATE p SET phone = 2")
		id := node.root.findConflict("TRUE")
		peer.root.execute("INSERT INTO rx VALUES (2, 1, 1)")
		node.syncWith(peer)
		node.root.requireStaleListing("CALL mesh_resolve('" + id + "', 'delete')")
	})
}

func TestDeleteKeepsTheVersionsOfAnUnlistedConflict(t *testing.T) {
	node, _ := mergeScripts(t, clinicSetup, "UPDATE p SET phone = 1, weight = 1", "UPDATE p SET phone = 2, weight = 2")
	node.root.resolveConflict("column_name = 'phone'", "delete")
	node.root.requireRows("SELECT kind, JSON_LENGTH(detail, '$.versions'), detail->>'$.versions[0].column' FROM mesh_conflicts", "delete 1 weight")
}

func TestRestoreOfAParentLeavesItsKeyUpdateInConflict(t *testing.T) {
	node, _ := mergeScripts(t, clinicSetup+"; INSERT INTO p (id) VALUES (2)",
		"UPDATE p SET id = 3 WHERE id = 2; DELETE FROM p WHERE id = 1; INSERT INTO p (id) VALUES (2); INSERT INTO rx VALUES (2, 2, 5)", "DELETE FROM p WHERE id = 2")
	node.root.resolveConflict("kind = 'foreign_key'", "restore")
	node.root.requireRows("SELECT id FROM p ORDER BY id", "2")
	node.root.requireRows(listConflicts, "delete [3] NULL")
}

func TestKeepingADeletionLeavesItsSchemaConflict(t *testing.T) {
	node, _ := mergeScripts(t, clinicSetup, "DELETE FROM p; ALTER TABLE p DROP weight", "UPDATE p SET phone = 2, weight = 2")
	node.root.resolveConflict("kind = 'delete'", "keep")
	node.root.requireRows("SELECT kind, detail->>'$.versions[0].column' FROM mesh_conflicts", "schema weight")
}

func TestListingOfAnotherClientDoesNotCoverAResolution(t *testing.T) {
	listConflict := func(t *testing.T, account string) (node *testNode, keep string) {
		node, peer := mergeScripts(t, clinicSetup+"; CREATE USER report; GRANT SELECT ON *.* TO report", "UPDATE p SET phone = 1", "UPDATE p SET phone = 2")
		keep = "CALL mesh_resolve('" + node.openSession(account, "main").findConflict("TRUE") + "', 'keep')"
		if account == "root" {
			node.root.findConflict("TRUE")
		}
		peer.root.execute("UPDATE p SET phone = 3")
		node.syncWith(peer)
		return node, keep
	}
	t.Run("shared account", func(t *testing.T) {
		node, keep := listConflict(t, "root")
		other := node.openSession("root", "main")
		other.findConflict("TRUE")
		node.root.requireStaleListing(keep)
		node.root.requireStaleListing(keep)
		other.findConflict("TRUE") // as a connection pool lists again
		node.root.execute(keep)
	})
	t.Run("listed by another account", func(t *testing.T) {
		node, keep := listConflict(t, "report")
		node.root.requireStaleListing(keep)
		node.root.resolveConflict("TRUE", "keep")
	})
}

func TestPreviewTokenCoversDiscardedVersions(t *testing.T) {
	node, peer := mergeScripts(t, clinicSetup, "DELETE FROM p", "UPDATE p SET phone = 2")
	previewResolution := func() string {
		peer.root.execute("SELECT * FROM mesh_conflicts; CALL mesh_resolve_all('keep', '--dry-run')")
		return "CALL mesh_resolve_all('keep', '--preview-token=" + peer.root.execute("SELECT mesh_preview_token()")[0] + "')"
	}
	stale := previewResolution()
	node.root.execute("CALL mesh_resolve_all('keep'); CALL mesh_revert(mesh_last_commit())")
	_, err := node.root.run(stale)
	require.ErrorContains(t, err, "changed since the preview")
	node.syncWith(peer)
	node.root.execute(previewResolution())
	node.root.requireRows(listConflicts)
	peer.root.execute("CALL mesh_resolve_all('keep', CONCAT('--preview-token=', mesh_preview_token()))")
	peer.root.requireRows(listConflicts)
}

// newThreeWriters returns two nodes with a conflict of p.phone. The second also holds a third version, 777.
func newThreeWriters(t *testing.T) (_, _ *testNode, conflictID string) {
	node := newTestNode(t)
	node.root.execute(clinicSetup + "; CREATE TABLE names (name TEXT); INSERT INTO names VALUES ('other')")
	peer, third := node.newPeer(), startEngine(t, storetest.NewNode(t, "tablet"))
	node.syncWith(third)
	third.root.execute("UPDATE main.p SET phone = 777")
	node.root.execute("UPDATE p SET phone = 222")
	peer.root.execute("UPDATE p SET phone = 333")
	node.syncWith(peer)
	conflictID = node.root.findConflict("TRUE")
	peer.syncWith(third)
	return node, peer, conflictID
}

func TestUnlistedConflictIsResolvedOnlyIfItNeverChanged(t *testing.T) {
	_, peer, id := newThreeWriters(t)
	for _, action := range []string{"keep", "delete"} {
		_, err := peer.root.run(fmt.Sprintf("SELECT COUNT(id) FROM mesh_conflicts; CALL mesh_resolve('%s', '%s')", id, action))
		require.ErrorContains(t, err, "was not listed on this node")
	}
	peer.root.resolveConflict("TRUE", "keep")

	node, peer := mergeScripts(t, clinicSetup, "UPDATE p SET phone = 222", "UPDATE p SET phone = 333")
	peer.root.execute("CALL mesh_resolve('" + node.root.findConflict("TRUE") + "', 'keep')")

	node, peer = mergeScripts(t, clinicSetup, "UPDATE p SET phone = 222", "UPDATE p SET phone = 333")
	id = node.root.findConflict("TRUE")
	node.root.execute("UPDATE p SET phone = 444") // the conflict has two versions again
	node.syncWith(peer)
	_, err := peer.root.run("CALL mesh_resolve('" + id + "', 'keep')")
	require.ErrorContains(t, err, "was not listed on this node")
}

func TestQueryListsOnlyTheConflictsThatItReturns(t *testing.T) {
	for query, isListing := range map[string]bool{
		"SELECT id, detail FROM mesh_conflicts WHERE table_name IN (SELECT name FROM names)":    false,
		"SELECT c.* FROM names JOIN mesh_conflicts c ON c.table_name = name":                    false,
		"SELECT * FROM mesh_conflicts c WHERE EXISTS (SELECT 1 FROM names WHERE name = c.kind)": false,
		"SELECT * FROM mesh_conflicts ORDER BY id LIMIT 1, 1":                                   false,
		"SELECT COUNT(id) FROM mesh_conflicts WHERE detail LIKE '%7%'":                          false,
		"SELECT detail FROM mesh_conflicts ORDER BY id":                                         true,
		"SELECT JSON_PRETTY(detail) FROM mesh_conflicts":                                        true,
		"SELECT JSON_ARRAYAGG(id) FROM mesh_conflicts":                                          true,
		"SELECT id INTO @id FROM mesh_conflicts":                                                true,
	} {
		node, peer, id := newThreeWriters(t)
		node.syncWith(peer)
		_, err := node.root.run(query + "; CALL mesh_resolve('" + id + "', 'keep')")
		require.Equal(t, isListing, err == nil, "%s: %v", query, err)
	}
}

func TestResolutionKeepsLaterEditOfSharedAccount(t *testing.T) {
	node, _ := mergeScripts(t, clinicSetup, "UPDATE p SET phone = 222", "UPDATE p SET phone = 333")
	id := node.root.findConflict("TRUE")
	node.openSession(RootAccount, "main").execute("UPDATE p SET weight = 61")
	node.root.requireStaleListing("CALL mesh_resolve('" + id + "', 'delete')")
	node.root.findConflict("TRUE")
	node.root.execute("UPDATE p SET weight = 62; CALL mesh_resolve('" + id + "', 'delete')")

	node, _ = mergeScripts(t, clinicSetup, "UPDATE p SET phone = 222", "UPDATE p SET phone = 333")
	id = node.root.findConflict("TRUE")
	node.openSession(RootAccount, "main").execute("UPDATE p SET phone = 444")
	node.root.requireRows("CALL mesh_resolve('"+id+"', 'keep'); SELECT phone FROM p", "444")
}

func TestUnlistedConflictThatOpenedAgainIsRefused(t *testing.T) {
	node, peer := mergeScripts(t, clinicSetup, "UPDATE p SET phone = 101", "UPDATE p SET phone = 102")
	id := peer.root.findConflict("TRUE")
	peer.root.execute("SET @other = 203 - (SELECT phone FROM p); UPDATE p SET phone = @other")
	node.syncWith(peer)
	node.openSession(RootAccount, "main").execute("UPDATE p SET phone = 201")
	peer.root.execute("UPDATE p SET phone = 202")
	node.syncWith(peer)
	_, err := node.root.run("CALL mesh_resolve('" + id + "', 'keep')")
	require.ErrorContains(t, err, "was not listed on this node")
}
