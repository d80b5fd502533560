package plancache

import (
	"math/bits"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// The bounds of each of a session's maps. 256 entries are three statements for each of 80 tables. The size of a tree
// or a plan is proportional to that of its text.
const (
	maxEntryCount = 256
	maxTextBytes  = 64 << 10
)

// entries is a map that forgets its least recently used entries.
type entries[Key comparable, Value any] struct {
	byKey     *simplelru.LRU[Key, *entry[Value]]
	textBytes int
}

func newEntries[Key comparable, Value any]() *entries[Key, Value] {
	created := &entries[Key, Value]{}
	created.byKey, _ = simplelru.NewLRU(maxEntryCount, func(_ Key, evicted *entry[Value]) { // fails only on a size below 1
		created.textBytes -= evicted.textBytes
	})
	return created
}

// getEntry adds an entry without a value if key has none. textBytes is the length of its statement.
func (e *entries[Key, Value]) getEntry(key Key, textBytes int) *entry[Value] {
	found, ok := e.byKey.Get(key)
	if !ok {
		found = &entry[Value]{textBytes: textBytes}
		e.byKey.Add(key, found)
		for e.textBytes += textBytes; e.textBytes > maxTextBytes; {
			e.byKey.RemoveOldest()
		}
	}
	return found
}

// entry is a cached value, or the number of times that it was missing.
type entry[Value any] struct {
	value     Value
	isSet     bool
	missCount uint
	textBytes int
}

// getOrBuild calls build at the 2nd, 4th, 8th... request for a missing value. So nothing is built for a statement that
// never recurs, and little for one that cannot be cached.
func (e *entry[Value]) getOrBuild(build func() (Value, bool)) (_ Value, isSet bool) {
	if !e.isSet {
		if e.missCount++; e.missCount > 1 && bits.OnesCount(e.missCount) == 1 {
			e.value, e.isSet = build()
		}
	}
	return e.value, e.isSet
}

func (e *entry[Value]) discardValue() { *e = entry[Value]{textBytes: e.textBytes} }
