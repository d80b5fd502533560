// Package extsort sorts and merges keys and values, in memory or through a temporary file. It interprets neither.
//
// A nil value is a deletion, and stays distinct from an empty one.
package extsort

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"unsafe"
)

// Run is a list of writes, held in two allocations without pointers, so that millions of
// entries cost the garbage collector nothing.
type Run struct {
	Data    []byte
	Entries []Entry
}

type Entry struct {
	prefix      uint64 // the key's first bytes, which decide most comparisons
	offset      uint32
	keyLength   uint32
	valueLength int32 // deletionLength for a deletion
}

const deletionLength = -1

func (e Entry) IsDeletion() bool { return e.valueLength == deletionLength }

// Measure returns the size of the key and the value.
func (e Entry) Measure() int { return int(e.keyLength) + max(0, int(e.valueLength)) }

func (r *Run) GetKey(e Entry) []byte { return r.Data[e.offset : e.offset+e.keyLength] }

// GetValue returns nil for a deletion, and otherwise a non-nil slice.
func (r *Run) GetValue(e Entry) []byte {
	if e.IsDeletion() {
		return nil
	} else if r.Data == nil {
		return []byte{}
	}
	return r.Data[e.offset+e.keyLength:][:e.valueLength]
}

// Add appends a write. A nil value is a deletion.
func (r *Run) Add(key, value []byte) {
	added := Entry{GetSortPrefix(key), uint32(len(r.Data)), uint32(len(key)), int32(len(value))}
	if value == nil {
		added.valueLength = deletionLength
	}
	if length := len(key) + len(value); length > cap(r.Data)-len(r.Data) {
		// append grows a large slice by a quarter, which copies it five times over.
		r.Data = slices.Grow(r.Data, max(length, len(r.Data)))
	}
	r.Entries = append(r.Entries, added)
	r.Data = append(append(r.Data, key...), value...)
}

// Measure returns the memory of the run's writes.
func (r *Run) Measure() int { return len(r.Data) + len(r.Entries)*int(unsafe.Sizeof(Entry{})) }

// Take returns an exactly sized copy of the run and empties the run for reuse.
func (r *Run) Take() *Run {
	taken := &Run{slices.Clone(r.Data), slices.Clone(r.Entries)}
	r.Reset()
	return taken
}

// Reset empties the run and keeps its capacity.
func (r *Run) Reset() { r.Data, r.Entries = r.Data[:0], r.Entries[:0] }

// SortRuns returns the writes of runs in key order, and keeps the order of those to one key.
// The data is in that order too, so that each later pass reads it sequentially.
func SortRuns(runs ...*Run) *Run {
	type write struct {
		runIndex, offset, keyLength uint32
		valueLength                 int32
	}
	dataLength, entryCount := 0, 0
	for _, part := range runs {
		dataLength, entryCount = dataLength+len(part.Data), entryCount+len(part.Entries)
	}
	writes := make([]Keyed[write], 0, entryCount)
	for runIndex, part := range runs {
		for _, e := range part.Entries {
			writes = append(writes, Keyed[write]{e.prefix, write{uint32(runIndex), e.offset, e.keyLength, e.valueLength}})
		}
	}
	SortByKey(writes, func(w write) []byte { return runs[w.runIndex].Data[w.offset:][:w.keyLength] })
	combined := &Run{make([]byte, 0, dataLength), make([]Entry, 0, entryCount)}
	for _, sorted := range writes {
		w := sorted.Item
		combined.Entries = append(combined.Entries, Entry{sorted.Prefix, uint32(len(combined.Data)), w.keyLength, w.valueLength})
		combined.Data = append(combined.Data, runs[w.runIndex].Data[w.offset:][:w.keyLength+uint32(max(0, w.valueLength))]...)
	}
	return combined
}

// RemoveOverwritten keeps only the last write to each key of a sorted run.
func (r *Run) RemoveOverwritten() {
	kept := r.Entries[:0]
	for index, e := range r.Entries {
		if next := r.Entries[index+1:]; len(next) == 0 || next[0].prefix != e.prefix || !bytes.Equal(r.GetKey(next[0]), r.GetKey(e)) {
			kept = append(kept, e)
		}
	}
	r.Entries = kept
}

// isAtLeast reports whether e's key is not below key, whose sort prefix is given.
func (r *Run) isAtLeast(e Entry, prefix uint64, key []byte) bool {
	if e.prefix != prefix {
		return e.prefix > prefix
	}
	return bytes.Compare(r.GetKey(e), key) >= 0
}

// SortedRuns is sorted, non-empty runs with ascending, disjoint key ranges.
type SortedRuns []*Run

// Search returns the location of the first write whose key is not below key. runIndex is len(s) if
// there is none.
func (s SortedRuns) Search(key []byte) (runIndex, entryIndex int) {
	prefix := GetSortPrefix(key)
	runIndex = sort.Search(len(s), func(index int) bool {
		return s[index].isAtLeast(s[index].Entries[len(s[index].Entries)-1], prefix, key)
	})
	if runIndex == len(s) {
		return runIndex, 0
	}
	found := s[runIndex]
	return runIndex, sort.Search(len(found.Entries), func(index int) bool { return found.isAtLeast(found.Entries[index], prefix, key) })
}

// Lookup returns the write to key, if there is one. The value of a deletion is nil.
func (s SortedRuns) Lookup(key []byte) (value []byte, found bool) {
	runIndex, entryIndex := s.Search(key)
	if runIndex == len(s) {
		return nil, false
	}
	candidate := s[runIndex].Entries[entryIndex]
	if !bytes.Equal(s[runIndex].GetKey(candidate), key) {
		return nil, false
	}
	return s[runIndex].GetValue(candidate), true
}

// Iterate yields each write in key order. The value of a deletion is nil.
func (s SortedRuns) Iterate() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, part := range s {
			for _, e := range part.Entries {
				if !yield(part.GetKey(e), part.GetValue(e)) {
					return
				}
			}
		}
	}
}
