package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

// A state sync and a collection need the rows that some commits changed. If those are few, the log names them, and
// kv.PrunedRowSpace does after the commits are pruned. Otherwise a scan of all rows costs little more than the change.

const (
	// ScannedRowsPerLookup is how many rows a scan reads in the time of decoding one operation and looking up its row.
	ScannedRowsPerLookup = 16
	maxListedRowCount    = 128 << 10
	// maxPrunedListCount bounds the entries of kv.PrunedRowSpace: a year of daily collections.
	maxPrunedListCount = 366
)

// rowList is keys of rows, in any order and with repetitions:
//
//	list = (table (8 bytes), key)...
type rowList struct {
	encoded []byte
	count   int
}

func (l *rowList) addRow(table commit.TableID, key []byte) {
	l.encoded, l.count = wire.AppendBytes(binary.BigEndian.AppendUint64(l.encoded, uint64(table)), key), l.count+1
}

func (l *rowList) addList(other rowList) {
	l.encoded, l.count = append(l.encoded, other.encoded...), l.count+other.count
}

// sortRows returns the rows as a selection for kv.State.NewSelectedCursor. That of a nil list is nil.
func (l *rowList) sortRows() kv.Layer {
	if l == nil {
		return nil
	}
	selection := kv.Layer{}
	for reader := wire.NewReader(l.encoded); len(reader.Remaining()) > 0; {
		target := kv.GetRowSpace(commit.TableID(reader.ReadUint64()))
		if selection[target] == nil {
			selection[target] = kv.SortedRuns{new(kv.Run)}
		}
		selection[target][0].Add(reader.ReadBytes(), kv.EmptyValue)
	}
	for _, runs := range selection {
		runs[0] = kv.CombineRuns(runs[0])
	}
	return selection
}

// encodeListedRows returns a value of kv.PrunedRowSpace.
func encodeListedRows(ranges []causal.Range, rows rowList) []byte {
	encoded := binary.AppendUvarint(nil, uint64(len(ranges)))
	for _, listed := range ranges {
		encoded = binary.AppendUvarint(causal.AppendDot(encoded, causal.Dot{Epoch: listed.Epoch, Sequence: listed.First}), listed.Last)
	}
	return rows.appendTo(encoded)
}

func (l *rowList) appendTo(buffer []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(l.count)), l.encoded...)
}

// readRowList reads the rest of reader, which rowList.appendTo wrote.
func readRowList(reader *wire.Reader) rowList {
	return rowList{count: reader.ReadCount(), encoded: reader.Remaining()}
}

func decodeListedRows(encoded []byte) (ranges []causal.Range, rows rowList, _ error) {
	reader := wire.NewReader(encoded)
	for range reader.ReadCount() {
		first := causal.ReadDot(&reader)
		ranges = append(ranges, causal.Range{Epoch: first.Epoch, First: first.Sequence, Last: reader.ReadUvarint()})
	}
	rows = readRowList(&reader)
	return ranges, rows, kv.MarkCorrupt(reader.Err())
}

func (v *View) getMaxListedRowCount() int {
	const stepBytesPerRow = 32 << 10
	return min(int(v.GetTotalCounts().Rows)/ScannedRowsPerLookup+v.Store.options.StepBytes/stepBytesPerRow, maxListedRowCount)
}

// SelectChangedRows returns a superset of the rows that the view's commits outside base changed, for kv.State.NewSelectedCursor.
func (v *View) SelectChangedRows(ctx context.Context, base causal.Set) kv.Layer {
	return v.listRowsChangedSince(ctx, v.SelectCommits(), base).sortRows()
}

// listRowsChangedSince is listChangedRows for the commits of later that base lacks.
func (v *View) listRowsChangedSince(ctx context.Context, later *causal.CommitSet, base causal.Set) *rowList {
	checkReads := v.Store.graph.WatchReads()
	if later.CountMissing(base) <= maxListedRowCount {
		if ranges := later.ListMissing(base); checkReads() == nil {
			return v.listChangedRows(ctx, ranges)
		}
	}
	return nil
}

// listChangedRows returns nil if the rows are too many or unknown. An unreadable log is no error, since a scan needs none.
func (v *View) listChangedRows(ctx context.Context, ranges []causal.Range) *rowList {
	rows, pending, maxCount := new(rowList), map[causal.Epoch]causal.Range{}, v.getMaxListedRowCount()
	if causal.CountCommits(ranges) > maxListedRowCount {
		return nil
	}
	for _, needed := range ranges {
		pending[needed.Epoch] = needed
	}
	err := v.state.ScanPrefix(kv.PrunedRowSpace, nil, func(_, stored []byte) error {
		prunedRanges, prunedRows, err := decodeListedRows(stored)
		for _, pruned := range prunedRanges {
			if needed := pending[pruned.Epoch]; pruned.Contains(causal.Dot{Epoch: needed.Epoch, Sequence: needed.First}) {
				rows.addList(prunedRows)
				prunedRows, needed.First = rowList{}, pruned.Last+1
				pending[pruned.Epoch] = needed
			}
		}
		return err
	})
	ranges = slices.DeleteFunc(slices.Collect(maps.Values(pending)), func(needed causal.Range) bool { return needed.First > needed.Last })
	if extent, measureErr := v.MeasureRanges(ranges); cmp.Or(err, measureErr) != nil || rows.count+extent.Weight > maxCount {
		return nil
	}
	if v.ScanOperations(ctx, ranges, func(_ causal.Dot, table commit.TableID, key, _ []byte) { rows.addRow(table, key) }) != nil {
		return nil
	}
	return rows
}

// ScanOperations visits the birth key and the encoding of each operation of retained commits. ranges has at most one range per epoch.
func (v *View) ScanOperations(ctx context.Context, ranges []causal.Range, visit func(dot causal.Dot, table commit.TableID, key, encoded []byte)) error {
	return v.ReadSegments(ranges, func(segment *commit.Segment) error {
		commits, err := segment.Decode()
		for index := range commits {
			for body := commits[index].Body; len(body) > 0; {
				table, key, length := commit.MeasureOperation(body)
				visit(commits[index].Dot, table, key, body[:length])
				body = body[length:]
			}
		}
		return cmp.Or(err, ctx.Err())
	})
}

// selectLightSuffixes returns the last commits of ranges, which a late peer is the likeliest to lack, within half a list.
func (v *View) selectLightSuffixes(ranges []causal.Range) (suffixes []causal.Range) {
	remainingWeight, meter := v.getMaxListedRowCount()/2, v.NewMeter()
	for _, suffix := range ranges {
		longest, longestWeight := causal.Range{}, 0
		sort.Search(int(min(suffix.Last-suffix.First+1, uint64(remainingWeight))), func(index int) bool {
			suffix.First = suffix.Last - uint64(index)
			extent, err := meter.MeasureRanges([]causal.Range{suffix})
			if err != nil || extent.Weight > remainingWeight/4 {
				return true
			}
			longest, longestWeight = suffix, extent.Weight
			return false
		})
		if longest.First > 0 {
			suffixes, remainingWeight = append(suffixes, longest), remainingWeight-longestWeight
		}
	}
	return suffixes
}

// recordPrunedRows lists the rows of the retained commits in expired, or of the last ones, and deletes the lists that are
// too old to be of use. The caller holds the collection lock.
func (s *Store) recordPrunedRows(ctx context.Context, expired []causal.Range) (isComplete bool, _ error) {
	var ranges []causal.Range
	for _, retained := range expired {
		record, _ := s.graph.GetRecord(retained.Epoch)
		if retained.First = record.Pruned + 1; retained.First <= retained.Last {
			ranges = append(ranges, retained)
		}
	}
	if causal.SortRanges(ranges); len(ranges) == 0 {
		return false, nil
	}
	view := s.AcquireView()
	defer view.Release()
	rows := view.listChangedRows(ctx, ranges)
	if isComplete = rows != nil; !isComplete {
		ranges = view.selectLightSuffixes(ranges)
		if rows = view.listChangedRows(ctx, ranges); rows == nil || len(ranges) == 0 {
			return false, nil
		}
	}
	return isComplete, s.commitDurably(func(batch *pebble.Batch) (err error) {
		lists := kv.NewPebbleCursor(s.database, kv.PrunedRowSpace)
		defer kv.CloseCursor(lists, &err)
		nextID, rowCount := uint64(0), rows.count
		for valid := lists.SeekBelow(nil); valid && err == nil; valid = lists.Previous() {
			id := binary.BigEndian.Uint64(lists.GetKey())
			_, older, decodeErr := decodeListedRows(lists.GetValue())
			nextID, rowCount = max(nextID, id+1), rowCount+older.count
			if decodeErr != nil || rowCount > view.getMaxListedRowCount() || nextID-id >= maxPrunedListCount {
				err = batch.Delete(lists.Iterator.Key(), nil)
			}
		}
		return cmp.Or(err, batch.Set(kv.PrunedRowSpace.GetKey(kv.EncodeNumbers(nextID)), encodeListedRows(ranges, *rows), nil))
	})
}
