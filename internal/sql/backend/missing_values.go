package backend

import (
	"crypto/sha256"
	"fmt"
	"iter"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/history"
	"meshdb/internal/storage/store"
)

var missingValuesTable = systemTableDefinition{
	columns: sql.Schema{
		{Name: "id", Type: nameType}, {Name: "table_name", Type: nameType}, {Name: "row_key", Type: types.JSON}, {Name: "column_name", Type: nameType},
		{Name: "commit_id", Type: nameType}, {Name: "byte_count", Type: types.Int64}, {Name: "sha256", Type: nameType},
	},
	countRows: (*store.View).GetCommitCount,
	readRows:  readMissingValues,
}

// readMissingValues leaves out the tables that the account cannot read.
func readMissingValues(ctx *sql.Context, view *store.View, branchName string, id *string) iter.Seq2[sql.Row, error] {
	return func(yield func(sql.Row, error) bool) {
		values, err := history.ListMissingValues(ctx, view)
		if err != nil {
			yield(nil, err)
			return
		}
		isListed := map[string]bool{}
		for _, missing := range values {
			name := fmt.Sprintf("%x", sha256.Sum224(fmt.Appendf(nil, "%x-%x-%x-%s", uint64(missing.Table), missing.RowKey, uint32(missing.Column), missing.SHA256)))
			if isListed[name] || id != nil && *id != name || !ctx.Session.(Session).CanSelect(ctx, joinDatabaseName(missing.Database, branchName), missing.TableName) {
				continue
			}
			isListed[name] = true
			if !yield(sql.Row{name, missing.TableName, lazyJSON(missing.KeyName), missing.ColumnName, missing.Commit.String(), missing.Length, missing.SHA256}, nil) {
				return
			}
		}
	}
}
