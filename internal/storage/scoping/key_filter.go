package scoping

import (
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

// rootValueTable stands for the parent of the root table, whose keys are the values of the scopes.
const rootValueTable commit.TableID = 0

func hashKey(table commit.TableID, key []byte) keyHash {
	return keyHash((xxhash.Sum64(key)^uint64(table))&^slotMask | 1<<63)
}

// keyFilter maps keys to the slots of the scopes that hold or once held them. A lookup takes one cache miss, however many scopes there are, and
// no lock. Only one goroutine at a time may add.
type keyFilter struct {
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

// addKey returns false if the filter already maps hash to slot.
func (f *keyFilter) addKey(hash keyHash, slot int) bool {
	table := f.elements.Load()
	if table == nil || 2*f.elementCount >= len(*table) {
		grown := make([]atomic.Uint64, max(1024, 4*f.elementCount))
		for index := 0; table != nil && index < len(*table); index++ {
			if element := (*table)[index].Load(); element != 0 {
				insertElement(grown, element)
			}
		}
		table = &grown
		f.elements.Store(table)
	}
	isNew := insertElement(*table, uint64(hash)|uint64(slot))
	if isNew {
		f.elementCount++
	}
	return isNew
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
