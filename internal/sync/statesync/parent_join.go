package statesync

import (
	"slices"
	"sync"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// parentIndex is the receiver's side of snapshot.Reference. A sender's keys of a table are those that it shares with this
// node, and those in its part of the transfer and the earlier parts.
type parentIndex struct {
	mutex            sync.Mutex
	received         []receivedKeys
	receivedKeyCount int
}

// receivedKeys is the keys of the new rows in one block of a parent table.
type receivedKeys struct {
	partIndex int
	table     commit.TableID
	keys      []commit.UUID
}

func (p *parentIndex) addKeys(added receivedKeys) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The margin is for rows that several parts hold.
	if p.receivedKeyCount += len(added.keys); len(added.keys) > 0 && p.receivedKeyCount <= 2*snapshot.MaxParentKeyCount {
		p.received = append(p.received, added)
	}
}

// loadKeys needs every block of table to be decoded. If the local rows are unreadable, the block's checksum fails.
func (p *parentIndex) loadKeys(base *store.View, part *stagedPart, table commit.TableID) []commit.UUID {
	var lists [][]commit.UUID
	p.mutex.Lock()
	for _, block := range p.received {
		if block.table == table && block.partIndex <= part.index {
			lists = append(lists, block.keys)
		}
	}
	p.mutex.Unlock()
	slices.SortFunc(lists, func(left, right []commit.UUID) int { return commit.CompareUUIDs(left[0], right[0]) })
	keys, _ := appendParentKeys(slices.Concat(lists...), base, table, newSharedRowFilter(base, part.sharedSet, table))
	return keys
}

// listRankedColumns returns the columns for a block of part. The keys of each parent are loaded on first use.
func (p *parentIndex) listRankedColumns(base *store.View, part *stagedPart, table commit.TableID) (columns []snapshot.RankedColumn) {
	for _, reference := range part.manifest.References {
		if reference.Child != table {
			continue
		}
		if part.parentKeys == nil {
			part.parentKeys = map[commit.TableID]func() []commit.UUID{}
		}
		if part.parentKeys[reference.Parent] == nil {
			part.parentKeys[reference.Parent] = sync.OnceValue(func() []commit.UUID { return p.loadKeys(base, part, reference.Parent) })
		}
		columns = append(columns, snapshot.RankedColumn{Column: reference.Column, GetParentKeys: part.parentKeys[reference.Parent]})
	}
	return columns
}
