package kv

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/tidwall/btree"

	"meshdb/internal/storage/extsort"
)

// spilledBlockBytes trades the time of a random lookup against the memory of a run's index.
const spilledBlockBytes = 8 << 10

// spilledRun is immutable, sorted entries of one space of a SpillingMap.
type spilledRun struct {
	*extsort.StoredRun
	filter []byte
}

func (r *spilledRun) mayContain(key []byte) bool {
	return bytes.Compare(key, r.LastKeys[len(r.LastKeys)-1]) <= 0 && bytes.Compare(key, r.FirstKey) >= 0 &&
		bloom.FilterPolicy(filterBitsPerKey).MayContain(pebble.TableFilter, r.filter, key)
}

type loadedBlock struct {
	index   int
	entries SortedRuns
}

// loadBlock returns a block as one run, or none after an error.
func (m *SpillingMap) loadBlock(run *spilledRun, index int) SortedRuns {
	if loaded, found := m.loaded[run]; found && loaded.index == index {
		return loaded.entries
	}
	block, err := run.ReadBlock(index)
	if err != nil {
		return nil
	}
	if m.loaded == nil {
		m.loaded = map[*spilledRun]loadedBlock{}
	}
	m.loaded[run] = loadedBlock{index, SortedRuns{block}}
	return m.loaded[run].entries
}

// findInRun is FindFirstKey for a run. It ignores the far bound of keys.
func (m *SpillingMap) findInRun(run *spilledRun, keys KeyRange) (key []byte, found bool) {
	start := keys.Lower
	if keys.Reverse && keys.Upper == nil {
		return run.LastKeys[len(run.LastKeys)-1], true
	} else if keys.Reverse {
		start = keys.Upper
	}
	index := run.FindBlock(start)
	if index < len(run.LastKeys) {
		block := m.loadBlock(run, index)
		_, entryIndex := block.Search(start)
		if keys.Reverse {
			entryIndex--
		}
		if block != nil && entryIndex >= 0 {
			return block[0].GetKey(block[0].Entries[entryIndex]), true
		}
	}
	return run.LastKeys[max(0, index-1)], keys.Reverse && index > 0
}

// writeSpilledRun writes entries, of which there is at least one.
func writeSpilledRun(file *extsort.File, entries *btree.Map[string, []byte]) (*spilledRun, error) {
	filter := bloom.FilterPolicy(filterBitsPerKey).NewWriter(pebble.TableFilter)
	stored, err := file.StoreRun(func(yield func(key, value []byte) bool) {
		var keyBytes []byte
		entries.Scan(func(key string, value []byte) bool {
			keyBytes = append(keyBytes[:0], key...)
			filter.AddKey(keyBytes)
			return yield(keyBytes, value)
		})
	}, spilledBlockBytes, true)
	return &spilledRun{stored, filter.Finish(nil)}, err
}
