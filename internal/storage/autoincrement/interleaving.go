package autoincrement

import (
	"fmt"
)

// Interleaving holds MySQL's auto_increment_increment and auto_increment_offset. With an Increment above 1, a key exceeds all that
// the node has seen in its table, and only distinct offsets separate the keys of two nodes. The zero value allows every key.
type Interleaving struct{ Increment, Offset uint64 }

// IsEnabled reports whether i replaces the node's ranges.
func (i Interleaving) IsEnabled() bool { return i.Increment > 1 }

// GetStep returns the distance between successive keys.
func (i Interleaving) GetStep() uint64 { return max(i.Increment, 1) }

// GetKeyAfter returns the lowest allowed key above previous.
func (i Interleaving) GetKeyAfter(previous uint64) uint64 {
	step := i.GetStep()
	return previous + 1 + (i.Offset+step-(previous+1)%step)%step
}

// TakeKeys returns the first of count allowed keys above *lastKey, and sets *lastKey to the last of them.
func (i Interleaving) TakeKeys(lastKey *uint64, count uint64) (first uint64) {
	first = i.GetKeyAfter(*lastKey)
	*lastKey = first + (count-1)*i.GetStep()
	return first
}

func takeInterleavedKeys(moved *cursor, request *Request) (Keys, error) {
	limit := uint64(intKeyLimit)
	if request.IsBigint {
		limit = BigintKeyLimit
	}
	lastKey, err := request.FindHighestTakenKey()
	if err != nil {
		return Keys{}, err
	}
	lastKey = max(lastKey, moved.lastInterleavedKey)
	first := request.Interleaving.TakeKeys(&lastKey, request.Count)
	if lastKey >= limit {
		return Keys{}, fmt.Errorf("%w: with auto_increment_increment = %d, the key %d exceeds the limit of %d",
			ErrNoKeys, request.Interleaving.Increment, lastKey, limit-1)
	}
	moved.lastInterleavedKey = lastKey
	return Keys{First: first}, nil
}
