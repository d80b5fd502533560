package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDumpWithGeneratedValuesLoads(t *testing.T) {
	session, _ := newSessionPair(t,
		"CREATE TABLE t (id INT PRIMARY KEY, twice INT AS (id * 2), n INT); CREATE TABLE keyless (n INT, twice INT AS (n * 2))")
	_, err := session.run("INSERT INTO t VALUES (1, 9, 1)")
	require.ErrorContains(t, err, "generated column")
	session.execute(`SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'; INSERT INTO t VALUES (1, 9, 1), (2, 9, 2);
		INSERT INTO main.t (twice, id) VALUES (9, 3); INSERT INTO keyless VALUES (4, 9)`)
	session.requireRows("SELECT * FROM t", "1 2 1", "2 4 2", "3 6 NULL")
	session.requireRows("SELECT * FROM keyless", "4 8")
}

func TestDateInTextDefaultHasNoTimeOfDay(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, d DATE, copied TEXT DEFAULT (d), suffixed TEXT DEFAULT (CONCAT(d, 'x')),
		stored_text VARCHAR(10) AS (d) STORED, virtual_text VARCHAR(11) AS (CONCAT(d, 'x')) VIRTUAL)`)
	for _, write := range []string{
		"INSERT INTO t (id, d) VALUES (1, '2024-01-02')",
		"INSERT INTO t (id, d) VALUES (1, DATE '2024-01-02')",
		"INSERT INTO t VALUES (1, DATE '2024-01-02', DEFAULT, DEFAULT, DEFAULT, DEFAULT)",
		"INSERT IGNORE INTO t (id, d) SELECT 1, DATE '2024-01-02'",
		"INSERT INTO t (id) VALUES (1); UPDATE t SET d = '2024-01-02', copied = DEFAULT, suffixed = DEFAULT",
		"INSERT INTO t (id) VALUES (1), (1) ON DUPLICATE KEY UPDATE d = '2024-01-02', copied = DEFAULT, suffixed = DEFAULT",
	} {
		session.requireRows("DELETE FROM t; "+write+"; SELECT * FROM t", "1 2024-01-02 2024-01-02 2024-01-02x 2024-01-02 2024-01-02x")
	}
}

func TestGeneratedColumnKeepsItsCollationMix(t *testing.T) {
	session := newTestNode(t).root
	session.execute("SET foreign_key_checks = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'") // only a dump can declare the mix
	session.requireRows(`CREATE TABLE t (id INT PRIMARY KEY, g CHAR(1) COLLATE utf8mb4_general_ci, u CHAR(1) COLLATE utf8mb4_unicode_ci,
			is_equal INT AS (IF(g = u, 1, 0)), CHECK (g <= u));
		SET foreign_key_checks = 1, sql_mode = DEFAULT;
		INSERT INTO t VALUES (1, 'a', 'b', DEFAULT); INSERT INTO t (id, g, u) SELECT 2, g, u FROM t; UPDATE t SET u = 'A';
		INSERT INTO t (id) VALUES (2) ON DUPLICATE KEY UPDATE u = 'c'; SELECT is_equal FROM t ORDER BY id`, "1", "0")
	session.requireError("UPDATE t SET u = 'z' WHERE g = u", 1267)
}
