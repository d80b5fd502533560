package store

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/wire"
)

// foldTaskOperationCount is large enough to amortize a task's iterator, and small enough to balance workers.
const foldTaskOperationCount = 4096

// operationLocation is an operation within a list of commits.
type operationLocation struct {
	keyPrefix   uint64
	commitIndex uint32
	offset      uint32
}

// operationSorter orders the operations of commits by row, and causally within a row.
type operationSorter []*commit.Commit

func (s operationSorter) newReader(location operationLocation) wire.Reader {
	return wire.NewReader(s[location.commitIndex].Body[location.offset:])
}

func (s operationSorter) getKey(location operationLocation) []byte {
	reader := s.newReader(location)
	_, key, _ := commit.ReadEnvelope(&reader)
	return key
}

func (s operationSorter) compare(left, right operationLocation) int {
	if left.keyPrefix != right.keyPrefix {
		return cmp.Compare(left.keyPrefix, right.keyPrefix)
	}
	return cmp.Or(bytes.Compare(s.getKey(left), s.getKey(right)),
		cmp.Compare(left.commitIndex, right.commitIndex), cmp.Compare(left.offset, right.offset))
}

func (s operationSorter) isSameRow(left, right operationLocation) bool {
	return left.keyPrefix == right.keyPrefix && bytes.Equal(s.getKey(left), s.getKey(right))
}

// planOperations returns the tasks that apply commits, which are in causal order.
func planOperations(pool workerPool, catalog *schema.Catalog, commits []*commit.Commit) ([]foldTask, error) {
	sorter := operationSorter(commits)
	locationsByTable := map[commit.TableID]*[]operationLocation{}
	for commitIndex, applied := range commits {
		for reader := wire.NewReader(applied.Body); len(reader.Remaining()) > 0; {
			offset := len(applied.Body) - len(reader.Remaining())
			tableID, key, _ := commit.ReadEnvelope(&reader)
			locations := locationsByTable[tableID]
			if locations == nil {
				if catalog.Tables[tableID] == nil {
					return nil, fmt.Errorf("%w: commit %s writes to unknown table %016x", ErrInvalidCommit, applied.Dot, uint64(tableID))
				}
				locations = new([]operationLocation)
				locationsByTable[tableID] = locations
			}
			*locations = append(*locations, operationLocation{getSortPrefix(key), uint32(commitIndex), uint32(offset)})
		}
	}
	tableIDs := slices.Sorted(maps.Keys(locationsByTable))
	err := pool.run(len(tableIDs), func(index int) error {
		slices.SortFunc(*locationsByTable[tableIDs[index]], sorter.compare)
		return nil
	})
	var tasks []foldTask
	for _, tableID := range tableIDs {
		for locations := *locationsByTable[tableID]; len(locations) > 0; {
			count := min(len(locations), foldTaskOperationCount)
			for count < len(locations) && sorter.isSameRow(locations[count-1], locations[count]) {
				count++
			}
			part := locations[:count]
			tasks = append(tasks, foldTask{catalog.Tables[tableID], func(folder *rowFolder) error { return sorter.fold(folder, part) }})
			locations = locations[count:]
		}
	}
	return tasks, err
}

// fold applies sorted operations, with one read and one write per row.
func (s operationSorter) fold(folder *rowFolder, locations []operationLocation) error {
	applyToRow := func(row *merge.Row) error {
		for first := locations[0]; ; {
			reader := s.newReader(locations[0])
			header := &s[locations[0].commitIndex].Header
			if err := folder.operation.Read(&reader); err != nil {
				return fmt.Errorf("%w: commit %s: %w", ErrInvalidCommit, header.Dot, err)
			}
			row.Apply(&folder.operation, merge.GetStamp(header))
			if locations = locations[1:]; len(locations) == 0 || !s.isSameRow(first, locations[0]) {
				return nil
			}
		}
	}
	for len(locations) > 0 {
		if err := folder.editRow(s.getKey(locations[0]), applyToRow); err != nil {
			return err
		}
	}
	return nil
}
