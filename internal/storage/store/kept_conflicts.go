package store

import (
	"errors"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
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

// keepMovedConflicts keeps under newKey the conflicts of source, the row at oldKey.
func (c *localCommit) keepMovedConflicts(table *schema.Table, source *merge.Row, oldKey, newKey []byte) error {
	if c.base.GetTableCounts(table.ID).Conflicts == 0 {
		return nil
	}
	values, err := projectRow(table, oldKey, source)
	if values == nil {
		return err
	}
	for _, conflict := range source.AppendConflicts(nil, table, values) {
		c.keepConflict(table, conflict, nil, newKey)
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

// keepEarlierOrphans returns the keys of the children that broke key before it was dropped, and keeps their conflicts.
func (m *referenceMarker) keepEarlierOrphans(key *schema.ForeignKey) (orphans map[string]bool, _ error) {
	if key.PreviousDropClock == 0 || key.Parent == nil {
		return nil, nil
	}
	orphans = map[string]bool{}
	var changedReferences map[string]bool
	return orphans, m.view.ScanRows(key.Child.ID, func(childKey []byte, child *merge.Row) error {
		values, err := projectRow(key.Child, childKey, child)
		reference := referencedValue{key, cascade.EncodeReference(key, values)}
		if reference.encoded == "" || cascade.GetReferenceVersion(key, child).Clock > key.PreviousDropClock ||
			child.GetReferenceMarks(key.Child, key.ChildIndex, childKey).AcceptsParent(key, []byte(reference.encoded), m.listParents(reference)) {
			return err
		}
		if changedReferences == nil {
			changedReferences, err = m.findChangedReferences(key)
		}
		if !changedReferences[reference.encoded] {
			orphans[string(childKey)] = true
			m.pending.keepConflict(key.Child, derive.GetForeignKeyConflict(key), []byte(reference.encoded), childKey)
		}
		return err
	})
}

// findChangedReferences returns the values that a parent has lost or gained since key was dropped.
func (m *referenceMarker) findChangedReferences(key *schema.ForeignKey) (map[string]bool, error) {
	changed := map[string]bool{}
	return changed, m.view.ScanRows(key.Parent.ID, func(parentKey []byte, parent *merge.Row) error {
		isLater := map[causal.Dot]bool{}
		for _, version := range parent.Versions {
			if version.Clock > key.PreviousDropClock {
				isLater[version.Dot] = true
			}
		}
		if len(isLater) == 0 {
			return nil
		}
		records, err := m.otherRows.GetHistory(key.Parent.ID, parentKey, parent)
		for _, record := range records {
			isLater[record.By.Dot] = record.By.Clock > key.PreviousDropClock
		}
		var past merge.Row
		// A change whose prior values this node lacks counts as older than the drop, which leaves the child in a conflict.
		if errors.Is(err, commitlog.ErrHistoryPending) {
			return nil
		} else if err != nil || new(merge.NewTimeline(parent, records)).Rewind(&past, func(dot causal.Dot) bool { return isLater[dot] }) != nil {
			return err
		}
		var references [2]string
		for index, row := range []*merge.Row{&past, parent} {
			var values []value.Value
			if values, err = projectRow(key.Parent, parentKey, row); err != nil {
				return err
			}
			references[index] = cascade.EncodeReferenced(key, values)
		}
		if references[0] != references[1] || past.GetIdentity(parentKey) != parent.GetIdentity(parentKey) {
			changed[references[0]], changed[references[1]] = true, true
		}
		return nil
	})
}
