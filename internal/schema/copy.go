package schema

import (
	"slices"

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
		table.drops = append(slices.Clip(table.drops), Copy{Source: table.id, DropClock: e.clock, Seen: change.Seen[table.id]})
	case change.Kind == KindRestoreTable:
		e.editTable(change.Table).drops = nil
	}
}

// buildCopies sets the Copies of each live table. ids is sorted.
func (c *Catalog) buildCopies(ids []commit.TableID) {
	for _, sourceID := range ids {
		source := c.state.tables[sourceID]
		if source.drop == nil || len(source.drops) < 2 {
			continue
		}
		for _, id := range ids {
			table, clocks := c.Tables[id], c.state.tables[id].creationClocks
			if table.Drop != nil || len(clocks) < 2 || clocks[0] <= source.creationClocks[0] || !table.resembles(c.Tables[sourceID]) {
				continue
			}
			for _, copied := range source.drops {
				if earlierCount, _ := slices.BinarySearch(clocks, copied.DropClock); earlierCount > 0 {
					copied.CreationClock = clocks[earlierCount-1]
					table.Copies = append(table.Copies, copied)
				}
			}
		}
	}
}

// resembles reports whether t has the primary key of source, and more than half of its other columns, by name.
func (t *Table) resembles(source *Table) bool {
	sharedCount := 0
	for _, column := range source.Columns {
		if t.GetColumn(column.Name) != nil {
			sharedCount++
		}
	}
	keyCount := len(source.Primary.Positions)
	return (sharedCount == len(source.Columns) || 2*(sharedCount-keyCount) > len(source.Columns)-keyCount) &&
		slices.EqualFunc(t.Primary.Positions, source.Primary.Positions, func(position, sourcePosition int) bool {
			column, sourceColumn := t.Columns[position], source.Columns[sourcePosition]
			return t.GetColumn(sourceColumn.Name) == column && column.Type.HasSameKeys(sourceColumn.Type)
		})
}
