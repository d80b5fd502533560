package e2e

import (
	"database/sql"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

func (n testNode) executeAs(account, password, statement string) error {
	config := n.GetSQLConfig("")
	config.User, config.Passwd = account, password
	connector, err := mysql.NewConnector(config)
	require.NoError(n.t, err)
	pool := sql.OpenDB(connector)
	defer pool.Close()
	_, err = pool.ExecContext(n.ctx, statement)
	return err
}

func (n testNode) requirePassword(account, current, replaced string) {
	n.t.Helper()
	require.NoError(n.t, n.executeAs(account, current, "SELECT 1"), n.Name)
	require.ErrorContains(n.t, n.executeAs(account, replaced, "SELECT 1"), "Access denied", n.Name)
}

func (n testNode) runPasswordCommand(account, input string) error {
	_, err := n.testCluster.RunCommand(n.ctx, strings.NewReader(input), "password", "--data", n.Directory, account)
	return err
}

func TestOwnPasswordChangesOfflineAndReplicates(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE USER ada IDENTIFIED BY 'first-secret', bob IDENTIFIED BY 'first-secret'")
	require.ErrorContains(t, laptop.executeAs("ada", "first-secret", "SET PASSWORD = 'second-secret'"), "add REPLACE")
	laptop.requireFailure("1227", "sql", "ALTER USER ada IDENTIFIED BY 'second-secret'")
	require.NoError(t, laptop.executeAs("ada", "first-secret", "ALTER USER USER() IDENTIFIED BY 'second-secret' REPLACE 'first-secret'"))
	laptop.requirePassword("ada", "second-secret", "first-secret")
	laptop.syncWith(clinic)
	clinic.requirePassword("ada", "second-secret", "first-secret")
	clinic.requirePassword("bob", "first-secret", "second-secret")
	clinic.waitForRows("SELECT COUNT(*) FROM mesh_commits WHERE message = 'Confirm password changes'", "1")
	clinic.requireFailure("account", "revert", clinic.runSQL("SELECT id FROM mesh_commits WHERE author = 'ada'"))

	clinic.runSQL("ALTER USER ada IDENTIFIED BY 'reset-secret'; DROP USER bob")
	require.NoError(t, laptop.runPasswordCommand("ada", "second-secret\r\nthird-secret\r\n"))
	require.NoError(t, laptop.runPasswordCommand("bob", "first-secret\nthird-secret"))
	laptop.requirePassword("ada", "third-secret", "second-secret")
	laptop.syncWith(clinic)
	for _, node := range []testNode{clinic, laptop} {
		node.requirePassword("ada", "reset-secret", "third-secret")
		require.ErrorContains(t, node.executeAs("bob", "third-secret", "SELECT 1"), "Access denied")
		require.False(t, node.hasBytes([]byte("-secret")))
	}
}

func TestChangedPasswordSurvivesBundlesAndMaintenance(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, "CREATE USER ada IDENTIFIED BY 'first'")
	laptop.runSQL("CALL mesh_branch('study')")
	laptop.stop()
	require.NoError(t, laptop.runPasswordCommand("ada", "first\nsecond\n"))
	laptop.runSQL("CALL mesh_merge('study')")
	path, restored := filepath.Join(t.TempDir(), "bundle"), clinic.addNode("restored")
	laptop.runCommand("bundle", "write", "clinic", path)
	clinic.runCommand("bundle", "apply", path)
	clinic.runCommand("gc", "--older-than", "0s")
	laptop.runCommand("backup", restored.Directory)
	for _, node := range []testNode{clinic, restored.start(clinic), clinic.joinNode("new", clinic).start()} {
		node.requirePassword("ada", "second", "first")
		node.runCommand("verify")
	}
}

func TestPasswordWithoutAKeyIsFirstChangedOnAnAdministrator(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	east.runSQL("CREATE USER ada IDENTIFIED WITH mysql_native_password AS '" + east.runSQL("SELECT CONCAT('*', UPPER(SHA1(UNHEX(SHA1('first')))))") + "'")
	full, scoped := c.joinNode("full", east).start(), c.joinScoped("scoped", "east", east).start()
	for _, laptop := range []testNode{full, scoped} {
		require.ErrorContains(t, laptop.runPasswordCommand("ada", "first\nsecond\n"), "change it once on an administrator node")
	}
	require.NoError(t, east.runPasswordCommand("ada", "first\nfirst\n"))
	full.syncWith(east)
	require.NoError(t, full.runPasswordCommand("ada", "first\nsecond\n"))
	full.syncWith(east)
	east.requirePassword("ada", "second", "first")
}

func TestOwnPasswordChangesOnAScopedLaptop(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	east.runSQL(`CREATE USER ada IDENTIFIED BY 'first', bob IDENTIFIED BY 'first'; CALL mesh_set_scope_accounts('east', '["ada"]')`)
	laptop, other := c.joinScoped("laptop", "east", east), c.joinScoped("other", "east", east)
	require.NoError(t, laptop.runPasswordCommand("ada", "first\nsecond\n"))
	require.NoError(t, other.runPasswordCommand("ada", "first\nconcurrent\n"))
	require.ErrorContains(t, laptop.runPasswordCommand("bob", "first\nsecond\n"), `no account "bob"`)
	require.NoError(t, east.runPasswordCommand("bob", "first\nsecond\n"))
	getHash := func(account string) []byte {
		return []byte(east.runSQL("SELECT authentication_string FROM mysql.user WHERE user = '" + account + "'"))
	}
	for _, node := range []testNode{laptop, other} {
		node.start().syncWith(east)
		node.requirePassword("ada", "second", "concurrent")
		require.False(t, node.hasBytes(getHash("bob")))
	}
	require.NoError(t, other.executeAs("ada", "second", "SET PASSWORD = 'third' REPLACE 'second'"))
	other.syncWith(laptop)
	laptop.requirePassword("ada", "third", "second")
	laptop.syncWith(east)
	east.requirePassword("ada", "third", "second")
	laptop.runCommand("verify")
}

func TestPasswordRequestEndsLoginsAndNamesOnlyItsOwnAccount(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE USER ada IDENTIFIED BY 'first', bob IDENTIFIED BY 'first'")
	require.ErrorContains(t, clinic.runPasswordCommand("ada", "first\n"), "needs two lines")
	require.ErrorContains(t, clinic.runPasswordCommand("ada", "incorrect\nsecond\n"), "is incorrect")
	client := clinic.logIn("ada", "first")
	changePassword := func(account, current string) error {
		return client.Call(clinic.ctx, "POST", "/password", api.PasswordRequest{Account: account, CurrentPassword: current, NewPassword: "first"}, nil)
	}
	requireAPIError(t, 403, changePassword("bob", "first"))
	requireAPIError(t, 400, changePassword("", "incorrect"))
	require.NoError(t, changePassword("", "first"))
	requireAPIError(t, 401, client.Call(clinic.ctx, "GET", "/status", nil, nil))
}

func TestConsoleChangesOwnPassword(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema+"; CREATE USER ada IDENTIFIED BY 'first'; GRANT SELECT ON main.patients TO ada")
	b := laptop.openConsole()
	b.logIn("ada", "first")
	submitPasswords := func(current, repeated string) {
		b.clickElement(".sidebar button", "Change password")
		b.typeText("currentPassword", current)
		b.typeText("newPassword", "second")
		b.typeText("repeatedPassword", repeated)
		b.clickElement("dialog button", "Change password")
	}
	for _, attempt := range [][3]string{{"first", "other", "The two new passwords differ."}, {"incorrect", "second", "is incorrect"}} {
		submitPasswords(attempt[0], attempt[1])
		b.requireText("dialog [role=alert]", attempt[2])
		b.saveScreenshot("password")
		b.clickElement("dialog button", "Cancel")
		b.requireCount("dialog", 0)
	}
	submitPasswords("first", "second")
	b.requireText(".toast", "Your password is changed.")
	b.openTable("patients")
	b.requireText("table", "Patient 3")
	laptop.syncWith(clinic)
	clinic.requirePassword("ada", "second", "first")
}
