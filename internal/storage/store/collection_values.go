package store

import (
	"context"
	"errors"

	"meshdb/internal/storage/valuestore"
)

// BranchVisitor calls visit with the store of each branch, and fails if one is unreadable.
type BranchVisitor func(visit func(*Store) error) error

// SetBranchVisitor lets the node's collections sweep lazy values. Until then they keep all, since an unknown branch can reference any.
func (s *Store) SetBranchVisitor(visitBranches BranchVisitor) {
	s.options.Values.visitBranches.Store(&visitBranches)
}

var errIncompleteMarks = errors.New("the store can lack versions")

// sweepValues removes the contents that no version of the node or of a branch references.
func (s *Store) sweepValues(ctx context.Context) error {
	visitBranches := s.options.Values.visitBranches.Load()
	if keys, err := s.GetValues().List(); len(keys) == 0 || visitBranches == nil || s.options.BranchName != "" {
		return err
	}
	sweep := s.GetValues().BeginSweep()
	defer sweep.Close()
	err := s.markValues(ctx, sweep)
	if err == nil {
		err = (*visitBranches)(func(branch *Store) error { return branch.markValues(ctx, sweep) })
	}
	if errors.Is(err, errIncompleteMarks) {
		return nil
	} else if err == nil {
		_, err = sweep.RemoveUnmarked(ctx)
	}
	return err
}

func (s *Store) markValues(ctx context.Context, sweep *valuestore.Sweep) error {
	// A running merge job can have reported its references before the sweep began.
	if err := s.mergeLock.acquire(ctx); err != nil {
		return err
	}
	view := s.AcquireView()
	defer view.Release()
	s.mergeLock.release()
	if len(s.GetDamage().ListFindings()) > 0 || len(view.GetGaps().ListRanges()) > 0 {
		return errIncompleteMarks
	}
	return view.ScanLazyValues(ctx, func(stored LazyValue) { sweep.Mark(stored.GetKey()) })
}
