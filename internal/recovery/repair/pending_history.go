package repair

import (
	"meshdb/internal/model/commit"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/sync/statesync"
)

// A peer whose history is pending gives the target rows without their commits. The damaged log can hold the only copy of those.

// restorePendingCommits fills the gaps of the target's log, up to the first commit that is unreadable.
func (r *logRestoration) restorePendingCommits() error {
	gaps := r.target.GetGaps()
	if r.evidence.IsBranch || len(gaps) == 0 {
		return nil
	}
	entries, err := evidence.LoadLogEntries(r.ctx, r.damaged, gaps.Overlaps)
	if err != nil {
		return err
	}
	replica, err := statesync.OpenReplica(r.target.Store)
	// Only the first gap can be filled.
	for index := 0; err == nil && index < len(gaps) && len(r.target.GetGaps()) == len(gaps)-index; index++ {
		err = r.backfillGap(replica, gaps[index], entries)
	}
	return err
}

func (r *logRestoration) backfillGap(replica *statesync.Replica, gap *commitlog.Gap, entries []*evidence.LogEntry) error {
	var segments []*commit.Segment
	byteCount := 0
	for index, entry := range entries {
		var selected commit.Batch
		for _, read := range entry.DecodeCommits() {
			// An error means that a dependency is unreadable.
			if remaining, removed, err := gap.Remove([]commit.Commit{read}); err == nil {
				gap, selected.Commits = remaining, append(selected.Commits, removed...)
			}
		}
		for _, batch := range splitConsecutive(selected.Commits) {
			segments = append(segments, commit.EncodeSegment(batch.Commits))
		}
		if byteCount += selected.GetDecodedBytes(); byteCount >= r.target.GetOptions().StepBytes || index == len(entries)-1 {
			if err := replica.Backfill(r.ctx, segments); err != nil {
				return err
			}
			segments, byteCount = nil, 0
		}
	}
	return nil
}
