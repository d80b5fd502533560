package scope

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// This file finds the table that a definition means after a migration by copy.

// binding is a table and, in that table, the columns that a definition names.
type binding struct {
	table   *schema.Table
	columns []commit.ColumnID
}

// lineage is the successions of a catalog.
type lineage struct {
	catalog     *schema.Catalog
	successions []schema.Succession
}

func (l lineage) isDroppedByFormat4(table *schema.Table) bool {
	return table.Drop != nil && l.catalog.IsDroppedByFormat4(schema.KindDropTable, table.ID, 0)
}

// copyBinding returns the binding of next that has the columns of previous. It returns false if next lacks one.
func (l lineage) copyBinding(previous binding, next *schema.Table) (binding, bool) {
	copied := binding{table: next}
	for _, id := range previous.columns {
		copied.columns = append(copied.columns, l.catalog.FindCopiedColumn(previous.table, id, next))
	}
	return copied, !slices.Contains(copied.columns, 0)
}

// findPositions returns the positions of the columns of bound, or of those that have replaced them. It returns nil if one has none.
func (l lineage) findPositions(bound binding) (positions []int) {
	for _, id := range bound.columns {
		column := l.catalog.FindReplacingColumn(bound.table, id)
		if column == nil {
			return nil
		}
		positions = append(positions, bound.table.GetPosition(column.ID))
	}
	return positions
}

// listSuccessions returns those of the names of table from firstNameIndex on. If table is dropped, that includes an older table that a revert
// has returned to its name.
func (l lineage) listSuccessions(table *schema.Table, firstNameIndex int) (listed []schema.Succession) {
	for _, succession := range l.successions {
		if succession.Previous == table && succession.NameIndex >= firstNameIndex {
			listed = append(listed, succession)
		}
	}
	if database := l.catalog.GetDatabase(table.DatabaseName); table.Drop != nil && database != nil {
		if holder := database.GetTable(table.Name); holder != nil && !holder.IsLocal {
			listed = append(listed, schema.Succession{Previous: table, Next: holder})
		}
	}
	return listed
}

// followReference returns the table of reference and, while the last is dropped, its first successor that has columns and satisfies canInherit.
func (l lineage) followReference(reference TableReference, columns []schema.ColumnReference, canInherit func(schema.Succession) bool) (chain []binding) {
	bound := binding{table: l.catalog.Tables[reference.ID]}
	if bound.table == nil || bound.table.IsLocal {
		return nil
	}
	for _, column := range columns {
		bound.columns = append(bound.columns, column.ID)
	}
	chain = []binding{bound}
	firstNameIndex := l.catalog.FindNameIndex(bound.table, reference.Database, reference.Name)
	for index := 0; index < len(chain) && chain[index].table.Drop != nil; index, firstNameIndex = index+1, 0 {
		for _, succession := range l.listSuccessions(chain[index].table, firstNameIndex) {
			if next, hasColumns := l.copyBinding(chain[index], succession.Next); hasColumns && canInherit(succession) {
				chain = append(chain, next)
				break
			}
		}
	}
	return chain
}

// boundRule is a TableRule, bound to the table that has it now.
type boundRule struct {
	binding
	kind       Kind
	isWritable bool
}

// bindTableRules returns the rule that each live table has or inherits, and for a note the shared table whose rule a table has not inherited.
// A table's own rule comes first, and then a full_only rule.
func (l lineage) bindTableRules(rules []TableRule, leadsToRoot func(*schema.Table) bool) (bound map[*schema.Table]boundRule, unshared map[*schema.Table]*schema.Table) {
	bound, unshared = map[*schema.Table]boundRule{}, map[*schema.Table]*schema.Table{}
	hasOwnRule := func(table *schema.Table) bool {
		return slices.ContainsFunc(rules, func(rule TableRule) bool { return rule.Table.ID == table.ID })
	}
	for _, rule := range rules {
		chain := l.followReference(rule.Table, rule.Columns, func(succession schema.Succession) bool {
			// A table with a former name and other columns, or with a new reference to the root, can hold other data.
			previous, next := succession.Previous, succession.Next
			if rule.Kind == KindShared && (!succession.IsLastName && !l.catalog.HasOnlyColumnsOf(next, previous) && !l.isDroppedByFormat4(previous) ||
				leadsToRoot(next) && !leadsToRoot(previous)) {
				unshared[next] = previous
				return false
			}
			return true
		})
		if len(chain) > 0 && !slices.ContainsFunc(chain[1:], func(next binding) bool { return hasOwnRule(next.table) }) {
			bound[chain[len(chain)-1].table] = boundRule{chain[len(chain)-1], rule.Kind, rule.IsWritable}
		}
	}
	// The copy of a full_only table has its rows before the drop.
	var restrictSuccessors func(table *schema.Table, firstNameIndex int)
	isRestricted := map[*schema.Table]bool{}
	restrictSuccessors = func(table *schema.Table, firstNameIndex int) {
		for _, succession := range l.listSuccessions(table, firstNameIndex) {
			if next := succession.Next; !hasOwnRule(next) && !isRestricted[next] {
				isRestricted[next], bound[next] = true, boundRule{binding: binding{table: next}, kind: KindFullOnly}
				restrictSuccessors(next, 0)
			}
		}
	}
	for _, rule := range rules {
		if table := l.catalog.Tables[rule.Table.ID]; table != nil && rule.Kind == KindFullOnly {
			restrictSuccessors(table, l.catalog.FindNameIndex(table, rule.Table.Database, rule.Table.Name))
		}
	}
	return bound, unshared
}
