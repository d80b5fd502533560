package schemachange

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// A migration can delete the copied rows in several commits, while users of its node delete others. This file tells them apart.

// Deletion describes the last statement of a commit that has deleted rows of a copied table.
type Deletion struct {
	// Connection is a random ID. Digest is a hash of the statement without its literals.
	Connection, Digest uint64
	// IsKeyRange is true if the statement has searched a range of primary keys.
	IsKeyRange bool `json:",omitzero"`
	// IsByCopier is true if the connection has made a copy of the table.
	IsByCopier bool `json:",omitzero"`
}

func formatDeletionPrefix(table commit.TableID) string { return formatCopyPrefix(table) + "deletion/" }

// RecordDeletion adds the result of describe to the commit of transaction, if table has a recorded copy. copyTargets lists those into which the connection has copied.
func RecordDeletion(transaction *store.Transaction, table commit.TableID, copyTargets []commit.TableID, describe func() Deletion) error {
	view := transaction.GetView()
	if view.GetState().IsScoped {
		return nil
	}
	records, err := loadCopyRecords(view, table)
	records = slices.DeleteFunc(records, func(record copyRecord) bool {
		target := view.GetCatalog().Tables[record.Target]
		return target == nil || target.ID == table || target.Drop != nil
	})
	if err != nil || len(records) == 0 {
		return err
	}
	deletion := describe()
	deletion.IsByCopier = slices.ContainsFunc(records, func(record copyRecord) bool { return slices.Contains(copyTargets, record.Target) })
	encoded, err := json.Marshal(deletion)
	transaction.AnnotateCommit(commit.Setting{Key: formatDeletionPrefix(table) + view.Store.GetOptions().Node, Value: encoded})
	return err
}

// ownDeletion is a commit in which the node of a copy has deleted rows. Deletion is zero if the log has no record of it.
type ownDeletion struct {
	Deletion
	rowSet
	dot causal.Dot
}

// findDeletion returns the result of RecordDeletion for the dropped table in header, which can be nil.
func (d *drop) findDeletion(header *commit.Header) (deletion Deletion, _ error) {
	for index := 0; header != nil && index < len(header.Settings); index++ {
		if setting := header.Settings[index]; strings.HasPrefix(setting.Key, formatDeletionPrefix(d.table.ID)) {
			if err := json.Unmarshal(setting.Value, &deletion); err != nil {
				return deletion, fmt.Errorf("setting %s is malformed: %w", setting.Key, err)
			}
		}
	}
	return deletion, nil
}

// selectSteps returns the commits of deletions, which together have moved or cleared a table, that are the migration's. Its connections
// are those that have copied or, if these have deleted nothing, that of the last deletion.
func selectSteps(deletions []ownDeletion) map[causal.Dot]bool {
	var last ownDeletion
	for _, deletion := range deletions {
		if deletion.IsByCopier && !last.IsByCopier || deletion.IsByCopier == last.IsByCopier && deletion.clock > last.clock {
			last = deletion
		}
	}
	isByMigration := func(deletion ownDeletion) bool { return deletion.IsByCopier || deletion.Connection == last.Connection }
	batchDigests := map[uint64]bool{}
	for _, deletion := range deletions {
		if isByMigration(deletion) && deletion.rowCount > 1 {
			batchDigests[deletion.Digest] = true
		}
	}
	steps := map[causal.Dot]bool{last.dot: true}
	for _, deletion := range deletions {
		switch isBatch := deletion.rowCount > 1 || deletion.IsKeyRange; {
		case isByMigration(deletion) && (isBatch || len(batchDigests) == 0 || deletion.Digest != 0 && batchDigests[deletion.Digest]):
			steps[deletion.dot] = true
		case isBatch && deletion.Digest == last.Digest: // a loop that opens a connection for each batch
			steps[deletion.dot] = true
		}
	}
	return steps
}
