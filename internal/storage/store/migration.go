package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/retentionclock"
)

// migrationStep changes stored keys before the store is loaded, so run can use only Store.database and Store.options.
// batch is committed with the step's completion. A crash repeats the step, so its other writes must be idempotent.
type migrationStep struct {
	description string
	run         func(s *Store, batch *pebble.Batch) error
}

// migrationSteps leads from format 1 to kv.FormatVersion. A store records how many it has completed, so steps are
// only appended. The store of a branch or backup runs them when it is opened. Indexes, conflicts and counts need no step; see
// rebuildDerivedData.
var migrationSteps = []migrationStep{
	// To format 2:
	{"add wall times to the arrival records", func(s *Store, batch *pebble.Batch) error {
		return retentionclock.AddArrivalTimes(s.database, batch, s.options.Now())
	}},
	{"split the long parts of row histories", splitLongArchiveParts},
	// To format 4:
	{"give each epoch its path and position", locateEpochs},
	{"separate the confirmed epochs", moveConfirmedEpochs},
}

// formatRecord is the value of kv.FormatKey: its fields as varints, in order. Format 1 has only the first.
type formatRecord struct {
	version, initialVersion, completedStepCount uint64
}

func (r formatRecord) write(batch *pebble.Batch) error {
	encoded := binary.AppendUvarint(binary.AppendUvarint(nil, r.version), r.initialVersion)
	return batch.Set(kv.FormatKey, binary.AppendUvarint(encoded, r.completedStepCount), nil)
}

// recoverAndMigrate brings the stored keys to this build's format. If needsRebuild, it has deleted the derived data.
func (s *Store) recoverAndMigrate() (needsRebuild bool, _ error) {
	semanticsVersion, err := s.loadFormat()
	if err != nil {
		return false, err
	}
	if err := s.database.RecoverStaging(); err != nil {
		return false, err
	}
	if err := s.migrateFormat(); err != nil || semanticsVersion == commit.SemanticsVersion {
		return false, err
	}
	return true, s.commitDurably(deleteDerivedData)
}

// loadFormat refuses the data of a newer build before anything is written, and gives a new store this build's versions.
func (s *Store) loadFormat() (semanticsVersion uint64, _ error) {
	format, formatErr := kv.GetValue(s.database, kv.FormatKey)
	semantics, semanticsErr := kv.GetValue(s.database, kv.SemanticsKey)
	if err := errors.Join(formatErr, semanticsErr); err != nil {
		return 0, err
	}
	if format == nil {
		s.format = formatRecord{kv.FormatVersion, kv.FormatVersion, uint64(len(migrationSteps))}
		return commit.SemanticsVersion, s.commitDurably(s.format.write, writeSemanticsVersion)
	}
	decoder := wire.NewReader(format)
	s.format = formatRecord{version: decoder.ReadUvarint(), initialVersion: 1}
	semanticsVersion, _ = binary.Uvarint(semantics)
	switch {
	case s.format.version > kv.FormatVersion:
		return 0, fmt.Errorf("the data has format version %d, and this build reads up to version %d; upgrade meshdb", s.format.version, kv.FormatVersion)
	case semanticsVersion > commit.SemanticsVersion:
		return 0, fmt.Errorf("the data has semantics version %d, and this build has version %d; upgrade meshdb", semanticsVersion, commit.SemanticsVersion)
	case s.format.version > 1:
		s.format.initialVersion, s.format.completedStepCount = decoder.ReadUvarint(), decoder.ReadUvarint()
	}
	return semanticsVersion, kv.MarkCorrupt(decoder.Finish())
}

func (s *Store) migrateFormat() error {
	// The version changes first, so that an older build refuses a store whose migration was interrupted.
	if s.format.version < kv.FormatVersion {
		s.migratedFormatVersion, s.format.version = s.format.version, kv.FormatVersion
		if err := s.commitDurably(s.format.write); err != nil {
			return err
		}
	}
	for s.format.completedStepCount < uint64(len(migrationSteps)) {
		step := migrationSteps[s.format.completedStepCount]
		s.format.completedStepCount++
		s.logProgress("migrating the store", "step", s.format.completedStepCount, "step_count", len(migrationSteps), "description", step.description)
		if err := s.commitDurably(func(batch *pebble.Batch) error { return step.run(s, batch) }, s.format.write); err != nil {
			return fmt.Errorf("migration step %q: %w", step.description, err)
		}
	}
	return nil
}

// commitDurably commits writes as one batch, without publishing a view.
func (s *Store) commitDurably(writes ...func(*pebble.Batch) error) error {
	batch := s.database.NewBatch()
	defer batch.Close()
	for _, write := range writes {
		if err := write(batch); err != nil {
			return err
		}
	}
	if err := s.database.Disk.CheckBatch(disk.WriterMaintenance, batch); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// logProgress logs a warning, because commands other than serve show no lower level.
func (s *Store) logProgress(message string, attributes ...any) {
	s.options.Logger.With("directory", s.options.Directory).Warn(message, attributes...)
}

// DecodeInitialFormatVersion is GetInitialFormatVersion for a value of kv.FormatKey.
func DecodeInitialFormatVersion(encoded []byte) uint64 {
	decoder := wire.NewReader(encoded)
	if version := decoder.ReadUvarint(); version <= 1 {
		return version
	}
	return decoder.ReadUvarint()
}

// GetInitialFormatVersion returns the format version in which the store was created.
func (s *Store) GetInitialFormatVersion() uint64 { return s.format.initialVersion }

// DecodeFormatVersion returns the current version in a value of kv.FormatKey.
func DecodeFormatVersion(encoded []byte) uint64 {
	version, _ := binary.Uvarint(encoded)
	return version
}

// GetMigratedFormatVersion returns the format version from which Open migrated the store, or zero if it did not.
func (s *Store) GetMigratedFormatVersion() uint64 { return s.migratedFormatVersion }
