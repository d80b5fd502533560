package statesync

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/snapshot"
)

// rowFrame is the stored rows of one frame, each with its whole history inline.
type rowFrame struct {
	rows       kv.Run
	skipCounts []int // of each row; see snapshot.RowEncoder.AddAfter
	// superseded has the entries of kv.KindSuperseded, by index into rows.
	superseded   map[int][]byte
	blocks       []rowFrameBlock
	scannedBytes int
	encoder      snapshot.RowEncoder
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
	frame.blocks, frame.scannedBytes, frame.superseded = nil, 0, map[int][]byte{}
	encode := func() ([]byte, error) {
		encoded, err := e.encodeRowFrame(frame)
		if err == nil {
			rowFramePool.Put(frame)
		}
		return encoded, err
	}
	for ; position.tableIndex < len(e.tables); position.tableIndex++ {
		var isFull bool
		var err error
		if position.key, isFull, err = e.readRows(frame, e.tables[position.tableIndex].ID, position.key); isFull || err != nil {
			return encode, position, err
		}
	}
	if len(e.loggedRanges) == 0 || e.manifest.Deferral != snapshot.DeferNothing {
		return encode, exportPosition{section: sectionEnd}, nil
	}
	return encode, exportPosition{section: sectionLog}, nil
}

// readRows adds to frame the changed rows of a table from firstKey on, until the frame is full.
func (e *Exporter) readRows(frame *rowFrame, table commit.TableID, firstKey []byte) (nextKey []byte, isFull bool, err error) {
	rows := e.view.GetState().NewCursor(kv.GetRowSpace(table))
	defer kv.CloseCursor(rows, &err)
	superseded := e.view.GetState().NewCursor(kv.GetSupersededSpace(table))
	defer kv.CloseCursor(superseded, &err)
	var row merge.Row
	skipCount := 0
	for valid := rows.Seek(firstKey); valid; valid = rows.Next() {
		key, stored := rows.GetKey(), rows.GetValue()
		if frame.scannedBytes >= maxScannedFrameBytes {
			return bytes.Clone(key), true, nil
		}
		frame.scannedBytes += len(key) + len(stored)
		// This scan is the serial part of an export, so a first copy skips the decoding.
		if base := e.getRowBase(table, key); len(base) > 0 || !e.readsHistory {
			if err := row.Decode(stored); err != nil {
				return nil, false, kv.MarkCorrupt(err)
			} else if !row.HasVersionOutside(base) {
				if skipCount++; len(e.parts) > 0 && !hasCoveredVersion(&row, e.base) {
					skipCount += snapshot.MaxSkipCount // the receiver may have the row only in a part
				}
				continue
			}
		}
		if !e.omitsKeys || skipCount > snapshot.MaxSkipCount || !hasCoveredVersion(&row, e.base) {
			skipCount = snapshot.FullKey
		}
		if !e.readsHistory {
			stored = stored[:len(stored)-row.History.GetSize()]
		} else if merge.HasArchiveEncoding(stored) {
			// The history ends a row's encoding, so the archived records can follow it.
			if stored, err = derive.AppendArchive(slices.Clip(stored), e.view.GetState(), table, key); err != nil {
				return nil, false, err
			}
		}
		if rowCount := len(frame.rows.Entries); rowCount == snapshot.MaxBlockRowCount ||
			rowCount > 0 && len(frame.rows.Data)+len(key)+len(stored) > e.maxFrameBytes {
			return bytes.Clone(key), true, nil
		}
		if len(frame.blocks) == 0 || frame.blocks[len(frame.blocks)-1].table != table {
			frame.blocks = append(frame.blocks, rowFrameBlock{table: table})
		}
		if e.readsHistory && len(e.view.GetGaps()) > 0 {
			frame.superseded[len(frame.rows.Entries)] = bytes.Clone(superseded.Lookup(key))
		}
		frame.rows.Add(key, stored)
		frame.skipCounts, skipCount = append(frame.skipCounts, skipCount), 0
		frame.blocks[len(frame.blocks)-1].rowCount++
	}
	return nil, false, nil
}

func (e *Exporter) encodeRowFrame(f *rowFrame) ([]byte, error) {
	isDeferred := func(dot causal.Dot) bool { return e.loggedRanges[dot.Epoch].Contains(dot) }
	var frame snapshot.Frame
	var row, superseded merge.Row
	var delta merge.RowDelta
	entries := f.rows.Entries
	f.encoder.Reserve(len(f.rows.Data))
	for _, block := range f.blocks {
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
			f.encoder.AddAfter(f.skipCounts[index], f.rows.GetKey(stored), &delta)
		}
		frame.Blocks, entries = append(frame.Blocks, f.encoder.Finish(block.table)), entries[block.rowCount:]
	}
	return frame.Encode(), nil
}
