package store

import (
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// maxClockLead is how far a commit's clock can be ahead of the wall time, and still serve as the time of its writes.
const maxClockLead = time.Second

// SetClockOffset records the wall time of this node minus that of its servers. It is zero while they agree.
func (s *Store) SetClockOffset(offset time.Duration) { s.clockOffset.Store(int64(offset)) }

// GetClockLead returns how far the highest clock of the commits is ahead of the wall time, or zero.
func (s *Store) GetClockLead() time.Duration {
	return max(0, causal.Clock(s.clock.Load()).GetTime().Sub(s.options.Now()))
}

// readWriteTime returns the merge.WriteTime of a commit of kind that the transaction makes now. Where this node and its servers disagree,
// it is the earlier of their times. Then, and at cluster version 5, it can only open a conflict.
func (t *Transaction) readWriteTime(kind commit.Kind) merge.WriteTime {
	offset, now := time.Duration(t.store.clockOffset.Load()), t.store.options.Now()
	writtenAt := now.Add(-max(0, offset))
	lead := causal.Clock(t.store.clock.Load()).Advance(now).GetTime().Sub(writtenAt)
	if kind != commit.KindWrite || len(t.pending.changes) > 0 || lead <= maxClockLead {
		return merge.WriteTime{}
	}
	isRanking := offset == 0 && t.view.RequireClusterVersion(6, "ranking by the time of a write") == nil
	return merge.WriteTime{Clock: causal.Clock(0).Advance(writtenAt), IsRanking: isRanking}
}
