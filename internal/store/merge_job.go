package store

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/schema"
)

const (
	// A layer above either limit is ingested as sorted tables. Below them, a batch holds the write lock
	// for less time than an ingestion's fsyncs do.
	maxBatchEntryCount = 8192
	maxBatchByteCount  = 2 << 20
	// maxUnlockedReplayCount bounds the rounds that replay local commits before taking the write lock.
	// Each round is shorter than the one before, unless local writers saturate a core.
	maxUnlockedReplayCount = 4
	maxLockedReplayGroups  = 4
)

// localGroup is a group of local commits that a running merge job's snapshot lacks.
type localGroup struct {
	commits []*commit.Commit
	delta   delta
}

// mergeJob applies a change of any size without making local writers wait for it.
//
// The job computes its writes from a snapshot. Local commits continue meanwhile, and the job's writes
// would overwrite theirs. Concurrent operations commute, so the job undoes each such commit's keys, applies
// the commit again on top of its own result, and installs those corrections atomically with its writes.
// Only the last few commits are replayed under the write lock. The snapshot must therefore hold every local
// commit on which one of the job's commits depends.
//
// One job runs at a time: its caller holds the merge lock.
type mergeJob struct {
	store            *Store
	pool             workerPool
	base             *View
	admission        *admission
	result           delta
	releaseResources func() // nil unless the job is large
	// spilledPaths lists tables in the staging directory that are installed with the result; see spill.
	spilledPaths []string

	// validateReplay, if set, can refuse the job because of local commits made meanwhile.
	validateReplay func(group *localGroup) error
	// concurrentWrites holds the writes of those commits, both as they were made and as they were replayed.
	concurrentWrites []layer
	// finalize, if set, runs under the write lock just before the installation, and can add to its batch.
	finalize func(current *View, batch *pebble.Batch) error
}

// startMergeJob starts a job on the latest view. The caller holds the merge lock, and closes the job.
func (s *Store) startMergeJob(ctx context.Context) *mergeJob {
	concurrent.AddBusyCores(1)
	return s.newMergeJob(ctx, s.acquireMergeBase())
}

// acquireMergeBase returns the latest view, and from then on collects the local commits that it lacks.
func (s *Store) acquireMergeBase() *View {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	s.isMerging, s.concurrentGroups = true, nil
	for _, write := range s.unpublished {
		if write.local != nil {
			s.concurrentGroups = append(s.concurrentGroups, write.local)
		}
	}
	return s.view.Retain()
}

func (s *Store) newMergeJob(ctx context.Context, base *View) *mergeJob {
	return &mergeJob{
		store: s, pool: workerPool{ctx, s.options.WorkerCount}, base: base,
		admission: newAdmission(writtenGraph{s}), result: delta{writes: layer{}, after: base.state},
	}
}

// advanceBase moves a job that has computed no write yet to the latest view.
func (j *mergeJob) advanceBase() {
	j.base.Release()
	j.base = j.store.acquireMergeBase()
	j.result.after = j.base.state
}

func (j *mergeJob) close() {
	concurrent.AddBusyCores(-1)
	j.store.viewMutex.Lock()
	j.store.isMerging, j.store.concurrentGroups = false, nil
	j.store.viewMutex.Unlock()
	j.base.Release()
	if j.releaseResources != nil {
		j.releaseResources()
	}
}

// addDelta adds a change that was computed against j.result.after.
func (j *mergeJob) addDelta(added delta, err error) error {
	if err != nil {
		return err
	}
	j.result.writes = j.result.writes.overlay(added.writes)
	j.result.opened.addAll(added.opened)
	j.result.after = added.after
	j.result.after.layers = []layer{j.result.writes}
	return nil
}

// applySchema adds the effect of schema commits. It precedes the row operations of the same job, which
// is valid because the state is a function of the commit set, not of its order.
func (j *mergeJob) applySchema(records []schema.Record) error {
	if len(records) == 0 {
		return nil
	}
	return j.addDelta(changeCatalog(j.pool, j.result.after, j.result.after.catalog.Replay(records)))
}

// applyOperations adds the effect of the row operations of commits, or fails with errRowsExceedMemory.
func (j *mergeJob) applyOperations(commits []*commit.Commit) error {
	if countOperations(commits) >= minLargeOperationCount {
		j.claimResources()
	}
	return j.addDelta(applyCommits(j.pool, j.result.after, commits, j.store.options.getMaxFoldedRowBytes()))
}

// claimResources marks the job as large until it is closed.
func (j *mergeJob) claimResources() {
	if j.releaseResources == nil {
		j.releaseResources = j.store.claimResources()
	}
}

// install makes the job's result durable and visible, atomically.
func (j *mergeJob) install() error {
	s := j.store
	batch := s.database.NewBatch()
	defer batch.Close()
	tables := &ingestion{store: s, paths: j.spilledPaths}
	defer tables.removeFiles()
	if entryCount, byteCount := j.result.writes.measure(); entryCount > s.options.MaxBatchEntryCount || byteCount > maxBatchByteCount {
		if err := tables.writeLayer(j.pool, j.result.writes); err != nil {
			return err
		}
	} else if err := j.result.writes.writeTo(batch); err != nil {
		return err
	}
	s.options.BeforeInstall()

	for range maxUnlockedReplayCount {
		groups := s.takeConcurrentGroups()
		if err := j.replay(groups, batch); err != nil {
			return err
		}
		if len(groups) <= maxLockedReplayGroups {
			break
		}
	}
	if err := s.writeLock.acquire(j.pool.ctx); err != nil {
		return err
	}
	defer s.unlockAndPublish()
	if err := j.replay(s.takeConcurrentGroups(), batch); err != nil {
		return err
	}
	if j.finalize != nil {
		if err := j.finalize(s.written, batch); err != nil {
			return err
		}
	}
	return s.commitLocked(batch, tables, j.admission, j.result.after, nil)
}

func (s *Store) takeConcurrentGroups() []*localGroup {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	groups := s.concurrentGroups
	s.concurrentGroups = nil
	return groups
}

// replay adds to batch the corrections for local commits that Pebble holds and the job's snapshot does not.
func (j *mergeJob) replay(groups []*localGroup, batch *pebble.Batch) error {
	if len(groups) == 0 {
		return nil
	}
	var commits []*commit.Commit
	for _, group := range groups {
		commits = append(commits, group.commits...)
		j.concurrentWrites = append(j.concurrentWrites, group.delta.writes)
		if j.validateReplay != nil {
			if err := j.validateReplay(group); err != nil {
				return err
			}
		}
	}
	if j.admission.referenced.Covers(commits[0].Dot) {
		return fmt.Errorf("a merged commit depends on the local commit %s, which the snapshot of the merge lacks", commits[0].Dot)
	}
	replayed, err := applyCommits(j.pool, j.result.after, commits, 0)
	if err != nil {
		return err
	}
	j.concurrentWrites = append(j.concurrentWrites, replayed.writes)
	j.result.after = replayed.after
	for _, group := range groups {
		if err := undoStaleWrites(batch, group.delta.writes, replayed); err != nil {
			return err
		}
	}
	return replayed.writes.writeTo(batch)
}

// undoStaleWrites restores the keys that local commits wrote at first and do not write when replayed,
// such as the index entry of a row that the job deletes.
func undoStaleWrites(batch *pebble.Batch, original layer, replayed delta) error {
	for target, runs := range original {
		for key := range runs.iterate() {
			if _, isRewritten := replayed.writes[target].lookup(key); isRewritten {
				continue
			}
			value, err := replayed.after.get(target, key)
			if err != nil {
				return err
			}
			if err := writeOrDelete(batch, target.getKey(key), value); err != nil {
				return err
			}
		}
	}
	return nil
}
