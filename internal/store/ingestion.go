package store

import (
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// stagingDirectory, inside the store's directory, holds tables until Pebble links them. Open empties it.
	stagingDirectory = "staging"
	minTableBytes    = 2 << 20
	maxTableBytes    = 16 << 20
	// entryCostBytes weighs the work per entry against the work per byte when splitting a layer.
	entryCostBytes = 40
)

// ingestion is a set of sorted tables that Pebble adds in one atomic step.
//
// Pebble cannot commit a batch in the same step. The batch therefore travels in a table of its own, under
// redoKey, and is committed right after the ingestion, or by Open after a crash. No view is published
// in between.
type ingestion struct {
	store *Store
	paths []string
}

// writeLayer writes a layer as tables with disjoint key ranges, in parallel. The tables that g already has hold
// other kinds of space, which can sort between those of the layer.
func (g *ingestion) writeLayer(pool workerPool, writes layer) error {
	entryCount, byteCount := writes.measure()
	first := len(g.paths)
	tables := splitLayer(writes, min(max((byteCount+entryCount*entryCostBytes)/(2*pool.size), minTableBytes), maxTableBytes), first > 0)
	for range tables {
		g.addPath()
	}
	// A worker that waits for its table's fsync uses no core.
	pool.size += pool.size / 2
	return pool.run(len(tables), func(index int) error {
		_, err := g.store.writeTable(g.paths[first+index], tables[index])
		return err
	})
}

// splitLayer divides writes into tables of about tableBytes. If separatesKinds is set, each holds one kind of space.
func splitLayer(writes layer, tableBytes int, separatesKinds bool) (tables [][]tablePart) {
	size := tableBytes
	for _, target := range writes.listSpaces() {
		if separatesKinds && len(tables) > 0 && tables[len(tables)-1][0].target.kind != target.kind {
			size = tableBytes
		}
		for _, source := range writes[target] {
			for entries := source.entries; len(entries) > 0; {
				if size >= tableBytes {
					tables, size = append(tables, nil), 0
				}
				count := 0
				for ; count < len(entries) && size < tableBytes; count++ {
					size += int(entries[count].keyLength) + int(entries[count].valueLength) + entryCostBytes
				}
				tables[len(tables)-1] = append(tables[len(tables)-1], tablePart{target, source, entries[:count]})
				entries = entries[count:]
			}
		}
	}
	return tables
}

// newStagingPath returns an unused path in the staging directory.
func (s *Store) newStagingPath(extension string) string {
	return s.options.FileSystem.PathJoin(s.options.Directory, stagingDirectory, fmt.Sprintf("%d.%s", s.nextStagingID.Add(1), extension))
}

func (g *ingestion) addPath() string {
	path := g.store.newStagingPath("sst")
	g.paths = append(g.paths, path)
	return path
}

// commit makes the tables and then batch durable, both or neither. The caller holds the write lock.
func (g *ingestion) commit(batch *pebble.Batch) error {
	redo := new(run)
	redo.add(nil, batch.Repr())
	if _, err := g.store.writeTable(g.addPath(), []tablePart{{redoSpace, redo, redo.entries}}); err != nil {
		return err
	}
	err := g.store.database.Ingest(context.Background(), g.paths)
	if err == nil {
		g.paths = nil
	} else if stored, readErr := getValue(g.store.database, redoKey); stored == nil && readErr == nil {
		return err
	}
	if err := completeIngestion(batch); err != nil {
		// Pebble now holds a state that no commit set produces. Only recovery may continue from it.
		stopProcess(fmt.Errorf("completing an ingestion: %w", err))
	}
	return nil
}

// completeIngestion needs no fsync: until the batch is durable, so is its copy under redoKey, and the
// write-ahead log makes no later write durable before it.
func completeIngestion(batch *pebble.Batch) error {
	if err := batch.Delete(redoKey, nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// recoverIngestion completes an ingestion that a crash interrupted.
func recoverIngestion(database *pebble.DB) error {
	redo, err := getValue(database, redoKey)
	if redo == nil {
		return err
	}
	batch := database.NewBatch()
	defer batch.Close()
	if err := batch.SetRepr(redo); err != nil {
		return markCorrupt(err)
	}
	return completeIngestion(batch)
}

// removeFiles deletes the tables unless Pebble took them. Open removes any that this leaves.
func (g *ingestion) removeFiles() {
	for _, path := range g.paths {
		_ = g.store.options.FileSystem.Remove(path)
	}
}
