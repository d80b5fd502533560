package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
)

// runOnMixedPairs runs test with a running server and a stopped laptop of different releases, in a cluster of the previous version.
// The laptop is full, or holds the scope "east".
func runOnMixedPairs(t *testing.T, test func(t *testing.T, server, laptop member)) {
	t.Parallel()
	for _, isServerNew := range []bool{false, true} {
		for _, inviteFlags := range [][]string{nil, {"--scope", "east"}} {
			t.Run(fmt.Sprintf("new_server=%t,scoped=%t", isServerNew, inviteFlags != nil), func(t *testing.T) {
				f := newFleet(t)
				server, laptopBinary := f.createFounder("server", f.oldBinary), newBinary
				if isServerNew {
					server.upgradeBinary()
					laptopBinary = f.oldBinary
				}
				test(t, server, server.enrolMember("laptop", laptopBinary, inviteFlags...))
			})
		}
	}
}

// writeConcurrently makes edits on both members that need each merge rule, and returns the hashes of the photos of visits 100 and 200.
func writeConcurrently(server, laptop member) (serverPhoto, laptopPhoto string) {
	server.runSQL(`UPDATE patients SET note = 'server', balance = balance + 5, status = 'waiting' WHERE id = 1;
		DELETE FROM patients WHERE id = 2; INSERT INTO patients (id, clinic, chart) VALUES (5, 1, 'c5'); UPDATE patients SET clinic = 1 WHERE id = 3;
		ALTER TABLE patients ADD COLUMN language VARCHAR(8) NOT NULL DEFAULT 'en'; CREATE INDEX by_note ON visits (note);
		UPDATE visits SET id = 11 WHERE id = 1; UPDATE drugs SET name = 'wrong'; CALL mesh_revert(mesh_last_commit())`)
	laptop.runSQL(`UPDATE patients SET note = 'laptop', balance = balance + 7, status = 'seen' WHERE id = 1;
		INSERT INTO visits (id, patient_id) VALUES (5, 2); INSERT INTO patients (id, clinic, chart) VALUES (6, 1, 'c5');
		UPDATE visits SET note = 'edited' WHERE id = 1; INSERT INTO drugs VALUES (2, 'quinine')`)
	return server.insertPhoto(100), laptop.insertPhoto(200)
}

func requireConcurrentWrites(server, laptop member) {
	server.t.Helper()
	laptop.requireDigestOf(server)
	for _, checked := range []member{server, laptop} {
		require.Equal(server.t, "12 seen en", checked.runSQL("SELECT balance, status, language FROM patients WHERE id = 1"))
		require.Equal(server.t, "aspirin; quinine", checked.runSQL("SELECT name FROM drugs ORDER BY id"))
		require.Equal(server.t, "foreign_key; unique; update", checked.runSQL("SELECT DISTINCT kind FROM mesh_conflicts ORDER BY kind"))
	}
}

func TestMixedPairSyncsOnce(t *testing.T) {
	runOnMixedPairs(t, func(t *testing.T, server, laptop member) {
		laptop.requireDigestOf(server)
		_, laptopPhoto := writeConcurrently(server, laptop)
		laptop.syncWith(server)
		requireConcurrentWrites(server, laptop)
		server.requirePhoto(200, laptopPhoto)

		laptop.runSQL("CALL mesh_resolve('%s', 'keep')", laptop.runSQL("SELECT id FROM mesh_conflicts WHERE kind = 'update'"))
		laptop.syncWith(server)
		require.Empty(t, server.runSQL("SELECT id FROM mesh_conflicts WHERE kind = 'update'"))
		laptop.requireDigestOf(server)
		for _, checked := range []member{server, laptop} {
			if checked.Binary == newBinary {
				require.EqualValues(t, commit.OldestClusterVersion, checked.getStatus().ClusterVersion)
			}
		}
	})
}

func TestMixedPairSyncsContinuouslyUntilRevocation(t *testing.T) {
	runOnMixedPairs(t, func(t *testing.T, server, laptop member) {
		serverPhoto, laptopPhoto := writeConcurrently(server, laptop)
		laptop.startLaptop(server).waitForRows("1", "SELECT COUNT(*) FROM visits WHERE id = 100")
		server.waitForRows("1", "SELECT COUNT(*) FROM visits WHERE id = 200")
		laptop.requirePhoto(100, serverPhoto)
		server.requirePhoto(200, laptopPhoto)
		for round := range 3 {
			laptop.runSQL("SET mesh_min_replicas = 1; UPDATE visits SET note = 'laptop %d' WHERE id = 11", round)
			server.waitForRows(fmt.Sprint("laptop ", round), "SELECT note FROM visits WHERE id = 11")
			server.runSQL("UPDATE visits SET note = 'server %d' WHERE id = 11", round)
			laptop.waitForRows(fmt.Sprint("server ", round), "SELECT note FROM visits WHERE id = 11")
		}
		laptop.syncWith(server)
		requireConcurrentWrites(server, laptop)
		for _, checked := range []member{server, laptop} {
			require.NotContains(t, checked.readLog(), "protocol violation")
		}

		server.runCommand("members", "revoke", laptop.Name)
		laptop.requireFailure("revoked", "sync", server.SyncAddress)
	})
}

func TestMixedPairSyncsByBundles(t *testing.T) {
	runOnMixedPairs(t, func(t *testing.T, server, laptop member) {
		_, laptopPhoto := writeConcurrently(server, laptop)
		laptop.sendBundle(server)
		server.sendBundle(laptop)
		requireConcurrentWrites(server, laptop)
		server.requirePhoto(200, laptopPhoto)
	})
}

// pruneHistory makes the server prune commits that its laptop lacks. A witness has to confirm them first.
func pruneHistory(server member) {
	server.runSQL("INSERT INTO visits (id, patient_id) WITH RECURSIVE ids (id) AS (SELECT 1000 UNION ALL SELECT id + 1 FROM ids WHERE id < 1900) SELECT id, 1 FROM ids")
	server.enrolMember("witness", server.Binary)
	server.runCommand("gc", "--older-than", "0s")
	require.Equal(server.t, "0", server.runSQL("SELECT COUNT(*) FROM mesh_commits"))
}

func TestMixedPairSyncsState(t *testing.T) {
	runOnMixedPairs(t, func(t *testing.T, server, laptop member) {
		writeConcurrently(server, laptop)
		pruneHistory(server)
		laptop.syncWith(server)
		requireConcurrentWrites(server, laptop)
		server.enrolMember("later", laptop.Binary).requireDigestOf(server)
	})
}

func TestMixedPairSyncsStateByBundles(t *testing.T) {
	runOnMixedPairs(t, func(t *testing.T, server, laptop member) {
		writeConcurrently(server, laptop)
		pruneHistory(server)
		server.sendBundle(laptop)
		laptop.sendBundle(server)
		server.sendBundle(laptop)
		requireConcurrentWrites(server, laptop)
	})
}

func TestMixedServersRelayCommitsValuesAndRevocations(t *testing.T) {
	f := newFleet(t)
	oldServer := f.createFounder("old-server", f.oldBinary)
	newServer := oldServer.enrolMember("new-server", newBinary, "--admin").startServer()
	servers := []member{oldServer, newServer, newServer.enrolMember("third-server", f.oldBinary).startServer(), oldServer.enrolMember("fourth-server", newBinary).startServer()}
	oldLaptop := newServer.enrolMember("old-laptop", f.oldBinary, "--scope", "east").startLaptop(newServer)
	newLaptop := oldServer.enrolMember("new-laptop", newBinary, "--scope", "east").startLaptop(oldServer)
	for index, writer := range servers { // each is large enough to be relayed in blocks
		writer.runSQL(`SET cte_max_recursion_depth = 10000; INSERT INTO visits (id, patient_id, note) WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 4999)
			SELECT %d + id, 1, SHA2(RAND(), 256) FROM ids`, 10_000*(index+1))
	}
	oldPhoto, newPhoto := oldLaptop.insertPhoto(100), newLaptop.insertPhoto(200)
	for _, reader := range append([]member{oldLaptop, newLaptop}, servers...) {
		reader.waitForRows("20002", "SELECT COUNT(*) FROM visits WHERE id >= 100")
		reader.requirePhoto(100, oldPhoto)
		reader.requirePhoto(200, newPhoto)
	}

	// A scoped node continues with a server of the other release.
	for _, move := range [][2]member{{oldLaptop, oldServer}, {newLaptop, newServer}, {oldLaptop, newServer}, {newLaptop, oldServer}} {
		laptop, server := move[0], move[1]
		laptop.stopProcess()
		laptop.runSQL("UPDATE patients SET balance = balance + 1 WHERE id = 1")
		laptop.syncWith(server)
		f.waitUntilConverged(servers...)
		laptop.syncWith(server)
		laptop.requireDigestOf(server)
	}

	newServer.runCommand("members", "revoke", oldLaptop.Name)
	oldServer.runCommand("members", "revoke", newLaptop.Name)
	f.waitUntilConverged(servers...)
	for _, server := range servers {
		server.requireDigestOf(oldServer)
		require.Equal(t, "4", server.runSQL("SELECT balance FROM patients WHERE id = 1"))
		require.NotContains(t, server.readLog(), "protocol violation")
		oldLaptop.requireFailure("revoked", "sync", server.SyncAddress)
		newLaptop.requireFailure("revoked", "sync", server.SyncAddress)
	}
}

func TestNewClusterStartsAtTheLatestVersion(t *testing.T) {
	founder := newFleet(t).createFounder("server", newBinary)
	for _, checked := range []member{founder, founder.enrolMember("full", newBinary), founder.enrolMember("scoped", newBinary, "--scope", "east")} {
		require.EqualValues(t, commit.LatestClusterVersion, checked.getStatus().ClusterVersion, checked.Name)
	}
}
