package scopesync

import (
	"bytes"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// recordSelector returns what the receiver gets of the record that table stores at key, or nil.
type recordSelector func(table commit.TableID, key, stored []byte) (*merge.Record, error)

func newMemberSelector(membership *scoping.Membership) recordSelector {
	selector := membership.NewSelector()
	return func(table commit.TableID, key, stored []byte) (*merge.Record, error) {
		selection, err := selector.SelectRecord(table, key, stored)
		return selection.Record, err
	}
}

// recordSource reads the records of a scope in one view.
type recordSource struct {
	view *store.View
	// membership is nil on a scoped node.
	membership *scoping.Membership
	// newSelector returns the selector for one goroutine.
	newSelector func() recordSelector
	// known is the part of the base that the receiver's graph has after the install.
	known *causal.CommitSet
}

// addNodeName adds the node of dot to names, unless the receiver's graph has it. A branch's commit has none.
func (s recordSource) addNodeName(names nodeNames, dot causal.Dot) {
	named, isAdded := names[dot.Epoch]
	if !isAdded && !s.known.Covers(dot) {
		named.node = s.view.GetNodeName(dot)
	}
	if named.node != "" && dot.Sequence > named.last {
		names[dot.Epoch] = namedEpoch{named.node, dot.Sequence}
	}
}

// getMaxFrameRowBytes returns the size of its rows at which a frame ends.
func getMaxFrameRowBytes(source *store.Store) int {
	return min(source.GetOptions().StepBytes/8, snapshot.MaxBlockBytes)
}

// encodeFrame returns the frame of the first described.keyCount of keys, which are of one table.
func (s recordSource) encodeFrame(keys keyRange) (payload []byte, described partFrame, err error) {
	changes, state := keys.changes, s.view.GetState()
	table := changes[0].Table
	frame := recordFrame{table: table, verdicts: map[string][]merge.Verdict{}, names: nodeNames{}}
	described = partFrame{table: table, firstKey: strings.Clone(changes[0].Key)}
	rows := state.NewLookupCursor(kv.GetRowSpace(table), len(changes), state.Counts[table].Rows)
	defer kv.CloseCursor(rows, &err)
	var encoder snapshot.RowEncoder
	var unaltered merge.Record
	selectRecord, maxRowBytes := s.newSelector(), getMaxFrameRowBytes(s.view.Store)
	for ; described.keyCount < len(changes) && described.rowBytes <= maxRowBytes; described.keyCount++ {
		change := &changes[described.keyCount]
		key, stored, record := []byte(change.Key), change.Stored, &unaltered
		if stored == nil {
			stored = rows.Lookup(key)
		}
		if change.IsUnaltered {
			err = derive.DecodeRow(record, &state, table, key, stored, derive.SelectAllValues)
		} else {
			record, err = selectRecord(table, key, stored)
		}
		if described.rowBytes += len(key); err != nil {
			return nil, described, err
		} else if record == nil || len(record.Versions) == 0 { // the cursor reports a failed read when it is closed
			frame.evictedKeys = append(frame.evictedKeys, change.Key)
			continue
		}
		described.isUnaltered = append(described.isUnaltered, change.IsUnaltered)
		for index := range record.Versions {
			version := &record.Versions[index]
			if described.rowBytes += len(version.Value); index == 0 || version.Dot != record.Versions[index-1].Dot {
				s.addNodeName(frame.names, version.Dot)
			}
			if !version.Origin.IsZero() {
				s.addNodeName(frame.names, version.Origin)
			}
		}
		for _, verdict := range record.Verdicts {
			verdict.ConstraintValue = bytes.Clone(verdict.ConstraintValue)
			frame.verdicts[change.Key] = append(frame.verdicts[change.Key], verdict)
		}
		for !encoder.Add(key, &merge.RowDelta{Versions: record.Versions}) {
			frame.blocks = append(frame.blocks, encoder.Finish(table))
		}
	}
	if len(frame.evictedKeys) < described.keyCount {
		frame.blocks = append(frame.blocks, encoder.Finish(table))
	}
	frame.keptHashes = bytes.Join(keys.slice(0, described.keyCount).keptHashes, nil)
	return frame.encode(), described, nil
}
