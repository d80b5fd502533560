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
	// UsesFilters makes Lookup faster if the keys are far apart, and slower if several share a block.
	UsesFilters bool
	// UsesRowCache makes Lookup faster for recently used rows, and slower for others.
	UsesRowCache bool
	cachedRow    []byte
	charge       lookupCharge
	stepCount    int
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
		c.Iterator, c.Err = c.Reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, UseL6Filters: c.UsesFilters})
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

// maxSkippingStepCount is the number of a cursor's steps that seek past the overwritten versions of a key, of which a memtable can
// hold thousands. Such a step costs a third more, and a longer scan amortizes the versions (journal/scan-of-hot-rows.md).
const maxSkippingStepCount = 16 << 10

func (c *PebbleCursor) Next() bool {
	if c.stepCount++; c.stepCount <= maxSkippingStepCount {
		return c.RecordError(c.Iterator.NextPrefix()) // a key is its own prefix
	}
	return c.RecordError(c.Iterator.Next())
}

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

// SeekExactly skips the tables whose filters exclude key. Unlike Seek, it does not step over the Pebble tombstones
// that follow an absent key.
func (c *PebbleCursor) SeekExactly(key []byte) bool {
	c.FullKey = c.Target.AppendKey(c.FullKey[:0], key)
	return c.Open() && c.RecordError(c.Iterator.SeekPrefixGE(c.FullKey))
}

func (c *PebbleCursor) Lookup(key []byte) []byte {
	if value, isKnown := lookupResidentRow(c.Reader, c.Target, key); isKnown {
		c.charge.lookupCount--
		return value
	}
	if !c.UsesRowCache {
		return c.lookupStored(key)
	}
	c.FullKey = c.Target.AppendKey(c.FullKey[:0], key)
	cache, snapshot := findRowCache(c.Reader, c.FullKey)
	if cache == nil {
		return c.lookupStored(key)
	}
	value, isCached := cache.appendRow(c.cachedRow[:0], snapshot, c.FullKey)
	if value != nil {
		c.cachedRow = value
	} else if !isCached {
		if value = c.lookupStored(key); c.Err == nil {
			cache.addRow(snapshot, c.FullKey, value, false)
		}
	}
	return value
}

func (c *PebbleCursor) lookupStored(key []byte) []byte {
	if c.UsesFilters && c.SeekExactly(key) || !c.UsesFilters && c.Seek(key) && bytes.Equal(c.GetKey(), key) {
		return c.GetValue()
	}
	return nil
}

func (c *PebbleCursor) Close() error {
	if charge := &c.charge; charge.resident != nil && charge.lookupCount > 0 {
		charge.resident.addLookupCost(c.Target.ID, int64(charge.lookupCount*charge.cost), charge.rowCount)
		charge.lookupCount = 0
	}
	if c.Iterator != nil {
		c.Err = errors.Join(c.Err, c.Iterator.Close())
		c.Iterator = nil
	}
	return c.Err
}

// KeyRange selects entries of an index by their key components.
type KeyRange struct {
	Lower   []byte // inclusive; nil for no bound
	Upper   []byte // exclusive; nil for no bound
	Reverse bool
}
