package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/bundle"
)

// runOnlineAndOffline runs a scenario twice: with the laptop serving its directory, and with it stopped. The
// clinic is always serving, and the two sync only on request.
func runOnlineAndOffline(t *testing.T, scenario func(t *testing.T, clinic, laptop testNode)) {
	t.Parallel()
	for name, isOnline := range map[string]bool{"online": true, "offline": false} {
		t.Run(name, func(t *testing.T) {
			nodes := newCluster(t)
			clinic := nodes.initNode("clinic").start()
			clinic.runSQL(patientSchema)
			laptop := nodes.addNode("laptop")
			invitation := clinic.runCommand("invite", "--name", "laptop", "--admin")
			laptop.runCommand("join", "--invite", invitation, "--peer", clinic.SyncAddress)
			if isOnline {
				laptop.start()
			}
			scenario(t, clinic, laptop)
			require.Equal(t, isOnline, laptop.getStatus().IsServing)
			require.Empty(t, runJSON[store.VerifyReport](laptop, "verify").Problems)
		})
	}
}

func TestStatusAndSyncCommands(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, clinic, laptop testNode) {
		laptop.syncWith(clinic)
		laptop.runSQL("UPDATE patients SET phone = '555-0102' WHERE id = 2; DELETE FROM patients WHERE id = 3")
		status := laptop.getStatus()
		require.Equal(t, "laptop", status.Node)
		require.EqualValues(t, 2, status.UnconfirmedCommitCount)
		require.EqualValues(t, 1, status.Tombstones)
		require.Contains(t, laptop.runCommand("status"), "2 commits that no other node has confirmed")

		require.EqualValues(t, 2, laptop.syncWith(clinic).CommitsSent)
		require.Zero(t, laptop.getStatus().UnconfirmedCommitCount)
		require.Regexp(t, `(?m)^clinic +\S`, laptop.runCommand("status"))
		require.Equal(t, clinic.getDigest(), runJSON[struct{ Digest api.Digest }](laptop, "status", "--digest").Digest)

		laptop.requireFailure("HOST:PORT", "sync", "clinic")
		clinic.stop()
		laptop.requireFailure(clinic.SyncAddress, "sync", clinic.SyncAddress)
	})
}

func TestHistoryCommands(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, _, laptop testNode) {
		first := laptop.commitSQL("UPDATE patients SET phone = '555-0111' WHERE id = 1")
		second := laptop.commitSQL("DELETE FROM patients WHERE id = 2")

		commits := runJSON[api.CommitList](laptop, "log", "--node", "laptop", "--table", "patients", "--since", "1h").Commits
		require.Len(t, commits, 2)
		require.Equal(t, second, commits[0].ID.String())
		require.Empty(t, runJSON[api.CommitList](laptop, "log", "--until", "2001-01-01").Commits)
		require.NotContains(t, laptop.runCommand("log", "--table", "patients", "--row", "1"), second)
		require.Contains(t, laptop.runCommand("show", first), `"555-0101" -> "555-0111"`)
		require.Contains(t, laptop.runCommand("diff", first), "delete patients [2]")
		require.Contains(t, laptop.runCommand("history", "patients", "1"), "laptop="+first)

		require.Equal(t, 2, runJSON[history.RevertResult](laptop, "revert", first, second, "--dry-run").RowCount)
		require.Equal(t, "1|555-0111; 3|NULL", laptop.runSQL("SELECT id, phone FROM patients ORDER BY id"))
		revert := runJSON[history.RevertResult](laptop, "revert", first, second, "-m", "Undo both")
		require.Equal(t, "1|555-0101; 2|NULL; 3|NULL", laptop.runSQL("SELECT id, phone FROM patients ORDER BY id"))
		require.Equal(t, "Undo both", runJSON[history.CommitDetail](laptop, "show", revert.Commit.String()).Commit.Message)

		laptop.requireFailure("already", "revert", first)
		laptop.requireFailure("no-such-commit", "show", "no-such-commit")
		laptop.requireFailure("limit", "log", "--limit", "-1")
	})
}

func TestConflictCommands(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, clinic, laptop testNode) {
		clinicEdit := clinic.commitSQL("UPDATE patients SET phone = 'clinic'")
		laptop.runSQL("UPDATE patients SET phone = 'laptop'")
		laptop.syncWith(clinic)
		listing := runJSON[conflict.Listing](laptop, "conflicts", "--kind", "update")
		require.Equal(t, 3, listing.ConflictCount)
		id := listing.Conflicts[0].ID
		require.Regexp(t, `"clinic" .*by root on clinic`, laptop.runCommand("conflicts", id))

		laptop.requireFailure("restore", "resolve", id, "restore")
		laptop.requireFailure("Usage", "resolve", "keep")
		laptop.runCommand("resolve", id, "choose", clinicEdit)
		laptop.requireFailure(id, "resolve", id, "keep")
		require.Equal(t, 2, runJSON[conflict.Result](laptop, "resolve", "--table", "patients", "keep").ResolvedCount)
		require.Equal(t, "clinic; laptop; laptop", laptop.runSQL("SELECT phone FROM patients ORDER BY id"))
		require.Equal(t, "0 open conflicts.\n", laptop.runCommand("conflicts"))
	})
}

func TestBranchCommands(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, _, laptop testNode) {
		laptop.runCommand("branch", "create", "study")
		laptop.runSQL("UPDATE patients SET label = 'Renamed' WHERE id = 1", "--branch", "study")
		laptop.runSQL("DELETE FROM patients WHERE id = 3")
		require.Equal(t, 1, runJSON[api.BranchList](laptop, "branch").Branches[0].UnmergedCommitCount)
		require.Contains(t, laptop.runCommand("diff", "--branch", "study"), `"Patient 1" -> "Renamed"`)
		laptop.requireFailure("unmerged", "branch", "delete", "study")
		require.Regexp(t, `Only here .*1 unmerged commit on branches`, laptop.runCommand("status"))

		require.Contains(t, laptop.runCommand("merge", "study", "--dry-run"), "would change 1 row")
		require.Equal(t, 1, runJSON[history.CommitResult](laptop, "merge", "study").RowCount)
		require.Equal(t, "Renamed; Patient 2", laptop.runSQL("SELECT label FROM patients ORDER BY id"))
		laptop.runCommand("branch", "refresh", "study")
		require.Equal(t, "2", laptop.runSQL("SELECT COUNT(*) FROM patients", "--branch", "study"))

		laptop.runCommand("branch", "delete", "study")
		require.Empty(t, runJSON[api.BranchList](laptop, "branch", "list").Branches)
		laptop.requireFailure("study", "sql", "--branch", "study", "SELECT 1")
		laptop.requireFailure("study", "merge", "study")
	})
}

func TestBackupAndGCCommands(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, clinic, laptop testNode) {
		laptop.runCommand("branch", "create", "study")
		laptop.runSQL("DELETE FROM patients WHERE id = 1", "--branch", "study")
		restored := laptop.addNode("restored")
		laptop.runCommand("backup", restored.Directory)
		laptop.requireFailure("already holds", "backup", restored.Directory)
		laptop.runCommand("branch", "delete", "study", "--force")

		laptop.runSQL("DELETE FROM patients WHERE id = 3")
		laptop.syncWith(clinic)
		require.Zero(t, runJSON[store.CollectionResult](laptop, "gc"))
		require.EqualValues(t, 1, runJSON[store.CollectionResult](laptop, "gc", "--older-than", "0s").TombstonesCollected)

		require.Equal(t, "2; 3", restored.runSQL("SELECT id FROM patients ORDER BY id", "--branch", "study"))
		restored.start(clinic)
		require.Equal(t, encryptiontest.IsEnabled(), laptop.GetToken() != restored.GetToken(), "only an encrypted backup has its own token")
		require.Equal(t, "laptop", restored.getStatus().Node)
		require.Equal(t, "1; 2", restored.runSQL("SELECT id FROM patients ORDER BY id"))
	})
}

func TestBundleCommands(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, clinic, laptop testNode) {
		clinic.runSQL("INSERT INTO prescriptions VALUES (1, 1, 'metformin')")
		laptop.runSQL("INSERT INTO prescriptions VALUES (2, 2, 'salbutamol')")
		down, up := filepath.Join(t.TempDir(), "down"), filepath.Join(t.TempDir(), "up")
		clinic.runCommand("bundle", "write", "laptop", down)
		require.Positive(t, runJSON[bundle.Report](laptop, "bundle", "apply", down).CommitCount)
		require.Zero(t, runJSON[bundle.Report](laptop, "bundle", "apply", down).CommitCount)
		require.Equal(t, "clinic", runJSON[bundle.Report](laptop, "bundle", "write", "clinic", up).Recipient)
		clinic.runCommand("bundle", "apply", up)
		require.Equal(t, clinic.getStatus().CommitSet, laptop.getStatus().CommitSet)

		laptop.requireFailure("invalid bundle", "bundle", "apply", laptop.writeFile("damaged", strings.Repeat("x", 1<<20)))
		laptop.requireFailure("nobody", "bundle", "write", "nobody", up+".2")
		require.NoFileExists(t, up+".2")
	})
}

func TestRestoredNodeRecoversByBundlesAlone(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, clinic, laptop testNode) {
		restored, directory := laptop.addNode("restored"), t.TempDir()
		writeBundle := func(writer testNode, recipient, fileName string) string {
			path := filepath.Join(directory, fileName)
			writer.runCommand("bundle", "write", recipient, path)
			return path
		}
		laptop.runCommand("backup", restored.Directory)
		laptop.runSQL("INSERT INTO prescriptions VALUES (1, 1, 'metformin')")
		clinic.runCommand("bundle", "apply", writeBundle(laptop, "clinic", "sent"))

		restored.requireFailure("out of order", "bundle", "apply", writeBundle(clinic, "laptop", "refused"))
		clinic.runCommand("bundle", "apply", writeBundle(restored, "clinic", "reply"))
		restored.runCommand("bundle", "apply", writeBundle(clinic, "laptop", "repair"))
		require.Equal(t, "1", restored.runSQL("SELECT id FROM prescriptions"))
	})
}

func TestMemberCommands(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, clinic, laptop testNode) {
		invitation := laptop.runCommand("invite", "--name", "tablet")
		require.Len(t, strings.Fields(invitation), 1)
		tablet := laptop.addNode("tablet")
		tablet.runCommand("join", "--invite", invitation, "--peer", clinic.SyncAddress)
		tablet.requireFailure("not an administrator", "invite", "--name", "other")
		tablet.runSQL("INSERT INTO prescriptions VALUES (1, 1, 'metformin')")

		laptop.syncWith(clinic)
		laptop.runCommand("members", "revoke", "tablet")
		laptop.syncWith(clinic)
		require.Regexp(t, `tablet +revoked`, clinic.runCommand("members"))
		tablet.requireFailure("revoked", "sync", clinic.SyncAddress)

		tablet.runCommand("join", "--invite", laptop.runCommand("invite", "--name", "tablet"), "--peer", clinic.SyncAddress)
		require.Equal(t, "metformin", clinic.runSQL("SELECT drug FROM prescriptions"))
		require.Len(t, runJSON[api.MemberList](laptop, "members", "list").Members, 3)
	})
}

func TestSQLCommand(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, _, laptop testNode) {
		require.Equal(t, "id  text\n1   a\\x1b[2J\\nb\n", laptop.runCommand("sql", "SELECT 1 AS id, 'a\x1b[2J\\nb' AS text"))
		require.JSONEq(t, `{"columns": ["id", "phone"], "rows": [[1, "555-0101"], [2, null]], "row_count": 2}`,
			laptop.runCommand("sql", "--json", "SELECT id, phone FROM patients WHERE id < 3 ORDER BY id"))

		laptop.requireFailure("line 3: ERROR 1062", "sql",
			"BEGIN;\nDELETE FROM patients WHERE id = 3;\nINSERT INTO patients VALUES (1, 'Again', NULL);\nCOMMIT")
		require.Equal(t, "3", laptop.runSQL("SELECT COUNT(*) FROM patients"), "the failed script rolled back")
		laptop.requireFailure("has no COMMIT", "sql", "BEGIN; DELETE FROM patients WHERE id = 3")
		require.Equal(t, "3", laptop.runSQL("BEGIN; SELECT id FROM patients WHERE id = 3 FOR UPDATE"), "a lock is no change")
		require.Equal(t, "3", laptop.runSQL("BEGIN; DELETE FROM patients WHERE id = 3; ROLLBACK; BEGIN; SELECT COUNT(*) FROM patients"))

		require.Equal(t, "0xff00fe", laptop.runSQL("CREATE TABLE scans (id INT PRIMARY KEY, image BLOB);"+
			"INSERT INTO scans VALUES (1, _binary '\xff\\0\xfe'); SELECT image FROM scans"))
	})
}

func TestImportAndExportCommands(t *testing.T) {
	runOnlineAndOffline(t, func(t *testing.T, _, laptop testNode) {
		path := laptop.writeFile("patients.csv", "\ufeffNew patients\r\n\r\nPhone;ID;Label\r\n;4;Patient 4\r\n\"\";5;=1+1\r\n")
		require.Equal(t, 2, runJSON[api.ImportResult](laptop, "import", "patients", path).RowCount)
		require.Equal(t, "4|Patient 4|NULL; 5|=1+1|", laptop.runSQL("SELECT * FROM patients WHERE id > 3 ORDER BY id"))

		commitSet := laptop.getStatus().CommitSet
		tail := strings.Repeat("9,Patient 9\n", 200_000)
		laptop.requireFailure("line 3, column id", "import", "patients", laptop.writeFile("a.csv", "id,label\n6,a\nseven,b\n"+tail))
		laptop.requireFailure("line 3", "import", "patients", laptop.writeFile("b.csv", "id,label\n6,a\n1,b\n"))
		laptop.requireFailure("line 2, column label", "import", "patients", laptop.writeFile("c.csv", "id,label\n6,\n"))
		laptop.requireFailure("does not fit type varchar(40)", "import", "patients",
			laptop.writeFile("e.csv", "id,label\n6,"+strings.Repeat("a", 41)))
		laptop.requireFailure("foreign key", "import", "prescriptions", laptop.writeFile("d.csv", "id,patient_id\n1,1\n2,99\n"))
		laptop.requireFailure(`no table "absent"`, "import", "absent", path)
		laptop.requireFailure("no such file", "import", "patients", path+".absent")
		require.Equal(t, commitSet, laptop.getStatus().CommitSet)

		require.Equal(t, "\ufeffid,label,phone\r\n4,Patient 4,\r\n5,'=1+1,\"\"\r\n",
			laptop.runCommand("export", "--query", "SELECT * FROM patients WHERE id > 3 ORDER BY id"))
		parquetPath := filepath.Join(t.TempDir(), "patients.parquet")
		require.EqualValues(t, 5, runJSON[api.ExportResult](laptop, "export", "patients", parquetPath).RowCount)
		laptop.requireFailure("absent", "export", "absent", parquetPath)
		content, err := os.ReadFile(parquetPath)
		require.NoError(t, err)
		require.True(t, strings.HasSuffix(string(content), "PAR1"), "a failed export leaves the older file")
		laptop.requireFailure("must be a SELECT", "export", "--query", "DELETE FROM patients", "--json")
		laptop.requireFailure("must be a SELECT", "export", "--query", "DROP TABLE prescriptions")
		require.Equal(t, commitSet, laptop.getStatus().CommitSet)
	})
}

func TestExportImportRoundTripOfEveryType(t *testing.T) {
	nodes := newCluster(t)
	clinic := nodes.initNode("clinic").start()
	const columns = `(a BIGINT, b BIGINT UNSIGNED, c DECIMAL(30,3), d DOUBLE, e FLOAT, f DATE, g DATETIME(6), h TIMESTAMP NULL,
		i TIME(6), j YEAR, k BIT(12), l ENUM('+', '2', '1'), m SET('x', 'y'), n TEXT, o VARBINARY(9), p JSON, q POINT, r BIGINT AS (a + 1))`
	clinic.runSQL("CREATE TABLE source " + columns + "; CREATE TABLE target " + columns + `;
		INSERT INTO source (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q) VALUES
		(-9223372036854775808, 18446744073709551615, -123456789012345678901234567.125, -1.5e-300, 0.1, '1000-01-01',
			'2026-03-01 10:20:30.000001', '2026-03-01 10:20:30', '-838:59:58.5', 2026, 300, '+', 'x,y', '=a\r\n"b";\t', 0x00ff2c,
			'{"a": [1, "=é"], "b": 9007199254740993}', POINT(1, 2)),
		(0, 0, 1.234, 1.234, 123.456, '2026-01-02', '2026-01-02', NULL, '00:00:00', 0, 0, '1', '', '', '', '-1', NULL);
		INSERT INTO source (n) VALUES (NULL), (' '), ('''=1')`)
	path := filepath.Join(t.TempDir(), "source.csv")
	clinic.runCommand("export", "source", path)
	clinic.runCommand("import", "target", path)
	require.Equal(t, clinic.runSQL("SELECT * FROM source ORDER BY a, n"), clinic.runSQL("SELECT * FROM target ORDER BY a, n"))
	require.Equal(t, "5", clinic.runSQL("SELECT COUNT(*) FROM target"))
	clinic.runCommand("export", "source", path+".parquet")
}

func TestExportImportRoundTripOfEnumErrorValue(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	const columns = "(id INT PRIMARY KEY, status ENUM('open', 'closed') NOT NULL, blank ENUM('a', ''))"
	clinic.runSQL("CREATE TABLE source " + columns + "; CREATE TABLE plain " + columns + "; CREATE TABLE triggered " + columns + `;
		CREATE TRIGGER noted BEFORE INSERT ON triggered FOR EACH ROW SET @status = NEW.status;
		INSERT IGNORE INTO source VALUES (1, 'pending', ''), (2, 'closed', 'a'), (3, 'pending', NULL)`)
	path := filepath.Join(t.TempDir(), "source.csv")
	clinic.runCommand("export", "source", path)
	exported, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(exported), `1,#INVALID!,""`)
	for _, table := range []string{"plain", "triggered"} {
		clinic.runCommand("import", table, path)
		require.Equal(t, clinic.runSQL("SELECT *, status + 0 FROM source ORDER BY id"), clinic.runSQL("SELECT *, status + 0 FROM "+table+" ORDER BY id"))
	}
}
