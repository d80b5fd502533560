package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// The writes of node-local tables are operations that the pipeline folds together with those of their transaction's commit, and that
// nothing else sees. Their conflicts are stored for the validation of commits and for the planner, but have no ID and are never listed.

func (v *View) isLocalTable(id commit.TableID) bool {
	table := v.GetCatalog().Tables[id]
	return table != nil && table.IsLocal
}

// loadLocalWriteCount returns zero before the first numbered write. A repair finds a destroyed write by its missing number.
func loadLocalWriteCount(reader pebble.Reader) (uint64, error) {
	encoded, err := kv.GetValue(reader, kv.LocalWriteCountKey)
	if encoded == nil {
		return 0, err
	}
	decoder := wire.NewReader(encoded)
	count := decoder.ReadUint64()
	return count, kv.MarkCorrupt(decoder.Finish())
}

// CheckLocalTables fails if a rollback of the write-ahead log has discarded a write to a node-local table, which no peer returns.
func (v *View) CheckLocalTables() error {
	for _, finding := range v.Store.GetDamage().ListFindings() {
		if finding.Effect == damage.EffectRolledBack && finding.LocalWriteCount > v.summary.localWriteCount {
			return fmt.Errorf("node-local tables lack acknowledged changes, so they answer no reads and take no writes: %w", finding)
		}
	}
	return nil
}

// addLocalRow is addRow for a node-local table.
func (b *operationBuilder) addLocalRow(record *merge.Record, key, written []byte) error {
	if b.isInsertOnly && len(record.Versions) > 0 {
		return errRowIsShown
	} else if written == nil && len(record.Versions) == 0 {
		return nil
	}
	values, err := b.local.base.decodeWrittenRow(nil, b.table, key, written)
	if values != nil {
		merge.Intent{}.BuildInsert(&b.operation, b.table, values)
		err = b.keepHiddenValues(record, key)
	} else {
		b.operation = commit.Operation{Writes: append(b.operation.Writes[:0], commit.Write{Column: commit.PresenceColumn, Value: value.Null})}
	}
	b.operation.Table, b.operation.Key = b.table.ID, key
	b.local.commit.Body = commit.AppendOperation(b.local.commit.Body, &b.operation)
	b.local.commit.OperationCount++
	b.transaction.writesLocalTables = true
	return err
}

// keepHiddenValues adds to b.operation what SQL does not show of the row that the transaction has left at key. record is the snapshot's at key.
func (b *operationBuilder) keepHiddenValues(record *merge.Record, key []byte) (err error) {
	snapshotKey := b.transaction.findSnapshotKey(b.table.ID, key)
	if snapshotKey == nil {
		return nil
	} else if !bytes.Equal(snapshotKey, key) {
		if record, err = b.rows.GetRow(snapshotKey); err != nil {
			return err
		}
	}
	record.KeepHiddenValues(&b.operation, b.table)
	return nil
}

// RestoreLocalRow replaces the row at key of a node-local table by record, with its hidden values, or deletes it if record is nil.
// It leaves a row that was written or deleted after clock. The transaction's reads do not see the change.
func (t *Transaction) RestoreLocalRow(table commit.TableID, key []byte, record *merge.Record, clock causal.Clock) error {
	rows := t.view.NewRowReader(table)
	defer rows.Close()
	if current, err := rows.GetRow(key); err != nil || len(current.Versions) > 0 && current.Versions[0].Clock > clock {
		return err
	}
	if marker, err := t.view.state.Get(kv.GetLocalDeletionSpace(table), key); err != nil || derive.DecodeDeletionClock(marker) > clock {
		return err
	}
	operation := commit.Operation{Table: table, Key: key, Writes: []commit.Write{{Column: commit.PresenceColumn, Value: value.Null}}}
	if record != nil {
		operation.Writes = nil
		for _, version := range record.Versions {
			operation.Writes = append(operation.Writes, commit.Write{Column: version.Column, Priority: commit.Direct, Value: version.ConvertLocalValue(t.GetCatalog().Tables[table])})
		}
	}
	t.writesLocalTables = true
	return t.AddOperations(commit.AppendOperation(nil, &operation), 1)
}

// separateLocalTables moves the operations on node-local tables from c to c.unreplicated.
func (t *Transaction) separateLocalTables(c *localCommit) error {
	if !t.writesLocalTables {
		return nil
	} else if finding, isRolledBack := t.store.GetDamage().Find(damage.EffectRolledBack); isRolledBack && t.store.options.RefusesLocalWritesAfterRollback {
		// No peer returns the discarded rows, and a repair keeps only the newer row of a key.
		return fmt.Errorf("node-local tables can lack rows, and take no writes: %w", finding)
	}
	mixed := &localCommit{commit: c.commit, spilled: c.spilled}
	c.commit.Body, c.commit.OperationCount, c.commit.Omitted, c.spilled = nil, 0, nil, nil
	c.unreplicated = &localCommit{base: c.base, file: c.file}
	c.unreplicated.commit.Dot = causal.Dot{Epoch: derive.LocalTableEpoch, Sequence: 1}
	t.store.setTime(c.unreplicated)
	return mixed.scanBody(func(part *commit.Commit) error {
		for body := part.Body; len(body) > 0; {
			table, _, length := commit.MeasureOperation(body)
			target := &c.commit
			if t.GetCatalog().Tables[table].IsLocal {
				target = &c.unreplicated.commit
			}
			target.Body, target.OperationCount, body = append(target.Body, body[:length]...), target.OperationCount+1, body[length:]
		}
		for _, target := range c.listParts() {
			if mixed.spilled == nil || len(target.commit.Body) == 0 {
				continue
			} else if err := target.spillBody(); err != nil {
				return err
			}
			target.commit.Body, target.commit.Omitted = nil, &target.spilled.OmittedBody
		}
		return nil
	})
}

// listParts returns c and, if it has one, c.unreplicated.
func (c *localCommit) listParts() []*localCommit {
	if c.unreplicated == nil {
		return []*localCommit{c}
	}
	return []*localCommit{c, c.unreplicated}
}

// isReplicated is false if c changes only node-local tables, or nothing. It then makes no commit.
func (c *localCommit) isReplicated() bool {
	return c.commit.OperationCount > 0 || len(c.changes) > 0 || len(c.commit.Settings) > 0
}

// isReplicatedCommit is false for the elements that appendUnreplicated adds.
func isReplicatedCommit(folded *commit.Commit) bool {
	return folded.Dot.Epoch != derive.LocalTableEpoch
}

// appendUnreplicated returns commits, followed by the writes of group to node-local tables.
func appendUnreplicated(commits []*commit.Commit, group ...*localCommit) []*commit.Commit {
	commits = slices.Clip(commits)
	for _, local := range group {
		if local.unreplicated != nil {
			commits = append(commits, &local.unreplicated.commit)
		}
	}
	return commits
}
