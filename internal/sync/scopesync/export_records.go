package scopesync

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/sync/snapshot"
)

// maxFrameKeyCount lets the workers of both nodes share a table.
const maxFrameKeyCount = snapshot.MaxBlockRowCount / 2

// recordSelector returns what the receiver gets of the record that table stores at key, or nil.
type recordSelector func(table commit.TableID, key, stored []byte) (*merge.Record, error)

func newMemberSelector(membership *scoping.Membership) recordSelector {
	selector := membership.NewSelector()
	return func(table commit.TableID, key, stored []byte) (*merge.Record, error) {
		selection, err := selector.SelectRecord(table, key, stored)
		return selection.Record, err
	}
}

// Write writes the download to target. Each worker holds one frame of about 4 MiB of rows. Each call writes the same bytes.
func (d *Download) Write(ctx context.Context, target io.Writer) error {
	writer := frameWriter{target: target}
	if err := writer.writeFrame(d.header.encode()); err != nil {
		return err
	}
	bounds := []int{0} // of the parts that the workers take
	for end := 1; end <= len(d.keys); end++ {
		if start := bounds[len(bounds)-1]; end == len(d.keys) || d.keys[end].Table != d.keys[start].Table || end-start == maxFrameKeyCount {
			bounds = append(bounds, end)
		}
	}
	order := concurrent.NewSequence(len(bounds) - 1)
	err := concurrent.Pool{Context: ctx, Size: d.view.Store.GetOptions().WorkerCount}.Run(len(bounds)-1, func(index int) error {
		selectRecord, start, end := d.newSelector(), bounds[index], bounds[index+1]
		getFrame := func() (encodedFrame, error) {
			return d.shared.getFrame(d.header.base.Vector, start, func() (frame encodedFrame, err error) {
				frame.payload, frame.keyCount, err = d.encodeRecordFrame(selectRecord, start, end)
				return frame, err
			})
		}
		frame, err := getFrame()
		return order.Run(ctx, index, func() error {
			for ; err == nil; frame, err = getFrame() {
				concurrent.RunWithoutCore(func() { err = cmp.Or(writer.writeFrame(frame.payload), ctx.Err()) })
				if start += frame.keyCount; start == end || err != nil {
					break
				}
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return writer.writeFrame(nil)
}

// encodeRecordFrame returns the frame of the first keyCount of the keys from start up to end, which are of one table.
func (d *Download) encodeRecordFrame(selectRecord recordSelector, start, end int) (_ []byte, keyCount int, err error) {
	keys := d.keys[start:end]
	table, state := keys[0].Table, d.view.GetState()
	frame := recordFrame{table: table, verdicts: map[string][]merge.Verdict{}, names: nodeNames{}}
	rows := state.NewLookupCursor(kv.GetRowSpace(table), len(keys), state.Counts[table].Rows)
	defer kv.CloseCursor(rows, &err)
	var encoder snapshot.RowEncoder
	var unaltered merge.Record
	maxBytes := min(d.view.Store.GetOptions().StepBytes/8, snapshot.MaxBlockBytes)
	for byteCount := 0; keyCount < len(keys) && byteCount <= maxBytes; keyCount++ {
		key := []byte(keys[keyCount].Key)
		record := &unaltered
		if keys[keyCount].IsUnaltered {
			err = derive.DecodeRow(record, &state, table, key, rows.Lookup(key), derive.SelectAllValues)
		} else {
			record, err = selectRecord(table, key, rows.Lookup(key))
		}
		if byteCount += len(key); err != nil {
			return nil, 0, err
		} else if record == nil || len(record.Versions) == 0 { // the cursor reports a failed read when it is closed
			frame.evictedKeys = append(frame.evictedKeys, string(key))
			continue
		}
		for index := range record.Versions {
			version := &record.Versions[index]
			if byteCount += len(version.Value); index == 0 || version.Dot != record.Versions[index-1].Dot {
				d.addNodeName(frame.names, version.Dot)
			}
			if !version.Origin.IsZero() {
				d.addNodeName(frame.names, version.Origin)
			}
		}
		for _, verdict := range record.Verdicts {
			verdict.ConstraintValue = bytes.Clone(verdict.ConstraintValue)
			frame.verdicts[string(key)] = append(frame.verdicts[string(key)], verdict)
		}
		for !encoder.Add(key, &merge.RowDelta{Versions: record.Versions}) {
			frame.blocks = append(frame.blocks, encoder.Finish(table))
		}
	}
	if len(frame.evictedKeys) < keyCount {
		frame.blocks = append(frame.blocks, encoder.Finish(table))
	}
	if d.keptHashes != nil {
		frame.keptHashes = bytes.Join(d.keptHashes[start:start+keyCount], nil)
	}
	return frame.encode(), keyCount, nil
}
