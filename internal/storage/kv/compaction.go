package kv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/disk"
)

const (
	deletionPollInterval = 2 * time.Millisecond
	maxDeletionPollCount = 500
)

// CompactRange returns the disk space of what was deleted or overwritten between two Pebble keys. What an
// older view still reads stays until Pebble next compacts it, and so does all of it if the disk is too full.
func (d *DB) CompactRange(ctx context.Context, lower, upper []byte) error {
	if err := d.removeRowFile(); err != nil {
		return err
	}
	d.releasedSnapshots.closeSnapshots()
	select {
	case <-d.Disk.BackgroundWriteFailed:
	default:
	}
	select {
	case <-d.backgroundReadFailed:
	default:
	}
	var err error
	select {
	case err = <-d.Disk.Compactions.StartManual(d.DB, lower, upper):
	case <-d.Disk.BackgroundWriteFailed:
		// The compaction first waits for a flush and for automatic compactions, which Pebble retries for as long as the disk is full.
		err = fmt.Errorf("%w: a flush or compaction failed", disk.ErrFull)
	case <-d.backgroundReadFailed:
		// Pebble retries these too, and the correction of the table waits for the caller.
		err = fmt.Errorf("%w: collected data keeps its disk space, because a compaction cannot read a table", damage.ErrDamaged)
	case <-ctx.Done():
		err = ctx.Err()
	}
	if errors.Is(err, disk.ErrFull) {
		d.Options.Logger.Warn("collected data keeps its disk space until there is room to compact it", "error", err)
		return nil
	}
	// Pebble deletes the replaced files in the background, and the next range may need their space.
	for range maxDeletionPollCount {
		if err != nil || d.Metrics().Table.ObsoleteCount == 0 || concurrent.Sleep(ctx, deletionPollInterval) != nil {
			break
		}
	}
	return err
}
