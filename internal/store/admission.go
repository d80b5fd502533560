package store

import (
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
)

// admission accumulates the commits that one atomic write adds to the commit set, and everything that
// follows from their headers.
type admission struct {
	graph         recordSource
	commits       []*commit.Commit
	records       map[causal.Epoch]causal.EpochRecord // only the changed ones
	referenced    causal.Coverage                     // commits that an admitted commit depends on
	clock         causal.Clock
	schemaRecords []schema.Record
	settings      map[string]settingVersion
	logEntries    []logEntry
	lastLocal     causal.Dot // zero unless the commits were written here
	isCollection  bool       // the write frees disk space, so it may use the reserve
}

// recordSource has the epoch records of the commit set that an admission extends.
type recordSource interface {
	GetRecord(epoch causal.Epoch) (causal.EpochRecord, bool)
}

func newAdmission(graph recordSource) *admission {
	return &admission{graph: graph, records: map[causal.Epoch]causal.EpochRecord{}, referenced: causal.Coverage{}}
}

func (a *admission) getRecord(epoch causal.Epoch) causal.EpochRecord {
	record, found := a.records[epoch]
	if !found {
		record, _ = a.graph.GetRecord(epoch)
	}
	return record
}

// admit adds a sealed commit, or returns false if the set already holds it.
func (a *admission) admit(added *commit.Commit) (bool, error) {
	dot := added.Dot
	record := a.getRecord(dot.Epoch)
	if dot.Sequence == record.Last && added.Hash != record.Hash || dot.Sequence == record.Last+1 && added.PreviousHash != record.Hash {
		return false, fmt.Errorf("%w: this node holds a different history under commit ID %s", ErrHashMismatch, record.GetTip())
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
		if err := a.addDependency(dot, parent); err != nil {
			return false, err
		}
	}
	if len(added.Schema) > 0 {
		changes, err := schema.DecodeChanges(added.Schema)
		if err != nil {
			return false, fmt.Errorf("%w: commit %s: %w", ErrInvalidCommit, dot, err)
		}
		a.schemaRecords = append(a.schemaRecords, schema.Record{Clock: added.Clock, Dot: dot, Changes: changes})
	}
	for _, setting := range added.Settings {
		a.addSetting(setting.Key, settingVersion{added.Clock, dot, setting.Value})
	}
	if dot.Sequence == 1 {
		record = causal.EpochRecord{Epoch: dot.Epoch, Node: added.Node, Continues: added.Continues}
	}
	record.Last, record.Hash = dot.Sequence, added.Hash
	a.records[dot.Epoch] = record
	a.clock = max(a.clock, added.Clock)
	a.commits = append(a.commits, added)
	return true, nil
}

func (a *admission) addDependency(dependent, dependency causal.Dot) error {
	if dependency.Sequence > a.getRecord(dependency.Epoch).Last {
		return &MissingDependencyError{dependent, dependency}
	}
	a.referenced.Add(dependency)
	return nil
}

func (a *admission) addSetting(key string, version settingVersion) {
	if a.settings == nil {
		a.settings = map[string]settingVersion{}
	}
	if !version.isOlderThan(a.settings[key]) {
		a.settings[key] = version
	}
}

// getHeads returns the heads after the admission. Only the last commit of an epoch can be one.
func (a *admission) getHeads(previous []causal.Dot) []causal.Dot {
	heads := slices.Clone(previous)
	for epoch, record := range a.records {
		if stored, _ := a.graph.GetRecord(epoch); stored.Last < record.Last {
			heads = append(heads, record.GetTip())
		}
	}
	heads = slices.DeleteFunc(heads, a.referenced.Covers)
	slices.SortFunc(heads, causal.Dot.Compare)
	return heads
}

// write adds to batch the metadata that takes the store from the current view to the state after, and
// returns the new summary. The caller holds the write lock.
func (a *admission) write(batch *pebble.Batch, current *View, after state) (summary, error) {
	next := current.summary
	next.clock, next.heads = max(next.clock, a.clock), a.getHeads(next.heads)
	if !a.lastLocal.IsZero() {
		next.lastLocal = a.lastLocal
	}
	for _, epoch := range slices.Sorted(maps.Keys(a.records)) {
		record := a.records[epoch]
		stored, isKnown := a.graph.GetRecord(epoch)
		next.commitCount += record.Last - stored.Last
		subtle.XORBytes(next.commitSet[:], next.commitSet[:], stored.Hash[:])
		subtle.XORBytes(next.commitSet[:], next.commitSet[:], record.Hash[:])
		if err := writeEpochRecord(batch, record); err != nil {
			return next, err
		}
		if !isKnown && epoch == a.lastLocal.Epoch {
			if err := writeConfirmation(batch, epoch, 0); err != nil {
				return next, err
			}
		}
	}
	if limit := causal.GetClockLimit(next.commitCount); a.clock > limit {
		return next, fmt.Errorf("%w: its clock %d is above the limit of %d", ErrInvalidCommit, a.clock, limit)
	}
	for _, added := range a.logEntries {
		if err := added.write(batch, next.nextPosition); err != nil {
			return next, err
		}
		next.nextPosition++
	}
	for _, record := range a.schemaRecords {
		if err := writeSchemaRecord(batch, record); err != nil {
			return next, err
		}
	}
	for key, version := range a.settings {
		next.settingsGeneration++
		if err := writeSetting(batch, current.state, key, version); err != nil {
			return next, err
		}
	}
	if err := writeDerivedMetadata(batch, current.state, after); err != nil {
		return next, err
	}
	return next, batch.Set(summaryKey, next.encode(), nil)
}

// writeDerivedMetadata writes the counts that changed, and deletes the entries of removed indexes.
func writeDerivedMetadata(batch *pebble.Batch, before, after state) error {
	for tableID, counts := range after.counts {
		if counts != before.counts[tableID] {
			if err := writeTableCounts(batch, tableID, counts); err != nil {
				return err
			}
		}
	}
	if before.catalog == after.catalog {
		return nil
	}
	remaining := getIndexSpaces(after.catalog)
	for index := range getIndexSpaces(before.catalog) {
		if !remaining[index] {
			if err := index.deleteAll(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// admitBatch admits the commits of batch and returns those that are new.
func (s *Store) admitBatch(admitted *admission, batch commit.Batch) (commit.Batch, error) {
	first := len(admitted.commits)
	localEpoch := s.getLocalEpoch()
	for index := range batch.Commits {
		offered := &batch.Commits[index]
		isNew, err := admitted.admit(offered)
		if err != nil {
			return commit.Batch{}, err
		}
		if isNew && offered.Dot.Epoch == localEpoch {
			return commit.Batch{}, fmt.Errorf("%w: commit %s is in this process's epoch, but was not written by it", ErrHashMismatch, offered.Dot)
		}
	}
	if added := admitted.commits[first:]; len(added) < len(batch.Commits) {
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
