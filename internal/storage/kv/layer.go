package kv

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/storage/extsort"
)

// The writes to one space.
type (
	Run        = extsort.Run
	Entry      = extsort.Entry
	SortedRuns = extsort.SortedRuns
)

// CombineRuns returns the writes of runs in key order. Of several writes to a key, the last one stays.
func CombineRuns(runs ...*Run) *Run {
	combined := extsort.SortRuns(runs...)
	combined.RemoveOverwritten()
	return combined
}

// Layer is a set of writes that is not in Pebble yet.
type Layer map[Space]SortedRuns

// AddRun adds a sorted run whose keys follow those already in the space.
func (l Layer) AddRun(target Space, added *Run) {
	if len(added.Entries) > 0 {
		l[target] = append(l[target], added)
	}
}

// Overlay returns l's writes with upper's applied on top.
func (l Layer) Overlay(upper Layer) Layer {
	result := maps.Clone(upper)
	for target, lowerRuns := range l {
		if upperRuns := upper[target]; upperRuns != nil {
			lowerRuns = SortedRuns{CombineRuns(slices.Concat(lowerRuns, upperRuns)...)}
		}
		result[target] = lowerRuns
	}
	return result
}

func (s Space) compare(other Space) int {
	return cmp.Or(cmp.Compare(s.Kind, other.Kind), cmp.Compare(s.ID, other.ID))
}

func (l Layer) listSpaces() []Space { return slices.SortedFunc(maps.Keys(l), Space.compare) }

func (l Layer) Measure() (entryCount, byteCount int) {
	for _, runs := range l {
		for _, part := range runs {
			entryCount, byteCount = entryCount+len(part.Entries), byteCount+len(part.Data)
		}
	}
	return entryCount, byteCount
}

func (l Layer) WriteTo(batch *pebble.Batch) error {
	var fullKey []byte
	for _, target := range l.listSpaces() {
		for key, value := range l[target].Iterate() {
			fullKey = target.AppendKey(fullKey[:0], key)
			if err := WriteOrDelete(batch, fullKey, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func WriteOrDelete(batch *pebble.Batch, fullKey, value []byte) error {
	if value == nil {
		return batch.Delete(fullKey, nil)
	}
	return batch.Set(fullKey, value, nil)
}

// EmptyValue is the value of an index entry. It is not nil, which would be a deletion.
var EmptyValue = []byte{}
