package derive

import (
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/storage/kv"
)

// RecountOpened sets d.Opened, except for foreign keys, to the conflicts that d.After has and before lacks. The sum of a schema change and
// its operations also counts those that the operations have closed.
func (d *Delta) RecountOpened(before State) error {
	foreignKeys := d.Opened[merge.ConflictForeignKey]
	if d.Opened.GetTotal() == foreignKeys.Count {
		return nil
	}
	d.Opened = OpenedConflicts{}
	for _, table := range ListTables(d.After.Catalog) {
		if d.After.Counts[table.ID].Conflicts == 0 {
			continue
		}
		space := kv.GetConflictSpace(table.ID)
		err := d.After.ScanPrefix(space, nil, func(key, encoded []byte) error {
			previous, err := before.Get(space, key)
			if previous == nil {
				d.Opened.add(DecodeConflict(table, slices.Clone(key), slices.Clone(encoded)), 1)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	d.Opened[merge.ConflictForeignKey] = foreignKeys
	return nil
}
