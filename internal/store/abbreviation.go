package store

import (
	"context"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/naming"
)

// AbbreviateSegment is naming.Abbreviate for a segment of the log.
func (s *Store) AbbreviateSegment(segment *commit.Segment, dictionary *commit.Dictionary) (*commit.Segment, error) {
	view := s.AcquireView()
	defer view.Release()
	return naming.Abbreviate(view.state, segment, dictionary)
}

// ExpandBatches is naming.Expand on the latest view.
func (s *Store) ExpandBatches(ctx context.Context, batches []commit.Batch) ([]commit.Batch, error) {
	view := s.AcquireView()
	defer view.Release()
	return naming.Expand(concurrent.Pool{Context: ctx, Size: s.options.WorkerCount}, view.state, batches)
}
