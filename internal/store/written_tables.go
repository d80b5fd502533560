package store

import (
	"encoding/binary"
	"math"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/kv"
)

// ListWrittenTables returns, in ascending order, the tables in which the transaction has put, deleted or bulk inserted a row.
func (t *Transaction) ListWrittenTables() (tables []commit.TableID) {
	for space := range t.pending.expected {
		tables = append(tables, commit.TableID(space.ID))
	}
	for next, hasMore := commit.TableID(0), true; hasMore; {
		hasMore = false
		t.pending.writes.Ascend(string(kv.GetRowSpace(next).GetKey(nil)), func(fullKey string, _ []byte) bool {
			if fullKey[0] == kv.KindRow {
				table := commit.TableID(binary.BigEndian.Uint64([]byte(fullKey[1:kv.SpacePrefixLength])))
				tables, next, hasMore = append(tables, table), table+1, table < math.MaxUint64
			}
			return false
		})
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}
