// Package statesync transfers rows instead of commits: it exports what a peer lacks of a view, stages the received
// chunks durably, and joins them into a store as one merge job. A long log follows the join (backfill.go).
package statesync

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/keyprefix"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

func markInvalidSnapshot(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", snapshot.ErrInvalid, err)
}

// commitStore is the part of a store that a Replica passes on to package replication unchanged.
type commitStore interface {
	GetGraph() *causal.Graph
	GetGaps() commitlog.Gaps
	ApplyArriving(ctx context.Context, batches []commit.Batch, takeMore func() []commit.Batch) (commit.ApplyResult, error)
	ExpectMerge()
	Confirm(commits causal.Set) error
	AbandonHistory(ctx context.Context, coverage causal.Coverage) error
	AbbreviateSegment(segment *commit.Segment, dictionary *commit.Dictionary) (*commit.Segment, error)
}

// Replica exports and joins the snapshots of a store. It is safe for concurrent use, and ends with the store.
type Replica struct {
	commitStore
	Store                         *store.Store
	staging                       snapshotStaging
	stagedSegments, stagedHistory segmentFile
	expander                      keyprefix.Expander
	exports                       sharedExports
	lastEstimate                  backlogEstimate
	needsFullKeys                 atomic.Bool
	// joinLock lets one ApplySnapshot run at a time, and guards lastJoinedID.
	joinLock     *semaphore.Weighted
	lastJoinedID snapshot.ID
}

// OpenReplica finds the snapshots that are staged in the directory of source. A store has at most one Replica.
func OpenReplica(source *store.Store) (*Replica, error) {
	r := &Replica{commitStore: source, Store: source, joinLock: semaphore.NewWeighted(1)}
	r.stagedSegments, r.stagedHistory = r.newSegmentFile("staged-segments"), r.newSegmentFile("staged-history")
	if err := r.loadStagedSnapshots(); err != nil {
		return nil, fmt.Errorf("reading the staged snapshots of %s: %w", source.GetOptions().Directory, err)
	}
	source.SetCleanup(r.discardAbandonedSnapshots)
	return r, nil
}

// ReadHistory is ReadSegments, except that it first visits the commits that precede, in the log, the first gap that ranges overlap.
// None of them depends on a commit in that gap. Before a commitlog.SkippedError, it visits those that depend on no skipped one.
func (r *Replica) ReadHistory(ranges []causal.Range, visit func(*commit.Segment) error) error {
	return r.StreamHistory(ranges, visit, nil)
}

// StreamHistory is to ReadHistory what StreamSegments is to ReadSegments.
func (r *Replica) StreamHistory(ranges []causal.Range, visit func(*commit.Segment) error, visitParts func([]byte, commitlog.BodyParts) error) error {
	view := r.Store.AcquireView()
	defer view.Release()
	available, isComplete, err := view.SelectBeforeGaps(ranges)
	var skipped *commitlog.SkippedError
	if err == nil {
		available, skipped, err = view.SelectKept(available)
	}
	if err == nil && len(available) > 0 {
		err = r.StreamSegments(available, visit, visitParts)
	}
	if err == nil && skipped != nil {
		return skipped
	}
	if err == nil && !isComplete {
		return fmt.Errorf("%w: %w", commitlog.ErrPruned, commitlog.ErrHistoryPending)
	}
	return err
}

// ReadSegments reads from the latest view, which holds every commit in the graph.
func (r *Replica) ReadSegments(ranges []causal.Range, visit func(*commit.Segment) error) error {
	return r.StreamSegments(ranges, visit, nil)
}

// StreamSegments is ReadSegments with the visitParts of commitlog.Reader.StreamSegments.
func (r *Replica) StreamSegments(ranges []causal.Range, visit func(*commit.Segment) error, visitParts func([]byte, commitlog.BodyParts) error) error {
	view := r.Store.AcquireView()
	defer view.Release()
	err := view.StreamSegments(ranges, visit, visitParts)
	if errors.Is(err, commitlog.ErrHistoryPending) || kv.IsDamage(err) && r.Store.CheckFiles(r.Store.GetLifetime()) == nil {
		// The peer then asks for a state sync, which sends the rows and whatever the log holds.
		return fmt.Errorf("%w: %w", commitlog.ErrPruned, err)
	}
	return err
}
