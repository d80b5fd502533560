package backend

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

const (
	// AUTO_INCREMENT values start above any that a single MySQL server or a person has assigned, and stay
	// below 2^53, up to which JavaScript and JSON readers are exact. The highest start leaves room for
	// 2^40 values.
	minAutoIncrementStart = 1 << 40
	maxAutoIncrementStart = 1<<53 - 1<<40
	// maxSkipCount is the length of a run of taken values that is assumed to be another node's. Counting
	// past such a run would put this process where that node continues.
	maxSkipCount = 64
)

// keyGenerator generates keys that no other process will, without coordination or stored state: a
// restored disk would repeat a stored counter. The node and its branches share it.
type keyGenerator struct {
	counters sync.Map // commit.TableID to *atomic.Uint64, the last AUTO_INCREMENT value

	rowIDOnce   sync.Once
	rowIDPrefix [8]byte
	lastRowID   atomic.Uint64
}

func generateRandomNumber() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // it never fails
	return binary.BigEndian.Uint64(random[:])
}

func generateCounterStart() uint64 {
	return minAutoIncrementStart + generateRandomNumber()%(maxAutoIncrementStart-minAutoIncrementStart)
}

// generateRowID returns a hidden primary key. It has 127 random bits, and increases within the process.
func (g *keyGenerator) generateRowID() value.Value {
	g.rowIDOnce.Do(func() {
		binary.BigEndian.PutUint64(g.rowIDPrefix[:], generateRandomNumber())
		g.lastRowID.Store(generateRandomNumber() >> 1)
	})
	return value.FromBytes(binary.BigEndian.AppendUint64(g.rowIDPrefix[:], g.lastRowID.Add(1)))
}

func (g *keyGenerator) getCounter(table *schema.Table) *atomic.Uint64 {
	counter, ok := g.counters.Load(table.ID)
	if !ok {
		created := new(atomic.Uint64)
		created.Store(generateCounterStart())
		counter, _ = g.counters.LoadOrStore(table.ID, created)
	}
	return counter.(*atomic.Uint64)
}

// generateAutoIncrement returns the first of count consecutive values that the table's AUTO_INCREMENT column does not hold
// and, if the column is the primary key, never held. versions reads the table's rows in the snapshot of source.
func (g *keyGenerator) generateAutoIncrement(source *source, table *schema.Table, versions *store.RowReader, count uint64) (_ uint64, err error) {
	counter := g.getCounter(table)
	for skipCount := 1; ; skipCount++ {
		first, isTaken := counter.Add(count)-count+1, false
		for offset := uint64(0); offset < count && !isTaken && err == nil; offset++ {
			isTaken, err = isAutoIncrementTaken(source, table, versions, first+offset)
		}
		if err != nil || !isTaken {
			return first, err
		}
		if skipCount%maxSkipCount == 0 {
			counter.Store(generateCounterStart())
		}
	}
}

func isAutoIncrementTaken(source *source, table *schema.Table, versions *store.RowReader, candidate uint64) (bool, error) {
	position := findAutoIncrementPosition(table)
	key := table.Columns[position].Type.AppendKey(nil, value.FromInteger(int64(candidate)))
	if slices.Equal(table.Primary.Positions, []int{position}) {
		row, err := versions.GetRow(key)
		return err == nil && (len(row.Versions) > 0 || source.HasWritten(table, key)), err
	}
	for _, index := range slices.Concat([]*schema.Index{table.Primary}, table.Indexes) {
		if index.Positions[0] == position {
			holders, err := rowWriter{source: source}.FindRows(table, index, key, 1)
			return len(holders) > 0, err
		}
	}
	return false, nil
}

// GetNextAutoIncrementValue ignores an explicit value: it may be another node's, and counting on from
// there would collide with that node.
func (t *table) GetNextAutoIncrementValue(ctx *sql.Context, explicit any) (uint64, error) {
	if explicit != nil {
		return 0, nil
	}
	transaction := getTransaction(ctx)
	ids := &transaction.Statement.InsertIDs
	if ids.next == ids.end {
		source, err := transaction.open(ctx, t.branchName)
		if err != nil {
			return 0, err
		}
		versions := source.GetView().NewRowReader(t.definition.ID)
		defer versions.Close()
		count := uint64(max(ids.RowCount, 1))
		first, err := transaction.provider.keys.generateAutoIncrement(source, t.definition, versions, count)
		if err != nil {
			return 0, err
		}
		ids.next, ids.end = first, first+count
	}
	ids.generationCount++
	return ids.next, nil
}

// InsertIDs holds the AUTO_INCREMENT values of an INSERT. Zero means none.
type InsertIDs struct {
	// FirstGenerated and LastWritten are the values that MySQL reports.
	FirstGenerated, LastWritten uint64
	// RowCount is the number of rows of VALUES. Drivers compute their keys from the first, so they must be consecutive.
	RowCount int
	// next and end bound the values that the statement has reserved. A row that turns out to be a duplicate uses none.
	next, end       uint64
	generationCount int
}

// recordWrite takes nil as before for an insert, and as after for a deletion.
func (s *Statement) recordWrite(table *schema.Table, before, after []value.Value) {
	switch {
	case after == nil:
		s.RowCounts.Deleted++
		return
	case before == nil:
		s.RowCounts.Inserted++
	case slices.EqualFunc(before, after, slices.Equal):
		s.RowCounts.Unchanged++
	default:
		s.RowCounts.Changed++
	}
	if position := findAutoIncrementPosition(table); position >= 0 && after[position][0] == value.TagInteger {
		ids := &s.InsertIDs
		if ids.LastWritten = uint64(after[position].GetInteger()); ids.LastWritten == ids.next && ids.next < ids.end {
			ids.FirstGenerated = cmp.Or(ids.FirstGenerated, ids.next)
			ids.next++
		}
	}
}

func findAutoIncrementPosition(table *schema.Table) int {
	return slices.IndexFunc(table.Columns, func(column *schema.Column) bool { return column.AutoIncrement })
}

// PeekNextAutoIncrementValue returns the value that SHOW CREATE TABLE omits, so that a table's
// definition reads alike on every node.
func (t *table) PeekNextAutoIncrementValue(*sql.Context) (uint64, error) { return 1, nil }

func (t *table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter { return ignoringSetter{} }

// ignoringSetter ignores AUTO_INCREMENT = N, which dumps contain, and the reset by TRUNCATE.
type ignoringSetter struct{}

func (ignoringSetter) SetAutoIncrementValue(*sql.Context, uint64) error      { return nil }
func (ignoringSetter) AcquireAutoIncrementLock(*sql.Context) (func(), error) { return func() {}, nil }
func (ignoringSetter) Close(*sql.Context) error                              { return nil }
