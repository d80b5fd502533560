package schema

import (
	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// FindUndoneDrop returns the drop of a table, or of its column if column is not zero, that the commit
// restoring undid. It returns nil if that commit restored no such object.
func (c *Catalog) FindUndoneDrop(restoring causal.Dot, table commit.TableID, column commit.ColumnID) *Drop {
	var dropped dropState
	for _, record := range c.records {
		for _, change := range record.Changes {
			seen, isDrop := change.Seen[table]
			switch isRestore := change.Kind.isRestore() && change.Table == table; {
			case change.Column != column:
			case isDrop:
				dropped.addDrop(seen, nil)
			case isRestore && record.Dot == restoring:
				return dropped.drop
			case isRestore:
				dropped = dropState{}
			}
		}
	}
	return nil
}
