package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowCountDescribesThePreviousStatement(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)")
	const update = "UPDATE t SET n = n + 1; "
	session.execute("CREATE PROCEDURE update_rows() " + update)
	_, err := session.Execute(t.Context(), "CREATE PROCEDURE commit_rows() BEGIN "+update+"COMMIT; SELECT ROW_COUNT(); END", RowHandler{})
	require.NoError(t, err)
	for statement, expected := range map[string]string{
		"COMMIT": "0", "ROLLBACK": "0", "BEGIN": "0", "SAVEPOINT b": "0", "ROLLBACK TO a": "0", "RELEASE SAVEPOINT a": "0",
		"LOCK TABLES t WRITE": "0", "UNLOCK TABLES": "0", "SET @n = 1": "0", "USE main": "0",
		"SELECT 5 INTO @n": "1", "CALL update_rows()": "2",
	} {
		session.requireRows("BEGIN; SAVEPOINT a; "+update+statement+"; SELECT ROW_COUNT()", expected)
		session.requireRows("SELECT ROW_COUNT()", "-1")
	}
	session.requireRows("CALL commit_rows()", "0")
	for statement, errorNumber := range map[string]int{"INSERT INTO t VALUES (1, 0)": 1062, "DELETE FROM missing": 1146} {
		session.requireError(update+statement, errorNumber)
		session.requireRows("SELECT ROW_COUNT()", "-1")
	}
}

func TestTruncateReportsNoAffectedRows(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE PROCEDURE truncate_rows() TRUNCATE t; CREATE PROCEDURE delete_rows() DELETE FROM t")
	for statement, expected := range map[string]string{"TRUNCATE t": "0", "CALL truncate_rows()": "0", "DELETE FROM t": "2", "CALL delete_rows()": "2"} {
		session.requireRows("INSERT INTO t VALUES (1), (2); "+statement+"; SELECT ROW_COUNT()", expected)
	}
}
