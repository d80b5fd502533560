package store

import (
	"errors"
	"fmt"
)

// ErrCommitsRefused is followed by the reason of RefuseCommits.
var ErrCommitsRefused = errors.New("this node takes no writes")

// RefuseCommits makes every later local commit of the store and its branches fail. Commits of other nodes still apply.
func (s *Store) RefuseCommits(reason string) {
	s.options.commitRefusal.Store(new(fmt.Errorf("%w: %s", ErrCommitsRefused, reason)))
}

// GetCommitRefusal returns the error of RefuseCommits, or nil.
func (s *Store) GetCommitRefusal() error {
	if reason := s.options.commitRefusal.Load(); reason != nil {
		return *reason
	}
	return nil
}
