package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/retentionclock"
)

const (
	// maxCollectionInterval bounds how late RunCollector collects. A pass can rewrite every table that changed,
	// so it is not worth running more often.
	maxCollectionInterval = 24 * time.Hour
	// agePollInterval bounds how late RunCollector notices downtime that a peer has confirmed.
	agePollInterval = 10 * time.Minute
	// maxGapAge is how long collection waits for history that no peer delivers.
	maxGapAge = 90 * 24 * time.Hour
)

// CollectionResult counts what CollectGarbage removed.
type CollectionResult struct {
	TombstonesCollected int64 `json:"tombstones_collected"`
	CommitsPruned       int64 `json:"commits_pruned"`
}

// CollectGarbage prunes the commits that arrived at least olderThan ago and that another node holds, drops
// the history that they superseded, turns their tombstones into deletion markers, and returns the disk space.
// It keeps the tombstones that open conflicts need. Tables and conflicts do not change.
//
// olderThan is measured by the age clock. Each step is atomic, and a later call completes an interrupted one.
func (s *Store) CollectGarbage(ctx context.Context, olderThan time.Duration) (CollectionResult, error) {
	expired, err := s.findExpiredCommits(olderThan)
	if err == nil {
		err = s.collectLocalDeletions(ctx, olderThan)
	}
	if err != nil {
		return CollectionResult{}, err
	}
	result, err := s.collectExpired(ctx, expired)
	if err != nil {
		return result, err
	}
	return result, s.sweepValues(ctx)
}

// RunCollector collects what is older than retention periodically, and logs its errors, until ctx ends. It
// must return before the store is closed. While no commit expires, it reads no table.
func (s *Store) RunCollector(ctx context.Context, retention time.Duration) {
	interval := min(max(retention/retentionclock.AgeResolution, retentionclock.ArrivalInterval), maxCollectionInterval)
	var collected *causal.CommitSet
	// The schedule follows the age clock, so a node that restarts more often than interval still collects.
	for period := s.age.GetAge() / interval; concurrent.Sleep(ctx, min(interval-s.age.GetAge()%interval, agePollInterval)) == nil; {
		previous := period
		if period = s.age.GetAge() / interval; period == previous {
			continue
		}
		expired, err := s.findExpiredCommits(retention)
		if err == nil && expired.CountMissing(collected) > 0 {
			var result CollectionResult
			if result, err = s.collectExpired(ctx, expired); err == nil {
				collected, err = expired, s.sweepValues(ctx)
				s.options.Logger.Debug("collected garbage", "tombstones", result.TombstonesCollected, "commits", result.CommitsPruned)
			}
		}
		if err := errors.Join(err, s.runCleanup(), s.collectLocalDeletions(ctx, retention)); err != nil && ctx.Err() == nil {
			s.options.Logger.Error("garbage collection failed", "error", err)
		}
	}
}

// findExpiredCommits returns the commits that arrived at least olderThan ago, except unconfirmed ones, the tail, those
// in a gap of the log, and erasures that are in a conflict.
func (s *Store) findExpiredCommits(olderThan time.Duration) (*causal.CommitSet, error) {
	if olderThan < 0 {
		return nil, fmt.Errorf("the age %s of the history to collect must not be negative", olderThan)
	}
	if err := s.RecordArrivals(); err != nil {
		return nil, err
	} else if s.options.BeforeCollection != nil {
		s.options.BeforeCollection()
	}
	checkReads := s.graph.WatchReads()
	expired, err := s.age.FindArrivedCommits(olderThan)
	if err != nil {
		return nil, err
	}
	abandoned, err := s.age.FindArrivedCommits(maxGapAge)
	if err != nil {
		return nil, err
	}
	view := s.AcquireView()
	defer view.Release()
	expired.Truncate(s.ListUnconfirmed())
	expired.Truncate(view.ListTail())
	expired.Truncate(slices.DeleteFunc(view.GetGaps().ListRanges(), func(pending causal.Range) bool { return pending.Last <= abandoned.GetLast(pending.Epoch) }))
	for _, open := range view.GetCatalog().Conflicts {
		if open.NeedsHistory() {
			expired.SetLast(open.Commit.Epoch, 0) // a schema commit is the first of its epoch
		}
	}
	return expired, checkReads()
}

func (s *Store) collectExpired(ctx context.Context, expired *causal.CommitSet) (result CollectionResult, err error) {
	if err := s.collectionLock.acquire(ctx); err != nil {
		return result, err
	}
	defer s.collectionLock.release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	if err := s.runCleanup(); err != nil || expired.IsEmpty() {
		return result, err
	}
	s.options.BeforePrune(ctx, expired)
	checkReads := s.graph.WatchReads()
	unexpired := s.listUnexpired(expired)
	isSmallChange, err := s.recordPrunedRows(ctx, unexpired)
	if err != nil && !errors.Is(err, disk.ErrFull) {
		return result, err
	}

	if err := s.collectArrivals(ctx, expired); err != nil {
		return result, err
	}

	// The log goes first: a retained commit must have its history, and on a full disk the log's space
	// is the cheapest to return.
	result.CommitsPruned, err = s.pruneCommits(ctx, unexpired)
	if err = cmp.Or(err, checkReads()); err != nil {
		return result, err
	}
	isTrimmed, err := s.TrimLog(ctx)
	if err == nil && isTrimmed {
		err = s.compactLog(ctx, isSmallChange)
	}
	if err != nil {
		return result, err
	}
	rows := rowCollector{store: s, expired: expired}
	err = rows.collectTables(ctx)
	result.TombstonesCollected = rows.tombstoneCount
	return result, err
}

// SetCleanup makes every collection call cleanup, with which a package that keeps files beside the store's expires them.
func (s *Store) SetCleanup(cleanup func() error) { s.cleanup.Store(&cleanup) }

func (s *Store) runCleanup() error {
	if cleanup := s.cleanup.Load(); cleanup != nil {
		return errors.Join((*cleanup)(), s.expireSavedChanges(s.lifetime))
	}
	return s.expireSavedChanges(s.lifetime)
}
