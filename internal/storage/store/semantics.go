package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// Indexes, conflicts and counts are valid only while kv.SemanticsKey holds this build's version. Otherwise Open deletes
// them, and derives them again from the rows. It reads neither the log nor the rows' history, so collection does not
// affect the result. The key is written last, so a crash repeats the rebuild.

const progressInterval = time.Second

func writeSemanticsVersion(batch *pebble.Batch) error {
	return batch.Set(kv.SemanticsKey, binary.AppendUvarint(nil, commit.SemanticsVersion), nil)
}

func deleteDerivedData(batch *pebble.Batch) error {
	return errors.Join(deleteIndexesAndConflicts(batch), kv.CountSpace.DeleteAll(batch))
}

func deleteIndexesAndConflicts(batch *pebble.Batch) (err error) {
	for _, kind := range []byte{kv.KindIndex, kv.KindConflict, kv.ConflictIDSpace.Kind} {
		err = errors.Join(err, batch.DeleteRange(kv.Space{Kind: kind}.GetKey(nil), kv.Space{Kind: kind + 1}.GetKey(nil), nil))
	}
	return err
}

// rebuildDerivedData follows deleteDerivedData, before Open returns.
func (s *Store) rebuildDerivedData() error {
	tables := derive.ListTables(s.view.GetCatalog())
	for _, table := range tables {
		if err := s.rebuildForwarding(table); err != nil {
			return fmt.Errorf("rebuilding the forwarding index of table %s: %w", table.Name, err)
		}
	}
	var loggedAt time.Time
	for index, table := range tables {
		if time.Since(loggedAt) >= progressInterval {
			loggedAt = time.Now()
			s.logProgress("rebuilding indexes and conflicts", "table", index+1, "table_count", len(tables))
		}
		if err := s.rebuildTable(table); err != nil {
			return fmt.Errorf("rebuilding the indexes and conflicts of table %s: %w", table.Name, err)
		}
	}
	if err := s.rebuildSuppression(tables); err != nil {
		return fmt.Errorf("hiding the deleted rows that have another key: %w", err)
	}
	s.logProgress("rebuilt indexes and conflicts", "table_count", len(tables), "open_conflicts", s.view.GetTotalCounts().Conflicts)
	return s.commitDurably(writeSemanticsVersion)
}

func (s *Store) rebuildForwarding(table *schema.Table) error {
	job := s.startMergeJob(s.lifetime)
	defer job.Close()
	if err := job.Result.Add(derive.ComputeForwarding(job.Result.After, table)); err != nil || len(job.Result.Writes) == 0 {
		return err
	}
	return job.Install()
}

func (s *Store) rebuildTable(table *schema.Table) error {
	job := s.startMergeJob(s.lifetime)
	defer job.Close()
	err := job.deriveIndexes(func(size derive.StepSize, spilled *kv.Spill) (derive.Delta, error) {
		return derive.RebuildTable(job.Pool, size, spilled, job.Result.After, table)
	})
	if err != nil {
		return err
	}
	return job.Install()
}

func (s *Store) rebuildSuppression(tables []*schema.Table) error {
	job := s.startMergeJob(s.lifetime)
	defer job.Close()
	if err := job.Result.UpdateSuppression(job.Pool, derive.NewFullScope(tables...)); err != nil || len(job.Result.Writes) == 0 {
		return err
	}
	return job.Install()
}
