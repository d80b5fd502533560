package sqlengine

import "testing"

func TestReadOnlyTransactionStaysReadOnly(t *testing.T) {
	for _, begin := range []string{
		"START TRANSACTION READ ONLY", "SET SESSION TRANSACTION READ ONLY; BEGIN", "SET autocommit = 0, transaction_read_only = 1; SELECT * FROM t",
	} {
		session := newTestNode(t).root
		session.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1);" + begin)
		session.requireError("SET TRANSACTION READ WRITE", 1568)
		session.requireError("SET SESSION TRANSACTION READ WRITE; DELETE FROM t", 1792)
		session.requireRows("COMMIT; DELETE FROM t; SELECT COUNT(*) FROM t", "0")
	}
}

func TestWritableTransactionStaysWritable(t *testing.T) {
	for _, begin := range []string{"BEGIN", "SET autocommit = 0; SELECT * FROM t"} {
		for _, ending := range []string{"COMMIT", "ROLLBACK", "BEGIN"} {
			session := newTestNode(t).root
			session.execute("CREATE TABLE t (id INT PRIMARY KEY);" + begin + "; SET SESSION TRANSACTION READ ONLY; INSERT INTO t VALUES (1);" + ending)
			session.requireError("INSERT INTO t VALUES (2)", 1792)
		}
	}
}
