package kv

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const snapshotCloseDelay = 20 * time.Millisecond

// snapshotCloser closes snapshots in the background. Closing the oldest one makes Pebble look for a compaction,
// which waits for the fsyncs of any write to the manifest.
type snapshotCloser struct {
	mutex    sync.Mutex
	released []*pebble.Snapshot
	// closingMutex is held while snapshots are closed.
	closingMutex sync.Mutex
}

func (c *snapshotCloser) addSnapshot(snapshot *pebble.Snapshot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.released = append(c.released, snapshot); len(c.released) == 1 {
		time.AfterFunc(snapshotCloseDelay, c.closeSnapshots)
	}
}

// closeSnapshots returns once every snapshot that was added is closed.
func (c *snapshotCloser) closeSnapshots() {
	c.closingMutex.Lock()
	defer c.closingMutex.Unlock()
	c.mutex.Lock()
	released := c.released
	c.released = nil
	c.mutex.Unlock()
	for _, snapshot := range slices.Backward(released) {
		_ = snapshot.Close() // it cannot fail
	}
}

// Close implements pebble.Reader.
func (s *checkedSnapshot) Close() error {
	s.database.releasedSnapshots.addSnapshot(s.Snapshot)
	return nil
}
