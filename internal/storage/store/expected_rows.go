package store

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/extsort"
	"meshdb/internal/storage/kv"
)

// expectedRows holds, for each row that a transaction wrote or locked, its fingerprint in the snapshot.
type expectedRows struct {
	inMemory kv.Layer
	spilled  []spilledFingerprints
}

// spilledFingerprints is a run in the transaction's file. Its sorted keyHashes stay usable after the transaction.
type spilledFingerprints struct {
	target    kv.Space
	block     extsort.BlockHandle
	keyHashes []uint64
}

func (e expectedRows) clone() expectedRows {
	cloned := expectedRows{kv.Layer{}, slices.Clip(e.spilled)}
	maps.Copy(cloned.inMemory, e.inMemory)
	return cloned
}

// spillRun adds the rows of fingerprints, and empties it.
func (e *expectedRows) spillRun(file *extsort.File, target kv.Space, fingerprints *kv.Run) error {
	keyHashes := make([]uint64, len(fingerprints.Entries))
	for index, entry := range fingerprints.Entries {
		keyHashes[index] = xxhash.Sum64(fingerprints.GetKey(entry))
	}
	slices.Sort(keyHashes)
	block, err := file.AppendRun(fingerprints)
	e.spilled = append(e.spilled, spilledFingerprints{target, block, keyHashes})
	fingerprints.Reset()
	return err
}

// hasKeyOf reports whether small, over which it iterates, has the key of one of the rows. A hash collision only causes a retry.
func (e *expectedRows) hasKeyOf(small kv.Layer) bool {
	for target, runs := range small {
		if other := e.inMemory[target]; other != nil {
			for key := range runs.Iterate() {
				if _, found := other.Lookup(key); found {
					return true
				}
			}
		}
	}
	for _, part := range e.spilled {
		for key := range small[part.target].Iterate() {
			if _, found := slices.BinarySearch(part.keyHashes, xxhash.Sum64(key)); found {
				return true
			}
		}
	}
	return false
}

// validateRows fails if a row that the transaction wrote or locked differs in current.
func (c *localCommit) validateRows(current *View) error {
	if current == c.base {
		return nil
	}
	var parts []kv.TablePart
	rowCount, spilled := 0, c.expected.spilled
	for target, runs := range c.expected.inMemory {
		for _, expected := range runs {
			for entries := range slices.Chunk(expected.Entries, derive.FoldTaskOperationCount) {
				parts, rowCount = append(parts, kv.TablePart{Target: target, Source: expected, Entries: entries}), rowCount+len(entries)
			}
		}
	}
	workerCount := min(current.Store.options.WorkerCount, maxLargeCommitWorkerCount, 1+len(spilled)+rowCount/derive.FoldTaskOperationCount)
	return concurrent.Pool{Context: context.Background(), Size: workerCount}.Run(len(parts)+len(spilled), func(index int) error {
		if index < len(parts) {
			return validateFingerprints(current, parts[index], rowCount)
		}
		part := spilled[index-len(parts)]
		loaded, err := c.file.ReadRun(part.block)
		if err != nil {
			return err
		}
		return validateFingerprints(current, kv.TablePart{Target: part.target, Source: loaded, Entries: loaded.Entries}, len(spilled)*len(loaded.Entries))
	})
}

// validateFingerprints validates a part of about rowCount rows.
func validateFingerprints(current *View, part kv.TablePart, rowCount int) (err error) {
	rows := current.state.NewLookupCursor(part.Target, rowCount, current.GetTableCounts(commit.TableID(part.Target.ID)).Rows)
	defer kv.CloseCursor(rows, &err)
	var row merge.Record
	for _, expected := range part.Entries {
		key := part.Source.GetKey(expected)
		if err := derive.DecodeRow(&row, &current.state, commit.TableID(part.Target.ID), key, rows.Lookup(key), derive.SelectNoValues); err != nil {
			return err
		}
		if row.GetFingerprint() != binary.BigEndian.Uint64(part.Source.GetValue(expected)) {
			return ErrSerialization
		}
	}
	return nil
}
