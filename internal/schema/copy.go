package schema

import (
	"slices"
	"strings"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// Copy is one node's run of a copy migration that several nodes ran: each created the table that has the Copy, and then
// dropped Source, whose key and most of whose columns it shares. No statement says which rows were copied, so an insert
// between the two clocks counts as the copy of the row with its key.
type Copy struct {
	Source                   commit.TableID
	CreationClock, DropClock causal.Clock
	// Seen is what that node's drop had seen.
	Seen causal.Coverage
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
		table.drops = append(slices.Clip(table.drops), Copy{Source: table.id, DropClock: e.clock, Seen: change.getSeenWrites(table.id, e.dot)})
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

// buildCopies sets the Copies of each live table. ids is sorted.
func (c *Catalog) buildCopies(ids []commit.TableID) {
	for _, sourceID := range ids {
		source := c.state.tables[sourceID]
		drops := source.listCopyDrops()
		if source.drop == nil || len(drops) == 0 {
			continue
		}
		for _, id := range ids {
			table, clocks := c.Tables[id], c.state.tables[id].creationClocks
			if table.Drop != nil || len(clocks) < 2 || clocks[0] <= source.creationClocks[0] || !c.resemblesSource(table, c.Tables[sourceID]) {
				continue
			}
			// No statement says which creation precedes which drop, so runs that overlap share the first of their creations.
			first, finishedCount := 0, 0
			for _, copied := range drops {
				startedCount, _ := slices.BinarySearch(clocks, copied.DropClock+1) // a branch merge has both statements
				if startedCount == 0 {
					continue
				}
				copied.CreationClock = clocks[min(first, startedCount-1)]
				table.Copies = append(table.Copies, copied)
				if finishedCount = min(finishedCount+1, startedCount); finishedCount == startedCount {
					first = startedCount
				}
			}
		}
	}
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
			column, sourceColumn := table.Columns[position], source.Columns[sourcePosition]
			return hasNameOf(state.findColumn(column.ID), sourceColumn) && column.Type.HasSameKeys(sourceColumn.Type)
		})
}
