package schema

import (
	"cmp"
	"slices"
	"strings"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// Copy is one node's run of a copy migration that several nodes ran: each created the table that has the Copy, and then
// dropped Source, whose key and most of whose columns it shares. Unless HasMarks is true, any insert
// between the two clocks counts as the copy of the row with its key.
type Copy struct {
	Source                   commit.TableID
	CreationClock, DropClock causal.Clock
	// Seen is what that node's drop had seen.
	Seen causal.Coverage
	// HasMarks is true if the run copied by INSERT ... SELECT, which marks its rows.
	HasMarks bool

	copiedTo []commit.TableID // see Change.CopiedTo
}

// recordCopyStep records each creation and drop of a table, repeated or not. It follows the change.
func (e *editor) recordCopyStep(change *Change) {
	switch {
	case e.tables[change.Table] == nil:
	case change.Kind == KindCreateTable:
		table := e.editTable(change.Table)
		table.creationClocks = append(slices.Clip(table.creationClocks), e.clock)
	case change.Kind == KindDropTable && e.tables[change.Table].drop != nil:
		table := e.editTable(change.Table)
		table.drops = append(slices.Clip(table.drops), Copy{Source: table.id, DropClock: e.clock, Seen: change.getSeenWrites(table.id, e.dot), copiedTo: change.CopiedTo})
	case change.Kind == KindRestoreTable:
		table := e.editTable(change.Table)
		table.drops, table.undoneDrops = nil, table.listCopyDrops()
	}
}

// listCopyDrops returns the drops of t that several nodes made, undone or not, by ascending clock.
func (t *tableState) listCopyDrops() []Copy {
	if len(t.drops) < 2 {
		return t.undoneDrops
	}
	return slices.Concat(t.undoneDrops, t.drops)
}

// buildCopies sets HasSeveralCreations, and the Copies of each live table. ids is sorted.
func (c *Catalog) buildCopies(ids []commit.TableID) {
	for _, sourceID := range ids {
		source := c.state.tables[sourceID]
		c.Tables[sourceID].HasSeveralCreations = len(source.creationClocks) > 1
		drops := source.listCopyDrops()
		if source.drop == nil || len(drops) == 0 {
			continue
		}
		for _, id := range ids {
			table, clocks := c.Tables[id], c.state.tables[id].creationClocks
			if table.Drop != nil || len(clocks) < 2 || !c.IsCopyTarget(id, sourceID) {
				continue
			}
			// No statement says which creation precedes which drop, so runs that overlap share the first of their creations.
			first, finishedCount := 0, 0
			for _, copied := range drops {
				startedCount, _ := slices.BinarySearch(clocks, copied.DropClock+1) // a branch merge has both statements
				if startedCount == 0 {
					continue
				}
				copied.CreationClock, copied.HasMarks = clocks[min(first, startedCount-1)], slices.Contains(copied.copiedTo, id)
				table.Copies = append(table.Copies, copied)
				if finishedCount = min(finishedCount+1, startedCount); finishedCount == startedCount {
					first = startedCount
				}
			}
		}
	}
}

// IsCopyTarget reports whether a migration can copy source into table, which is then newer and resembles it.
func (c *Catalog) IsCopyTarget(table, source commit.TableID) bool {
	return c.compareCreations(table, source) > 0 && c.resemblesSource(c.Tables[table], c.Tables[source])
}

func (c *Catalog) compareCreations(left, right commit.TableID) int {
	return cmp.Compare(c.state.tables[left].creationClocks[0], c.state.tables[right].creationClocks[0])
}

// ListTablesWithKeyOf returns, newest first, the tables for which isSelected is true that are newer than source and encode keys alike.
func (c *Catalog) ListTablesWithKeyOf(source *Table, isSelected func(commit.TableID) bool) (tables []*Table) {
	for id, table := range c.Tables {
		if isSelected(id) && c.compareCreations(id, source.ID) > 0 && table.hasKeyTypesOf(source) {
			tables = append(tables, table)
		}
	}
	slices.SortFunc(tables, func(left, right *Table) int {
		return cmp.Or(c.compareCreations(right.ID, left.ID), cmp.Compare(left.ID, right.ID))
	})
	return tables
}

// ListCopyTargets returns the results of ListTablesWithKeyOf for which IsCopyTarget is true.
func (c *Catalog) ListCopyTargets(source *Table, isSelected func(commit.TableID) bool) []*Table {
	return slices.DeleteFunc(c.ListTablesWithKeyOf(source, isSelected), func(table *Table) bool { return !c.resemblesSource(table, source) })
}

// ListCopySources returns, in ascending order, the dropped tables for which IsCopyTarget is true of table. A dropped table has none.
func (c *Catalog) ListCopySources(table *Table) (ids []commit.TableID) {
	for id, source := range c.Tables {
		if source.Drop != nil && table.Drop == nil && table.hasKeyTypesOf(source) && c.IsCopyTarget(table.ID, id) {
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

// resemblesSource reports whether table has the primary key of source, and more than half of its other columns. It compares every name
// that a column has had, dropped or not, so a later change of table shows no hidden copy.
func (c *Catalog) resemblesSource(table, source *Table) bool {
	state := c.state.tables[table.ID]
	hasNameOf := func(column *columnState, sourceColumn *Column) bool {
		return slices.Contains(column.heldNames, strings.ToLower(sourceColumn.Name))
	}
	sharedCount := 0
	for _, sourceColumn := range source.Columns {
		if slices.ContainsFunc(state.columns, func(column columnState) bool { return hasNameOf(&column, sourceColumn) }) {
			sharedCount++
		}
	}
	keyCount := len(source.Primary.Positions)
	return (sharedCount == len(source.Columns) || 2*(sharedCount-keyCount) > len(source.Columns)-keyCount) &&
		slices.EqualFunc(table.Primary.Positions, source.Primary.Positions, func(position, sourcePosition int) bool {
			return hasNameOf(state.findColumn(table.Columns[position].ID), source.Columns[sourcePosition])
		}) && table.hasKeyTypesOf(source)
}
