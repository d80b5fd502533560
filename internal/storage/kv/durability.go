package kv

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/storage/disk"
)

// queueLog passes the batches that Pebble buffers to the guard, which queues them in memory. That is all that
// Pebble's option Sync does in an open DB.
func (d *DB) queueLog() error {
	return d.LogData(nil, pebble.Sync) //nolint:forbidigo // see above
}

// SyncLog makes every committed batch durable. Concurrent calls share an fsync. A failure ends the process, because
// Pebble already shows the batches.
func (d *DB) SyncLog() {
	err := d.queueLog()
	if err == nil {
		err = d.Disk.SyncLog()
	}
	if err != nil {
		disk.StopProcess(fmt.Errorf("unrecoverable storage error: syncing the write-ahead log: %w", err))
	}
}

// CommitDurably commits batch, and returns once it is durable.
func (d *DB) CommitDurably(batch *pebble.Batch) error {
	err := d.CommitBatch(batch)
	if err == nil {
		d.SyncLog()
	}
	return err
}

// WriteDurably is CommitDurably for one key. A nil value deletes it.
func (d *DB) WriteDurably(fullKey, value []byte) error {
	err := d.writeKey(fullKey, value)
	if err == nil {
		d.SyncLog()
	}
	return err
}
