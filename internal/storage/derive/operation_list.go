package derive

import (
	"cmp"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/extsort"
)

// operationLocation is an operation within a list of commits, or within the records of a step.
type operationLocation struct{ tableIndex, commitIndex, offset, length uint32 }

// tableOperations is the operations on one table, ordered by row.
type tableOperations struct {
	table     commit.TableID
	count     int
	locations []extsort.Keyed[operationLocation]
}

// operationList sorts operations by row, and keeps the order in which those of one row were added.
type operationList struct {
	added, sorted []extsort.Keyed[operationLocation]
	tables        []tableOperations
	tableIndexes  map[commit.TableID]uint32
	lastIndex     uint32
}

// reset empties the list, and makes room for operationCount operations.
func (l *operationList) reset(operationCount int) {
	l.added, l.tables, l.tableIndexes = slices.Grow(l.added[:0], operationCount), l.tables[:0], map[commit.TableID]uint32{}
}

func (l *operationList) addOperation(table commit.TableID, key []byte, location operationLocation) {
	if len(l.tables) == 0 || l.tables[l.lastIndex].table != table {
		var isKnown bool
		if l.lastIndex, isKnown = l.tableIndexes[table]; !isKnown {
			l.lastIndex, l.tables = uint32(len(l.tables)), append(l.tables, tableOperations{table: table})
			l.tableIndexes[table] = l.lastIndex
		}
	}
	l.tables[l.lastIndex].count++
	location.tableIndex = l.lastIndex
	l.added = append(l.added, extsort.Keyed[operationLocation]{Prefix: extsort.GetSortPrefix(key), Item: location})
}

// sortByRow returns the operations by ascending table. The result is valid until reset, which must precede any other call.
func (l *operationList) sortByRow(pool concurrent.Pool, getKey func(operationLocation) []byte) ([]tableOperations, error) {
	l.sorted = slices.Grow(l.sorted[:0], len(l.added))[:len(l.added)]
	starts := make([]int, len(l.tables)+1)
	for index := range l.tables {
		l.tables[index].locations, starts[index+1] = l.sorted[starts[index]:][:0], starts[index]+l.tables[index].count
	}
	for _, location := range l.added {
		table := &l.tables[location.Item.tableIndex]
		table.locations = append(table.locations, location)
	}
	err := pool.Run(len(l.tables), func(index int) error {
		extsort.SortByKeyUsing(l.tables[index].locations, l.added[starts[index]:starts[index+1]], getKey)
		return nil
	})
	slices.SortFunc(l.tables, func(left, right tableOperations) int { return cmp.Compare(left.table, right.table) })
	return l.tables, err
}
