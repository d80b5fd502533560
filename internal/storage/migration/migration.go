// Package migration brings the keys of a store of an earlier format to kv.FormatVersion.
//
// It rewrites only what is local to a node. Commits and rows are replicated, and those of formats 1 to 3 can arrive at any time, so each
// layer reads them in its files named legacy_*.go. Indexes, conflicts and counts need no step, because package store rebuilds them.
package migration

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/retentionclock"
)

// Format1KeyUpdatesKey is the local key that exists from the migration of a store of format 1 until history.RecordFormat1KeyUpdates has run.
const Format1KeyUpdatesKey = "upgrade/key_updates"

// Target is a store that is not loaded yet.
type Target struct {
	Database *kv.DB
	// CommitDurably commits writes as one batch.
	CommitDurably func(writes ...func(*pebble.Batch) error) error
	LogProgress   func(message string, attributes ...any)
	Now           func() time.Time
	MaxBatchBytes int
}

// step changes stored keys. batch is committed with the step's completion. A crash repeats the step, so its other writes must be idempotent.
type step struct {
	description string
	run         func(t *Target, batch *pebble.Batch) error
}

// steps leads from format 1 to kv.FormatVersion. A store records how many it has completed, so steps are only appended.
var steps = []step{
	// To format 2:
	{"add wall times to the arrival records", func(t *Target, batch *pebble.Batch) error {
		return retentionclock.AddArrivalTimes(t.Database, batch, t.Now())
	}},
	{"split the long parts of row histories", splitLongArchiveParts},
	// To format 4:
	{"give each epoch its path and position", locateEpochs},
	{"separate the confirmed epochs", moveConfirmedEpochs},
}

// Format is the value of kv.FormatKey: its fields as varints, in order. Format 1 has only the first.
type Format struct {
	// InitialVersion is that in which the store was created.
	Version, InitialVersion uint64
	completedStepCount      uint64
}

// NewFormat returns the Format of a new store.
func NewFormat() Format { return Format{kv.FormatVersion, kv.FormatVersion, uint64(len(steps))} }

// DecodeFormat is the inverse of WriteTo. With an error, it returns the fields that it has read.
func DecodeFormat(encoded []byte) (format Format, _ error) {
	reader := wire.NewReader(encoded)
	if format.Version = reader.ReadUvarint(); format.Version > 1 {
		format.InitialVersion, format.completedStepCount = reader.ReadUvarint(), reader.ReadUvarint()
	} else {
		format.InitialVersion = format.Version
	}
	return format, kv.MarkCorrupt(reader.Finish())
}

// WriteTo sets kv.FormatKey in batch.
func (f Format) WriteTo(batch *pebble.Batch) error {
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, f.Version), f.InitialVersion)
	return batch.Set(kv.FormatKey, binary.AppendUvarint(encoded, f.completedStepCount), nil)
}

// startLocalWriteCount makes the upgrade the first numbered write to node-local tables, because a repair takes the count zero for unknown.
// The unnumbered writes are in tables by now: Pebble flushes the log that it replays.
func startLocalWriteCount(batch *pebble.Batch) error {
	return batch.Set(kv.LocalWriteCountKey, kv.EncodeNumbers(1), nil)
}

// RunSteps runs the steps that format, which is the target's, lacks, and updates it.
func (t *Target) RunSteps(format *Format) error {
	// The version changes first, so that an older build refuses a store whose migration was interrupted.
	if format.Version < kv.FormatVersion {
		wasFormat1, lacksLocalWriteCount := format.Version == 1, format.Version < 5
		format.Version = kv.FormatVersion
		if err := t.CommitDurably(format.WriteTo, func(batch *pebble.Batch) error {
			if lacksLocalWriteCount {
				if err := startLocalWriteCount(batch); err != nil {
					return err
				}
			}
			if !wasFormat1 {
				return nil
			}
			return batch.Set(kv.LocalSpace.GetKey([]byte(Format1KeyUpdatesKey)), []byte{1}, nil)
		}); err != nil {
			return err
		}
	}
	for format.completedStepCount < uint64(len(steps)) {
		next := steps[format.completedStepCount]
		format.completedStepCount++
		t.LogProgress("migrating the store", "step", format.completedStepCount, "step_count", len(steps), "description", next.description)
		if err := t.CommitDurably(func(batch *pebble.Batch) error { return next.run(t, batch) }, format.WriteTo); err != nil {
			return fmt.Errorf("migration step %q: %w", next.description, err)
		}
	}
	return nil
}
