package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Cursor reads one space in key order. Ascending seeks are much cheaper than random ones. Keys and values
// are valid until the cursor moves. A read error looks like the end of the space until close returns it.
type Cursor interface {
	Seek(key []byte) bool
	Next() bool
	GetKey() []byte
	GetValue() []byte
	// Lookup returns the value of key, or nil. It leaves the position undefined.
	Lookup(key []byte) []byte
	Close() error
}

// CloseCursor closes reader and stores its read error, which explains any later one, in result.
func CloseCursor(reader Cursor, result *error) {
	if err := reader.Close(); err != nil {
		*result = err
	}
}

// PebbleCursor opens its iterator on first use, since many cursors are never read.
type PebbleCursor struct {
	Reader       pebble.Reader
	Target       Space
	Keys         KeyRange // optional bounds within the space
	Lower, Upper []byte
	Iterator     *pebble.Iterator
	FullKey      []byte
	Err          error
}

func NewPebbleCursor(reader pebble.Reader, target Space) *PebbleCursor {
	return &PebbleCursor{Reader: reader, Target: target}
}

// GetBounds returns the Pebble keys that enclose the cursor's range.
func (c *PebbleCursor) GetBounds() (lower, upper []byte) {
	if c.Lower == nil {
		c.Lower = c.Target.GetKey(c.Keys.Lower)
		if c.Keys.Upper != nil {
			c.Upper = c.Target.GetKey(c.Keys.Upper)
		} else {
			_, c.Upper = c.Target.GetBounds()
		}
	}
	return c.Lower, c.Upper
}

func (c *PebbleCursor) Open() bool {
	if c.Iterator == nil && c.Err == nil {
		lower, upper := c.GetBounds()
		c.Iterator, c.Err = c.Reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	}
	return c.Err == nil
}

// RecordError keeps an iterator's error, which its next seek would clear.
func (c *PebbleCursor) RecordError(valid bool) bool {
	if !valid && c.Err == nil {
		c.Err = c.Iterator.Error()
	}
	return valid
}

func (c *PebbleCursor) Seek(key []byte) bool {
	c.FullKey = c.Target.AppendKey(c.FullKey[:0], key)
	return c.Open() && c.RecordError(c.Iterator.SeekGE(c.FullKey))
}

// SeekBelow moves to the last key below key, or to the last key of the space if key is nil.
func (c *PebbleCursor) SeekBelow(key []byte) bool {
	if key == nil {
		return c.Open() && c.RecordError(c.Iterator.Last())
	}
	c.FullKey = c.Target.AppendKey(c.FullKey[:0], key)
	return c.Open() && c.RecordError(c.Iterator.SeekLT(c.FullKey))
}

func (c *PebbleCursor) Next() bool     { return c.RecordError(c.Iterator.Next()) }
func (c *PebbleCursor) Previous() bool { return c.RecordError(c.Iterator.Prev()) }
func (c *PebbleCursor) GetKey() []byte { return c.Iterator.Key()[SpacePrefixLength:] }

func (c *PebbleCursor) GetValue() []byte {
	value, err := c.Iterator.ValueAndErr()
	if err != nil {
		c.Err = err
	}
	if value == nil {
		return []byte{}
	}
	return value
}

func (c *PebbleCursor) Lookup(key []byte) []byte {
	if c.Seek(key) && bytes.Equal(c.GetKey(), key) {
		return c.GetValue()
	}
	return nil
}

func (c *PebbleCursor) Close() error {
	if c.Iterator != nil {
		c.Err = errors.Join(c.Err, c.Iterator.Close())
		c.Iterator = nil
	}
	return c.Err
}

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
	lower                Cursor
	isLowerValid         bool
	runs                 SortedRuns
	runIndex, entryIndex int
	isAtUpper            bool
	lastSeek             lastSeek
}

func (c *overlayCursor) Seek(key []byte) bool {
	if c.lastSeek.isValidFor(c, key) {
		return c.lastSeek.isValid
	}
	c.isLowerValid = c.lower.Seek(key)
	c.runIndex, c.entryIndex = c.runs.search(key)
	return c.lastSeek.record(key, c.selectSide())
}

func (c *overlayCursor) Next() bool {
	c.lastSeek.isSet = false
	if c.isAtUpper {
		c.advanceUpper()
	} else {
		c.isLowerValid = c.lower.Next()
	}
	return c.selectSide()
}

func (c *overlayCursor) advanceUpper() {
	if c.entryIndex++; c.entryIndex == len(c.runs[c.runIndex].Entries) {
		c.runIndex, c.entryIndex = c.runIndex+1, 0
	}
}

// selectSide selects the side with the lower key, and skips overwritten and deleted keys.
func (c *overlayCursor) selectSide() bool {
	for ; c.runIndex < len(c.runs); c.advanceUpper() {
		current := c.runs[c.runIndex]
		upper := current.Entries[c.entryIndex]
		if c.isLowerValid {
			order := bytes.Compare(c.lower.GetKey(), current.GetKey(upper))
			if order < 0 {
				break
			} else if order == 0 {
				c.isLowerValid = c.lower.Next()
			}
		}
		if !upper.IsDeletion() {
			c.isAtUpper = true
			return true
		}
	}
	c.isAtUpper = false
	return c.isLowerValid
}

func (c *overlayCursor) GetKey() []byte {
	if !c.isAtUpper {
		return c.lower.GetKey()
	}
	return c.runs[c.runIndex].GetKey(c.runs[c.runIndex].Entries[c.entryIndex])
}

func (c *overlayCursor) GetValue() []byte {
	if !c.isAtUpper {
		return c.lower.GetValue()
	}
	return c.runs[c.runIndex].GetValue(c.runs[c.runIndex].Entries[c.entryIndex])
}

func (c *overlayCursor) Lookup(key []byte) []byte {
	c.lastSeek.isSet = false
	if value, found := c.runs.Lookup(key); found {
		return value
	}
	return c.lower.Lookup(key)
}

func (c *overlayCursor) Close() error { return c.lower.Close() }

// KeyRange selects entries of an index by their key components.
type KeyRange struct {
	Lower   []byte // inclusive; nil for no bound
	Upper   []byte // exclusive; nil for no bound
	Reverse bool
}
