package engine

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/hooks"
	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
)

// The session variables that meshdb adds.
const (
	messageVariable         = "mesh_message"
	applicationUserVariable = "mesh_user"
	minReplicasVariable     = backend.MinReplicasVariable
	replicaTimeoutVariable  = "mesh_replica_timeout"
)

const (
	maxMessageBytes              = 65_535 // the size of mesh_commits.message
	maxReplicaCount              = 1000
	defaultReplicaTimeoutSeconds = 10
	maxReplicaTimeoutSeconds     = 86_400
	defaultRowLockTimeoutSeconds = 50
	maxRowLockTimeoutSeconds     = 1 << 30
)

func registerVariables() {
	define := func(name string, variableType sql.Type, defaultValue any) *sql.MysqlSystemVariable {
		return &sql.MysqlSystemVariable{
			Name: name, Type: variableType, Default: defaultValue, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Session), Dynamic: true,
		}
	}
	rowLockTimeout := define(backend.RowLockTimeoutVariable, types.NewSystemIntType(backend.RowLockTimeoutVariable, 0, maxRowLockTimeoutSeconds, false),
		int64(defaultRowLockTimeoutSeconds))
	rowLockTimeout.Scope = sql.GetMysqlScope(sql.SystemVariableScope_Both)
	dropCutoff := define(backend.DropCutoffVariable, types.NewSystemStringType(backend.DropCutoffVariable), "")
	dropCutoff.Scope = rowLockTimeout.Scope
	hooks.InitializeVariables([]sql.SystemVariable{
		rowLockTimeout, dropCutoff,
		define(messageVariable, types.NewSystemStringType(messageVariable), ""),
		define(applicationUserVariable, types.NewSystemStringType(applicationUserVariable), ""),
		define(minReplicasVariable, types.NewSystemIntType(minReplicasVariable, 0, maxReplicaCount, false), int64(0)),
		define(replicaTimeoutVariable, types.NewSystemDoubleType(replicaTimeoutVariable, 0, maxReplicaTimeoutSeconds),
			float64(defaultReplicaTimeoutSeconds)),
	}, map[string]any{
		"version_comment": "meshdb", "local_infile": 1, "max_allowed_packet": MaxPacketBytes, "max_connections": MaxConnectionCount,
		"system_time_zone": "UTC", "collation_server": schema.NewDatabaseCollation, connectionCollationVariable: schema.NewDatabaseCollation,
	})
	hooks.SetVariableValidator(messageVariable, func(_ *sql.Context, _ sql.SystemVariableScope, setting sql.SystemVarValue) error {
		if text, _ := setting.Val.(string); len(text) > maxMessageBytes {
			return mysql.NewSQLError(mysql.ERWrongValueForVar, mysql.SSClientError, "%s exceeds the limit of %d bytes",
				messageVariable, maxMessageBytes)
		}
		return nil
	})
	hooks.SetVariableValidator(applicationUserVariable, func(_ *sql.Context, _ sql.SystemVariableScope, setting sql.SystemVarValue) error {
		text, _ := setting.Val.(string)
		if err := commit.ValidateUser(text); err != nil {
			return mysql.NewSQLError(mysql.ERWrongValueForVar, mysql.SSClientError, "%s: %v", applicationUserVariable, err)
		}
		return nil
	})
	hooks.SetVariableValidator(backend.DropCutoffVariable, func(ctx *sql.Context, scope sql.SystemVariableScope, setting sql.SystemVarValue) error {
		point, _ := setting.Val.(string)
		return getSession(ctx).transaction.SetDropCutoff(ctx, point, !scope.IsSessionOnly())
	})
	restrictVariables()
}

// getAuthor returns the commit.Header.Author of the session's commits.
func getAuthor(ctx *sql.Context) string {
	return getSession(ctx).engine.accounts.formatAuthor(ctx.Client(), getVariable[string](ctx, applicationUserVariable))
}

// SetUser sets mesh_user.
func (s *Session) SetUser(ctx context.Context, user string) error {
	return s.state.SetSessionVariable(sql.NewContext(ctx, sql.WithSession(s.state)), applicationUserVariable, user)
}

// getVariable returns a session variable, or the zero value if it has another type.
func getVariable[T any](ctx *sql.Context, name string) T {
	setting, _ := ctx.GetSessionVariable(ctx, name)
	typed, _ := setting.(T)
	return typed
}
