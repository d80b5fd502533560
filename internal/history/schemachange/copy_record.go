package schemachange

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// Copy describes a statement that fills a table or a column from stored values.
type Copy struct {
	Source, Target commit.TableID
	// SourceColumns lists, in ascending order, the columns whose values the statement uses.
	SourceColumns []commit.ColumnID
	// TargetColumn is zero if the statement inserts rows.
	TargetColumn commit.ColumnID `json:",omitzero"`
	// EqualColumns maps a column of Source to one of Target that gets its value unchanged.
	EqualColumns map[commit.ColumnID]commit.ColumnID `json:",omitempty"`
	// HasAllColumns is true if the statement uses each column of Source.
	HasAllColumns bool `json:",omitzero"`
	// IsComplete is true if the statement reads each row of Source, and Target keeps no result of an earlier copy.
	IsComplete bool `json:",omitzero"`
	// IsUnfiltered is true if the statement inserts rows, and reads each row of Source.
	IsUnfiltered bool `json:",omitzero"`
	// IsByClient is true if a connection has read Source by queries, and has then filled Target with values from its client or from variables.
	IsByClient bool `json:",omitzero"`
	// HasOtherReader is true if those queries were another connection's.
	HasOtherReader bool `json:",omitzero"`
	// FollowsTableScan is true if a connection has read each row of Source and has then written to Target, which can be older. It is not stored.
	FollowsTableScan bool `json:"-"`
	// PrecedesOwnDeletion is true if that connection has deleted rows of Source afterwards. It is not stored.
	PrecedesOwnDeletion bool `json:"-"`
	// IsOwnCommit, unless it is nil, reports whether that connection has written Source in a later commit. It is not stored.
	IsOwnCommit func(causal.Dot) bool `json:"-"`
	// PrecedesOwnWrite is true if the transaction has changed Source afterwards.
	PrecedesOwnWrite bool `json:",omitzero"`
	// Snapshot is the version vector that was read.
	Snapshot []causal.Dot
	// Heads can stand for it in the setting of a later run, which has no other field but IsUnfiltered.
	Heads []causal.Dot `json:",omitempty"`
	// Runs lists, in the record of a clearing, the last commit of each recorded statement that has read Source.
	Runs []causal.Dot `json:",omitempty"`
}

func (c *Copy) isOwnCommit(dot causal.Dot) bool { return c.IsOwnCommit != nil && c.IsOwnCommit(dot) }

func (c *Copy) hasSameTarget(other Copy) bool {
	return c.Target == other.Target && c.TargetColumn == other.TargetColumn
}

// copyRecord is the value of a replicated setting. Each node has one for the statements with equal tables and columns: that of the last
// complete copy, or else of the first, since a migration can copy in batches.
type copyRecord struct {
	Copy

	key string
	// writer and clock are those of the record's commit. lastRun is the last commit that has run such a statement.
	writer  causal.Dot
	clock   causal.Clock
	lastRun merge.Stamp
}

// The key of a record has these suffixes in the record with PrecedesOwnWrite, and in the setting that each later statement writes.
const ownWriteSuffix, lastRunSuffix = "/edited", "/last"

func formatCopyPrefix(source commit.TableID) string {
	return fmt.Sprintf("%s%x/", store.CopyKeyPrefix, source)
}

func formatTargetPrefix(statement Copy) string {
	return fmt.Sprintf("%s%x/%x/", formatCopyPrefix(statement.Source), statement.Target, statement.TargetColumn)
}

func formatCopyKey(view *store.View, statement Copy) string {
	columns := fmt.Append(nil, statement.SourceColumns)
	if statement.IsByClient {
		columns = append(columns, "client"...)
	}
	if statement.HasOtherReader {
		columns = append(columns, "other"...)
	}
	return fmt.Sprintf("%s%x/%s", formatTargetPrefix(statement), xxhash.Sum64(columns), view.Store.GetOptions().Node)
}

// RecordCopy adds the record of a statement of transaction to its commit. Without a Snapshot, the statement reads that of transaction. A
// scoped node cannot migrate.
func RecordCopy(transaction *store.Transaction, statement Copy) error {
	view := transaction.GetView()
	if view.GetState().IsScoped {
		return nil
	}
	key := formatCopyKey(view, statement)
	if statement.PrecedesOwnWrite {
		key += ownWriteSuffix
	} else if statement.IsComplete {
		transaction.UnsetSetting(key + ownWriteSuffix)
	}
	isRecorded, err := transaction.HasSetting(key)
	if err != nil {
		return err
	} else if isRecorded && !statement.IsComplete {
		if !statement.PrecedesOwnWrite && !statement.IsByClient && statement.Target != 0 && !transaction.GetCatalog().Tables[statement.Source].IsLocal {
			run := struct {
				Snapshot, Heads []causal.Dot `json:",omitempty"`
				IsUnfiltered    bool         `json:",omitzero"`
			}{Snapshot: statement.Snapshot, IsUnfiltered: statement.IsUnfiltered}
			if run.Snapshot == nil {
				run.Heads = view.GetHeads()
			}
			encoded, err := json.Marshal(run)
			transaction.AnnotateCommit(commit.Setting{Key: key + lastRunSuffix, Value: encoded})
			return err
		}
		return nil
	} else if statement.Snapshot == nil {
		statement.Snapshot = view.GetVector()
	}
	encoded, err := json.Marshal(statement)
	transaction.SetSetting(commit.Setting{Key: key, Value: encoded})
	return err
}

// RecordClearing records a statement that sets column to NULL in all rows of table or, if column is zero, deletes all rows. The record has no Target.
func RecordClearing(transaction *store.Transaction, table commit.TableID, column commit.ColumnID) error {
	view, clearing := transaction.GetView(), Copy{Source: table}
	if view.GetState().IsScoped {
		return nil
	} else if column != 0 {
		clearing.SourceColumns = []commit.ColumnID{column}
	}
	records, err := loadCopyRecords(view, table)
	for _, record := range records {
		if record.Target != 0 && !slices.Contains(clearing.Runs, record.lastRun.Dot) {
			clearing.Runs = append(clearing.Runs, record.lastRun.Dot)
		}
	}
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(clearing)
	transaction.AnnotateCommit(commit.Setting{Key: formatCopyKey(view, clearing), Value: encoded})
	return err
}

// ListCopySettings returns the last value of each record in commits, for their merge. They are of a branch with the given base, which
// a snapshot must name, because no other store knows the branch's commits.
func ListCopySettings(commits []commit.Commit, base []causal.Dot) (settings []commit.Setting, _ error) {
	for index := range commits {
		for _, setting := range commits[index].Settings {
			if !strings.HasPrefix(setting.Key, store.CopyKeyPrefix) {
				continue
			}
			record, err := decodeCopyRecord(setting.Key, setting.Value)
			if commits[index].Kind != commit.KindMerge && err == nil && record.Target != 0 {
				record.Snapshot = append(record.Snapshot, base...)
				setting.Value, err = json.Marshal(record)
			}
			if err != nil {
				return nil, err
			}
			settings = append(slices.DeleteFunc(settings, func(earlier commit.Setting) bool { return earlier.Key == setting.Key }), setting)
		}
	}
	return settings, nil
}

func decodeCopyRecord(key string, encoded []byte) (record copyRecord, _ error) {
	if err := json.Unmarshal(encoded, &record); err != nil {
		return record, fmt.Errorf("setting %s is malformed: %w", key, err)
	}
	return record, nil
}

// loadCopyRecords returns the records of the copies of source, except those of a reverted commit.
func loadCopyRecords(view *store.View, source commit.TableID) (records []copyRecord, err error) {
	scanErr := view.ScanSettings(formatCopyPrefix(source), func(key string, version store.SettingVersion) {
		record, decodeErr := decodeCopyRecord(key, version.Value)
		record.key, record.writer, record.clock, record.lastRun = key, version.Dot, version.Clock, merge.Stamp{Dot: version.Dot, Clock: version.Clock}
		revertKey := store.RevertKeyPrefix + version.Dot.String()
		reverts, revertErr := view.ListSettings(revertKey)
		if err = cmp.Or(err, decodeErr, revertErr); reverts[revertKey] == nil {
			records = append(records, record)
		}
	})
	for index := range records {
		record := &records[index]
		lastKey := strings.TrimSuffix(record.key, ownWriteSuffix) + lastRunSuffix
		if last := slices.IndexFunc(records, func(other copyRecord) bool { return other.key == lastKey }); last >= 0 && records[last].clock > record.clock {
			record.lastRun = records[last].lastRun
		}
	}
	return slices.DeleteFunc(records, func(record copyRecord) bool { return record.Source == 0 }), cmp.Or(scanErr, err)
}

// repeats reports whether r has copied again all that earlier did. A copy to another table can be the backup of a migration, so it
// repeats only one to a table without a primary key.
func (r *copyRecord) repeats(view *store.View, earlier *copyRecord) bool {
	target := view.GetCatalog().Tables[earlier.Target]
	isBackup := earlier.TargetColumn == 0 && target.Columns[target.Primary.Positions[0]].Hidden
	return r.IsComplete && r.TargetColumn == earlier.TargetColumn && (isBackup || r.Target == earlier.Target) &&
		(r.HasAllColumns || !slices.ContainsFunc(earlier.SourceColumns, func(id commit.ColumnID) bool { return !slices.Contains(r.SourceColumns, id) })) &&
		view.Store.GetGraph().Expand(r.Snapshot).Covers(earlier.writer)
}
