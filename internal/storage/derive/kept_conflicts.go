package derive

import (
	"errors"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// KeptConflicts holds the constraint breaks that a commit lists under a new conflict ID but does not cause: those of a row whose
// primary key it updates, and those of a constraint that it adds again. A commit is not refused for them.
type KeptConflicts []keptConflict

type keptConflict struct {
	table commit.TableID
	kind  merge.ConflictKind
	key   []byte // in the table's conflict space
}

// Add adds a conflict of the row at rowKey.
func (k *KeptConflicts) Add(table *schema.Table, conflict merge.Conflict, constraintValue, rowKey []byte) {
	*k = append(*k, keptConflict{table.ID, conflict.Kind, EncodeConflictKey(conflict, constraintValue, rowKey)})
}

// CountOpened counts, by kind, the kept conflicts that after has and before lacks.
func (k *KeptConflicts) CountOpened(before, after State) (counts [merge.ConflictKindCount]int, _ error) {
	for _, kept := range *k {
		previous, beforeErr := before.Get(kv.GetConflictSpace(kept.table), kept.key)
		current, afterErr := after.Get(kv.GetConflictSpace(kept.table), kept.key)
		if err := errors.Join(beforeErr, afterErr); err != nil {
			return counts, err
		} else if previous == nil && current != nil {
			counts[kept.kind]++
		}
	}
	return counts, nil
}

// AddMoved adds under newKey the unique and foreign_key conflicts of the row that has values at oldKey in before.
func (k *KeptConflicts) AddMoved(before State, table *schema.Table, values []value.Value, oldKey, newKey []byte) (err error) {
	keepIfOpen := func(conflict merge.Conflict, constraintValue []byte) error {
		stored, err := before.Get(kv.GetConflictSpace(table.ID), EncodeConflictKey(conflict, constraintValue, oldKey))
		if stored != nil {
			k.Add(table, conflict, constraintValue, newKey)
		}
		return err
	}
	for _, index := range table.Indexes {
		if index.Unique {
			err = errors.Join(err, keepIfOpen(merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(index.ID)}, table.AppendKey(nil, index, values)))
		}
	}
	for _, key := range table.ForeignKeys {
		err = errors.Join(err, keepIfOpen(GetForeignKeyConflict(key), []byte(cascade.EncodeReference(key, values))))
	}
	return err
}
