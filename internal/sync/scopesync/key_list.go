package scopesync

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/scoping"
)

// keyRange is ascending keys whose records are to be sent or evicted.
type keyRange struct {
	changes []scoping.Change
	// keptHashes, unless nil, has for each of changes the hashes of the omitted records just before it.
	keptHashes [][]byte
}

func (r keyRange) slice(start, end int) keyRange {
	if r.keptHashes == nil {
		return keyRange{changes: r.changes[start:end]}
	}
	return keyRange{r.changes[start:end], r.keptHashes[start:end]}
}

// keyList is the keys of a part. The pass can still be deciding its later tables.
type keyList struct {
	// tables has those that were read, and listedCount their size.
	tables                      []keyRange
	listedCount, estimatedCount int
	// tableOrder is that of the pass until the list is complete. It is then nil, and tables is ordered by ID.
	tableOrder []commit.TableID
	readTable  func() ([]scoping.Change, error, bool)
	close      func()
	sample     *keySample
}

// newKeyList returns a complete list of keys, which is ordered by table ID.
func newKeyList(keys keyRange) *keyList {
	list := &keyList{listedCount: len(keys.changes), estimatedCount: len(keys.changes), close: func() {}}
	for start, end := 0, 1; end <= len(keys.changes); end++ {
		if end == len(keys.changes) || keys.changes[end].Table != keys.changes[start].Table {
			list.tables, start = append(list.tables, keys.slice(start, end)), end
		}
	}
	return list
}

// openKeyList returns the changes of delta, of which none is read yet. It is closed by startPart, or else by the caller.
func openKeyList(delta scoping.Delta, sampleInterval int) *keyList {
	list := &keyList{estimatedCount: delta.EstimatedChangeCount, tableOrder: []commit.TableID{}, sample: &keySample{interval: uint64(sampleInterval)}}
	for _, rule := range delta.Rules.Ordered {
		list.tableOrder = append(list.tableOrder, rule.Table.ID)
	}
	list.readTable, list.close = iter.Pull2(delta.IterateTables())
	return list
}

func (l *keyList) isComplete() bool { return l.tableOrder == nil }

// readTables continues until the list has minCount keys, or is complete.
func (l *keyList) readTables(minCount int) error {
	for !l.isComplete() && l.listedCount < minCount {
		changes, err, hasTable := l.readTable()
		if err != nil {
			return err
		} else if !hasTable {
			l.tableOrder, l.estimatedCount = nil, l.listedCount
			slices.SortFunc(l.tables, func(left, right keyRange) int { return cmp.Compare(left.changes[0].Table, right.changes[0].Table) })
			break
		}
		l.sample.addChanges(changes)
		l.tables, l.listedCount = append(l.tables, keyRange{changes: changes}), l.listedCount+len(changes)
		l.estimatedCount = max(l.estimatedCount, l.listedCount)
	}
	return nil
}

// concatenateTables returns a copy of a complete list.
func (l *keyList) concatenateTables() []scoping.Change {
	changes := make([]scoping.Change, 0, l.listedCount)
	for _, table := range l.tables {
		changes = append(changes, table.changes...)
	}
	return changes
}

// iterateRanges consumes the list. Each range has at most maxKeyCount keys, of one table.
func (l *keyList) iterateRanges(maxKeyCount int) iter.Seq2[keyRange, error] {
	return func(yield func(keyRange, error) bool) {
		for len(l.tables) > 0 {
			table := l.tables[0]
			l.tables[0], l.tables = keyRange{}, l.tables[1:]
			for start := 0; start < len(table.changes); start += maxKeyCount {
				if !yield(table.slice(start, min(start+maxKeyCount, len(table.changes))), nil) {
					return
				}
			}
			if len(l.tables) == 0 {
				if err := l.readTables(l.listedCount + 1); err != nil {
					yield(keyRange{}, err)
					return
				}
			}
		}
	}
}

// keySample has the changes of a list whose key hashes to a multiple of interval, so all lists sample the same keys. It is safe for concurrent use.
type keySample struct {
	interval uint64
	mutex    sync.Mutex
	changes  []scoping.Change
}

func (s *keySample) addChanges(changes []scoping.Change) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range changes {
		if xxhash.Sum64String(changes[index].Key)%s.interval == 0 {
			sampled := changes[index]
			sampled.Key, sampled.Writers, sampled.Stored = strings.Clone(sampled.Key), slices.Clone(sampled.Writers), nil
			s.changes = append(s.changes, sampled)
		}
	}
}

// selectChanges returns about one of divisor of the changes, with the same keys in each sample.
func (s *keySample) selectChanges(divisor uint64) (selected []scoping.Change) {
	for _, change := range s.listChanges() {
		if xxhash.Sum64String(change.Key)/s.interval%divisor == 0 {
			selected = append(selected, change)
		}
	}
	return selected
}

// listChanges returns a slice that the caller must not modify.
func (s *keySample) listChanges() []scoping.Change {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.changes
}
