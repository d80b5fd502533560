package engine

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTimestampFollowsSessionTimeZone(t *testing.T) {
	clinic := newTestNode(t)
	east := clinic.root
	east.execute(`SET time_zone = '+05:30'; CREATE TABLE original (at TIMESTAMP(3) PRIMARY KEY, plain DATETIME,
		due TIMESTAMP NULL DEFAULT '2024-06-01 05:30:00', KEY (due)); CREATE TABLE t LIKE original;
		INSERT INTO t (at, plain) VALUES ('2024-01-01 05:30:00.5', '2024-01-01 05:30:00');
		INSERT INTO t VALUES ('2038-01-19 08:44:07', NULL, '0000-00-00 00:00:00'), ('1970-01-01 05:30:01', NULL, NULL)`)
	east.requireError("INSERT INTO t (at) VALUES ('1970-01-01 05:00:00')", 1264)
	east.requireError("INSERT INTO t (at) VALUES ('2024-01-01 05:30:00.5')", 1062)
	east.requireError("ALTER TABLE t MODIFY plain TIMESTAMP NULL", 1235)
	east.requireRows("SELECT UNIX_TIMESTAMP(due), HOUR(at) FROM t WHERE due = '2024-06-01 05:30:00' AND at = '2024-01-01 05:30:00.5'", "1717200000 5")
	east.requireRows("SELECT HOUR(at) FROM t WHERE due BETWEEN '2024-06-01 05:00:00' AND '2024-06-01 06:00:00'", "5")
	assert.Contains(t, east.execute("SHOW CREATE TABLE t")[0], "`due` timestamp DEFAULT '2024-06-01 05:30:00'")

	laptop := clinic.newPeer()
	laptop.syncWith(clinic)
	utc, west := laptop.root, laptop.openSession("root", "main")
	utc.requireRows("SELECT * FROM t", "1970-01-01 00:00:01.000 NULL NULL", "2024-01-01 00:00:00.500 2024-01-01 05:30:00 2024-06-01 00:00:00",
		"2038-01-19 03:14:07.000 NULL 0000-00-00 00:00:00")
	west.requireRows("SET time_zone = 'Etc/GMT+8'; SELECT MIN(at) FROM t", "1969-12-31 16:00:01.000")
	west.execute(`DELETE FROM t WHERE plain IS NULL; UPDATE t SET due = at + INTERVAL 1 DAY - INTERVAL 500000 MICROSECOND;
		INSERT INTO t (at) VALUES ('2024-12-31 16:00:00'); ALTER TABLE t ALTER due SET DEFAULT '2025-01-01 00:00:00';
		ALTER TABLE t ADD COLUMN added TIMESTAMP DEFAULT '2026-01-01 00:00:00', RENAME COLUMN due TO expires`)
	utc.requireRows("INSERT INTO t (at) VALUES ('2030-01-01'); SELECT at, expires, added FROM t",
		"2024-01-01 00:00:00.500 2024-01-02 00:00:00 2026-01-01 08:00:00", "2025-01-01 00:00:00.000 2024-06-01 00:00:00 2026-01-01 08:00:00",
		"2030-01-01 00:00:00.000 2025-01-01 08:00:00 2026-01-01 08:00:00")

	west.requireRows("SET time_zone = 'Europe/Berlin'; CREATE TABLE other (id INT); SELECT * FROM other")
	west.requireError("SELECT * FROM t", 1235)
}

func TestReusedPlanFollowsSessionTimeZone(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (at TIMESTAMP PRIMARY KEY); INSERT INTO t VALUES ('2024-01-01 00:00:00')")
	for zone, expected := range map[string]string{"+00:00": "2024-01-01 00:00:00", "+02:00": "2024-01-01 02:00:00", "-01:00": "2023-12-31 23:00:00"} {
		session.execute("SET time_zone = '" + zone + "'")
		for range 10 {
			session.requireRows("SELECT at FROM t WHERE at = '"+expected+"'", expected)
		}
	}
}

func TestCurrentTimeIsOneInstantInEveryTimeZone(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (zone TEXT, seconds BIGINT DEFAULT (UNIX_TIMESTAMP()), at TIMESTAMP DEFAULT CURRENT_TIMESTAMP)")
	for _, zone := range []string{"+13:00", "-12:00"} { // their dates always differ
		session.requireRows("SET time_zone = '"+zone+"'; INSERT INTO t (zone) VALUES (@@time_zone); SELECT CURDATE() = DATE(NOW())", "1")
	}
	session.requireRows("SELECT UNIX_TIMESTAMP(at) - seconds FROM t", "0", "0")
}

func TestOffsetInDateTextIsConvertedToTheSessionZone(t *testing.T) {
	session := newTestNode(t).root
	const text = "'2024-01-31 11:00:00+02:00'"
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, started DATETIME, source TEXT, derived DATETIME AS (CAST(source AS DATETIME)) STORED);
		INSERT INTO t (id, started, source) VALUES (1, CAST(` + text + " AS DATETIME), " + text + ")")
	session.requireRows("SELECT HOUR(started), HOUR(derived) FROM t", "9 11")
	session.requireRows("SELECT DATE(started) = '2024-01-31 00:00:00+02:00', started = "+text+" FROM t", "1 0")
	for zone, expected := range map[string]string{"+00:00": "1", "+01:00": "0"} {
		for range 5 { // a plan is reused after a few executions
			session.requireRows("SET time_zone = '"+zone+"'; SELECT COUNT(*) FROM t WHERE started = CAST("+text+" AS DATETIME)", expected)
		}
	}
}

func TestAssignedOffsetIsConvertedToTheSessionZone(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, given TIMESTAMP); SET time_zone = '+02:00';
		INSERT IGNORE INTO t VALUES (1, '2024-01-31T10:00:00+02:00'), (2, '2024-01-31 09:00:00+01:00'), (3, '2024-01-31T08:00:00.000Z')`)
	session.requireRows("SELECT GROUP_CONCAT(HOUR(given)) FROM t", "10,10,10")
	session.requireError("UPDATE t SET given = '2024-01-31 10:00:00+25:00'", 1366)
}
