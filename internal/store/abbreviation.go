package store

import (
	"meshdb/internal/commit"
	"meshdb/internal/naming"
)

// AbbreviateSegment is naming.Abbreviate for a segment of the log.
func (s *Store) AbbreviateSegment(segment *commit.Segment, dictionary *commit.Dictionary) (*commit.Segment, error) {
	view := s.AcquireView()
	defer view.Release()
	return naming.Abbreviate(view.state, segment, dictionary)
}
