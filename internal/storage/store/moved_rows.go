package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// A write set names rows by their present key, and an operation names a record by its birth key. This file builds the operations on the
// records for which those can differ, or that several keys of the write set can reach.

// isDirectWrite reports whether the write of a key involves only record, the one at that key, and no other write does.
func isDirectWrite(record *merge.Record, intent keyIntent) bool {
	return intent.movedFrom == nil && intent.movedTo == nil && len(record.Forwarding) == 0 && !record.HasKeyVersion()
}

// draftMovedRows fills b.movedOperations from the writes of the current table that are not direct.
func (b *operationBuilder) draftMovedRows() error {
	pending := &b.transaction.pending
	b.movedOperations, b.movedKeys = nil, nil
	if b.table.IsLocal || !pending.hasKeyUpdates && b.local.base.GetTableCounts(b.table.ID).Forwarded == 0 {
		return nil
	}
	b.movedOperations = map[string][]byte{}
	for key, values := range pending.writes.Iterate(kv.GetRowSpace(b.table.ID)) {
		record, err := b.rows.GetRow(key)
		if intent := pending.intents.get(b.table.ID, key); err == nil && !isDirectWrite(record, intent) {
			err = b.draftKey(bytes.Clone(key), values, intent)
		}
		if err != nil {
			return err
		}
	}
	b.movedKeys = slices.Sorted(maps.Keys(b.movedOperations))
	return nil
}

// draftKey drafts the change to the rows that have key in the snapshot, and the insert that the transaction made there.
func (b *operationBuilder) draftKey(key, written []byte, intent keyIntent) error {
	holders, err := b.rows.ListKeyHolders(key)
	var after []value.Value
	isRemoved := intent.movedTo == nil && (written == nil || intent.isRemoved)
	for index := 0; index < len(holders) && err == nil; index++ {
		err = b.extendOperation([]byte(holders[index].Key), func(draft *merge.Draft) (err error) {
			switch draft.SelectRow(holders[index].Generation); {
			case index == 0:
				after, err = b.draftShownRow(draft, key, written, intent)
				after = splitValues(nil, slices.Concat(after...), nil)
			case isRemoved:
				draft.RemoveDuplicate()
			case intent.movedTo != nil:
				draft.MoveDuplicate(after)
			}
			return err
		})
	}
	var arrivals []merge.RowID // empty too if the transaction inserted the row under its previous key
	if intent.movedFrom != nil && err == nil {
		arrivals, err = b.rows.ListKeyHolders(intent.movedFrom)
	}
	return cmp.Or(err, b.extendOperation(key, func(draft *merge.Draft) error {
		if written == nil || len(arrivals) > 0 || len(holders) > 0 && !intent.isRemoved {
			return nil
		}
		return b.draftInsert(draft, key, written)
	}))
}

// extendOperation lets edit add steps to the entry of b.movedOperations for birthKey. That is empty for a record which is only validated.
func (b *operationBuilder) extendOperation(birthKey []byte, edit func(*merge.Draft) error) error {
	record, err := b.rows.GetRow(birthKey)
	if err != nil {
		return err
	}
	b.draft.Reset(b.table, record, commit.KindWrite)
	if encoded := b.movedOperations[string(birthKey)]; len(encoded) > 0 {
		if err := b.operation.Read(new(wire.NewReader(encoded))); err != nil {
			return err
		}
		b.draft.ApplyOperation(&b.operation)
	}
	var encoded []byte
	if err = edit(&b.draft); err == nil && b.draft.BuildOperation(&b.operation) {
		b.operation.Table, b.operation.Key = b.table.ID, birthKey
		encoded = commit.AppendOperation(nil, &b.operation)
	}
	b.movedOperations[string(birthKey)] = encoded
	return err
}

// addMovedOperations adds the entries of b.movedOperations up to and including lastKey, or all if that is nil.
func (b *operationBuilder) addMovedOperations(lastKey []byte) error {
	for ; len(b.movedKeys) > 0 && (lastKey == nil || b.movedKeys[0] <= string(lastKey)); b.movedKeys = b.movedKeys[1:] {
		_, err := b.expectRecord([]byte(b.movedKeys[0]))
		if encoded := b.movedOperations[b.movedKeys[0]]; err == nil && len(encoded) > 0 {
			if err = b.operation.Read(new(wire.NewReader(encoded))); err == nil {
				err = b.addOperation()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
