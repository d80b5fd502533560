package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/valuestore"
)

// BranchVisitor calls visit with the store of each branch, and fails if one is unreadable.
type BranchVisitor func(visit func(*Store) error) error

// SetBranchVisitor lets the node's collections sweep lazy values. Until then they keep all, since an unknown branch can reference any.
func (s *Store) SetBranchVisitor(visitBranches BranchVisitor) {
	s.options.Values.visitBranches.Store(&visitBranches)
}

// SetLossDetector makes collections keep all lazy values while hasLostCommits returns true, since those commits can reference any.
func (s *Store) SetLossDetector(hasLostCommits func() bool) {
	s.options.Values.hasLostCommits.Store(&hasLostCommits)
}

var errIncompleteMarks = errors.New("the store can lack versions")

// sweepValues removes the contents that no open view and no retained commit of the node or of a branch references.
func (s *Store) sweepValues(ctx context.Context) error {
	visitBranches, hasLostCommits := s.options.Values.visitBranches.Load(), s.options.Values.hasLostCommits.Load()
	if visitBranches == nil || s.options.BranchName != "" || hasLostCommits != nil && (*hasLostCommits)() {
		return nil
	}
	sweep, err := s.GetValues().BeginSweep()
	if sweep == nil {
		return err
	}
	defer sweep.Close()
	if err = s.markValues(ctx, sweep); err == nil && sweep.HasUnmarked() {
		err = (*visitBranches)(func(branch *Store) error { return branch.markValues(ctx, sweep) })
	}
	if errors.Is(err, errIncompleteMarks) {
		return nil
	} else if err == nil {
		_, err = sweep.RemoveUnmarked(ctx)
	}
	return err
}

// EvictValues removes the values of keys, except unconfirmed and leased ones and those that a branch references. No server knows of
// a branch, so none keeps a value for it.
func (s *Store) EvictValues(ctx context.Context, keys []valuestore.Key) (removed valuestore.Totals, _ error) {
	sweep, err := s.GetValues().BeginSweep()
	if sweep == nil {
		return removed, err
	}
	defer sweep.Close()
	sweep.MarkAllExcept(keys)
	if err := s.VisitBranches(func(branch *Store) error { return branch.markValues(ctx, sweep) }); err != nil {
		return removed, fmt.Errorf("no value was evicted, because those of a branch are unknown: %w", err)
	}
	return sweep.RemoveUnmarked(ctx)
}

// VisitBranches calls the BranchVisitor of the node, if it has one.
func (s *Store) VisitBranches(visit func(*Store) error) error {
	if visitBranches := s.options.Values.visitBranches.Load(); visitBranches != nil {
		return (*visitBranches)(visit)
	}
	return nil
}

// markValues reads the log and the earlier views only while the latest view leaves a value unmarked.
func (s *Store) markValues(ctx context.Context, sweep *valuestore.Sweep) error {
	if !sweep.HasUnmarked() {
		return nil
	}
	latest, err := s.acquireViewOfReportedWrites(ctx)
	if err != nil {
		return err
	}
	defer latest.Release()
	if len(s.GetDamage().ListFindings()) > 0 || len(latest.GetGaps().ListRanges()) > 0 {
		return errIncompleteMarks
	}
	mark := func(stored LazyValue) { sweep.Mark(stored.GetKey()) }
	if err = latest.ScanLazyValues(ctx, mark); err == nil && sweep.HasUnmarked() {
		err = latest.scanLoggedReferences(ctx, mark)
	}
	for _, open := range s.listOpenViews() {
		if err == nil && open.number < latest.number && sweep.HasUnmarked() && open.retainIfOpen() {
			err = open.ScanLazyValues(ctx, mark)
			open.Release()
		}
	}
	return err
}

// acquireViewOfReportedWrites returns a view that has every write whose references have been reported, unless that write has failed.
func (s *Store) acquireViewOfReportedWrites(ctx context.Context) (*View, error) {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return nil, err
	}
	defer s.mergeLock.release()
	if err := s.writeLock.acquire(ctx); err != nil {
		return nil, err
	}
	defer s.unlockAndPublish()
	return s.written.Retain(), nil
}

func (s *Store) listOpenViews() []*View {
	s.openViewMutex.Lock()
	defer s.openViewMutex.Unlock()
	return slices.Collect(maps.Keys(s.openViewSet))
}

// scanLoggedReferences visits the references that the retained commits write. Rows can have lost such a version, since a commit that
// no peer has confirmed outlasts the one that superseded it.
func (v *View) scanLoggedReferences(ctx context.Context, visit func(LazyValue)) error {
	var tables []commit.TableID
	for id, table := range v.GetCatalog().Tables {
		if table.MayHoldReferences {
			tables = append(tables, id)
		}
	}
	return v.ScanLog(false, func(block *commitlog.Block) error {
		if summary, err := block.GetSummary(); err != nil || !slices.ContainsFunc(tables, summary.MayChangeTable) {
			return cmp.Or(err, ctx.Err())
		}
		return block.ScanBodies(func(part *commit.Commit) error {
			return cmp.Or(ctx.Err(), scanWrittenReferences(part.Body, func(written LazyValue) error { visit(written); return nil }))
		})
	})
}
