package kv

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/storage/disk"
)

const (
	// stagingDirectory, inside the store's directory, holds tables until Pebble links them. Open empties it.
	stagingDirectory = "staging"
	minTableBytes    = 2 << 20
	maxTableBytes    = 16 << 20
	// EntryCostBytes weighs the work per entry against the work per byte when splitting a layer.
	EntryCostBytes = 40
)

// Ingestion is a set of sorted tables that Pebble adds in one atomic step.
//
// Pebble cannot commit a batch in the same step. One of the tables therefore sets redoKey to the batch, or to one zero byte
// if the batch is already under redoBatchKey. The batch is committed right after the ingestion, or by an Open that finds
// redoKey. No view is published in between.
type Ingestion struct {
	// IsUncompressed leaves the compression of the tables to a later compaction.
	IsUncompressed bool
	Database       *DB
	Paths          []string
	// writes is the content of all tables, or nil if some are not from WriteLayer.
	writes      Layer
	avoidsSyncs bool
}

// WriteLayer writes a layer as tables with disjoint key ranges, in parallel. The tables that g already has hold
// other kinds of space, which can sort between those of the layer.
func (g *Ingestion) WriteLayer(pool concurrent.Pool, writes Layer) error {
	entryCount, byteCount := writes.Measure()
	first := len(g.Paths)
	if g.writes = nil; first == 0 {
		g.writes = writes
	}
	isPartitioned := g.Database.isPartitioned()
	areSeparate := func(left, right Space) bool {
		return first > 0 && left.Kind != right.Kind || isPartitioned && left.getPartitionEnd() != right.getPartitionEnd()
	}
	tables := splitLayer(writes, min(max((byteCount+entryCount*EntryCostBytes)/(2*pool.Size), minTableBytes), maxTableBytes), areSeparate)
	for range tables {
		g.addPath()
	}
	// A worker that waits for its table's fsync uses no core.
	pool.Size += pool.Size / 2
	return pool.Run(len(tables), func(index int) error {
		_, err := g.writeTable(g.Paths[first+index], tables[index])
		return err
	})
}

// splitLayer divides writes into tables of about tableBytes. No table holds two spaces that areSeparate, which
// can be nil for the writes of one space.
func splitLayer(writes Layer, tableBytes int, areSeparate func(left, right Space) bool) (tables [][]TablePart) {
	size := tableBytes
	for _, target := range writes.listSpaces() {
		if len(tables) > 0 && areSeparate(tables[len(tables)-1][0].Target, target) {
			size = tableBytes
		}
		for _, source := range writes[target] {
			for entries := source.Entries; len(entries) > 0; {
				if size >= tableBytes {
					tables, size = append(tables, nil), 0
				}
				count := 0
				for ; count < len(entries) && size < tableBytes; count++ {
					size += entries[count].Measure() + EntryCostBytes
				}
				tables[len(tables)-1] = append(tables[len(tables)-1], TablePart{target, source, entries[:count]})
				entries = entries[count:]
			}
		}
	}
	return tables
}

// NewStagingPath returns an unused path in the staging directory.
func (d *DB) NewStagingPath(extension string) string {
	return d.Options.FileSystem.PathJoin(d.Options.Directory, stagingDirectory, fmt.Sprintf("%d.%s", d.nextStagingID.Add(1), extension))
}

func (g *Ingestion) addPath() string {
	path := g.Database.NewStagingPath("sst")
	g.Paths = append(g.Paths, path)
	return path
}

// AvoidSyncs makes Commit wait for no fsync, and so precedes the write lock. The price is a flush of the memtable, whose
// table can keep the ingested ones in L0.
func (g *Ingestion) AvoidSyncs() error {
	if len(g.Paths) == 0 {
		return nil
	}
	g.avoidsSyncs = true
	return g.addRedoTable([]byte{0})
}

func (g *Ingestion) addRedoTable(value []byte) error {
	redo := new(Run)
	redo.Add(nil, value)
	_, err := g.writeTable(g.addPath(), []TablePart{{redoSpace, redo, redo.Entries}})
	return err
}

func (g *Ingestion) storeRedoBatch(batch *pebble.Batch) error {
	if !g.avoidsSyncs {
		return g.addRedoTable(batch.Repr())
	}
	// The deletion makes the tables overlap the memtable. Pebble then only logs their names, and leaves the manifest to the flush.
	return errors.Join(g.Database.writeKey(redoKey, nil), g.Database.writeKey(redoBatchKey, batch.Repr()))
}

// Commit writes the tables and then batch. A crash keeps both or neither, and SyncLog makes them durable. The caller holds the write lock.
func (g *Ingestion) Commit(batch *pebble.Batch) error {
	d := g.Database
	// The guard syncs the queued log before the manifest, so the tables are not durable before the writes that they build on.
	if err := errors.Join(g.storeRedoBatch(batch), d.queueLog()); err != nil {
		return err
	}
	d.resident.recordIngestion(d.snapshotCount.Load()+1, g)
	err := d.ingestTables(g.Paths)
	if err == nil {
		g.Paths = nil
	} else if stored, readErr := GetValue(d, redoKey); stored == nil && readErr == nil {
		return errors.Join(err, d.writeKey(redoBatchKey, nil))
	}
	if err := d.completeIngestion(batch); err != nil {
		// Pebble now holds a state that no commit set produces. Only recovery may continue from it.
		disk.StopProcess(fmt.Errorf("completing an ingestion: %w", err))
	}
	return nil
}

func (d *DB) completeIngestion(batch *pebble.Batch) error {
	if err := errors.Join(batch.Delete(redoKey, nil), batch.Delete(redoBatchKey, nil)); err != nil {
		return err
	}
	return d.CommitBatch(batch)
}

// recoverIngestion completes an ingestion that a crash interrupted, or deletes its batch if it has added no table.
func (d *DB) recoverIngestion() error {
	marker, markerErr := GetValue(d, redoKey)
	redo, redoErr := GetValue(d, redoBatchKey)
	switch err := errors.Join(markerErr, redoErr); {
	case err != nil || marker == nil && redo == nil:
		return err
	case marker == nil:
		return d.writeKey(redoBatchKey, nil)
	case len(marker) > 1:
		redo = marker
	}
	batch := d.NewBatch()
	defer batch.Close()
	if err := batch.SetRepr(redo); err != nil {
		return MarkCorrupt(err)
	}
	return d.completeIngestion(batch)
}

// RemoveFiles deletes the tables unless Pebble took them. Open removes any that this leaves.
func (g *Ingestion) RemoveFiles() {
	g.Database.lookups.forgetTables(g.Paths)
	for _, path := range g.Paths {
		_ = g.Database.Options.FileSystem.Remove(path)
	}
}

// RecoverStaging completes an interrupted ingestion, and empties the staging directory. It precedes every read.
func (d *DB) RecoverStaging() error {
	if err := d.recoverIngestion(); err != nil {
		return err
	}
	fileSystem := d.Options.FileSystem
	staging := fileSystem.PathJoin(d.Options.Directory, stagingDirectory)
	return errors.Join(fileSystem.RemoveAll(staging), fileSystem.MkdirAll(staging, 0o700))
}
