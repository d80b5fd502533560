package store

import (
	"time"

	"meshdb/internal/model/causal"
)

// SetClockOffset records the wall time of this node minus that of its servers. It is zero while they agree.
func (s *Store) SetClockOffset(offset time.Duration) { s.clockOffset.Store(int64(offset)) }

// GetClockLead returns how far the highest clock of the commits is ahead of the wall time, or zero.
func (s *Store) GetClockLead() time.Duration {
	return max(0, causal.Clock(s.clock.Load()).GetTime().Sub(s.options.Now()))
}
