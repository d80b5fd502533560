package snapshot

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/value"
)

// A block codes a UUID in a foreign key column as its rank among the keys of the parent table, which precedes the child
// in the snapshot. A checksum of those UUIDs shows whether the receiver has ranked the same keys.

const (
	// MaxParentTableCount and MaxReferenceCount bound the lists of a Manifest.
	MaxParentTableCount = 64
	MaxReferenceCount   = 4096
	// MaxParentKeyCount bounds the keys of all parent tables, which each side holds in 32 MiB.
	MaxParentKeyCount = 2 << 20
)

// TableOrder lists the parent tables, with which a snapshot starts. The other tables follow in the order of their IDs.
type TableOrder []commit.TableID

// CompareTables orders tables as the snapshot does. The zero ID is the least.
func (o TableOrder) CompareTables(left, right commit.TableID) int {
	if left == right || left == 0 || right == 0 {
		return cmp.Compare(left, right)
	}
	// The conversion makes the index of an absent table the greatest.
	return cmp.Or(cmp.Compare(uint(slices.Index(o, left)), uint(slices.Index(o, right))), cmp.Compare(left, right))
}

// CompareRows orders positions by table, and then by key.
func (o TableOrder) CompareRows(left, right RowPosition) int {
	return cmp.Or(o.CompareTables(left.Table, right.Table), bytes.Compare(left.Key, right.Key))
}

// Reference is a column of Child whose values can be coded as ranks among the keys of Parent.
type Reference struct {
	Child, Parent commit.TableID
	Column        commit.ColumnID
}

// RankedColumn is a Reference of one block's table.
type RankedColumn struct {
	Column commit.ColumnID
	// GetParentKeys returns the sender's keys of the parent table, those of deleted rows included, sorted.
	GetParentKeys func() []commit.UUID
}

// rankCode is 0 for a value that stays in the block's operations, or else 1 plus its rank.
type rankCode struct{ columnIndex, code int32 }

// addToChecksum depends on the order of its calls, so that two exchanged keys change the result.
func addToChecksum(checksum uint64, uuid []byte) uint64 { return checksum*31 + xxhash.Sum64(uuid) }

// replaceParentKeys replaces by NULL each of the row's values that has a rank.
func (e *RowEncoder) replaceParentKeys() {
	for columnIndex, ranked := range e.RankedColumns {
		for index := range e.row.values {
			write, code := &e.row.values[index], 0
			if write.Column != ranked.Column {
				continue
			}
			if write.Value[0] == value.TagUUID {
				if rank, found := slices.BinarySearchFunc(ranked.GetParentKeys(), commit.UUID(write.Value[1:]), commit.CompareUUIDs); found {
					code, e.rankChecksum, write.Value = rank+1, addToChecksum(e.rankChecksum, write.Value[1:]), value.Null
				}
			}
			e.rankCodes = append(e.rankCodes, rankCode{int32(columnIndex), int32(code)})
		}
	}
}

// rankDecoder is the part of a rowDecoder that restores the values of RankedColumns.
type rankDecoder struct {
	rankedColumns []RankedColumn
	rankSeries    []entropy.Series // of each column
	rankChecksum  uint64
	hasUnknownKey bool
	parentValues  []byte // the arena of the restored values
}

// restoreParentKeys is the inverse of replaceParentKeys.
func (d *rowDecoder) restoreParentKeys() {
	const valueBytes, arenaValueCount = 1 + len(commit.UUID{}), 1024
	for columnIndex, ranked := range d.rankedColumns {
		for index := range d.operation.Writes {
			write := &d.operation.Writes[index]
			if write.Column != ranked.Column {
				continue
			}
			code := d.metadata.ReadCount(&d.rankSeries[columnIndex], MaxParentKeyCount)
			if code == 0 {
				continue
			}
			keys := ranked.GetParentKeys()
			if d.hasUnknownKey = code > len(keys); d.hasUnknownKey {
				return
			}
			if len(d.parentValues) == 0 {
				d.parentValues = make([]byte, arenaValueCount*valueBytes)
			}
			write.Value, d.parentValues = d.parentValues[:valueBytes:valueBytes], d.parentValues[valueBytes:]
			write.Value[0] = value.TagUUID
			copy(write.Value[1:], keys[code-1][:])
			d.rankChecksum = addToChecksum(d.rankChecksum, write.Value[1:])
		}
	}
}
