package store

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
)

// run is a list of writes to one space, held in two allocations without pointers, so that millions of
// entries cost the garbage collector nothing.
type run struct {
	data    []byte
	entries []entry
}

type entry struct {
	prefix      uint64 // the key's first bytes, which decide most comparisons
	offset      uint32
	keyLength   uint32
	valueLength int32 // deletionLength for a deletion
}

const deletionLength = -1

func (e entry) isDeletion() bool { return e.valueLength == deletionLength }

func (r *run) getKey(e entry) []byte { return r.data[e.offset : e.offset+e.keyLength] }

// getValue returns nil for a deletion, and otherwise a non-nil slice.
func (r *run) getValue(e entry) []byte {
	if e.isDeletion() {
		return nil
	}
	return r.data[e.offset+e.keyLength:][:e.valueLength]
}

// add appends a write. A nil value is a deletion.
func (r *run) add(key, value []byte) {
	added := entry{getSortPrefix(key), uint32(len(r.data)), uint32(len(key)), int32(len(value))}
	if value == nil {
		added.valueLength = deletionLength
	}
	if length := len(key) + len(value); length > cap(r.data)-len(r.data) {
		// append grows a large slice by a quarter, which copies it five times over.
		r.data = slices.Grow(r.data, max(length, len(r.data)))
	}
	r.entries = append(r.entries, added)
	r.data = append(append(r.data, key...), value...)
}

// measure returns the memory of the run's writes.
func (r *run) measure() int { return len(r.data) + len(r.entries)*int(unsafe.Sizeof(entry{})) }

// take returns an exactly sized copy of the run and empties the run for reuse.
func (r *run) take() *run {
	taken := &run{slices.Clone(r.data), slices.Clone(r.entries)}
	r.reset()
	return taken
}

// reset empties the run and keeps its capacity.
func (r *run) reset() { r.data, r.entries = r.data[:0], r.entries[:0] }

// combineRuns returns the writes of runs in key order. Of several writes to a key, the last one stays.
// The data is in that order too, so that each later pass reads it sequentially.
func combineRuns(runs ...*run) *run {
	type write struct {
		runIndex, offset, keyLength uint32
		valueLength                 int32
	}
	dataLength, entryCount := 0, 0
	for _, part := range runs {
		dataLength, entryCount = dataLength+len(part.data), entryCount+len(part.entries)
	}
	writes := make([]keyed[write], 0, entryCount)
	for runIndex, part := range runs {
		for _, e := range part.entries {
			writes = append(writes, keyed[write]{e.prefix, write{uint32(runIndex), e.offset, e.keyLength, e.valueLength}})
		}
	}
	sortByKey(writes, func(w write) []byte { return runs[w.runIndex].data[w.offset:][:w.keyLength] })
	combined := &run{make([]byte, 0, dataLength), make([]entry, 0, entryCount)}
	for _, sorted := range writes {
		w := sorted.item
		combined.entries = append(combined.entries, entry{sorted.prefix, uint32(len(combined.data)), w.keyLength, w.valueLength})
		combined.data = append(combined.data, runs[w.runIndex].data[w.offset:][:w.keyLength+uint32(max(0, w.valueLength))]...)
	}
	keptCount := 0
	for index, e := range combined.entries {
		if next := combined.entries[index+1:]; len(next) == 0 || next[0].prefix != e.prefix || !bytes.Equal(combined.getKey(next[0]), combined.getKey(e)) {
			combined.entries[keptCount] = e
			keptCount++
		}
	}
	combined.entries = combined.entries[:keptCount]
	return combined
}

// isAtLeast reports whether e's key is not below key, whose sort prefix is given.
func (r *run) isAtLeast(e entry, prefix uint64, key []byte) bool {
	if e.prefix != prefix {
		return e.prefix > prefix
	}
	return bytes.Compare(r.getKey(e), key) >= 0
}

// sortedRuns is the writes to one space: sorted, non-empty runs with ascending, disjoint key ranges.
type sortedRuns []*run

// search returns the location of the first write whose key is not below key. runIndex is len(s) if
// there is none.
func (s sortedRuns) search(key []byte) (runIndex, entryIndex int) {
	prefix := getSortPrefix(key)
	runIndex = sort.Search(len(s), func(index int) bool {
		return s[index].isAtLeast(s[index].entries[len(s[index].entries)-1], prefix, key)
	})
	if runIndex == len(s) {
		return runIndex, 0
	}
	found := s[runIndex]
	return runIndex, sort.Search(len(found.entries), func(index int) bool { return found.isAtLeast(found.entries[index], prefix, key) })
}

// lookup returns the write to key, if there is one. The value of a deletion is nil.
func (s sortedRuns) lookup(key []byte) (value []byte, found bool) {
	runIndex, entryIndex := s.search(key)
	if runIndex == len(s) {
		return nil, false
	}
	candidate := s[runIndex].entries[entryIndex]
	if !bytes.Equal(s[runIndex].getKey(candidate), key) {
		return nil, false
	}
	return s[runIndex].getValue(candidate), true
}

// iterate yields each write in key order. The value of a deletion is nil.
func (s sortedRuns) iterate() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, part := range s {
			for _, e := range part.entries {
				if !yield(part.getKey(e), part.getValue(e)) {
					return
				}
			}
		}
	}
}

// layer is a set of writes that is not in Pebble yet.
type layer map[space]sortedRuns

// addRun adds a sorted run whose keys follow those already in the space.
func (l layer) addRun(target space, added *run) {
	if len(added.entries) > 0 {
		l[target] = append(l[target], added)
	}
}

// overlay returns l's writes with upper's applied on top.
func (l layer) overlay(upper layer) layer {
	result := maps.Clone(upper)
	for target, lowerRuns := range l {
		if upperRuns := upper[target]; upperRuns != nil {
			lowerRuns = sortedRuns{combineRuns(slices.Concat(lowerRuns, upperRuns)...)}
		}
		result[target] = lowerRuns
	}
	return result
}

func (l layer) listSpaces() []space {
	return slices.SortedFunc(maps.Keys(l), func(left, right space) int {
		return cmp.Or(cmp.Compare(left.kind, right.kind), cmp.Compare(left.id, right.id))
	})
}

func (l layer) measure() (entryCount, byteCount int) {
	for _, runs := range l {
		for _, part := range runs {
			entryCount, byteCount = entryCount+len(part.entries), byteCount+len(part.data)
		}
	}
	return entryCount, byteCount
}

func (l layer) writeTo(batch *pebble.Batch) error {
	var fullKey []byte
	for _, target := range l.listSpaces() {
		for key, value := range l[target].iterate() {
			fullKey = target.appendKey(fullKey[:0], key)
			if err := writeOrDelete(batch, fullKey, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeOrDelete(batch *pebble.Batch, fullKey, value []byte) error {
	if value == nil {
		return batch.Delete(fullKey, nil)
	}
	return batch.Set(fullKey, value, nil)
}
