package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// admission accumulates the commits that one atomic write adds to the commit set, and everything that
// follows from their headers.
type admission struct {
	graph         recordSource
	Commits       []*commit.Commit
	Records       map[causal.Epoch]causal.EpochRecord // only the changed ones
	Referenced    causal.Coverage                     // commits that an admitted commit depends on
	Clock         causal.Clock
	SchemaRecords []schema.Record
	Settings      map[string]SettingVersion
	LogEntries    []commitlog.Entry
	// AddedGap, if not nil, has admitted commits that the log receives later. The write reserves its positions.
	AddedGap *commitlog.Gap
	// RemainingGap, if not nil, is what remains of the first gap, into which LogEntries go.
	RemainingGap *commitlog.Gap
	// SkippedPositionCount leaves positions of the log free. FirstEntryPosition, if not nil, is one of those, from which LogEntries go.
	SkippedPositionCount uint64
	FirstEntryPosition   *uint64
	extension            *causal.Extension // nil until the records are located
	base                 *baseChange       // nil except in a scope's download
	checkReads           func() error
	lastLocal            causal.Dot      // zero unless the commits were written here
	abandoned            causal.Coverage // the pending commits that the write gives up
	arrivalKind          arrivallog.Kind
	writesLocalTables    bool
	isCollection         bool // the write frees disk space, so it may use the reserve
}

// recordSource has the epoch records of the commit set that an admission extends.
type recordSource interface {
	FindRecord(epoch causal.Epoch) *causal.LocatedRecord
	WatchReads() (checkReads func() error)
}

func newAdmission(graph recordSource) *admission {
	return &admission{graph: graph, checkReads: graph.WatchReads(), Records: map[causal.Epoch]causal.EpochRecord{}, Referenced: causal.Coverage{}}
}

func (a *admission) GetRecord(epoch causal.Epoch) causal.EpochRecord {
	if record, found := a.Records[epoch]; found {
		return record
	} else if stored := a.graph.FindRecord(epoch); stored != nil {
		return stored.EpochRecord
	}
	return causal.EpochRecord{}
}

// admit adds a sealed commit, or returns false if the set already holds it.
func (a *admission) admit(added *commit.Commit) (bool, error) {
	dot := added.Dot
	record := a.GetRecord(dot.Epoch)
	if dot.Sequence == record.Last && !record.Hash.Matches(added.Hash) || dot.Sequence == record.Last+1 && !record.Hash.Matches(added.PreviousHash) {
		return false, fmt.Errorf("%w: this node holds a different history under commit ID %s", commit.ErrHashMismatch, record.GetTip())
	}
	if dot.Sequence <= record.Last {
		return false, nil
	}
	predecessor := added.GetPredecessor()
	if err := a.addDependency(dot, predecessor); err != nil {
		return false, err
	}
	for _, parent := range added.Parents {
		if parent == predecessor {
			continue
		}
		if a.trustsParents() {
			a.Referenced.Add(parent)
		} else if err := a.addDependency(dot, parent); err != nil {
			return false, err
		}
	}
	if len(added.Schema) > 0 {
		changes, err := schema.DecodeChanges(added.Schema)
		if err != nil {
			return false, fmt.Errorf("%w: commit %s: %w", derive.ErrInvalidCommit, dot, err)
		}
		a.SchemaRecords = append(a.SchemaRecords, schema.Record{Clock: added.Clock, Dot: dot, Changes: changes})
	}
	for _, setting := range added.Settings {
		a.AddSetting(setting.Key, SettingVersion{added.Clock, dot, setting.Value})
	}
	if dot.Sequence == 1 {
		record = causal.EpochRecord{Epoch: dot.Epoch, Node: added.Node, Continues: added.Continues}
	}
	record.Last, record.Hash = dot.Sequence, added.Hash
	a.Records[dot.Epoch] = record
	a.Clock = max(a.Clock, added.Clock)
	a.Commits = append(a.Commits, added)
	return true, nil
}

// trustsParents reports whether the store is scoped. It then cannot test a commit against its base, so the sender of a tail must.
func (a *admission) trustsParents() bool {
	graph, _ := a.graph.(writtenGraph)
	return graph.store != nil && graph.store.options.IsScoped
}

func (a *admission) addDependency(dependent, dependency causal.Dot) error {
	if dependency.Sequence > a.GetRecord(dependency.Epoch).Last {
		return &MissingDependencyError{dependent, dependency}
	}
	a.Referenced.Add(dependency)
	return nil
}

func (a *admission) AddSetting(key string, version SettingVersion) {
	if a.Settings == nil {
		a.Settings = map[string]SettingVersion{}
	}
	if (commit.Setting{Key: key, Value: version.Value}).IsEffective() && !version.isOlderThan(a.Settings[key]) {
		a.Settings[key] = version
	}
}

// getHeads returns the heads after the admission. Only the last commit of an epoch can be one.
func (a *admission) getHeads(previous []causal.Dot) []causal.Dot {
	heads := slices.Clone(previous)
	for epoch, record := range a.Records {
		if a.Referenced.Covers(record.GetTip()) {
			continue
		} else if stored := a.graph.FindRecord(epoch); stored == nil || stored.Last < record.Last {
			heads = append(heads, record.GetTip())
		}
	}
	heads = slices.DeleteFunc(heads, a.Referenced.Covers)
	slices.SortFunc(heads, causal.Dot.Compare)
	return heads
}

// write adds to batch the metadata that takes the store from the current view to the state after, and
// returns the new summary. The caller holds the write lock.
func (a *admission) write(batch *pebble.Batch, current *View, after derive.State) (summary, error) {
	next := current.summary
	next.clock, next.heads = max(next.clock, a.Clock), a.getHeads(next.heads)
	if a.base != nil {
		if err := a.base.write(batch, &current.summary, &next); err != nil {
			return next, err
		}
	}
	if !a.lastLocal.IsZero() {
		next.lastLocal = a.lastLocal
		for _, admitted := range a.Commits {
			next.localChangeTotal += CountChanges(admitted.OperationCount, admitted.Schema)
		}
	}
	if epoch := a.lastLocal.Epoch; epoch != 0 && a.graph.FindRecord(epoch) == nil {
		if err := writeConfirmation(batch, epoch, 0); err != nil {
			return next, err
		}
	}
	if err := a.writeEpochs(batch, &next); err != nil {
		return next, err
	}
	if limit := causal.GetClockLimit(next.commitCount); a.Clock > limit {
		return next, fmt.Errorf("%w: its clock %d is above the limit of %d", derive.ErrInvalidCommit, a.Clock, limit)
	}
	if err := a.writeLog(batch, &next); err != nil {
		return next, err
	}
	for _, record := range a.SchemaRecords {
		if err := writeSchemaRecord(batch, record); err != nil {
			return next, err
		}
	}
	next.revertCount += a.countReverts()
	for key, version := range a.Settings {
		next.countSettingWrite(key)
		if err := writeSetting(batch, current.state, key, version); err != nil {
			return next, err
		}
	}
	if err := writeDerivedMetadata(batch, current.state, after); err != nil {
		return next, err
	}
	if a.writesLocalTables {
		next.localWriteCount++
		if err := batch.Set(kv.LocalWriteCountKey, kv.EncodeNumbers(next.localWriteCount), nil); err != nil {
			return next, err
		}
	}
	if err := a.writeArrival(batch, current, &next, after); err != nil {
		return next, err
	}
	return next, batch.Set(kv.SummaryKey, next.encode(), nil)
}

// writeDerivedMetadata writes the counts that changed, and deletes the entries of removed indexes.
func writeDerivedMetadata(batch *pebble.Batch, before, after derive.State) error {
	for tableID, counts := range after.Counts {
		if counts != before.Counts[tableID] {
			if err := writeTableCounts(batch, tableID, counts); err != nil {
				return err
			}
		}
	}
	if before.Catalog == after.Catalog {
		return nil
	}
	remaining := derive.GetIndexSpaces(after.Catalog)
	for index := range derive.GetIndexSpaces(before.Catalog) {
		if !remaining[index] {
			if err := index.DeleteAll(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// admitBatch admits the commits of batch and returns those that are new.
func (s *Store) admitBatch(admitted *admission, batch commit.Batch) (commit.Batch, error) {
	first := len(admitted.Commits)
	localEpoch := s.GetLocalEpoch()
	for index := range batch.Commits {
		offered := &batch.Commits[index]
		isNew, err := admitted.admit(offered)
		if err != nil {
			return commit.Batch{}, cmp.Or(admitted.checkReads(), err)
		}
		if isNew && offered.Dot.Epoch == localEpoch {
			return commit.Batch{}, fmt.Errorf("%w: commit %s is in this process's epoch, but was not written by it", commit.ErrHashMismatch, offered.Dot)
		}
	}
	if added := admitted.Commits[first:]; len(added) < len(batch.Commits) {
		batch = commit.Batch{Commits: copyCommits(added)}
	}
	return batch, nil
}

func copyCommits(commits []*commit.Commit) []commit.Commit {
	copies := make([]commit.Commit, len(commits))
	for index, original := range commits {
		copies[index] = *original
	}
	return copies
}
