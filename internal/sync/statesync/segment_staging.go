package statesync

import (
	"context"

	"meshdb/internal/base/memory"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/keyprefix"
)

// This file implements replication.SegmentStager. Only one of its methods runs at a time.

// StageSegment returns the segment of batch with full keys, and keeps it for ApplyStagedSegments if the disk has room. Its
// ancestors are applied or staged. The only error is that of keyprefix.Expander.
func (r *Replica) StageSegment(batch commit.Batch) (*commit.Segment, error) {
	view := r.Store.AcquireView()
	defer view.Release()
	if batch.Dictionary != nil {
		defer r.Store.ShrinkCache()()
	}
	segment, err := r.expander.Expand(view.GetState(), batch)
	if err == nil {
		r.stagedSegments.appendSegment(segment)
	}
	return segment, err
}

// ReleaseStagingMemory frees the keys that StageSegment has cached, before a merge allocates its own memory.
func (r *Replica) ReleaseStagingMemory() {
	// Without a collection, the heap would keep the size that these keys gave it.
	const minCollectedKeyCount = 1 << 19
	if r.expander.ReleaseStoredKeys() >= minCollectedKeyCount {
		memory.ReleaseFreeMemory()
	}
}

// DiscardStagedSegments forgets every segment of StageSegment.
func (r *Replica) DiscardStagedSegments() {
	r.expander = keyprefix.Expander{}
	r.stagedSegments.removeFile()
}

// HasStagedSegments reports whether ApplyStagedSegments has work.
func (r *Replica) HasStagedSegments() bool {
	return r.stagedSegments.isPresent() || r.stagedHistory.isPresent()
}

// ApplyStagedSegments merges and discards the commits and the history that an earlier process has staged.
func (r *Replica) ApplyStagedSegments(ctx context.Context) {
	r.stagedSegments.recoverSegments(ctx, func(ctx context.Context, segments []*commit.Segment) error {
		batches := make([]commit.Batch, len(segments))
		for index, segment := range segments {
			batches[index].Segment = segment
		}
		_, err := r.Store.Apply(ctx, batches)
		return err
	})
	r.stagedHistory.recoverSegments(ctx, r.Backfill)
}
