package store

import (
	"context"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/schema"
)

// Checkpoint writes an independent copy of the store to a new directory, which Open accepts. On one file
// system the copy shares the immutable files, so it takes milliseconds.
func (s *Store) Checkpoint(ctx context.Context, directory string) error {
	_, err := s.CheckpointWithHeads(ctx, directory)
	return err
}

// CheckpointWithHeads is Checkpoint, and also returns the heads of the copy.
func (s *Store) CheckpointWithHeads(ctx context.Context, directory string) ([]causal.Dot, error) {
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
