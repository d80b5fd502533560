package disk

import "github.com/cockroachdb/pebble/v2"

// maxL0InputBytes is about where Pebble stops adding sublevels to one compaction.
const maxL0InputBytes = 512 << 20

// SetDatabase gives the guard the database that was opened on it. Compactions wait until then.
func (g *Guard) SetDatabase(database *pebble.DB) { g.database.Store(database) }

// estimateL0Compaction returns the most that the next compaction of L0 writes. Each flush spans the whole key space, so
// that compaction can take all of L0 and of the base level. Pebble runs no manual compaction before it, and
// a collection therefore frees nothing unless it fits.
func (g *Guard) estimateL0Compaction() int {
	topBytes, lowerBytes := g.MeasureLevels()
	if topBytes == 0 {
		return 0
	}
	return int(min(topBytes, maxL0InputBytes) + min(lowerBytes, uint64(g.baseLevelBytes)))
}

// MeasureLevels returns the size of the tables in L0 and below it, or zeros until the database is open.
func (g *Guard) MeasureLevels() (topBytes, lowerBytes uint64) {
	database := g.database.Load()
	if database == nil {
		return 0, 0
	}
	// DB.Metrics would wait for a write of the manifest, which on a full disk waits for room.
	levels := &database.DebugCurrentVersion().Levels
	for level := 1; level < len(levels); level++ {
		lowerBytes += levels[level].AggregateSize()
	}
	return levels[0].AggregateSize(), lowerBytes
}

// CheckBatch is CheckSpace for a batch, which Pebble writes twice: to its log, and then to a table. A commit must
// also leave room for the compaction of L0, with the tables that the memtables will add to it.
func (g *Guard) CheckBatch(writer Writer, batch *pebble.Batch) error {
	usage, err := g.getUsage()
	if err != nil {
		return err
	}
	required := g.getRequiredBytes(writer, 2*batch.Len())
	// The estimate takes Pebble's mutex, and is needed only if some result can exceed the free space.
	if writer == WriterCommit && usage.AvailBytes < 2*required+uint64(maxL0InputBytes+g.baseLevelBytes) {
		addedBytes := 2*int(g.unflushedBytes.Load()) + 3*batch.Len()
		required = max(required, g.getRequiredBytes(writerCompaction, addedBytes+g.estimateL0Compaction()))
	}
	if err := g.checkAvailable(usage, required); err != nil {
		return err
	}
	return g.reserveLogSpace(batch.Len())
}
