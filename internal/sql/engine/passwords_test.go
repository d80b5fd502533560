package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewPasswordsAreSalted(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE USER ada IDENTIFIED BY 'same', bob IDENTIFIED WITH mysql_native_password BY 'same';
		PREPARE rotation FROM 'ALTER USER bob IDENTIFIED BY ''same'''; EXECUTE rotation`)
	node.root.requireRows("SELECT plugin, LEFT(authentication_string, 7), COUNT(DISTINCT authentication_string) FROM mysql.user WHERE user != 'root' GROUP BY 1, 2",
		"caching_sha2_password $A$064$ 2")
	node.root.requireError("CREATE USER eve IDENTIFIED BY '"+strings.Repeat("x", maxPasswordBytes+1)+"'", errorInvalidPassword)

	node.root.execute("CREATE USER malformed IDENTIFIED WITH caching_sha2_password AS '$A'")
	_, err := node.Authenticate("malformed", "$A")
	require.ErrorIs(t, err, ErrAccessDenied)
}

func TestSaltedPasswordLogsInWithAndWithoutTLS(t *testing.T) {
	t.Parallel()
	for _, parameters := range []string{"tls=false", "tls=skip-verify"} {
		node := newTestNode(t)
		node.root.execute(`CREATE USER ada IDENTIFIED BY 'longer than the nonce of 20 bytes', bob IDENTIFIED WITH mysql_native_password BY 'native';
			CREATE USER remote IDENTIFIED BY 'secure' REQUIRE SSL; GRANT SELECT ON main.* TO ada, bob, remote`)
		address := node.listen()
		logIn := func(name, password string) error { return node.connect(address, name, password, parameters).Ping() }
		for range 2 { // without and with the cached digest
			assertDriverError(t, 1045, logIn("ada", "wrong"))
			require.NoError(t, logIn("ada", "longer than the nonce of 20 bytes"))
			require.Equal(t, parameters != "tls=false", logIn("remote", "secure") == nil)
		}
		require.NoError(t, logIn("bob", "native"))
		node.root.execute("ALTER USER ada IDENTIFIED BY 'new'")
		assertDriverError(t, 1045, logIn("ada", "longer than the nonce of 20 bytes"))
		require.NoError(t, logIn("ada", "new"))
	}
}
