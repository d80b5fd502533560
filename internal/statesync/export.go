package statesync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/commitlog"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/snapshot"
	"meshdb/internal/store"
)

const (
	// maxFrameEncoderCount is the number of encoders that one scan can feed.
	maxFrameEncoderCount = 6
	// maxScannedFrameBytes ends a frame in a long run of unchanged rows, so that the peer sees progress.
	maxScannedFrameBytes = 64 << 20
	logFrameBytes        = snapshot.MaxChunkBytes / 2
)

// frameEncoderSlots bounds the frames that all exporters together are reading or encoding. Each takes about 30 MB.
var frameEncoderSlots = semaphore.NewWeighted(int64(min(runtime.GOMAXPROCS(0), maxFrameEncoderCount)))

// NeedsStateSync reports whether a peer that holds the commits in peer needs a snapshot: it is empty, or
// it lacks a commit that this node has pruned.
func (r *Replica) NeedsStateSync(peer causal.Coverage) bool {
	return slices.ContainsFunc(r.GetGraph().ListRecords(), func(record causal.EpochRecord) bool {
		return len(peer) == 0 || peer[record.Epoch] < record.Pruned
	})
}

// Exporter yields what a peer lacks of one view, as opaque chunks numbered from zero. It holds the
// view until it is closed, and is not safe for concurrent use.
type Exporter struct {
	id             snapshot.ID
	view           *store.View
	tables         []*schema.Table
	base, coverage causal.Coverage
	manifest       *snapshot.Manifest
	loggedRanges   commitlog.RangeSet
	maxFrameBytes  int // of stored rows

	// starts has an element for each frame up to the current one, whose chunks are in chunks.
	starts    []frameStart
	chunks    []snapshot.Chunk
	nextIndex uint64 // of the chunk after them
	pending   []pendingFrame
	next      exportPosition // of the frame after the pending ones
}

// exportPosition is where a frame starts. A frame is a function of the view, the base and its position.
type exportPosition struct {
	section     exportSection
	tableIndex  int
	key         []byte
	logPosition uint64
}

type exportSection int

const (
	sectionManifest exportSection = iota
	sectionRows
	sectionLog
	sectionEnd
)

type frameStart struct {
	position   exportPosition
	firstIndex uint64
}

// pendingFrame is a frame that was read from the view, and that a goroutine is encoding.
type pendingFrame struct {
	position exportPosition
	isLast   bool
	result   chan encodedFrame
}

type encodedFrame struct {
	encoded []byte
	err     error
}

// frameEncoder does not read the view, so it can outlive the exporter.
type frameEncoder func() ([]byte, error)

// NewSnapshotExporter returns an exporter of the latest view, for any store that holds at least the
// commits in peer. A nil peer exports everything.
func (r *Replica) NewSnapshotExporter(peer causal.Coverage) (snapshot.Exporter, error) {
	view := r.AcquireView()
	e := &Exporter{view: view, tables: derive.ListTables(view.GetCatalog()), base: maps.Clone(peer)}
	e.maxFrameBytes = min(r.GetOptions().StepBytes/8, snapshot.MaxBlockBytes)
	if err := errors.Join(r.ReadRandom(e.id[:]), e.buildManifest()); err != nil {
		view.Release()
		return nil, fmt.Errorf("starting a snapshot: %w", err)
	}
	return e, nil
}

func (e *Exporter) buildManifest() error {
	source := e.view.GetState()
	records, recordsErr := store.LoadEpochRecords(source)
	schemaRecords, schemaErr := store.LoadSchemaRecords(source)
	graph := causal.NewGraph()
	graph.Update(maps.Values(records))
	vector := graph.GetVector()
	e.coverage, e.loggedRanges = graph.Expand(vector), commitlog.RangeSet{}
	e.manifest = &snapshot.Manifest{Clock: e.view.GetClock(), Heads: e.view.GetHeads()}
	for _, epochID := range slices.Sorted(maps.Keys(records)) {
		epoch := snapshot.Epoch{EpochRecord: records[epochID], Base: min(e.base[epochID], records[epochID].Last)}
		if _, isTip := slices.BinarySearchFunc(vector, epoch.GetTip(), causal.Dot.Compare); isTip || epoch.Base < epoch.Last {
			e.manifest.Epochs = append(e.manifest.Epochs, epoch)
		}
		if logged := epoch.GetLoggedRange(); logged.First <= logged.Last {
			e.loggedRanges[epochID] = logged
		}
	}
	for _, record := range schemaRecords {
		if !e.base.Covers(record.Dot) {
			e.manifest.Schema = append(e.manifest.Schema, snapshot.SchemaRecord{
				Dot: record.Dot, Clock: record.Clock, Changes: schema.EncodeChanges(record.Changes),
			})
		}
	}
	settingsErr := source.ScanPrefix(kv.SettingSpace, nil, func(key, stored []byte) error {
		if version := store.DecodeSetting(stored); !e.base.Covers(version.Dot) {
			setting := commit.Setting{Key: string(key), Value: bytes.Clone(version.Value)}
			e.manifest.Settings = append(e.manifest.Settings, snapshot.Setting{Dot: version.Dot, Clock: version.Clock, Setting: setting})
		}
		return nil
	})
	return errors.Join(recordsErr, schemaErr, settingsErr)
}

// GetID returns the ID in every chunk.
func (e *Exporter) GetID() snapshot.ID { return e.id }

// GetCoverage returns the commits that the receiver holds after the join, at least. The caller must not
// modify it.
func (e *Exporter) GetCoverage() causal.Coverage { return e.coverage }

// Close releases the view. Closing again does nothing.
func (e *Exporter) Close() {
	if e.view != nil {
		e.view.Release()
		e.view, e.chunks, e.pending = nil, nil, nil
	}
}

// ReadChunk returns a chunk, and encodes the following ones in parallel. Reading an index again, as a
// resumed transfer does, returns the same bytes.
func (e *Exporter) ReadChunk(ctx context.Context, index uint64) (chunk []byte, isLast bool, err error) {
	if index < e.nextIndex-uint64(len(e.chunks)) {
		e.rewind(index)
	}
	for index >= e.nextIndex {
		if err := e.advanceFrame(ctx); err != nil {
			return nil, false, fmt.Errorf("reading chunk %d of snapshot %s: %w", index, e.id, err)
		}
	}
	selected := &e.chunks[index-e.chunks[0].Index]
	return selected.Encode(), selected.IsLast, nil
}

// rewind makes the frame that holds an earlier chunk the next one.
func (e *Exporter) rewind(index uint64) {
	frameIndex := len(e.starts) - 1
	for e.starts[frameIndex].firstIndex > index {
		frameIndex--
	}
	e.next, e.nextIndex = e.starts[frameIndex].position, e.starts[frameIndex].firstIndex
	e.starts, e.chunks, e.pending = e.starts[:frameIndex], nil, nil
}

// advanceFrame makes the next frame the current one.
func (e *Exporter) advanceFrame(ctx context.Context) error {
	for e.next.section != sectionEnd && len(e.pending) < e.getPendingFrameLimit() {
		if err := e.startFrame(ctx); err != nil {
			return err
		}
	}
	if len(e.pending) == 0 {
		return fmt.Errorf("it has only %d chunks", e.nextIndex)
	}
	first := e.pending[0]
	result := <-first.result
	if result.err != nil {
		e.pending, e.next = nil, first.position
		return result.err
	}
	e.pending, e.starts = e.pending[1:], append(e.starts, frameStart{first.position, e.nextIndex})
	e.chunks = snapshot.SplitFrame(e.id, e.nextIndex, result.encoded, first.isLast)
	e.nextIndex += uint64(len(e.chunks))
	return nil
}

// startFrame waits for a free encoder, reads the next frame, and starts to encode it.
func (e *Exporter) startFrame(ctx context.Context) error {
	if err := frameEncoderSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	encode, next, err := e.readFrame(e.next)
	if err != nil {
		frameEncoderSlots.Release(1)
		return err
	}
	started := pendingFrame{e.next, next.section == sectionEnd, make(chan encodedFrame, 1)}
	e.pending, e.next = append(e.pending, started), next
	go func() {
		encoded, err := encode()
		frameEncoderSlots.Release(1)
		started.result <- encodedFrame{encoded, err}
	}()
	return nil
}

func (e *Exporter) getPendingFrameLimit() int {
	if e.next.section == sectionLog {
		// Stored segments need no encoding, and one can hold a commit of any size.
		return 1
	}
	// Frames are sent in order, so the encoders must be able to run ahead of a slow one.
	return 2 * min(e.view.Store.GetOptions().WorkerCount, maxFrameEncoderCount)
}

func (e *Exporter) readFrame(position exportPosition) (frameEncoder, exportPosition, error) {
	switch position.section {
	case sectionManifest:
		return func() ([]byte, error) { return e.manifest.Encode(), nil }, exportPosition{section: sectionRows}, nil
	case sectionRows:
		return e.readRowFrame(position)
	default:
		return e.readLogFrame(position)
	}
}

// rowFrame is the stored rows of one frame, each with its whole history inline.
type rowFrame struct {
	rows         kv.Run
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
	frame.rows.Data = slices.Grow(frame.rows.Data, e.maxFrameBytes)
	frame.blocks, frame.scannedBytes = nil, 0
	encode := func() ([]byte, error) {
		encoded, err := frame.encode(e.base)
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
	if len(e.loggedRanges) == 0 {
		return encode, exportPosition{section: sectionEnd}, nil
	}
	return encode, exportPosition{section: sectionLog}, nil
}

// readRows adds to frame the changed rows of a table from firstKey on, until the frame is full.
func (e *Exporter) readRows(frame *rowFrame, table commit.TableID, firstKey []byte) (nextKey []byte, isFull bool, err error) {
	rows := e.view.GetState().NewCursor(kv.GetRowSpace(table))
	defer kv.CloseCursor(rows, &err)
	var row merge.Row
	for valid := rows.Seek(firstKey); valid; valid = rows.Next() {
		key, stored := rows.GetKey(), rows.GetValue()
		if frame.scannedBytes >= maxScannedFrameBytes {
			return bytes.Clone(key), true, nil
		}
		frame.scannedBytes += len(key) + len(stored)
		// This scan is the serial part of an export, so a first copy skips the decoding.
		if len(e.base) > 0 {
			if err := row.Decode(stored); err != nil {
				return nil, false, kv.MarkCorrupt(err)
			} else if !row.HasVersionOutside(e.base) {
				continue
			}
		}
		if merge.HasArchiveEncoding(stored) {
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
		frame.rows.Add(key, stored)
		frame.blocks[len(frame.blocks)-1].rowCount++
	}
	return nil, false, nil
}

func (f *rowFrame) encode(base causal.Coverage) ([]byte, error) {
	var frame snapshot.Frame
	var row merge.Row
	var delta merge.RowDelta
	entries := f.rows.Entries
	f.encoder.Reserve(len(f.rows.Data))
	for _, block := range f.blocks {
		for _, stored := range entries[:block.rowCount] {
			if err := errors.Join(row.Decode(f.rows.GetValue(stored)), delta.Extract(&row, base)); err != nil {
				return nil, kv.MarkCorrupt(err)
			}
			f.encoder.Add(f.rows.GetKey(stored), &delta)
		}
		frame.Blocks, entries = append(frame.Blocks, f.encoder.Finish(block.table)), entries[block.rowCount:]
	}
	return frame.Encode(), nil
}

// readLogFrame reads the view's log itself: ReadSegments would refuse the commits that were pruned since.
func (e *Exporter) readLogFrame(position exportPosition) (frameEncoder, exportPosition, error) {
	var frame snapshot.Frame
	byteCount, next := 0, exportPosition{section: sectionEnd}
	addSegment := func(segment *commit.Segment) error {
		frame.Segments, byteCount = append(frame.Segments, *segment), byteCount+len(segment.Headers)+len(segment.Bodies)
		return nil
	}
	err := e.view.CombineSegments(e.loggedRanges, addSegment, func(combiner *commitlog.SegmentCombiner) error {
		err := commitlog.ScanEntries(e.view.GetState().State, position.logPosition, func(logPosition uint64, stored *commitlog.Entry) error {
			if byteCount > min(logFrameBytes, e.maxFrameBytes) {
				next = exportPosition{section: sectionLog, logPosition: logPosition}
				return errFrameIsFull
			}
			return combiner.AddEntry(stored, false)
		})
		if errors.Is(err, errFrameIsFull) {
			return nil
		}
		return err
	})
	return func() ([]byte, error) { return frame.Encode(), nil }, next, err
}

var errFrameIsFull = errors.New("the frame is full")
