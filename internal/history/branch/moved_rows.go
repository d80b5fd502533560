package branch

import (
	"bytes"
	"sync"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// movedRows finds rows of a merge's target by a key that they had. It scans a table on first use, which only a branch from a backup needs.
type movedRows struct {
	target *store.View
	mutex  sync.Mutex
	// keysByTable maps each of merge.Row.ListSourceIdentities to the row's key.
	keysByTable map[commit.TableID]map[uint32][]byte
}

func (m *movedRows) findKey(table commit.TableID, identity uint32) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.keysByTable[table] == nil {
		keys := map[uint32][]byte{}
		err := m.target.ScanRows(table, func(key []byte, row *merge.Row) error {
			for _, source := range row.ListSourceIdentities() {
				if row.IsShown() {
					keys[source] = bytes.Clone(key)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		m.keysByTable[table] = keys
	}
	return m.keysByTable[table][identity], nil
}
