package scoping

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
)

// Delta is what a scoped node lacks of a Membership, whose View the caller releases.
type Delta struct {
	*Membership
	Cursor scope.Cursor
	// Earlier has a cursor of each earlier process from that of the requested cursor on. The view includes their bases.
	Earlier []scope.Cursor
	// IsWhole is true if the changes are every record that the scope holds, and the node must evict all others.
	IsWhole bool
	// The changes are all after AfterSequence, which is at most that of the requested cursor. EstimatedChangeCount is about their number.
	AfterSequence        uint64
	EstimatedChangeCount int

	// listed has the changes that precede those of pass, which can be nil or still running. The node has those through knownSequence.
	listed        tableChanges
	pass          *pass
	knownSequence uint64
}

// ListChanges brings the index of the named scope up to date, and returns the changes after cursor, or else the whole scope. It returns at the start
// of a large pass, which neither ctx nor the caller's use of the result can delay or end.
func (x *Indexer) ListChanges(ctx context.Context, name string, cursor scope.Cursor) (Delta, error) {
	if err := x.checkScope(name); err != nil {
		return Delta{}, err
	}
	used, err := x.acquireIndex(ctx, name)
	if err != nil {
		return Delta{}, err
	}
	delta, err := x.listChanges(ctx, used, cursor)
	if err != nil {
		return Delta{}, fmt.Errorf("indexing scope %s: %w", name, err)
	}
	return delta, nil
}

// listChanges releases the lock of used when its pass has ended.
func (x *Indexer) listChanges(ctx context.Context, used *index, cursor scope.Cursor) (Delta, error) {
	delta := Delta{AfterSequence: cursor.Sequence, listed: tableChanges{}, knownSequence: cursor.Sequence}
	purpose := passPurpose{isRequested: true, isUsed: true}
	started, err := x.startPass(ctx, used, func(shared *index, started *pass) error {
		purpose.sharedSequence, delta.Earlier = shared.state.list.lastSequence, used.state.list.listEarlierCursors(cursor, used.run)
		return delta.listStoredChanges(used, shared, cursor, started.input.count)
	})
	if err != nil {
		used.lock.Release(1)
		return delta, err
	}
	delta.Membership, delta.Cursor = started.Membership, scope.Cursor{Run: used.run, Sequence: used.state.list.lastSequence + 1, CommitCount: started.View.GetCommitCount()}
	if !delta.IsWhole {
		delta.pass, delta.EstimatedChangeCount = started, delta.listed.countChanges()+started.input.count
		streamed := purpose
		streamed.isStreamed = true
		if started.input.count >= x.keyLimit/8 && x.startStreamedPass(used, started, streamed) {
			return delta, nil
		}
	}
	defer used.lock.Release(1)
	if err = used.runPass(started, purpose); err == nil && delta.IsWhole {
		err = used.listHeldRecords(delta.listed)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		started.View.Release()
		return delta, err
	}
	delta.Cursor.Sequence, delta.EstimatedChangeCount = used.state.list.lastSequence, delta.listed.countChanges()
	for _, work := range started.tables {
		if !delta.IsWhole {
			delta.EstimatedChangeCount += len(work.changes)
		}
	}
	return delta, nil
}

func (x *Indexer) startStreamedPass(used *index, started *pass, purpose passPurpose) bool {
	view := started.View.Retain()
	isStarted := x.startWork(func() error {
		defer used.lock.Release(1)
		defer view.Release()
		return used.runPass(started, purpose)
	})
	if !isStarted {
		view.Release()
	}
	return isStarted
}

// listStoredChanges sets IsWhole, and lists what precedes the next pass of used, which has markCount marks. shared reflects the view of that pass.
func (d *Delta) listStoredChanges(used, shared *index, cursor scope.Cursor, markCount int) (err error) {
	x, state := used.indexer, &used.state
	if d.IsWhole = !state.list.canContinue(cursor); d.IsWhole {
		return shared.listHeldRecords(d.listed)
	}
	own, referred := used.openList(), shared.openList()
	defer kv.CloseCursor(own.stored, &err)
	defer kv.CloseCursor(referred.stored, &err)
	references, err := own.scanSequences(cursor.Sequence, own.lastSequence, func(change Change) bool {
		d.listed.addChange(change)
		return true
	})
	if err != nil {
		return err
	} else if state.revision == 0 { // the pass compares the shared tables too
		return d.listed.combine(x.getPool(), cursor.Sequence)
	}
	references = append(references, listReference{own.lastSequence + 1, state.sharedSequence})
	sharedStart := references[0].start
	if d.IsWhole = sharedStart < referred.firstSequence; d.IsWhole {
		clear(d.listed)
		return shared.listHeldRecords(d.listed)
	}
	_, err = referred.scanSequences(sharedStart, referred.lastSequence, func(change Change) bool {
		for len(references) > 1 && references[1].start < change.LastSequence {
			references = references[1:]
		}
		change.LastSequence = references[0].sequence
		d.listed.addChange(change)
		return true
	})
	earlier, afterSequence, earlierErr := own.listEarlierChanges(cursor.Sequence, (d.listed.countChanges()+markCount)/earlierChangeDivisor, referred, sharedStart)
	for _, change := range earlier {
		d.listed.addChange(change)
	}
	d.AfterSequence = afterSequence
	return cmp.Or(err, earlierErr, d.listed.combine(x.getPool(), cursor.Sequence))
}

func (t tableChanges) countChanges() (count int) {
	for _, changes := range t {
		count += len(changes)
	}
	return count
}

// IterateTables yields the changes of each table that has any, by ascending key, in the order of Rules.Ordered. It waits until each table is decided,
// and ends once the index has stored Cursor. The caller must not modify the changes before that.
func (d Delta) IterateTables() iter.Seq2[[]Change, error] {
	return func(yield func([]Change, error) bool) {
		for _, rule := range d.Rules.Ordered {
			changes := d.listed[rule.Table.ID]
			if d.pass != nil {
				decided, err := d.pass.waitForTable(rule.Table.ID)
				if err != nil {
					yield(nil, err)
					return
				}
				changes = mergeChanges(changes, decided, d.knownSequence)
			}
			if len(changes) > 0 && !yield(changes, nil) {
				return
			}
		}
		if d.pass != nil {
			if <-d.pass.stored; d.pass.err != nil {
				yield(nil, d.pass.err)
			}
		}
	}
}

func (p *pass) waitForTable(table commit.TableID) ([]Change, error) {
	select {
	case <-p.tables[table].finished:
		return p.tables[table].changes, p.tables[table].err
	case <-p.stored:
		return p.tables[table].changes, p.err
	}
}

// CollectChanges returns all of IterateTables, ordered by table ID and key.
func (d Delta) CollectChanges() ([]Change, error) {
	var tables [][]Change
	for changes, err := range d.IterateTables() {
		if err != nil {
			return nil, err
		}
		tables = append(tables, changes)
	}
	slices.SortFunc(tables, func(left, right []Change) int { return cmp.Compare(left[0].Table, right[0].Table) })
	return slices.Concat(tables...), nil
}

// findTableRange returns the bounds of the changes of table in changes, which are ordered by table ID.
func findTableRange(changes []Change, table commit.TableID) (start, end int) {
	return sort.Search(len(changes), func(index int) bool { return changes[index].Table >= table }),
		sort.Search(len(changes), func(index int) bool { return changes[index].Table > table })
}
