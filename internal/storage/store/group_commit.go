package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
)

// commitInGroup commits a small transaction together with those that queue while it waits for the write lock.
// The first of the queue commits for all.
func (s *Store) commitInGroup(local *localCommit) error {
	local.bodyDigest, local.done = commit.HashBody(local.commit.Body), make(chan struct{})
	s.queueMutex.Lock()
	s.queue = append(s.queue, local)
	isFirst := len(s.queue) == 1
	s.queueMutex.Unlock()
	if isFirst {
		s.commitQueue()
	}
	<-local.done
	return local.err
}

// commitQueue finishes every queued transaction, also if one of them causes a panic.
func (s *Store) commitQueue() {
	err := s.writeLock.acquire(context.Background())
	queued, isLocked := s.takeQueue(), err == nil
	defer func() {
		if isLocked {
			s.unlockAndPublish()
		}
		for _, local := range queued {
			if local.result.Commit.IsZero() {
				local.err = cmp.Or(local.err, err)
			}
			close(local.done)
		}
	}()
	if isLocked {
		err = errGroupPanicked
		s.commitGroupLocked(queued)
		err = nil
	}
}

var errGroupPanicked = errors.New("internal error in a commit that was written together with this one; nothing was stored")

func (s *Store) takeQueue() []*localCommit {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	group := s.queue
	s.queue = nil
	return group
}

// commitGroupLocked writes each transaction of queued, or sets its err.
func (s *Store) commitGroupLocked(queued []*localCommit) {
	concurrent.ReserveCore()
	var group []*localCommit
	for _, local := range queued {
		err := local.validateRows(s.written)
		if reserved := s.reservedRows.Load(); reserved != nil && !local.isSerial && reserved.hasKeyOf(local.expected.inMemory) {
			err = ErrSerialization
		}
		if err == nil && slices.ContainsFunc(group, func(earlier *localCommit) bool { return earlier.expected.hasKeyOf(local.expected.inMemory) }) {
			err = ErrSerialization
		}
		if local.err = err; err == nil {
			group = append(group, local)
		}
	}
	if len(group) == 0 {
		return
	}
	isAmbiguous, err := s.writeGroupLocked(group)
	for _, local := range group {
		if isAmbiguous {
			_, err = s.writeGroupLocked([]*localCommit{local})
		}
		local.err = err
	}
}

// writeGroupLocked runs validated transactions through the pipeline together and commits them. If several
// together open a conflict, it cannot tell whose that is: it then commits none and returns isAmbiguous.
func (s *Store) writeGroupLocked(group []*localCommit) (isAmbiguous bool, err error) {
	current, epoch := s.written, s.GetLocalEpoch()
	if epoch == 0 || s.evictedInserts.needsNewEpoch(epoch, group) {
		if epoch, err = s.generateEpoch(); err != nil {
			return false, err
		}
	}
	admitted := newAdmission(writtenGraph{s})
	for _, local := range group {
		if !local.isReplicated() {
			continue
		}
		local.commit.Dot = causal.Dot{Epoch: epoch, Sequence: admitted.GetRecord(epoch).Last + 1}
		s.setTime(local)
		if err := s.admitLocalLocked(admitted, local, current); err != nil {
			return false, err
		}
	}
	pool := concurrent.Pool{Context: context.Background(), Size: s.options.WorkerCount}
	folded := appendUnreplicated(admitted.Commits, group...)
	admitted.writesLocalTables = len(folded) > len(admitted.Commits)
	applied, err := derive.ApplyCommits(pool, s.observeState(current.state), folded, maxGroupedRowBytes)
	precedesDownload := func(local *localCommit) bool { return local.precedesDownload(current) }
	if len(group) > 1 && (err != nil || applied.Opened.GetTotal() > 0 || slices.ContainsFunc(group, precedesDownload)) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	if err := group[0].validateConstraints(current, &applied); err != nil {
		return false, err
	}
	if len(admitted.Commits) > 0 {
		admitted.LogEntries = []commitlog.Entry{s.log.NewRecentEntry(commit.Batch{Commits: copyCommits(admitted.Commits)})}
	}
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := applied.Writes.WriteTo(batch); err != nil {
		return false, err
	}
	if err := s.commitLocked(batch, nil, admitted, applied.After, &localGroup{folded, applied}); err != nil {
		return false, err
	}
	for _, local := range group {
		local.result.Commit, local.result.ConflictCount = local.commit.Dot, applied.Opened.GetTotal()
	}
	return false, nil
}
