package store

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"meshdb/internal/commit"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// keyIntent is what a transaction did to a key besides leaving values at it.
type keyIntent struct {
	merge.Intent
	// movedFrom is the key that the row at this key has in the snapshot, if that is another.
	movedFrom []byte
}

// intentMap holds a transaction's intents by the full key of their row. Most transactions have none, and no tree.
type intentMap struct {
	// The intents in tree are immutable, so savepoints and rows can share them.
	tree *btree.Map[string, *keyIntent]
	// lastComputed has only ComputedPositions. The rows of a large UPDATE all refer to it.
	lastComputed *keyIntent
}

func (m intentMap) clone() intentMap {
	if m.tree != nil {
		m.tree = m.tree.Copy()
	}
	return m
}

func (m intentMap) get(table commit.TableID, key []byte) keyIntent {
	if m.tree != nil {
		if intent, found := m.tree.Get(string(kv.GetRowSpace(table).GetKey(key))); found {
			return *intent
		}
	}
	return keyIntent{}
}

func (m *intentMap) update(table commit.TableID, key []byte, change func(*keyIntent)) {
	intent := m.get(table, key)
	change(&intent)
	m.replaceIntent(table, key, &intent)
}

// replaceIntent returns the previous intent at key, or nil.
func (m *intentMap) replaceIntent(table commit.TableID, key []byte, intent *keyIntent) *keyIntent {
	if m.tree == nil {
		m.tree = btree.NewMap[string, *keyIntent](8)
	}
	previous, _ := m.tree.Set(string(kv.GetRowSpace(table).GetKey(key)), intent)
	return previous
}

// forgetRow discards what is known of the row at key, which is being deleted.
func (m *intentMap) forgetRow(table commit.TableID, key []byte) {
	intent := m.get(table, key)
	if intent.movedFrom != nil {
		m.update(table, intent.movedFrom, func(origin *keyIntent) { origin.MovedTo = nil })
	}
	if intent.movedFrom != nil || intent.ComputedPositions != nil {
		m.update(table, key, func(deleted *keyIntent) { deleted.movedFrom, deleted.ComputedPositions = nil, nil })
	}
}

// Move is Put for the row at oldKey, to which values gives a key that no row has.
func (t *Transaction) Move(table *schema.Table, oldKey []byte, values []value.Value) error {
	intents := &t.pending.intents
	previous, newKey := intents.get(table.ID, oldKey), table.AppendKey(nil, table.Primary, values)
	origin := previous.movedFrom
	if origin == nil && !previous.IsRemoved {
		origin = bytes.Clone(oldKey)
	}
	if err := t.Delete(table, oldKey); err != nil {
		return err
	}
	if err := t.Put(table, values); err != nil {
		return err
	}
	hasReturned := bytes.Equal(origin, newKey)
	intents.update(table.ID, newKey, func(moved *keyIntent) {
		if moved.ComputedPositions = previous.ComputedPositions; hasReturned {
			moved.IsRemoved = false
		} else {
			moved.movedFrom = origin
		}
	})
	if origin != nil && !hasReturned {
		intents.update(table.ID, origin, func(vacated *keyIntent) { vacated.MovedTo = newKey })
	}
	return nil
}

// MarkComputed records that the values which the transaction has put at positions of the row at key were computed from
// the previous values of those cells. Such a value conflicts with a concurrent one even if they are equal.
func (t *Transaction) MarkComputed(table commit.TableID, key []byte, positions []int) {
	intents := &t.pending.intents
	if intents.lastComputed == nil || !slices.Equal(intents.lastComputed.ComputedPositions, positions) {
		intents.lastComputed = &keyIntent{Intent: merge.Intent{ComputedPositions: positions}}
	}
	if previous := intents.replaceIntent(table, key, intents.lastComputed); previous != nil && previous != intents.lastComputed {
		combined := *previous
		combined.ComputedPositions = slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous.ComputedPositions, positions))))
		intents.replaceIntent(table, key, &combined)
	}
}

// HasLocked reports whether the transaction has locked the row at key.
func (t *Transaction) HasLocked(table commit.TableID, key []byte) bool {
	_, found := t.pending.writes.Get(string(kv.Space{Kind: kindLock, ID: uint64(table)}.GetKey(key)))
	return found
}
