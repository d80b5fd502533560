package past

import (
	"slices"
	"sync"

	"meshdb/internal/storage/store"
)

// The limits of a cache. It keeps its last entry whatever the size.
const (
	maxCacheBytes      = 64 << 20
	maxCacheEntryCount = 512
)

// cache holds immutable values that readers have derived from one store.
type cache struct {
	mutex     sync.Mutex
	entries   []cacheEntry // least recently used first
	byteCount int
}

type cacheEntry struct {
	key, value any
	byteCount  int
}

type cacheKey struct{}

func getCache(view *store.View) *cache {
	shared, _ := view.Store.GetReaderCache().LoadOrStore(cacheKey{}, new(cache))
	return shared.(*cache)
}

// findValue returns the value of an entry whose key satisfies isMatch, or nil.
func (c *cache) findValue(isMatch func(key any) bool) any {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.entries, func(entry cacheEntry) bool { return isMatch(entry.key) })
	if index < 0 {
		return nil
	}
	found := c.entries[index]
	c.entries = append(slices.Delete(c.entries, index, index+1), found)
	return found.value
}

func (c *cache) getValue(key any) any {
	return c.findValue(func(other any) bool { return other == key })
}

func (c *cache) setValue(key, value any, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.entries, func(entry cacheEntry) bool { return entry.key == key }); index >= 0 {
		c.removeEntry(index)
	}
	for c.byteCount += byteCount; len(c.entries) > 0 && (c.byteCount > maxCacheBytes || len(c.entries) >= maxCacheEntryCount); {
		c.removeEntry(0)
	}
	c.entries = append(c.entries, cacheEntry{key, value, byteCount})
}

func (c *cache) removeEntry(index int) {
	c.byteCount -= c.entries[index].byteCount
	c.entries = slices.Delete(c.entries, index, index+1)
}
