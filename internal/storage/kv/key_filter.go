package kv

import (
	"bytes"
	"math/bits"
	"runtime"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/value"
)

const (
	// A key sets two bits in each word of one block, so a lookup takes one cache miss.
	filterBlockWords = 4
	filterBlockBytes = 8 * filterBlockWords
	// filterBitsPerEntry sizes a new filter by the entries of the tables. Many index entries share their first component, which leaves room to grow.
	filterBitsPerEntry = 12
	// A filter with fewer than minFilterBitsPerKey has over 1.5% of false positives.
	minFilterBitsPerKey = 10
)

// keyFilter is a blocked Bloom filter of the key of each row, and of the first component of each row key and index entry. No key is ever
// removed, so it is valid for older snapshots too. It is safe for concurrent use.
type keyFilter struct {
	words []uint64
	// keyCount counts the keys that have set a bit. Above maxKeyCount, unless that is zero, a new filter replaces this one.
	keyCount, maxKeyCount atomic.Uint64
}

func hashKey(target Space, key []byte) uint64 {
	return xxhash.Sum64(key) ^ bits.RotateLeft64(target.ID*0x9e3779b97f4a7c15, 32) ^ uint64(target.Kind)*0xc2b2ae3d27d4eb4f
}

func (f *keyFilter) measureBytes() uint64 { return 8 * uint64(len(f.words)) }

func (f *keyFilter) isOverfull() bool {
	limit := f.maxKeyCount.Load()
	return limit > 0 && f.keyCount.Load() > limit
}

func (f *keyFilter) getBlock(hash uint64) *[filterBlockWords]uint64 {
	index, _ := bits.Mul64(hash, uint64(len(f.words)/filterBlockWords))
	return (*[filterBlockWords]uint64)(f.words[index*filterBlockWords:])
}

// getFilterMask returns the bits of hash in a word of its block.
func getFilterMask(hash uint64, wordIndex int) uint64 {
	positions := hash * 0xff51afd7ed558ccd >> (16 + 12*wordIndex)
	return 1<<(positions%64) | 1<<(positions/64%64)
}

func (f *keyFilter) mayContain(hash uint64) bool {
	block := f.getBlock(hash)
	for index := range block {
		if mask := getFilterMask(hash, index); atomic.LoadUint64(&block[index])&mask != mask {
			return false
		}
	}
	return true
}

// prefetchBlocks only loads, so that the processor overlaps the cache misses.
func (f *keyFilter) prefetchBlocks(hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		sum += atomic.LoadUint64(&f.getBlock(hash)[0])
	}
	runtime.KeepAlive(sum)
}

func (f *keyFilter) addHashes(hashes []uint64) {
	f.prefetchBlocks(hashes)
	var addedCount uint64
	for _, hash := range hashes {
		if !f.mayContain(hash) {
			block := f.getBlock(hash)
			for index := range block {
				atomic.OrUint64(&block[index], getFilterMask(hash, index))
			}
			addedCount++
		}
	}
	f.keyCount.Add(addedCount)
}

// getFirstComponent returns nil if key is malformed.
func getFirstComponent(key []byte) []byte {
	if length := value.GetKeyLength(key); length > 0 {
		return key[:length]
	}
	return nil
}

// appendFilterHashes appends the hashes that a filter needs for a row or an index entry.
func appendFilterHashes(hashes []uint64, target Space, key []byte) []uint64 {
	component := getFirstComponent(key)
	if component != nil {
		if hash := hashKey(target, component); len(hashes) == 0 || hashes[len(hashes)-1] != hash {
			hashes = append(hashes, hash)
		}
	}
	if target.Kind == KindRow && (component == nil || !bytes.Equal(component, key)) {
		hashes = append(hashes, hashKey(target, key))
	}
	return hashes
}

// filterAdder adds keys to a filter in groups. Its filter can be nil.
type filterAdder struct {
	filter *keyFilter
	hashes [prefetchCount + 1]uint64
	count  int
}

func (a *filterAdder) addKey(target Space, key []byte) {
	if a.filter == nil {
		return
	}
	if a.count = len(appendFilterHashes(a.hashes[:a.count], target, key)); a.count >= prefetchCount {
		a.flush()
	}
}

func (a *filterAdder) flush() {
	if a.count > 0 {
		a.filter.addHashes(a.hashes[:a.count])
		a.count = 0
	}
}
