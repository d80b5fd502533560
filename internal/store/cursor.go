package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// state is a consistent database: a Pebble snapshot with layers of pending writes on top. It is immutable.
type state struct {
	snapshot pebble.Reader
	spilled  *spill  // below the layers; nil except in a snapshot's join
	layers   []layer // lowest first
	catalog  *schema.Catalog
	counts   map[commit.TableID]TableCounts
}

// withLayer returns the state after the writes of added.
func (s state) withLayer(added layer) state {
	s.layers = append(slices.Clip(s.layers), added)
	return s
}

// get returns a copy of one value, or nil if the key is absent.
func (s state) get(target space, key []byte) ([]byte, error) {
	for _, pending := range slices.Backward(s.layers) {
		if value, found := pending[target].lookup(key); found {
			return value, nil
		}
	}
	if writes := s.spilled.newReader(target); writes != nil {
		found := writes.seek(key) && bytes.Equal(writes.key, key)
		if value, err := bytes.Clone(writes.value), writes.close(); found || err != nil {
			return value, err
		}
	}
	return getValue(s.snapshot, target.getKey(key))
}

// getValue returns a copy of a value, or nil if fullKey is absent.
func getValue(reader pebble.Reader, fullKey []byte) ([]byte, error) {
	value, closer, err := reader.Get(fullKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// cursor reads one space in key order. Ascending seeks are much cheaper than random ones. Keys and values
// are valid until the cursor moves. A read error looks like the end of the space until close returns it.
type cursor interface {
	seek(key []byte) bool
	next() bool
	getKey() []byte
	getValue() []byte
	// lookup returns the value of key, or nil. It leaves the position undefined.
	lookup(key []byte) []byte
	close() error
}

func (s state) newCursor(target space) cursor { return s.newPrefixCursor(target, nil) }

// newPrefixCursor returns a cursor whose keys are valid only while they start with prefix. A seek that
// finds none stops there, and does not step over all of Pebble's later tombstones.
func (s state) newPrefixCursor(target space, prefix []byte) cursor {
	stored := newPebbleCursor(s.snapshot, target)
	for length := len(prefix); length > 0 && stored.keys.Upper == nil; length-- {
		if last := prefix[length-1]; last < 0xff {
			stored.keys.Upper = append(slices.Clone(prefix[:length-1]), last+1)
		}
	}
	var result cursor = stored
	if writes := s.spilled.newReader(target); writes != nil {
		result = &spillCursor{lower: result, upper: writes}
	}
	for _, pending := range s.layers {
		if runs := pending[target]; runs != nil {
			result = &overlayCursor{lower: result, runs: runs}
		}
	}
	return result
}

// scanPrefix calls visit for each key that starts with prefix, until visit returns an error.
func (s state) scanPrefix(target space, prefix []byte, visit func(key, value []byte) error) (err error) {
	reader := s.newPrefixCursor(target, prefix)
	defer closeCursor(reader, &err)
	for valid := reader.seek(prefix); valid && bytes.HasPrefix(reader.getKey(), prefix); valid = reader.next() {
		if err := visit(reader.getKey(), reader.getValue()); err != nil {
			return err
		}
	}
	return nil
}

// closeCursor closes reader and stores its read error, which explains any later one, in result.
func closeCursor(reader cursor, result *error) {
	if err := reader.close(); err != nil {
		*result = err
	}
}

// pebbleCursor opens its iterator on first use, since many cursors are never read.
type pebbleCursor struct {
	reader       pebble.Reader
	target       space
	keys         KeyRange // optional bounds within the space
	lower, upper []byte
	iterator     *pebble.Iterator
	fullKey      []byte
	err          error
}

func newPebbleCursor(reader pebble.Reader, target space) *pebbleCursor {
	return &pebbleCursor{reader: reader, target: target}
}

// getBounds returns the Pebble keys that enclose the cursor's range.
func (c *pebbleCursor) getBounds() (lower, upper []byte) {
	if c.lower == nil {
		c.lower = c.target.getKey(c.keys.Lower)
		if c.keys.Upper != nil {
			c.upper = c.target.getKey(c.keys.Upper)
		} else {
			_, c.upper = c.target.getBounds()
		}
	}
	return c.lower, c.upper
}

func (c *pebbleCursor) open() bool {
	if c.iterator == nil && c.err == nil {
		lower, upper := c.getBounds()
		c.iterator, c.err = c.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	}
	return c.err == nil
}

// recordError keeps an iterator's error, which its next seek would clear.
func (c *pebbleCursor) recordError(valid bool) bool {
	if !valid && c.err == nil {
		c.err = c.iterator.Error()
	}
	return valid
}

func (c *pebbleCursor) seek(key []byte) bool {
	c.fullKey = c.target.appendKey(c.fullKey[:0], key)
	return c.open() && c.recordError(c.iterator.SeekGE(c.fullKey))
}

// seekBelow moves to the last key below key, or to the last key of the space if key is nil.
func (c *pebbleCursor) seekBelow(key []byte) bool {
	if key == nil {
		return c.open() && c.recordError(c.iterator.Last())
	}
	c.fullKey = c.target.appendKey(c.fullKey[:0], key)
	return c.open() && c.recordError(c.iterator.SeekLT(c.fullKey))
}

func (c *pebbleCursor) next() bool     { return c.recordError(c.iterator.Next()) }
func (c *pebbleCursor) previous() bool { return c.recordError(c.iterator.Prev()) }
func (c *pebbleCursor) getKey() []byte { return c.iterator.Key()[spacePrefixLength:] }

func (c *pebbleCursor) getValue() []byte {
	value, err := c.iterator.ValueAndErr()
	if err != nil {
		c.err = err
	}
	if value == nil {
		return []byte{}
	}
	return value
}

func (c *pebbleCursor) lookup(key []byte) []byte {
	if c.seek(key) && bytes.Equal(c.getKey(), key) {
		return c.getValue()
	}
	return nil
}

func (c *pebbleCursor) close() error {
	if c.iterator != nil {
		c.err = errors.Join(c.err, c.iterator.Close())
		c.iterator = nil
	}
	return c.err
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
func (s *lastSeek) isValidFor(reader cursor, key []byte) bool {
	return s.isSet && bytes.Compare(s.key, key) <= 0 && (!s.isValid || bytes.Compare(key, reader.getKey()) <= 0)
}

// overlayCursor reads a lower cursor with pending writes applied on top.
type overlayCursor struct {
	lower                cursor
	isLowerValid         bool
	runs                 sortedRuns
	runIndex, entryIndex int
	isAtUpper            bool
	lastSeek             lastSeek
}

func (c *overlayCursor) seek(key []byte) bool {
	if c.lastSeek.isValidFor(c, key) {
		return c.lastSeek.isValid
	}
	c.isLowerValid = c.lower.seek(key)
	c.runIndex, c.entryIndex = c.runs.search(key)
	return c.lastSeek.record(key, c.selectSide())
}

func (c *overlayCursor) next() bool {
	c.lastSeek.isSet = false
	if c.isAtUpper {
		c.advanceUpper()
	} else {
		c.isLowerValid = c.lower.next()
	}
	return c.selectSide()
}

func (c *overlayCursor) advanceUpper() {
	if c.entryIndex++; c.entryIndex == len(c.runs[c.runIndex].entries) {
		c.runIndex, c.entryIndex = c.runIndex+1, 0
	}
}

// selectSide selects the side with the lower key, and skips overwritten and deleted keys.
func (c *overlayCursor) selectSide() bool {
	for ; c.runIndex < len(c.runs); c.advanceUpper() {
		current := c.runs[c.runIndex]
		upper := current.entries[c.entryIndex]
		if c.isLowerValid {
			order := bytes.Compare(c.lower.getKey(), current.getKey(upper))
			if order < 0 {
				break
			} else if order == 0 {
				c.isLowerValid = c.lower.next()
			}
		}
		if !upper.isDeletion() {
			c.isAtUpper = true
			return true
		}
	}
	c.isAtUpper = false
	return c.isLowerValid
}

func (c *overlayCursor) getKey() []byte {
	if !c.isAtUpper {
		return c.lower.getKey()
	}
	return c.runs[c.runIndex].getKey(c.runs[c.runIndex].entries[c.entryIndex])
}

func (c *overlayCursor) getValue() []byte {
	if !c.isAtUpper {
		return c.lower.getValue()
	}
	return c.runs[c.runIndex].getValue(c.runs[c.runIndex].entries[c.entryIndex])
}

func (c *overlayCursor) lookup(key []byte) []byte {
	c.lastSeek.isSet = false
	if value, found := c.runs.lookup(key); found {
		return value
	}
	return c.lower.lookup(key)
}

func (c *overlayCursor) close() error { return c.lower.close() }
