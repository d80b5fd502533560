package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/value"
)

func TestValueReaderMatchesProjection(t *testing.T) {
	clinic, _ := newReplicas(t)
	table := clinic.table
	key := table.Columns[0].Type.AppendKey(nil, value.FromInteger(1))
	for _, row := range listExampleRows(t) {
		expected, err := new(Projection).GetValues(table, key, row.SelectLastRow())
		require.NoError(t, err)
		for selection := range 1 << len(table.Columns) {
			positions := []int{}
			for position := range table.Columns {
				if selection>>position&1 == 1 {
					positions = append(positions, position)
				}
			}
			actual, err := NewValueReader(table, positions).Read(key, row.Append(nil))
			require.NoError(t, err)
			require.Equal(t, expected == nil, actual == nil)
			for _, position := range positions {
				require.True(t, expected == nil || string(expected[position]) == string(actual[position]), "position %d of %v", position, positions)
			}
		}
	}
}

func TestValueReaderRefusesTruncatedRow(t *testing.T) {
	clinic, _ := newReplicas(t)
	key := clinic.table.Columns[0].Type.AppendKey(nil, value.FromInteger(1))
	encoded := clinic.row.Append(nil)
	for length := 1; length < len(encoded); length++ {
		_, err := NewValueReader(clinic.table, nil).Read(key, encoded[:length])
		require.Error(t, err, "length %d", length)
	}
}
