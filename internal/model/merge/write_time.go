package merge

import (
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// A commit's clock exceeds those of its ancestors, so after one commit from a wall clock that is ahead, all clocks only count commits
// until the wall time catches up. A SQL write under the policy latest then records its wall time, as a copy records the clock of its original.

// WriteTime is the time of a commit whose clock is ahead of it. The zero WriteTime is that of any other commit.
type WriteTime struct {
	Clock causal.Clock
	// IsRanking makes the writes rank by Clock. Otherwise they rank by the clock of their commit, and hiding a later write is a conflict.
	IsRanking bool
}

// rankingTimeSubject marks a write with WriteTime.IsRanking. It does not count in a copy. Cluster version 5 lacks it.
const rankingTimeSubject = math.MaxUint32 - 17

func (v *Version) ranksByWriteTime() bool { return v.hasSubject(rankingTimeSubject) && v.isOwnWrite() }

// markWriteTime applies to write, a SQL write of column. Only the clock of its commit is certain to outrank a version that the write leaves.
func (b *writeBuilder) markWriteTime(column *schema.Column, write *commit.Write) {
	if b.Time.Clock == 0 || column.Policy != schema.PolicyLatest || !write.Origin.IsZero() {
		return
	}
	write.Marks = ReferenceMarks(write.Marks.GetList()).withClock(b.Time.Clock)
	if b.Time.IsRanking && !slices.ContainsFunc(b.row.getCurrentRegister(column), func(version Version) bool {
		return version.Priority == commit.Direct && !slices.Contains(b.operation.Supersedes, version.GetReference())
	}) {
		write.Marks = commit.NewMarks(append(write.Marks.GetList(), commit.Mark{Subject: rankingTimeSubject}))
	}
}
