package extsort

import (
	"bytes"
	"iter"
	"slices"
)

// StoredRun is sorted writes in blocks of a File. It is immutable and not empty.
type StoredRun struct {
	file *File
	// An indexed run has its first key, and the last key of each block.
	FirstKey []byte
	LastKeys [][]byte
	blocks   []BlockHandle
}

// StoreRun writes sorted writes, of which there is at least one, in blocks of about blockBytes.
func (f *File) StoreRun(writes iter.Seq2[[]byte, []byte], blockBytes int, isIndexed bool) (*StoredRun, error) {
	stored := &StoredRun{file: f}
	var block Run
	appendBlock := func() error {
		if isIndexed && len(stored.blocks) == 0 {
			stored.FirstKey = bytes.Clone(block.GetKey(block.Entries[0]))
		}
		if isIndexed {
			stored.LastKeys = append(stored.LastKeys, bytes.Clone(block.GetKey(block.Entries[len(block.Entries)-1])))
		}
		handle, err := f.AppendRun(&block)
		stored.blocks = append(stored.blocks, handle)
		block.Reset()
		return err
	}
	for key, value := range writes {
		if block.Measure() >= blockBytes {
			if err := appendBlock(); err != nil {
				return nil, err
			}
		}
		block.Add(key, value)
	}
	return stored, appendBlock()
}

// FindBlock returns the index of the first block whose last key is not below key, or the number of blocks.
func (r *StoredRun) FindBlock(key []byte) int {
	if bytes.Compare(key, r.FirstKey) <= 0 {
		return 0
	} else if bytes.Compare(key, r.LastKeys[len(r.LastKeys)-1]) > 0 {
		return len(r.blocks)
	}
	index, _ := slices.BinarySearchFunc(r.LastKeys, key, bytes.Compare)
	return index
}

// ReadBlock returns the writes of one block.
func (r *StoredRun) ReadBlock(index int) (*Run, error) { return r.file.ReadRun(r.blocks[index]) }

// NewInput returns the run's writes, which stay valid unless reusesMemory is set. A failed read ends them; see File.Err.
func (r *StoredRun) NewInput(reusesMemory bool) Input {
	var block Run
	remaining, index := r.blocks, 0
	return func() (key, value []byte, isValid bool) {
		if index++; index >= len(block.Entries) {
			if !reusesMemory {
				block = Run{}
			}
			if len(remaining) == 0 || r.file.readRunInto(&block, remaining[0]) != nil {
				return nil, nil, false
			}
			remaining, index = remaining[1:], 0
		}
		return slices.Clip(block.GetKey(block.Entries[index])), block.GetValue(block.Entries[index]), true
	}
}
