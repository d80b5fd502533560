package extsort

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	sortPrefixLength = 8
	// maxInsertionSortCount is the number of items up to which an insertion sort beats a radix pass.
	maxInsertionSortCount = 16
	radixBitCount         = 8
)

// Keyed is an item with the first bytes of its key, which decide most comparisons without a cache miss.
type Keyed[T any] struct {
	Prefix uint64
	Item   T
}

func GetSortPrefix(key []byte) uint64 {
	if len(key) >= sortPrefixLength {
		return binary.BigEndian.Uint64(key)
	}
	var padded [sortPrefixLength]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// SortByKey sorts items by their keys, and keeps the order of those with equal keys.
func SortByKey[T any](items []Keyed[T], getKey func(T) []byte) {
	var scratch []Keyed[T]
	if len(items) > maxInsertionSortCount {
		scratch = make([]Keyed[T], len(items))
	}
	SortByKeyUsing(items, scratch, getKey)
}

// SortByKeyUsing is SortByKey, and overwrites scratch, which is as long as items.
func SortByKeyUsing[T any](items, scratch []Keyed[T], getKey func(T) []byte) {
	sorter := keySorter[T]{getKey, scratch}
	sorter.sort(items, 0)
}

// keySorter is a most-significant-digit radix sort.
type keySorter[T any] struct {
	getKey  func(T) []byte
	scratch []Keyed[T]
}

// sort sorts items whose keys, padded with zeros, are equal up to offset, and whose prefixes start there.
func (s *keySorter[T]) sort(items []Keyed[T], offset int) {
	if len(items) <= maxInsertionSortCount {
		s.sortByInsertion(items)
		return
	}
	var differingBits uint64
	for index := range items {
		differingBits |= items[index].Prefix ^ items[0].Prefix
	}
	if differingBits == 0 {
		s.sortBySuffix(items, offset+sortPrefixLength)
		return
	}
	shift := max(0, bits.Len64(differingBits)-radixBitCount)
	var ends [1 << radixBitCount]int32
	for index := range items {
		ends[uint8(items[index].Prefix>>shift)]++
	}
	start := int32(0)
	for digit, count := range ends {
		ends[digit], start = start, start+count
	}
	for _, moved := range items {
		end := &ends[uint8(moved.Prefix>>shift)]
		s.scratch[*end] = moved
		*end++
	}
	copy(items, s.scratch)
	start = 0
	for _, end := range ends {
		if end-start > 1 {
			s.sort(items[start:end], offset)
		}
		start = end
	}
}

// sortBySuffix sorts items whose keys, padded with zeros, are equal up to offset.
func (s *keySorter[T]) sortBySuffix(items []Keyed[T], offset int) {
	// The entries of one value in an index arrive in the order of their rows.
	if s.isSorted(items) {
		return
	}
	prefix, maxLength := items[0].Prefix, 0
	for index := range items {
		key := s.getKey(items[index].Item)
		items[index].Prefix, maxLength = GetSortPrefix(key[min(offset, len(key)):]), max(maxLength, len(key))
	}
	if maxLength > offset {
		s.sort(items, offset)
	} else {
		slices.SortStableFunc(items, func(left, right Keyed[T]) int {
			return cmp.Compare(len(s.getKey(left.Item)), len(s.getKey(right.Item)))
		})
	}
	for index := range items {
		items[index].Prefix = prefix
	}
}

func (s *keySorter[T]) isSorted(items []Keyed[T]) bool {
	var previous []byte
	for index := range items {
		key := s.getKey(items[index].Item)
		if bytes.Compare(previous, key) > 0 {
			return false
		}
		previous = key
	}
	return true
}

func (s *keySorter[T]) sortByInsertion(items []Keyed[T]) {
	for count := 1; count < len(items); count++ {
		inserted, index := items[count], count
		for ; index > 0 && (inserted.Prefix < items[index-1].Prefix || inserted.Prefix == items[index-1].Prefix &&
			bytes.Compare(s.getKey(inserted.Item), s.getKey(items[index-1].Item)) < 0); index-- {
			items[index] = items[index-1]
		}
		items[index] = inserted
	}
}
