package store

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// tombstonePins lists the tombstones that resolving an open conflict can restore, which collection keeps:
// the row of a delete or schema conflict and the missing parent of a foreign_key conflict, their deleted
// ancestors, and the rows to which the deletion of any of these cascaded. It also lists the shown rows whose
// reference such a deletion set to NULL, since only their history holds the parent's key.
type tombstonePins struct {
	// catalog and conflictLog are those of the view that the pins were computed for.
	catalog     *schema.Catalog
	conflictLog *conflictLogEntry
	rows        pinnedRows
}

// pinRule selects the row of table whose key is value, or the parent to which value refers by foreignKey. childKey is as in
// cascade.Restoration.AddParent.
type pinRule struct {
	table           *schema.Table
	foreignKey      *schema.ForeignKey
	value, childKey string
}

func (p *tombstonePins) contains(table commit.TableID, key []byte) bool {
	return p.rows[derive.RowID{Table: table, Key: string(key)}]
}

// update adds the pins of view. It scans all conflicts only the first time and after a schema change. The pins of a conflict that
// closes meanwhile last until the next collection.
func (p *tombstonePins) update(view *View) (err error) {
	rules, isIncremental := pinRules{}, false
	if p.catalog == view.GetCatalog() {
		isIncremental, err = view.scanOpenedConflicts(p.conflictLog, rules.addConflict)
	}
	if !isIncremental {
		for _, table := range view.GetCatalog().Tables {
			err = cmp.Or(err, view.ScanConflicts(table, rules.addConflict))
		}
	}
	if p.catalog, p.conflictLog = view.GetCatalog(), view.conflictLog; err != nil || isIncremental && len(rules) == 0 {
		return err
	}
	rows, err := findPinnedRows(view, rules)
	if isIncremental {
		maps.Copy(p.rows, rows)
	} else {
		p.rows = rows
	}
	return err
}

// pinRules is in the order of the conflicts, in which their rows are fastest to read.
type pinRules []pinRule

func (r *pinRules) addConflict(conflict Conflict) error {
	if conflict.Kind == merge.ConflictDelete || conflict.Kind == merge.ConflictSchema {
		*r = append(*r, pinRule{table: conflict.Table, value: string(conflict.RowKey)})
	}
	for _, key := range conflict.Table.ForeignKeys {
		if conflict.Conflict == derive.GetForeignKeyConflict(key) && key.Parent != nil {
			rule := pinRule{foreignKey: key, value: string(conflict.ConstraintValue)}
			if !cascade.RefersToPrimaryKey(key) {
				rule.childKey = string(conflict.RowKey)
			}
			if len(*r) == 0 || (*r)[len(*r)-1] != rule {
				*r = append(*r, rule)
			}
		}
	}
	return nil
}

// findPinnedRows returns the rows that restoring the conflicts of rules would reach.
func findPinnedRows(view *View, rules pinRules) (pinnedRows, error) {
	rows, readers := pinnedRows{}, view.NewRowReaders()
	defer readers.Close()
	restoration := cascade.NewRestoration(readers, rows)
	for _, rule := range rules {
		if rule.foreignKey != nil {
			restoration.AddParent(rule.foreignKey, rule.value, []byte(rule.childKey))
		} else {
			restoration.AddRow(rule.table, []byte(rule.value))
		}
	}
	for _, table := range derive.ListTables(view.GetCatalog()) {
		if err := pinChildrenOfSuppressedRows(restoration, readers, table); err != nil {
			return nil, err
		}
	}
	return rows, restoration.Run()
}

// pinChildrenOfSuppressedRows adds to restoration the children of the removals that suppress rows of table.
func pinChildrenOfSuppressedRows(restoration *cascade.Restoration, readers *RowReaders, table *schema.Table) error {
	if table.Drop != nil || readers.state.Counts[table.ID].Suppressions == 0 {
		return nil
	}
	sources, _, err := derive.FindSuppressedRows(readers.state, table)
	for key, sourceKeys := range sources {
		row, err := readers.GetRow(table.ID, []byte(key))
		if err != nil {
			return err
		}
		values, err := new(merge.Projection).GetHiddenValues(table, []byte(key), row)
		if err != nil {
			return kv.MarkCorrupt(err)
		}
		for position := range values {
			values[position] = slices.Clone(values[position])
		}
		for _, sourceKey := range sourceKeys {
			restoration.AddMovedChildren(table, []byte(sourceKey), row.ListSources(), values)
		}
	}
	return err
}

// pinnedRows is a cascade.Visitor that lists the rows.
type pinnedRows map[derive.RowID]bool

// RestoreRow returns the row with and without its surviving edits, since a resolution can show either.
func (p pinnedRows) RestoreRow(table *schema.Table, key []byte, row *merge.Row, tombstone *merge.Tombstone) (contents [][]value.Value, _ error) {
	p[derive.RowID{Table: table.ID, Key: string(key)}] = true
	var draft merge.Draft
	for _, restore := range []func(*merge.Tombstone) error{draft.Restore, draft.RestoreWithoutEdits} {
		if draft.Reset(table, row, commit.KindResolution); restore(tombstone) != nil {
			continue
		}
		values, err := new(merge.Projection).GetValues(table, key, draft.GetRow())
		if err != nil {
			return nil, kv.MarkCorrupt(err)
		}
		contents = append(contents, values)
	}
	return slices.CompactFunc(contents, func(left, right []value.Value) bool { return slices.EqualFunc(left, right, slices.Equal) }), nil
}

func (pinnedRows) ShowsEdits(*schema.Table, []byte) bool { return false }

func (p pinnedRows) ReattachChild(key *schema.ForeignKey, childKey []byte, _ string, _ []value.Value) error {
	p[derive.RowID{Table: key.Child.ID, Key: string(childKey)}] = true
	return nil
}

func (p pinnedRows) ProposeValues(table *schema.Table, key []byte, _ []merge.Version) error {
	p.VisitCandidate(table, key)
	return nil
}

// RestoreSuppressedRow pins nothing, because the row has a delete conflict of its own.
func (pinnedRows) RestoreSuppressedRow(*schema.Table, []byte) error { return nil }

func (pinnedRows) ReportMissingParent(*schema.ForeignKey) error { return nil }

func (pinnedRows) ReportUnknownChildren(*schema.ForeignKey, []byte) error { return nil }

func (p pinnedRows) VisitCandidate(table *schema.Table, key []byte) {
	p[derive.RowID{Table: table.ID, Key: string(key)}] = true
}

// HasSeenDrop pins the children under every former foreign key.
func (pinnedRows) HasSeenDrop(_, _ causal.Dot) (hasSeen, isKnown bool, _ error) {
	return false, true, nil
}

func (pinnedRows) IsKnownAncestor(_, _ causal.Dot) (bool, error) { return true, nil }

func (pinnedRows) HasArrivedBefore(_, _ causal.Dot) (bool, error) { return true, nil }
