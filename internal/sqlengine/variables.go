package sqlengine

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/sqlengine/backend"
)

// The session variables that meshdb adds.
const (
	messageVariable        = "mesh_message"
	minReplicasVariable    = "mesh_min_replicas"
	replicaTimeoutVariable = "mesh_replica_timeout"
)

const (
	maxMessageBytes              = 65_535 // the size of mesh_commits.message
	maxReplicaCount              = 1000
	defaultReplicaTimeoutSeconds = 10
	maxReplicaTimeoutSeconds     = 86_400
)

func registerVariables() {
	define := func(name string, variableType sql.Type, defaultValue any) *sql.MysqlSystemVariable {
		return &sql.MysqlSystemVariable{
			Name: name, Type: variableType, Default: defaultValue, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session), Dynamic: true,
		}
	}
	message := define(messageVariable, types.NewSystemStringType(messageVariable), "")
	message.NotifyChanged = func(_ *sql.Context, _ sql.SystemVariableScope, setting sql.SystemVarValue) error {
		if text, _ := setting.Val.(string); len(text) > maxMessageBytes {
			return mysql.NewSQLError(mysql.ERWrongValueForVar, mysql.SSClientError, "%s exceeds the limit of %d bytes",
				messageVariable, maxMessageBytes)
		}
		return nil
	}
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
		message,
		define(minReplicasVariable, types.NewSystemIntType(minReplicasVariable, 0, maxReplicaCount, false), int64(0)),
		define(replicaTimeoutVariable, types.NewSystemDoubleType(replicaTimeoutVariable, 0, maxReplicaTimeoutSeconds),
			float64(defaultReplicaTimeoutSeconds)),
	})
	refuseValue("transaction_isolation", "SERIALIZABLE", errSerializable)
	refuseValue("tx_isolation", "SERIALIZABLE", errSerializable)
	refuseValue("sql_mode", "NO_BACKSLASH_ESCAPES", backend.NewUnsupportedError("NO_BACKSLASH_ESCAPES", "double each backslash, or use parameters"))
	err := sql.SystemVariables.AssignValues(map[string]any{
		"version_comment": "meshdb", "max_allowed_packet": MaxPacketBytes, "max_connections": MaxConnectionCount,
		"system_time_zone": "UTC",
	})
	if err != nil {
		panic(err)
	}
}

var errSerializable = backend.NewUnsupportedError("the isolation level SERIALIZABLE",
	"use REPEATABLE READ, and SELECT ... FOR UPDATE for the rows that a write depends on")

// refuseValue makes an enumeration or set variable refuse a member that go-mysql-server would accept and then ignore.
func refuseValue(name, member string, refusal error) {
	variable, _, _ := sql.SystemVariables.GetGlobal(name)
	variable.(*sql.MysqlSystemVariable).NotifyChanged = func(ctx *sql.Context, _ sql.SystemVariableScope, setting sql.SystemVarValue) error {
		text, err := variable.GetType().SQL(ctx, nil, setting.Val)
		if err == nil && slices.Contains(strings.Split(text.ToString(), ","), member) {
			return refusal
		}
		return err
	}
}

// getVariable returns a session variable, or the zero value if it has another type.
func getVariable[T any](ctx *sql.Context, name string) T {
	setting, _ := ctx.GetSessionVariable(ctx, name)
	typed, _ := setting.(T)
	return typed
}
