package mysql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// The limits on connections and packets are tested in internal/sql/engine.

func (s *session) requireError(text string, number uint16, expectedText string) {
	s.t.Helper()
	_, err := s.runStatement(statement{text: text})
	require.ErrorIs(s.t, err, &mysql.MySQLError{Number: number}, "%.100s", text)
	require.ErrorContains(s.t, err, expectedText)
	require.Less(s.t, len(err.Error()), 1000, "the message repeats a large value")
}

// createDigits creates a table of the numbers 0 to 9, whose joins generate rows.
func (s *session) createDigits() {
	s.execute("CREATE TABLE digits (n INT PRIMARY KEY)", "INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)")
}

func TestMillionRowTransactionReplicatesAsOneCommit(t *testing.T) {
	f := newFixture(t)
	clinic := f.connect(f.clinic, "main")
	clinic.createDigits()
	clinic.execute("CREATE TABLE readings (id INT PRIMARY KEY, digit INT, label VARCHAR(20), FOREIGN KEY (digit) REFERENCES digits (n))")
	laptop := f.startLaptop()
	clinic.execute("BEGIN")
	for part := range 10 {
		clinic.execute(fmt.Sprintf(`INSERT INTO readings SELECT %d * 100000 + a.n * 10000 + b.n * 1000 + c.n * 100 + d.n * 10 + e.n, e.n, CONCAT('reading ', a.n)
			FROM digits a, digits b, digits c, digits d, digits e`, part))
	}
	clinic.execute("COMMIT")
	commitID := clinic.queryText("SELECT mesh_last_commit()")
	f.syncLaptop(laptop)
	replica := f.connect(laptop, "main")
	require.Equal(t, "1000000|499999500000|4500000", replica.queryText("SELECT COUNT(label), SUM(id), SUM(digit) FROM readings"))
	require.Equal(t, "1000000", replica.queryText("SELECT row_count FROM mesh_commits WHERE id = '"+commitID+"'"))
}

func TestLargestValueReplicates(t *testing.T) {
	f := newFixture(t)
	clinic, laptop := f.connect(f.clinic, "main"), f.startLaptop()
	clinic.execute("CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)", "INSERT INTO scans VALUES (1, REPEAT('01234567', 8 << 20))")
	f.syncLaptop(laptop)
	const query = "SELECT LENGTH(image), MD5(image) FROM scans"
	expected := clinic.queryText(query)
	require.Contains(t, expected, "67108864|")
	require.Equal(t, expected, f.connect(laptop, "main").queryText(query))
}

func TestOversizedTransactionIsRefusedAndKeepsEarlierStatements(t *testing.T) {
	f := newFixture(t)
	clinic := f.connect(f.clinic, "main")
	clinic.createDigits()
	clinic.execute("CREATE TABLE scans (id INT PRIMARY KEY, image LONGBLOB)",
		"SET @image = CAST(REPEAT('x', 8 << 20) AS BINARY)", "BEGIN", "INSERT INTO scans VALUES (-1, 'small')")
	// The statement would write 8 GB, so it must fail on reaching the limit and not at its end.
	clinic.requireError("INSERT INTO scans SELECT a.n * 100 + b.n * 10 + c.n, @image FROM digits a, digits b, digits c", 1197, "512 MiB")
	clinic.execute("COMMIT")
	require.Equal(t, "-1|small", clinic.queryText("SELECT * FROM scans"))
}

func TestOversizedValuesAndDefinitionsAreRefused(t *testing.T) {
	f := newFixture(t)
	clinic := f.connect(f.clinic, "main")
	clinic.execute("CREATE TABLE t (id INT PRIMARY KEY, parent INT, label VARCHAR(4), body TEXT, FOREIGN KEY (parent) REFERENCES t (id) ON DELETE CASCADE)")
	clinic.requireError("INSERT INTO t (id, label) VALUES (1, 'abcde')", 1406, "too large")
	clinic.requireError("INSERT INTO t (id, body) VALUES (1, REPEAT('x', 65536))", 1406, "too large")
	clinic.requireError("INSERT INTO t (id) VALUES (2147483648)", 1264, "out of range")
	for _, call := range []string{"REPEAT('ab', 33554433)", "SPACE(67108865)", "LPAD('a', 67108865, 'b')", "RPAD('a', 67108865, 'b')"} {
		clinic.requireError("SELECT LENGTH("+call+")", 1301, "64 MiB")
	}
	require.Equal(t, "0", clinic.queryText("SELECT COUNT(*) FROM t"))

	clinic.execute("INSERT INTO t (id) VALUES (0)")
	for id := 1; id <= 16; id++ {
		clinic.execute(fmt.Sprintf("INSERT INTO t (id, parent) VALUES (%d, %d)", id, id-1))
	}
	clinic.requireError("DELETE FROM t WHERE id = 0", 3008, "15")
	require.Equal(t, "17", clinic.queryText("SELECT COUNT(*) FROM t"))

	columns := make([]string, 4097)
	for index := range columns {
		columns[index] = fmt.Sprintf("c%d INT", index)
	}
	_, err := clinic.runStatement(statement{text: "CREATE TABLE wide (" + strings.Join(columns, ", ") + ")"})
	require.ErrorContains(t, err, "4096")
	_, err = clinic.runStatement(statement{text: "CREATE TABLE " + strings.Repeat("n", 65) + " (id INT)"})
	require.ErrorContains(t, err, "invalid identifier")
	require.Equal(t, "t", clinic.queryText("SHOW TABLES"))
}
