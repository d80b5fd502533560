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

// recordSelector returns what the receiver gets of the record that table stores at key, or nil.
type recordSelector func(table commit.TableID, key, stored []byte) (*merge.Record, error)

func newMemberSelector(membership *scoping.Membership) recordSelector {
	selector := membership.NewSelector()
	return func(table commit.TableID, key, stored []byte) (*merge.Record, error) {
		selection, err := selector.SelectRecord(table, key, stored)
		return selection.Record, err
	}
}

// Write writes the download to target, one frame of about 4 MiB of rows at a time. Each call writes the same bytes.
func (d *Download) Write(ctx context.Context, target io.Writer) error {
	writer, selectRecord := frameWriter{target: target}, d.newSelector()
	if err := writer.writeFrame(d.header.encode()); err != nil {
		return err
	}
	for keys := d.keys; len(keys) > 0; {
		frame, keyCount, err := d.encodeRecordFrame(selectRecord, keys)
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = writer.writeFrame(frame)
		}
		if keys = keys[keyCount:]; err != nil {
			return err
		}
	}
	return writer.writeFrame(nil)
}

// encodeRecordFrame returns the frame of the first keyCount of keys.
func (d *Download) encodeRecordFrame(selectRecord recordSelector, keys []derive.RowID) (_ []byte, keyCount int, err error) {
	defer concurrent.AcquireCore()()
	table, state := keys[0].Table, d.view.GetState()
	frame := recordFrame{table: table, verdicts: map[string][]merge.Verdict{}, names: nodeNames{}}
	rows := state.NewLookupCursor(kv.GetRowSpace(table), len(keys), state.Counts[table].Rows)
	defer kv.CloseCursor(rows, &err)
	var encoder snapshot.RowEncoder
	maxBytes := min(d.view.Store.GetOptions().StepBytes/8, snapshot.MaxBlockBytes)
	for byteCount := 0; keyCount < min(len(keys), snapshot.MaxBlockRowCount) && keys[keyCount].Table == table && byteCount <= maxBytes; keyCount++ {
		key := []byte(keys[keyCount].Key)
		record, err := selectRecord(table, key, rows.Lookup(key))
		if byteCount += len(key); err != nil {
			return nil, 0, err
		} else if record == nil {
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
	return frame.encode(), keyCount, nil
}
