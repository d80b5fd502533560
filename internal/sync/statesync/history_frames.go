package statesync

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// A row whose history exceeds a frame is preceded by history frames. The receiver skips them until it reaches the row,
// and then reads them again, one at a time, into the row's archive.

// historyPlaceholderRow is the encoded row that holds the records of a history frame. A row of a block needs a value.
var historyPlaceholderRow = slices.Clip((&merge.Record{Versions: []merge.Version{{Column: commit.PresenceColumn + 1, Value: value.Null}}}).Append(nil))

// readArchive returns about a frame of the archived records of the row at key, from firstKey on. nextKey is nil after
// the last part.
func (e *Exporter) readArchive(table commit.TableID, key, firstKey []byte) (records, nextKey []byte, err error) {
	parts := e.view.GetState().NewPrefixCursor(kv.GetArchiveSpace(table), key)
	defer kv.CloseCursor(parts, &err)
	if !bytes.HasPrefix(firstKey, key) {
		firstKey = key
	}
	for valid := parts.Seek(firstKey); valid; valid = parts.Next() {
		if len(records) > 0 && len(records)+len(parts.GetValue()) > e.maxFrameBytes {
			return records, bytes.Clone(parts.GetKey()), nil
		}
		records = append(records, parts.GetValue()...)
	}
	return records, nil, nil
}

// historyFrames locates the history frames of one row in a staged snapshot.
type historyFrames struct {
	start stagedSnapshot // the chunks before them
	count int
}

// joinHistoryFrames archives the records that precede a row, except those that it adds to the row's delta.
func (r *rowJoin) joinHistoryFrames(updater *derive.RowUpdater, row decodedRow) (err error) {
	frames := row.source.history
	if frames.count == 0 || !bytes.Equal(row.key, row.source.FirstKey) {
		return nil
	}
	file, err := r.replica.Store.GetOptions().FileSystem.Open(r.replica.getSnapshotPath(frames.start.ID.String()))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	reader := chunkReader{io.NewSectionReader(file, frames.start.byteCount, math.MaxInt64), frames.start}
	var archived merge.History
	for range frames.count {
		frame, err := reader.decodeFrame()
		if err = errors.Join(err, r.ingestion.GetPool().Context.Err()); err != nil {
			return err
		}
		if !frame.IsHistory() || frame.Blocks[0].Table != row.source.Table || !bytes.Equal(frame.Blocks[0].FirstKey, row.key) {
			return markInvalidSnapshot(errors.New("a history frame does not precede its row"))
		}
		archived.Reset()
		err = frame.Blocks[0].Decode(func(_ []byte, part *merge.RowDelta) error {
			return row.delta.AddHistory(part.History, row.source.localSet, row.source.remoteSet, &archived)
		})
		if err != nil {
			return err
		}
		if err := updater.ArchiveRecords(row.key, archived.Append(nil)); err != nil {
			return err
		}
	}
	return nil
}
