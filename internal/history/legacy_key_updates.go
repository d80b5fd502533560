package history

import (
	"context"
	"errors"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/migration"
	"meshdb/internal/storage/store"
)

// maxMarkedCommitCount bounds the commits that are read at once. A node without peers has only unconfirmed ones.
const maxMarkedCommitCount = 4096

// RecordFormat1KeyUpdates must precede the first sync after the upgrade of a store of format 1. That format wrote a key update as an unrelated
// deletion and insert, so a concurrent deletion would leave the row shown silently. A commit marks each deletion in an unconfirmed commit
// that also inserted into its table, which makes that a delete conflict.
func RecordFormat1KeyUpdates(ctx context.Context, target *store.Store) error {
	if pending, err := target.GetLocal(migration.Format1KeyUpdatesKey); pending == nil || err != nil {
		return err
	}
	for _, unconfirmed := range target.ListUnconfirmed() {
		for first := unconfirmed.First; first <= unconfirmed.Last; first += maxMarkedCommitCount {
			part := causal.Range{Epoch: unconfirmed.Epoch, First: first, Last: min(unconfirmed.Last, first+maxMarkedCommitCount-1)}
			if err := commitUncertainMoves(ctx, target, part); err != nil {
				return err
			}
		}
	}
	return target.SetLocal(migration.Format1KeyUpdatesKey, nil, true)
}

func commitUncertainMoves(ctx context.Context, target *store.Store, unconfirmed causal.Range) error {
	return changeset.RetryCommit(ctx, target, func(transaction *store.Transaction) error {
		view := transaction.GetView()
		commits, err := view.ReadCommits(ctx, []causal.Range{unconfirmed})
		chunks, operationCount := changeset.GroupByRow(commits), 0
		for start, end := 0, 0; start < len(chunks) && err == nil; start = end {
			var rows []changeset.Row
			for ; end < len(chunks) && chunks[end].Table == chunks[start].Table; end++ {
				rows = append(rows, chunks[end].Rows...)
			}
			var addedCount int
			addedCount, err = addUncertainMoves(transaction, view.GetCatalog().Tables[chunks[start].Table], rows)
			operationCount += addedCount
		}
		if err == nil && operationCount > 0 {
			_, err = transaction.Commit(ctx, store.CommitOptions{Author: target.GetOptions().Node, Message: "Record the key updates of format 1", IsMarked: true})
		}
		return err
	})
}

// insertedContent names the rows with equal values that one commit inserted.
type insertedContent struct {
	dot    causal.Dot
	values string
}

func newInsertedContent(dot causal.Dot, row *merge.Record) insertedContent {
	var values []byte
	for _, version := range row.Versions[len(row.GetPresence()):] {
		values = append(values, version.Value...)
	}
	return insertedContent{dot, string(values)}
}

// addUncertainMoves applies merge.Draft.RecordUncertainMove to rows, of table. The destination is the next insert with the deleted row's values.
func addUncertainMoves(transaction *store.Transaction, table *schema.Table, rows []changeset.Row) (operationCount int, err error) {
	if table == nil || table.Drop != nil {
		return 0, nil
	}
	hasInserted, insertedKeys := map[causal.Dot]bool{}, map[insertedContent][][]byte{}
	deletions := map[string]causal.Dot{}
	err = changeset.VisitWrites([]changeset.Chunk{{Table: table.ID, Rows: rows}}, func(_ commit.TableID, key []byte, dot causal.Dot, written *merge.Record) {
		if presence := written.GetPresence(); len(presence) != 1 || presence[0].Kind != commit.KindWrite {
			return
		} else if presence[0].IsDeletion() {
			deletions[string(key)] = dot
		} else if !presence[0].HasFlag(merge.FlagTagged) {
			content := newInsertedContent(dot, written)
			hasInserted[dot], insertedKeys[content] = true, append(insertedKeys[content], key)
		}
	})
	reader := transaction.GetView().NewRowReader(table.ID)
	defer func() { err = errors.Join(err, reader.Close()) }()
	var draft merge.Draft
	for _, row := range rows {
		deleter := deletions[string(row.Key)]
		if err != nil || !hasInserted[deleter] {
			continue
		}
		timeline, err := changeset.ReadTimeline(reader, row.Key)
		if err != nil {
			return 0, err
		}
		var destination []byte
		if content := newInsertedContent(deleter, timeline.ReadRemovedRow(deleter)); len(insertedKeys[content]) > 0 {
			destination, insertedKeys[content] = insertedKeys[content][0], insertedKeys[content][1:]
		}
		operation := commit.Operation{Table: table.ID, Key: row.Key}
		draft.Reset(table, timeline.GetRow(), commit.KindWrite)
		if draft.RecordUncertainMove(deleter, destination); !draft.BuildOperation(&operation) {
			continue
		} else if err := transaction.AddOperations(commit.AppendOperation(nil, &operation), 1); err != nil {
			return 0, err
		}
		operationCount++
	}
	return operationCount, err
}
