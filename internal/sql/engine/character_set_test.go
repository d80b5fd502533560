package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLatin1ConnectionReadsLatin1AndSendsASCII(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (name TEXT); INSERT INTO t VALUES ('café')")
	node.root.execute("CREATE TABLE chinese LIKE t; INSERT INTO chinese VALUES ('李')")
	address := node.listen()
	for _, parameters := range []string{"collation=latin1_swedish_ci", "charset=latin1"} { // the handshake, and SET NAMES
		pool := node.connect(address, RootAccount, testPassword, parameters)
		var name string
		require.NoError(t, pool.QueryRow("SELECT name FROM t").Scan(&name))
		require.Equal(t, "caf\xe9", name)
		_, err := pool.Exec("INSERT INTO t VALUES ('\xc3\xa9')")
		require.ErrorContains(t, err, "character set latin1")
		_, err = pool.Exec("DELETE FROM t WHERE name <> ?", name)
		require.ErrorContains(t, err, "character set latin1")
		require.ErrorContains(t, pool.QueryRow("SELECT name FROM chinese").Scan(&name), "character_set_results = latin1 cannot encode")
	}
	node.root.requireError("SET NAMES klingon", 1115)
	node.root.requireRows("SET NAMES utf8; SET character_set_results = NULL; SELECT * FROM t WHERE name = 'café'", "café")
}

func TestSetNamesReadsItsCollation(t *testing.T) {
	session := newTestNode(t).root
	session.requireError("SET NAMES utf8mb4 COLLATE utf8mb4_uca1400_ai_ci", 1273)
	session.requireRows("SET NAMES binary COLLATE binary; SELECT @@collation_connection", "binary")
}

func TestBinaryLiteralHasCharacterSetOfColumn(t *testing.T) {
	for _, columnType := range []string{"VARCHAR(9)", "LONGTEXT", "ENUM('café')"} {
		newTestNode(t).root.requireRows("CREATE TABLE t (n "+columnType+" CHARACTER SET latin1); INSERT INTO t VALUES ('café');"+
			"SELECT n = _binary'café', n IN (_binary'café', 'z'), n LIKE _binary'café', n = x'434146C9', n LIKE x'25E9' FROM t", "0 0 0 1 1")
	}
}

func TestUnionAllRefusesMixedCollations(t *testing.T) {
	session := newTestNode(t).root
	session.requireError("CREATE TABLE t (a TEXT COLLATE utf8mb4_unicode_ci, b TEXT COLLATE utf8mb4_0900_as_cs); SELECT a FROM t UNION ALL SELECT b FROM t", 1267)
	const definition = "CREATE VIEW v AS SELECT a FROM t UNION ALL SELECT b FROM t"
	session.requireError(definition, 1267)
	session.requireError("CREATE VIEW plain AS SELECT a FROM t; SELECT a FROM plain UNION ALL SELECT b FROM t", 1267)
	session.requireRows("ALTER TABLE t MODIFY b TEXT;" + definition + "; ALTER TABLE t MODIFY b TEXT COLLATE utf8mb4_0900_as_cs; SELECT * FROM v")
	session.requireRows("SELECT a COLLATE utf8mb4_unicode_ci FROM t UNION ALL SELECT b FROM t UNION ALL SELECT b FROM t")
	session.requireRows("SELECT a FROM t UNION ALL SELECT b FROM t UNION ALL SELECT b COLLATE utf8mb4_unicode_ci FROM t")
}
