package store

// SetWritesPaused starts or ends a delay of the replicated commits of concurrent transactions. Calls must not overlap.
func (s *Store) SetWritesPaused(isPaused bool) {
	if resumed := s.writesResumed.Load(); isPaused && resumed == nil {
		s.writesResumed.Store(new(make(chan struct{})))
	} else if !isPaused && resumed != nil {
		s.writesResumed.Store(nil)
		close(*resumed)
	}
}

// waitWhileWritesPaused fails if the pause has ended with another scope than that of the commit's snapshot. It does not delay a transaction with
// the merge lock, which the awaited download needs.
func (c *localCommit) waitWhileWritesPaused() error {
	s := c.base.Store
	resumed := s.writesResumed.Load()
	if resumed == nil || c.isSerial || !c.isReplicated() {
		return nil
	}
	select {
	case <-*resumed:
	case <-s.lifetime.Done():
		return ErrClosed
	}
	current := s.AcquireView()
	defer current.Release()
	if before := c.base.GetScope(); before != nil && before.Name != current.GetScope().Name {
		return ErrSerialization
	}
	return nil
}
