package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadLockReadsOneSnapshot(t *testing.T) {
	reader, writer := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	reader.requireError("LOCK TABLES missing READ", 1146)
	reader.requireRows("LOCK TABLES t READ LOCAL; SHOW WARNINGS")
	writer.execute("INSERT INTO t VALUES (1)")
	reader.requireRows("SELECT * FROM t")
	reader.requireError("INSERT INTO t VALUES (2)", 1792)
	reader.requireRows("UNLOCK TABLES; SELECT * FROM t", "1")
}

func TestWriteLockWarnsOnlyOfQueries(t *testing.T) {
	holder, other := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	holder.requireRows("LOCK TABLES t WRITE; SHOW WARNINGS")
	holder.requireRows("INSERT INTO t VALUES (1); SHOW WARNINGS")
	other.requireRows("SELECT * FROM t", "1")
	require.Contains(t, holder.execute("SELECT * FROM t; SHOW WARNINGS")[0], "excludes no other writer")
	holder.requireRows("UNLOCK TABLES; SELECT * FROM t; SHOW WARNINGS")
}

func TestUnlockCommitsOnlyAfterLock(t *testing.T) {
	holder, other := newSessionPair(t, "CREATE TABLE t (id INT PRIMARY KEY)")
	holder.execute("BEGIN; INSERT INTO t VALUES (1); UNLOCK TABLES; ROLLBACK")
	holder.execute("SET autocommit = 0; LOCK TABLES t WRITE; INSERT INTO t VALUES (2); UNLOCK TABLES; ROLLBACK")
	other.requireRows("SELECT * FROM t", "2")
}
