package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"meshdb/internal/model/causal"
)

const (
	// A tail of up to maxAwaitedTailBytes is uploaded before the download, which saves a second one. A larger one crosses beside it.
	maxAwaitedTailBytes = initialWindowBytes
	// slowUploadTimeout is how long new rows wait for a larger one, which costs each of their installs the time to read it.
	slowUploadTimeout = 5 * time.Second
	// The delay after repeated deferrals doubles between these bounds.
	minScopeRetryDelay, maxScopeRetryDelay = 250 * time.Millisecond, 16 * time.Second
)

// scopeImport is a download that a scoped node receives, or the sealed copies that a full node does.
type scopeImport struct {
	link      *Link
	requestID uint64 // zero until the request is sent
	// base, round and stagedID are as of the request.
	base            *ScopeBase
	round, stagedID uint64
	waitsForChanges bool
	startedAt       time.Duration
	// awaitedTail is the request's After, unless that is small.
	awaitedTail []causal.Dot

	assembly
	chunks         [][]byte
	hasData        bool
	firstDataAt    time.Duration
	remainingBytes int64
	isBusy         bool // a task is running
	isStopped      bool // no further chunk is accepted
}

func (m *Machine) findScopeImport(link *Link) *scopeImport {
	if index := slices.IndexFunc(m.scopes.imports, func(current *scopeImport) bool { return current.link == link }); index >= 0 {
		return m.scopes.imports[index]
	}
	return nil
}

func (m *Machine) startScopeImport(link *Link, waitsForChanges bool) {
	s := &link.scopeExchange
	started := &scopeImport{link: link, base: m.scopes.base, round: s.requestedRound, waitsForChanges: waitsForChanges, startedAt: m.now}
	m.scopes.imports = append(m.scopes.imports, started)
	isClient, isTailSmall := s.isClient(), false
	waitsForLargeTail := s.mustUploadFirst || s.hasDownloaded && s.urgentRound <= s.downloadedRound && (!waitsForChanges || !s.isUploadSlow)
	var query ScopeQuery
	started.startTask(func(context.Context) (err error) {
		isTailSmall = isClient && m.isTailSmall()
		query, err = m.scopes.replica.BuildQuery(link.options.Member)
		return err
	}, func() {
		if started.isStopped {
			return
		}
		m.lastRequestID++
		started.requestID, started.stagedID = m.lastRequestID, query.StagedID
		request := &ScopeRequest{ID: m.lastRequestID, ScopeQuery: query, WaitsForChanges: waitsForChanges, Resume: link.receiver.getResumePoint(&started.assembly)}
		if s.isUploadSlow = s.isUploadSlow && !isTailSmall; isTailSmall || isClient && waitsForLargeTail {
			if request.After = m.listTailDots(); !isTailSmall && !s.mustUploadFirst {
				started.awaitedTail = request.After
			}
			request.IsFollowUp = len(request.After) > 0 && s.hasDownloaded && s.downloadedRound == started.round
		}
		link.send(request)
	})
}

// isDelayedByUpload reports whether the request waits for a large upload, and should be replaced by one that does not.
func (i *scopeImport) isDelayedByUpload() bool {
	s := &i.link.scopeExchange
	if i.hasData || !slices.ContainsFunc(i.awaitedTail, func(dot causal.Dot) bool { return !i.link.peerSet.holds(dot) }) {
		return false
	}
	isTimedOut := i.waitsForChanges && i.link.machine.isDue(i.startedAt+slowUploadTimeout)
	s.isUploadSlow = s.isUploadSlow || isTimedOut
	return isTimedOut || s.urgentRound > i.round
}

// isTailSmall runs in a task. An unreadable log counts as large, and the upload reports it.
func (m *Machine) isTailSmall() bool {
	totalBytes, tail := 0, m.scopes.replica.ListTail()
	return len(tail) == 0 || measureLog(m.replica, tail, func(byteCount int) error {
		if totalBytes += byteCount; totalBytes > maxAwaitedTailBytes {
			return errStopped
		}
		return nil
	}) == nil
}

// startTask calls finish if run succeeds, and otherwise ends the link.
func (i *scopeImport) startTask(run func(context.Context) error, finish func()) {
	var err error
	i.isBusy = true
	i.link.machine.startTask(func(ctx context.Context) { err = run(ctx) }, func() {
		if i.isBusy = false; err == nil {
			finish()
		} else {
			i.takeChunks()
			i.link.machine.failReceiving(i.link, fmt.Errorf("receiving a scope's data from %s: %w", i.link.options.Member, err))
		}
		i.removeIfFinished()
	})
}

func (i *scopeImport) removeIfFinished() {
	if scopes := &i.link.machine.scopes; i.isStopped && !i.isBusy && len(i.chunks) == 0 {
		scopes.imports = slices.DeleteFunc(slices.Clone(scopes.imports), func(other *scopeImport) bool { return other == i })
	}
}

func (i *scopeImport) stopReceiving() {
	if !i.isStopped && i.requestID != 0 {
		i.link.receiver.keepPartialItem(&i.assembly)
		i.link.send(&Cancel{ID: i.requestID})
	}
	i.isStopped = true
	i.removeIfFinished()
}

func (i *scopeImport) receiveData(data *Data) error {
	if !i.hasData {
		i.hasData, i.firstDataAt = true, i.link.machine.now
	}
	i.remainingBytes = int64(data.FollowingBytes+data.Length-data.Offset) - int64(len(data.Bytes))
	chunk, err := i.link.receiver.assembleItem(&i.assembly, data)
	if chunk != nil {
		i.chunks = append(i.chunks, chunk)
		i.link.receiver.addBufferedBytes(len(chunk))
	}
	return err
}

func (i *scopeImport) takeChunks() (chunks [][]byte) {
	chunks, i.chunks = i.chunks, nil
	for _, chunk := range chunks {
		i.link.receiver.addBufferedBytes(-len(chunk))
	}
	return chunks
}

func (i *scopeImport) stageChunks() {
	if i.isBusy || len(i.chunks) == 0 {
		return
	}
	chunks, isComplete := i.takeChunks(), false
	i.startTask(func(context.Context) (err error) {
		for index := 0; index < len(chunks) && err == nil; index++ {
			isComplete, err = i.link.machine.scopes.replica.StageChunk(i.link.options.Member, chunks[index])
		}
		return err
	}, func() {
		if isComplete {
			i.install()
		}
	})
}

func (i *scopeImport) install() {
	m := i.link.machine
	i.isStopped = true
	i.takeChunks()
	var result ScopeResult
	i.startTask(func(ctx context.Context) (err error) {
		result, err = m.scopes.replica.InstallStaged(ctx, i.link.options.Member)
		return err
	}, func() {
		m.refreshAndScheduleAnnouncement()
		i.link.addCounts(Counts{Received: result.CommitCount})
		i.recordResult(result)
	})
}

func (i *scopeImport) recordResult(result ScopeResult) {
	m, s := i.link.machine, &i.link.scopeExchange
	if s.deferral = result.Deferral; s.deferral != nil {
		if m.scopes.isScoped && s.requestedRound > s.finishedRound && s.retryDelay >= scopeFaultDelay {
			cause := fmt.Errorf("%w: %w", ErrScopeFault, s.deferral)
			if i.link.options.IsPeerScoped { // only a server can add the tail to a download
				cause = fmt.Errorf("%w; sync each with a server", cause)
			}
			m.Abort(i.link, cause)
		}
		s.nextImportAt, s.mustUploadFirst = m.now+s.retryDelay, true
		s.retryDelay = min(max(2*s.retryDelay, minScopeRetryDelay), maxScopeRetryDelay)
		return
	}
	s.retryDelay, s.mustUploadFirst, m.scopes.installedAt = 0, false, m.now
	if s.isClient() {
		s.downloadedHeads = m.scopes.base.Heads
	}
	// A resumed transfer shows the peer as it was before this request.
	if !m.scopes.isScoped || result.TransferID == i.stagedID {
		return
	}
	s.hasDownloaded, s.downloadedRound = true, i.round
	if !s.isClient() && s.requestedRound == 0 {
		s.nextImportAt = m.now + laptopCopyInterval
	} else if s.isClient() && !slices.ContainsFunc(s.roundTail, m.isInTail) {
		s.finishedRound = i.round
	}
}
