package kv

import (
	"bytes"
	"errors"
)

// writeReader reads pending writes in key order. The value of a deletion is nil.
type writeReader interface {
	Seek(key []byte) bool
	Next() bool
	GetKey() []byte
	GetValue() []byte
	Close() error
}

// runReader is the writeReader of writes in memory.
type runReader struct {
	runs                 SortedRuns
	runIndex, entryIndex int
}

func (r *runReader) Seek(key []byte) bool {
	r.runIndex, r.entryIndex = r.runs.Search(key)
	return r.runIndex < len(r.runs)
}

func (r *runReader) Next() bool {
	if r.entryIndex++; r.entryIndex == len(r.runs[r.runIndex].Entries) {
		r.runIndex, r.entryIndex = r.runIndex+1, 0
	}
	return r.runIndex < len(r.runs)
}

func (r *runReader) getEntry() Entry  { return r.runs[r.runIndex].Entries[r.entryIndex] }
func (r *runReader) GetKey() []byte   { return r.runs[r.runIndex].GetKey(r.getEntry()) }
func (r *runReader) GetValue() []byte { return r.runs[r.runIndex].GetValue(r.getEntry()) }
func (*runReader) Close() error       { return nil }

// lastSeek remembers a cursor's seek until the cursor moves. A seek steps over every pending deletion up to
// the next key, so without it ascending seeks into n adjacent deletions would take n² steps.
type lastSeek struct {
	key            []byte
	isSet, isValid bool
}

func (s *lastSeek) record(key []byte, isValid bool) bool {
	s.key, s.isSet, s.isValid = append(s.key[:0], key...), true, isValid
	return isValid
}

// isValidFor reports whether a seek of key would leave reader where it is.
func (s *lastSeek) isValidFor(reader Cursor, key []byte) bool {
	return s.isSet && bytes.Compare(s.key, key) <= 0 && (!s.isValid || bytes.Compare(key, reader.GetKey()) <= 0)
}

// overlayCursor reads a lower cursor with pending writes applied on top.
type overlayCursor struct {
	lower                                 Cursor
	upper                                 writeReader
	isLowerValid, isUpperValid, isAtUpper bool
	lastSeek                              lastSeek
}

func (c *overlayCursor) Seek(key []byte) bool {
	if c.lastSeek.isValidFor(c, key) {
		return c.lastSeek.isValid
	}
	c.isLowerValid, c.isUpperValid = c.lower.Seek(key), c.upper.Seek(key)
	return c.lastSeek.record(key, c.selectSide())
}

func (c *overlayCursor) Next() bool {
	c.lastSeek.isSet = false
	if c.isAtUpper {
		c.isUpperValid = c.upper.Next()
	} else {
		c.isLowerValid = c.lower.Next()
	}
	return c.selectSide()
}

// selectSide selects the side with the lower key, and skips overwritten and deleted keys.
func (c *overlayCursor) selectSide() bool {
	for c.isAtUpper = false; c.isUpperValid; c.isUpperValid = c.upper.Next() {
		if c.isLowerValid {
			if order := bytes.Compare(c.lower.GetKey(), c.upper.GetKey()); order < 0 {
				break
			} else if order == 0 {
				c.isLowerValid = c.lower.Next()
			}
		}
		if c.isAtUpper = c.upper.GetValue() != nil; c.isAtUpper {
			return true
		}
	}
	return c.isLowerValid
}

func (c *overlayCursor) GetKey() []byte {
	if c.isAtUpper {
		return c.upper.GetKey()
	}
	return c.lower.GetKey()
}

func (c *overlayCursor) GetValue() []byte {
	if c.isAtUpper {
		return c.upper.GetValue()
	}
	return c.lower.GetValue()
}

func (c *overlayCursor) Lookup(key []byte) []byte {
	c.lastSeek.isSet = false
	if c.upper.Seek(key) && bytes.Equal(c.upper.GetKey(), key) {
		return c.upper.GetValue()
	}
	return c.lower.Lookup(key)
}

func (c *overlayCursor) Close() error { return errors.Join(c.upper.Close(), c.lower.Close()) }
