package operator

import "github.com/dolthub/go-mysql-server/sql"

// CacheCharge is the part of a MemoryBudget for values that a plan keeps after the iterator that read them has closed. It
// is held until Clear, or the end of the statement that added it. Its zero value is empty.
type CacheCharge struct {
	memory   reservation
	isListed bool // in MemoryBudget.caches
}

// AddBytes fails if the statement exceeds its memory.
func (c *CacheCharge) AddBytes(ctx *sql.Context, byteCount int) error {
	if budget := getBudget(ctx); !c.isListed {
		c.isListed, budget.caches = true, append(budget.caches, c)
	}
	return c.memory.addBytes(ctx, byteCount)
}

// Clear is called when the plan replaces the values.
func (c *CacheCharge) Clear(ctx *sql.Context) { c.memory.releaseBytes(ctx) }

// CountCaches returns the argument of ReleaseCaches for a statement that is about to start inside another.
func (b *MemoryBudget) CountCaches() int { return len(b.caches) }

// ReleaseCaches ends the charges that were added since CountCaches returned keptCount.
func (b *MemoryBudget) ReleaseCaches(keptCount int) {
	for _, released := range b.caches[keptCount:] {
		b.usedBytes, *released = max(0, b.usedBytes-released.memory.byteCount), CacheCharge{}
	}
	clear(b.caches[keptCount:])
	b.caches = b.caches[:keptCount]
}

// SubqueryBuilder runs the query of one plan.Subquery, which collects all of its rows. That, or the expression that reads
// it, keeps them until the next run.
type SubqueryBuilder struct {
	sql.NodeExecBuilder
	charge CacheCharge
}

// Build implements sql.NodeExecBuilder.
func (b *SubqueryBuilder) Build(ctx *sql.Context, node sql.Node, outerRow sql.Row) (sql.RowIter, error) {
	b.charge.Clear(ctx)
	rows, err := b.NodeExecBuilder.Build(ctx, node, outerRow)
	return cachedRows{rows, &b.charge}, err
}

type cachedRows struct {
	sql.RowIter
	charge *CacheCharge
}

func (r cachedRows) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := r.RowIter.Next(ctx)
	if err != nil {
		return row, err
	}
	return row, r.charge.AddBytes(ctx, EstimateRowBytes(row))
}
