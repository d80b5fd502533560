package sqlengine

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
	local.execute("ALTER USER j@localhost IDENTIFIED WITH mysql_native_password BY 'own'")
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
