package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

var errRebuildFailed = errors.New("the indexes and conflicts cannot be rebuilt")

// GetDamage returns the record of the store's damaged files.
func (s *Store) GetDamage() *damage.Registry { return s.database.Damage }

// loadAndRepair is recoverAndMigrate and load, for a store whose tables can be damaged.
func (s *Store) loadAndRepair() (needsRebuild bool, _ error) {
	migrateAndLoad := func() (err error) {
		if needsRebuild, err = s.recoverAndMigrate(); err != nil {
			return err
		}
		return s.load()
	}
	err := migrateAndLoad()
	var faults []damage.TableFault
	var repairErr error
	if _, hasFailedReads := s.GetDamage().Find(damage.EffectReadsFail); hasFailedReads {
		if faults, repairErr = s.database.CheckTables(s.lifetime); err != nil {
			repairErr = errors.Join(repairErr, s.database.RemoveFaults(s.lifetime, faults))
			err = migrateAndLoad()
		}
	}
	if finding, hasFailedReads := s.GetDamage().Find(damage.EffectReadsFail); err != nil && hasFailedReads {
		finding.Effect = damage.EffectUnreadable
		return false, finding
	} else if err == nil {
		s.logRepairFailure(errors.Join(repairErr, s.repairFaults(s.lifetime, faults)))
	}
	return needsRebuild, err
}

// explainRebuildError returns a damage.Finding if damaged rows have caused err, an error of rebuildDerivedData.
func (s *Store) explainRebuildError(err error) error {
	if !kv.IsDamage(err) {
		return err
	}
	finding, hasFailedReads := s.GetDamage().Find(damage.EffectReadsFail)
	if !hasFailedReads {
		finding = damage.Finding{File: ".", Problem: "some rows are unreadable"}
	}
	finding.Effect = damage.EffectUnreadable
	return fmt.Errorf("%w: %w", errRebuildFailed, finding)
}

func (s *Store) runRepairs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.database.ReadFailed:
			s.logRepairFailure(s.CheckFiles(ctx))
		}
	}
}

func (s *Store) logRepairFailure(err error) {
	if err != nil && s.lifetime.Err() == nil {
		s.options.Logger.Error("repairing a damaged file failed", "error", err)
	}
}

// CheckFiles verifies the checksums of all tables, the write-ahead log and the manifest, and records the result in GetDamage. It corrects flipped bits,
// rebuilds derived data, and prunes unreadable commits, whose rows then travel by state sync. Writers wait for
// a rebuild.
func (s *Store) CheckFiles(ctx context.Context) error {
	// A collection reads the log without a view.
	if err := s.collectionLock.acquire(ctx); err != nil {
		return err
	}
	defer s.collectionLock.release()
	faults, err := s.database.CheckTables(ctx)
	if err != nil {
		return err
	}
	// A rebuild that its caller abandoned would leave the data unreadable.
	return errors.Join(s.repairFaults(s.lifetime, faults), s.database.CheckLogs(ctx), s.database.CheckManifest())
}

// RebuildIndexes derives the indexes and conflicts from the rows again.
func (s *Store) RebuildIndexes() error {
	if err := s.database.StartRebuild(kv.GroupIndexes); err != nil {
		return err
	}
	return s.CheckFiles(s.lifetime)
}

func (s *Store) repairFaults(ctx context.Context, faults []damage.TableFault) error {
	if len(faults) == 0 && !s.database.NeedsRebuild(kv.GroupLog) && !s.database.NeedsRebuild(kv.GroupIndexes) {
		return nil
	}
	prunedCount, err := s.rebuildWithout(ctx, faults)
	if err != nil {
		return err
	}
	hasLostCommits := map[string]bool{}
	for _, fault := range faults {
		hasLostCommits[fault.File] = hasLostCommits[fault.File] || prunedCount > 0 && !kv.IsDerived(fault.Keys)
	}
	for file, isLossy := range hasLostCommits {
		if isLossy {
			err = errors.Join(err, s.GetDamage().Record(damage.Finding{File: file, Effect: damage.EffectUnverified, Problem: fmt.Sprintf(
				"a part of the commit log was unreadable, so %d commits were pruned early; their rows are intact", prunedCount)}))
		} else {
			err = errors.Join(err, s.GetDamage().Resolve(file, "rebuilt derived data"))
		}
	}
	// This restores the findings of the same files' other faults.
	_, checkErr := s.database.CheckTables(ctx)
	_, trimErr := s.TrimLog(ctx)
	return errors.Join(err, checkErr, trimErr)
}

// rebuildWithout removes faults, rebuilds their groups of keys, and publishes the result.
func (s *Store) rebuildWithout(ctx context.Context, faults []damage.TableFault) (prunedCount int64, err error) {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return 0, err
	}
	defer s.mergeLock.release()
	defer s.log.LockRewrites()()
	if err := s.writeLock.acquire(ctx); err != nil {
		return 0, err
	}
	defer s.unlockAndPublish()
	defer s.refreshViewLocked()
	s.publish(s.written)
	// The log then lacks only what a state sync has skipped or left pending.
	hasAllCommits := !s.database.NeedsRebuild(kv.GroupLog) && !slices.ContainsFunc(faults, func(fault damage.TableFault) bool { return !kv.IsDerived(fault.Keys) })
	if err := s.database.RemoveFaults(ctx, faults); err != nil {
		return 0, err
	}
	if s.database.NeedsRebuild(kv.GroupLog) {
		if prunedCount, err = s.rebuildLogLocked(ctx, hasAllCommits); err != nil {
			return 0, err
		}
	}
	if !s.database.NeedsRebuild(kv.GroupIndexes) {
		return prunedCount, nil
	}
	if err := s.rebuildIndexesLocked(ctx); err != nil {
		return 0, err
	}
	return prunedCount, s.database.FinishRebuild(kv.GroupIndexes)
}

// rebuildIndexesLocked keeps the stored counts, which the rebuild does not change.
func (s *Store) rebuildIndexesLocked(ctx context.Context) error {
	if err := s.commitDurably(deleteIndexesAndConflicts); err != nil {
		return err
	}
	pool := concurrent.Pool{Context: ctx, Size: s.options.WorkerCount}
	base := derive.State{State: kv.State{Snapshot: s.database}, Catalog: s.written.GetCatalog(), Counts: map[commit.TableID]TableCounts{}}
	for _, table := range derive.ListTables(base.Catalog) {
		derived, err := s.writeDerivedData(pool, base, table)
		if err != nil {
			return fmt.Errorf("rebuilding the indexes and conflicts of table %s: %w", table.Name, err)
		}
		base.Counts = derived.After.Counts
	}
	return nil
}

// writeDerivedData commits the indexes and conflicts of table in batches of bounded size.
func (s *Store) writeDerivedData(pool concurrent.Pool, base derive.State, table *schema.Table) (derive.Delta, error) {
	spilled := kv.NewSpill(s.database, s.options.StepBytes/4, false)
	defer spilled.RemoveFiles()
	derived, err := derive.RebuildTable(pool, derive.StepSize(s.options.StepBytes), spilled, base, table)
	if err != nil {
		return derived, err
	}
	for index, tables := range spilled.Tables {
		for _, staged := range tables {
			entries, err := spilled.LoadTable(staged)
			if err == nil {
				err = s.commitDurably(kv.Layer{index: {entries}}.WriteTo)
			}
			if err != nil {
				return derived, err
			}
		}
	}
	return derived, s.commitDurably(derived.Writes.WriteTo)
}

func (s *Store) rebuildLogLocked(ctx context.Context, hasAllCommits bool) (prunedCount int64, err error) {
	batch := s.database.NewBatch()
	defer batch.Close()
	missing, err := s.log.Rebuild(ctx, batch)
	if err != nil {
		return 0, err
	}
	if err := s.database.CommitBatch(batch); err != nil {
		return 0, err
	}
	if hasAllCommits {
		missing = nil
	}
	if prunedCount, err = s.pruneCommitsLocked(missing.ListMissing(nil)); err != nil {
		return 0, err
	}
	return prunedCount, s.database.FinishRebuild(kv.GroupLog)
}
