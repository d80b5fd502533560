package store

import (
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/keyprefix"
)

// AbbreviateSegment is keyprefix.Abbreviate for a segment of the log.
func (s *Store) AbbreviateSegment(segment *commit.Segment, dictionary *commit.Dictionary) (*commit.Segment, error) {
	view := s.AcquireView()
	defer view.Release()
	return keyprefix.Abbreviate(view.state, segment, dictionary)
}
