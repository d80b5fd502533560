package changeset

import (
	"slices"

	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// A branch can remove a parent with its children, and then drop their foreign key or one of its tables. If the merge keeps the
// parent, it finds those children by the view's definitions, which precede the drop.

// findDroppedReferences returns the view's definition of each table that is referenced by a foreign key which the change set,
// a merge, drops. Its ReferencedBy has only those keys.
func (s *ChangeSet) findDroppedReferences(view *store.View) map[commit.TableID]*schema.Table {
	tables := map[commit.TableID]*schema.Table{}
	for _, chunk := range s.Chunks {
		before := view.GetCatalog().Tables[chunk.Table]
		if s.Kind != commit.KindMerge || before == nil || before == s.Tables[chunk.Table] {
			continue
		}
		table := *before
		table.ReferencedBy = slices.DeleteFunc(slices.Clone(before.ReferencedBy), func(key *schema.ForeignKey) bool {
			return slices.ContainsFunc(s.Tables[chunk.Table].ReferencedBy, func(live *schema.ForeignKey) bool { return live.ID == key.ID })
		})
		if len(table.ReferencedBy) > 0 {
			tables[chunk.Table] = &table
		}
	}
	return tables
}

// keepChildrenByDroppedKeys is keepChildren for the foreign keys that the change set drops.
func (p *Plan) keepChildrenByDroppedKeys(parent *plannedRow, planners *rowPlanners) (kept []*plannedRow, err error) {
	table := p.droppedReferences[parent.table.ID]
	if table == nil {
		return nil, nil
	}
	planner := p.newRowPlanner(table)
	defer planner.close(&err)
	stored, err := planner.rows.GetRow(parent.Key)
	if err != nil {
		return nil, err
	}
	values, err := planner.projection.GetValues(table, parent.Key, stored)
	if err != nil {
		return nil, err
	}
	return p.keepChildrenByKeys(parent, table, planner.encodeReferenced(values), planners)
}

// clearsReference reports whether the plan leaves r, a shown row, without a reference by key, which can be a dropped one.
func (r *plannedRow) clearsReference(key *schema.ForeignKey) bool {
	if index := slices.Index(r.table.ForeignKeys, key); index >= 0 {
		return r.references[index] == ""
	}
	for operation, err := range commit.ReadOperations(r.operation) {
		return err == nil && slices.ContainsFunc(operation.Writes, func(write commit.Write) bool {
			return write.Column == key.Columns[0].ID && write.Value.IsNull()
		})
	}
	return false
}
