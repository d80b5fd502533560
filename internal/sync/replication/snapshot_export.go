package replication

import (
	"context"
	"math"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/snapshot"
)

// export is an open snapshot. It outlives its link, so that a cut transfer can resume.
type export struct {
	// exporter is created by the first read, and used by one task at a time. id is set after that read.
	exporter    snapshot.Exporter
	id          snapshot.ID
	peer        *causal.CommitSet
	commitCount int64
	isBusy      bool
	lastReadAt  time.Duration

	// link and requestID name the last request that used the export.
	link       *Link
	requestID  uint64
	expiresAt  time.Duration // zero while link is open
	isReleased bool
}

// snapshotSource reads the chunks of a SnapshotRequest.
type snapshotSource struct {
	replica             Replica
	request             *SnapshotRequest
	export              *export
	nextIndex           uint64
	peerWaitsForHistory bool
}

func (r *responder) receiveSnapshotRequest(received *SnapshotRequest) error {
	return r.addResponse(received.ID, math.MaxUint64, received.Resume, &snapshotSource{
		replica: r.link.machine.replica, request: received, peerWaitsForHistory: r.link.peerWaitsForHistory,
	})
}

func (s *snapshotSource) prepare(link *Link) bool {
	// If a newer link resumed the export, this one is dead, or its peer was cloned with the staged chunks. It starts
	// a new export, because resuming the old one would take it from the other link.
	if s.export != nil && s.export.link != link {
		s.export, s.nextIndex, s.request.Staged = nil, 0, nil
	}
	if s.export == nil && !s.resumeExport(link) && !s.openExport(link) {
		return false
	}
	if s.export.isBusy {
		return false
	}
	s.export.isBusy, s.export.lastReadAt = true, link.machine.now
	return true
}

func (s *snapshotSource) resumeExport(link *Link) bool {
	for _, open := range link.machine.exports {
		index := slices.IndexFunc(s.request.Staged, func(staged snapshot.Progress) bool { return staged.ID == open.id })
		if index >= 0 && !open.isReleased && open.link.options.Member == link.options.Member {
			open.link, open.requestID, open.expiresAt = link, s.request.ID, 0
			s.export, s.nextIndex = open, s.request.Staged[index].ChunkCount
			return true
		}
	}
	return false
}

func (s *snapshotSource) openExport(link *Link) bool {
	m := link.machine
	isAbandoned := func(open *export) bool { return open.link.isClosed && !open.isBusy }
	if index := slices.IndexFunc(m.exports, isAbandoned); index >= 0 && len(m.exports) >= maxActiveExportCount {
		m.exports[index].isReleased = true
		m.closeExports()
	}
	activeCount := 0
	for _, open := range m.exports {
		if open.isBusy || !m.isDue(open.lastReadAt+ratePeriod) {
			activeCount++
		}
	}
	if activeCount >= maxActiveExportCount || len(m.exports) >= maxExportCount {
		return false
	}
	s.export = &export{peer: link.peerSet.getPeerSet(), link: link, requestID: s.request.ID, lastReadAt: m.now}
	m.exports = append(m.exports, s.export)
	return true
}

func (s *snapshotSource) readItem(ctx context.Context) (_ item, _ bool, err error) {
	open := s.export
	if open.exporter == nil {
		request := snapshot.Request{
			Base: open.peer, CanBackfill: true, WaitsForHistory: s.peerWaitsForHistory, NeedsFullKeys: s.request.NeedsFullKeys, Parts: s.request.Parts,
		}
		if open.exporter, err = s.replica.NewSnapshotExporter(request); err != nil {
			return item{}, false, err
		}
		open.commitCount = open.exporter.GetCoverage().CountMissing(open.peer)
	}
	chunk, isLast, err := open.exporter.ReadChunk(ctx, s.nextIndex)
	s.nextIndex++
	if isLast {
		return newItem(chunk, open.commitCount), true, err
	}
	return newItem(chunk, 0), false, err
}

func (s *snapshotSource) finishReading() {
	if s.export.isBusy = false; s.export.exporter != nil {
		s.export.id = s.export.exporter.GetID()
	}
}

// release leaves the export open: the last chunks may still be lost.
func (*snapshotSource) release(*Machine) {}

// closeExports closes the snapshots that their peers have received, cancelled or not come back for.
func (m *Machine) closeExports() {
	m.exports = slices.DeleteFunc(m.exports, func(open *export) bool {
		if open.link.isClosed && open.expiresAt == 0 {
			open.expiresAt = m.now + resumeTimeout
		}
		if open.isBusy || !open.isReleased && (open.expiresAt == 0 || !m.isDue(open.expiresAt)) {
			return false
		}
		m.startTask(func(context.Context) {
			if open.exporter != nil {
				open.exporter.Close()
			}
		}, func() {})
		return true
	})
}

func (*snapshotSource) estimateUnreadBytes() (int64, bool) { return 0, false }
