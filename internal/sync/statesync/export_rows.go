package statesync

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// rowFrame is the stored rows of one frame, each with its large values and the rest of its history inline.
type rowFrame struct {
	rows       kv.Run
	skipCounts []int // of each row; see snapshot.RowEncoder.AddAfter
	// superseded has the entries of kv.KindSuperseded, by index into rows.
	superseded      map[int][]byte
	supersededBytes int
	blocks          []rowFrameBlock
	isHistory       bool // as in snapshot.RowBlock
	scannedBytes    int
	encoder         snapshot.RowEncoder
}

type rowFrameBlock struct {
	table    commit.TableID
	rowCount int
}

// rowFramePool keeps the buffers of frames, whose growth would cost a sixth of an export's processor time.
var rowFramePool = sync.Pool{New: func() any { return new(rowFrame) }}

func (e *Exporter) readRowFrame(position exportPosition) (frameEncoder, exportPosition, error) {
	frame := rowFramePool.Get().(*rowFrame)
	frame.rows.Reset()
	frame.skipCounts = frame.skipCounts[:0]
	frame.rows.Data = slices.Grow(frame.rows.Data, e.maxFrameBytes)
	frame.blocks, frame.isHistory, frame.scannedBytes = nil, false, 0
	frame.superseded, frame.supersededBytes = map[int][]byte{}, 0
	encode := func() ([]byte, error) {
		encoded, err := e.encodeRowFrame(frame)
		if err == nil {
			rowFramePool.Put(frame)
		}
		return encoded, err
	}
	for ; position.tableIndex < len(e.tables); position.tableIndex++ {
		if isFull, err := e.readRows(frame, &position); isFull || err != nil {
			return encode, position, err
		}
		position.key, position.archiveKey = nil, nil
	}
	if len(e.loggedRanges) == 0 || e.manifest.Deferral != snapshot.DeferNothing {
		return encode, exportPosition{section: sectionEnd}, nil
	}
	return encode, exportPosition{section: sectionLog}, nil
}

// selectChangedRows returns nil, for a scan, if the changed rows are unknown or dense enough to omit their keys.
func (e *Exporter) selectChangedRows() kv.Layer {
	selection := e.view.SelectChangedRows(e.view.Store.GetLifetime(), e.base)
	if rowCount, _ := selection.Measure(); e.omitsKeys && int64(rowCount)*store.ScannedRowsPerLookup > e.view.GetTotalCounts().Rows {
		return nil
	}
	return selection
}

// readRows adds to frame the changed rows of a table from position on. If the frame is full, it advances position.
func (e *Exporter) readRows(frame *rowFrame, position *exportPosition) (isFull bool, err error) {
	table, source := e.tables[position.tableIndex].ID, e.view.GetState()
	selection, endKey := e.selectRowsFrom(snapshot.RowPosition{Table: table, Key: position.key})
	rows := source.NewSelectedCursor(kv.GetRowSpace(table), selection)
	defer kv.CloseCursor(rows, &err)
	superseded := source.NewCursor(kv.GetSupersededSpace(table))
	defer kv.CloseCursor(superseded, &err)
	var row merge.Record
	skipCount, omitsKeys := 0, e.omitsKeys && selection == nil // only a scan counts the rows that it skips
	for valid := rows.Seek(position.key); valid && (endKey == nil || bytes.Compare(rows.GetKey(), endKey) < 0); valid = rows.Next() {
		key, stored := rows.GetKey(), rows.GetValue()
		if isFull = frame.scannedBytes >= maxScannedFrameBytes; isFull {
			break
		}
		frame.scannedBytes += len(key) + len(stored)
		if _, stored = merge.SplitForwarding(stored); len(stored) == 0 || e.isRowOmitted != nil && e.isRowOmitted(table, key) {
			continue
		}
		// This scan is the serial part of an export, so a first copy skips the decoding.
		base := e.getRowBase(table, key)
		if e.hasBase || e.findPart(snapshot.RowPosition{Table: table, Key: key}) != nil || !e.readsHistory {
			if err := derive.DecodeRow(&row, &source, table, key, stored, derive.SelectNoValues); err != nil {
				return false, err
			} else if !row.HasVersionOutside(base) {
				if skipCount++; len(e.parts) > 0 && !hasCoveredVersion(&row, e.rowBase) {
					skipCount += snapshot.MaxSkipCount // the receiver may have the row only in a part
				}
				continue
			}
		}
		if !omitsKeys || skipCount > snapshot.MaxSkipCount || !hasCoveredVersion(&row, e.rowBase) {
			skipCount = snapshot.FullKey
		}
		if !e.readsHistory {
			stored = stored[:len(stored)-row.History.GetSize()]
		}
		var supersededRow []byte
		if e.readsHistory && len(e.view.GetGaps()) > 0 {
			supersededRow = superseded.Lookup(key)
		}
		if isFull, err = e.addRow(frame, position, key, stored, len(supersededRow), base); isFull || err != nil {
			break
		}
		if supersededRow != nil {
			frame.superseded[len(frame.rows.Entries)-1] = bytes.Clone(supersededRow)
		}
		frame.skipCounts, skipCount = append(frame.skipCounts, skipCount), 0
	}
	if isFull {
		position.key = bytes.Clone(rows.GetKey())
	} else if endKey != nil {
		position.key, isFull = endKey, true // a new block restarts the skip counts
	}
	return isFull, err
}

// addRow adds a changed row to frame, unless that is full. An empty frame can become a history frame of the row instead.
func (e *Exporter) addRow(frame *rowFrame, position *exportPosition, key, stored []byte, supersededBytes int, base causal.Coverer) (isFull bool, err error) {
	table, rowCount := e.tables[position.tableIndex].ID, len(frame.rows.Entries)
	var archived, nextKey []byte
	if e.readsHistory && merge.HasArchiveEncoding(stored) {
		if archived, nextKey, err = e.readArchive(table, key, position.archiveKey); err != nil || nextKey != nil && rowCount > 0 {
			return true, err
		}
	}
	if nextKey != nil {
		frame.isHistory, position.archiveKey, stored = true, nextKey, historyPlaceholderRow
	} else if merge.HasLargeValuesEncoding(stored) {
		isNeeded := func(version *merge.Version) bool { return !base.Covers(version.Dot) }
		if stored, err = derive.InlineLargeValues(new(e.view.GetState()), table, key, stored, isNeeded); err != nil {
			return false, err
		}
	}
	// The history ends a row's encoding, so the archived records can follow it.
	stored = append(slices.Clip(stored), archived...)
	supersededBytes += frame.supersededBytes
	if rowCount == snapshot.MaxBlockRowCount || rowCount > 0 && len(frame.rows.Data)+len(key)+len(stored)+supersededBytes > e.maxFrameBytes {
		return true, nil
	}
	frame.supersededBytes = supersededBytes
	if len(frame.blocks) == 0 || frame.blocks[len(frame.blocks)-1].table != table {
		frame.blocks = append(frame.blocks, rowFrameBlock{table: table})
	}
	frame.rows.Add(key, stored)
	frame.blocks[len(frame.blocks)-1].rowCount++
	return frame.isHistory, nil
}

func (e *Exporter) encodeRowFrame(f *rowFrame) ([]byte, error) {
	isDeferred := func(dot causal.Dot) bool { return e.loggedRanges[dot.Epoch].Contains(dot) }
	var frame snapshot.Frame
	var row, superseded merge.Record
	var delta merge.RowDelta
	entries := f.rows.Entries
	f.encoder.Reserve(len(f.rows.Data))
	for _, block := range f.blocks {
		if !f.isHistory {
			f.encoder.RankedColumns = e.listRankedColumns(snapshot.RowPosition{Table: block.table, Key: f.rows.GetKey(entries[0])})
		}
		for index, stored := range entries[:block.rowCount] {
			index += len(f.rows.Entries) - len(entries)
			base := e.getRowBase(block.table, f.rows.GetKey(stored))
			if err := errors.Join(row.Decode(f.rows.GetValue(stored)), delta.Extract(&row, base)); err != nil {
				return nil, kv.MarkCorrupt(err)
			}
			if e.readsHistory && e.manifest.Deferral == snapshot.DeferRowHistory {
				if err := superseded.Decode(f.superseded[index]); err != nil {
					return nil, kv.MarkCorrupt(err)
				}
				delta.DeferHistory(base, isDeferred, &superseded)
			}
			if f.isHistory {
				delta.Versions, f.skipCounts = append(delta.Versions[:0], row.Versions...), append(f.skipCounts, snapshot.FullKey)
			}
			// Rows can decode to far more than their stored bytes, and then take several blocks.
			for key := f.rows.GetKey(stored); !f.encoder.AddAfter(f.skipCounts[index], key, &delta); {
				frame.Blocks = append(frame.Blocks, f.encoder.Finish(block.table))
				f.encoder.RankedColumns = e.listRankedColumns(snapshot.RowPosition{Table: block.table, Key: key})
			}
		}
		frame.Blocks, entries = append(frame.Blocks, f.encoder.Finish(block.table)), entries[block.rowCount:]
	}
	if f.isHistory {
		frame.Blocks[0].IsHistory = true
	}
	return frame.Encode(), nil
}
