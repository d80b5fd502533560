package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// One session caches its plans, two nodes make concurrent changes, and after a sync each query must return what it does
// on a copy of the table that has no index or constraint.
func TestCachedPlansMatchFullScansAfterSync(t *testing.T) {
	t.Parallel()
	queries := []string{
		"SELECT id FROM beds WHERE code = 7 ORDER BY id",
		"SELECT id, code FROM beds WHERE code >= 7 ORDER BY code, id LIMIT 3",
		"SELECT MIN(code), MAX(code) FROM beds WHERE code < 900",
		"SELECT code, COUNT(*) FROM beds WHERE code < 9 GROUP BY code ORDER BY code LIMIT 9",
		"SELECT id, doubled FROM beds WHERE doubled = 14 ORDER BY id",
		"SELECT id FROM beds WHERE fee IS NULL AND id > 0 ORDER BY id",
		"SELECT COUNT(fee), COUNT(DISTINCT code) FROM beds WHERE id > 0",
		"SELECT w.id, b.id FROM wards w LEFT JOIN beds b ON b.code = w.id WHERE b.fee IS NULL AND w.id > 0 ORDER BY 1, 2",
		"SELECT w.id FROM wards w LEFT JOIN beds b ON b.code = w.id WHERE w.id = 7",
		"SELECT id FROM wards WHERE id = 7 AND id IN (SELECT code FROM beds)",
		"SELECT id FROM wards WHERE id = 8 AND id NOT IN (SELECT fee FROM beds)",
		"SELECT id FROM wards w WHERE id = 7 AND 1 < (SELECT COUNT(*) FROM beds b WHERE b.code = w.id)",
	}
	for name, change := range map[string]struct{ local, remote string }{
		"duplicate":       {"COMMIT", "INSERT INTO beds (id, code, fee) VALUES (900, 8, 1)"},
		"late unique":     {"DROP INDEX code ON beds; CREATE UNIQUE INDEX code ON beds (code)", "DROP INDEX code ON beds; UPDATE beds SET code = 7 WHERE id < 4"},
		"late NOT NULL":   {"ALTER TABLE beds MODIFY fee INT NOT NULL", "UPDATE beds SET fee = NULL WHERE code = 7"},
		"narrowed type":   {"ALTER TABLE beds MODIFY fee TINYINT NOT NULL", "UPDATE beds SET fee = 70000 WHERE code = 7"},
		"narrowed key":    {"ALTER TABLE beds MODIFY code SMALLINT", "UPDATE beds SET code = 70000 + id WHERE id < 3"},
		"retyped key":     {"UPDATE beds SET code = 0 WHERE id = 1", "ALTER TABLE beds MODIFY code DECIMAL(8,1); UPDATE beds SET code = 7.5 WHERE id = 2"},
		"dropped column":  {"UPDATE beds SET note = 'x', fee = 2 WHERE id < 9", "ALTER TABLE beds DROP note"},
		"replaced column": {"UPDATE beds SET fee = 8", "ALTER TABLE beds DROP fee; ALTER TABLE beds ADD fee INT FIRST"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newTestNode(t)
			node.root.execute(`CREATE TABLE wards (id INT PRIMARY KEY); INSERT INTO wards VALUES (7), (8), (999); CREATE DATABASE copies;
				CREATE TABLE beds (id INT PRIMARY KEY, note TEXT, code INT, fee INT, doubled INT AS (code * 2), UNIQUE code (code), INDEX (doubled));
				INSERT INTO beds (id, code, fee) WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT i + 1 FROM n WHERE i < 200) SELECT i, i, 1 FROM n;
				DELETE FROM beds WHERE id = 8`)
			peer, session := node.newPeer(), node.openSession(RootAccount, "main")
			node.root.execute("INSERT INTO beds (id, code, fee) VALUES (8, 8, 1); " + change.local)
			peer.root.execute(change.remote)
			for _, query := range queries {
				session.cachePlan(query)
			}
			node.syncWith(peer)
			node.root.execute(`USE copies; CREATE TABLE wards AS SELECT id + 0 AS id FROM main.wards;
				CREATE TABLE beds (id INT, code DECIMAL(8,1), fee INT, doubled INT); INSERT INTO beds SELECT id, code, fee, doubled FROM main.beds`)
			for range warmUpCount {
				for _, query := range queries {
					require.Equal(t, removeZeroFractions(node.root.execute(query)), removeZeroFractions(session.execute(query)), query)
				}
			}
		})
	}
}

func removeZeroFractions(rows []string) string {
	return strings.ReplaceAll(strings.Join(rows, "; "), ".0", "")
}

func TestCachedPlanFollowsSyncedRevocationAndTrigger(t *testing.T) {
	t.Parallel()
	node := newReuseNode(t)
	node.root.execute("CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT, UPDATE ON main.* TO nurse")
	peer, session := node.newPeer(), node.openSession("nurse", "main")
	const update, query = "UPDATE beds SET fee = 3 WHERE id = 1", "SELECT fee FROM beds WHERE id = 1"
	require.True(t, session.cachePlan(update))
	peer.root.execute("CREATE TRIGGER surcharge BEFORE UPDATE ON beds FOR EACH ROW SET NEW.fee = NEW.fee + 1")
	node.syncWith(peer)
	session.execute(update + "; BEGIN")
	session.requireCachedRows(query, "4.00")
	peer.root.execute("REVOKE SELECT ON main.* FROM nurse")
	node.syncWith(peer)
	session.requireError(query, 1142)
}
