package store

import (
	"cmp"
	"context"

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
//
// A tombstone that stays for any reason pins the rows to which its deletion cascaded; see merge.Tombstone.HasRetainedChildren.
type tombstonePins struct {
	// catalog and conflictLog are those of the view that the pins were computed for.
	catalog     *schema.Catalog
	conflictLog *conflictLogEntry
	rows        pinnedRows
	// ruleHash is the sum of the hashes of the rules that rows were computed from.
	ruleHash uint64
	// keptTombstones holds, by table, the deleted rows whose expired deletion stays with an unexpired record.
	keptTombstones map[commit.TableID][]merge.RowID
}

// pinRule selects a row of table or, if foreignKey is set, the parent to which that row refers by reference.
type pinRule struct {
	table      *schema.Table
	row        merge.RowID
	foreignKey *schema.ForeignKey
	reference  string
}

func (p *tombstonePins) contains(table commit.TableID, key []byte) bool {
	return p.rows[derive.RowID{Table: table, Key: string(key)}]
}

// isCurrent reports whether the pins cover the conflicts of view. It reads only those that have opened since the last update.
func (p *tombstonePins) isCurrent(view *View) (bool, error) {
	rules, isIncremental, err := p.listOpenedRules(view)
	if err != nil || !isIncremental || len(rules) > 0 {
		return false, err
	}
	p.conflictLog = view.conflictLog
	return true, nil
}

// listOpenedRules returns the rules of the conflicts that have opened since the last update. isComplete is false before
// the first update and after a schema change.
func (p *tombstonePins) listOpenedRules(view *View) (rules pinRules, isComplete bool, err error) {
	if p.catalog == view.GetCatalog() {
		isComplete, err = view.scanOpenedConflicts(p.conflictLog, rules.addConflict)
	}
	return rules, isComplete, err
}

func (p *tombstonePins) listAllRules(view *View) (rules pinRules, err error) {
	for _, table := range view.GetCatalog().Tables {
		err = cmp.Or(err, view.ScanConflicts(table, rules.addConflict), rules.addUnlistedOrphans(view, table))
		for _, id := range p.keptTombstones[table.ID] {
			rules = append(rules, pinRule{table: table, row: id})
		}
	}
	return rules, err
}

// update adds the pins of view. It takes time in proportion to the pinned rows and their tables, so its caller does not hold
// the merge lock. The pins of a conflict that closes meanwhile last until the next collection.
func (p *tombstonePins) update(ctx context.Context, view *View) error {
	rules, isIncremental, err := p.listOpenedRules(view)
	if err == nil && !isIncremental {
		p.rows, p.ruleHash = pinnedRows{}, 0
		rules, err = p.listAllRules(view)
	}
	if p.catalog, p.conflictLog = view.GetCatalog(), view.conflictLog; err != nil || isIncremental && len(rules) == 0 {
		return err
	}
	p.ruleHash += rules.sumHashes()
	return p.rows.addReachableRows(ctx, view, rules)
}

// pinRules is in the order of the conflicts, in which their rows are fastest to read.
type pinRules []pinRule

func (r *pinRules) addConflict(conflict Conflict) error {
	if conflict.Kind == merge.ConflictDelete || conflict.Kind == merge.ConflictSchema {
		*r = append(*r, pinRule{table: conflict.Table, row: conflict.GetRowID()})
	}
	for _, key := range conflict.Table.ForeignKeys {
		if conflict.Conflict == derive.GetForeignKeyConflict(key) && key.Parent != nil && !conflict.HasUncertainParent {
			*r = append(*r, pinRule{conflict.Table, conflict.GetRowID(), key, string(conflict.ConstraintValue)})
		}
	}
	return nil
}

// addUnlistedOrphans adds the children in table that broke a foreign key when it was dropped. Their conflicts return if it is added again.
func (r *pinRules) addUnlistedOrphans(view *View, table *schema.Table) error {
	parents := view.NewRowReaders()
	defer parents.Close()
	var projection merge.Projection
	for _, key := range view.GetCatalog().ListLastForeignKeys(table) {
		if key.DropClock == 0 || table.Drop != nil || view.GetTableCounts(key.Parent.ID).Tombstones == 0 {
			continue
		}
		err := view.ScanRows(table.ID, func(birthKey []byte, record *merge.Record) error {
			for child := range record.IterateRows() {
				values, err := projection.GetValues(table, birthKey, child)
				reference, isOrphan := cascade.EncodeReference(key, values), false
				if reference != "" && cascade.GetReferenceVersion(key, child).Clock <= key.DropClock {
					isOrphan, err = wasOrphanAtDrop(parents, key, child, []byte(reference))
				}
				if err != nil {
					return err
				} else if isOrphan {
					*r = append(*r, pinRule{table, merge.RowID{Key: string(birthKey), Generation: child.GetGeneration()}, key, reference})
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// wasOrphanAtDrop reports whether child has no parent by key, which is dropped, unless the record at reference shows a later deletion.
func wasOrphanAtDrop(parents *RowReaders, key *schema.ForeignKey, child *merge.Row, reference []byte) (bool, error) {
	holders, err := parents.ListParents(key, reference)
	if err != nil || child.GetReferenceMarks(key.Child, key.ChildIndex, child.BirthKey).AcceptsParent(key, reference, holders) {
		return false, err
	} else if key.RefersToUniqueIndex() {
		return true, nil
	}
	record, err := parents.GetRow(key.Parent.ID, reference)
	return err == nil && (record.SelectLastRow().IsShown() || len(record.Versions) == 0 || record.Versions[0].Clock <= key.DropClock), err
}

// addReachableRows adds the rows that restoring the conflicts of rules would reach.
func (p pinnedRows) addReachableRows(ctx context.Context, view *View, rules pinRules) error {
	readers := view.NewRowReaders()
	defer readers.Close()
	restoration := cascade.NewRestoration(cancelableReaders{readers, ctx}, p)
	restoration.ReturnsAllChildren = true
	for _, rule := range rules {
		if rule.foreignKey != nil {
			restoration.AddParent(rule.foreignKey, rule.reference, rule.row)
		} else {
			restoration.AddRow(rule.table, rule.row)
		}
	}
	for _, table := range derive.ListTables(view.GetCatalog()) {
		if err := pinChildrenOfSuppressedRows(restoration, readers, table); err != nil {
			return err
		}
	}
	return restoration.Run()
}

// cancelableReaders ends a restoration when ctx ends.
type cancelableReaders struct {
	*RowReaders
	ctx context.Context
}

func (r cancelableReaders) CopyRecord(table commit.TableID, birthKey []byte) (*merge.Record, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	return r.RowReaders.CopyRecord(table, birthKey)
}

// pinChildrenOfSuppressedRows adds to restoration the children of the removals that suppress rows of table.
func pinChildrenOfSuppressedRows(restoration *cascade.Restoration, readers *RowReaders, table *schema.Table) error {
	if table.Drop != nil || readers.state.Counts[table.ID].Suppressions == 0 {
		return nil
	}
	sources, _, err := derive.FindSuppressedRows(readers.state, table)
	for id, sourceKeys := range sources {
		record, err := readers.CopyRecord(table.ID, []byte(id.Key))
		if err != nil {
			return err
		}
		row := record.SelectRow(id.Generation)
		values, err := new(merge.Projection).GetHiddenValues(table, row.BirthKey, row)
		if err != nil {
			return kv.MarkCorrupt(err)
		}
		moved := &cascade.Parent{Row: row, Values: values}
		for _, sourceKey := range sourceKeys {
			restoration.AddMovedChildren(table, []byte(sourceKey), row.ReadMoves().ListSources(), moved)
		}
	}
	return err
}

// pinnedRows is a cascade.Visitor that lists the rows.
type pinnedRows map[derive.RowID]bool

// RestoreRow returns the row with and without its surviving edits, since a resolution can show either.
func (p pinnedRows) RestoreRow(row *cascade.DeletedRow) ([]*merge.Row, error) {
	p.VisitCandidate(row.Table, row.Record.BirthKey)
	return []*merge.Row{row.Preview(true), row.Preview(false)}, nil
}

func (p pinnedRows) UndoDeletions(row *cascade.DeletedRow, _ []causal.Dot) error {
	p.VisitCandidate(row.Table, row.Record.BirthKey)
	return nil
}

func (p pinnedRows) AttachChild(key *schema.ForeignKey, child merge.RowID, _ []causal.Dot, _ *cascade.Parent) error {
	p.VisitCandidate(key.Child, []byte(child.Key))
	return nil
}

func (pinnedRows) RepointChild(*schema.ForeignKey, merge.RowID, string, *cascade.Parent) ([]value.Value, error) {
	return nil, nil
}

// RestoreSuppressedRow pins nothing, because the row has a delete conflict of its own.
func (pinnedRows) RestoreSuppressedRow(*schema.Table, merge.RowID) error { return nil }

func (pinnedRows) ReportMissingParent(*schema.ForeignKey) error { return nil }

func (pinnedRows) ReportUnknownChildren(*schema.ForeignKey, merge.RowID) error { return nil }

func (p pinnedRows) VisitCandidate(table *schema.Table, key []byte) {
	p[derive.RowID{Table: table.ID, Key: string(key)}] = true
}

// HasSeenDrop pins the children under every former foreign key.
func (pinnedRows) HasSeenDrop(_, _ causal.Dot) (hasSeen, isKnown bool, _ error) {
	return false, true, nil
}

func (pinnedRows) IsKnownAncestor(_, _ causal.Dot) (bool, error) { return true, nil }

func (pinnedRows) HasArrivedBefore(_, _ causal.Dot) (bool, error) { return true, nil }
