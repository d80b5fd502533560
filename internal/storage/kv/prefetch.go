package kv

import "runtime"

// prefetchCount is enough items to keep the processor's memory requests in flight, and few enough to stay in its first cache.
const prefetchCount = 64

// PrefetchAhead speeds up a loop over items whose bytes lie at random addresses; call it in each iteration. In a loop that
// only loads, the processor overlaps the cache misses that the caller would take one by one. getBytes returns at least one byte.
func PrefetchAhead[T any](items []T, index int, getBytes func(*T) []byte) {
	if index%prefetchCount == 0 {
		prefetchItems(items[index:], getBytes)
	}
}

// PrefetchLookups speeds up the lookups of the first rows among count, and returns how many it has covered.
func (s State) PrefetchLookups(target Space, count int, getKey func(index int) []byte) (coveredCount int) {
	checked, isChecked := s.Snapshot.(*checkedSnapshot)
	if !isChecked || checked.database.lookups == nil {
		return count
	}
	filter := checked.database.lookups.completeFilter.Load()
	if filter == nil {
		return count
	}
	var storage [prefetchCount]uint64
	hashes := storage[:min(count, prefetchCount)]
	for index := range hashes {
		hashes[index] = hashKey(target, getKey(index))
	}
	filter.prefetchBlocks(hashes)
	return len(hashes)
}

func prefetchItems[T any](items []T, getBytes func(*T) []byte) {
	var sum byte
	for index := range items[:min(len(items), prefetchCount)] {
		data := getBytes(&items[index])
		sum += data[0] + data[len(data)/2] + data[len(data)-1]
	}
	runtime.KeepAlive(sum)
}
