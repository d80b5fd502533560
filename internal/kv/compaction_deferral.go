package kv

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// idleL0Threshold replaces the L0CompactionThreshold of a database that has had no write for WriteIdleDelay.
	idleL0Threshold = 4
	WriteIdleDelay  = 3 * time.Second
)

// compactionDeferral lets L0 grow while writes continue, and has it compacted once they end, because each sublevel slows every
// point read. Pebble's threshold is constant, so Pebble gets the lower one, and its compactions wait for the higher one.
type compactionDeferral struct {
	database                        atomic.Pointer[pebble.DB] // nil until it is open
	maxSublevelCount, maxTableCount int

	// These fields belong to the scheduler's goroutine.
	writtenBytes uint64
	lastWriteAt  time.Time
}

// adoptThresholds takes over the L0 thresholds of options, and lowers Pebble's.
func (c *compactionDeferral) adoptThresholds(options *pebble.Options) {
	c.maxSublevelCount, c.maxTableCount = options.L0CompactionThreshold/2, options.L0CompactionFileThreshold
	options.L0CompactionThreshold = min(options.L0CompactionThreshold, idleL0Threshold)
}

func (c *compactionDeferral) isDeferred(isMerging bool) bool {
	if isMerging {
		c.lastWriteAt = time.Now()
	}
	database := c.database.Load()
	return database == nil || c.isDeferredAt(time.Now(), database.Metrics())
}

// isDeferredAt reports whether writes continue, and only idleL0Threshold makes a level due for compaction.
func (c *compactionDeferral) isDeferredAt(now time.Time, metrics *pebble.Metrics) bool {
	// An ingestion also commits a batch.
	if metrics.WAL.BytesIn != c.writtenBytes || c.lastWriteAt.IsZero() {
		c.writtenBytes, c.lastWriteAt = metrics.WAL.BytesIn, now
	}
	top := &metrics.Levels[0]
	return now.Sub(c.lastWriteAt) < WriteIdleDelay &&
		top.Sublevels >= idleL0Threshold/2 && int(top.Sublevels) < c.maxSublevelCount && int(top.TablesCount) < c.maxTableCount &&
		!slices.ContainsFunc(metrics.Levels[1:len(metrics.Levels)-1], func(level pebble.LevelMetrics) bool { return level.Score > 0 })
}
