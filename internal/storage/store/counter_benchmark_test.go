package store_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// BenchmarkCounter commits updates of one row.
func BenchmarkCounter(b *testing.B) {
	for _, policy := range []string{"conflict", "sum"} {
		b.Run(policy, func(b *testing.B) {
			node := storetest.NewNode(b, "clinic")
			node.ChangeSchema("CREATE TABLE counters (id INT PRIMARY KEY, total BIGINT COMMENT 'mesh:merge=" + policy + "')")
			b.ReportAllocs()
			for total := int64(0); b.Loop(); total++ {
				transaction := node.Begin()
				require.NoError(b, transaction.Put(transaction.GetCatalog().Databases[0].Tables[0], []value.Value{value.FromInteger(1), value.FromInteger(total)}))
				_, err := transaction.Commit(context.Background(), store.CommitOptions{})
				require.NoError(b, err)
			}
		})
	}
}
