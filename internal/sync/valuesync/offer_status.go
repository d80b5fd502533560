package valuesync

// HasOfferedPins reports whether the peer has yet to answer for, or to fetch, a value that this node has offered.
func (l *Link) HasOfferedPins() bool {
	l.exchange.mutex.Lock()
	defer l.exchange.mutex.Unlock()
	return len(l.offeredPins) > 0
}
