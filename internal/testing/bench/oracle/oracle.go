// Package oracle computes what every node must show after the streams of a workload have merged, and
// compares a node with that through SQL.
//
// It shares no code with the database: it derives rows and conflicts from the documented merge rules and
// the workload's files alone.
package oracle

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/testing/bench/workload"
)

// Conflict is a row of mesh_conflicts. Values holds the competing values of an update conflict.
type Conflict struct {
	Kind, Key, Column string
	Values            []string
	IsInScope         bool
}

// EditableRow is a row that the server shows before and after the merge, with a text column at Position
// that no laptop wrote. An edit of that cell during the merge must raise no conflict.
type EditableRow struct {
	Values   []string
	Position int
	// IsWrittenByLaptop means that a laptop wrote another column.
	IsWrittenByLaptop bool
	// IsInScope means that the row is in the workload's scope after the merge.
	IsInScope bool
}

// Table is the expected content of one table.
type Table struct {
	*workload.Table
	RowHashes    []uint64
	Conflicts    []Conflict
	EditableRows []EditableRow
	// ScopeRowHashes holds those of RowHashes that are in the workload's scope.
	ScopeRowHashes []uint64
	// keys holds the shown and the hidden rows of a partial workload, and is nil for any other.
	keys map[string]bool
}

// ExpectRow adds a row that is in no conflict, and in the scope.
func (t *Table) ExpectRow(values []string) {
	hash := hashRow(values)
	t.RowHashes, t.ScopeRowHashes = append(t.RowHashes, hash), append(t.ScopeRowHashes, hash)
}

// coversKey reports whether the expectation says anything about the row with key.
func (t *Table) coversKey(key string) bool { return t.keys == nil || t.keys[key] }

// Expectation is the expected content of every table.
type Expectation struct {
	Tables []*Table
}

// CountRows returns the number of shown rows.
func (e *Expectation) CountRows() (count int) {
	for _, table := range e.Tables {
		count += len(table.RowHashes)
	}
	return count
}

// CountConflicts returns the number of open conflicts of each kind.
func (e *Expectation) CountConflicts() map[string]int {
	counts := make(map[string]int)
	for _, table := range e.Tables {
		for _, conflict := range table.Conflicts {
			counts[conflict.Kind]++
		}
	}
	return counts
}

// GetPhase orders transactions of different streams in time, which decides the value that an update
// conflict shows. Every transaction of a phase must commit before the next phase starts: the first half
// of the server's stream, the laptops' streams, those of LaterLaptops, and the second half of the server's.
func GetPhase(source *workload.Workload, stream string, transactionIndex int) int {
	switch {
	case source.Phases != nil:
		return source.Phases[stream]
	case slices.Contains(source.LaterLaptops, stream):
		return 2
	case stream != workload.ServerStream:
		return 1
	case transactionIndex < source.Streams[stream].Transactions/2:
		return 0
	}
	return 3
}

// editableRowInterval is the share of rows, one in this many, that are offered for edits during the
// merge. Every suitable row that a laptop wrote is offered too, because the merge and the edit race there.
const editableRowInterval = 32

// Build computes the expectation for source. Its memory grows with the streams, and by one hash and one
// unique value for each base row.
func Build(source *workload.Workload) (*Expectation, error) {
	histories, err := readHistories(source)
	if err != nil {
		return nil, err
	}
	expectation := &Expectation{}
	deletedKeys, memberKeys, ownedKeys := make(map[string]map[string]bool), make(map[string]map[string]bool), make(map[string]map[string]bool)
	for _, table := range source.Tables {
		deletedKeys[table.Name], memberKeys[table.Name], ownedKeys[table.Name] = make(map[string]bool), make(map[string]bool), make(map[string]bool)
		builder := tableBuilder{
			Table: &Table{Table: table}, scope: source.Scope, deletedKeys: deletedKeys, memberKeys: memberKeys, ownedKeys: ownedKeys,
			uniqueValues: make(map[workload.Cell][]string),
		}
		if source.IsPartial {
			builder.keys = make(map[string]bool)
		}
		remaining := histories[table]
		err := source.ScanBaseRows(table, func(row []string) {
			key := table.GetKey(row)
			builder.addRow(key, row, remaining[key])
			delete(remaining, key)
		})
		if err != nil {
			return nil, err
		}
		for _, key := range slices.Sorted(maps.Keys(remaining)) {
			builder.addRow(key, nil, remaining[key])
		}
		delete(histories, table)
		builder.addUniqueConflicts()
		for index, conflict := range builder.Conflicts {
			builder.Conflicts[index].IsInScope = memberKeys[table.Name][conflict.Key]
		}
		expectation.Tables = append(expectation.Tables, builder.Table)
	}
	return expectation, nil
}

type tableBuilder struct {
	*Table
	// deletedKeys holds the hidden rows of this table and of those before it, which include its parents.
	deletedKeys  map[string]map[string]bool
	uniqueValues map[workload.Cell][]string
	// memberKeys holds the rows of the same tables that are in scope, which can be nil.
	memberKeys map[string]map[string]bool
	// ownedKeys holds those of memberKeys whose last parents lead to a patient of the scope.
	ownedKeys map[string]map[string]bool
	scope     *workload.Scope
}

func (b *tableBuilder) addRow(key string, base []string, history []event) {
	if b.keys != nil {
		b.keys[key] = true
	}
	merged := mergeRow(b.Table.Table, key, base, history)
	b.Conflicts = append(b.Conflicts, merged.conflicts...)
	isMember := b.addMembership(key, base, merged, history)
	if merged.values == nil {
		b.deletedKeys[b.Name][key] = true
		return
	}
	hash := hashRow(merged.values)
	b.RowHashes = append(b.RowHashes, hash)
	if isMember {
		b.ScopeRowHashes = append(b.ScopeRowHashes, hash)
	}
	editablePosition := -1
	for position, column := range b.Columns {
		value := merged.values[position]
		switch {
		case b.deletedKeys[column.References][value]:
			b.Conflicts = append(b.Conflicts, Conflict{Kind: "foreign_key", Key: key})
		case column.AtLeast != "" && value < merged.values[b.GetPosition(column.AtLeast)]:
			b.Conflicts = append(b.Conflicts, Conflict{Kind: "check", Key: key})
		case column.Kind == workload.KindUnique:
			cell := workload.Cell{Position: position, Value: value}
			b.uniqueValues[cell] = append(b.uniqueValues[cell], key)
		case column.Kind == workload.KindText && !slices.Contains(merged.laptopPositions, position):
			editablePosition = position
		}
	}
	if base != nil && editablePosition >= 0 && (len(merged.laptopPositions) > 0 || hash%editableRowInterval == 0) {
		b.EditableRows = append(b.EditableRows, EditableRow{slices.Clone(merged.values), editablePosition, len(merged.laptopPositions) > 0, isMember})
	}
}

func (b *tableBuilder) addUniqueConflicts() {
	for _, keys := range b.uniqueValues {
		if len(keys) > 1 {
			for _, key := range keys {
				b.Conflicts = append(b.Conflicts, Conflict{Kind: "unique", Key: key})
			}
		}
	}
}

func hashRow(values []string) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for _, value := range values {
		_, _ = digest.WriteString(value)
		_, _ = digest.WriteString("\x00")
	}
	return digest.Sum64()
}
