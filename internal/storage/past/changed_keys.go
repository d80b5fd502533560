package past

import (
	"cmp"
	"context"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// The bounds of the operations that are read for a list of changed keys. Beyond them, the tables are scanned.
const minListedWeight, maxListedWeight = 1 << 10, 1 << 18

// getMaxListedWeight returns the number of operations, or of lookups, that take about as long as a scan of the table.
func getMaxListedWeight(view *store.View, table commit.TableID) int {
	counts := view.GetTableCounts(table)
	return min(minListedWeight+int(counts.Rows+counts.Tombstones)/4, maxListedWeight)
}

// listChangedKeys returns the sorted keys whose entry in an index of view the writes after state first and through last can have changed,
// or nil if those have more than maxWeight operations.
func listChangedKeys(ctx context.Context, view *store.View, table *schema.Table, index *schema.Index, first, last uint64, maxWeight int) (*kv.Run, error) {
	var keys kv.Run
	if first >= last {
		return &keys, nil
	}
	log, checkReads := view.NewArrivalReader(), view.Store.GetGraph().WatchReads()
	earlier, earlierErr := log.SelectCommits(first)
	later, err := log.SelectCommits(last)
	if err = cmp.Or(earlierErr, err); err != nil || later.CountMissing(earlier) > int64(maxWeight) {
		return nil, err
	}
	ordinals := &ordinalIndex{window: &window{first: first, last: last, commits: earlier}, present: view.SelectCommits()}
	unrelated := listUnrelatedColumns(table, index)
	var operation commit.Operation
	isRelated := func(encoded []byte) bool {
		return encoded == nil || operation.Read(new(wire.NewReader(encoded))) != nil ||
			slices.ContainsFunc(operation.Writes, func(write commit.Write) bool { return !slices.Contains(unrelated, write.Column) }) ||
			slices.ContainsFunc(operation.Supersedes, func(superseded commit.Reference) bool { return !slices.Contains(unrelated, superseded.Column) })
	}
	isComplete, err := scanChangedKeys(ctx, view, later.ListMissing(earlier), ordinals, maxWeight, func(_ uint64, changed commit.TableID, key, encoded []byte) {
		if changed == table.ID && isRelated(encoded) {
			keys.Add(key, kv.EmptyValue)
		}
	})
	if err = cmp.Or(err, checkReads()); !isComplete || err != nil {
		return nil, err
	}
	return kv.CombineRuns(&keys), nil
}

// scanChangedKeys visits, with repetitions, each primary key whose row the writes of a window can have changed. ranges has their commits.
// The visits are incomplete if those have more than maxWeight operations. operation is the encoding of the one on key, or nil.
func scanChangedKeys(
	ctx context.Context, view *store.View, ranges []causal.Range, ordinals *ordinalIndex, maxWeight int,
	visit func(ordinal uint64, table commit.TableID, key, operation []byte),
) (isComplete bool, _ error) {
	visitIndirect := func(ordinal uint64, table commit.TableID, key []byte) { visit(ordinal, table, key, nil) }
	if !canListKeys(view, ranges, maxWeight) {
		return false, nil
	} else if isComplete, err := view.NewArrivalReader().ScanIndirectKeys(ordinals.first+1, ordinals.last, visitIndirect); !isComplete || err != nil {
		return false, err
	}
	return true, view.ScanOperations(ctx, ranges, func(dot causal.Dot, table commit.TableID, key, operation []byte) {
		visit(ordinals.getOrdinal(dot), table, key, operation)
	})
}

// canListKeys is also false if the log lacks a commit of ranges, which a scan does not need.
func canListKeys(view *store.View, ranges []causal.Range, maxWeight int) bool {
	extent, err := view.MeasureRanges(ranges)
	return err == nil && extent.Weight <= maxWeight
}

// scanKeys visits the history of each of the sorted keys, or of each key of the table if that is nil, that is within an ascending range.
// The arguments of visit are valid during the call.
func (r *tableReader) scanKeys(ctx context.Context, keys *kv.Run, within kv.KeyRange, visit func(key []byte, history *keyHistory) error) (err error) {
	rows := &keyCursor{former: keys, skipsStored: true}
	if keys == nil {
		rows = r.newRowCursor()
	}
	rows.setRange(within)
	for stepCount := 0; err == nil && rows.moveToNext(); stepCount++ {
		history := &r.history
		if stepCount%cancellationCheckInterval == 0 && ctx.Err() != nil {
			err = ctx.Err()
		} else if keys == nil {
			err = r.loadCurrentKey(history, rows)
		} else {
			history, err = r.lookUpRepeatedKey(rows.getKey())
		}
		if err == nil {
			err = visit(rows.getKey(), history)
		}
	}
	return cmp.Or(rows.Close(), err)
}

// maxLongHistoryCount bounds tableReader.longHistories.
const maxLongHistoryCount = 64

// lookUpRepeatedKey is lookUpKey for a key that many writes of the window can have changed. It reads an archived history only once.
func (r *tableReader) lookUpRepeatedKey(key []byte) (*keyHistory, error) {
	if history := r.longHistories[string(key)]; history != nil {
		return history, nil
	}
	err := r.lookUpKey(&r.history, key)
	if err != nil || r.last-r.first < 2 || !r.history.records[len(r.history.records)-1].present.History.HasArchive {
		return &r.history, err
	} else if len(r.longHistories)%maxLongHistoryCount == 0 {
		r.longHistories = map[string]*keyHistory{}
	}
	r.longHistories[string(key)], r.history = new(r.history), keyHistory{}
	return r.longHistories[string(key)], nil
}
