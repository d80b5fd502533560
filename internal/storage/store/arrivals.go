package store

import (
	"cmp"
	"context"
	"errors"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/retentionclock"
)

// idleAgeInterval bounds the running time that a crash takes off an idle node's age.
const idleAgeInterval = time.Hour

// RecordArrivals stores the store's age, and that its commits have arrived by now. The store calls it by itself
// unless Options.DisableBackgroundWork is set.
func (s *Store) RecordArrivals() error { return s.age.RecordArrivals(s.options.Now()) }

// FindCommitsArrivedBefore returns commits that had certainly arrived before bound, on this node's wall clock.
func (s *Store) FindCommitsArrivedBefore(bound time.Time) (*causal.CommitSet, error) {
	return s.age.FindCommitsArrivedBefore(bound)
}

// ReadArrivalOrder returns the order in which the store's commits are recorded to have arrived.
func (s *Store) ReadArrivalOrder() (*retentionclock.ArrivalOrder, error) {
	return s.age.ReadArrivalOrder()
}

// GetAge returns the reading of the clock that retention uses.
func (s *Store) GetAge() time.Duration { return s.age.GetAge() }

// ReadUptime returns a reading for a peer's ObserveUptime.
func (s *Store) ReadUptime() retentionclock.UptimeReading { return s.age.ReadUptime() }

// ObserveUptime records a peer's recent reading, which can confirm this node's downtime.
func (s *Store) ObserveUptime(reading retentionclock.UptimeReading) error {
	return s.age.ObserveUptime(reading, s.options.Now())
}

// runAgeClock records arrivals soon after each change and when ctx ends. Otherwise it wakes once an hour.
func (s *Store) runAgeClock(ctx context.Context) {
	for isClosing := false; !isClosing; {
		view := s.AcquireView()
		superseded := view.GetSuperseded()
		view.Release()
		isClosing = concurrent.Sleep(ctx, retentionclock.ArrivalInterval) != nil
		if err := cmp.Or(s.RecordArrivals(), s.timeline.Save()); err != nil && !errors.Is(err, disk.ErrFull) {
			s.options.Logger.Error("recording the age of commits failed", "error", err)
		}
		select {
		case <-superseded:
		case <-time.After(idleAgeInterval):
		case <-ctx.Done():
		}
	}
}
