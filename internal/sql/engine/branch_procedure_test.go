package engine

import (
	"testing"

	"github.com/dolthub/vitess/go/mysql"
)

func TestProcedureOfBranchChangesOnlyThatBranch(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE DATABASE lab; CREATE TABLE lab.u (id INT);
		CREATE PROCEDURE qualified() DELETE FROM main.t; CREATE PROCEDURE other_database() INSERT INTO lab.u VALUES (1);
		CREATE PROCEDURE nested() CALL main.qualified(); CREATE PROCEDURE truncation() TRUNCATE main.t;
		CREATE PROCEDURE unqualified() INSERT INTO t SELECT id + 1 FROM main.t; CALL mesh_branch('trial')`)
	for _, name := range []string{"qualified", "other_database", "nested", "truncation"} {
		session.requireError("USE main; CALL `main@trial`."+name+"()", mysql.EROptionPreventsStatement)
		session.requireError("USE `main@trial`; CALL "+name+"()", mysql.EROptionPreventsStatement)
	}
	session.requireRows("CALL unqualified(); SELECT id FROM t", "1", "2")
	session.requireRows("SELECT id FROM main.t UNION ALL SELECT id FROM lab.u", "1")
	session.requireRows("CALL main.qualified(); SELECT id FROM main.t")
}
