package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/derive"
)

// ChangeSaver passes to save the changes of before from its horizon on, and those of write, which leads to after.
type ChangeSaver func(ctx context.Context, before *View, after derive.State, write *arrivallog.Record, save func(key, value []byte) error) error

// cursorTimeKey is the local value with the time of RecordCursorUse, in Unix seconds.
const cursorTimeKey = "feed/cursor-time"

func (s *Store) hasCursorUseWithin(duration time.Duration) (bool, error) {
	encoded, err := s.GetLocal(cursorTimeKey)
	unixSeconds, _ := binary.Varint(encoded)
	return encoded != nil && s.options.Now().Sub(time.Unix(unixSeconds, 0)).Abs() < duration, err
}

// RecordCursorUse makes the downloads of a scoped store save their changes for arrivallog.SavedChangeRetention.
func (s *Store) RecordCursorUse() error {
	if !s.options.IsScoped {
		return nil
	} else if isRecorded, err := s.hasCursorUseWithin(time.Hour); isRecorded || err != nil {
		return err
	}
	return s.SetLocal(cursorTimeKey, binary.AppendVarint(nil, s.options.Now().Unix()), true)
}

// saveChangesLocked adds to batch the changes that its barrier write would make unknown, if they can have a reader.
func (s *Store) saveChangesLocked(batch *pebble.Batch, before *View, after derive.State, write *arrivallog.Record) error {
	if !s.options.IsScoped {
		return nil
	}
	log := before.NewArrivalReader()
	if hasReader, err := s.hasCursorUseWithin(arrivallog.SavedChangeRetention); !hasReader || s.options.SaveChanges == nil {
		return cmp.Or(err, log.DiscardSavedChanges(batch))
	} else if err := log.ExpireSavedChanges(batch, write.GetTime()); err != nil {
		return err
	}
	s.publish(before) // SaveChanges reads the graph, which lacks the commits that await their fsync
	limit := batch.Len() + maxSavedChangeBytes
	err := s.options.SaveChanges(s.lifetime, before, after, write, func(key, value []byte) error {
		if batch.Len() > limit {
			return ErrTransactionTooLarge
		}
		return arrivallog.SaveChange(batch, key, value)
	})
	if batch.Len() > limit { // a reader must not prevent a download
		return arrivallog.DeleteSavedChanges(batch)
	}
	return err
}

// maxSavedChangeBytes bounds the changes of one download. Beyond it, the earlier cursors expire.
const maxSavedChangeBytes = 64 << 20

// expireSavedChanges deletes the saved changes that no reader can get any more.
func (s *Store) expireSavedChanges(ctx context.Context) error {
	if !s.options.IsScoped {
		return nil
	} else if err := s.writeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.unlockAndPublish()
	defer s.refreshViewLocked()
	return s.commitDurably(func(batch *pebble.Batch) error {
		return s.written.NewArrivalReader().ExpireSavedChanges(batch, s.options.Now())
	})
}
