package scoping

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
)

// slotBits is the part of a keyFilter's element that holds a scope's slot.
const (
	slotBits = 16
	slotMask = 1<<slotBits - 1
)

// keyHash is the hash of a key of a table, with zeros in its slotBits. It is never zero.
type keyHash uint64

func hashKey(table commit.TableID, key []byte) keyHash {
	return keyHash((xxhash.Sum64(key)^uint64(table)*0x9e3779b97f4a7c15)&^slotMask | 1<<63)
}

// keyFilter maps keys to the slots of the scopes that they concern or once concerned. A lookup takes one cache miss, however many scopes there are,
// and no lock.
type keyFilter struct {
	mutex sync.Mutex // guards additions
	// elements is a table with linear probing, at most half full.
	elements     atomic.Pointer[[]atomic.Uint64]
	elementCount int
}

func (f *keyFilter) visitSlots(hash keyHash, visit func(slot int)) {
	table := f.elements.Load()
	if table == nil {
		return
	}
	for index := int(hash >> slotBits); ; index++ {
		element := (*table)[index&(len(*table)-1)].Load()
		if element == 0 {
			return
		} else if keyHash(element&^slotMask) == hash {
			visit(int(element & slotMask))
		}
	}
}

// filterElement maps a keyHash to a slot.
type filterElement uint64

func newFilterElement(table commit.TableID, key []byte, slot int) filterElement {
	return filterElement(hashKey(table, key)) | filterElement(slot)
}

func (f *keyFilter) addElements(elements []filterElement) {
	for part := range slices.Chunk(elements, keysPerTask) { // a large scope's start delays no other
		f.mutex.Lock()
		table := f.reserveLocked(len(part))
		for _, element := range part {
			if insertElement(table, uint64(element)) {
				f.elementCount++
			}
		}
		f.mutex.Unlock()
	}
}

// reserveLocked returns the table, with room for addedCount more elements.
func (f *keyFilter) reserveLocked(addedCount int) []atomic.Uint64 {
	table := f.elements.Load()
	if table == nil || 2*(f.elementCount+addedCount) > len(*table) {
		grown := make([]atomic.Uint64, 1<<bits.Len(uint(2*(f.elementCount+addedCount))))
		for index := 0; table != nil && index < len(*table); index++ {
			if element := (*table)[index].Load(); element != 0 {
				insertElement(grown, element)
			}
		}
		table = &grown
		f.elements.Store(table)
	}
	return *table
}

func insertElement(table []atomic.Uint64, element uint64) bool {
	for index := int(element >> slotBits); ; index++ {
		target := &table[index&(len(table)-1)]
		if stored := target.Load(); stored == element {
			return false
		} else if stored == 0 {
			target.Store(element)
			return true
		}
	}
}
