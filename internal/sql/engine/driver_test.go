package engine

import (
	"context"
	gosql "database/sql"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDriverRoundTripsAndSyncsEveryType(t *testing.T) {
	instant := time.Date(2024, 2, 29, 13, 14, 15, 123456000, time.UTC)
	columns := []struct {
		sqlType          string
		argument         any
		text, parsedTime string
	}{
		{"BOOLEAN", true, "1", ""}, {"TINYINT", -128, "-128", ""}, {"TINYINT UNSIGNED", 255, "255", ""}, {"SMALLINT", -32768, "-32768", ""},
		{"MEDIUMINT", -8388608, "-8388608", ""}, {"INT UNSIGNED", uint32(math.MaxUint32), "4294967295", ""},
		{"BIGINT", math.MinInt64, "-9223372036854775808", ""}, {"BIGINT UNSIGNED", uint64(math.MaxUint64), "18446744073709551615", ""},
		{"FLOAT", 1.5, "1.5", ""}, {"DOUBLE", 0.1, "0.1", ""}, {"DOUBLE", 1e300, "1e+300", ""},
		{"DOUBLE", -1e-7, "-1e-07", ""}, {"DOUBLE", 1e20, "1e+20", ""},
		{"DECIMAL(10,2)", "12.5", "12.50", ""}, {"DECIMAL(10,2)", 19.99, "19.99", ""}, {"DECIMAL(5)", -7, "-7", ""},
		{"DECIMAL(40,10)", "123456789012345678901234567890.0123456789", "123456789012345678901234567890.0123456789", ""},
		{"CHAR(5)", "ab", "ab", ""}, {"VARCHAR(20)", "it's \\ \"é\" 😀\x00?", "it's \\ \"é\" 😀\x00?", ""}, {"VARCHAR(5)", "", "", ""},
		{"VARCHAR(20)", []byte("é"), "é", ""}, {"VARCHAR(20)", 12, "12", ""}, {"TEXT", "a -- b\n/* c */;", "a -- b\n/* c */;", ""},
		{"LONGTEXT", strings.Repeat("x", 1<<20), strings.Repeat("x", 1<<20), ""},
		{"BINARY(3)", []byte{1, 2, 0xff}, "\x01\x02\xff", ""}, {"VARBINARY(9)", []byte{0, 0xff, '\'', '\\'}, "\x00\xff'\\", ""},
		{"BLOB", []byte{0xfe, 0, 0x1a}, "\xfe\x00\x1a", ""}, {"BLOB", []byte{}, "", ""}, {"BIT(8)", 5, "\x05", ""},
		{"ENUM('a','b')", "b", "b", ""}, {"SET('a','b')", "a,b", "a,b", ""}, {"YEAR", 2024, "2024", ""},
		{"JSON", `{"b": [1, 2.5, null], "a": "é"}`, `{"a": "é", "b": [1, 2.5, null]}`, ""},
		{"DATE", "2024-02-29", "2024-02-29", "2024-02-29T00:00:00Z"},
		{"DATE", instant.Truncate(24 * time.Hour), "2024-02-29", "2024-02-29T00:00:00Z"},
		{"DATE", "1000-01-01", "1000-01-01", "1000-01-01T00:00:00Z"},
		{"DATETIME", instant.Truncate(time.Second), "2024-02-29 13:14:15", "2024-02-29T13:14:15Z"},
		{"DATETIME", "2024-02-29", "2024-02-29 00:00:00", "2024-02-29T00:00:00Z"},
		{"DATETIME(3)", "2024-02-29 13:14:15.12", "2024-02-29 13:14:15.120", "2024-02-29T13:14:15.12Z"},
		{"DATETIME(6)", instant, "2024-02-29 13:14:15.123456", "2024-02-29T13:14:15.123456Z"},
		{"TIMESTAMP", instant.Truncate(time.Second), "2024-02-29 13:14:15", "2024-02-29T13:14:15Z"},
		{"TIMESTAMP(6)", instant, "2024-02-29 13:14:15.123456", "2024-02-29T13:14:15.123456Z"},
		{"TIME", "08:30:00", "08:30:00", ""}, {"TIME", "-838:59:59", "-838:59:59", ""}, {"TIME", "00:00:00", "00:00:00", ""},
		{"TIME(3)", "08:30:00.12", "08:30:00.120", ""}, {"TIME(6)", "08:30:00", "08:30:00.000000", ""},
		{"TIME(6)", "08:30:00.000120", "08:30:00.000120", ""},
	}
	runWithDriverOptions(t, func(t *testing.T, client driverClient) {
		for i, column := range columns {
			client.execute(fmt.Sprintf("CREATE TABLE t%d (id INT PRIMARY KEY, c %s NULL)", i, column.sqlType))
			client.execute(fmt.Sprintf("INSERT INTO t%d VALUES (1, ?), (2, ?), (3, NULL)", i), column.argument, nil)
			client.execute(fmt.Sprintf("UPDATE t%d SET c = ? WHERE id = 3", i), column.argument)
		}
		client.assertRows("08:29:59.5 00:30:00", "SELECT TIMEDIFF(c, ?), TIMEDIFF(c, '08:00:00') FROM t42 WHERE id = 1", "00:00:00.5")
		peer := client.connectToNode(client.node.newPeer())
		for i, column := range columns {
			expected := column.text
			if column.parsedTime != "" && strings.Contains(client.parameters, "parseTime=true") {
				expected = column.parsedTime
			}
			query := fmt.Sprintf("SELECT /* %s */ c FROM t%d", column.sqlType, i)
			client.assertRows(expected+"|NULL|"+expected, query)
			peer.assertRows(expected+"|NULL|"+expected, query+" WHERE id > ?", 0)
			if column.sqlType != "JSON" {
				peer.assertRows(expected+"|"+expected, query+" WHERE c = ?", column.argument)
			}
		}
	})
}

func TestDriverUsesBranches(t *testing.T) {
	runWithDriverOptions(t, func(t *testing.T, client driverClient) {
		client.node.root.execute(accountsTable)
		client.assertRows("trial-1", "CALL mesh_branch(?)", "trial-1")
		branch := client.connectToDatabase("main@trial-1")
		branch.assertRows("main@trial-1", "SELECT DATABASE()")
		branch.execute("UPDATE t SET n = ? WHERE id = ?", 11, 1)
		client.execute("UPDATE `main@trial-1`.t SET n = ? WHERE `main@trial-1`.t.id = ?", 22, 2)
		client.execute("INSERT INTO `main@trial-1`.t (id, n) SELECT id + 3, n FROM main.t WHERE id = ?", 1)
		client.execute("DELETE FROM `main@trial-1`.t WHERE id = ?", 3)
		client.assertRows("10 11|20 22", "SELECT a.n, b.n FROM t a JOIN `main@trial-1`.t b USING (id) WHERE a.id > ? ORDER BY 1", 0)
		client.execute("USE `main@trial-1`")
		client.assertRows("t", "SHOW TABLES")
		client.assertRows("t", "SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE()")
		client.assertRows("11|22|10", "SELECT n FROM t")
		client.execute("USE main")
		client.assertError(1049, "USE `main@missing`")
		merged := client.queryText("CALL mesh_merge(?)", "trial-1")
		client.assertRows(merged, "SELECT mesh_last_commit(), 4, 0")
		client.assertRows("11|22|10", "SELECT n FROM t")
	})
}

func TestDriverCallsProceduresAndQueriesSystemTables(t *testing.T) {
	runWithDriverOptions(t, func(t *testing.T, client driverClient) {
		client.node.root.execute(accountsTable)
		laptop := client.node.newPeer()
		client.execute("UPDATE t SET n = ? WHERE id = ?", 11, 1)
		commit := client.queryText("SELECT mesh_last_commit()")
		laptop.root.execute("UPDATE t SET n = 12 WHERE id = 1")
		client.node.syncWith(laptop)

		client.assertRows("root 1", "SELECT author, row_count FROM mesh_commits WHERE id = ?", commit)
		client.assertRows("1",
			"SELECT COUNT(*) FROM mesh_commits WHERE id = mesh_last_commit() AND time > ? AND id LIKE ?", time.Unix(0, 0), commit[:3]+"%")
		client.assertRows("2", "SELECT COUNT(*) FROM mesh_commits WHERE id IN (?, ?, ?)", commit, "missing",
			laptop.root.execute("SELECT mesh_last_commit()")[0])
		for _, condition := range []string{
			"JSON_CONTAINS(c.parents, JSON_QUOTE(p.id))", "p.id = JSON_UNQUOTE(JSON_EXTRACT(c.parents, '$[0]'))", "p.id = c.parents->>'$[0]'",
			"p.id = JSON_EXTRACT(c.parents, '$[0]')", `c.parents LIKE CONCAT('%"', p.id, '"%')`,
		} {
			client.assertRows("3", "SELECT p.row_count FROM mesh_commits c JOIN mesh_commits p ON "+condition+" WHERE c.id = ?", commit)
		}
		client.assertRows("1",
			"SELECT COUNT(*) FROM mesh_commits c, JSON_TABLE(c.parents, '$[*]' COLUMNS (id TEXT PATH '$')) p WHERE c.id = ?", commit)
		for condition, argument := range map[string]any{
			"JSON_EXTRACT(row_key, '$[0]') = ?": 1, "row_key->>'$[0]' = ?": "1", "row_key = JSON_ARRAY(?)": 1, "row_key = CAST(? AS JSON)": "[1]",
			"JSON_CONTAINS(row_key, ?)": "1", "row_key LIKE ?": "[1]", "detail LIKE ?": "%12%", "CAST(detail AS CHAR) LIKE ?": "%11%",
			"JSON_LENGTH(detail, '$.versions') = ?": 2, "table_name LIKE ?": "t%", "JSON_CONTAINS(detail->'$.versions[*].value', ?)": "12",
			"JSON_VALUE(row_key, '$[0]') = ?": 1, "CAST(row_key->'$[0]' AS SIGNED) = ?": 1, "row_key->'$[0]' IN (SELECT id FROM t WHERE id < ?)": 3,
		} {
			client.assertRows("update t [1] n", "SELECT kind, table_name, row_key, column_name FROM mesh_conflicts WHERE "+condition, argument)
		}
		client.assertRows("1", "SELECT t.id FROM mesh_conflicts c JOIN t ON t.id = JSON_EXTRACT(c.row_key, '$[0]') WHERE c.kind = ?", "update")
		client.assertRows("1", "SELECT t.id FROM mesh_conflicts c JOIN t ON c.row_key = JSON_ARRAY(t.id)")
		client.assertRows("1", "SELECT t.id FROM mesh_conflicts c JOIN t ON t.id = c.row_key->>'$[0]'")
		client.assertRows("update [1] 1", "SELECT kind, row_key, COUNT(*) FROM mesh_conflicts GROUP BY kind, row_key ORDER BY row_key")

		version := client.queryText("SELECT v.id FROM mesh_conflicts, JSON_TABLE(detail, '$.versions[*]' COLUMNS (id TEXT PATH '$.id', n INT PATH '$.value')) v WHERE v.n = 11")
		resolved := client.queryText("CALL mesh_resolve(?, ?, ?)", client.queryText("SELECT id FROM mesh_conflicts"), "choose", version)
		assert.Contains(t, resolved, client.queryText("SELECT mesh_last_commit()"))
		client.assertRows("11 0", "SELECT n, (SELECT COUNT(*) FROM mesh_conflicts) FROM t WHERE id = ?", 1)
		client.execute("DELETE FROM t")
		client.execute("CALL mesh_revert(mesh_last_commit())")
		client.execute("DELETE FROM t")
		client.execute("CALL mesh_revert(?)", client.queryText("SELECT mesh_last_commit()"))
		_, err := client.ExecContext(context.Background(), "CALL mesh_revert(?)", "missing")
		assert.ErrorContains(t, err, "missing")
		client.execute("CREATE PROCEDURE get_n(given INT) SELECT n FROM t WHERE id = given")
		client.assertRows("20", "CALL get_n(?)", 2)
		client.assertRows("20|30", "SELECT n FROM t ORDER BY id LIMIT ? OFFSET ?", 2, 1)
	})
}

func TestDriverControlsTransactions(t *testing.T) {
	runWithDriverOptions(t, func(t *testing.T, client driverClient) {
		ctx, other := context.Background(), client.connectToDatabase("main")
		client.node.root.execute(accountsTable)
		for _, level := range []gosql.IsolationLevel{gosql.LevelDefault, gosql.LevelReadUncommitted, gosql.LevelReadCommitted, gosql.LevelRepeatableRead} {
			for _, isReadOnly := range []bool{true, false} {
				transaction, err := client.BeginTx(ctx, &gosql.TxOptions{Isolation: level, ReadOnly: isReadOnly})
				require.NoError(t, err)
				if _, err = transaction.Exec("UPDATE t SET n = n + ? WHERE id = 1", 1); isReadOnly {
					assertDriverError(t, 1792, err)
				} else {
					require.NoError(t, err)
				}
				require.NoError(t, transaction.Commit())
			}
		}
		_, err := client.BeginTx(ctx, &gosql.TxOptions{Isolation: gosql.LevelSerializable})
		assertDriverError(t, 1235, err)
		client.execute("SET autocommit = 0")
		client.execute("UPDATE t SET n = ? WHERE id = 1", 0)
		other.assertRows("14", "SELECT n FROM t WHERE id = 1")
		other.execute("LOCK TABLES t WRITE")
		other.execute("UPDATE t SET n = ? WHERE id = 1", 16)
		other.execute("UNLOCK TABLES")
		client.assertError(1213, "COMMIT")
		client.execute("DELETE FROM t")
		client.execute("ROLLBACK")
		client.execute("DELETE FROM t WHERE id = ?", 3)
		client.execute("SET autocommit = 1")
		other.assertRows("16|20", "SELECT n FROM t")

		client.execute("SET SESSION TRANSACTION READ ONLY")
		client.assertError(1792, "DELETE FROM t")
		client.assertError(1792, "DROP TABLE t")
		client.assertError(1792, "CALL mesh_revert(mesh_last_commit())")
		client.execute("START TRANSACTION READ WRITE")
		client.execute("UPDATE t SET n = 21 WHERE id = 2")
		client.execute("COMMIT")
		client.execute("SET SESSION TRANSACTION READ WRITE")
		client.execute("SET TRANSACTION READ ONLY")
		client.execute("BEGIN")
		client.assertError(1792, "DELETE FROM t")
		client.execute("COMMIT")

		client.execute("BEGIN")
		client.execute("COMMIT AND CHAIN")
		client.execute("DELETE FROM t WHERE GET_LOCK('open', 0)")
		require.NoError(t, client.Close())
		other.assertRows("1", "SELECT GET_LOCK('open', 60)")
		other.assertRows("16|21", "SELECT n FROM t")
	})
}

func TestDriverAltersTableAndIgnoresDuplicates(t *testing.T) {
	runWithDriverOptions(t, func(_ *testing.T, client driverClient) {
		client.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(5), c INT) ENGINE=InnoDB DEFAULT CHARSET=utf8mb4")
		client.execute("INSERT INTO t VALUES (1, 2, 'x', 3)")
		client.execute(`ALTER TABLE t ADD COLUMN d INT NOT NULL DEFAULT 7 AFTER id, DROP COLUMN c, MODIFY b VARCHAR(9) NOT NULL, RENAME COLUMN a TO e,
			ADD UNIQUE KEY by_b (b), ADD INDEX (d), ADD CONSTRAINT positive CHECK (d > 0)`)
		client.assertError(1060, "ALTER TABLE t ADD COLUMN f INT, ADD COLUMN d INT")
		client.assertRows("1 7 2 x", "SELECT * FROM t")
		assert.EqualValues(client.t, 1, client.execute("INSERT IGNORE INTO t (id, b) VALUES (?, ?), (?, ?), (?, ?)", 1, "y", 2, "x", 3, "z"))
		assert.Equal(client.t, 2, strings.Count(client.queryText("SHOW WARNINGS"), "1062"))
		assert.Zero(client.t, client.execute("INSERT IGNORE INTO t (id, d, b) VALUES (?, ?, ?)", 4, 0, "w"))
		assert.EqualValues(client.t, 2,
			client.execute("INSERT INTO t (id, b) VALUES (?, ?) AS new ON DUPLICATE KEY UPDATE b = new.b, e = ?", 3, "v", 5))
		client.connectToNode(client.node.newPeer()).assertRows("1 7 2 x|3 7 5 v", "SELECT * FROM t")
	})
}

func TestDriverKillsQuery(t *testing.T) {
	runWithDriverOptions(t, func(t *testing.T, client driverClient) {
		client.node.root.execute(accountsTable)
		id, finished := client.queryText("SELECT CONNECTION_ID()"), make(chan error)
		client.execute("BEGIN")
		client.execute("DELETE FROM t WHERE id = 3")
		go func() {
			_, err := client.ExecContext(context.Background(), "UPDATE t SET n = IF(id = 1, 0, GET_LOCK('started', 0) + SLEEP(?))", 600)
			finished <- err
		}()
		client.node.root.waitForLock("started")
		client.connectToDatabase("main").execute("KILL QUERY " + id)
		assertDriverError(t, 1317, <-finished)
		client.execute("COMMIT")
		client.assertRows("10|20", "SELECT n FROM t")
	})
}
