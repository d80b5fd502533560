package schema

import (
	"cmp"
	"slices"
	"strings"

	"meshdb/internal/model/commit"
)

// IsCopyTarget reports whether a migration can copy source into table, which is then newer and encodes keys alike.
func (c *Catalog) IsCopyTarget(table, source commit.TableID) bool {
	return c.compareCreations(table, source) > 0 && c.Tables[table].hasKeyTypesOf(c.Tables[source])
}

func (c *Catalog) compareCreations(left, right commit.TableID) int {
	return cmp.Compare(c.state.tables[left].creationClock, c.state.tables[right].creationClock)
}

// ListTablesWithKeyOf returns, newest first, the tables for which isSelected and IsCopyTarget are true.
func (c *Catalog) ListTablesWithKeyOf(source *Table, isSelected func(commit.TableID) bool) (tables []*Table) {
	for id, table := range c.Tables {
		if isSelected(id) && c.IsCopyTarget(id, source.ID) {
			tables = append(tables, table)
		}
	}
	slices.SortFunc(tables, func(left, right *Table) int {
		return cmp.Or(c.compareCreations(right.ID, left.ID), cmp.Compare(left.ID, right.ID))
	})
	return tables
}

// ListCopyTargets returns the results of ListTablesWithKeyOf for which ResemblesSource is true.
func (c *Catalog) ListCopyTargets(source *Table, isSelected func(commit.TableID) bool) []*Table {
	return slices.DeleteFunc(c.ListTablesWithKeyOf(source, isSelected), func(table *Table) bool { return !c.ResemblesSource(table, source) })
}

// ListCopySources returns, in ascending order, the dropped tables for which IsCopyTarget is true of table. A dropped table has none.
func (c *Catalog) ListCopySources(table *Table) (ids []commit.TableID) {
	for id, source := range c.Tables {
		if source.Drop != nil && table.Drop == nil && c.IsCopyTarget(table.ID, id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (t *Table) hasKeyTypesOf(other *Table) bool {
	return slices.EqualFunc(t.Primary.Positions, other.Primary.Positions, func(position, otherPosition int) bool {
		return t.Columns[position].Type.HasSameKeys(other.Columns[otherPosition].Type)
	})
}

// ResemblesSource reports whether table has the primary key of source, and more than half of its other columns. It compares every name
// that a column has had, dropped or not.
func (c *Catalog) ResemblesSource(table, source *Table) bool {
	state := c.state.tables[table.ID]
	hasNameOf := func(column *columnState, sourceColumn *Column) bool {
		return slices.Contains(column.heldNames, strings.ToLower(sourceColumn.Name))
	}
	return source.HasColumnMajority(func(sourceColumn *Column) bool {
		return slices.ContainsFunc(state.columns, func(column columnState) bool { return hasNameOf(&column, sourceColumn) })
	}) &&
		slices.EqualFunc(table.Primary.Positions, source.Primary.Positions, func(position, sourcePosition int) bool {
			return hasNameOf(state.findColumn(table.Columns[position].ID), source.Columns[sourcePosition])
		}) && table.hasKeyTypesOf(source)
}

// HasColumnMajority reports whether isSelected selects all columns of t, or more than half of those outside its primary key.
func (t *Table) HasColumnMajority(isSelected func(*Column) bool) bool {
	selectedCount, selectedKeyCount := 0, 0
	for position, column := range t.Columns {
		if isSelected(column) {
			if selectedCount++; slices.Contains(t.Primary.Positions, position) {
				selectedKeyCount++
			}
		}
	}
	return selectedCount == len(t.Columns) || 2*(selectedCount-selectedKeyCount) > len(t.Columns)-len(t.Primary.Positions)
}

// HadName reports whether the table id has had the name of other.
func (c *Catalog) HadName(id commit.TableID, other *Table) bool {
	return slices.Contains(c.state.tables[id].heldNames, tableName{other.DatabaseID, other.Name}.toLower())
}

// maxResembledTableCount bounds the tables with unrelated names in which an insert looks for its original.
const maxResembledTableCount = 2

// ListResembledTables returns, newest first, the live tables for which IsCopyTarget and ResemblesSource are true of table. If there are many, it
// returns those whose name contains that of table or is contained in it. The caller must not modify the result.
func (c *Catalog) ListResembledTables(table *Table) []*Table {
	if cached, isCached := c.resembledTables.Load(table.ID); isCached {
		return cached.([]*Table)
	}
	var sources []*Table
	for id, source := range c.Tables {
		if source.Drop == nil && !source.IsLocal && !table.IsLocal && c.IsCopyTarget(table.ID, id) && c.ResemblesSource(table, source) {
			sources = append(sources, source)
		}
	}
	if name := strings.ToLower(table.Name); len(sources) > maxResembledTableCount {
		sources = slices.DeleteFunc(sources, func(source *Table) bool {
			return !strings.Contains(name, strings.ToLower(source.Name)) && !strings.Contains(strings.ToLower(source.Name), name) && !c.HadName(source.ID, table)
		})
	}
	slices.SortFunc(sources, func(left, right *Table) int {
		return cmp.Or(c.compareCreations(right.ID, left.ID), cmp.Compare(left.ID, right.ID))
	})
	c.resembledTables.Store(table.ID, sources)
	return sources
}
