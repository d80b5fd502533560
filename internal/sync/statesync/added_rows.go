package statesync

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/sync/snapshot"
)

// This file joins a snapshot whose sender omitted rows that reached this node by another way.

// AddedRow is a whole record as of the snapshot's view.
type AddedRow struct {
	snapshot.RowPosition
	Delta *merge.RowDelta
}

// ApplySnapshotWithRows joins the chunks that readChunks yields, together with rows, which are in ascending order. The snapshot was exported
// with snapshot.Request.OmitsCommits, and its own row wins over one with the same key.
func (r *Replica) ApplySnapshotWithRows(ctx context.Context, readChunks func(visit func([]byte) error) error, rows iter.Seq2[AddedRow, error]) error {
	readNext, stop := iter.Pull2(rows)
	defer stop()
	merger := &rowMerger{replica: r, readNext: readNext}
	err := errors.Join(r.Store.ReadRandom(merger.id[:]), merger.advance())
	if err == nil {
		err = readChunks(merger.addChunk)
	}
	for err == nil && merger.hasNext {
		err = merger.takeNext()
	}
	if err == nil {
		err = merger.stageRows(true)
	}
	if err != nil {
		return errors.Join(err, r.DiscardSnapshot(merger.id))
	}
	_, err = r.ApplySnapshot(ctx, merger.id)
	return err
}

// rowMerger stages a new snapshot with the rows of both sources.
type rowMerger struct {
	replica  *Replica
	readNext func() (AddedRow, error, bool)
	next     AddedRow
	hasNext  bool
	// partialFrame has the chunks of the received frame so far.
	partialFrame []byte

	id         snapshot.ID
	chunkCount uint64
	encoder    snapshot.RowEncoder
	table      commit.TableID // of the rows in encoder, or zero if it has none
}

func (m *rowMerger) advance() (err error) {
	m.next, err, m.hasNext = m.readNext()
	return err
}

func (m *rowMerger) takeNext() error {
	return errors.Join(m.addRow(m.next.RowPosition, m.next.Delta), m.advance())
}

func (m *rowMerger) addChunk(encoded []byte) error {
	chunk, err := snapshot.DecodeChunk(encoded)
	if m.partialFrame = append(m.partialFrame, chunk.Payload...); err != nil || !chunk.EndsFrame {
		return markInvalidSnapshot(err)
	}
	encodedFrame := m.partialFrame
	if m.partialFrame = nil; m.chunkCount == 0 {
		return m.stageFrame(encodedFrame, false) // the manifest
	}
	frame, err := snapshot.DecodeFrame(encodedFrame)
	for _, block := range frame.Blocks {
		if err == nil {
			err = block.Decode(func(key []byte, delta *merge.RowDelta) error {
				return m.mergeRow(snapshot.RowPosition{Table: block.Table, Key: key}, delta)
			})
		}
	}
	return err
}

func (m *rowMerger) mergeRow(position snapshot.RowPosition, delta *merge.RowDelta) (err error) {
	for err == nil && m.hasNext && snapshot.TableOrder(nil).CompareRows(m.next.RowPosition, position) < 0 {
		err = m.takeNext()
	}
	if err == nil && m.hasNext && m.next.Table == position.Table && bytes.Equal(m.next.Key, position.Key) {
		err = m.advance()
	}
	if err != nil {
		return err
	}
	return m.addRow(position, delta)
}

func (m *rowMerger) addRow(position snapshot.RowPosition, delta *merge.RowDelta) error {
	for m.table != 0 && m.table != position.Table || !m.encoder.Add(position.Key, delta) {
		if err := m.stageRows(false); err != nil {
			return err
		}
	}
	m.table = position.Table
	return nil
}

func (m *rowMerger) stageRows(isLast bool) error {
	var frame snapshot.Frame
	if m.table != 0 {
		frame.Blocks, m.table = append(frame.Blocks, m.encoder.Finish(m.table)), 0
	}
	return m.stageFrame(frame.Encode(), isLast)
}

func (m *rowMerger) stageFrame(frame []byte, isLast bool) error {
	for _, chunk := range snapshot.SplitFrame(m.id, m.chunkCount, frame, isLast) {
		if _, err := m.replica.StageSnapshotChunk(chunk.Encode()); err != nil {
			return err
		}
		m.chunkCount++
	}
	return nil
}
