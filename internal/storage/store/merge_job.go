package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
)

const (
	// minLargeOperationCount is the size of a merge that reads most blocks of the tables it touches.
	minLargeOperationCount = 32768
	// A layer above either limit is ingested as sorted tables. Below them, a batch holds the write lock
	// for less time than an ingestion's fsyncs do.
	maxBatchEntryCount = 12288
	maxBatchByteCount  = 3 << 20
	// maxUnlockedReplayCount bounds the rounds that replay local commits before taking the write lock.
	// Each round is shorter than the one before, unless local writers saturate a core.
	maxUnlockedReplayCount = 4
	maxLockedReplayGroups  = 4
)

// localGroup is a group of local commits that a running merge job's snapshot lacks.
type localGroup struct {
	commits []*commit.Commit
	delta   derive.Delta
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
	Store            *Store
	Pool             concurrent.Pool
	Base             *View
	admission        *admission
	Result           derive.Delta
	releaseResources func() // nil unless the job is large
	// isUncompressed is set for commits from peers, whose tables are on the critical path of a return.
	isUncompressed bool
	// joinsRows is set if the job can remove versions without a record.
	joinsRows bool
	// hasLargeCommit is set if coding or holding one commit takes much of the job's memory.
	hasLargeCommit bool
	// SpilledPaths lists tables in the staging directory that are installed with the result; see spill.
	SpilledPaths []string
	// indexSpill, if not nil, can hold the entries of new indexes, until a SteppedFold takes them over.
	indexSpill *kv.Spill

	// validateReplay, if set, can refuse the job because of local commits made meanwhile.
	validateReplay func(group *localGroup) error
	// concurrentWrites holds the writes of those commits, both as they were made and as they were replayed.
	concurrentWrites []kv.Layer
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
		Store: s, Pool: concurrent.Pool{Context: ctx, Size: s.options.WorkerCount}, Base: base,
		admission: newAdmission(writtenGraph{s}), Result: derive.Delta{Writes: kv.Layer{}, After: s.observeState(base.state)},
	}
}

// advanceBase moves a job that has computed no write yet to the latest view.
func (j *mergeJob) advanceBase() {
	j.Base.Release()
	j.Base = j.Store.acquireMergeBase()
	j.Result.After = j.Store.observeState(j.Base.state)
}

func (j *mergeJob) Close() {
	concurrent.AddBusyCores(-1)
	j.Store.viewMutex.Lock()
	j.Store.isMerging, j.Store.concurrentGroups = false, nil
	j.Store.viewMutex.Unlock()
	j.releaseInputs()
}

// releaseInputs releases the job's view, spilled indexes and claim.
func (j *mergeJob) releaseInputs() {
	j.Base.Release()
	if j.indexSpill != nil {
		j.indexSpill.RemoveFiles()
	}
	if j.releaseResources != nil {
		j.releaseResources()
	}
}

// ApplySchema adds the effect of schema commits. It precedes the row operations of the same job, which
// is valid because the state is a function of the commit set, not of its order.
func (j *mergeJob) ApplySchema(records []schema.Record) error {
	if len(records) == 0 {
		return nil
	}
	return j.deriveIndexes(func(size derive.StepSize, spilled *kv.Spill) (derive.Delta, error) {
		return derive.ChangeCatalog(j.Pool, size, spilled, j.Result.After, j.Result.After.Catalog.Replay(records))
	})
}

// deriveIndexes adds the result of deriveDelta, which is the job's first change.
func (j *mergeJob) deriveIndexes(deriveDelta func(derive.StepSize, *kv.Spill) (derive.Delta, error)) (err error) {
	j.indexSpill = j.NewSpill()
	if err = j.Result.Add(deriveDelta(derive.StepSize(j.Store.options.StepBytes), j.indexSpill)); j.Result.After.Spilled == nil {
		j.indexSpill.RemoveFiles()
	}
	return err
}

// completeIndexSpill adds the job's index writes to the spilled entries of new indexes, since ingested tables cannot overlap.
func (j *mergeJob) completeIndexSpill() error {
	if j.indexSpill == nil || len(j.indexSpill.Tables) == 0 {
		return nil
	}
	if err := j.Result.SpillIndexWrites(j.Pool, j.indexSpill); err != nil {
		return err
	}
	err := j.indexSpill.MergeOverlaps(j.Pool)
	j.SpilledPaths = append(j.SpilledPaths, j.indexSpill.ListPaths()...)
	return err
}

// applyOperations adds the effect of the row operations of commits, or fails with derive.ErrRowsExceedMemory.
func (j *mergeJob) applyOperations(commits []*commit.Commit) error {
	if derive.CountOperations(commits) >= minLargeOperationCount {
		j.ClaimResources()
	}
	return j.Result.Add(derive.ApplyCommits(j.Pool, j.Result.After, commits, derive.StepSize(j.Store.options.StepBytes).GetMaxFoldedRowBytes()))
}

// ClaimResources marks the job as large until it is closed.
func (j *mergeJob) ClaimResources() {
	if j.releaseResources == nil {
		j.releaseResources = j.Store.database.ClaimResources()
	}
}

// Install makes the job's result durable and visible, atomically.
func (j *mergeJob) Install() error {
	if err := j.completeIndexSpill(); err != nil {
		return err
	}
	if err := j.Result.UpdateSuppression(j.Pool, j.findRedefinedTables()); err != nil {
		return err
	}
	if j.admission.base != nil && len(j.Base.ListTail()) > 0 {
		if err := j.Result.RecheckOrphans(j.Pool); err != nil {
			return err
		}
	}
	s := j.Store
	batch := s.database.NewBatch()
	defer batch.Close()
	tables := &kv.Ingestion{Database: s.database, Paths: j.SpilledPaths, IsUncompressed: j.isUncompressed}
	defer tables.RemoveFiles()
	// The tables of one ingestion must not overlap.
	if entryCount, byteCount := j.Result.Writes.Measure(); !j.Result.OverridesSpill && (entryCount > s.options.MaxBatchEntryCount || int64(byteCount) > min(maxBatchByteCount, disk.GetTargetBatchBytes())) {
		if err := tables.WriteLayer(j.Pool, j.Result.Writes); err != nil {
			return err
		}
	} else if err := j.Result.Writes.WriteTo(batch); err != nil {
		return err
	}
	if concurrent.IsCoreReserved() { // for local commits
		if err := tables.AvoidSyncs(); err != nil {
			return err
		}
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
	if err := s.writeLock.acquire(j.Pool.Context); err != nil {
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
	return s.commitLocked(batch, tables, j.admission, j.Result.After, nil)
}

// findRedefinedTables returns the tables in which the job's schema changes can suppress a row, or end that.
func (j *mergeJob) findRedefinedTables() (scope derive.SuppressionScope) {
	before, after := j.Base.GetState(), j.Result.After
	if before.Catalog == after.Catalog {
		return scope
	}
	hasOtherAcceptances := func(id commit.TableID) bool {
		return !maps.Equal(before.Catalog.Tables[id].Drop.Accepted, after.Catalog.Tables[id].Drop.Accepted)
	}
	for _, table := range after.Catalog.Tables {
		if table.Drop != nil {
			continue
		}
		previous := cmp.Or(before.Catalog.Tables[table.ID], table)
		sources, previousSources := after.ListCopySources(table), before.ListCopySources(previous)
		if previous.Drop != nil || len(previousSources)+len(sources) > 0 {
			scope.AddTable(table, len(sources) > 0 && (!slices.Equal(sources, previousSources) || slices.ContainsFunc(sources, hasOtherAcceptances)))
		}
	}
	return scope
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
		j.concurrentWrites = append(j.concurrentWrites, group.delta.Writes)
		j.Result.After.SideEffects.AddUndone(group.delta.After.SideEffects)
		if j.validateReplay != nil {
			if err := j.validateReplay(group); err != nil {
				return err
			}
		}
	}
	if first := slices.IndexFunc(commits, isReplicatedCommit); first >= 0 && j.admission.Referenced.Covers(commits[first].Dot) {
		return fmt.Errorf("a merged commit depends on the local commit %s, which the snapshot of the merge lacks", commits[first].Dot)
	}
	joined := j.Result.After
	if j.joinsRows && !joined.IsScoped {
		joined.BeforeJoin = &j.Base.state
	}
	replayed, err := derive.ApplyCommits(j.Pool, joined, commits, 0)
	if err != nil {
		return err
	}
	replayed.After.BeforeJoin = nil
	j.concurrentWrites = append(j.concurrentWrites, replayed.Writes)
	j.Result.After = replayed.After
	for _, group := range groups {
		if err := undoStaleWrites(batch, group.delta.Writes, replayed); err != nil {
			return err
		}
	}
	return replayed.Writes.WriteTo(batch)
}

// undoStaleWrites restores the keys that local commits wrote at first and do not write when replayed,
// such as the index entry of a row that the job deletes.
func undoStaleWrites(batch *pebble.Batch, original kv.Layer, replayed derive.Delta) error {
	for target, runs := range original {
		for key := range runs.Iterate() {
			if _, isRewritten := replayed.Writes[target].Lookup(key); isRewritten {
				continue
			}
			value, err := replayed.After.Get(target, key)
			if err != nil {
				return err
			}
			if err := kv.WriteOrDelete(batch, target.GetKey(key), value); err != nil {
				return err
			}
		}
	}
	return nil
}

// ExpectMerge reports that commits have arrived for a later Apply, so the store is not idle even if nothing is written.
func (s *Store) ExpectMerge() { s.database.Disk.Compactions.ExpectWrite() }

// NewSpill returns an empty spill, whose files the caller removes.
func (j *mergeJob) NewSpill() *kv.Spill {
	return kv.NewSpill(j.Store.database, j.Store.options.StepBytes/4, j.isUncompressed)
}

// NewSteppedFold returns a fold on top of the job's result.
func (j *mergeJob) NewSteppedFold(spilled *kv.Spill) *derive.SteppedFold {
	size := derive.StepSize(j.Store.options.StepBytes)
	if j.hasLargeCommit {
		size /= 3
	}
	return derive.NewSteppedFold(j.Pool, size, &j.Result, spilled)
}
