package engine

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNumberColumnsEnforceSignAndDigits(t *testing.T) {
	clinic := newTestNode(t)
	session := clinic.root
	session.execute(`CREATE TABLE original (id INT PRIMARY KEY, fee DECIMAL(6,2) UNSIGNED DEFAULT 1.5 CHECK (fee < 99.5), weight FLOAT(5,2),
		dose DOUBLE(4,1) UNSIGNED, ratio DOUBLE UNSIGNED, KEY (fee), KEY (dose)); CREATE TABLE t LIKE original;
		ALTER TABLE t ADD COLUMN extra FLOAT UNSIGNED DEFAULT 2, RENAME COLUMN ratio TO share;
		INSERT INTO t (id, weight, dose, share) VALUES (1, -1.236, 999.94, 0), (2, 999.99, 1.26, 1e-9)`)
	session.requireRows("SELECT fee, weight, dose, extra, fee * 2 FROM t", "1.50 -1.24 999.9 2 3.00", "1.50 999.99 1.3 2 3.00")
	for _, assignment := range []string{"fee = -0.01", "weight = 999.996", "weight = -1000", "dose = 999.96", "dose = -1", "share = -1e-9", "extra = -1"} {
		session.requireError("UPDATE t SET "+assignment, 1264)
		session.requireError("INSERT INTO t SET id = 3, "+assignment, 1264)
	}
	session.requireRows("SELECT id FROM t WHERE dose = 1.26")
	session.requireRows("SELECT /*+ LOOKUP_JOIN(a,b) */ b.id FROM t a JOIN t b ON b.dose = a.share + 1.26e0")
	session.requireRows("SELECT id FROM t WHERE dose BETWEEN -1 AND 1.31 AND fee > -1", "2")
	session.requireError("ALTER TABLE t MODIFY weight FLOAT(5,2) UNSIGNED", 1265)
	session.requireError("ALTER TABLE t MODIFY share DOUBLE(9,2) UNSIGNED", 1265)
	session.requireError("ALTER TABLE t ADD COLUMN invalid DOUBLE(2,3)", 1235)
	session.execute("CREATE TABLE child (fee DECIMAL(6,2) UNSIGNED, FOREIGN KEY (fee) REFERENCES t (fee)); INSERT INTO child VALUES (1.5)")
	session.execute("ALTER TABLE t MODIFY extra FLOAT; UPDATE t SET extra = -1")

	laptop := clinic.newPeer()
	laptop.syncWith(clinic)
	laptop.root.requireError("INSERT INTO t (id, fee) VALUES (3, -1)", 1264)
	laptop.root.requireRows("SELECT column_type, data_type FROM information_schema.columns WHERE table_name = 't' AND ordinal_position IN (2, 3, 4)",
		"decimal(6,2) unsigned decimal", "float(5,2) float", "double(4,1) unsigned double")
	assert.Contains(t, laptop.root.execute("SHOW CREATE TABLE t")[0], "`fee` decimal(6,2) unsigned DEFAULT '1.50'")
}

func TestTextColumnsEnforceCharacterSet(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (code VARCHAR(9) CHARACTER SET ascii, western TEXT CHARACTER SET latin1, basic CHAR(9) CHARACTER SET utf8mb3,
		note VARCHAR(9), KEY (code)); INSERT INTO t VALUES ('a~', 'é€', 'é漢', '😀')`)
	for _, assignment := range []string{"code = 'é'", "western = 'a漢'", "basic = '😀'"} {
		session.requireError("UPDATE t SET "+assignment, 1366)
		session.requireError("INSERT INTO t SET "+assignment, 1366)
	}
	session.requireRows("SELECT * FROM t WHERE code <> 'é'", "a~ é€ é漢 😀")
	session.requireRows("SELECT * FROM t WHERE code = 'é'")
	session.requireError("ALTER TABLE t MODIFY note VARCHAR(9) CHARACTER SET utf8mb3", 1265)
}

func TestLatin1TextIsNeverTruncatedByItsBytes(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (name VARCHAR(3) CHARACTER SET latin1); INSERT INTO t VALUES ('aé')")
	for _, write := range []string{
		"INSERT INTO t VALUES ('aéb')", "INSERT INTO t SELECT 'aéb'", "INSERT IGNORE INTO t VALUES ('aébcd')",
		"UPDATE t SET name = 'aéb'", "UPDATE IGNORE t SET name = 'aéb'",
	} {
		assert.Contains(t, session.requireError(write, 1406).Message, "UTF-8 bytes", write)
	}
	session.requireRows("SELECT name FROM t", "aé")
}

func TestFloatColumnsShowTheirDeclaredDigits(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, weight FLOAT(9,2), dose DOUBLE(12,4) UNSIGNED, ratio FLOAT, KEY (dose));
		INSERT INTO t VALUES (1, 1.5, 2, 1.5); CREATE VIEW v (ratio, weight, dose) AS SELECT weight, dose, ratio FROM t`)
	for _, query := range []string{
		"SELECT weight, dose, ratio FROM t WHERE id = 1", "SELECT * FROM v", "SELECT MIN(weight), MAX(dose), MAX(ratio) FROM t",
		"SELECT x.weight AS ratio, y.dose, y.ratio AS weight FROM t x LEFT JOIN t y ON x.id = y.id ORDER BY x.dose DESC LIMIT 3",
		"SELECT * FROM v UNION SELECT weight, dose, ratio FROM t GROUP BY id",
	} {
		for range 5 { // the last executions use a cached plan
			session.requireRows(query, "1.50 2.0000 1.5")
		}
	}
	session.requireRows("SELECT * FROM t", "1 1.50 2.0000 1.5")
}
