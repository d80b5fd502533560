package engine

// ShowHiddenKeys makes the session's queries see the hidden key of each table without a primary key, as its last column.
// It must precede the session's first statement, whose plan can be reused.
func (s *Session) ShowHiddenKeys() {
	s.commandMutex.Lock()
	defer s.commandMutex.Unlock()
	s.transaction.ShowsHiddenKeys = true
}
