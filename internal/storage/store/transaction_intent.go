package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// keyIntent is what a transaction did to a key besides leaving values at it.
type keyIntent struct {
	// isRemoved is true if the row that held the key was deleted or given another key, so that any row which holds
	// the key afterwards is another.
	isRemoved bool
	// movedTo is the key of the removed row after the transaction, or nil.
	movedTo []byte
	// movedFrom is the key that the row at this key has in the snapshot, if that is another.
	movedFrom []byte
}

// intentMap holds a transaction's intents by the full key of their row. Most transactions have none, and no tree.
// The ComputedPositions, which each row of a large UPDATE has, are in the write set.
type intentMap struct {
	// The intents in tree are immutable, so savepoints can share them.
	tree *btree.Map[string, *keyIntent]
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
	if m.tree == nil {
		m.tree = btree.NewMap[string, *keyIntent](8)
	}
	m.tree.Set(string(kv.GetRowSpace(table).GetKey(key)), &intent)
}

func getComputedSpace(table commit.TableID) kv.Space {
	return kv.Space{Kind: kindComputed, ID: uint64(table)}
}

// kindBackfilled is kindComputed for MarkBackfilled.
const kindBackfilled = 'w'

func getBackfilledSpace(table commit.TableID) kv.Space {
	return kv.Space{Kind: kindBackfilled, ID: uint64(table)}
}

// appendPositions appends the positions that addPositions has recorded in space for the row at key.
func (t *Transaction) appendPositions(positions []int, space kv.Space, key []byte) []int {
	encoded, _ := t.pending.writes.Get(space, key)
	for reader := wire.NewReader(encoded); len(reader.Remaining()) > 0; {
		positions = append(positions, int(reader.ReadUvarint()))
	}
	return positions
}

// forgetRow discards what is known of the row at key, which is being deleted.
func (t *Transaction) forgetRow(table commit.TableID, key []byte) {
	intents := &t.pending.intents
	if origin := intents.get(table, key).movedFrom; origin != nil {
		intents.update(table, origin, func(vacated *keyIntent) { vacated.movedTo = nil })
		intents.update(table, key, func(deleted *keyIntent) { deleted.movedFrom = nil })
	}
	for _, space := range [...]kv.Space{getComputedSpace(table), getBackfilledSpace(table), getCopiedSpace(table)} {
		if _, found := t.pending.writes.Get(space, key); found {
			t.pending.writes.Set(space, key, nil)
		}
	}
}

// Move is Put for the row at oldKey, to which values gives a key that no row has.
func (t *Transaction) Move(table *schema.Table, oldKey []byte, values []value.Value) error {
	intents := &t.pending.intents
	previous, newKey := intents.get(table.ID, oldKey), table.AppendKey(nil, table.Primary, values)
	origin := previous.movedFrom
	computedPositions, backfilledPositions := t.appendPositions(nil, getComputedSpace(table.ID), oldKey), t.appendPositions(nil, getBackfilledSpace(table.ID), oldKey)
	if origin == nil && !previous.isRemoved {
		origin = bytes.Clone(oldKey)
	}
	values, err := t.storeLazyValues(table, oldKey, values)
	if err != nil {
		return err
	}
	t.pending.hasKeyUpdates = true
	if err := t.vacateKey(table, oldKey); err != nil {
		return err
	}
	if err := t.putRow(table, values); err != nil {
		return err
	}
	t.MarkComputed(table.ID, newKey, computedPositions)
	t.MarkBackfilled(table.ID, newKey, backfilledPositions)
	hasReturned := bytes.Equal(origin, newKey)
	intents.update(table.ID, newKey, func(moved *keyIntent) {
		if hasReturned {
			moved.isRemoved = false
		} else {
			moved.movedFrom = origin
		}
	})
	if origin != nil && !hasReturned {
		intents.update(table.ID, origin, func(vacated *keyIntent) { vacated.movedTo = newKey })
	}
	return nil
}

// MarkComputed records that the values which the transaction has put at positions of the row at key were computed from
// the previous values of those cells. Such a value conflicts with a concurrent one even if they are equal.
func (t *Transaction) MarkComputed(table commit.TableID, key []byte, positions []int) {
	t.addPositions(getComputedSpace(table), key, positions)
}

// MarkBackfilled records merge.Intent.BackfilledPositions for the row that the transaction has put at key.
func (t *Transaction) MarkBackfilled(table commit.TableID, key []byte, positions []int) {
	t.addPositions(getBackfilledSpace(table), key, positions)
}

func (t *Transaction) addPositions(space kv.Space, key []byte, positions []int) {
	if len(positions) == 0 {
		return
	}
	combined := append(t.appendPositions(make([]int, 0, 8), space, key), positions...)
	slices.Sort(combined)
	var encoded []byte
	for _, position := range slices.Compact(combined) {
		encoded = binary.AppendUvarint(encoded, uint64(position))
	}
	t.pending.writes.Set(space, key, encoded)
}

func getLastValueSpace(table commit.TableID) kv.Space {
	return kv.Space{Kind: kindLastValues, ID: uint64(table)}
}

// findSnapshotKey returns the key that the row at key has in the snapshot, or nil if it has replaced another there.
func (t *Transaction) findSnapshotKey(table commit.TableID, key []byte) []byte {
	if intent := t.pending.intents.get(table, key); intent.movedFrom != nil || intent.isRemoved {
		return intent.movedFrom
	}
	return key
}

// recordLastValues keeps what the transaction has written to the row at key, if next, which replaces that, is nil or clears a reference.
// The entry holds those values, and then the same with the last reference that the transaction has cleared in place of each NULL one.
func (t *Transaction) recordLastValues(table *schema.Table, key []byte, next []value.Value) error {
	written, _ := t.pending.writes.Get(kv.GetRowSpace(table.ID), key)
	if written == nil {
		return nil
	}
	last, err := t.view.decodeWrittenRow(nil, table, key, written)
	if snapshotKey := t.findSnapshotKey(table.ID, key); err == nil && snapshotKey != nil && (next == nil || clearsReference(table, last, next)) {
		referring := last
		if earlier, _ := t.pending.writes.Get(getLastValueSpace(table.ID), snapshotKey); earlier != nil {
			referring = fillNullReferences(table, last, splitValues(nil, earlier, nil)[len(last):])
		}
		t.pending.writes.Set(getLastValueSpace(table.ID), snapshotKey, slices.Concat(slices.Concat(last, referring)...))
		t.pending.hasLastValues = true
	}
	return err
}

// fillNullReferences returns values with the references of earlier in place of its NULL ones.
func fillNullReferences(table *schema.Table, values, earlier []value.Value) []value.Value {
	filled := slices.Clone(values)
	for _, key := range table.ForeignKeys {
		for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
			if key.Parent != nil && values[position].IsNull() && !isNullReference(key, earlier) {
				filled[position] = earlier[position]
			}
		}
	}
	return filled
}

func isNullReference(key *schema.ForeignKey, values []value.Value) bool {
	return slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool { return values[position].IsNull() })
}

func hasNullReference(table *schema.Table, values []value.Value) bool {
	return slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool { return isNullReference(key, values) })
}

func clearsReference(table *schema.Table, before, after []value.Value) bool {
	return slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
		return key.Parent != nil && isNullReference(key, after) && !isNullReference(key, before)
	})
}
