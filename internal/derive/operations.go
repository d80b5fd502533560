package derive

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/wire"
)

// FoldTaskOperationCount is large enough to amortize a task's iterator, and small enough to balance workers.
const FoldTaskOperationCount = 4096

// locateTaskCommitCount is the number of commits whose operations one task lists.
const locateTaskCommitCount = 8192

// operationLocation is an operation within a list of commits.
type operationLocation struct{ commitIndex, offset, length uint32 }

// operationSorter orders the operations of commits by row, and causally within a row.
type operationSorter []*commit.Commit

// stampedOperation is what a fold needs of one operation.
type stampedOperation struct {
	stamp   merge.Stamp
	encoded []byte
}

func (s operationSorter) getOperation(location operationLocation) stampedOperation {
	source := s[location.commitIndex]
	return stampedOperation{merge.GetStamp(&source.Header), source.Body[location.offset:][:location.length]}
}

func (s operationSorter) getKey(location operationLocation) []byte {
	return getOperationKey(s[location.commitIndex].Body[location.offset:])
}

func (s operationSorter) isSameRow(left, right kv.Keyed[operationLocation]) bool {
	return left.Prefix == right.Prefix && bytes.Equal(s.getKey(left.Item), s.getKey(right.Item))
}

// locate lists the operations of the commits from first to end, by table.
func (s operationSorter) locate(first, end int) map[commit.TableID]*[]kv.Keyed[operationLocation] {
	locationsByTable := map[commit.TableID]*[]kv.Keyed[operationLocation]{}
	for commitIndex := first; commitIndex < end; commitIndex++ {
		body := s[commitIndex].Body
		for reader := wire.NewReader(body); len(reader.Remaining()) > 0; {
			offset := len(body) - len(reader.Remaining())
			tableID, key, _ := commit.ReadEnvelope(&reader)
			locations := locationsByTable[tableID]
			if locations == nil {
				locations = new([]kv.Keyed[operationLocation])
				locationsByTable[tableID] = locations
			}
			length := len(body) - len(reader.Remaining()) - offset
			*locations = append(*locations, kv.Keyed[operationLocation]{Prefix: kv.GetSortPrefix(key), Item: operationLocation{uint32(commitIndex), uint32(offset), uint32(length)}})
		}
	}
	return locationsByTable
}

// tableOperations is the operations on one table, in the order of operationSorter.
type tableOperations struct {
	table     commit.TableID
	locations []kv.Keyed[operationLocation]
}

// sortOperations returns the operations of commits, which are in causal order, by ascending table.
func sortOperations(pool concurrent.Pool, commits []*commit.Commit) ([]tableOperations, error) {
	sorter := operationSorter(commits)
	located := make([]map[commit.TableID]*[]kv.Keyed[operationLocation], (len(commits)+locateTaskCommitCount-1)/locateTaskCommitCount)
	err := pool.Run(len(located), func(index int) error {
		located[index] = sorter.locate(index*locateTaskCommitCount, min((index+1)*locateTaskCommitCount, len(commits)))
		return nil
	})
	if err != nil {
		return nil, err
	}
	partsByTable := map[commit.TableID][][]kv.Keyed[operationLocation]{}
	for _, part := range located {
		for tableID, locations := range part {
			partsByTable[tableID] = append(partsByTable[tableID], *locations)
		}
	}
	tableIDs := slices.Sorted(maps.Keys(partsByTable))
	sorted := make([]tableOperations, len(tableIDs))
	return sorted, pool.Run(len(tableIDs), func(index int) error {
		sorted[index] = tableOperations{tableIDs[index], slices.Concat(partsByTable[tableIDs[index]]...)}
		kv.SortByKey(sorted[index].locations, sorter.getKey)
		return nil
	})
}

// findTable returns the table that the commit writer writes to.
func findTable(catalog *schema.Catalog, tableID commit.TableID, writer causal.Dot) (*schema.Table, error) {
	if table := catalog.Tables[tableID]; table != nil {
		return table, nil
	}
	return nil, fmt.Errorf("%w: commit %s writes to unknown table %016x", ErrInvalidCommit, writer, uint64(tableID))
}

// PlanOperations returns the tasks that apply commits, which are in causal order.
func PlanOperations(pool concurrent.Pool, catalog *schema.Catalog, commits []*commit.Commit) (tasks []FoldTask, err error) {
	tables, err := sortOperations(pool, commits)
	if err != nil {
		return nil, err
	}
	sorter := operationSorter(commits)
	for _, sorted := range tables {
		table, err := findTable(catalog, sorted.table, commits[sorted.locations[0].Item.commitIndex].Dot)
		if err != nil {
			return nil, err
		}
		for locations := sorted.locations; len(locations) > 0; {
			count := min(len(locations), FoldTaskOperationCount)
			for count < len(locations) && sorter.isSameRow(locations[count-1], locations[count]) {
				count++
			}
			part := locations[:count]
			tasks = append(tasks, FoldTask{table, func(updater *RowUpdater) error { return sorter.fold(updater, part) }, len(sorted.locations)})
			locations = locations[count:]
		}
	}
	return tasks, nil
}

// fold applies the operations at sorted locations.
func (s operationSorter) fold(updater *RowUpdater, locations []kv.Keyed[operationLocation]) error {
	updater.located = updater.located[:0]
	for _, location := range locations {
		updater.located = append(updater.located, s.getOperation(location.Item))
	}
	return foldOperations(updater, updater.located)
}

// packOperations moves the bytes of operations to a contiguous buffer. They lie at random addresses, and in this
// short loop the processor overlaps the cache misses that the fold would take one by one.
func (f *RowUpdater) packOperations(operations []stampedOperation) {
	byteCount := 0
	for index := range operations {
		byteCount += len(operations[index].encoded)
	}
	buffer := slices.Grow(f.gathered[:0], byteCount)
	for index := range operations {
		start := len(buffer)
		buffer = append(buffer, operations[index].encoded...)
		operations[index].encoded = buffer[start:]
	}
	f.gathered = buffer
}

func getOperationKey(encoded []byte) []byte {
	reader := wire.NewReader(encoded)
	_, key, _ := commit.ReadEnvelope(&reader)
	return key
}

// foldOperations applies sorted operations, with one read and one write per row.
func foldOperations(updater *RowUpdater, pending []stampedOperation) error {
	updater.packOperations(pending)
	applyToRow := func(row *merge.Row) error {
		for {
			reader := wire.NewReader(pending[0].encoded)
			if err := updater.operation.Read(&reader); err != nil {
				return fmt.Errorf("%w: commit %s: %w", ErrInvalidCommit, pending[0].stamp.Dot, err)
			}
			row.Apply(&updater.operation, pending[0].stamp)
			applied := pending[0].stamp.Dot
			if pending = pending[1:]; len(pending) == 0 || !bytes.Equal(getOperationKey(pending[0].encoded), updater.operation.Key) {
				return nil
			} else if pending[0].stamp.Dot == applied {
				return fmt.Errorf("%w: commit %s has two operations on one row", ErrInvalidCommit, applied)
			}
		}
	}
	for len(pending) > 0 {
		if err := updater.EditRow(getOperationKey(pending[0].encoded), applyToRow); err != nil {
			return err
		}
	}
	return nil
}
