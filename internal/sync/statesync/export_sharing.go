package statesync

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

const (
	// A peer shares an export if it holds at most one in maxRedundancyDivisor of the export's operations.
	maxRedundancyDivisor = 4
	// maxSharedAge ends the sharing of an export, whose view keeps old data on disk.
	maxSharedAge = 10 * time.Minute
)

// sharedExports lists the open exports that defer their log, which are the large ones.
type sharedExports struct {
	mutex   sync.Mutex // also guards each readerCount
	exports []*sharedExport
}

// sharedExport is an export with several readers. It keeps the chunks in a temporary file, so each is encoded once.
type sharedExport struct {
	owner       *sharedExports
	openedAt    time.Duration
	readerCount int
	// waitsForHistory is equal in the requests of all readers.
	waitsForHistory bool

	mutex    sync.Mutex
	exporter *Exporter
	path     string
	file     vfs.File // nil if it could not be created
	// offsets has the start of each chunk in file, and the end of the last.
	offsets    []int64
	isComplete bool
}

// exportReader is one peer's reference to a sharedExport.
type exportReader struct {
	*sharedExport
	isClosed bool
}

// NewSnapshotExporter returns an exporter of a recent view, for any store that holds at least the commits in
// request.Base. Without request.CanBackfill, the view is the latest.
func (r *Replica) NewSnapshotExporter(request snapshot.Request) (snapshot.Exporter, error) {
	r.exports.mutex.Lock()
	defer r.exports.mutex.Unlock()
	now, isShareable := r.Store.GetOptions().GetUptime(), request.CanBackfill && !request.NeedsFullKeys && len(request.Parts) == 0
	peer := r.GetGraph().NewSet(request.Base)
	for _, open := range r.exports.exports {
		if isShareable && now < open.openedAt+maxSharedAge && open.waitsForHistory == request.WaitsForHistory &&
			isFittingBase(open.exporter.view, open.exporter.base, peer) {
			open.readerCount++
			return &exportReader{sharedExport: open}, nil
		}
	}
	view := r.Store.AcquireView()
	if isShareable && len(r.exports.exports) > 0 {
		request.Base = reduceBase(view, peer)
	}
	exporter, err := newExporter(view, request)
	if err != nil {
		return nil, err
	} else if !isShareable || exporter.manifest.Deferral == snapshot.DeferNothing {
		return exporter, nil
	}
	opened := &sharedExport{
		owner: &r.exports, openedAt: now, readerCount: 1, exporter: exporter, path: r.Store.NewStagingPath("export"), offsets: []int64{0},
		waitsForHistory: request.WaitsForHistory,
	}
	if file, err := r.Store.GetOptions().FileSystem.Create(opened.path, vfs.WriteCategoryUnspecified); err == nil {
		opened.file = file
	}
	r.exports.exports = append(r.exports.exports, opened)
	return &exportReader{sharedExport: opened}, nil
}

// isFittingBase reports whether a peer can join an export of view for base, and receives little that it holds.
func isFittingBase(view *store.View, base, peer *causal.CommitSet) bool {
	if base.CountMissing(peer) > 0 {
		return false
	}
	coverage, omitted := view.SelectCommits(), view.SelectExpired()
	omitted.Unite(base)
	var retained, common []causal.Range
	for _, exported := range coverage.ListMissing(omitted) {
		if last := min(exported.Last, peer.GetLast(exported.Epoch)); exported.First <= last {
			common = append(common, causal.Range{Epoch: exported.Epoch, First: exported.First, Last: last})
		}
		record, _ := view.Store.GetGraph().GetRecord(exported.Epoch)
		if exported.First = max(exported.First, record.Pruned+1); exported.First <= exported.Last {
			retained = append(retained, exported)
		}
	}
	total, totalErr := view.MeasureRanges(retained)
	redundant, redundantErr := view.MeasureRanges(common)
	// The weight of expired commits that the peer holds is unknown.
	isMeasured := coverage.CountMissing(base)-coverage.CountMissing(peer) == causal.CountCommits(common) && errors.Join(totalErr, redundantErr) == nil
	return isMeasured && redundant.Weight*maxRedundancyDivisor <= total.Weight
}

// reduceBase returns a subset of peer that other returning peers are likely to hold too: it omits the end of the log,
// which has the peer's own commits and the last ones that it received.
func reduceBase(view *store.View, peer *causal.CommitSet) *causal.CommitSet {
	if peer.IsEmpty() || view.SelectExpired().CountMissing(peer) > 0 {
		return peer
	}
	base := peer.Clone()
	missing, err := view.MeasureRanges(view.SelectCommits().ListMissing(peer))
	if err != nil {
		return peer
	}
	remainingWeight := missing.Weight + missing.Weight/(2*maxRedundancyDivisor)
	// Wherever the scan ends, base is a subset of peer.
	_ = view.ScanLog(true, func(block *commitlog.Block) error {
		if remainingWeight -= block.GetWeight(); remainingWeight < 0 {
			return errStopScan
		}
		ranges, err := block.GetRanges()
		base.Truncate(ranges)
		return err
	})
	if isFittingBase(view, base, peer) {
		return base
	}
	return peer
}

func (s *sharedExport) GetID() snapshot.ID             { return s.exporter.GetID() }
func (s *sharedExport) GetCoverage() *causal.CommitSet { return s.exporter.GetCoverage() }

func (s *sharedExport) ReadChunk(ctx context.Context, index uint64) (chunk []byte, isLast bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	storedCount := uint64(len(s.offsets) - 1)
	if index < storedCount {
		chunk = make([]byte, s.offsets[index+1]-s.offsets[index])
		_, err = s.file.ReadAt(chunk, s.offsets[index])
		return chunk, s.isComplete && index == storedCount-1, err
	}
	if chunk, isLast, err = s.exporter.ReadChunk(ctx, index); err == nil && index == storedCount && s.file != nil &&
		s.exporter.view.Store.GetDisk().CheckSpace(disk.WriterCommit, len(chunk)) == nil {
		// Without room on the disk, each reader has the remaining chunks encoded again.
		if _, err := s.file.WriteAt(chunk, s.offsets[index]); err == nil {
			s.offsets, s.isComplete = append(s.offsets, s.offsets[index]+int64(len(chunk))), isLast
		}
	}
	return chunk, isLast, err
}

func (r *exportReader) Close() {
	r.owner.mutex.Lock()
	defer r.owner.mutex.Unlock()
	if r.isClosed {
		return
	}
	r.isClosed = true
	if r.readerCount--; r.readerCount > 0 {
		return
	}
	r.owner.exports = slices.DeleteFunc(r.owner.exports, func(open *sharedExport) bool { return open == r.sharedExport })
	if r.file != nil {
		// The store's next start removes a file that this leaves.
		_ = r.file.Close()
		_ = r.exporter.view.Store.GetOptions().FileSystem.Remove(r.path)
	}
	r.exporter.Close()
}
