package store

import (
	"context"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/schema"
)

// Checkpoint writes an independent copy of the store to a new directory, which Open accepts, and returns the
// heads of the copy. On one file system the copy shares the immutable files, so it takes milliseconds.
func (s *Store) Checkpoint(ctx context.Context, directory string) ([]causal.Dot, error) {
	if err := s.writeLock.acquire(ctx); err != nil {
		return nil, err
	}
	defer s.writeLock.release()
	return s.view.GetHeads(), s.database.Checkpoint(directory, pebble.WithFlushedWAL())
}

// AddSchemaChanges adds changes that another store planned. They keep their IDs and apply as a peer's
// would, so one that cannot apply becomes a conflict. It must be the transaction's first change.
func (t *Transaction) AddSchemaChanges(changes []schema.Change) {
	t.pending.changes = changes
	t.pending.catalog = t.pending.catalog.Replay([]schema.Record{{Clock: math.MaxUint64, Changes: changes}})
}

// RevertSchemaChange is ChangeSchema for the inverse of a change of the commit reverted. If that commit undid
// a drop, the new drop has seen only what the original had, so the original's conflicts reopen.
func (t *Transaction) RevertSchemaChange(inverse schema.Change, reverted causal.Dot) error {
	return t.changeSchema(inverse, func(table *schema.Table) (causal.Coverage, error) {
		if drop := t.view.GetCatalog().FindUndoneDrop(reverted, table.ID, inverse.Column); drop != nil {
			return drop.Seen, nil
		}
		return t.collectDots(table)
	})
}
