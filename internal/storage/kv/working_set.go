package kv

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// The encoding of a row of the working set, in memory and in its stored copy:
//
//	record = table ID (8 bytes), key length (2), value length (2), key, value
//
// The value of an absent row is empty.
const (
	recordHeaderBytes = 12
	// workingSetShardCount keeps a shard's compaction, for which a commit can wait, at about a millisecond.
	workingSetShardCount = 512
	// workingSlotBytes is the memory of one slot in a Go map of the mean load.
	workingSlotBytes = 36
	// A refresh is due once 1/refreshDivisor of the rows have changed.
	refreshDivisor = 32
	noRecord       = math.MaxUint32
)

// workingSet holds the latest state of selected rows in a hash index. A write updates the rows that it has and adds no others. It holds
// no pointer for each row, and is safe for concurrent use.
type workingSet struct {
	shards   [workingSetShardCount]workingSetShard
	maxBytes int64
	// usedBytes is the memory of all slots and current records.
	usedBytes, slotCount atomic.Int64
	// changeCount counts the rows that have become unknown, or that have entered or left the selection, since the last refresh.
	changeCount atomic.Int64
	// Slots up to discardedVersion are unknown.
	discardedVersion atomic.Uint64
	// While pendingCount is positive, slots can lack a write, and so nothing is answered.
	pendingCount atomic.Int32
	// isRestoring makes a write leave a slot for a row that has none, since the stored copy can have that row.
	isRestoring atomic.Bool
}

type workingSetShard struct {
	mutex sync.RWMutex
	// slots is by the hash of a key. Of keys with one hash, only that of the record is answered.
	slots map[uint64]workingSlot
	// records is only appended to or replaced, so a value stays valid.
	records      []byte
	garbageBytes int
}

type workingSlot struct {
	// version is that of the last write to the row, or a later one. The record is valid in all snapshots from that version on.
	version uint64
	offset  uint32 // or noRecord if the row is unknown
	// refreshNumber is that of the last refresh that selected the row.
	refreshNumber uint32
}

func appendRecord(records []byte, target Space, key, value []byte) []byte {
	records = binary.LittleEndian.AppendUint64(records, target.ID)
	records = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(records, uint16(len(key))), uint16(len(value)))
	return append(append(records, key...), value...)
}

// measureRecord returns the length of the first of records.
func measureRecord(records []byte) int {
	return recordHeaderBytes + int(binary.LittleEndian.Uint16(records[8:])) + int(binary.LittleEndian.Uint16(records[10:]))
}

// decodeRecord decodes the first of records.
func decodeRecord(records []byte) (target Space, key, value []byte) {
	keyEnd := recordHeaderBytes + int(binary.LittleEndian.Uint16(records[8:]))
	if end := measureRecord(records); end > keyEnd {
		value = slices.Clip(records[keyEnd:end])
	}
	return Space{KindRow, binary.LittleEndian.Uint64(records)}, records[recordHeaderBytes:keyEnd], value
}

func (s *workingSetShard) getRecord(slot workingSlot) []byte {
	return s.records[slot.offset:][:measureRecord(s.records[slot.offset:])]
}

func (w *workingSet) getShard(hash uint64) *workingSetShard {
	return &w.shards[hash%workingSetShardCount]
}

func (w *workingSet) isUnused() bool { return w.slotCount.Load() == 0 && !w.isRestoring.Load() }

func (w *workingSet) isKnown(slot workingSlot) bool {
	return slot.offset != noRecord && slot.version > w.discardedVersion.Load()
}

func (w *workingSet) needsRefresh() bool {
	return w.changeCount.Load() > w.slotCount.Load()/refreshDivisor
}

// lookupRow returns the immutable value that a snapshot of version has for the row with hash, or nil for an absent row.
func (w *workingSet) lookupRow(version, hash uint64, target Space, key []byte) (value []byte, isKnown bool) {
	if w.slotCount.Load() == 0 || w.pendingCount.Load() > 0 {
		return nil, false
	}
	shard := w.getShard(hash)
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	slot, isFound := shard.slots[hash]
	if !isFound || version < slot.version || !w.isKnown(slot) {
		return nil, false
	}
	storedTarget, storedKey, value := decodeRecord(shard.records[slot.offset:])
	if storedTarget != target || !bytes.Equal(storedKey, key) {
		return nil, false
	}
	return value, true
}

// addSlotLocked adds the slot of an unknown row.
func (w *workingSet) addSlotLocked(shard *workingSetShard, hash uint64) workingSlot {
	if shard.slots == nil {
		shard.slots = map[uint64]workingSlot{}
	}
	w.usedBytes.Add(workingSlotBytes)
	w.slotCount.Add(1)
	shard.slots[hash] = workingSlot{offset: noRecord}
	return workingSlot{offset: noRecord}
}

// clearSlotLocked returns slot without its record, which becomes garbage.
func (w *workingSet) clearSlotLocked(shard *workingSetShard, slot workingSlot) workingSlot {
	if slot.offset != noRecord {
		length := len(shard.getRecord(slot))
		shard.garbageBytes, slot.offset = shard.garbageBytes+length, noRecord
		w.usedBytes.Add(-int64(length))
	}
	return slot
}

// setRowLocked replaces slot, the present one of hash. The row becomes unknown if it does not fit.
func (w *workingSet) setRowLocked(shard *workingSetShard, hash uint64, slot workingSlot, version uint64, target Space, key, value []byte) {
	slot = w.clearSlotLocked(shard, slot)
	slot.version = version
	length := recordHeaderBytes + len(key) + len(value)
	if length <= maxCachedRowBytes && (value == nil || len(value) > 0) && w.usedBytes.Load()+int64(length) <= w.maxBytes && len(shard.records) < noRecord/2 {
		slot.offset, shard.records = uint32(len(shard.records)), appendRecord(shard.records, target, key, value)
		w.usedBytes.Add(int64(length))
	}
	shard.slots[hash] = slot
	shard.compactRecords()
}

// compactRecords removes the garbage once it is a third of the records.
func (s *workingSetShard) compactRecords() {
	if s.garbageBytes <= len(s.records)/3 {
		return
	}
	kept := make([]byte, 0, len(s.records)-s.garbageBytes)
	for hash, slot := range s.slots {
		if slot.offset != noRecord {
			slot.offset, kept = uint32(len(kept)), append(kept, s.getRecord(slot)...)
			s.slots[hash] = slot
		}
	}
	s.records, s.garbageBytes = kept, 0
}

// findWrittenSlotLocked returns the slot that a write of version to the row with hash must update, if any.
func (w *workingSet) findWrittenSlotLocked(shard *workingSetShard, version, hash uint64) (workingSlot, bool) {
	slot, isFound := shard.slots[hash]
	if isFound || !w.isRestoring.Load() {
		return slot, isFound
	} else if w.usedBytes.Load() >= w.maxBytes {
		w.discardRows(version)
		return slot, false
	}
	return w.addSlotLocked(shard, hash), true
}

// recordWrite takes a nil value for a deletion.
func (w *workingSet) recordWrite(version uint64, target Space, key, value []byte) {
	if w.isUnused() {
		return
	}
	hash := hashKey(target, key)
	shard := w.getShard(hash)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if slot, isFound := w.findWrittenSlotLocked(shard, version, hash); isFound {
		w.setRowLocked(shard, hash, slot, version, target, key, value)
	}
}

// invalidateRows makes the rows unknown that a write of version has changed, unless their slots are newer. It takes one shard at a time, whose
// slots then stay in the processor's cache.
func (w *workingSet) invalidateRows(version uint64, hashLists [][]uint64) {
	var byShard [workingSetShardCount][]uint64
	for _, hashes := range hashLists {
		for _, hash := range hashes {
			byShard[hash%workingSetShardCount] = append(byShard[hash%workingSetShardCount], hash)
		}
	}
	for index, hashes := range byShard {
		shard, changeCount := &w.shards[index], int64(0)
		shard.mutex.Lock()
		for _, hash := range hashes {
			if slot, isFound := w.findWrittenSlotLocked(shard, version, hash); isFound && slot.version < version {
				slot = w.clearSlotLocked(shard, slot)
				slot.version = version
				shard.slots[hash], changeCount = slot, changeCount+1
			}
		}
		shard.mutex.Unlock()
		w.changeCount.Add(changeCount)
	}
}

// discardRows makes all rows unknown that have no later version.
func (w *workingSet) discardRows(version uint64) {
	for previous := w.discardedVersion.Load(); previous < version && !w.discardedVersion.CompareAndSwap(previous, version); {
		previous = w.discardedVersion.Load()
	}
	w.changeCount.Add(w.slotCount.Load())
}

// appendRecords appends the known rows of shard that have not changed after version.
func (w *workingSet) appendRecords(records []byte, shard *workingSetShard, version uint64) []byte {
	shard.mutex.RLock()
	defer shard.mutex.RUnlock()
	for _, slot := range shard.slots {
		if w.isKnown(slot) && slot.version <= version {
			records = append(records, shard.getRecord(slot)...)
		}
	}
	return records
}
