package sqlengine

import (
	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/sqlengine/backend"
)

// nodeInterceptor sees each plan node just before go-mysql-server executes it, wherever it is nested.
type nodeInterceptor struct{}

// Build returns a nil iterator to leave node to go-mysql-server.
func (nodeInterceptor) Build(ctx *sql.Context, node sql.Node, _ sql.Row) (sql.RowIter, error) {
	return backend.ExecuteDDL(ctx, node)
}
