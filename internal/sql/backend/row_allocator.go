package backend

import "github.com/dolthub/go-mysql-server/sql"

// maxSlabRowCount bounds the rows that one retained row keeps in memory.
const maxSlabRowCount = 16

// RowAllocator allocates the rows of one iterator in slabs, which start at one row. Its zero value is ready.
type RowAllocator struct {
	free         sql.Row
	slabRowCount int
}

// Allocate returns a row of NULLs without spare capacity. It is never nil.
func (a *RowAllocator) Allocate(width int) sql.Row {
	if len(a.free) < width || a.free == nil {
		a.slabRowCount = min(a.slabRowCount+1, maxSlabRowCount)
		a.free = make(sql.Row, width*a.slabRowCount)
	}
	row := a.free[:width:width]
	a.free = a.free[width:]
	return row
}
