package past

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
)

// step is the part of a write that concerns one table under one name. before is nil if the table gets that name, and after if it loses it.
type step struct {
	before, after *schema.Table
	// changesAllRows is true if rows without an operation can differ, and changesColumns if every row does.
	changesAllRows, changesColumns bool
}

func (s *step) getTable() *schema.Table { return cmp.Or(s.after, s.before) }

// listSteps returns the steps of a write between two catalogs. The tables that lose their name are first, since others can take it.
func listSteps(before, after *schema.Catalog) (steps []step) {
	isListed := func(table *schema.Table) bool { return table != nil && table.Drop == nil && !table.IsLocal }
	findSame := func(table *schema.Table, catalog *schema.Catalog) *schema.Table {
		if other := catalog.Tables[table.ID]; isListed(other) && other.Name == table.Name && other.DatabaseName == table.DatabaseName {
			return other
		}
		return nil
	}
	for _, table := range derive.ListTables(before) {
		if isListed(table) && findSame(table, after) == nil {
			steps = append(steps, step{before: table, changesAllRows: true})
		}
	}
	for _, table := range derive.ListTables(after) {
		if !isListed(table) {
			continue
		}
		added := step{before: findSame(table, before), after: table}
		if added.changesAllRows = added.before == nil; added.before != nil && added.before != table {
			added.changesColumns = !slices.EqualFunc(added.before.Columns, table.Columns, haveSameDeclaration)
			added.changesAllRows = added.changesColumns || !slices.EqualFunc(added.before.Columns, table.Columns, showSameValues)
		}
		steps = append(steps, added)
	}
	return steps
}

func haveSameDeclaration(left, right *schema.Column) bool {
	return left.Name == right.Name && left.Type.String() == right.Type.String()
}

// showSameValues compares everything but the type that merge.Projection uses of a column.
func showSameValues(left, right *schema.Column) bool {
	return left.ID == right.ID && bytes.Equal(left.Fill, right.Fill) && left.Generated.Text == right.Generated.Text &&
		left.Policy == right.Policy && left.Group == right.Group && left.IsAddedToGroup == right.IsAddedToGroup &&
		left.MayHoldOtherTypes == right.MayHoldOtherTypes && left.MayHaveTerms == right.MayHaveTerms
}
