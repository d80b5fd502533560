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

func prefetchItems[T any](items []T, getBytes func(*T) []byte) {
	var sum byte
	for index := range items[:min(len(items), prefetchCount)] {
		data := getBytes(&items[index])
		sum += data[0] + data[len(data)/2] + data[len(data)-1]
	}
	runtime.KeepAlive(sum)
}
