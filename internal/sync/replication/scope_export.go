package replication

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

const (
	// downloadInterval is the least time between two searches for the changes that a request waits for.
	downloadInterval = time.Second
	// confirmationTimeout is how long a download waits for another server to confirm its commits, before they are sealed.
	// While it still sends rows and has a link to another server, it waits for busyConfirmationTimeout.
	confirmationTimeout, busyConfirmationTimeout = 2 * time.Second, 30 * time.Second
)

// CapabilityScopeParts lets a download have several parts, and its tables any order.
const CapabilityScopeParts Capability = "scope-parts"

// scopeSource reads the chunks of a ScopeRequest.
type scopeSource struct {
	request        *ScopeRequest
	minCommitCount uint64
	// The counts are those of the machine at the last search for changes. dueAt is when the next became due, or zero.
	searchedCommitCount, searchedConfirmationCount uint64
	dueAt                                          time.Duration
	isOpening, isReleased                          bool

	export  ScopeExport
	awaited *causal.CommitSet
	// encodedAt is when isEncoding was last true.
	openedAt, encodedAt time.Duration
	unreadBytes         int64
	isEncoding          bool
	// The rows are the link's bytes from firstByte on, of which readBytes have been read. bytesPerSecond is their rate so far.
	firstByte, readBytes uint64
	bytesPerSecond       float64
	// maySeal is set before a read. isSealed and readBytes belong to the task that reads.
	maySeal, isSealed bool
}

func (r *responder) receiveScopeRequest(received *ScopeRequest) error {
	source := &scopeSource{request: received, minCommitCount: 1}
	if exchange := &r.link.scopeExchange; received.WaitsForChanges {
		exchange.behindSince = 0
	} else if exchange.isServer() {
		exchange.behindSince = cmp.Or(exchange.behindSince, r.link.machine.now)
	}
	if !received.IsFollowUp {
		source.minCommitCount = r.link.machine.graph.GetPaths().CountCommits()
	}
	return r.addResponse(received.ID, math.MaxUint64, received.Resume, source)
}

func (s *scopeSource) prepare(link *Link) bool {
	if s.export == nil {
		if s.isOpeningDue(link) {
			s.openExport(link)
		}
		return false
	}
	m, sentBytes := link.machine, link.responder.sentBytes-s.firstByte
	if s.isEncoding {
		s.encodedAt = m.now
	} else if !s.maySeal {
		s.bytesPerSecond = float64(max(sentBytes, initialWindowBytes)) / max(m.now-s.openedAt, link.comparison.roundTrip, time.Millisecond).Seconds()
		isSendingRows, isAwaiting, timeout := sentBytes < s.readBytes+uint64(s.unreadBytes), s.awaited != nil && s.isAwaitingConfirmation(m), confirmationTimeout
		if isSendingRows && isAwaiting {
			timeout = busyConfirmationTimeout
		}
		s.maySeal = s.awaited == nil || !isSendingRows && !isAwaiting || m.isDue(max(s.openedAt, s.encodedAt)+timeout)
	}
	if s.maySeal && !s.isSealed {
		return true
	}
	// A chunk that is read cannot be cancelled, so a slow link reads little ahead.
	return (s.maySeal || s.isEncoding || s.unreadBytes > 0) && !slices.ContainsFunc(link.responder.responses, func(queued *response) bool {
		return queued.source == s && uint64(queued.queuedBytes-queued.offset) > link.responder.peerWindowBytes
	})
}

func (s *scopeSource) isOpeningDue(link *Link) bool {
	m, exchange := link.machine, &link.scopeExchange
	if s.isOpening || exchange.lacksPeerBase() || exchange.refusal != nil || m.scopes.openingCount >= m.decoderCount || !m.holdsAll(s.request.After) {
		return false
	}
	if !s.request.WaitsForChanges {
		return true
	}
	// A confirmation can let the peer drop its sealed copies.
	if m.localPaths.CountCommits() == s.searchedCommitCount && m.finishedConfirmationCount == s.searchedConfirmationCount || !m.isDue(exchange.nextExportAt) {
		return false
	}
	// The uploads of returning laptops go first. Each would otherwise cause another large download.
	isMergingBulk := m.applying != nil && m.applying.size.itemBytes >= minBulkApplyBytes
	if s.dueAt = cmp.Or(s.dueAt, m.now); isMergingBulk && !m.isDue(s.dueAt+maxBatchDelay) {
		return false
	}
	if s.searchedCommitCount > 0 {
		s.minCommitCount = m.localPaths.CountCommits()
	}
	s.searchedCommitCount, s.searchedConfirmationCount = m.localPaths.CountCommits(), m.finishedConfirmationCount
	s.dueAt, exchange.nextExportAt = 0, m.now+downloadInterval
	return true
}

func (s *scopeSource) openExport(link *Link) {
	m := link.machine
	options := ScopeExportOptions{
		Member: link.options.Member, Query: s.request.ScopeQuery, NeedsChanges: s.request.WaitsForChanges,
		AcceptsParts: link.HasCapability(CapabilityScopeParts), MinCommitCount: s.minCommitCount, Held: link.peerSet.common.ListCommonTips(link.peerSet.common),
	}
	var export ScopeExport
	var err error
	s.isOpening = true
	m.scopes.openingCount++
	m.startTask(func(ctx context.Context) { export, err = m.scopes.replica.OpenExport(ctx, options) }, func() {
		m.scopes.openingCount--
		if s.isOpening = false; err != nil {
			m.Abort(link, fmt.Errorf("reading data for %s: %w", options.Member, err))
		} else if export != nil {
			s.export, s.awaited, s.openedAt, s.firstByte = export, export.GetAwaitedCommits(), m.now, link.responder.sentBytes
			if s.finishReading(); s.request.WaitsForChanges && !s.isReleased {
				link.scopeExchange.behindSince = m.now
			}
			if s.isReleased {
				s.release(m)
			}
		}
	})
}

func (s *scopeSource) isAwaitingConfirmation(m *Machine) (hasServer bool) {
	for _, other := range m.links {
		if other.isBetweenServers && other.IsCompared() && other.IsResponsive() {
			if hasServer = true; s.awaited.CountMissing(other.peerSet.common) == 0 {
				return false
			}
		}
	}
	return hasServer
}

func (s *scopeSource) readItem(ctx context.Context) (item, bool, error) {
	if s.maySeal && !s.isSealed {
		s.isSealed = true
		if err := s.export.Seal(ctx, s.bytesPerSecond); err != nil {
			return item{}, false, err
		}
	}
	chunk, isLast, err := s.export.ReadChunk(ctx)
	s.readBytes += uint64(len(chunk))
	return newItem(chunk, 0), isLast, err
}

func (s *scopeSource) finishReading() {
	s.isEncoding = s.export.IsEncoding()
	s.unreadBytes = s.export.CountUnreadBytes()
}

func (s *scopeSource) estimateUnreadBytes() (int64, bool) { return s.unreadBytes, true }

// release completes the export, so that a later link can resume it.
func (s *scopeSource) release(m *Machine) {
	if s.isReleased = true; s.export == nil {
		return
	}
	m.startTask(func(ctx context.Context) {
		if !s.isSealed {
			_ = s.export.Seal(ctx, s.bytesPerSecond) // after a failure, the later link gets a new export
		}
		s.export.Close()
	}, func() {})
}
