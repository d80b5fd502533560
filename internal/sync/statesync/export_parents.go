package statesync

import (
	"cmp"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// This file is the sender's side of snapshot.Reference.

// isRankable reports whether foreignKey refers to the whole primary key of another table, which has one column.
func isRankable(foreignKey *schema.ForeignKey) bool {
	parent := foreignKey.Parent
	return parent != nil && parent != foreignKey.Child && foreignKey.ParentIndex == parent.Primary && len(parent.Primary.Positions) == 1
}

// chooseParentTables returns the referenced tables with UUID keys, each after its own parents, within the limits.
func (e *Exporter) chooseParentTables() (order snapshot.TableOrder) {
	var parents []*schema.Table
	for _, table := range e.tables {
		for _, foreignKey := range table.ForeignKeys {
			if isRankable(foreignKey) && !slices.Contains(parents, foreignKey.Parent) {
				parents = append(parents, foreignKey.Parent)
			}
		}
	}
	depths := map[*schema.Table]int{}
	for _, parent := range parents {
		measureDepth(parent, depths)
	}
	slices.SortFunc(parents, func(left, right *schema.Table) int {
		return cmp.Or(cmp.Compare(depths[left], depths[right]), cmp.Compare(left.ID, right.ID))
	})
	remainingKeyCount := int64(snapshot.MaxParentKeyCount * 3 / 4) // the rest is for deletion markers
	for _, parent := range parents {
		counts := e.view.GetState().Counts[parent.ID]
		if keyCount := counts.Rows + counts.Tombstones; keyCount <= remainingKeyCount && len(order) < snapshot.MaxParentTableCount && e.hasUUIDKeys(parent.ID) {
			order, remainingKeyCount = append(order, parent.ID), remainingKeyCount-keyCount
		}
	}
	return order
}

// measureDepth sets and returns the length of the longest chain of references from table, without those that close a cycle.
func measureDepth(table *schema.Table, depths map[*schema.Table]int) int {
	if _, isVisited := depths[table]; !isVisited {
		depths[table] = 0
		for _, foreignKey := range table.ForeignKeys {
			if isRankable(foreignKey) {
				depths[table] = max(depths[table], 1+measureDepth(foreignKey.Parent, depths))
			}
		}
	}
	return depths[table]
}

// hasUUIDKeys judges by the table's first key. The export's scan reports an error in reading it.
func (e *Exporter) hasUUIDKeys(table commit.TableID) (isUUID bool) {
	_ = e.view.GetState().ScanPrefix(kv.GetRowSpace(table), nil, func(key, _ []byte) error {
		if value.IsNullKey(key) {
			return nil // see merge.GetSeparatedKey
		}
		_, _, isUUID = commit.ReadKeyUUID(key)
		return errStopScan
	})
	return isUUID
}

// appendParentKeys appends the UUID keys of the rows of table that isSelected selects.
func appendParentKeys(keys []commit.UUID, view *store.View, table commit.TableID, isSelected func(key, stored []byte) bool) ([]commit.UUID, error) {
	counts := view.GetState().Counts[table]
	keys = slices.Grow(keys, int(min(counts.Rows+counts.Tombstones, snapshot.MaxParentKeyCount)))
	err := view.GetState().ScanPrefix(kv.GetRowSpace(table), nil, func(key, stored []byte) error {
		if uuid, _, isUUID := commit.ReadKeyUUID(key); isUUID && len(keys) <= snapshot.MaxParentKeyCount && merge.HasVersionsEncoding(stored) && isSelected(key, stored) {
			keys = append(keys, uuid)
		}
		return nil
	})
	return commit.SortUUIDs(keys), err
}

// loadParentKeys reads the keys of the parent tables, and adds the references to them to the manifest. A snapshot of few
// rows has none, because each side would read more rows for the ranks than for all else.
func (e *Exporter) loadParentKeys() (err error) {
	if e.parentKeys != nil || !e.ranksParents || len(e.manifest.ParentTables) == 0 || e.hasBase && e.selectRows() != nil {
		return nil
	}
	tables := e.manifest.ParentTables
	lists, parentKeys, keyCount := make([][]commit.UUID, len(tables)), map[commit.TableID][]commit.UUID{}, 0
	pool := concurrent.Pool{Context: e.view.Store.GetLifetime(), Size: min(e.view.Store.GetOptions().WorkerCount, maxFrameEncoderCount)}
	err = pool.Run(len(tables), func(index int) (err error) {
		lists[index], err = appendParentKeys(nil, e.view, tables[index], func(_, _ []byte) bool { return true })
		return err
	})
	if err != nil {
		return err
	}
	for index, keys := range lists {
		if keyCount += len(keys); keyCount <= snapshot.MaxParentKeyCount {
			parentKeys[tables[index]] = keys
		}
	}
	for _, child := range e.tables {
		for _, foreignKey := range child.ForeignKeys {
			if isRankable(foreignKey) && len(parentKeys[foreignKey.Parent.ID]) > 0 {
				e.addReference(snapshot.Reference{Child: child.ID, Parent: foreignKey.Parent.ID, Column: child.Columns[foreignKey.ChildIndex.Positions[0]].ID})
			}
		}
	}
	e.parentKeys = parentKeys
	return nil
}

func (e *Exporter) addReference(added snapshot.Reference) {
	manifest := e.manifest
	hasColumn := func(other snapshot.Reference) bool { return other.Child == added.Child && other.Column == added.Column }
	if manifest.ParentTables.CompareTables(added.Parent, added.Child) < 0 && len(manifest.References) < snapshot.MaxReferenceCount &&
		!slices.ContainsFunc(manifest.References, hasColumn) {
		manifest.References = append(manifest.References, added)
	}
}

// listRankedColumns returns the columns for a block that starts at first. They have no keys among the rows of an earlier part,
// so that the receiver holds the keys of only one part at a time.
func (e *Exporter) listRankedColumns(first snapshot.RowPosition) (columns []snapshot.RankedColumn) {
	for _, reference := range e.manifest.References {
		if reference.Child != first.Table {
			continue
		}
		keys := e.parentKeys[reference.Parent]
		if e.findPart(first) != nil {
			keys = nil
		}
		columns = append(columns, snapshot.RankedColumn{Column: reference.Column, GetParentKeys: func() []commit.UUID { return keys }})
	}
	return columns
}
