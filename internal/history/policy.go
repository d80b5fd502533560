package history

import (
	"context"
	"strings"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// ColumnPolicy is the merge policy of a column.
type ColumnPolicy struct {
	Database string        `json:"database"`
	Table    string        `json:"table_name"`
	Column   string        `json:"column_name"`
	Policy   schema.Policy `json:"policy"`
}

// ListPolicies returns the columns of live tables whose policy is not schema.PolicyConflict.
func ListPolicies(catalog *schema.Catalog) []ColumnPolicy {
	policies := []ColumnPolicy{}
	for _, database := range catalog.Databases {
		for _, table := range database.Tables {
			for _, column := range table.Columns {
				if column.Policy != schema.PolicyConflict {
					policies = append(policies, ColumnPolicy{database.Name, table.Name, column.Name, column.Policy})
				}
			}
		}
	}
	return policies
}

// SetPolicy gives a column a policy, as a schema change. The result has no Commit if the column has declared that policy already.
func SetPolicy(ctx context.Context, target *store.Store, desired ColumnPolicy, options CommitOptions) (result CommitResult, err error) {
	err = changeset.RetryCommit(ctx, target, func(transaction *store.Transaction) error {
		table, err := FindTable(transaction.GetCatalog(), desired.Database+"."+desired.Table)
		if err != nil {
			return err
		}
		column := table.GetColumn(desired.Column)
		if column == nil || column.Hidden {
			return NewError(ErrNotFound, "table %s has no column %q", table.Name, desired.Column)
		}
		changes, err := schema.SetPolicy(table, column, schema.Policy(strings.ToLower(string(desired.Policy))))
		for index := 0; index < len(changes) && err == nil; index++ {
			err = transaction.ChangeSchema(changes[index])
		}
		if err != nil {
			return NewError(ErrInvalidInput, "%w", err)
		}
		result, err = options.Commit(ctx, transaction, commit.KindWrite, nil, nil)
		return err
	})
	return result, err
}
