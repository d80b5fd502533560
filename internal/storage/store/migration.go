package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/migration"
)

// recoverAndMigrate brings the stored keys to this build's format. If needsRebuild, it has deleted the derived data.
func (s *Store) recoverAndMigrate() (needsRebuild bool, _ error) {
	semanticsVersion, err := s.loadFormat()
	if err != nil {
		return false, err
	}
	if err := s.database.RecoverStaging(); err != nil {
		return false, err
	}
	if s.format.Version < kv.FormatVersion {
		s.migratedFormatVersion = s.format.Version
	}
	target := migration.Target{Database: s.database, CommitDurably: s.commitDurably, LogProgress: s.logProgress, Now: s.options.Now, MaxBatchBytes: s.options.StepBytes}
	if err := target.RunSteps(&s.format); err != nil || semanticsVersion == commit.SemanticsVersion {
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
		s.format = migration.NewFormat()
		return commit.SemanticsVersion, s.commitDurably(s.format.WriteTo, writeSemanticsVersion)
	}
	s.format, formatErr = migration.DecodeFormat(format)
	semanticsVersion, _ = binary.Uvarint(semantics)
	switch {
	case s.format.Version > kv.FormatVersion:
		return 0, fmt.Errorf("the data has format version %d, and this build reads up to version %d; upgrade meshdb", s.format.Version, kv.FormatVersion)
	case semanticsVersion > commit.SemanticsVersion:
		return 0, fmt.Errorf("the data has semantics version %d, and this build has version %d; upgrade meshdb", semanticsVersion, commit.SemanticsVersion)
	}
	return semanticsVersion, formatErr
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
	return s.database.CommitDurably(batch)
}

// logProgress logs a warning, because commands other than serve show no lower level.
func (s *Store) logProgress(message string, attributes ...any) {
	s.options.Logger.With("directory", s.options.Directory).Warn(message, attributes...)
}

// GetInitialFormatVersion returns the format version in which the store was created.
func (s *Store) GetInitialFormatVersion() uint64 { return s.format.InitialVersion }

// GetMigratedFormatVersion returns the format version from which Open migrated the store, or zero if it did not.
func (s *Store) GetMigratedFormatVersion() uint64 { return s.migratedFormatVersion }
