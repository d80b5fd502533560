package store

import (
	"context"
	"slices"
	"time"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// commitInGroup commits a small transaction together with those that wait beside it, under one fsync.
// Whichever waiter gets the write lock commits for all.
func (s *Store) commitInGroup(local *localCommit) error {
	local.bodyDigest, local.done = commit.HashBody(local.commit.Body), make(chan struct{})
	s.queueMutex.Lock()
	s.queue = append(s.queue, local)
	s.queueMutex.Unlock()
	select {
	case <-local.done:
	case s.writeLock.slot <- struct{}{}:
		s.commitGroupLocked(s.takeQueue())
		s.writeLock.release()
	case <-s.writeLock.closed:
		for _, waiting := range s.takeQueue() {
			waiting.finish(ErrClosed)
		}
	}
	<-local.done
	return local.err
}

func (s *Store) takeQueue() []*localCommit {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	group := s.queue
	s.queue = nil
	return group
}

func (c *localCommit) finish(err error) {
	c.err = err
	close(c.done)
}

// commitGroupLocked finishes every transaction of queued.
func (s *Store) commitGroupLocked(queued []*localCommit) {
	s.lastGroupTime.Store(new(time.Now()))
	var group []*localCommit
	for _, local := range queued {
		err := local.validateRows(s.view)
		if reserved := s.reservedRows.Load(); reserved != nil && !local.isSerial && haveCommonKey(local.expected, *reserved) {
			err = ErrSerialization
		}
		if err == nil && slices.ContainsFunc(group, func(earlier *localCommit) bool { return haveCommonKey(local.expected, earlier.expected) }) {
			err = ErrSerialization
		}
		if err != nil {
			local.finish(err)
		} else {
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
		local.finish(err)
	}
}

// writeGroupLocked runs validated transactions through the pipeline together and commits them. If several
// together open a conflict, it cannot tell whose that is: it then commits none and returns isAmbiguous.
func (s *Store) writeGroupLocked(group []*localCommit) (isAmbiguous bool, err error) {
	current, epoch := s.view, s.getLocalEpoch()
	if epoch == 0 {
		if epoch, err = s.generateEpoch(); err != nil {
			return false, err
		}
	}
	admitted := newAdmission(s.graph)
	for _, local := range group {
		local.commit.Dot = causal.Dot{Epoch: epoch, Sequence: admitted.getRecord(epoch).Last + 1}
		s.setTime(&local.commit.Header)
		if err := s.admitLocalLocked(admitted, local, current); err != nil {
			return false, err
		}
	}
	applied, err := applyCommits(workerPool{context.Background(), s.options.WorkerCount}, current.state, admitted.commits)
	if len(group) > 1 && (err != nil || applied.opened.getTotal() > 0) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	if err := group[0].validateConstraints(&applied.opened); err != nil {
		return false, err
	}
	admitted.logEntries = []logEntry{newLogEntry(commit.Batch{Commits: copyCommits(admitted.commits)})}
	batch := s.database.NewBatch()
	defer batch.Close()
	if err := applied.writes.writeTo(batch); err != nil {
		return false, err
	}
	if err := s.commitLocked(batch, nil, admitted, applied.after, &localGroup{admitted.commits, applied}); err != nil {
		return false, err
	}
	for _, local := range group {
		local.result.Commit, local.result.ConflictCount = local.commit.Dot, applied.opened.getTotal()
	}
	return false, nil
}
