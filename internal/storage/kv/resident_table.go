package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// The encoding of a resident row:
//
//	record = first snapshot (8 bytes), key length (2), value length (2), key, value
const (
	residentHeaderBytes = 12
	residentChunkBytes  = 256 << 10
	// absentValueLength marks a deleted row, and unknownValueLength one above maxCachedRowBytes.
	absentValueLength  = math.MaxUint16
	unknownValueLength = math.MaxUint16 - 1
	// residentSlotBytes is the memory of one key in a Go map of the mean load.
	residentSlotBytes = 28
)

// residentTable is a hash index of the latest state of all rows of a table, so it also answers for absent keys. It holds no
// pointer for each row. It is safe for concurrent use.
type residentTable struct {
	// firstSnapshot is the snapshot from which it was loaded.
	firstSnapshot uint64
	// pendingCount counts the loads and ingestions whose rows it lacks so far.
	pendingCount atomic.Int32
	isDropped    atomic.Bool

	mutex sync.RWMutex
	// positions has the last record for each hash of a key. Of keys with one hash, only that one is answered.
	positions map[uint64]uint64
	// chunks are only appended to, so a value stays valid.
	chunks       [][]byte
	garbageBytes int
}

func (t *residentTable) getRecord(position uint64) (firstSnapshot uint64, key []byte, valueLength uint16, rest []byte) {
	record := t.chunks[position/residentChunkBytes][position%residentChunkBytes:]
	keyEnd := residentHeaderBytes + binary.LittleEndian.Uint16(record[8:])
	return binary.LittleEndian.Uint64(record), record[residentHeaderBytes:keyEnd], binary.LittleEndian.Uint16(record[10:]), record[keyEnd:]
}

// lookupRow returns the immutable value of key in snapshot, or nil for an absent row.
func (t *residentTable) lookupRow(snapshot uint64, key []byte) (value []byte, isKnown bool) {
	if snapshot < t.firstSnapshot || t.pendingCount.Load() > 0 {
		return nil, false
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	position, isFound := t.positions[xxhash.Sum64(key)]
	if !isFound {
		return nil, true
	}
	firstSnapshot, storedKey, valueLength, rest := t.getRecord(position)
	switch {
	case snapshot < firstSnapshot || valueLength == unknownValueLength || !bytes.Equal(storedKey, key):
		return nil, false
	case valueLength == absentValueLength:
		return nil, true
	}
	return slices.Clip(rest[:valueLength]), true
}

// setRow records the value that key has from firstSnapshot on, unless it has a later one. Within a snapshot, an entry
// of the batch replaces an earlier value, and a loaded or ingested row does not.
func (t *residentTable) setRow(firstSnapshot uint64, key, value []byte, isOfBatch bool) (hasNewChunk bool) {
	hash, valueLength := xxhash.Sum64(key), uint16(len(value))
	if len(key)+len(value) > maxCachedRowBytes {
		key, value, valueLength = nil, nil, unknownValueLength
	} else if value == nil {
		valueLength = absentValueLength
	}
	recordBytes := residentHeaderBytes + len(key) + len(value)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if position, isFound := t.positions[hash]; isFound {
		if previous, _, _, _ := t.getRecord(position); !isOfBatch && previous >= firstSnapshot {
			return false
		}
		t.garbageBytes += recordBytes
	}
	if hasNewChunk = len(t.chunks) == 0 || len(t.chunks[len(t.chunks)-1])+recordBytes > residentChunkBytes; hasNewChunk {
		t.chunks = append(t.chunks, make([]byte, 0, residentChunkBytes))
	}
	last := len(t.chunks) - 1
	t.positions[hash] = uint64(last)*residentChunkBytes + uint64(len(t.chunks[last]))
	chunk := binary.LittleEndian.AppendUint64(t.chunks[last], firstSnapshot)
	chunk = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(chunk, uint16(len(key))), valueLength)
	t.chunks[last] = append(append(chunk, key...), value...)
	return hasNewChunk
}

func (t *residentTable) measure() (totalBytes, garbageBytes int) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.chunks)*residentChunkBytes + len(t.positions)*residentSlotBytes, t.garbageBytes
}
