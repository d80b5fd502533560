package workload

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// scopeReference derives the members of a scope from a workload's files, by the rows' parents.
type scopeReference struct {
	clinicID string
	isMember map[rowName]bool
}

func (r scopeReference) applyCell(table *Table, key string, cell Cell) {
	column := table.Columns[cell.Position]
	if column.Cascades && r.isMember[rowName{column.References, cell.Value}] ||
		table.Name == patientTableName && column.Name == ClinicColumnName && cell.Value == r.clinicID {
		r.isMember[rowName{table.Name, key}] = true
	}
}

func readOperations(t *testing.T, source *Workload, stream string) (operations []Operation) {
	for transaction, err := range source.ReadStream(stream) {
		require.NoError(t, err)
		operations = append(operations, transaction...)
	}
	return operations
}

func TestLaptopsWriteOnlyTheirScopeAndMissOneClinicsShare(t *testing.T) {
	options := ClinicOptions{Seed: 3, Scale: 0.1, Backlog: 60_000, LaptopBacklog: 2000, LaptopCount: 4, ScopeCount: 20}
	source, err := GenerateClinic(t.TempDir(), options)
	require.NoError(t, err)
	reference, transferCount := scopeReference{strconv.Itoa(source.Scope.ClinicID), map[rowName]bool{}}, 0
	require.NotEmpty(t, source.Scope.VisitorKeys)
	for _, key := range source.Scope.VisitorKeys {
		reference.isMember[rowName{patientTableName, key}] = true
	}
	for stream := range source.Streams {
		for _, operation := range readOperations(t, source, stream) {
			if operation.Action == Update && operation.Table.Name == patientTableName && operation.Cells[0].Position == operation.Table.GetPosition(ClinicColumnName) {
				reference.applyCell(operation.Table, operation.Key, operation.Cells[0])
				transferCount++
			}
		}
	}
	assert.Equal(t, 62, transferCount, "1% of the patients")
	for _, table := range source.Tables {
		require.NoError(t, source.ScanBaseRows(table, func(row []string) {
			for position, value := range row {
				reference.applyCell(table, table.GetKey(row), Cell{position, value})
			}
		}))
	}
	assert.Len(t, reference.isMember, source.Scope.RowCount)
	assert.InEpsilon(t, 300_000/options.ScopeCount, source.Scope.RowCount, 0.1)

	for stream, size := range source.Streams {
		memberCount := 0
		for _, operation := range readOperations(t, source, stream) {
			for _, cell := range operation.Cells {
				reference.applyCell(operation.Table, operation.Key, cell)
			}
			if reference.isMember[rowName{operation.Table.Name, operation.Key}] {
				memberCount++
			}
		}
		assert.InDelta(t, updateShare, float64(size.Updates)/float64(size.CountOperations()), 0.1, stream)
		if stream != ServerStream {
			assert.Equal(t, options.LaptopBacklog, memberCount, stream)
			continue
		}
		assert.Equal(t, memberCount, source.Scope.MissedOperationCount)
		assert.InEpsilon(t, options.Backlog/options.ScopeCount, memberCount, 0.01)
	}
	assert.Equal(t, []string{"laptop03"}, source.LaterLaptops)
}

func TestLargestOfHundredScopesHasThreeTimesTheAverage(t *testing.T) {
	g := newGenerator("", ClinicOptions{Seed: 1, Scale: 0.2, ScopeCount: 100, UsesLargestScope: true})
	assert.InEpsilon(t, 20_000, g.workload.Scope.RowCount, 0.2)
}

func TestReadSchemaNamesEveryTablesCollation(t *testing.T) {
	source := Workload{Directory: t.TempDir(), Dialect: mysqlDialect}
	const named, unnamed = "CREATE TABLE a (id INT) COLLATE=" + MySQLCollation, "CREATE TABLE b (id CHAR(1) COLLATE latin1_bin)"
	require.NoError(t, os.WriteFile(filepath.Join(source.Directory, schemaFileName), []byte(named+";\n"+unnamed+";\n"), 0o600))
	statements, err := source.ReadSchema()
	require.NoError(t, err)
	assert.Equal(t, []string{named, unnamed + BinaryTableOption}, statements)
}
