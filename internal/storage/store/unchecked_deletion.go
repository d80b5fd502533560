package store

import (
	"cmp"
	"encoding/json"
	"fmt"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// A deletion without foreign key checks leaves the children that it has seen to the parent's reload. Each node's last one in a table
// stores what it had seen in a setting, which outlasts its commit in the log.

type uncheckedDeletion struct{ Snapshot []causal.Dot }

func formatUncheckedPrefix(table commit.TableID) string {
	return fmt.Sprintf("%s%x/unchecked/", CopyKeyPrefix, table)
}

// RecordUncheckedDeletion records that the transaction deletes rows of table without foreign key checks.
func (t *Transaction) RecordUncheckedDeletion(table commit.TableID) error {
	if t.view.state.IsScoped {
		return nil
	}
	encoded, err := json.Marshal(uncheckedDeletion{t.view.GetVector()})
	t.AnnotateCommit(commit.Setting{Key: formatUncheckedPrefix(table) + t.store.options.Node, Value: encoded})
	return err
}

// hasUncheckedDeletionSeen reports whether a record of RecordUncheckedDeletion shows that deletion, from table, had seen earlier.
func (v *View) hasUncheckedDeletionSeen(table commit.TableID, deletion, earlier causal.Dot) (hasSeen bool, err error) {
	scanErr := v.ScanSettings(formatUncheckedPrefix(table), func(key string, version SettingVersion) {
		var record uncheckedDeletion
		if version.Dot != deletion {
			return
		} else if err = json.Unmarshal(version.Value, &record); err != nil {
			err = fmt.Errorf("setting %s is malformed: %w", key, err)
		}
		hasSeen = v.Store.GetGraph().Expand(record.Snapshot).Covers(earlier)
	})
	return hasSeen, cmp.Or(scanErr, err)
}
