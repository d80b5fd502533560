package store

import (
	"errors"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// This file finds the constraint breaks that a commit lists under a new conflict ID but does not cause: those of a row whose
// primary key it updates, and those of a foreign key that it adds again. A commit is not refused for them.

type keptConflict struct {
	table commit.TableID
	kind  merge.ConflictKind
	key   []byte // in the table's conflict space
}

func (c *localCommit) keepConflict(table *schema.Table, conflict merge.Conflict, constraintValue, rowKey []byte) {
	c.keptConflicts = append(c.keptConflicts, keptConflict{table.ID, conflict.Kind, derive.EncodeConflictKey(conflict, constraintValue, rowKey)})
}

// countKeptConflicts counts, by kind, the kept conflicts that after has and before lacks.
func (c *localCommit) countKeptConflicts(before, after derive.State) (counts [merge.ConflictKindCount]int, _ error) {
	for _, kept := range c.keptConflicts {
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

// keepMovedConflicts keeps under newKey the unique and foreign_key conflicts of the row that has values at oldKey.
func (c *localCommit) keepMovedConflicts(table *schema.Table, values []value.Value, oldKey, newKey []byte) (err error) {
	if c.base.GetTableCounts(table.ID).Conflicts == 0 {
		return nil
	}
	keepIfOpen := func(conflict merge.Conflict, constraintValue []byte) error {
		stored, err := c.base.state.Get(kv.GetConflictSpace(table.ID), derive.EncodeConflictKey(conflict, constraintValue, oldKey))
		if stored != nil {
			c.keepConflict(table, conflict, constraintValue, newKey)
		}
		return err
	}
	for _, index := range table.Indexes {
		if index.Unique {
			err = errors.Join(err, keepIfOpen(merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(index.ID)}, table.AppendKey(nil, index, values)))
		}
	}
	for _, key := range table.ForeignKeys {
		err = errors.Join(err, keepIfOpen(derive.GetForeignKeyConflict(key), []byte(cascade.EncodeReference(key, values))))
	}
	return err
}
