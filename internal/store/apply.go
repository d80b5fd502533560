package store

import (
	"context"
	"fmt"

	"meshdb/internal/commit"
)

// ApplyResult counts the commits given to Apply.
type ApplyResult struct {
	AppliedCount   int
	DuplicateCount int
}

// Apply merges commits from other nodes. When it returns nil, they are durable and visible; otherwise none
// is. It skips commits that the store holds. Every other commit must follow its dependencies, in the
// store or earlier in batches. Memory is proportional to the batches, and local commits do not wait for it.
func (s *Store) Apply(ctx context.Context, batches []commit.Batch) (result ApplyResult, err error) {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return result, err
	}
	defer s.mergeLock.release()
	job := s.startMergeJob(ctx)
	defer job.close()

	var logged []commit.Batch
	for _, batch := range batches {
		admitted, err := s.admitBatch(job.admission, batch)
		if err != nil {
			return ApplyResult{}, err
		}
		result.AppliedCount += len(admitted.Commits)
		result.DuplicateCount += len(batch.Commits) - len(admitted.Commits)
		logged = append(logged, splitBatch(admitted)...)
	}
	if result.AppliedCount == 0 {
		return result, nil
	}
	if err := job.applySchema(job.admission.schemaRecords); err != nil {
		return ApplyResult{}, err
	}
	if err := job.applyOperations(job.admission.commits); err != nil {
		return ApplyResult{}, err
	}
	if err := job.appendToLog(logged, job.result.writes); err != nil {
		return ApplyResult{}, err
	}
	return result, job.install()
}

// admitBatch admits the commits of batch and returns those that are new.
func (s *Store) admitBatch(admitted *admission, batch commit.Batch) (commit.Batch, error) {
	first := len(admitted.commits)
	localEpoch := s.getLocalEpoch()
	for index := range batch.Commits {
		offered := &batch.Commits[index]
		isNew, err := admitted.admit(offered)
		if err != nil {
			return commit.Batch{}, err
		}
		if isNew && offered.Dot.Epoch == localEpoch {
			return commit.Batch{}, fmt.Errorf("%w: commit %s is in this process's epoch, but was not written by it", ErrHashMismatch, offered.Dot)
		}
	}
	if added := admitted.commits[first:]; len(added) < len(batch.Commits) {
		batch = commit.Batch{Commits: copyCommits(added)}
	}
	return batch, nil
}

func copyCommits(commits []*commit.Commit) []commit.Commit {
	copies := make([]commit.Commit, len(commits))
	for index, original := range commits {
		copies[index] = *original
	}
	return copies
}

// splitBatch splits a batch that has no segment into parts of one segment each.
func splitBatch(batch commit.Batch) (parts []commit.Batch) {
	if batch.Segment != nil && len(batch.Commits) > 0 {
		return []commit.Batch{batch}
	}
	start, weight := 0, 0
	for index := range batch.Commits {
		weight += getWeight(batch.Commits[index : index+1])
		if weight >= commit.SegmentOperationCount || index == len(batch.Commits)-1 {
			parts = append(parts, commit.Batch{Commits: batch.Commits[start : index+1]})
			start, weight = index+1, 0
		}
	}
	return parts
}

// appendToLog adds one log entry per batch. Large bodies go to writes, so that they are written
// before the write lock is taken.
func (j *mergeJob) appendToLog(batches []commit.Batch, writes layer) error {
	entries := make([]logEntry, len(batches))
	err := j.pool.run(len(batches), func(index int) error {
		entries[index] = newLogEntry(batches[index])
		return nil
	})
	for index := range entries {
		j.store.moveBodies(&entries[index], writes)
	}
	j.admission.logEntries = append(j.admission.logEntries, entries...)
	return err
}
