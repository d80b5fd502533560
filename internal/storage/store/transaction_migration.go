package store

import (
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file lets package schemachange qualify the steps of a migration.

// CopyKeyPrefix starts the replicated settings that record the snapshot of a copy.
const CopyKeyPrefix = "copy/"

// migrationState is the part of a Savepoint that this file sets. Its slices are never modified, and have no spare capacity.
type migrationState struct {
	settings, annotations []commit.Setting
	contestedRows         []contestedRows
	// distrusted has the calls of DistrustReferences, and distrustedParents those of DistrustParents.
	distrusted, distrustedParents distrustedWriters
}

type contestedRows struct {
	table commit.TableID
	rows  ContestedRows
}

// ContestedRows has, by row, the missed versions for merge.Draft.ContestDrop.
type ContestedRows map[merge.RowID][]merge.Version

// Add adds a row, and those of missed that it lacks.
func (r ContestedRows) Add(id merge.RowID, missed ...merge.Version) {
	versions := r[id]
	for _, version := range missed {
		if !slices.ContainsFunc(versions, func(other merge.Version) bool { return other.GetReference() == version.GetReference() }) {
			versions = append(versions, version)
		}
	}
	r[id] = versions
}

type distrustedWriters []writerTest

type writerTest struct {
	foreignKey   schema.ID
	isDistrusted func(writer causal.Dot) bool
}

// SetSetting adds a replicated setting to the transaction's commit, in place of an earlier one with its key.
func (t *Transaction) SetSetting(setting commit.Setting) {
	t.UnsetSetting(setting.Key)
	t.pending.settings = slices.Clip(append(t.pending.settings, setting))
}

// UnsetSetting undoes SetSetting.
func (t *Transaction) UnsetSetting(key string) {
	t.pending.settings = slices.Clip(slices.DeleteFunc(slices.Clone(t.pending.settings), func(setting commit.Setting) bool { return setting.Key == key }))
}

// AnnotateCommit is SetSetting for a setting that is no reason to make a commit.
func (t *Transaction) AnnotateCommit(setting commit.Setting) {
	others := slices.DeleteFunc(slices.Clone(t.pending.annotations), func(other commit.Setting) bool { return other.Key == setting.Key })
	t.pending.annotations = slices.Clip(append(others, setting))
}

// HasSetting reports whether the snapshot or SetSetting has written key.
func (t *Transaction) HasSetting(key string) (bool, error) {
	stored, err := t.view.state.Get(kv.SettingSpace, []byte(key))
	return stored != nil || slices.ContainsFunc(t.pending.settings, func(setting commit.Setting) bool { return setting.Key == key }), err
}

// ChangeSchemaExcept is ChangeSchema. A drop covers none of the commits that listMissed returns for a table, nor later ones of their epochs.
func (t *Transaction) ChangeSchemaExcept(change schema.Change, listMissed func(*schema.Table) ([]causal.Dot, error)) error {
	firstMissed := map[causal.Epoch]causal.Dot{}
	err := t.changeSchema(change, func(table *schema.Table) (causal.Coverage, error) {
		seen, err := t.collectDots(table)
		if err != nil {
			return nil, err
		}
		missed, err := listMissed(table)
		for _, dot := range missed {
			if first, exists := firstMissed[dot.Epoch]; !exists || dot.Sequence < first.Sequence {
				firstMissed[dot.Epoch] = dot
			}
			if seen[dot.Epoch] = min(seen[dot.Epoch], dot.Sequence-1); seen[dot.Epoch] == 0 {
				delete(seen, dot.Epoch)
			}
		}
		return seen, err
	})
	if err == nil && len(firstMissed) > 0 {
		t.pending.changes[len(t.pending.changes)-1].Missed = slices.SortedFunc(maps.Values(firstMissed), causal.Dot.Compare)
	}
	return err
}

// ContestDrop makes a schema conflict hold what the transaction drops of rows, which are of table; see merge.Draft.ContestDrop.
func (t *Transaction) ContestDrop(table commit.TableID, rows ContestedRows) {
	t.pending.contestedRows = slices.Clip(append(t.pending.contestedRows, contestedRows{table, rows}))
}

// KeepConflict keeps a conflict, which the transaction's schema change opens again, from refusing its commit.
func (t *Transaction) KeepConflict(table *schema.Table, conflict merge.Conflict, constraintValue, rowKey []byte) {
	t.pending.keptConflicts.Add(table, conflict, constraintValue, rowKey)
}

// DistrustReferences keeps foreignKey, which the transaction adds, from adopting a child whose reference a commit wrote that isDistrusted selects.
func (t *Transaction) DistrustReferences(foreignKey schema.ID, isDistrusted func(writer causal.Dot) bool) {
	t.pending.distrusted = slices.Clip(append(t.pending.distrusted, writerTest{foreignKey, isDistrusted}))
}

// DistrustParents keeps foreignKey, which the transaction moves, from adopting the child of a former parent that took a used key in a commit that isDistrusted selects.
func (t *Transaction) DistrustParents(foreignKey schema.ID, isDistrusted func(writer causal.Dot) bool) {
	t.pending.distrustedParents = slices.Clip(append(t.pending.distrustedParents, writerTest{foreignKey, isDistrusted}))
}

func (w distrustedWriters) contains(key *schema.ForeignKey, writer causal.Dot) bool {
	return slices.ContainsFunc(w, func(test writerTest) bool { return test.foreignKey == key.ID && test.isDistrusted(writer) })
}
