package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// load takes a header and records as comma-separated lines, in which an empty field is NULL.
func (s testSession) load(table, header string, lines ...string) error {
	_, err := s.LoadRows(context.Background(), table, strings.Split(header, ","), func(yield func(Record, error) bool) {
		for i, line := range lines {
			record := Record{Number: i + 2}
			for text := range strings.SplitSeq(line, ",") {
				record.Fields = append(record.Fields, Field{Text: text, IsNull: text == ""})
			}
			if !yield(record, nil) {
				return
			}
		}
	})
	return err
}

func TestLoadAppliesDefaults(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE log (n INT);
		CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT, ward CHAR(1) DEFAULT 'a', later INT DEFAULT (n + 1), twice INT AS (n * 2), day DATE)`)
	require.NoError(t, session.load("t", "N,day", "1,2024-02-29", ","))
	session.requireRows("SELECT id > 0, n, ward, later, twice, day FROM t", "1 1 a 2 2 2024-02-29", "1 NULL a NULL NULL NULL")
	session.requireRows("SELECT row_count FROM mesh_commits WHERE id = mesh_last_commit()", "2")
	require.NoError(t, session.load("log", "n", "1", "1"))
	session.requireRows("SELECT * FROM log", "1", "1")
}

func TestFailedLoadNamesRecordAndChangesNothing(t *testing.T) {
	session, _ := newSessionPair(t, clinicTables)
	for record, expected := range map[string]string{
		"4,d,old": "line 3, column age", "4,d,": "line 3, column age: the column is NOT NULL", "4,d": "line 3: expected 3 fields",
		"3,d,1": "line 3: duplicate primary key '3', which line 2 has", "1,d,1": "line 3: duplicate primary key '1', which the table",
		"4,a,1": "line 3: duplicate value 'a'", "4,d,-1": "line 3: Check constraint",
	} {
		require.ErrorContains(t, session.load("patients", "id,number,age", "3,c,1", record), expected)
	}
	require.ErrorContains(t, session.load("visits", "id,patient_id", "2,1", "3,9"), "line 3: a row of table visits has no parent")
	session.requireRows("SELECT (SELECT COUNT(*) FROM patients), COUNT(*) FROM visits", "2 1")
}

func TestLoadOfManyBatchesReportsTheEarliestError(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
	lines := make([]string, 5000)
	for index := range lines {
		lines[index] = fmt.Sprintf("%d,%0200d", index, index)
	}
	for _, index := range []int{1, 2500, 4998} {
		invalid := slices.Clone(lines)
		invalid[index], invalid[4999] = "0,duplicate", "text,not an integer"
		require.ErrorContains(t, session.load("t", "id,note", invalid...), fmt.Sprintf("line %d: duplicate primary key", index+2))
	}
	require.NoError(t, session.load("t", "id,note", lines...))
	session.requireRows("SELECT COUNT(*) FROM t WHERE note = LPAD(id, 200, '0')", "5000")
}

func TestLoadRunsInsertTriggersInOneCommit(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (id INT PRIMARY KEY, note TEXT, code VARBINARY(4), day DATE); CREATE TABLE audit (id INT);
		CREATE TRIGGER noting BEFORE INSERT ON t FOR EACH ROW SET NEW.note = UPPER(NEW.note);
		CREATE TRIGGER auditing AFTER INSERT ON t FOR EACH ROW INSERT INTO audit VALUES (NEW.id)`)
	require.ErrorContains(t, session.load("t", "id", "1", "1"), "line 3: Duplicate entry")
	session.requireRows("SELECT * FROM audit")
	require.NoError(t, session.load("t", "id,note,code,day", "1,it's,\xff\x00,2024-02-29", "2,,,"))
	session.requireRows("SELECT id, note, HEX(code), day FROM t JOIN audit USING (id) ORDER BY id", "1 IT'S FF00 2024-02-29", "2 NULL NULL NULL")
	session.requireRows("SELECT row_count FROM mesh_commits WHERE id = mesh_last_commit()", "4")
}

func TestCharDropsTrailingSpacesInLoadsAndStatements(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (code CHAR(4) PRIMARY KEY, note VARCHAR(4));
		INSERT INTO t VALUES ('a ', 'a '), ('x', 'x'); UPDATE t SET code = 'b  ' WHERE code = 'x'`)
	require.NoError(t, session.load("t", "code,note", "c ,c "))
	require.ErrorContains(t, session.load("t", "code", "a  "), "duplicate primary key")
	session.requireRows("SELECT code, LENGTH(code), LENGTH(note) FROM t ORDER BY code", "a 1 2", "b 1 1", "c 1 2")
}

func TestLoadInsertsDeletedKeysAndSkipsExplicitIDs(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, note TEXT);
		INSERT INTO t VALUES (1, 'old'), (NULL, 'generated'); DELETE FROM t WHERE id = 1`)
	next := session.execute("SELECT MAX(id) + 1 FROM t")[0]
	require.NoError(t, session.load("t", "id,note", next+",explicit", ",skipping", "1,new"))
	session.requireRows("SELECT note FROM t ORDER BY id", "new", "generated", "explicit", "skipping")
	session.requireRows("SELECT * FROM mesh_conflicts")
}

func TestLoadLosesRaceForItsKeys(t *testing.T) {
	session, other := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)")
	_, err := session.LoadRows(t.Context(), "t", []string{"id"}, func(yield func(Record, error) bool) {
		other.execute("INSERT INTO t VALUES (2, 'concurrent')")
		_ = yield(Record{Number: 2, Fields: []Field{{Text: "1"}}}, nil) && yield(Record{Number: 3, Fields: []Field{{Text: "2"}}}, nil)
	})
	require.ErrorContains(t, err, "errno 1213")
	session.requireRows("SELECT * FROM t", "2 concurrent")
}

func TestLoadKeepsZeroKeysAndYears(t *testing.T) {
	session, _ := newSessionPair(t, `CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, born YEAR);
		CREATE TRIGGER noted AFTER INSERT ON t FOR EACH ROW SET @id = NEW.id`)
	require.NoError(t, session.load("t", "id,born", "0,0000"))
	session.requireRows("SELECT id, born + 0 FROM t", "0 0")
}

func TestDumpLoadsRowsThatBreakAConstraint(t *testing.T) {
	session, _ := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY, low INT NOT NULL, state ENUM('open'), CHECK (low < 9))")
	session.execute("SET unique_checks = 0, foreign_key_checks = 0")
	session.requireError("INSERT INTO t VALUES (1, 10, 'open')", 3819)
	session.requireRows("SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'; INSERT INTO t (id) VALUES (4); SELECT low FROM t", "0")
	session.execute("INSERT INTO t VALUES (1, 10, 'open'), (2, NULL, 'open'), (3, 1, '')")
	session.requireRows("SELECT kind, row_key FROM mesh_conflicts ORDER BY CAST(row_key AS CHAR)", "check [1]", "check [2]")
	session.requireRows("SELECT state + 0 FROM t WHERE id = 3", "0")
}
