package kv

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/tidwall/btree"
)

// spilledBlockBytes trades the time of a random lookup against the memory of a run's index.
const spilledBlockBytes = 8 << 10

// spilledRun is immutable, sorted entries of one space of a SpillingMap.
type spilledRun struct {
	firstKey []byte
	lastKeys [][]byte // parallel to blocks
	blocks   []BlockHandle
	filter   []byte
}

func (r *spilledRun) mayContain(key []byte) bool {
	return bytes.Compare(key, r.lastKeys[len(r.lastKeys)-1]) <= 0 && bytes.Compare(key, r.firstKey) >= 0 &&
		bloom.FilterPolicy(filterBitsPerKey).MayContain(pebble.TableFilter, r.filter, key)
}

// findBlock returns the index of the first block whose last key is not below key, or the number of blocks.
func (r *spilledRun) findBlock(key []byte) int {
	if bytes.Compare(key, r.firstKey) <= 0 {
		return 0
	} else if bytes.Compare(key, r.lastKeys[len(r.lastKeys)-1]) > 0 {
		return len(r.blocks)
	}
	index, _ := slices.BinarySearchFunc(r.lastKeys, key, bytes.Compare)
	return index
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
	block, err := m.file.ReadRun(run.blocks[index])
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
		return run.lastKeys[len(run.lastKeys)-1], true
	} else if keys.Reverse {
		start = keys.Upper
	}
	index := run.findBlock(start)
	if index < len(run.blocks) {
		block := m.loadBlock(run, index)
		_, entryIndex := block.search(start)
		if keys.Reverse {
			entryIndex--
		}
		if block != nil && entryIndex >= 0 {
			return block[0].GetKey(block[0].Entries[entryIndex]), true
		}
	}
	return run.lastKeys[max(0, index-1)], keys.Reverse && index > 0
}

// newInput returns an input that is before the run's first entry.
func (r *spilledRun) newInput(file *BlockFile, age int) *mapInput {
	input, block, remaining := &mapInput{age: age}, new(Run), r.blocks
	input.advance = func() bool {
		if len(block.Entries) == 0 && len(remaining) > 0 {
			block, _ = file.ReadRun(remaining[0]) // see BlockFile.Err
			remaining = remaining[1:]
		}
		if len(block.Entries) == 0 {
			return false
		}
		input.key, input.value, block.Entries = slices.Clip(block.GetKey(block.Entries[0])), block.GetValue(block.Entries[0]), block.Entries[1:]
		return true
	}
	return input
}

// writeSpilledRun writes entries, of which there is at least one.
func writeSpilledRun(file *BlockFile, entries *btree.Map[string, []byte]) (*spilledRun, error) {
	firstKey, _, _ := entries.Min()
	lastKey, _, _ := entries.Max()
	run, filter := &spilledRun{firstKey: []byte(firstKey)}, bloom.FilterPolicy(filterBitsPerKey).NewWriter(pebble.TableFilter)
	var block Run
	var keyBytes []byte
	for key, value := range entries.Scan {
		keyBytes = append(keyBytes[:0], key...)
		block.Add(keyBytes, value)
		filter.AddKey(keyBytes)
		if block.Measure() >= spilledBlockBytes || key == lastKey {
			handle, err := file.AppendRun(&block)
			if err != nil {
				return nil, err
			}
			run.blocks, run.lastKeys = append(run.blocks, handle), append(run.lastKeys, []byte(key))
			block.Reset()
		}
	}
	run.filter = filter.Finish(nil)
	return run, nil
}
