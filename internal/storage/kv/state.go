package kv

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// State is a consistent database: a Pebble snapshot with layers of pending writes on top. It is immutable.
type State struct {
	Snapshot pebble.Reader
	Spilled  *Spill  // below the layers; nil except in a fold in steps
	Layers   []Layer // lowest first
}

// WithLayer returns the state after the writes of added.
func (s State) WithLayer(added Layer) State {
	s.Layers = append(slices.Clip(s.Layers), added)
	return s
}

// Get returns a copy of one value, or nil if the key is absent.
func (s State) Get(target Space, key []byte) ([]byte, error) {
	for _, pending := range slices.Backward(s.Layers) {
		if value, found := pending[target].Lookup(key); found {
			return value, nil
		}
	}
	if writes := s.Spilled.newReader(target); writes != nil {
		found := writes.Seek(key) && bytes.Equal(writes.key, key)
		if value, err := bytes.Clone(writes.value), writes.Close(); found || err != nil {
			return value, err
		}
	}
	return GetValue(s.Snapshot, target.GetKey(key))
}

// GetValue returns a copy of a value, or nil if fullKey is absent.
func GetValue(reader pebble.Reader, fullKey []byte) ([]byte, error) {
	cache, snapshot := findRowCache(reader, fullKey)
	if cache == nil {
		return readValue(reader, fullKey)
	}
	target, key, _ := splitFullKey(fullKey)
	if value, isKnown := lookupResidentRow(reader, target, key); isKnown {
		return bytes.Clone(value), nil
	} else if value, isCached := cache.appendRow(nil, snapshot, fullKey); isCached {
		return value, nil
	}
	value, err := readValue(reader, fullKey)
	if err == nil {
		cache.addRow(snapshot, fullKey, value, false)
	}
	return value, err
}

func readValue(reader pebble.Reader, fullKey []byte) ([]byte, error) {
	value, closer, err := reader.Get(fullKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

func (s State) NewCursor(target Space) Cursor { return s.NewPrefixCursor(target, nil) }

// NewPrefixCursor returns a cursor whose keys are valid only while they start with prefix. A seek that
// finds none stops there, and does not step over all of Pebble's later tombstones.
func (s State) NewPrefixCursor(target Space, prefix []byte) Cursor {
	stored := NewPebbleCursor(s.Snapshot, target)
	stored.Keys.Upper = GetPrefixEnd(prefix)
	return s.addPendingWrites(target, stored)
}

// GetPrefixEnd returns the least key above all that start with prefix, or nil if there is none.
func GetPrefixEnd(prefix []byte) []byte {
	for length := len(prefix); length > 0; length-- {
		if last := prefix[length-1]; last < 0xff {
			return append(slices.Clone(prefix[:length-1]), last+1)
		}
	}
	return nil
}

// A filter costs less than it saves if the mean distance between looked-up keys is one for every sparseDistanceDivisor bytes of a block, or more.
const sparseDistanceDivisor = 512

// maxCachedLookupCount keeps the lookups of a merge, which reads each row once, out of the row cache.
const maxCachedLookupCount = 512

// NewLookupCursor returns the best cursor for looking up about lookupCount of the keyCount keys of target.
func (s State) NewLookupCursor(target Space, lookupCount int, keyCount int64) Cursor {
	return s.NewPartialLookupCursor(target, lookupCount, lookupCount, keyCount)
}

// NewPartialLookupCursor is NewLookupCursor for one of several cursors that share lookupCount. Only chargedCount, its own lookups, count towards
// making the table resident, as far as they reach Pebble.
func (s State) NewPartialLookupCursor(target Space, chargedCount, lookupCount int, keyCount int64) Cursor {
	checked, isChecked := s.Snapshot.(*checkedSnapshot)
	blockBytes := laptopBlockBytes
	if isChecked {
		blockBytes = checked.database.Options.getBlockBytes()
	}
	isSparse := lookupCount > 0 && int64(lookupCount)*int64(blockBytes/sparseDistanceDivisor) <= keyCount
	stored := PebbleCursor{Reader: s.Snapshot, Target: target}
	if isChecked && target.Kind == KindRow {
		stored.charge = lookupCharge{&checked.database.resident, chargedCount, denseLookupCost, keyCount}
	}
	if !isSparse {
		return s.addPendingWrites(target, &lookupCursor{PebbleCursor: stored})
	}
	sparse := new(stored)
	sparse.UsesFilters, sparse.UsesRowCache, sparse.charge.cost = true, lookupCount <= maxCachedLookupCount, sparseLookupCost
	return s.addPendingWrites(target, sparse)
}

func (s State) addPendingWrites(target Space, result Cursor) Cursor {
	if writes := s.Spilled.newReader(target); writes != nil {
		result = &overlayCursor{lower: result, upper: writes}
	}
	for _, pending := range s.Layers {
		if runs := pending[target]; runs != nil {
			result = &overlayCursor{lower: result, upper: &runReader{runs: runs}}
		}
	}
	return result
}

// ScanPrefix calls visit for each key that starts with prefix, until visit returns an error.
func (s State) ScanPrefix(target Space, prefix []byte, visit func(key, value []byte) error) (err error) {
	reader := s.NewPrefixCursor(target, prefix)
	defer CloseCursor(reader, &err)
	for valid := reader.Seek(prefix); valid && bytes.HasPrefix(reader.GetKey(), prefix); valid = reader.Next() {
		if err := visit(reader.GetKey(), reader.GetValue()); err != nil {
			return err
		}
	}
	return nil
}
