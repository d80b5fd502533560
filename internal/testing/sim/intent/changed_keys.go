package intent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// rowKey is a primary key with its table.
type rowKey struct {
	table string
	key   int
}

func (c Cell) getKey() rowKey { return rowKey{c.Table, c.Key} }

func (c Conflict) getKey() rowKey { return rowKey{c.Table, c.Key} }

func sortKeys[V any](byKey map[rowKey]V) []rowKey {
	return slices.SortedFunc(maps.Keys(byKey), func(first, second rowKey) int {
		return cmp.Or(cmp.Compare(first.table, second.table), cmp.Compare(first.key, second.key))
	})
}

// describeRows returns Rows by key.
func (o *Observation) describeRows() map[rowKey]string {
	rows := map[rowKey]string{}
	for cell, text := range o.Rows {
		rows[cell.getKey()] = text
	}
	return rows
}

// describeKeys is describeRows with the parents and conflicts of each key.
func (o *Observation) describeKeys() map[rowKey]string {
	keys := o.describeRows()
	for _, reference := range o.References {
		keys[reference.Child.getKey()] += fmt.Sprintf("%d;", reference.ParentTag)
	}
	for _, open := range o.Conflicts {
		keys[open.getKey()] += fmt.Sprint(open)
	}
	return keys
}

// getTag returns the tag of the row that is shown under key, or zero.
func (o *Observation) getTag(key rowKey) int {
	if index := slices.IndexFunc(o.Cells, func(cell Cell) bool { return cell.getKey() == key }); index >= 0 {
		return o.Cells[index].Tag
	}
	return 0
}

func (s Step) recordChangedKeys() {
	if s.Request.changedKeys != nil {
		return
	}
	s.Request.step, s.Request.changedKeys = s, map[rowKey]bool{}
	s.requests = append(s.requests, s.Request)
	before, after := s.Before.describeKeys(), s.After.describeKeys()
	for _, described := range []map[rowKey]string{before, after} {
		for key := range described {
			if before[key] != after[key] {
				s.Request.changedKeys[key] = true
			}
		}
	}
}

// hasSeen reports whether other is the request itself, or its author held other.
func (r *Request) hasSeen(other *Request) bool { return other == r || r.step.Knows(other) }

// canHaveChanged reports whether the request can have written one of keys. One without a visible effect, such as a retype, can have written any.
func (r *Request) canHaveChanged(keys []rowKey) bool {
	return len(r.changedKeys) == 0 && !r.isWrite || slices.ContainsFunc(keys, func(key rowKey) bool { return r.changedKeys[key] })
}

// listRowKeys returns each key that the row with tag has had.
func (o *Oracle) listRowKeys(tag int) (keys []rowKey) {
	for _, key := range o.keys[tag] {
		keys = append(keys, rowKey{o.tables[tag], key})
	}
	return keys
}

func (o *Observation) hasConflictUnder(keys []rowKey) bool {
	return slices.ContainsFunc(o.Conflicts, func(open Conflict) bool { return slices.Contains(keys, open.getKey()) })
}
