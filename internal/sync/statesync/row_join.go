package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// rowJoin runs the rows of a transfer through a derive.SteppedFold, about one step per frame.
type rowJoin struct {
	*derive.SteppedFold
	replica   *Replica
	ingestion *store.Ingestion
	gap       *commitlog.Gap
	localSet  causal.Coverer
	rowCount  int64
	order     snapshot.TableOrder
	parents   parentIndex
}

// rowInterval is the rows of one table after lower through upper. Each part has at most one block in it.
type rowInterval struct {
	lower, upper snapshot.RowPosition
	sources      []rowSource // oldest first
}

// rowSource is a block, with the commit sets under which its rows in an interval are joined.
type rowSource struct {
	*sharedBlock
	localSet, remoteSet causal.Coverer
}

// sharedBlock is a block that can span several intervals, which then decode it once.
type sharedBlock struct {
	*snapshot.RowBlock
	history    historyFrames // of the first row
	decode     func(visit func(key []byte, delta *merge.RowDelta) error) error
	decodeRows func() ([]decodedRow, error)
}

type decodedRow struct {
	key    []byte
	delta  *merge.RowDelta
	source *rowSource
}

func (r *rowJoin) newSharedBlock(part *stagedPart, block *snapshot.RowBlock) *sharedBlock {
	columns, isParent := r.parents.listRankedColumns(r.ingestion.GetBase(), part, block.Table), slices.Contains(r.order, block.Table)
	decode := func(visit func([]byte, *merge.RowDelta) error) error {
		var newKeys []commit.UUID
		err := decodeBlock(r.ingestion.GetBase(), part.sharedSet, block, columns, func(key []byte, delta *merge.RowDelta) error {
			if isParent && !(&merge.Record{Versions: delta.Versions}).HasVersionOf(nil, r.localSet.Covers) {
				if uuid, _, isUUID := commit.ReadKeyUUID(key); isUUID {
					newKeys = append(newKeys, uuid)
				}
			}
			return visit(key, delta)
		})
		r.parents.addKeys(receivedKeys{part.index, block.Table, newKeys})
		return err
	}
	return &sharedBlock{block, part.history, decode, sync.OnceValues(func() (rows []decodedRow, _ error) {
		err := decode(func(key []byte, delta *merge.RowDelta) error {
			rows = append(rows, decodedRow{key: key, delta: delta.Clone()})
			return nil
		})
		return rows, err
	})}
}

// addParts cuts the rows at the end of every block of every part, and starts a task for each interval.
func (r *rowJoin) addParts(parts stagedParts) error {
	var tasks []derive.FoldTask
	var lastFinishedTable commit.TableID
	r.order = parts[0].manifest.ParentTables
	for lower := (snapshot.RowPosition{}); ; {
		interval, endsFrame, err := r.readInterval(parts, lower)
		if err != nil {
			return err
		} else if interval == nil {
			return parts.checkLastRows()
		}
		if r.isOrderBoundary(lower.Table, interval.upper.Table) && len(tasks) > 0 {
			if err, tasks = r.StartStep(derive.NewFoldStep(tasks)), nil; err != nil {
				return err
			}
		}
		if lower.Table != interval.upper.Table && parts.hasParentAfter(interval.upper.Table, lastFinishedTable) {
			if err, lastFinishedTable = r.Wait(), lower.Table; err != nil {
				return err
			}
		}
		table := r.ingestion.GetCatalog().Tables[interval.upper.Table]
		if lower = interval.upper; table == nil {
			return fmt.Errorf("%w: table %016x is unknown", snapshot.ErrInvalid, uint64(interval.upper.Table))
		}
		tasks = append(tasks, derive.FoldTask{Table: table, Run: func(updater *derive.RowUpdater) error { return r.joinInterval(updater, interval) }})
		if endsFrame {
			if err := r.StartStep(derive.NewFoldStep(tasks)); err != nil {
				return err
			}
			tasks = nil
		}
	}
}

// isOrderBoundary reports whether a step must end between two consecutive tables, because its table files would not
// be sorted, or would overlap those of a parent table.
func (r *rowJoin) isOrderBoundary(previous, next commit.TableID) bool {
	return previous != next && slices.ContainsFunc(r.order, func(parent commit.TableID) bool {
		return min(previous, next) <= parent && parent <= max(previous, next)
	})
}

// hasParentAfter reports whether a part ranks the values of child among the keys of a table that follows table.
func (parts stagedParts) hasParentAfter(child, table commit.TableID) bool {
	return slices.ContainsFunc(parts, func(part *stagedPart) bool {
		return slices.ContainsFunc(part.manifest.References, func(reference snapshot.Reference) bool {
			return reference.Child == child && part.manifest.ParentTables.CompareTables(reference.Parent, table) > 0
		})
	})
}

// readInterval returns the interval after lower, or nil after the last.
func (r *rowJoin) readInterval(parts stagedParts, lower snapshot.RowPosition) (interval *rowInterval, endsFrame bool, _ error) {
	for _, part := range parts {
		block, err := part.peekBlock()
		if err != nil {
			return nil, false, err
		} else if block == nil {
			continue
		}
		if part.block == nil {
			first := snapshot.RowPosition{Table: block.Table, Key: block.FirstKey}
			if r.order.CompareRows(first, lower) <= 0 || r.order.CompareRows(first, block.GetLastRow()) > 0 {
				return nil, false, fmt.Errorf("%w: the rows of table %016x are out of order", snapshot.ErrInvalid, uint64(block.Table))
			}
			part.block, r.rowCount = r.newSharedBlock(part, new(*block)), r.rowCount+int64(block.RowCount)
		}
		if interval == nil || r.order.CompareRows(block.GetLastRow(), interval.upper) < 0 {
			interval = &rowInterval{lower: lower, upper: block.GetLastRow()}
		}
	}
	localSet := r.localSet
	for _, part := range parts {
		if part.block == nil {
			continue
		}
		if part.block.Table == interval.upper.Table && bytes.Compare(part.block.FirstKey, interval.upper.Key) <= 0 {
			interval.sources = append(interval.sources, rowSource{part.block, localSet, part.remoteSet})
		}
		// The part covers the interval even where it has no row: its commits did not change those.
		if localSet = part.joinedSet; r.order.CompareRows(part.block.GetLastRow(), interval.upper) == 0 {
			part.finishBlock()
			endsFrame = endsFrame || len(part.frame.Blocks) == 0
		}
	}
	return interval, endsFrame, nil
}

func (i *rowInterval) containsKey(key []byte) bool {
	return (i.lower.Table != i.upper.Table || bytes.Compare(i.lower.Key, key) < 0) && bytes.Compare(key, i.upper.Key) <= 0
}

// visitRows calls visit for each row in key order, with its deltas from the oldest part on.
func (i *rowInterval) visitRows(visit func(deltas []decodedRow) error) error {
	if only := &i.sources[0]; len(i.sources) == 1 && i.containsKey(only.FirstKey) {
		deltas := make([]decodedRow, 1)
		return only.decode(func(key []byte, delta *merge.RowDelta) error {
			deltas[0] = decodedRow{key, delta, only}
			return visit(deltas)
		})
	}
	var rows []decodedRow
	for index := range i.sources {
		decoded, err := i.sources[index].decodeRows()
		if err != nil {
			return err
		}
		for _, row := range decoded {
			if row.source = &i.sources[index]; i.containsKey(row.key) {
				rows = append(rows, row)
			}
		}
	}
	slices.SortStableFunc(rows, func(left, right decodedRow) int { return bytes.Compare(left.key, right.key) })
	for count := 1; len(rows) > 0; rows, count = rows[count:], 1 {
		for count < len(rows) && bytes.Equal(rows[0].key, rows[count].key) {
			count++
		}
		if err := visit(rows[:count]); err != nil {
			return err
		}
	}
	return nil
}

var supersededRunPool = sync.Pool{New: func() any { return new(kv.Run) }}

func (r *rowJoin) joinInterval(updater *derive.RowUpdater, interval *rowInterval) error {
	gap, editor := r.gap, newSupersededEditor(r.ingestion.GetBase(), updater)
	changes := supersededRunPool.Get().(*kv.Run)
	editor.changes = *changes
	defer func() {
		*changes = editor.changes
		changes.Reset()
		supersededRunPool.Put(changes)
	}()
	err := interval.visitRows(func(deltas []decodedRow) error {
		joinDeltas := func(row, superseded *merge.Record) (err error) {
			for index := 0; index < len(deltas) && err == nil; index++ {
				joined := deltas[index]
				if err := r.joinHistoryFrames(updater, joined); err != nil {
					return err
				}
				if superseded == nil {
					err = row.Join(joined.delta, joined.source.localSet, joined.source.remoteSet)
				} else {
					err = row.JoinDeferred(joined.delta, joined.source.localSet, joined.source.remoteSet, superseded, gap.Contains)
				}
			}
			return err
		}
		if gap != nil && gap.LacksRowHistory && len(gap.Ranges) > 0 {
			return editor.editRow(deltas[0].key, joinDeltas)
		}
		return updater.EditRow(deltas[0].key, func(row *merge.Record) error { return joinDeltas(row, nil) })
	})
	if kv.CloseCursor(editor.stored, &err); err == nil {
		writes := kv.Layer{}
		writes.AddRun(kv.GetSupersededSpace(interval.upper.Table), &editor.changes)
		err = r.ingestion.SpillWrites(writes)
	}
	if errors.Is(err, snapshot.ErrInvalidBlock) || errors.Is(err, merge.ErrInvalidDelta) ||
		errors.Is(err, merge.ErrMalformedKey) && !errors.Is(err, kv.ErrCorrupt) {
		return markInvalidSnapshot(err)
	}
	return err
}
