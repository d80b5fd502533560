package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func (s testSession) listGrants(account string) []string {
	return s.execute("SHOW GRANTS FOR " + account)[1:] // the first is global
}

func TestRevokeRemovesWhatItNames(t *testing.T) {
	const database, table = "GRANT SELECT ON `main`.* TO `ada`@`%`", "GRANT INSERT ON `main`.`t` TO `ada`@`%`"
	const procedure, role = "GRANT EXECUTE ON PROCEDURE `main`.`mesh_branch` TO `ada`@`%`", "GRANT `reader`@`%` TO `ada`@`%`"
	for statement, expected := range map[string][]string{
		"REVOKE ALL PRIVILEGES, GRANT OPTION FROM ada":      {},
		"REVOKE SELECT ON main.* FROM ada":                  {table, procedure, role},
		"REVOKE ALL ON main.* FROM ada":                     {table, procedure, role},
		"REVOKE ALL ON *.* FROM ada":                        {database, table, procedure, role},
		"REVOKE ALL ON TABLE T FROM ada":                    {database, procedure, role},
		"REVOKE ALL ON PROCEDURE main.mesh_branch FROM ada": {database, table, role},
		"REVOKE reader FROM ada":                            {database, table, procedure},
		"DROP ROLE reader":                                  {database, table, procedure},
	} {
		node := newTestNode(t)
		node.root.execute("CREATE USER ada; CREATE ROLE reader;" + database + ";" + table + ";" + procedure + ";" + role + ";" + statement)
		require.ElementsMatch(t, expected, node.root.listGrants("ada"), statement)
	}
}

// Each revocation comes later on the clock, and has not seen the grant.
func TestRevocationOutranksUnreceivedGrant(t *testing.T) {
	for _, statements := range [][2]string{
		{"GRANT DELETE ON main.* TO ada", "REVOKE DELETE ON main.* FROM ada"},
		{"GRANT DELETE ON main.t TO ada WITH GRANT OPTION", "REVOKE ALL ON main.t FROM ada"},
		{"GRANT DELETE ON main.t TO ada", "REVOKE ALL, GRANT OPTION FROM ada"},
		{"GRANT reader TO ada WITH ADMIN OPTION", "REVOKE reader FROM ada"},
		{"GRANT reader TO ada", "DROP ROLE reader; CREATE ROLE reader"},
		{"GRANT DELETE ON main.t TO ada", "DROP USER ada; CREATE USER ada"},
		{"CREATE USER bob", "DROP USER IF EXISTS bob"},
	} {
		server := newTestNode(t)
		server.root.execute("CREATE USER ada; CREATE ROLE reader")
		laptop := server.newPeer()
		server.root.execute(statements[0])
		laptop.root.execute("CREATE TABLE a (n INT); CREATE TABLE b (n INT);" + statements[1])
		server.syncWith(laptop)
		for _, node := range []*testNode{server, laptop} {
			require.Empty(t, node.root.listGrants("ada"), statements)
			node.root.requireRows("SELECT user FROM mysql.user ORDER BY 1", "ada", "reader", "root")
		}
		laptop.root.execute("GRANT DELETE ON main.t TO ada")
		require.Len(t, laptop.root.listGrants("ada"), 1)
	}
}

func TestNewAccountGetsNothingOfItsDroppedNamesake(t *testing.T) {
	server := newTestNode(t)
	server.root.execute("CREATE USER locum IDENTIFIED WITH mysql_native_password BY 'first'")
	laptop, firstHolder := server.newPeer(), server.openSession("locum", "")
	server.root.execute("DROP USER locum; CREATE USER locum IDENTIFIED WITH mysql_native_password BY 'second'; GRANT SELECT ON main.* TO locum")
	laptop.root.execute("CREATE TABLE a (n INT); CREATE TABLE b (n INT); CREATE TABLE c (n INT)")
	laptop.root.execute("ALTER USER locum IDENTIFIED WITH mysql_native_password BY 'changed'; GRANT DELETE ON main.* TO locum")
	server.syncWith(laptop)
	for _, node := range []*testNode{server, laptop} {
		_, err := node.Authenticate("locum", "changed")
		require.ErrorIs(t, err, ErrAccessDenied)
		_, err = node.Authenticate("locum", "second")
		require.NoError(t, err)
		require.Equal(t, []string{"GRANT SELECT ON `main`.* TO `locum`@`%`"}, node.root.listGrants("locum"))
	}
	firstHolder.requireError("SELECT * FROM main.a", 1045)
}

func TestAccountStatementsNameOneHost(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER app, j@localhost, j@'127.0.0.1'; CREATE ROLE reader; DROP USER IF EXISTS app@localhost; DROP USER j@'127.0.0.1'")
	node.root.requireRows("SELECT user, host FROM mysql.user WHERE user IN ('app', 'j') ORDER BY 1", "app %", "j localhost")
	for _, statement := range []string{
		"GRANT SELECT ON main.* TO app@'10.1.2.3'", "GRANT reader TO app@localhost", "GRANT reader@localhost TO app", "REVOKE SELECT ON main.* FROM app@localhost",
		"DROP USER app@localhost", "GRANT SELECT ON main.* TO j",
	} {
		_, err := node.root.run(statement)
		require.Error(t, err, statement)
	}
	require.Empty(t, node.root.listGrants("app"))

	node.root.execute("CREATE USER j")
	local := node.openSession("j", "")
	local.requireError("ALTER USER j IDENTIFIED BY 'taken'", 1142)
	node.root.execute("ALTER USER j@localhost IDENTIFIED WITH mysql_native_password BY 'first'")
	local.execute("ALTER USER j@localhost IDENTIFIED WITH mysql_native_password BY 'own' REPLACE 'first'")
	node.root.execute("DROP USER j@localhost")
	local.requireError("SELECT 1", 1045)
}

func TestAlterUserWithoutPasswordIsRefused(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER ada IDENTIFIED WITH mysql_native_password BY 'one'")
	for _, statement := range []string{"ALTER USER ada", "ALTER USER ada WITH MAX_USER_CONNECTIONS 0", "ALTER USER ada WITH MAX_USER_CONNECTIONS 20"} {
		node.root.requireError(statement, 1235)
	}
	_, err := node.Authenticate("ada", "one")
	require.NoError(t, err)
}

func TestLoginGetsTheMostSpecificHost(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER app, app@'10.%', app@'10.1.%', app@'10.1.2.3', app@'127.0.0.1', app@'%.4'")
	for index := range 10 { // each statement loads the accounts again
		node.root.execute(fmt.Sprintf("CREATE USER unrelated%d", index))
		for client, expected := range map[string]string{
			"10.1.2.3": "10.1.2.3", "10.1.2.4": "10.1.%", "10.2.0.1": "10.%", "192.0.2.4": "%.4", "192.0.2.1": "%", "127.0.0.1": "127.0.0.1",
		} {
			user, err := node.accounts.findUser("app", client)
			require.NoError(t, err)
			require.Equal(t, expected, user.Host, client)
		}
	}
}

func TestRevokeReportsTheAccessThatRemains(t *testing.T) {
	const isError, isWarning, isSilent = "error", "warning", "silent"
	for _, testCase := range [][3]string{
		{"SELECT ON main.* TO ada", "SELECT ON main.t FROM ada", isError},
		{"SELECT ON main.t TO ada", "SELECT ON main.* FROM ada", isError},
		{"SELECT ON main.t TO ada", "SELECT ON *.* FROM ada", isError},
		{"SELECT ON *.* TO ada", "ALL ON main.* FROM ada", isError},
		{"SELECT ON main.t TO inner_role", "SELECT ON main.t FROM ada", isError},
		{"SELECT ON main.t TO inner_role", "inner_role FROM ada", isError},
		{"EXECUTE ON main.* TO ada", "EXECUTE ON PROCEDURE main.p FROM ada", isError},
		{"SELECT ON main.* TO ada; GRANT INSERT ON main.t TO ada", "SELECT, INSERT ON main.t FROM ada", isError},
		{"SELECT ON main.* TO ada", "IF EXISTS SELECT ON main.t FROM ada", isWarning},
		{"SELECT ON main.* TO ada", "ALL ON *.* FROM ada", isWarning},
		{"SELECT ON main.t TO ada", "SELECT ON main.misspelt FROM ada", isWarning},
		{"SELECT ON main.t TO ada, inner_role", "SELECT ON main.t FROM ada", isWarning},
		{"EXECUTE ON main.* TO ada", "EXECUTE ON PROCEDURE main.mesh_branch FROM ada", isWarning},
		{"SELECT ON main.t TO ada; GRANT SELECT ON main.u TO ada", "SELECT ON main.t FROM ada", isSilent},
		{"SELECT ON main.* TO ada; GRANT SELECT ON other.t TO ada", "ALL ON main.* FROM ada", isSilent},
	} {
		root := newTestNode(t).root
		root.execute("CREATE USER ada; CREATE ROLE outer_role, inner_role; GRANT inner_role TO outer_role; GRANT outer_role TO ada; GRANT " + testCase[0])
		if testCase[2] == isError {
			require.Contains(t, root.requireError("REVOKE "+testCase[1], errorNoSuchGrant).Message, "keeps access by GRANT", testCase)
		} else {
			require.Equal(t, testCase[2] == isWarning, len(root.execute("REVOKE "+testCase[1]+"; SHOW WARNINGS")) > 0, testCase)
		}
	}
}

// Either order on the clock must give the same grants.
func TestConcurrentGrantsAndRevocations(t *testing.T) {
	t.Parallel()
	const grantSelect, revokeSelect, recreate = "GRANT SELECT ON main.* TO ada;", "REVOKE SELECT ON main.* FROM ada;", "DROP USER ada; CREATE USER ada;"
	const revokeAll = "REVOKE ALL, GRANT OPTION FROM ada;"
	for _, testCase := range []struct {
		scripts    [2]string
		grantCount int
	}{
		{[2]string{"REVOKE ALL, GRANT OPTION FROM ada;" + grantSelect, grantSelect}, 1},
		{[2]string{recreate + grantSelect, grantSelect}, 1},
		{[2]string{recreate + grantSelect, recreate + grantSelect}, 1},
		{[2]string{revokeSelect + grantSelect, revokeSelect + grantSelect}, 1},
		{[2]string{grantSelect + revokeSelect, grantSelect}, 0},
		{[2]string{revokeSelect, revokeSelect + grantSelect}, 0},
		{[2]string{revokeSelect, "REVOKE ALL ON main.* FROM ada;" + grantSelect}, 0},
		{[2]string{revokeAll, revokeAll + grantSelect}, 0},
		{[2]string{revokeSelect, revokeAll + grantSelect}, 0},
		{[2]string{revokeAll + grantSelect, revokeAll + grantSelect}, 1},
		{[2]string{revokeAll + grantSelect, revokeAll + "GRANT reader TO ada"}, 0},
		{[2]string{"REVOKE reader FROM ada", "REVOKE reader FROM ada; GRANT reader TO ada"}, 0},
		{[2]string{"REVOKE ALL ON main.* FROM ada", grantSelect}, 0},
		{[2]string{"REVOKE reader FROM ada", "GRANT reader TO ada WITH ADMIN OPTION"}, 0},
	} {
		for index := range 2 {
			server := newTestNode(t)
			server.root.execute("CREATE USER ada; CREATE ROLE reader")
			laptop := server.newPeer()
			server.root.execute(testCase.scripts[index])
			laptop.root.execute("CREATE TABLE a (n INT); CREATE TABLE b (n INT); CREATE TABLE c (n INT); CREATE TABLE d (n INT);" + testCase.scripts[1-index])
			server.syncWith(laptop)
			for _, node := range []*testNode{server, laptop} {
				require.Len(t, node.root.listGrants("ada"), testCase.grantCount, testCase.scripts)
			}
			server.root.execute(grantSelect)
			server.syncWith(laptop)
			require.Contains(t, laptop.root.listGrants("ada")[0], "GRANT SELECT", testCase.scripts)
		}
	}
}

func TestFailedRevokeChangesNothing(t *testing.T) {
	server := newTestNode(t)
	server.root.execute("CREATE USER ada, bob; GRANT SELECT, INSERT ON main.t TO ada; GRANT SELECT ON main.* TO bob; GRANT DELETE ON main.* TO ada")
	laptop := server.newPeer()
	server.root.execute("GRANT SELECT ON main.* TO ada")
	expected := server.root.listGrants("ada")
	for _, clauses := range []string{"SELECT ON main.* FROM ada", "SELECT ON main.t FROM ada, bob", "INSERT, DELETE ON main.t FROM ada"} {
		laptop.root.requireError("REVOKE "+clauses, errorNoSuchGrant)
		server.syncWith(laptop)
		require.Equal(t, expected, laptop.root.listGrants("ada"), clauses)
	}
}

func TestRevokeIfExistsRemovesUnreceivedGrant(t *testing.T) {
	server := newTestNode(t)
	server.root.execute("CREATE USER ada; GRANT SELECT ON main.t TO ada")
	laptop := server.newPeer()
	server.root.execute("GRANT SELECT ON main.* TO ada")
	laptop.root.execute("REVOKE IF EXISTS SELECT ON main.* FROM ada")
	server.syncWith(laptop)
	require.Equal(t, []string{"GRANT SELECT ON `main`.`t` TO `ada`@`%`"}, server.root.listGrants("ada"))
}

func TestShownGrantsCanBeRunAgain(t *testing.T) {
	root := newTestNode(t).root
	grants := []string{"GRANT SELECT ON `a\\%b`.* TO `ada`@`%`", "GRANT INSERT ON `a%b`.`t` TO `ada`@`%`", "GRANT SELECT ON `c\\\\_d`.* TO `ada`@`%`"}
	root.execute("CREATE USER ada")
	for _, statement := range grants {
		root.execute(statement)
	}
	require.ElementsMatch(t, grants, root.listGrants("ada"))
}

func TestAccountGetsNothingOfAnUnreceivedNamesake(t *testing.T) {
	for _, ending := range []string{"DROP USER ada", "SELECT 1"} {
		server := newTestNode(t)
		server.root.execute("CREATE TABLE t (n INT)")
		laptop := server.newPeer()
		server.root.execute("CREATE USER ada; GRANT EXECUTE ON PROCEDURE main.mesh_branch TO ada")
		firstHolder := server.openSession("ada", "main")
		firstHolder.execute("CALL mesh_branch('private')")
		server.root.execute(ending)
		laptop.root.execute("CREATE TABLE a (n INT); CREATE TABLE b (n INT); CREATE TABLE c (n INT); CREATE USER ada; GRANT SELECT ON main.* TO ada")
		server.syncWith(laptop)
		firstHolder.requireError("SELECT * FROM t", 1045)
		server.openSession("ada", "main").requireError("SELECT * FROM `main@private`.t", 1044)
		require.Equal(t, []string{"GRANT SELECT ON `main`.* TO `ada`@`%`"}, server.root.listGrants("ada"))
	}
}

func TestDropRoleKeepsUsers(t *testing.T) {
	root := newTestNode(t).root
	root.execute("CREATE USER ada; CREATE ROLE reader")
	root.requireError("DROP ROLE reader, ada", 1396)
	root.requireError("DROP ROLE IF EXISTS ada", 1396)
	root.requireRows("DROP ROLE reader; SELECT user FROM mysql.user ORDER BY 1", "ada", "root")
}

func TestPatternsInAccountStatementsWorkOrAreRefused(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE DATABASE `a_b%`; CREATE TABLE `a_b%`.t (n INT); CREATE USER ada; GRANT SELECT ON `a\\_b\\%`.* TO ada")
	ada := node.openSession("ada", "")
	ada.requireRows("SELECT * FROM `a_b%`.t")
	node.root.execute("REVOKE SELECT ON `a\\_b\\%`.* FROM ada")
	ada.requireError("SELECT * FROM `a_b%`.t", 1044)
	for _, statement := range []string{
		"GRANT SELECT ON `a%`.* TO ada", "CREATE USER bob@'10.0.0._'", "CREATE USER bob@'10.0.0.0/24'", "CREATE USER bob, eve@LOCALHOST",
	} {
		node.root.requireError(statement, 1235)
	}
}

func TestDroppedAccountReleasesItsLocks(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (n INT); CREATE USER ada; GRANT ALL ON main.* TO ada")
	ada := node.openSession("ada", "main")
	ada.execute("SELECT GET_LOCK('job', 0); SET autocommit = 0; LOCK TABLES t WRITE; INSERT INTO t VALUES (1)")
	node.root.execute("DROP USER ada")
	node.root.requireRows("SET lock_wait_timeout = 1; INSERT INTO t VALUES (2); SELECT n, IS_FREE_LOCK('job') FROM t", "2 1")
	ada.requireError("UNLOCK TABLES", 1045)
}

func TestAccountsAreLoadedOnceForEachChange(t *testing.T) {
	node := newTestNode(t)
	previousCount := node.accounts.loadCount.Load()
	node.root.execute("CREATE USER ada")
	require.NoError(t, node.accounts.loadLocked()) // as a statement does that has waited for the change
	require.Equal(t, previousCount+1, node.accounts.loadCount.Load())
}
