package store

import (
	"errors"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/derive"
	"meshdb/internal/kv"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// tombstonePins lists the tombstones that resolving an open conflict can restore, which collection keeps:
// the row of a delete or schema conflict and the missing parent of a foreign_key conflict, their deleted
// ancestors, and the rows to which the deletion of any of these cascaded. It also lists the shown rows whose
// reference such a deletion set to NULL, since only their history holds the parent's key.
type tombstonePins struct {
	// commitSet and conflicts are those of the view that the pins were computed for.
	commitSet causal.Hash
	conflicts map[pinRule]bool
	rows      map[derive.RowID]bool
}

// pinRule selects the tombstones of a table: by key if foreignKey is zero, as parents of value if deletion is
// zero, and otherwise as the children of value that the commit deletion deleted or detached. The value is empty if it
// holds a NULL, which refers to no row.
type pinRule struct {
	table      commit.TableID
	foreignKey schema.ID
	value      string
	deletion   causal.Dot
}

func (p *tombstonePins) contains(table commit.TableID, key []byte) bool {
	return p.rows[derive.RowID{Table: table, Key: string(key)}]
}

// update makes the pins those of view. It reads the tombstones again only if the conflicts changed.
func (p *tombstonePins) update(view *View) error {
	if p.rows != nil && p.commitSet == view.GetCommitSet() {
		return nil
	}
	conflicts, err := listConflictRules(view)
	if err != nil {
		return err
	}
	if p.rows == nil || !maps.Equal(conflicts, p.conflicts) {
		search := pinSearch{view: view, rules: map[pinRule]bool{}, staleTables: map[commit.TableID]bool{}, rows: map[derive.RowID]bool{}}
		for rule := range conflicts {
			search.addRule(rule)
		}
		if err := search.run(); err != nil {
			return err
		}
		p.rows = search.rows
	}
	p.commitSet, p.conflicts = view.GetCommitSet(), conflicts
	return nil
}

func listConflictRules(view *View) (map[pinRule]bool, error) {
	rules := map[pinRule]bool{}
	for _, table := range view.GetCatalog().Tables {
		err := view.ScanConflicts(table, func(conflict Conflict) error {
			if conflict.Kind == merge.ConflictDelete || conflict.Kind == merge.ConflictSchema {
				rules[pinRule{table: table.ID, value: string(conflict.RowKey)}] = true
			}
			for _, key := range table.ForeignKeys {
				if conflict.Conflict == derive.GetForeignKeyConflict(key) && key.Parent != nil {
					rules[pinRule{table: key.Parent.ID, foreignKey: key.ID, value: string(conflict.ConstraintValue)}] = true
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return rules, nil
}

// pinSearch applies rules, and the rules that follow from each pinned row, to a fixpoint. No index lists
// deleted rows, so it scans the tombstones of each table that has a new rule.
type pinSearch struct {
	view        *View
	rules       map[pinRule]bool
	staleTables map[commit.TableID]bool
	rows        map[derive.RowID]bool
	projection  merge.Projection
}

func (s *pinSearch) addRule(rule pinRule) {
	if rule.value != "" && !s.rules[rule] && s.view.GetTableCounts(rule.table).Histories > 0 {
		s.rules[rule], s.staleTables[rule.table] = true, true
	}
}

func (s *pinSearch) run() error {
	for len(s.staleTables) > 0 {
		for tableID := range s.staleTables {
			delete(s.staleTables, tableID)
			table := s.view.GetCatalog().Tables[tableID]
			if err := s.view.ScanDeletedRows(tableID, func(key []byte, row *merge.Row) error { return s.visitRow(table, key, row) }); err != nil {
				return err
			}
		}
	}
	detachingKeys := map[schema.ID]bool{}
	for rule := range s.rules {
		detachingKeys[rule.foreignKey] = detachingKeys[rule.foreignKey] || !rule.deletion.IsZero()
	}
	for _, table := range s.view.GetCatalog().Tables {
		for _, key := range table.ForeignKeys {
			if detachingKeys[key.ID] && detachesOnDelete(key) {
				if err := s.pinDetachedChildren(key); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func detachesOnDelete(key *schema.ForeignKey) bool {
	return key.ChangesChildrenOnDelete() && !key.CascadesOnDelete()
}

// pinDetachedChildren pins the rows whose reference under key, an ON DELETE SET NULL, a rule's deletion cleared.
func (s *pinSearch) pinDetachedChildren(key *schema.ForeignKey) error {
	table, rows := key.Child, s.view.NewRowReader(key.Child.ID)
	defer rows.Close()
	firstColumn := table.Columns[key.ChildIndex.Positions[0]]
	var prior merge.Row
	return s.view.FindRows(table, key.ChildIndex, firstColumn.Type.AppendKey(nil, value.Null), func(rowKey []byte) error {
		row, err := rows.GetRow(rowKey)
		if err != nil || len(row.GetRegister(firstColumn.ID)) == 0 {
			return err
		}
		history, err := rows.GetHistory(rowKey, row)
		timeline, writer := merge.NewTimeline(row, history), row.GetRegister(firstColumn.ID)[0].Dot
		if err != nil || errors.Is(timeline.Rewind(&prior, func(dot causal.Dot) bool { return dot == writer }), merge.ErrContentCollected) {
			return err
		}
		values, err := s.projection.GetValues(table, rowKey, &prior)
		if values != nil && s.rules[pinRule{table.ID, key.ID, encodeReference(key, table, key.ChildIndex, values), writer}] {
			s.rows[derive.RowID{Table: table.ID, Key: string(rowKey)}] = true
		}
		return kv.MarkCorrupt(err)
	})
}

// encodeReference returns the value of a rule for a row on one side of key.
func encodeReference(key *schema.ForeignKey, table *schema.Table, index *schema.Index, values []value.Value) string {
	components := table.AppendKey(nil, index, values)
	length, hasNull := derive.MeasureComponents(components, key.ColumnCount)
	if hasNull {
		return ""
	}
	return string(components[:length])
}

// visitRow pins a deleted row if a rule selects it, and then adds the rules for its parents and children.
func (s *pinSearch) visitRow(table *schema.Table, key []byte, row *merge.Row) error {
	if row.History.GetSize() == 0 || s.rows[derive.RowID{Table: table.ID, Key: string(key)}] {
		return nil
	}
	history, err := derive.LoadHistory(s.view.state, table.ID, key, row)
	if err != nil {
		return err
	}
	timeline := merge.NewTimeline(row, history)
	tombstone := timeline.GetTombstone()
	selecting, following := []pinRule{{table: table.ID, value: string(key)}}, []pinRule(nil)
	// A restore shows an edit that survived the deletion, and the deleted value where there is none.
	edited := merge.Row{Versions: slices.Clone(row.Versions)}
	for _, version := range tombstone.Last.Versions {
		if len(row.GetRegister(version.Column)) == 0 {
			edited.AddVersion(version)
		}
	}
	for _, content := range []*merge.Row{&tombstone.Last, &edited} {
		values, err := s.projection.GetHiddenValues(table, key, content)
		if err != nil {
			return kv.MarkCorrupt(err)
		}
		for _, foreignKey := range table.ForeignKeys {
			if foreignKey.Parent != nil {
				value := encodeReference(foreignKey, table, foreignKey.ChildIndex, values)
				selecting = appendCascadeRules(selecting, foreignKey, value, tombstone.Deletions)
				following = append(following, pinRule{table: foreignKey.Parent.ID, foreignKey: foreignKey.ID, value: value})
			}
		}
		for _, foreignKey := range table.ReferencedBy {
			value := encodeReference(foreignKey, table, foreignKey.ParentIndex, values)
			selecting = append(selecting, pinRule{table: table.ID, foreignKey: foreignKey.ID, value: value})
			following = appendCascadeRules(following, foreignKey, value, tombstone.Deletions)
		}
	}
	if slices.ContainsFunc(selecting, func(rule pinRule) bool { return s.rules[rule] }) {
		s.rows[derive.RowID{Table: table.ID, Key: string(key)}] = true
		for _, rule := range following {
			s.addRule(rule)
		}
	}
	return nil
}

func appendCascadeRules(rules []pinRule, key *schema.ForeignKey, value string, deletions []causal.Dot) []pinRule {
	if key.ChangesChildrenOnDelete() {
		for _, deletion := range deletions {
			rules = append(rules, pinRule{key.Child.ID, key.ID, value, deletion})
		}
	}
	return rules
}
