package workload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testOptions = ClinicOptions{Seed: 7, Scale: 0.01, Backlog: 30_000, LaptopBacklog: 2000, LaptopCount: 2}

func generateTestWorkload(t *testing.T) *Workload {
	directory := t.TempDir()
	_, err := GenerateClinic(directory, testOptions)
	require.NoError(t, err)
	workload, err := Open(directory)
	require.NoError(t, err)
	return workload
}

func TestGenerateClinicIsDeterministic(t *testing.T) {
	first, second := generateTestWorkload(t), generateTestWorkload(t)
	entries, err := os.ReadDir(first.Directory)
	require.NoError(t, err)
	for _, entry := range entries {
		expected, err := os.ReadFile(filepath.Join(first.Directory, entry.Name()))
		require.NoError(t, err)
		actual, err := os.ReadFile(filepath.Join(second.Directory, entry.Name()))
		require.NoError(t, err)
		assert.True(t, string(expected) == string(actual), "%s differs", entry.Name())
	}
}

// referenceModel holds the parent of each live row, and each row's number of live children.
type referenceModel struct {
	parents     map[[2]string][2]string
	childCounts map[[2]string]int
}

func (m referenceModel) insertRow(t *testing.T, table *Table, row []string) {
	name, parent := [2]string{table.Name, table.GetKey(row)}, [2]string{}
	require.False(t, m.hasRow(name), "duplicate row %v", name)
	for position, column := range table.Columns {
		if column.References != "" {
			referenced := [2]string{column.References, row[position]}
			require.True(t, m.hasRow(referenced), "%v refers to the missing row %v", name, referenced)
			if column.Cascades {
				parent = referenced
			}
		}
	}
	m.parents[name] = parent
	m.childCounts[parent]++
}

func (m referenceModel) hasRow(name [2]string) bool {
	_, exists := m.parents[name]
	return exists
}

func (m referenceModel) applyTransaction(t *testing.T, transaction Transaction) {
	var deleted [][2]string
	for _, operation := range transaction {
		name := [2]string{operation.Table.Name, operation.Key}
		if operation.Action == Insert {
			var row []string
			for _, cell := range operation.Cells {
				row = append(row, cell.Value)
			}
			m.insertRow(t, operation.Table, row)
			continue
		}
		require.True(t, m.hasRow(name), "%s of the missing row %v", operation.Action, name)
		if operation.Action != Update {
			m.childCounts[m.parents[name]]--
			delete(m.parents, name)
			deleted = append(deleted, name)
		}
	}
	for _, name := range deleted {
		require.Zero(t, m.childCounts[name], "the cascade of %v omits a child", name)
	}
}

func TestClinicStreamsKeepReferencesValid(t *testing.T) {
	workload := generateTestWorkload(t)
	require.Len(t, workload.Tables, 80)
	for stream, expectedCount := range map[string]int{ServerStream: testOptions.Backlog, "laptop02": testOptions.LaptopBacklog} {
		model := referenceModel{make(map[[2]string][2]string), make(map[[2]string]int)}
		for _, table := range workload.Tables {
			require.NoError(t, workload.ScanBaseRows(table, func(row []string) { model.insertRow(t, table, row) }))
		}
		require.Len(t, model.parents, 30_000)
		operationCount := 0
		for transaction, err := range workload.ReadStream(stream) {
			require.NoError(t, err)
			require.LessOrEqual(t, len(transaction), maximumTransactionSize)
			model.applyTransaction(t, transaction)
			operationCount += len(transaction)
		}
		assert.Equal(t, expectedCount, operationCount)
		assert.Equal(t, expectedCount, workload.Streams[stream].CountOperations())
	}
}

func TestGenerateClinicRefusesOptionsOutOfRange(t *testing.T) {
	options := testOptions
	options.Scale = 11
	_, err := GenerateClinic(t.TempDir(), options)
	assert.ErrorContains(t, err, "scale must be between 0.01 and 10, got 11")
}
