package store

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/kv"
)

// ListWrittenTables returns, in ascending order, the tables whose rows or definitions the transaction changes.
func (t *Transaction) ListWrittenTables() (tables []commit.TableID) {
	for _, change := range t.pending.changes {
		if tables = slices.AppendSeq(tables, maps.Keys(change.Seen)); t.pending.catalog.Tables[change.Table] != nil {
			tables = append(tables, change.Table)
		}
	}
	for operation, err := range commit.ReadOperations(t.pending.operations) {
		// The commit reports an operation that does not decode.
		if err == nil && (len(tables) == 0 || tables[len(tables)-1] != operation.Table) {
			tables = append(tables, operation.Table)
		}
	}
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
