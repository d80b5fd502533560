// Package workloadtest writes a workload into a store without SQL, for benchmarks of the storage layers.
package workloadtest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/testing/bench/workload"
)

// WriteBase commits the schema and the base rows on node.
func WriteBase(b testing.TB, node *storetest.Node, clinic *workload.Workload) {
	statements, err := clinic.ReadSchema()
	require.NoError(b, err)
	node.ChangeSchema(strings.Join(statements, ";"))
	for _, table := range clinic.Tables {
		node.Write(func(w *storetest.Writer) {
			require.NoError(b, clinic.ScanBaseRows(table, func(row []string) { w.Insert(table.Name, convertTexts(row)...) }))
		})
	}
}

func convertTexts(texts []string) []any {
	sqlValues := make([]any, len(texts))
	for index, text := range texts {
		if text != "" {
			sqlValues[index] = text
		}
	}
	return sqlValues
}

// WriteStream commits each transaction of the named stream on node.
func WriteStream(b testing.TB, node *storetest.Node, clinic *workload.Workload, stream string) {
	for transaction, err := range clinic.ReadStream(stream) {
		require.NoError(b, err)
		node.Write(func(w *storetest.Writer) {
			for _, operation := range transaction {
				table, key := w.GetTable(operation.Table.Name), w.EncodeKey(operation.Table.Name, convertTexts(workload.SplitKey(operation.Key)))
				if operation.Action == workload.Delete || operation.Action == workload.Cascade {
					require.NoError(b, w.Delete(table, key))
					continue
				}
				values := make([]value.Value, len(table.Columns))
				stored, err := w.Get(table, key)
				require.NoError(b, err)
				copy(values, stored)
				for _, cell := range operation.Cells {
					values[cell.Position], err = table.Columns[cell.Position].Type.Encode(convertTexts([]string{cell.Value})[0])
					require.NoError(b, err)
				}
				require.NoError(b, w.Put(table, values))
			}
		})
	}
}
