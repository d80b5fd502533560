package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTimeColumnsKeepTheirPrecision(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY, s TIME DEFAULT '9:00' CHECK (s > '7:00'), ms TIME(3), name TEXT, KEY (s));
		ALTER TABLE t ADD COLUMN us TIME(6);
		INSERT INTO t VALUES (1, '08:30:00.5', '08:30:00.9996', '8:30:01', '08:30:00.5'), (2, '10:00', '00:00:00.25', '1:00', '10:00'); INSERT INTO t (id) VALUES (3)`)
	for query, expected := range map[string]string{
		"SELECT s, ms, us FROM t":                                                                                       "08:30:01 08:30:01.000 08:30:00.500000|10:00:00 00:00:00.250 10:00:00.000000|09:00:00 NULL NULL",
		"SELECT MAX(s), MIN(ms) FROM t":                                                                                 "10:00:00 00:00:00.250",
		"SELECT id FROM t WHERE s = '08:30:00.5'":                                                                       "",
		"SELECT id FROM t WHERE s > '08:30:00.5' AND s < '9:00:00.1'":                                                   "1|3",
		"SELECT id FROM t WHERE s BETWEEN '9:00' AND '11:00' ORDER BY s":                                                "3|2",
		"SELECT id FROM t WHERE s IN ('9:00', '8:30:00.7')":                                                             "3",
		"SELECT id FROM t WHERE s = ms AND s = name":                                                                    "1",
		"SELECT id FROM t WHERE us IN (SELECT s FROM t)":                                                                "2",
		"SELECT id FROM t WHERE (SELECT MAX(s) FROM t) > '9:30' AND id = 1":                                             "1",
		"SELECT /*+ LOOKUP_JOIN(a,b) */ b.id FROM t a JOIN t b ON b.s = a.us":                                           "2",
		"SELECT CONCAT(s, ''), CAST(s AS CHAR), TIMEDIFF(s, '8:00:00'), HOUR(s), IFNULL(s, us) FROM t WHERE id = 2":     "10:00:00 10:00:00 02:00:00 10 10:00:00.000000",
		"SELECT GROUP_CONCAT(s), LEFT(MAX(s), 5), JSON_ARRAY(MAX(ms)), COALESCE(MAX(us), '') FROM t WHERE s LIKE '10%'": `10:00:00 10:00 ["00:00:00.250"] 10:00:00.000000`,
		"SELECT column_type FROM information_schema.columns WHERE table_name = 't' AND data_type = 'time'":              "time|time(3)|time(6)",
	} {
		assert.Equal(t, expected, strings.Join(session.execute(query), "|"), query)
	}
	assert.Contains(t, session.execute("SHOW CREATE TABLE t")[0], "`s` time DEFAULT '09:00:00'")
	session.execute("UPDATE t SET us = IF(id = 1, '100:00', '20:00'), name = id")
	session.requireRows("SELECT GROUP_CONCAT(name ORDER BY us, id) FROM t", "2,3,1")
	session.requireRows("SELECT FIRST_VALUE(name) OVER (ORDER BY us DESC) FROM t", "1", "1", "1")
	session.requireError("ALTER TABLE t MODIFY ms TIME", 1265)
	session.requireRows("ALTER TABLE t MODIFY s TIME(1); SELECT s FROM t WHERE s = '10:00'", "10:00:00.0")
}

func TestPartialDatesAreRefusedOutsideGeneratedColumns(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (born VARCHAR(20), birth_year INT AS (YEAR(born)) STORED); INSERT INTO t (born) VALUES ('2024-02-00')")
	for _, call := range []string{
		"YEAR(born)", "DAYOFMONTH(20240200)", "CAST(born AS DATE)", "EXTRACT(MONTH FROM born)", "DATE_FORMAT(born, '%Y')", "LAST_DAY(born)",
		"STR_TO_DATE('2024-02', '%Y-%m')", "HOUR('2024-00-00 10:00:00')",
	} {
		session.requireError("SELECT "+call+" FROM t", 1235)
	}
	session.requireRows(`UPDATE t SET born = '2024-03-00'; UPDATE t SET birth_year = DEFAULT; INSERT INTO t VALUES ('2024-01-00', DEFAULT);
		INSERT INTO t (born) SELECT born FROM t; ALTER TABLE t ADD birth_month INT AS (MONTH(born)), ADD CHECK (DAY(born) > 0);
		REPLACE INTO t (born) VALUES ('2023-00-00'); SELECT COUNT(*) FROM t WHERE birth_year IS NULL AND DATEDIFF(born, born) IS NULL
		AND born < DATE '2024-03-01' AND YEAR('0000-00-00') = 0`, "5")
}

func TestUnixTimestampOfComputedArgument(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (at DATETIME(3)); INSERT INTO t VALUES ('2020-01-01 00:00:00.5'); SET @day = '2020-01-01'")
	for argument, expected := range map[string]string{
		"(SELECT '2020-01-01')": "1577836800.000000", "(SELECT MAX(at) FROM t)": "1577836800.500", "DATE((SELECT at FROM t))": "1577836800",
		"CONCAT((SELECT 2020), '-01-01')": "1577836800.000000", "(SELECT NULL)": "NULL", "CONCAT(@day, ' 00:00:00.25')": "1577836800.25", "@day": "1577836800",
	} {
		session.requireRows("SELECT UNIX_TIMESTAMP("+argument+")", expected)
	}
}

func TestNumberAssignedToTimeKeepsFraction(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, span TIME(3) DEFAULT 1.25, computed TIME(2) AS (id + 0.25))")
	session.requireRows("INSERT INTO t (id, span) VALUES (1, 123456.789), (2, 0), (3, DEFAULT); UPDATE t SET span = -12.25 WHERE id = 2; "+
		"SELECT span, computed FROM t", "12:34:56.789 00:00:01.25", "-00:00:12.250 00:00:02.25", "00:00:01.250 00:00:03.25")
	session.requireError("UPDATE t SET span = 99.5", 1292)
	for _, number := range []string{"20200101123456", "20200101123456.5", "'-655360000'"} {
		session.requireError("INSERT INTO t (id, span) VALUES (4, "+number+")", 1264)
	}
}
