package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// localCommit is a transaction's net effect, before it has an ID and parents.
type localCommit struct {
	commit       commit.Commit
	bodyDigest   [sha256.Size]byte
	options      CommitOptions
	changes      []schema.Change
	base         *View
	file         *extsort.File // of the transaction
	earlierHeads []causal.Dot  // of the transaction
	// spilled, unless it is nil, replaces commit.Body.
	spilled  *spilledBody
	expected expectedRows
	terms    termWriter
	// unreplicated, unless it is nil, has the operations on node-local tables.
	unreplicated *localCommit
	// rowBytes is the size of the values that the written rows show in base.
	rowBytes int
	// isSerial is true if the transaction holds the merge lock, and so owns any reservation.
	isSerial bool
	// acceptedParentCount counts the foreign_key conflicts that the schema changes open and the operations close.
	acceptedParentCount int
	keptConflicts       derive.KeptConflicts

	result CommitResult
	err    error
	done   chan struct{}
}

func (s *Store) GetLocalEpoch() causal.Epoch { return causal.Epoch(s.localEpoch.Load()) }

// ReadRandom fills buffer from Options.Random.
func (s *Store) ReadRandom(buffer []byte) error {
	s.randomMutex.Lock()
	defer s.randomMutex.Unlock()
	_, err := io.ReadFull(s.options.Random, buffer)
	return err
}

func (s *Store) generateEpoch() (causal.Epoch, error) {
	var random [8]byte
	if err := s.ReadRandom(random[:]); err != nil {
		return 0, fmt.Errorf("generating an epoch: %w", err)
	}
	return causal.Epoch(max(1, binary.BigEndian.Uint64(random[:]))), nil
}

// setTime gives local the wall time and, unless its options have one, a clock above that of every commit seen so far.
func (s *Store) setTime(local *localCommit) {
	header, now := &local.commit.Header, s.options.Now()
	if header.UnixMillis, header.Clock = now.UnixMilli(), local.options.Clock; header.Clock != 0 {
		return
	}
	for {
		previous := s.clock.Load()
		if header.Clock = causal.Clock(previous).Advance(now); s.clock.CompareAndSwap(previous, uint64(header.Clock)) {
			return
		}
	}
}

func (s *Store) observeClock(observed causal.Clock) {
	for previous := s.clock.Load(); previous < uint64(observed) && !s.clock.CompareAndSwap(previous, uint64(observed)); {
		previous = s.clock.Load()
	}
}

// findContinuedCommit returns the commit that a new epoch follows. That is the last commit written on this
// disk, unless the disk was restored and has since received its node's later commits: continuing one of
// those avoids a fork.
func (s *Store) findContinuedCommit(lastLocal causal.Dot) causal.Dot {
	if lastLocal.Epoch == s.GetLocalEpoch() && !lastLocal.IsZero() {
		return lastLocal
	}
	vector := s.graph.GetVector()
	if slices.Contains(vector, lastLocal) {
		return lastLocal
	}
	for _, tip := range vector {
		if record, _ := s.graph.GetRecord(tip.Epoch); record.Node == s.options.Node && s.graph.Expand(causal.Vector{tip}).Covers(lastLocal) {
			return tip
		}
	}
	return lastLocal
}

// admitLocalLocked completes and admits a commit whose dot and time are set.
func (s *Store) admitLocalLocked(admitted *admission, local *localCommit, current *View) error {
	header := &local.commit.Header
	header.Parents = current.summary.heads
	if !admitted.lastLocal.IsZero() {
		header.Parents = []causal.Dot{admitted.lastLocal}
	}
	header.Node, header.Continues = "", causal.Dot{}
	if header.Dot.Sequence == 1 {
		header.Node, header.Continues = s.options.Node, s.findContinuedCommit(current.summary.lastLocal)
	}
	local.recordSnapshot(admitted, current)
	local.recordAncestry(current)
	if err := s.addScopeAuthorLocked(header, local.base, current); err != nil {
		return err
	}
	if err := local.commit.Validate(); err != nil {
		return err
	}
	local.commit.Seal(admitted.GetRecord(header.Dot.Epoch).Hash, local.bodyDigest)
	admitted.lastLocal = header.Dot
	_, err := admitted.admit(&local.commit)
	return err
}

// isRefused reports whether the transaction may not open a conflict of the given kind.
func (c *localCommit) isRefused(kind merge.ConflictKind) bool {
	return slices.Contains(AllConstraintConflicts, kind) && !slices.Contains(c.options.AllowedConflicts, kind)
}

// precedesDownload reports whether a scoped node has installed a download between the transaction's snapshot and current.
func (c *localCommit) precedesDownload(current *View) bool {
	return c.base.summary.scope != current.summary.scope
}

// validateConstraints fails if applied, the effect of the commit on before, opens a conflict that is refused.
func (c *localCommit) validateConstraints(before *View, applied *derive.Delta) error {
	if c.precedesDownload(before) && c.isRefused(merge.ConflictForeignKey) {
		if isRemoved, err := applied.RefersToRemovedParent(c.base.state, before.state); isRemoved || err != nil {
			return cmp.Or(err, ErrSerialization)
		}
	}
	keptCounts, err := c.keptConflicts.CountOpened(before.state, applied.After)
	if err != nil {
		return err
	}
	opened := &applied.Opened
	if before.state.IsScoped && opened[merge.ConflictForeignKey].Count > 0 && c.isRefused(merge.ConflictForeignKey) {
		revealedCount, err := applied.CountRevealedOrphans(before.state)
		if keptCounts[merge.ConflictForeignKey] += revealedCount; err != nil {
			return err
		}
	}
	for _, kind := range AllConstraintConflicts {
		// A drop always applies, and takes over the open conflicts of what it drops.
		if opened[kind].Count > keptCounts[kind]+opened[kind].ExemptCount && c.isRefused(kind) &&
			(len(c.changes) == 0 || !opened[kind].First.IsOfDroppedObject()) {
			return &ConstraintError{opened[kind].First}
		}
	}
	return nil
}

// validateReplayedConflicts fails if the job, which opens no refused conflict in its snapshot, opens one in
// current. Only a conflict that the commits in between touched can be such a one.
func (c *localCommit) validateReplayedConflicts(job *mergeJob, current *View) error {
	for _, writes := range job.concurrentWrites {
		for target, runs := range writes {
			if target.Kind != kv.KindConflict {
				continue
			}
			for key := range runs.Iterate() {
				before, beforeErr := current.state.Get(target, key)
				after, afterErr := job.Result.After.Get(target, key)
				if err := errors.Join(beforeErr, afterErr); err != nil {
					return err
				}
				if before == nil && after != nil && c.isRefused(merge.ConflictKind(key[0])) {
					return ErrSerialization
				}
			}
		}
	}
	return nil
}

// commitAsMergeJob commits a large transaction, a schema change or a dry run. The caller holds the merge lock.
//
// The commit's dot is written into its rows while small commits keep taking sequence numbers, so it opens
// a new epoch. That epoch continues whichever local commit is last when the job installs.
func (s *Store) commitAsMergeJob(ctx context.Context, local *localCommit) error {
	job := s.startMergeJob(ctx)
	defer job.Close()
	if len(local.changes) > 0 && job.Base.GetCatalog() != local.base.GetCatalog() {
		return ErrSerialization
	}
	if err := local.validateRows(job.Base); err != nil {
		return err
	}
	epoch, err := s.generateEpoch()
	if err != nil {
		return err
	}
	header := &local.commit.Header
	header.Dot = causal.Dot{Epoch: epoch, Sequence: 1}
	s.setTime(local)
	job.Result.After = job.Result.After.ExtendTail(func(dot causal.Dot) bool { return dot.Epoch == epoch })

	spilled := job.NewSpill()
	defer spilled.RemoveFiles()
	var entry commitlog.Entry
	var encoding errgroup.Group
	defer func() { _ = encoding.Wait() }()
	encoding.Go(func() (err error) {
		if !local.options.DryRun && local.isReplicated() {
			entry, err = local.encodeLogEntry(ctx, s.log, spilled)
		}
		return err
	})

	if len(local.changes) > 0 {
		if err := job.ApplySchema([]schema.Record{{Clock: header.Clock, Dot: header.Dot, Changes: local.changes}}); err != nil {
			return err
		}
	}
	if err := job.applyLocalOperations(local, spilled, encoding.Wait); err != nil {
		return err
	}
	job.Result.Opened[merge.ConflictForeignKey].Count -= local.acceptedParentCount
	local.result.ConflictCount = job.Result.Opened.GetTotal()
	if err = local.validateConstraints(job.Base, &job.Result); err == nil && local.options.Inspect != nil {
		err = local.options.Inspect(CommitEffect{job.Base, &local.commit, job.Result.After.Catalog, job.Result.After})
	}
	if err != nil || local.options.DryRun {
		return err
	}

	if err := encoding.Wait(); err != nil {
		return err
	}
	s.log.MoveBodies(&entry, job.Result.Writes)
	job.admission.writesLocalTables = local.unreplicated != nil
	job.validateReplay = func(group *localGroup) error {
		if local.expected.hasKeyOf(group.delta.Writes) {
			return ErrSerialization
		}
		return nil
	}
	job.finalize = func(current *View, _ *pebble.Batch) error {
		if err := local.validateReplayedConflicts(job, current); err != nil || !local.isReplicated() {
			return err
		}
		if err := s.admitLocalLocked(job.admission, local, current); err != nil {
			return err
		}
		entry.Segment.Headers = commit.EncodeHeaders([]commit.Commit{local.commit})
		job.admission.LogEntries = []commitlog.Entry{entry}
		return nil
	}
	if err := job.Install(); err != nil || !local.isReplicated() {
		return err
	}
	local.result.Commit = header.Dot
	return nil
}
