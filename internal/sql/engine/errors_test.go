package engine

import (
	"testing"

	"meshdb/internal/storage/store/storetest"
)

func TestFullDiskHasMySQLErrorNumber(t *testing.T) {
	var disk storetest.FillableDisk
	session := startEngine(t, storetest.NewNode(t, "clinic", disk.Configure)).root
	session.execute("CREATE DATABASE IF NOT EXISTS main; USE main; CREATE TABLE t (id INT PRIMARY KEY)")
	disk.IsFull.Store(true)
	for _, script := range []string{"INSERT INTO t VALUES (1)", "BEGIN; INSERT INTO t VALUES (1); COMMIT", "CREATE TABLE u (n INT)", "CREATE USER pharmacy"} {
		session.requireError(script, 1021)
	}
	disk.IsFull.Store(false)
	session.requireRows("INSERT INTO t VALUES (2); SELECT * FROM t", "2")
}
