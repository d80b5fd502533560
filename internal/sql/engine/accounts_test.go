package engine

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
)

func TestAccountsReplicateWithoutRootPassword(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(accountsTable + "; CREATE USER ada IDENTIFIED BY 'one'; CREATE ROLE reader; GRANT SELECT ON main.* TO reader; GRANT reader TO ada")
	node.root.requireRows("SELECT kind FROM mesh_commits WHERE id = mesh_last_commit()", "account")
	peer := node.newPeer()
	node.root.execute("GRANT UPDATE ON main.t TO ada")
	peer.root.execute("CREATE USER bob IDENTIFIED WITH caching_sha2_password BY 'two'; GRANT ALL ON *.* TO bob")
	node.syncWith(peer)

	ada := peer.openSession("ada", "main")
	ada.requireRows("UPDATE t SET n = 0; SELECT author FROM mesh_commits WHERE id = mesh_last_commit()", "ada")
	for name, password := range map[string]string{"ada": "one", "bob": "two", RootAccount: testPassword} {
		account, err := node.Authenticate(name, password)
		require.NoError(t, err)
		require.Equal(t, Account{name, name != "ada"}, account)
		_, err = node.Authenticate(name, "wrong")
		require.ErrorIs(t, err, ErrAccessDenied)
	}
	view := node.node.AcquireView()
	defer view.Release()
	settings, err := view.ListSettings(accountKeyPrefix)
	require.NoError(t, err)
	require.Len(t, settings, 3)

	node.root.execute("DROP USER ada")
	node.syncWith(peer)
	ada.requireError("SELECT * FROM t", 1045)
}

// The laptop's statements come later on the clock, and have not seen the server's.
func TestConcurrentAccountChangesRestoreNoAccess(t *testing.T) {
	server := newTestNode(t)
	server.root.execute(accountsTable + `; CREATE USER dropped IDENTIFIED BY 'old', rotated IDENTIFIED BY 'old', demoted IDENTIFIED BY 'old';
		GRANT SELECT, UPDATE ON main.t TO demoted`)
	laptop := server.newPeer()
	server.root.execute("DROP USER dropped; ALTER USER rotated IDENTIFIED BY 'new'; REVOKE UPDATE ON main.t FROM demoted")
	laptop.root.execute("CREATE TABLE a (n INT); CREATE TABLE b (n INT); CREATE TABLE c (n INT)")
	laptop.root.execute("GRANT SELECT, INSERT ON main.t TO dropped, rotated, demoted; ALTER USER demoted IDENTIFIED BY 'new'")
	laptop.root.execute("ALTER USER dropped IDENTIFIED BY 'new'")
	server.syncWith(laptop)

	for _, node := range []*testNode{server, laptop} {
		for _, name := range []string{"dropped", "rotated", "demoted"} {
			_, err := node.Authenticate(name, "old")
			require.ErrorIs(t, err, ErrAccessDenied, name)
		}
		_, err := node.Authenticate("dropped", "new")
		require.ErrorIs(t, err, ErrAccessDenied)
		for _, name := range []string{"rotated", "demoted"} {
			node.root.requireRows("SHOW GRANTS FOR "+name,
				"GRANT USAGE ON *.* TO `"+name+"`@`%`", "GRANT SELECT, INSERT ON `main`.`t` TO `"+name+"`@`%`")
		}
	}
	server.root.requireRows("CREATE USER dropped; SHOW GRANTS FOR dropped", "GRANT USAGE ON *.* TO `dropped`@`%`")
}

func TestRootAccountCannotChange(t *testing.T) {
	node := newTestNode(t)
	for _, statement := range []string{"ALTER USER root IDENTIFIED BY 'x'", "DROP USER root", "CREATE USER ada, root@localhost", "DELETE FROM mysql.user", "UPDATE mysql.user SET plugin = ''"} {
		node.root.requireError(statement, 1235)
	}
	node.root.requireRows("SELECT user FROM mysql.user", RootAccount)
	_, err := node.Authenticate(RootAccount, testPassword)
	require.NoError(t, err)
}

func TestLoginNeedsCredentials(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER ada IDENTIFIED BY 'one', passwordless; GRANT SELECT ON main.* TO ada, passwordless")
	address := node.listen()
	require.NoError(t, node.connect(address, "ada", "one", "").Ping())
	for name, password := range map[string]string{RootAccount: "", "ada": "two", "passwordless": "", "unknown": "one", "": ""} {
		require.ErrorContains(t, node.connect(address, name, password, "").Ping(), "1045", name)
	}
}

func TestUnprivilegedAccountIsConfined(t *testing.T) {
	node := newConflictedNode(t)
	node.root.execute("CREATE USER ada IDENTIFIED BY 'one'; GRANT SELECT ON main.visits TO ada; CALL mesh_branch('trial'); CREATE DATABASE own; GRANT ALL ON own.* TO ada")
	ada := node.openSession("ada", "main")
	file := filepath.ToSlash(filepath.Join(t.TempDir(), "file"))
	for statement, number := range map[string]int{
		"SELECT * FROM patients": 1142, "SELECT * FROM mesh_conflicts": 1142, "SELECT * FROM mesh_commits": 1142, "DELETE FROM visits": 1142,
		"SELECT * FROM `main@trial`.visits": 1044, "CALL mesh_branch('other')": 1142, "CALL own.mesh_merge('trial')": 1142,
		"RENAME TABLE patients TO own.patients": 1142, "ALTER TABLE visits ADD x INT": 1142, "CREATE TABLE own.twin AS SELECT * FROM patients": 1142,
		"CREATE USER eve": 1142, "SELECT * FROM mysql.user": 1044, "KILL 1": 1142,
		"SET GLOBAL max_connections = 1": 1142, "SET @@GLOBAL.max_connections = 1": 1142,
		"SELECT LOAD_FILE('" + file + "')": 1235, "SELECT 1 INTO OUTFILE '" + file + "'": 1235, "LOAD DATA INFILE '" + file + "' INTO TABLE visits": 1235,
	} {
		ada.requireError(statement, number)
	}
	require.NoFileExists(t, file)
	ada.requireRows("SELECT DISTINCT table_name FROM own.mesh_conflicts", "visits")
	ada.requireRows("SELECT user FROM information_schema.processlist", "ada")

	node.root.execute("GRANT EXECUTE ON PROCEDURE main.mesh_branch TO ada; GRANT SELECT ON `main@other`.visits TO ada")
	ada.requireRows("CALL mesh_branch('other'); SELECT COUNT(*) FROM `main@other`.visits", "4")
}

func TestStoredProgramsCannotChangeAccounts(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (n INT); CREATE USER ada; CREATE PROCEDURE promote() GRANT ALL ON *.* TO ada")
	for _, script := range []string{
		"CALL promote()",
		"DELIMITER //\nCREATE TRIGGER direct AFTER INSERT ON t FOR EACH ROW BEGIN GRANT ALL ON *.* TO ada; END// INSERT INTO t VALUES (1)",
		"DROP TRIGGER IF EXISTS direct; CREATE TRIGGER indirect AFTER INSERT ON t FOR EACH ROW CALL promote(); INSERT INTO t VALUES (1)",
		"DELIMITER //\nCREATE PROCEDURE run_text() BEGIN PREPARE s FROM 'GRANT ALL ON *.* TO ada'; EXECUTE s; END// CALL run_text()",
	} {
		node.root.requireError(script, 1235)
		node.root.requireRows("SHOW GRANTS FOR ada", "GRANT USAGE ON *.* TO `ada`@`%`")
	}
}

func TestAccountCannotChangeAnotherPassword(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER ada, bob; GRANT ALL ON main.* TO ada; GRANT SELECT ON *.* TO ada")
	node.openSession("ada", "main").requireError("ALTER USER bob IDENTIFIED BY 'taken'", 1142)
}

func TestConcurrentCredentialsOpenAConflict(t *testing.T) {
	t.Parallel()
	const rotate = "ALTER USER ada IDENTIFIED BY 'secret';"
	for _, testCase := range []struct {
		serverScript, laptopScript, conflictAccount string
	}{
		{rotate, rotate + rotate, "ada"},
		{rotate, "DROP USER ada; CREATE USER ada", "ada"},
		{"CREATE USER bo IDENTIFIED BY 'secret', cy", "CREATE USER bo", "bo"},
		{"CREATE ROLE nurses", "CREATE ROLE nurses", "nurses"},
		{rotate, "CREATE USER ada@localhost; GRANT SELECT ON main.* TO ada", ""},
		{rotate, "CREATE USER IF NOT EXISTS ada", ""},
		{rotate, "DROP USER ada", ""},
	} {
		server := newTestNode(t)
		server.root.execute("CREATE USER ada")
		laptop := server.newPeer()
		server.root.execute(testCase.serverScript)
		laptop.root.execute(testCase.laptopScript)
		server.syncWith(laptop)
		const query = "SELECT kind, detail->>'$.statement', LOCATE('secret', detail), JSON_LENGTH(detail, '$.changes'), detail->'$.change' FROM mesh_conflicts"
		var expected []string
		if testCase.conflictAccount != "" {
			expected = []string{"schema SET CREDENTIALS OF '" + testCase.conflictAccount + "'@'%' 0 2 NULL"}
		}
		server.root.requireRows(query, expected...)
		laptop.root.requireRows(query, expected...)
	}
}

func TestCredentialsConflictCloses(t *testing.T) {
	for _, resolution := range []string{"ALTER USER ada IDENTIFIED BY 'third'", "CALL mesh_resolve_all('keep')"} {
		server := newTestNode(t)
		server.root.execute("CREATE USER ada")
		laptop := server.newPeer()
		server.root.execute("ALTER USER ada IDENTIFIED BY 'first'")
		laptop.root.execute("ALTER USER ada IDENTIFIED BY 'second'")
		server.syncWith(laptop)
		laptop.root.requireRows("SELECT COUNT(id) FROM mesh_conflicts", "1")
		laptop.root.execute(resolution)
		server.syncWith(laptop)
		server.root.requireRows("SELECT COUNT(id) FROM mesh_conflicts", "0")
		server.root.requireRows("ALTER USER ada IDENTIFIED BY 'fourth'; SELECT COUNT(id) FROM mesh_conflicts", "0")
	}
}

// observedRegistry calls beforeCommit at the start of each commit.
type observedRegistry struct {
	AccountRegistry
	beforeCommit func()
}

func (r observedRegistry) CommitAccountChange(ctx context.Context, transaction *store.Transaction, options store.CommitOptions) (store.CommitResult, error) {
	r.beforeCommit()
	return r.AccountRegistry.CommitAccountChange(ctx, transaction, options)
}

// A large commit waits for the store's merge lock, whose holder can need the mutex.
func TestAccountStatementCommitsWithoutTheMutex(t *testing.T) {
	node := newTestNode(t)
	var commitCount int
	node.accounts.registry = observedRegistry{node.accounts.registry, func() {
		commitCount++
		require.False(t, node.accounts.changeLock.TryAcquire(1))
		require.True(t, node.accounts.mutex.TryLock())
		node.accounts.mutex.Unlock()
	}}
	node.root.execute("CREATE USER ada; GRANT ALL ON *.* TO ada; REVOKE ALL ON *.* FROM ada")
	require.Equal(t, 3, commitCount)
}

func TestRepeatedGrantIsCommitted(t *testing.T) {
	node := newTestNode(t)
	const grant = "GRANT SELECT ON main.* TO ada; SELECT mesh_last_commit()"
	require.NotEqual(t, node.root.execute("CREATE USER ada;"+grant), node.root.execute(grant))
}
