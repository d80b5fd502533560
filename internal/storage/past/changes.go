package past

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// Position orders the changes of a store.
type Position struct {
	// Ordinal is that of the state before the change's write.
	Ordinal uint64
	// Step counts the tables of that write; see listSteps.
	Step int
	Key  []byte
}

// Change is the difference that one write made to what a primary key shows.
type Change struct {
	Position
	Write *arrivallog.Record
	// The row is absent on a side whose Values is nil.
	Before, After Row
	// IsEvicted is true if the row has left a scoped store without a deletion.
	IsEvicted bool
}

// Row is the values of a row under the definition that its table had.
type Row struct {
	Table  *schema.Table
	Values []value.Value
}

// ScanChanges visits the changes from start through the view, in the tables for which isSelected is true, until visit returns an error.
// A change is valid during the call. It fails with arrivallog.ErrNotRetained if start is before the horizon.
func ScanChanges(ctx context.Context, view *store.View, start Position, isSelected func(*schema.Table) bool, visit func(*Change) error) error {
	err := view.NewArrivalReader().CheckRetained(start.Ordinal)
	for err == nil && start.Ordinal < view.GetOrdinal() {
		scan := changeScan{ctx: ctx, view: view, readers: map[commit.TableID]*tableReader{}, isSelected: isSelected, visit: visit}
		if scan.plan, err = getPlan(ctx, view, start.Ordinal); err != nil {
			return err
		}
		err = scan.scanWrites(start)
		for _, reader := range scan.readers {
			err = cmp.Or(reader.Close(), err)
		}
		start = Position{Ordinal: scan.last}
	}
	return err
}

// The limits of a plan with several writes.
const (
	maxPlannedWriteCount = 512
	maxPlannedWeight     = 1 << 16
)

// plan lists where the changes of consecutive writes are. A write with a schema commit is alone in its plan. It is immutable.
type plan struct {
	*window
	writes []arrivallog.Record
	steps  []step
	// keys is parallel to writes. It is nil if every key must be compared.
	keys []map[commit.TableID]*kv.Run
}

type planKey struct{ first, last uint64 }

// getPlan returns a plan with the write that follows state ordinal.
func getPlan(ctx context.Context, view *store.View, ordinal uint64) (*plan, error) {
	if cached, isCached := getCache(view).findValue(func(key any) bool {
		planned, isPlan := key.(planKey)
		return isPlan && planned.first <= ordinal && ordinal < planned.last && planned.last <= view.GetOrdinal()
	}).(*plan); isCached {
		return cached, nil
	}
	created, err := selectWrites(view, ordinal)
	if err != nil {
		return nil, err
	}
	ordinals, checkReads := &ordinalIndex{window: created.window, present: view.SelectCommits()}, view.Store.GetGraph().WatchReads()
	before, beforeErr := loadCatalog(view, ordinals.isInFirst)
	after, afterErr := loadCatalog(view, ordinals.isInLast)
	byteCount, err := created.listKeys(ctx, view, ordinals)
	if err := errors.Join(beforeErr, afterErr, err, checkReads()); err != nil {
		return nil, err
	}
	const minCachedBytes = 4 << 10 // a smaller plan serves one request
	if created.steps = listSteps(before, after); byteCount >= minCachedBytes || created.keys == nil {
		getCache(view).setValue(planKey{created.first, created.last}, created, byteCount)
	}
	return created, nil
}

// selectWrites returns a plan without steps and keys.
func selectWrites(view *store.View, ordinal uint64) (*plan, error) {
	log := view.NewArrivalReader()
	writes, listErr := log.ListRecords(ordinal+1, min(ordinal+maxPlannedWriteCount, view.GetOrdinal()))
	schemaCommits, err := listSchemaCommits(view)
	if err = cmp.Or(listErr, err); err != nil || len(writes) == 0 {
		return nil, cmp.Or(err, kv.MarkCorrupt(errors.New("the arrival log lacks a record")))
	}
	for ; ; writes = writes[:len(writes)/2] {
		states, err := newWindow(log, ordinal, writes)
		isInWindow := func(dot causal.Dot) bool {
			return slices.ContainsFunc(states.arrivals[dot.Epoch], func(commits arrival) bool { return commits.Contains(dot) })
		}
		if err != nil || len(writes) == 1 {
			return &plan{window: states, writes: writes}, err
		} else if !slices.ContainsFunc(schemaCommits, isInWindow) && canListKeys(view, states.listRanges(), maxPlannedWeight) {
			if isComplete, err := log.ScanIndirectKeys(ordinal+1, states.last, func(uint64, commit.TableID, []byte) {}); isComplete || err != nil {
				return &plan{window: states, writes: writes}, err
			}
		}
	}
}

// listKeys sets p.keys, and returns their memory.
func (p *plan) listKeys(ctx context.Context, view *store.View, ordinals *ordinalIndex) (byteCount int, _ error) {
	keys := make([]map[commit.TableID]*kv.Run, len(p.writes))
	for index := range keys {
		keys[index] = map[commit.TableID]*kv.Run{}
	}
	isComplete, err := scanChangedKeys(ctx, view, p.listRanges(), ordinals, maxListedWeight, func(ordinal uint64, table commit.TableID, key, _ []byte) {
		byTable := keys[min(ordinal, p.last)-p.first-1] // it is later only after a failed read of an epoch
		if byTable[table] == nil {
			byTable[table] = new(kv.Run)
		}
		byTable[table].Add(key, kv.EmptyValue)
	})
	if !isComplete || err != nil {
		return 0, err
	}
	for _, byTable := range keys {
		for table, unsorted := range byTable {
			byTable[table] = kv.CombineRuns(unsorted)
			byteCount += byTable[table].Measure()
		}
	}
	p.keys = keys
	return byteCount, nil
}

// changeScan visits the changes of one plan.
type changeScan struct {
	*plan
	ctx         context.Context
	view        *store.View
	isSelected  func(*schema.Table) bool
	visit       func(*Change) error
	readers     map[commit.TableID]*tableReader
	projections [2]merge.Projection
}

func (s *changeScan) scanWrites(start Position) error {
	for ; start.Ordinal < s.last; start = (Position{Ordinal: start.Ordinal + 1}) {
		for ; start.Step < len(s.steps); start = (Position{Ordinal: start.Ordinal, Step: start.Step + 1}) {
			if err := s.scanStep(start); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *changeScan) scanStep(start Position) error {
	current, writeIndex := s.steps[start.Step], start.Ordinal-s.first
	table := current.getTable()
	var keys *kv.Run
	if s.keys != nil && !current.changesAllRows {
		if keys = s.keys[writeIndex][table.ID]; keys == nil {
			return nil
		}
	}
	if !s.isSelected(table) {
		return nil
	} else if s.readers[table.ID] == nil {
		s.readers[table.ID] = newTableReader(s.view, s.window, table.ID)
	}
	change := Change{Position: start, Write: &s.writes[writeIndex], Before: Row{Table: current.before}, After: Row{Table: current.after}}
	return s.readers[table.ID].scanKeys(s.ctx, keys, kv.KeyRange{Lower: start.Key}, func(key []byte, history *keyHistory) (err error) {
		if !current.changesAllRows && !history.mayDiffer(start.Ordinal, start.Ordinal+1) {
			return nil
		}
		for side, row := range [...]*Row{&change.Before, &change.After} {
			if row.Table != nil && err == nil {
				row.Values, err = history.getValues(&s.projections[side], row.Table, start.Ordinal+uint64(side))
			}
		}
		if change.Key = key; err != nil || !current.isChange(&change) {
			return err
		}
		return s.visit(&change)
	})
}

// isChange reports whether the two sides of change differ.
func (s *step) isChange(change *Change) bool {
	before, after := change.Before.Values, change.After.Values
	return s.changesColumns && before != nil || !slices.EqualFunc(before, after, func(left, right value.Value) bool { return bytes.Equal(left, right) })
}
