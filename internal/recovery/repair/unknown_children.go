package repair

import (
	"errors"
	"maps"
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
)

// Collection keeps the history of a deleted parent and of its children together, so restore assumes that a child row without history references another parent.
// A repair can keep the parent's alone. The child then gets a record without values, which refuses the restore.

// markUnknownChildren adds such a record for each deletion or detachment that has none, if its commit is in kept or its row in r.unreadableRows.
func (r *historyRestoration) markUnknownChildren(kept commitlog.RangeSet) error {
	view := r.target.AcquireView()
	defer view.Release()
	readers := view.NewRowReaders()
	defer readers.Close()
	keysByChild := listForeignKeys(view.GetCatalog())
	for _, table := range derive.ListTables(view.GetCatalog()) {
		if len(keysByChild[table.ID]) == 0 {
			continue
		}
		added := map[string][]merge.Supersession{}
		err := view.ScanRows(table.ID, func(key []byte, row *merge.Record) error {
			removals := slices.DeleteFunc(listRemovals(keysByChild[table.ID], row), func(removal merge.Stamp) bool {
				return !kept[removal.Dot.Epoch].Contains(removal.Dot) && !r.unreadableRows[derive.RowID{Table: table.ID, Key: string(key)}]
			})
			if len(removals) == 0 {
				return nil
			}
			records, err := readers.GetHistory(table.ID, key, row)
			if errors.Is(err, commitlog.ErrHistoryPending) {
				return nil
			}
			for _, removal := range removals {
				if !slices.ContainsFunc(records, func(record merge.Supersession) bool { return record.By.Dot == removal.Dot }) {
					added[string(key)] = append(added[string(key)], newRecordWithoutValues(table, removal))
				}
			}
			return err
		})
		if err == nil {
			err = r.target.editRows(table.ID, slices.Sorted(maps.Keys(added)), func(key string, row *merge.Record) {
				for _, record := range added[key] {
					row.History.Add(record)
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listForeignKeys returns the present and former foreign keys by their child tables.
func listForeignKeys(catalog *schema.Catalog) map[commit.TableID][]*schema.ForeignKey {
	keysByChild := map[commit.TableID][]*schema.ForeignKey{}
	for _, parent := range derive.ListTables(catalog) {
		for _, key := range slices.Concat(parent.ReferencedBy, catalog.ListFormerReferences(parent)) {
			keysByChild[key.Child.ID] = append(keysByChild[key.Child.ID], key)
		}
	}
	return keysByChild
}

// listRemovals returns the commits that deleted row, or that set a column of keys to NULL without inserting it.
func listRemovals(keys []*schema.ForeignKey, row *merge.Record) (removals []merge.Stamp) {
	addRemoval := func(stamp merge.Stamp) {
		if !slices.ContainsFunc(removals, func(known merge.Stamp) bool { return known.Dot == stamp.Dot }) {
			removals = append(removals, stamp)
		}
	}
	for _, presence := range row.GetPresence() {
		if presence.IsDeletion() {
			addRemoval(presence.Stamp)
		}
	}
	for _, key := range keys {
		for _, column := range key.Columns {
			for _, version := range row.GetRegister(column.ID) {
				if version.Value.IsNull() && !slices.ContainsFunc(row.GetPresence(), func(presence merge.Version) bool { return presence.GetOrigin() == version.GetOrigin() }) {
					addRemoval(version.Stamp)
				}
			}
		}
	}
	return removals
}

// newRecordWithoutValues returns a record of removal that names, in each stored column, a version which no commit has written.
func newRecordWithoutValues(table *schema.Table, removal merge.Stamp) merge.Supersession {
	record := merge.Supersession{By: removal}
	record.By.Clock = max(removal.Clock, causal.Clock(1)) // a record without a clock is local
	for _, column := range table.Columns {
		if column.IsStored {
			record.Versions = append(record.Versions, merge.Version{Stamp: merge.Stamp{Dot: removal.Dot}, Column: column.ID, Ordinal: math.MaxInt32})
		}
	}
	slices.SortFunc(record.Versions, func(left, right merge.Version) int {
		return compareReferences(left.GetReference(), right.GetReference())
	})
	return record
}
