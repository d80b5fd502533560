package engine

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

func TestAccessModeAppliesAfterPrepareAndReadLocks(t *testing.T) {
	const prepare = "PREPARE s FROM 'SELECT * FROM t'"
	for _, script := range []string{
		"SET autocommit = 0; " + prepare + "; SET SESSION TRANSACTION READ ONLY",
		"SET autocommit = 0; SET TRANSACTION READ ONLY; " + prepare + "; BEGIN",
		"LOCK TABLES t READ; COMMIT; SET TRANSACTION READ ONLY; BEGIN",
		"LOCK TABLES t READ; SET TRANSACTION READ WRITE",
		"SET autocommit = 0; SET TRANSACTION READ ONLY; SELECT * FROM t; BEGIN",
	} {
		t.Run(script, func(t *testing.T) {
			session := newTestNode(t).root
			session.execute("CREATE TABLE t (id INT PRIMARY KEY);" + script)
			session.requireError("INSERT INTO t VALUES (1)", 1792)
		})
	}
	for _, script := range []string{
		"LOCK TABLES t READ; SET @n = 1; BEGIN",
		"LOCK TABLES t READ; SET TRANSACTION READ ONLY; COMMIT; BEGIN",
		"LOCK TABLES t READ; COMMIT AND CHAIN; UNLOCK TABLES",
	} {
		session := newTestNode(t).root
		session.execute("CREATE TABLE t (id INT PRIMARY KEY);" + script)
		session.requireRows("INSERT INTO t VALUES (1); "+prepare+"; COMMIT; EXECUTE s", "1")
	}
}

func TestPlanningErrorOpensNoTransaction(t *testing.T) {
	for _, statement := range []string{"SELECT missing FROM t", "DELETE FROM t WHERE missing"} {
		session := newTestNode(t).root
		session.requireError("CREATE TABLE t (id INT PRIMARY KEY); SET autocommit = 0; INSERT INTO t VALUES (1);"+statement, 1054)
		session.requireError("COMMIT;"+statement, 1054)
		session.requireError("SET SESSION TRANSACTION READ ONLY; INSERT INTO t VALUES (2)", 1792)
		session.requireRows("SELECT * FROM t", "1")
	}
}

func TestNextAccessModeEndsWithAutocommitRead(t *testing.T) {
	const write = "UPDATE t SET n = n + 1"
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
	for _, read := range []string{
		"SELECT n FROM t", "SET @n = (SELECT MAX(n) FROM t)", "SET SESSION TRANSACTION READ WRITE", "SET transaction_read_only = 0",
		"SHOW TABLES", "SHOW DATABASES", "SHOW COLUMNS FROM t", "SHOW INDEX FROM t", "SHOW TABLE STATUS", "SHOW TRIGGERS",
	} {
		session.requireError("SET TRANSACTION READ ONLY; SELECT 1; SET @n = 1;"+write, 1792)
		session.requireError(write, 1792)
		session.execute(read + ";" + write)
	}
	session.requireError("SET TRANSACTION READ WRITE; SET SESSION TRANSACTION READ ONLY;"+write, 1792)
}

func TestReadOnlyTransactionRefusesForUpdate(t *testing.T) {
	for _, begin := range []string{"SET TRANSACTION READ ONLY", "START TRANSACTION READ ONLY"} {
		session := newTestNode(t).root
		session.execute("CREATE TABLE t (n INT); INSERT INTO t VALUES (1); SELECT n FROM t FOR UPDATE; SELECT n FROM t FOR UPDATE;" + begin)
		session.requireError("SELECT n FROM t FOR UPDATE", 1792)
		session.requireError("SET @n = (SELECT n FROM t FOR UPDATE)", 1792)
		session.requireRows("SELECT n FROM t LOCK IN SHARE MODE", "1")
	}
}
