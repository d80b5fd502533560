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
}

// copyRecord is the value of a replicated setting. Each node has one for the statements with equal tables and columns: that of the last
// complete copy, or else of the first, since a migration can copy in batches.
type copyRecord struct {
	Copy
	// Snapshot is the version vector that the statement read.
	Snapshot []causal.Dot

	writer causal.Dot
}

func formatCopyPrefix(source commit.TableID) string {
	return fmt.Sprintf("%s%x/", store.CopyKeyPrefix, source)
}

// RecordCopy adds the record of a statement, which transaction is about to run, to its commit. A scoped node cannot migrate.
func RecordCopy(transaction *store.Transaction, statement Copy) error {
	view := transaction.GetView()
	if view.GetState().IsScoped {
		return nil
	}
	key := fmt.Sprintf("%s%x/%x/%x/%s", formatCopyPrefix(statement.Source), statement.Target, statement.TargetColumn,
		xxhash.Sum64(fmt.Append(nil, statement.SourceColumns)), view.Store.GetOptions().Node)
	if isRecorded, err := transaction.HasSetting(key); err != nil || isRecorded && !statement.IsComplete {
		return err
	}
	encoded, err := json.Marshal(copyRecord{Copy: statement, Snapshot: view.GetVector()})
	transaction.SetSetting(commit.Setting{Key: key, Value: encoded})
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
			if commits[index].Kind != commit.KindMerge && err == nil {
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
		record.writer = version.Dot
		revertKey := store.RevertKeyPrefix + version.Dot.String()
		reverts, revertErr := view.ListSettings(revertKey)
		if err = cmp.Or(err, decodeErr, revertErr); reverts[revertKey] == nil {
			records = append(records, record)
		}
	})
	return records, cmp.Or(scanErr, err)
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
