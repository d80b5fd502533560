package kv

import "bytes"

const (
	// maxLookupStepCount is the number of steps to the next key that cost about as much as a seek.
	maxLookupStepCount = 12
	// After steps that do not reach the key, a lookupCursor only seeks for twice as many lookups as the last time, up to this many.
	maxSeekOnlyCount = 64
)

// lookupCursor makes ascending lookups of nearby keys cheaper: it steps to the key instead of seeking.
type lookupCursor struct {
	PebbleCursor
	// If isAtLookup is set, the iterator is at the first key from lastKey on, or past the last unless isValid is set.
	isAtLookup, isValid bool
	lastKey             []byte
	seekOnlyCount       int
	remainingSeekCount  int
}

func (c *lookupCursor) Seek(key []byte) bool {
	c.isAtLookup = false
	return c.PebbleCursor.Seek(key)
}

func (c *lookupCursor) Lookup(key []byte) []byte {
	if value, isKnown := lookupResidentRow(c.Reader, c.Target, key); isKnown {
		c.charge.lookupCount--
		return value
	}
	order, isReached := 1, false
	if c.remainingSeekCount > 0 {
		c.remainingSeekCount--
	} else if c.isAtLookup && bytes.Compare(c.lastKey, key) <= 0 {
		order, isReached = c.stepTo(key)
	}
	if !isReached {
		if c.isValid = c.PebbleCursor.Seek(key); c.isValid {
			order = bytes.Compare(c.GetKey(), key)
		}
	}
	if c.isAtLookup, c.lastKey = true, append(c.lastKey[:0], key...); order != 0 {
		return nil
	}
	return c.GetValue()
}

// stepTo moves to the first key from key on, if that is near, and compares the two.
func (c *lookupCursor) stepTo(key []byte) (order int, isReached bool) {
	for stepCount := 0; c.isValid; stepCount++ {
		if order := bytes.Compare(c.GetKey(), key); order >= 0 {
			c.seekOnlyCount /= 2
			return order, true
		} else if stepCount == maxLookupStepCount {
			c.remainingSeekCount, c.seekOnlyCount = c.seekOnlyCount, min(2*c.seekOnlyCount+1, maxSeekOnlyCount)
			return 1, false
		}
		c.isValid = c.Next()
	}
	return 1, true
}
