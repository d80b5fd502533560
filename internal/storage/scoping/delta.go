package scoping

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
)

// Delta is what a scoped node lacks of a Membership, whose View the caller releases.
type Delta struct {
	*Membership
	Cursor scope.Cursor
	// Earlier has a cursor of each earlier process from that of the requested cursor on. The view includes their bases.
	Earlier []scope.Cursor
	// IsWhole is true if Changes has every record that the scope holds, and the node must evict all others.
	IsWhole bool
	// Changes is ordered by table and key. It has all changes after AfterSequence, which is at most that of the requested cursor.
	Changes       []Change
	AfterSequence uint64
	// EstimatedChangeCount is about the number of changes.
	EstimatedChangeCount int
}

// IterateTables yields the changes of each table that has any, by ascending key, in the order of Rules.Ordered. It ends once the index has stored Cursor.
func (d Delta) IterateTables() iter.Seq2[[]Change, error] {
	return func(yield func([]Change, error) bool) {
		for _, rule := range d.Rules.Ordered {
			if start, end := findTableRange(d.Changes, rule.Table.ID); start < end && !yield(d.Changes[start:end], nil) {
				return
			}
		}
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
