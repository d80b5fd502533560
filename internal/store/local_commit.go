package store

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// localCommit is a transaction's net effect, before it has an ID and parents.
type localCommit struct {
	commit     commit.Commit
	bodyDigest [sha256.Size]byte
	options    CommitOptions
	changes    []schema.Change
	base       *View
	// expected holds, for each row written or locked, its fingerprint in base.
	expected layer
	// isSerial is true if the transaction holds the merge lock, and so owns any reservation.
	isSerial bool

	result CommitResult
	err    error
	done   chan struct{}
}

func (s *Store) getLocalEpoch() causal.Epoch { return causal.Epoch(s.localEpoch.Load()) }

func (s *Store) generateEpoch() (causal.Epoch, error) {
	s.randomMutex.Lock()
	defer s.randomMutex.Unlock()
	var random [8]byte
	if _, err := io.ReadFull(s.options.Random, random[:]); err != nil {
		return 0, fmt.Errorf("generating an epoch: %w", err)
	}
	return causal.Epoch(max(1, binary.BigEndian.Uint64(random[:]))), nil
}

// setTime gives header the wall time, and a clock above that of every commit seen so far.
func (s *Store) setTime(header *commit.Header) {
	now := s.options.Now()
	header.UnixMillis = now.UnixMilli()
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
	if lastLocal.Epoch == s.getLocalEpoch() && !lastLocal.IsZero() {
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
	if err := local.commit.Validate(); err != nil {
		return err
	}
	local.commit.Seal(admitted.getRecord(header.Dot.Epoch).Hash, local.bodyDigest)
	admitted.lastLocal = header.Dot
	_, err := admitted.admit(&local.commit)
	return err
}

// validateRows fails if a row that the transaction wrote or locked differs in current.
func (c *localCommit) validateRows(current *View) error {
	if current == c.base {
		return nil
	}
	var parts []tablePart
	rowCount := 0
	for target, runs := range c.expected {
		for _, expected := range runs {
			for entries := range slices.Chunk(expected.entries, foldTaskOperationCount) {
				parts, rowCount = append(parts, tablePart{target, expected, entries}), rowCount+len(entries)
			}
		}
	}
	pool := workerPool{context.Background(), min(current.store.options.WorkerCount, 1+rowCount/foldTaskOperationCount)}
	return pool.run(len(parts), func(index int) (err error) {
		part, rows := parts[index], current.state.newCursor(parts[index].target)
		defer closeCursor(rows, &err)
		var row merge.Row
		for _, expected := range part.entries {
			if err := row.Decode(rows.lookup(part.source.getKey(expected))); err != nil {
				return markCorrupt(err)
			}
			if row.GetFingerprint() != binary.BigEndian.Uint64(part.source.getValue(expected)) {
				return ErrSerialization
			}
		}
		return nil
	})
}

// isRefused reports whether the transaction may not open a conflict of the given kind.
func (c *localCommit) isRefused(kind merge.ConflictKind) bool {
	return slices.Contains(AllConstraintConflicts, kind) && !slices.Contains(c.options.AllowedConflicts, kind)
}

func (c *localCommit) validateConstraints(opened *openedConflicts) error {
	for _, kind := range AllConstraintConflicts {
		if opened[kind].count > 0 && c.isRefused(kind) {
			return &ConstraintError{opened[kind].first}
		}
	}
	return nil
}

// validateReplayedConflicts fails if the job, which opens no refused conflict in its snapshot, opens one in
// current. Only a conflict that the commits in between touched can be such a one.
func (c *localCommit) validateReplayedConflicts(job *mergeJob, current *View) error {
	for _, writes := range job.concurrentWrites {
		for target, runs := range writes {
			if target.kind != kindConflict {
				continue
			}
			for key := range runs.iterate() {
				before, beforeErr := current.state.get(target, key)
				after, afterErr := job.result.after.get(target, key)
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
	defer job.close()
	if len(local.changes) > 0 && job.base.GetCatalog() != local.base.GetCatalog() {
		return ErrSerialization
	}
	if err := local.validateRows(job.base); err != nil {
		return err
	}
	epoch, err := s.generateEpoch()
	if err != nil {
		return err
	}
	header := &local.commit.Header
	header.Dot = causal.Dot{Epoch: epoch, Sequence: 1}
	s.setTime(header)

	entry := logEntry{weight: getWeight([]commit.Commit{local.commit})}
	encoded := make(chan struct{})
	defer func() { <-encoded }()
	go func(bodies commit.Commit) {
		defer close(encoded)
		if !local.options.DryRun {
			local.bodyDigest, entry.segment.Bodies = commit.HashBody(bodies.Body), commit.EncodeBodies([]commit.Commit{bodies})
			entry.summary = encodeLogSummary([]commit.Commit{bodies}, entry.weight)
		}
	}(local.commit)

	if len(local.changes) > 0 {
		if err := job.applySchema([]schema.Record{{Clock: header.Clock, Dot: header.Dot, Changes: local.changes}}); err != nil {
			return err
		}
	}
	spilled := newSpill(s)
	defer spilled.files.removeFiles()
	if err := job.applyLocalOperations(&local.commit, spilled); err != nil {
		return err
	}
	local.result.ConflictCount = job.result.opened.getTotal()
	if err := local.validateConstraints(&job.result.opened); err != nil || local.options.DryRun {
		return err
	}

	<-encoded
	s.moveBodies(&entry, job.result.writes)
	job.validateReplay = func(group *localGroup) error {
		if haveCommonKey(group.delta.writes, local.expected) {
			return ErrSerialization
		}
		return nil
	}
	job.finalize = func(current *View, _ *pebble.Batch) error {
		if err := local.validateReplayedConflicts(job, current); err != nil {
			return err
		}
		if err := s.admitLocalLocked(job.admission, local, current); err != nil {
			return err
		}
		entry.segment.Headers = commit.EncodeHeaders([]commit.Commit{local.commit})
		job.admission.logEntries = []logEntry{entry}
		return nil
	}
	if err := job.install(); err != nil {
		return err
	}
	local.result.Commit = header.Dot
	return nil
}

// haveCommonKey reports whether two layers write a common key. It iterates over the first.
func haveCommonKey(small, large layer) bool {
	for target, runs := range small {
		if other := large[target]; other != nil {
			for key := range runs.iterate() {
				if _, found := other.lookup(key); found {
					return true
				}
			}
		}
	}
	return false
}
