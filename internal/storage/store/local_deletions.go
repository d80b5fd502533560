package store

import (
	"context"
	"errors"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

const (
	// maxLocalDeletionAge bounds the deletion markers of a cache or session table, whatever the retention of history.
	maxLocalDeletionAge = 7 * 24 * time.Hour
	maxMarkerBatchBytes = 1 << 20
)

// collectLocalDeletions removes the old deletion markers of node-local tables. A marker keeps a repair from salvaging its row from
// an older file, so all stay while the store has unrepaired damage.
func (s *Store) collectLocalDeletions(ctx context.Context, olderThan time.Duration) (err error) {
	if len(s.GetDamage().ListFindings()) > 0 {
		return nil
	} else if err := s.collectionLock.acquire(ctx); err != nil {
		return err
	}
	defer s.collectionLock.release()
	view := s.AcquireView()
	defer view.Release()
	expiry := causal.Clock(0).Advance(s.options.Now().Add(time.Millisecond - min(olderThan, maxLocalDeletionAge)))
	for _, table := range derive.ListTables(view.GetCatalog()) {
		if table.IsLocal && err == nil {
			err = s.removeDeletionMarkers(ctx, table.ID, expiry)
		}
	}
	return err
}

// removeDeletionMarkers removes those with a clock below expiry, after a compaction has removed their rows from the files.
func (s *Store) removeDeletionMarkers(ctx context.Context, table commit.TableID, expiry causal.Clock) (err error) {
	markers, batch, isCompacted := kv.NewPebbleCursor(s.database, kv.GetLocalDeletionSpace(table)), s.database.NewBatch(), false
	defer kv.CloseCursor(markers, &err)
	defer batch.Close()
	for isValid := markers.Seek(nil); isValid && err == nil; isValid = markers.Next() {
		if derive.DecodeDeletionClock(markers.GetValue()) >= expiry {
			continue
		} else if !isCompacted {
			lower, upper := kv.GetRowSpace(table).GetBounds()
			if err := s.database.CompactRange(ctx, lower, upper); err != nil {
				return err
			}
		}
		if isCompacted, err = true, batch.Delete(markers.Target.GetKey(markers.GetKey()), nil); batch.Len() >= maxMarkerBatchBytes {
			err = errors.Join(err, s.database.CommitBatch(batch), ctx.Err())
			batch.Reset()
		}
	}
	return errors.Join(err, s.database.CommitBatch(batch))
}
