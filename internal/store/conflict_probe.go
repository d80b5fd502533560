package store

import (
	"bytes"

	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// FindOpenConflicts reports which of candidates some row of table has open. It takes one seek for each,
// however many conflicts there are.
func (v *View) FindOpenConflicts(table *schema.Table, candidates []merge.Conflict) (open []merge.Conflict, err error) {
	conflicts := v.state.newCursor(getConflictSpace(table.ID))
	defer closeCursor(conflicts, &err)
	for _, candidate := range candidates {
		if head := encodeConflictKey(candidate, nil, nil); conflicts.seek(head) && bytes.HasPrefix(conflicts.getKey(), head) {
			open = append(open, candidate)
		}
	}
	return open, nil
}
