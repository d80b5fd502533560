package sqlengine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// The session variables that meshdb adds.
const (
	messageVariable        = "mesh_message"
	minReplicasVariable    = "mesh_min_replicas"
	replicaTimeoutVariable = "mesh_replica_timeout"
)

const (
	maxReplicaCount              = 1000
	defaultReplicaTimeoutSeconds = 10
	maxReplicaTimeoutSeconds     = 86_400
)

func registerVariables() {
	define := func(name string, variableType sql.Type, defaultValue any) sql.SystemVariable {
		return &sql.MysqlSystemVariable{Name: name, Type: variableType, Default: defaultValue, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session), Dynamic: true}
	}
	sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{
		define(messageVariable, types.NewSystemStringType(messageVariable), ""),
		define(minReplicasVariable, types.NewSystemIntType(minReplicasVariable, 0, maxReplicaCount, false), int64(0)),
		define(replicaTimeoutVariable, types.NewSystemDoubleType(replicaTimeoutVariable, 0, maxReplicaTimeoutSeconds), float64(defaultReplicaTimeoutSeconds)),
	})
	err := sql.SystemVariables.AssignValues(map[string]any{
		"version_comment": "meshdb", "max_allowed_packet": MaxPacketBytes, "max_connections": MaxConnectionCount,
	})
	if err != nil {
		panic(err)
	}
}

// getVariable returns a session variable, or the zero value if it has another type.
func getVariable[T any](ctx *sql.Context, name string) T {
	setting, _ := ctx.GetSessionVariable(ctx, name)
	typed, _ := setting.(T)
	return typed
}
