package engine

import (
	"context"
	"errors"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
)

func TestStatementRunsToItsEndAfterReplicaTimeout(t *testing.T) {
	const openTransaction = "BEGIN; UPDATE t SET n = 1 WHERE id = 1;"
	for statement, check := range map[string]string{
		"CALL move()":                                           "SELECT SUM(n) = 0 AND MAX(n) = 4 FROM t",
		openTransaction + "DROP USER ada":                       "SELECT COUNT(*) = 0 FROM mysql.user WHERE user = 'ada'",
		openTransaction + "CREATE TABLE v (n INT)":              "SELECT COUNT(*) = 0 FROM v",
		openTransaction + "BEGIN":                               "DELETE FROM t; ROLLBACK; SELECT SUM(n) FROM t",
		"SET autocommit = 0; DELETE FROM t; SET autocommit = 1": "SELECT @@autocommit",
	} {
		node, session, _ := newTwoSessions(t)
		waitCount := 0
		node.options.WaitForReplicas = func(context.Context, causal.Dot, int) error {
			waitCount++
			return errors.New("no peer")
		}
		session.execute("CREATE USER ada;\nDELIMITER //\nCREATE PROCEDURE move() BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN END;" +
			"UPDATE t SET n = n - 4 WHERE id = 1; UPDATE t SET n = n + 4 WHERE id = 2; END//\nSET mesh_min_replicas = 1//")
		session.requireError(statement, errorDuringCommit)
		require.Equal(t, 1, waitCount, statement)
		session.requireRows(check, "1")
		require.Contains(t, session.requireError("BEGIN; INSERT INTO t VALUES (7, 0); CREATE TABLE t (id INT)", mysql.ERTableExists).Message, "is durable on this node")
	}
}
