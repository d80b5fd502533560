package derive

import (
	"bytes"
	"fmt"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// FoldTaskOperationCount is large enough to amortize a task's iterator, and small enough to balance workers.
const FoldTaskOperationCount = 4096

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

func isSameRow(left, right extsort.Keyed[operationLocation], getKey func(operationLocation) []byte) bool {
	return left.Prefix == right.Prefix && bytes.Equal(getKey(left.Item), getKey(right.Item))
}

func (s operationSorter) getBytes(location *extsort.Keyed[operationLocation]) []byte {
	return s[location.Item.commitIndex].Body[location.Item.offset:][:location.Item.length]
}

// sortOperations returns the operations of the commits, which are in causal order, by ascending table. It reuses list.
func (s operationSorter) sortOperations(pool concurrent.Pool, list *operationList) ([]tableOperations, error) {
	list.reset(CountOperations(s))
	for commitIndex, source := range s {
		for offset := 0; offset < len(source.Body); {
			table, key, length := commit.MeasureOperation(source.Body[offset:])
			list.addOperation(table, key, operationLocation{commitIndex: uint32(commitIndex), offset: uint32(offset), length: uint32(length)})
			offset += length
		}
	}
	return list.sortByRow(pool, s.getKey)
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
	sorter := operationSorter(commits)
	tables, err := sorter.sortOperations(pool, new(operationList))
	if err != nil {
		return nil, err
	}
	for _, sorted := range tables {
		table, err := findTable(catalog, sorted.table, commits[sorted.locations[0].Item.commitIndex].Dot)
		if err != nil {
			return nil, err
		}
		for _, part := range splitOperations(sorted.locations, sorter.getKey) {
			tasks = append(tasks, FoldTask{table, func(updater *RowUpdater) error { return sorter.fold(updater, part) }, len(sorted.locations), len(part)})
		}
	}
	return tasks, nil
}

// splitOperations divides the sorted operations of one table among tasks, between rows.
func splitOperations(locations []extsort.Keyed[operationLocation], getKey func(operationLocation) []byte) (parts [][]extsort.Keyed[operationLocation]) {
	for len(locations) > 0 {
		count := min(len(locations), FoldTaskOperationCount)
		for count < len(locations) && isSameRow(locations[count-1], locations[count], getKey) {
			count++
		}
		parts, locations = append(parts, locations[:count]), locations[count:]
	}
	return parts
}

// fold applies the operations at sorted locations.
func (s operationSorter) fold(updater *RowUpdater, locations []extsort.Keyed[operationLocation]) error {
	updater.located = updater.located[:0]
	for _, location := range locations {
		updater.located = append(updater.located, s.getOperation(location.Item))
	}
	return foldOperations(updater, updater.located)
}

func getOperationKey(encoded []byte) []byte {
	_, key, _ := commit.MeasureOperation(encoded)
	return key
}

// foldOperations applies sorted operations, with one read and one write per row.
func foldOperations(updater *RowUpdater, operations []stampedOperation) error {
	pending := operations
	applyToRow := func(row *merge.Record) error {
		var localClock causal.Clock
		for {
			kv.PrefetchAhead(operations, len(operations)-len(pending), func(operation *stampedOperation) []byte { return operation.encoded })
			reader := wire.NewReader(pending[0].encoded)
			if err := updater.operation.Read(&reader); err != nil {
				return fmt.Errorf("%w: commit %s: %w", ErrInvalidCommit, pending[0].stamp.Dot, err)
			}
			if updater.base.BeforeJoin != nil && !updater.Table.IsLocal {
				if err := updater.recoverSuperseded(row); err != nil {
					return err
				}
			}
			if updater.base.IsScoped && !updater.Table.IsLocal {
				ApplyInScope(row, &updater.operation, pending[0].stamp)
			} else if !updater.Table.IsLocal {
				row.Apply(&updater.operation, pending[0].stamp)
			} else if err := updater.replaceLocalRow(row, pending[0], &localClock); err != nil {
				return err
			}
			applied := pending[0].stamp.Dot
			if updater.observer != nil {
				updater.observer.ObserveOperation(applied, &updater.operation)
			}
			if pending = pending[1:]; len(pending) == 0 || !bytes.Equal(getOperationKey(pending[0].encoded), updater.operation.Key) {
				if updater.Table.IsLocal && len(row.Versions) == 0 {
					updater.addDeletionMarker(localClock)
				}
				return nil
			} else if pending[0].stamp.Dot == applied && !updater.Table.IsLocal { // all writes to node-local tables have one dot
				return fmt.Errorf("%w: commit %s has two operations on one row", ErrInvalidCommit, applied)
			}
		}
	}
	getKey, unprefetchedCount := func(index int) []byte { return getOperationKey(pending[index].encoded) }, len(pending)
	for updater.unfolded = pending; len(pending) > 0; updater.unfolded = pending {
		if len(pending) <= unprefetchedCount {
			unprefetchedCount = len(pending) - updater.base.PrefetchLookups(kv.GetRowSpace(updater.Table.ID), len(pending), getKey)
		}
		if err := updater.EditRow(getOperationKey(pending[0].encoded), applyToRow); err != nil {
			return err
		}
	}
	return nil
}
