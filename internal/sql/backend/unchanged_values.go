package backend

import (
	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/value"
)

// reassignLazyValues is store.Transaction.ReassignLazyValues.
func (t *table) reassignLazyValues(ctx *sql.Context, values []value.Value) error {
	source, err := getTransaction(ctx).open(ctx, t.branchName)
	if err != nil {
		return err
	}
	return source.ReassignLazyValues(t.definition, values)
}
