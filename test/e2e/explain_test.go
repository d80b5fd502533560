package e2e

import (
	"database/sql"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExplainReturnsDecodableNumbers(t *testing.T) {
	database := newCluster(t).initNode("clinic").start().openSQL("main")
	for query, arguments := range map[string][]any{"EXPLAIN SELECT 1": nil, "EXPLAIN SELECT ?": {1}} {
		var table sql.NullString
		var rowCount sql.NullInt64
		other := new(any)
		require.NoError(t, database.QueryRowContext(t.Context(), query, arguments...).Scan(other, other, &table, other, other, other, other, other, other, &rowCount, other, other), query)
		require.False(t, table.Valid || rowCount.Valid, query)
	}
}
