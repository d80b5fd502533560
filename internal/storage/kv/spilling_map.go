package kv

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"meshdb/internal/storage/extsort"
)

const (
	mapNodeDegree = 16
	// mapEntryBytes is the memory of an entry besides its key and value. Ascending keys leave the nodes half full.
	mapEntryBytes = 112
	// Once a database's maps together hold sharedLimitFactor times the limit of one, each spills at 1/pressureLimitDivisor of it.
	sharedLimitFactor, pressureLimitDivisor = 8, 64
)

// SpillingMap is an ordered map of any size in bounded memory: its older entries are sorted runs of a extsort.File. A value
// can be nil. It is not safe for concurrent use, but another goroutine can read a copy.
//
// A failed read looks like absent entries, so the caller checks extsort.File.Err before it relies on a result.
type SpillingMap struct {
	file                                *extsort.File
	spaces                              []mapSpace // sorted; none is empty
	recentBytes, spilledBytes, maxBytes int
	// loaded has the last block that this copy read of each run.
	loaded map[*spilledRun]loadedBlock
}

type mapSpace struct {
	Space
	recent *btree.Map[string, []byte]
	// isShared is true if a copy of the map can refer to recent.
	isShared bool
	runs     []*spilledRun // newest first
}

// NewSpillingMap returns an empty map that holds about maxBytes in memory.
func NewSpillingMap(file *extsort.File, maxBytes int) *SpillingMap {
	return &SpillingMap{file: file, maxBytes: maxBytes}
}

// Copy returns a copy, without copying entries.
func (m *SpillingMap) Copy() *SpillingMap {
	for index := range m.spaces {
		m.spaces[index].isShared = true
	}
	copied := *m
	copied.spaces, copied.loaded = slices.Clone(m.spaces), nil
	return &copied
}

func (m *SpillingMap) findSpace(target Space) (index int, found bool) {
	return slices.BinarySearchFunc(m.spaces, target, func(candidate mapSpace, target Space) int { return candidate.compare(target) })
}

// HasEntries reports whether target has an entry.
func (m *SpillingMap) HasEntries(target Space) bool {
	_, found := m.findSpace(target)
	return found
}

// ListSpaces returns, in ascending order, the spaces of a kind that have an entry.
func (m *SpillingMap) ListSpaces(kind byte) (targets []Space) {
	for _, entries := range m.spaces {
		if entries.Kind == kind {
			targets = append(targets, entries.Space)
		}
	}
	return targets
}

// Set sets the value of key, and retains value. The entry is in memory until the next LimitMemory, at least.
func (m *SpillingMap) Set(target Space, key, value []byte) {
	index, found := m.findSpace(target)
	if !found {
		m.spaces = slices.Insert(m.spaces, index, mapSpace{Space: target, recent: btree.NewMap[string, []byte](mapNodeDegree)})
	}
	entries := &m.spaces[index]
	if entries.isShared {
		entries.recent, entries.isShared = entries.recent.Copy(), false
	}
	// Load is Set with a fast path for the highest key.
	if previous, isReplaced := entries.recent.Load(string(key), value); isReplaced {
		m.recentBytes += len(value) - len(previous)
	} else {
		m.recentBytes += mapEntryBytes + len(key) + len(value)
	}
}

// Get returns the value of key, which must not be modified.
func (m *SpillingMap) Get(target Space, key []byte) (value []byte, found bool) {
	index, hasEntries := m.findSpace(target)
	if !hasEntries {
		return nil, false
	}
	entries := &m.spaces[index]
	if highest, _, _ := entries.recent.Max(); string(key) <= highest {
		value, found = entries.recent.Get(string(key))
	}
	for runs := entries.runs; len(runs) > 0 && !found; runs = runs[1:] {
		if runs[0].mayContain(key) {
			value, found = m.loadBlock(runs[0], runs[0].FindBlock(key)).Lookup(key)
		}
	}
	return value, found
}

// FindFirstKey returns the first of keys that has an entry, in their direction. It must not be modified.
func (m *SpillingMap) FindFirstKey(target Space, keys KeyRange) (key []byte, found bool) {
	index, hasEntries := m.findSpace(target)
	if !hasEntries {
		return nil, false
	}
	recent := m.spaces[index].recent.Iter()
	switch {
	case !keys.Reverse:
		found = recent.Seek(string(keys.Lower))
	case keys.Upper != nil && recent.Seek(string(keys.Upper)):
		found = recent.Prev()
	default:
		found = recent.Last()
	}
	if found {
		key = []byte(recent.Key())
	}
	for _, run := range m.spaces[index].runs {
		if older, hasOlder := m.findInRun(run, keys); hasOlder && (!found || bytes.Compare(older, key) < 0 != keys.Reverse) {
			key, found = older, true
		}
	}
	return key, found && bytes.Compare(key, keys.Lower) >= 0 && (keys.Upper == nil || bytes.Compare(key, keys.Upper) < 0)
}

// SkipThrough removes key, and the keys before it in the range's direction, from the range.
func (r *KeyRange) SkipThrough(key []byte) {
	if r.Reverse {
		r.Upper = key
	} else {
		r.Lower = append(slices.Clip(key), 0)
	}
}

// Iterate yields, in key order, each entry of target, which has one.
func (m *SpillingMap) Iterate(target Space) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		index, _ := m.findSpace(target)
		recent := m.spaces[index].recent.Iter()
		if len(m.spaces[index].runs) == 0 {
			for recent.Next() && yield([]byte(recent.Key()), recent.Value()) {
			}
			return
		}
		m.spaces[index].mergeRuns()(yield)
	}
}

func (s *mapSpace) mergeRuns() iter.Seq2[[]byte, []byte] {
	recent := s.recent.Iter()
	inputs := []extsort.Input{func() (key, value []byte, isValid bool) {
		isValid = recent.Next()
		return []byte(recent.Key()), recent.Value(), isValid
	}}
	for _, run := range s.runs {
		inputs = append(inputs, run.NewInput(false))
	}
	return extsort.MergeDistinct(inputs)
}

// LimitMemory moves the entries in memory to the file, if they exceed the map's limit or the shared one. An error changes no entry.
func (m *SpillingMap) LimitMemory() error {
	// A lookup visits every run, so under the shared limit each run is a fixed fraction of the earlier ones.
	if m.recentBytes <= min(m.maxBytes, max(m.maxBytes, m.spilledBytes)/pressureLimitDivisor) {
		return nil
	} else if m.file.SetBufferedBytes(m.recentBytes) <= int64(m.maxBytes)*sharedLimitFactor && m.recentBytes <= m.maxBytes {
		return nil
	}
	for index := range m.spaces {
		if entries := &m.spaces[index]; entries.recent.Len() > 0 {
			run, err := writeSpilledRun(m.file, entries.recent)
			if err != nil {
				return err
			}
			entries.recent, entries.runs = btree.NewMap[string, []byte](mapNodeDegree), append([]*spilledRun{run}, entries.runs...)
		}
	}
	m.recentBytes, m.spilledBytes = 0, m.spilledBytes+m.recentBytes
	m.file.SetBufferedBytes(0)
	return nil
}
