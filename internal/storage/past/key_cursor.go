package past

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sort"

	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/kv"
)

// keyCursor visits, within a range, the keys that a space has now together with others that it can have had: for rows those with a
// note, and for an index its former entries. It must be closed.
type keyCursor struct {
	stored kv.PebbleCursor
	notes  *kv.PebbleCursor // nil unless the space is of rows that have notes
	former *kv.Run          // nil unless it is of an index
	// skipsStored leaves only the keys of former.
	skipsStored bool

	keys        kv.KeyRange
	formerIndex int
	// storedKey and otherKey are nil at the end of their sequence.
	storedKey, otherKey              []byte
	isStarted, isAtStored, isAtOther bool
}

// newRowCursor returns a cursor over the primary keys of the table.
func (r *tableReader) newRowCursor() *keyCursor {
	c := &keyCursor{stored: kv.PebbleCursor{Reader: r.rows.Reader, Target: r.rows.Target}, isStarted: true}
	if r.hasNotes {
		c.notes = kv.NewPebbleCursor(r.notes.Reader, r.notes.Target)
	}
	return c
}

// loadCurrentKey is loadKey for the key of a row cursor.
func (r *tableReader) loadCurrentKey(history *keyHistory, rows *keyCursor) error {
	var stored []byte
	if rows.isAtStored {
		stored = rows.stored.GetValue()
	}
	return cmp.Or(rows.getError(), r.loadKey(history, rows.getKey(), stored, rows.isAtOther))
}

// setRange moves the cursor before the first of keys.
func (c *keyCursor) setRange(keys kv.KeyRange) {
	c.keys = kv.KeyRange{Lower: bytes.Clone(keys.Lower), Upper: bytes.Clone(keys.Upper), Reverse: keys.Reverse}
	c.storedKey, c.otherKey, c.isAtStored, c.isAtOther = nil, nil, false, false
	if c.isStarted = keys.Upper != nil && bytes.Compare(keys.Lower, keys.Upper) >= 0; c.isStarted {
		return // the range is empty
	}
	if c.stored.Keys, c.stored.Lower = c.keys, nil; c.stored.Iterator != nil {
		c.stored.Iterator.SetBounds(c.stored.GetBounds())
	}
}

func (c *keyCursor) moveToNext() bool {
	if !c.isStarted && !c.skipsStored || c.isAtStored {
		if c.storedKey = nil; c.moveCursor(&c.stored, c.isStarted, nil) {
			c.storedKey = c.stored.GetKey()
		}
	}
	if c.notes != nil && (!c.isStarted || c.isAtOther) {
		c.otherKey = c.findNotedKey()
	} else if c.former != nil && (!c.isStarted || c.isAtOther) {
		c.otherKey = c.findFormerKey()
	}
	c.isStarted, c.isAtStored, c.isAtOther = true, c.storedKey != nil, c.otherKey != nil
	if c.isAtStored && c.isAtOther {
		order := bytes.Compare(c.storedKey, c.otherKey)
		c.isAtStored, c.isAtOther = order == 0 || order < 0 != c.keys.Reverse, order == 0 || order > 0 != c.keys.Reverse
	}
	return c.isAtStored || c.isAtOther
}

// moveCursor takes one step in the direction of the range, or else seeks its start. A reverse seek is below upper.
func (c *keyCursor) moveCursor(moved *kv.PebbleCursor, isStep bool, upper []byte) bool {
	switch {
	case isStep && c.keys.Reverse:
		return moved.Previous()
	case isStep:
		return moved.Next()
	case c.keys.Reverse:
		return moved.SeekBelow(upper)
	}
	return moved.Seek(c.keys.Lower)
}

func (c *keyCursor) isBelowRange(key []byte) bool { return bytes.Compare(key, c.keys.Lower) < 0 }

func (c *keyCursor) isAboveRange(key []byte) bool {
	return c.keys.Upper != nil && bytes.Compare(key, c.keys.Upper) >= 0
}

func (c *keyCursor) isPastRange(key []byte) bool {
	return c.keys.Reverse && c.isBelowRange(key) || !c.keys.Reverse && c.isAboveRange(key)
}

func (c *keyCursor) findNotedKey() []byte {
	var upper []byte
	if !c.isStarted && c.keys.Upper != nil {
		upper = append(slices.Clip(c.keys.Upper), 0xff) // a bound can lie between a row key and its notes
	}
	for valid := c.moveCursor(c.notes, c.isStarted, upper); valid; valid = c.moveCursor(c.notes, true, nil) {
		if key := arrivallog.GetNotedKey(c.notes.GetKey(), c.notes.GetValue()); c.isPastRange(key) {
			break
		} else if !c.isBelowRange(key) && !c.isAboveRange(key) && !bytes.Equal(key, c.otherKey) {
			return bytes.Clone(key)
		}
	}
	return nil
}

func (c *keyCursor) findFormerKey() []byte {
	entries := c.former.Entries
	switch {
	case c.isStarted && c.keys.Reverse:
		c.formerIndex--
	case c.isStarted:
		c.formerIndex++
	case c.keys.Reverse:
		c.formerIndex = sort.Search(len(entries), func(index int) bool { return c.isAboveRange(c.former.GetKey(entries[index])) }) - 1
	default:
		c.formerIndex = sort.Search(len(entries), func(index int) bool { return !c.isBelowRange(c.former.GetKey(entries[index])) })
	}
	if c.formerIndex < 0 || c.formerIndex >= len(entries) || c.isPastRange(c.former.GetKey(entries[c.formerIndex])) {
		return nil
	}
	return c.former.GetKey(entries[c.formerIndex])
}

// getKey returns the current key, which is valid until the cursor moves.
func (c *keyCursor) getKey() []byte {
	if c.isAtStored {
		return c.storedKey
	}
	return c.otherKey
}

func (c *keyCursor) getError() error {
	if c.notes != nil && c.notes.Err != nil {
		return c.notes.Err
	}
	return c.stored.Err
}

func (c *keyCursor) Close() (err error) {
	if c.notes != nil {
		err = c.notes.Close()
	}
	return errors.Join(err, c.stored.Close())
}
