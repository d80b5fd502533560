package statesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

const (
	// maxFrameEncoderCount is the number of encoders that one scan can feed.
	maxFrameEncoderCount = 6
	// maxScannedFrameBytes ends a frame in a long run of unchanged rows, so that the peer sees progress.
	maxScannedFrameBytes = 64 << 20
	logFrameBytes        = snapshot.MaxChunkBytes / 2
)

// frameEncoderSlots bounds the frames that all exporters together are reading or encoding. Each takes about 30 MB.
var frameEncoderSlots = semaphore.NewWeighted(int64(min(concurrent.CountCores(), maxFrameEncoderCount)))

// NeedsStateSync reports whether a peer that holds the commits in peer needs a snapshot: it is empty, or
// it lacks a commit that this node has pruned or has yet to receive.
func (r *Replica) NeedsStateSync(peer causal.Set) bool {
	view, graph := r.Store.AcquireView(), r.GetGraph()
	defer view.Release()
	if graph.NewSet(peer).IsEmpty() || view.SelectExpired().CountMissing(peer) > 0 {
		return view.GetCommitCount() > 0
	}
	return slices.ContainsFunc(view.SelectCommits().ListMissing(peer), func(missing causal.Range) bool {
		record, _ := graph.GetRecord(missing.Epoch)
		return missing.First <= record.Pruned || view.GetGaps().Overlaps(missing)
	})
}

// Exporter yields what a peer lacks of one view, as opaque chunks numbered from zero. It holds the
// view until it is closed, and is not safe for concurrent use.
type Exporter struct {
	id             snapshot.ID
	view           *store.View
	tables         []*schema.Table
	base, coverage *causal.CommitSet
	rowBase        causal.Coverer // base, for the commits of the view
	hasBase        bool
	checkReads     func() error
	parts          []continuedPart // oldest first
	manifest       *snapshot.Manifest
	loggedRanges   commitlog.RangeSet
	maxFrameBytes  int // of stored rows
	// readsHistory is false if the receiver can rebuild all history from its own rows and the deferred commits.
	readsHistory   bool
	isRowOmitted   func(commit.TableID, []byte) bool
	omitsKeys      bool
	ranksParents   bool
	parentKeys     map[commit.TableID][]commit.UUID // nil until loadParentKeys
	selectRows     func() kv.Layer                  // caches selectChangedRows
	selectPartRows func() kv.Layer                  // caches selectRowsChangedSinceParts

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
	archiveKey  []byte // where the history of the row at key continues, after a history frame
	logPosition uint64
	pieceIndex  int // see readSegmentPiece
}

type exportSection int

const (
	sectionManifest exportSection = iota
	sectionRows
	sectionLog
	sectionLargeSegment // interrupts sectionLog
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
	// isPartial means that it is a piece of a frame, which the next one continues.
	isPartial bool
	result    chan encodedFrame
}

type encodedFrame struct {
	encoded []byte
	err     error
}

// frameEncoder does not read the view, so it can outlive the exporter.
type frameEncoder func() ([]byte, error)

// ExportView returns an exporter of view, of which it takes its own reference.
func ExportView(view *store.View, request snapshot.Request) (snapshot.Exporter, error) {
	return newExporter(view.Retain(), request)
}

// newExporter takes over the reference to view.
func newExporter(view *store.View, request snapshot.Request) (*Exporter, error) {
	graph := view.Store.GetGraph()
	e := &Exporter{view: view, tables: derive.ListReplicatedTables(view.GetCatalog()), base: graph.NewSet(request.Base), checkReads: graph.WatchReads()}
	e.maxFrameBytes = min(view.Store.GetOptions().StepBytes/8, snapshot.MaxBlockBytes)
	if err := errors.Join(view.Store.ReadRandom(e.id[:]), e.buildManifest()); err != nil {
		view.Release()
		return nil, fmt.Errorf("starting a snapshot: %w", err)
	}
	if e.isRowOmitted = request.IsRowOmitted; request.OmitsCommits {
		clear(e.loggedRanges)
		for index := range e.manifest.Epochs {
			if epoch := &e.manifest.Epochs[index]; epoch.Base < epoch.Last {
				epoch.Pruned, epoch.KeptCount = epoch.Last, 0
			}
		}
	}
	e.ranksParents = request.CanBackfill && !request.NeedsFullKeys
	if ranges := slices.Collect(maps.Values(e.loggedRanges)); !e.continueParts(request.Parts, ranges) {
		e.manifest.Deferral = chooseDeferral(view, ranges, request)
		if e.ranksParents {
			e.manifest.ParentTables = e.chooseParentTables()
		}
	}
	slices.SortFunc(e.tables, func(left, right *schema.Table) int { return e.manifest.ParentTables.CompareTables(left.ID, right.ID) })
	e.selectRows, e.selectPartRows = sync.OnceValue(e.selectChangedRows), sync.OnceValue(e.selectRowsChangedSinceParts)
	e.omitsKeys = e.ranksParents && e.hasBase
	e.readsHistory = e.manifest.Deferral != snapshot.DeferRowHistory || len(e.manifest.Runs) > 0 ||
		slices.ContainsFunc(e.manifest.Epochs, func(epoch snapshot.Epoch) bool { return epoch.Base < epoch.Pruned })
	e.readsHistory = e.readsHistory && !request.OmitsCommits
	return e, nil
}

func (e *Exporter) buildManifest() error {
	source := e.view.GetState()
	schemaRecords, schemaErr := store.LoadSchemaRecords(source)
	e.coverage, e.loggedRanges = e.view.SelectCommits(), commitlog.RangeSet{}
	e.rowBase, e.hasBase = e.base.IndexWithin(e.coverage), !e.base.IsEmpty()
	e.manifest = &snapshot.Manifest{Clock: e.view.GetClock(), Heads: e.view.GetHeads()}
	recordsErr := e.addEpochs()
	for _, record := range schemaRecords {
		if !e.rowBase.Covers(record.Dot) {
			e.manifest.Schema = append(e.manifest.Schema, snapshot.SchemaRecord{
				Dot: record.Dot, Clock: record.Clock, Changes: schema.EncodeChanges(record.Changes),
			})
		}
	}
	settingsErr := source.ScanPrefix(kv.SettingSpace, nil, func(key, stored []byte) error {
		if version := store.DecodeSetting(stored); !e.rowBase.Covers(version.Dot) {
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
func (e *Exporter) GetCoverage() *causal.CommitSet { return e.coverage }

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
	if result.err = cmp.Or(e.checkReads(), result.err); result.err != nil {
		e.pending, e.next = nil, first.position
		return result.err
	}
	e.pending, e.starts = e.pending[1:], append(e.starts, frameStart{first.position, e.nextIndex})
	e.chunks = snapshot.SplitFrame(e.id, e.nextIndex, result.encoded, first.isLast)
	e.chunks[len(e.chunks)-1].EndsFrame = !first.isPartial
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
	started := pendingFrame{e.next, next.section == sectionEnd, next.pieceIndex > 0, make(chan encodedFrame, 1)}
	e.pending, e.next = append(e.pending, started), next
	go func() {
		encoded, err := encode()
		frameEncoderSlots.Release(1)
		started.result <- encodedFrame{encoded, err}
	}()
	return nil
}

func (e *Exporter) getPendingFrameLimit() int {
	if e.next.section >= sectionLog {
		// Stored segments need no encoding.
		return 1
	}
	// Frames are sent in order, so the encoders must be able to run ahead of a slow one.
	return 2 * min(e.view.Store.GetOptions().WorkerCount, maxFrameEncoderCount)
}

func (e *Exporter) readFrame(position exportPosition) (frameEncoder, exportPosition, error) {
	switch position.section {
	case sectionManifest:
		return func() ([]byte, error) { return e.manifest.Encode(), nil }, exportPosition{section: sectionRows}, e.loadParentKeys()
	case sectionRows:
		return e.readRowFrame(position)
	case sectionLargeSegment:
		return e.readSegmentPiece(position)
	default:
		return e.readLogFrame(position)
	}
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
			if stored.IsSplitWithin(e.loggedRanges) {
				next = exportPosition{section: sectionLargeSegment, logPosition: logPosition}
				return errStopScan
			} else if byteCount > min(logFrameBytes, e.maxFrameBytes) {
				next = exportPosition{section: sectionLog, logPosition: logPosition}
				return errStopScan
			}
			return combiner.AddEntry(stored)
		})
		if errors.Is(err, errStopScan) {
			return nil
		}
		return err
	})
	return func() ([]byte, error) { return frame.Encode(), nil }, next, err
}

// errStopScan ends a scan of the log early.
var errStopScan = errors.New("scan stopped")
