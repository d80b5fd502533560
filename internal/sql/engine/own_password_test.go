package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"
)

func (n *testNode) requirePassword(account, current, replaced string) {
	n.t.Helper()
	_, err := n.Authenticate(account, current)
	require.NoError(n.t, err)
	_, err = n.Authenticate(account, replaced)
	require.ErrorIs(n.t, err, ErrAccessDenied)
}

func TestOwnPasswordSyntax(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.root.execute("CREATE USER ada IDENTIFIED BY 'it''s; 0'")
	ada := node.openSession("ada", "")
	for index, format := range []string{
		`ALTER USER USER() IDENTIFIED BY 'it''s; NEW' REPLACE 'it\'s; OLD'`,
		`alter user if exists current_user identified by "it's; NEW"replace"it's; OLD"; SELECT 1`,
		`ALTER USER 'ada'@'%' IDENTIFIED WITH caching_sha2_password BY 'it''s; NEW' REPLACE 'it''s; OLD'`,
		`SET PASSWORD='it''s; NEW' REPLACE 'it''s; OLD'`,
		`SET PASSWORD FOR ada = 'it''s; NEW' REPLACE 'it''s; OLD'`,
		`PREPARE rotation FROM "SET PASSWORD = 'it''s; NEW' REPLACE 'it''s; OLD'"; EXECUTE rotation`,
		`ALTER USER CURRENT_USER() IDENTIFIED BY 'it''s; NEW'`,
		`SET PASSWORD = 'it''s; NEW'`,
		`SET PASSWORD FOR CURRENT_USER() = 'it''s; NEW'`,
	} {
		if !strings.Contains(format, "OLD") { // these come last, so the others run without any privilege
			node.root.execute("GRANT CREATE USER ON *.* TO ada")
		}
		ada.execute(strings.NewReplacer("OLD", fmt.Sprint(index), "NEW", fmt.Sprint(index+1)).Replace(format))
		node.requirePassword("ada", fmt.Sprint("it's; ", index+1), fmt.Sprint("it's; ", index))
	}
	node.root.execute("SET PASSWORD FOR 'ada'@'%' = 'reset'")
	node.requirePassword("ada", "reset", "it's; 9")
	node.root.requireRows("SET @password = 'variable'; SELECT @password", "variable")
}

func TestInvalidPasswordChangesAreRefused(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.root.execute("CREATE USER ada IDENTIFIED BY 'old', bob IDENTIFIED BY 'old'")
	ada := node.openSession("ada", "")
	for statement, expectedNumber := range map[string]int{
		"SET PASSWORD = 'new' REPLACE 'incorrect'":   errorIncorrectCurrentPassword,
		"SET PASSWORD = 'new' REPLACE ''":            errorIncorrectCurrentPassword,
		"SET PASSWORD = '' REPLACE 'old'":            errorInvalidPassword,
		"SET PASSWORD FOR bob = 'new' REPLACE 'old'": errorCurrentPasswordOfOtherAccount,
		"SET PASSWORD FOR bob = 'new'":               1142,
		"SET PASSWORD = 'new' REPLACE":               1064,
		"SET PASSWORD = 'new' REPLACE 'old' 'more'":  1064,
		"SET PASSWORD = 'new', @a = 1":               1064,
		"SET PASSWORD FOR = 'new'":                   1064,
		"SET PASSWORD":                               1064,
		"SET PASSWORD = ''":                          1235,
		"ALTER USER USER()":                          1235,
		"ALTER USER ada IDENTIFIED WITH mysql_native_password BY 'new' REPLACE 'old'": 1235,
	} {
		ada.requireError(statement, expectedNumber)
	}
	ada.requireError("SET PASSWORD = '"+strings.Repeat("x", maxPasswordBytes+1)+"' REPLACE 'old'", errorInvalidPassword)
	node.root.requireError("SET PASSWORD = 'new' REPLACE '"+testPassword+"'", 1235)
	node.requirePassword("ada", "old", "new")
	node.requirePassword("bob", "old", "new")

	var messages string
	for range 2 * loginBurstCount {
		_, err := ada.run("SET PASSWORD = 'new' REPLACE 'incorrect'")
		messages += err.Error()
	}
	require.Contains(t, messages, "too many incorrect passwords")
}

func TestOwnPasswordChangesNothingElse(t *testing.T) {
	t.Parallel()
	node := newTestNode(t)
	node.root.execute(`CREATE USER ada IDENTIFIED WITH mysql_native_password BY 'old', bob IDENTIFIED WITH mysql_native_password AS '` +
		hashNativePassword("old") + `' REQUIRE SSL; CREATE ROLE nurse; GRANT nurse TO ada, bob; GRANT SELECT ON main.* TO ada, bob`)
	for _, account := range []string{"ada", "bob"} {
		describeAccount := func() []string {
			return append(node.root.execute("SELECT user, plugin, ssl_type, account_locked FROM mysql.user ORDER BY 1"), node.root.execute("SHOW GRANTS FOR "+account)...)
		}
		expected := describeAccount()
		node.openSession(account, "").execute("SET PASSWORD = 'second' REPLACE 'old'; SET PASSWORD = 'third' REPLACE 'second'")
		node.requirePassword(account, "third", "second")
		require.Equal(t, expected, describeAccount())
	}
}

func TestProcessListShowsNoPassword(t *testing.T) {
	node := newTestNode(t)
	session := node.openSession(RootAccount, "")
	for _, text := range []string{
		"ALTER USER USER() IDENTIFIED BY 'hidden' REPLACE 'hidden'", "set /* own */ password='hidden'", "CREATE USER ada IDENTIFIED BY 'hidden'",
		`PREPARE rotation FROM "SET PASSWORD = 'hidden'"`,
	} {
		require.NoError(t, session.runCommand(t.Context(), text, func(*sql.Context) error {
			for _, query := range []string{"SHOW FULL PROCESSLIST", "SELECT info FROM information_schema.processlist"} {
				listing := strings.Join(node.root.execute(query), "\n")
				require.Contains(t, listing, "<secret>")
				require.NotContains(t, listing, "hidden")
			}
			return nil
		}))
	}
}
