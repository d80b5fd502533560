package store

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/kv"
)

// GetGaps returns the gaps of the latest view's log. They include those of every commit that the graph had before the call.
func (s *Store) GetGaps() commitlog.Gaps {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	return s.view.GetGaps()
}

// AbandonHistory gives up the pending commits in coverage, because no peer retains them. The log keeps the commits that it has.
func (s *Store) AbandonHistory(ctx context.Context, coverage causal.Coverage) error {
	prunedCount, err := s.runWithRecordsLocked(ctx, func() (int64, error) {
		admitted, gaps := newAdmission(writtenGraph{s}), s.GetGaps()
		admitted.abandoned = coverage
		for epoch, last := range coverage {
			record := admitted.GetRecord(epoch)
			record.SkipHistory(last)
			admitted.Records[epoch] = record
		}
		remaining := gaps.RemovePruned(func(epoch causal.Epoch) uint64 { return coverage[epoch] })
		return gaps.CountCommits() - remaining.CountCommits(), s.commitRecordsLocked(admitted)
	})
	if err == nil {
		s.options.Logger.Info("pruned commits whose history the peers no longer retain", "commits", prunedCount)
	}
	return err
}

// writeLog adds the log entries and the changed gaps to batch, and updates next.
func (a *admission) writeLog(batch *pebble.Batch, next *summary) error {
	previous, position := next.gaps, &next.nextPosition
	if a.RemainingGap != nil {
		remaining := *a.RemainingGap
		next.gaps, position = append(commitlog.Gaps{&remaining}, previous[1:]...), &remaining.NextPosition
	} else if a.FirstEntryPosition != nil {
		position = new(*a.FirstEntryPosition)
	}
	next.nextPosition += a.SkippedPositionCount
	for _, added := range a.LogEntries {
		if err := added.Write(batch, *position); err != nil {
			return err
		}
		*position++
	}
	if a.AddedGap != nil {
		added := *a.AddedGap
		added.NextPosition = next.nextPosition
		added.EndPosition = added.NextPosition + uint64(causal.CountCommits(added.ListRanges()))
		next.gaps, next.nextPosition = append(slices.Clip(next.gaps), &added), added.EndPosition
	}
	if len(next.gaps) == 0 || !a.lastLocal.IsZero() {
		return nil
	}
	// A commit stays pending when a state sync skips a later one, since a peer can have kept it.
	next.gaps = next.gaps.RemovePruned(func(epoch causal.Epoch) uint64 { return max(a.GetRecord(epoch).GetLastExpired(), a.abandoned[epoch]) })
	if slices.Equal(next.gaps, previous) {
		return nil
	}
	if len(previous.SelectLackingRowHistory()) > 0 && len(next.gaps.SelectLackingRowHistory()) == 0 {
		if err := batch.DeleteRange([]byte{kv.KindSuperseded}, []byte{kv.KindSuperseded + 1}, nil); err != nil {
			return err
		}
	}
	return next.gaps.Write(batch)
}
