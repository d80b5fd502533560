package kv

import (
	"bytes"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

const (
	// The row cache has 1/rowCacheDivisor of the block cache's size, up to maxRowCacheBytes. A larger one costs as much as it saves.
	rowCacheDivisor    = 8
	maxRowCacheBytes   = 4 << 20
	rowCacheShardCount = 16
	// rowCacheBytesPerSlot leaves two thirds of the slots free if rows have 190 bytes.
	rowCacheBytesPerSlot = 64
	// maxCachedRowBytes includes the key.
	maxCachedRowBytes = 4 << 10
	deletionLength    = -1
)

// rowCache holds the latest state, present or absent, of recently read or written rows. A lookup in Pebble searches the
// memtables and every level, and a transaction looks up each row that it writes four times. It is safe for
// concurrent use.
//
// An entry is valid in every snapshot from its slot's firstSnapshot on, because each write is recorded before a snapshot has it.
type rowCache struct {
	shardBytes int
	shards     [rowCacheShardCount]rowCacheShard
}

// rowCacheShard is a direct-mapped table of entries in a ring buffer. Neither holds pointers for the garbage collector to scan.
type rowCacheShard struct {
	mutex sync.Mutex
	slots []rowSlot // nil until the first entry
	ring  []byte
	// end is the number of bytes ever appended to ring. The entries below discardedEnd are invalid.
	end, discardedEnd uint64
	// firstSnapshot is the first snapshot after the last discardEntries. No earlier one uses the shard.
	firstSnapshot uint64
}

type rowSlot struct {
	// firstSnapshot is the first snapshot that has every write to the keys of this slot.
	firstSnapshot, position uint64
	// tag is a part of the key's hash, which saves a miss from reading the ring.
	tag         uint32
	keyLength   uint16 // 0 if the slot has no entry
	valueLength int16  // deletionLength for an absent row
}

func (c *rowCache) lockShard(fullKey []byte) (shard *rowCacheShard, hash uint64) {
	hash = xxhash.Sum64(fullKey)
	shard = &c.shards[hash%rowCacheShardCount]
	shard.mutex.Lock()
	return shard, hash
}

func (s *rowCacheShard) getSlot(hash uint64) *rowSlot {
	return &s.slots[(hash>>32)*uint64(len(s.slots))>>32]
}

// appendRow appends the row's value in snapshot to buffer. The value of an absent row is nil, and no other is empty.
func (c *rowCache) appendRow(buffer []byte, snapshot uint64, fullKey []byte) (value []byte, isCached bool) {
	shard, hash := c.lockShard(fullKey)
	defer shard.mutex.Unlock()
	if shard.slots == nil {
		return nil, false
	}
	slot, ringBytes := shard.getSlot(hash), uint64(len(shard.ring))
	if slot.tag != uint32(hash) || snapshot < max(slot.firstSnapshot, shard.firstSnapshot) ||
		slot.position < shard.discardedEnd || slot.position+ringBytes < shard.end {
		return nil, false
	}
	entry := shard.ring[slot.position%ringBytes:]
	if isCached = bytes.Equal(entry[:slot.keyLength], fullKey); !isCached || slot.valueLength == deletionLength {
		return nil, isCached
	}
	return append(buffer, entry[slot.keyLength:][:slot.valueLength]...), true
}

// addRow records the value that snapshot has. If isWrite is set, no earlier snapshot has it.
func (c *rowCache) addRow(snapshot uint64, fullKey, value []byte, isWrite bool) {
	shard, hash := c.lockShard(fullKey)
	defer shard.mutex.Unlock()
	if shard.slots == nil {
		shard.slots, shard.ring = make([]rowSlot, c.shardBytes/rowCacheBytesPerSlot), make([]byte, c.shardBytes)
	}
	slot, ringBytes := shard.getSlot(hash), uint64(len(shard.ring))
	if isWrite {
		slot.firstSnapshot, slot.keyLength = snapshot, 0
	}
	length := uint64(len(fullKey) + len(value))
	if snapshot < max(slot.firstSnapshot, shard.firstSnapshot) || length > maxCachedRowBytes {
		return
	}
	if remaining := ringBytes - shard.end%ringBytes; remaining < length {
		shard.end += remaining
	}
	entry := shard.ring[shard.end%ringBytes:]
	copy(entry[copy(entry, fullKey):], value)
	slot.position, slot.tag, slot.keyLength, slot.valueLength = shard.end, uint32(hash), uint16(len(fullKey)), int16(len(value))
	if shard.end += length; value == nil {
		slot.valueLength = deletionLength
	}
}

// discardEntries empties the cache, and refuses the rows of snapshots before nextSnapshot.
func (c *rowCache) discardEntries(nextSnapshot uint64) {
	c.updateShards(func(shard *rowCacheShard) { shard.discardedEnd, shard.firstSnapshot = shard.end, nextSnapshot })
}

func (c *rowCache) updateShards(update func(*rowCacheShard)) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		update(shard)
		shard.mutex.Unlock()
	}
}

// releaseMemory empties the cache and frees its memory.
func (c *rowCache) releaseMemory() {
	c.updateShards(func(shard *rowCacheShard) {
		for _, slot := range shard.slots {
			shard.firstSnapshot = max(shard.firstSnapshot, slot.firstSnapshot)
		}
		shard.slots, shard.ring = nil, nil
	})
}

// recordWrite updates the cache for an entry of a batch that nextSnapshot will have.
func (c *rowCache) recordWrite(nextSnapshot uint64, kind pebble.InternalKeyKind, fullKey, value []byte) {
	switch {
	case kind == pebble.InternalKeyKindRangeDelete:
		c.discardEntries(nextSnapshot)
	case fullKey[0] != KindRow:
	case kind == pebble.InternalKeyKindSet:
		c.addRow(nextSnapshot, fullKey, value, true)
	default:
		c.addRow(nextSnapshot, fullKey, nil, true)
	}
}

// CancelWrites follows a RecordWrites whose batch was not committed.
func (d *DB) CancelWrites() {
	d.rows.discardEntries(d.snapshotCount.Load() + 1)
	d.resident.dropTables()
}

// findRowCache returns the cache for a key of reader and the number of its snapshot, or nil if the key is not cached.
func findRowCache(reader pebble.Reader, fullKey []byte) (_ *rowCache, snapshot uint64) {
	if checked, isChecked := reader.(*checkedSnapshot); isChecked && fullKey[0] == KindRow {
		return &checked.database.rows, checked.number
	}
	return nil, 0
}
