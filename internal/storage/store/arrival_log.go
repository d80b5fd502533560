package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/derive"
)

// timelineKey is the local key of the node's arrivallog.Timeline.
const timelineKey = "arrivals/timeline"

func (s *Store) openTimeline() error {
	if s.options.TimelineOwner != nil {
		s.timeline = s.options.TimelineOwner.timeline
		return nil
	}
	encoded, err := s.GetLocal(timelineKey)
	s.timeline = arrivallog.OpenTimeline(encoded, arrivallog.TimelineOptions{
		Now: s.options.Now, GetUptime: s.options.GetUptime,
		Save: func(encoded []byte, isDurable bool) error { return s.SetLocal(timelineKey, encoded, isDurable) },
	})
	return err
}

// GetTimeline returns the timeline of the node and its branches.
func (s *Store) GetTimeline() *arrivallog.Timeline { return s.timeline }

// GetOrdinal returns the ordinal of the view's state in the arrival log.
func (v *View) GetOrdinal() uint64 { return v.summary.lastArrival.Ordinal }

// NewArrivalReader returns a reader of the arrival log, which is valid while the view is held.
func (v *View) NewArrivalReader() *arrivallog.Reader {
	return &arrivallog.Reader{State: v.state.State, Graph: v.Store.graph, Paths: v.summary.paths, Last: v.summary.lastArrival, Timeline: v.Store.timeline}
}

// writeArrival adds to batch the record and the notes of the write that leads from current to next, and sets next.lastArrival.
func (a *admission) writeArrival(batch *pebble.Batch, current *View, next *summary, after derive.State) error {
	effects := cmp.Or(after.SideEffects, new(derive.SideEffects))
	kind := a.arrivalKind
	if kind == arrivallog.KindCommits && next.commitCount == current.summary.commitCount {
		if len(effects.Suppressions) == 0 {
			return arrivallog.WriteNotes(batch, current.GetOrdinal(), effects, current.state)
		}
		kind = arrivallog.KindRows // a rebuild of derived data changes what is shown
	}
	log := current.NewArrivalReader()
	next.lastArrival = arrivallog.NewRecord(kind, current.Store.timeline.ReadClock(), next.getCommitSet())
	record := &next.lastArrival
	switch kind {
	case arrivallog.KindStart:
		return log.Restart(batch, record)
	case arrivallog.KindRows:
		return cmp.Or(log.Append(batch, record, next.paths), current.Store.saveChangesLocked(batch, current, after, record))
	case arrivallog.KindCommits, arrivallog.KindRestore:
	}
	for epoch, extended := range a.Records {
		added := causal.Range{Epoch: epoch, First: 1, Last: extended.Last}
		if stored := a.graph.FindRecord(epoch); stored != nil {
			added.First = stored.Last + 1
		}
		if added.First <= added.Last {
			record.Commits = append(record.Commits, added)
		}
	}
	causal.SortRanges(record.Commits)
	if err := log.Append(batch, record, next.paths); err != nil {
		return err
	}
	return errors.Join(arrivallog.WriteNotes(batch, record.Ordinal, effects, current.state), arrivallog.WriteIndirectKeys(batch, record.Ordinal, effects))
}

// RestartArrivalLog makes the present state the oldest that AS OF and the change feed know, and invalidates every cursor. It is for a
// store whose earlier writes are not those that its users saw.
func (s *Store) RestartArrivalLog(ctx context.Context) error {
	if err := s.writeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.unlockAndPublish()
	batch, admitted := s.database.NewBatch(), newAdmission(writtenGraph{s})
	defer batch.Close()
	admitted.arrivalKind, admitted.isCollection = arrivallog.KindStart, true
	return s.commitLocked(batch, nil, admitted, s.written.state, nil)
}

// AcquireCompleteView is AcquireView after every write that has taken its time of arrival is durable.
func (s *Store) AcquireCompleteView(ctx context.Context) (*View, error) {
	if err := s.writeLock.acquire(ctx); err != nil {
		return nil, err
	}
	s.unlockAndPublish()
	return s.AcquireView(), nil
}

// collectArrivals removes the states that need the history of expired. Each later view lacks them.
func (s *Store) collectArrivals(ctx context.Context, expired *causal.CommitSet) error {
	view := s.AcquireView()
	defer view.Release()
	checkReads := s.graph.WatchReads()
	if err := s.commitDurably(func(batch *pebble.Batch) error {
		return cmp.Or(view.NewArrivalReader().Collect(batch, expired), checkReads())
	}); err != nil {
		return err
	}
	return s.refreshView(ctx)
}
