package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/bench/workload"
)

// The backlog spans three weeks, in which its writers see each other's commits every 8 hours.
const (
	absenceDuration  = 21 * 24 * time.Hour
	absenceSyncCount = 63
)

// backlogTransaction is a generated transaction and the commit that it becomes.
type backlogTransaction struct {
	operations []workload.Operation
	built      commit.Commit
}

// backlogWriter builds the commits of one node.
type backlogWriter struct {
	name    string
	tip     causal.Dot
	hash    causal.Hash
	pending []*backlogTransaction
}

// writeUpdateBacklog applies operationCount operations of workload.GenerateUpdates to the store of a stopped node.
func writeUpdateBacklog(t testing.TB, node *cluster.Node, options workload.ClinicOptions, operationCount int) {
	opened, err := store.Open(store.Options{Directory: filepath.Join(node.Directory, "store"), Node: node.Name, CacheBytes: 1 << 30})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	writers := make([]backlogWriter, workload.UpdateWriterCount)
	for index := range writers {
		writers[index].name = fmt.Sprint("writer", index)
		writers[index].tip.Epoch = causal.Epoch(xxhash.Sum64String(writers[index].name))
	}
	var round []*backlogTransaction
	start, generatedCount, syncCount := time.Now(), 0, 0
	for writerIndex, operations := range workload.GenerateUpdates(options) {
		generatedCount += len(operations)
		wallTime := start.Add(absenceDuration / time.Duration(operationCount) * time.Duration(generatedCount))
		wallTime = wallTime.Add(-time.Duration(xxhash.Sum64String(fmt.Sprint(generatedCount)) % uint64(absenceDuration/time.Duration(operationCount))))
		added := &backlogTransaction{operations, commit.Commit{Header: commit.Header{Clock: causal.Clock(0).Advance(wallTime), UnixMillis: wallTime.UnixMilli()}}}
		round, writers[writerIndex].pending = append(round, added), append(writers[writerIndex].pending, added)
		if generatedCount*absenceSyncCount < (syncCount+1)*operationCount {
			continue
		}
		applyBacklogRound(t, opened, writers, round)
		if round, syncCount = nil, syncCount+1; syncCount == absenceSyncCount {
			return
		}
	}
}

// applyBacklogRound builds and applies the transactions between two syncs.
func applyBacklogRound(t testing.TB, target *store.Store, writers []backlogWriter, round []*backlogTransaction) {
	view := target.AcquireView()
	defer view.Release()
	require.NoError(t, concurrent.RunOnAllCores(t.Context(), len(writers), func(index int) error { return writers[index].buildBodies(view) }))
	byEpoch := map[causal.Epoch]*backlogWriter{}
	for index := range writers {
		byEpoch[writers[index].tip.Epoch] = &writers[index]
	}
	// The round's first commit depends on all earlier ones, and each other writer's first commit on that one.
	var commits []commit.Commit
	unsynced := maps.Clone(byEpoch)
	for _, transaction := range round {
		built := transaction.built
		if built.OperationCount == 0 {
			continue
		}
		if built.Parents = []causal.Dot{built.GetPredecessor()}; len(commits) == 0 {
			built.Parents = view.GetHeads()
		} else if unsynced[built.Dot.Epoch] != nil {
			built.Parents[0] = commits[0].Dot
		}
		delete(unsynced, built.Dot.Epoch)
		writer := byEpoch[built.Dot.Epoch]
		built.Seal(writer.hash, commit.HashBody(built.Body))
		commits, writer.hash = append(commits, built), built.Hash
	}
	_, err := target.Apply(t.Context(), []commit.Batch{{Commits: commits}})
	require.NoError(t, err)
}

// buildBodies builds the pending transactions on top of view, and numbers those that change a row.
func (w *backlogWriter) buildBodies(view *store.View) error {
	stored, written, tables := view.NewRowReaders(), map[derive.RowID]*merge.Record{}, map[string]*schema.Table{}
	defer stored.Close()
	for _, table := range view.GetCatalog().Tables {
		tables[table.Name] = table
	}
	getRow := func(table commit.TableID, key []byte) (*merge.Record, error) {
		id := derive.RowID{Table: table, Key: string(key)}
		if written[id] != nil {
			return written[id], nil
		}
		row, err := stored.GetRow(table, key)
		if written[id] = new(merge.Record); err != nil {
			return nil, err
		}
		return written[id], written[id].Decode(row.Append(nil))
	}
	for _, transaction := range w.pending {
		operations := make([]commit.Operation, len(transaction.operations))
		built, next := &transaction.built, causal.Dot{Epoch: w.tip.Epoch, Sequence: w.tip.Sequence + 1}
		for index, source := range transaction.operations {
			row, err := buildBacklogOperation(&operations[index], tables[source.Table.Name], source, getRow)
			if err != nil {
				return err
			}
			row.Apply(&operations[index], merge.Stamp{Dot: next, Clock: built.Clock})
		}
		operations = slices.DeleteFunc(operations, func(operation commit.Operation) bool { return len(operation.Writes) == 0 })
		slices.SortFunc(operations, func(left, right commit.Operation) int {
			return cmp.Or(cmp.Compare(left.Table, right.Table), bytes.Compare(left.Key, right.Key))
		})
		for index := range operations {
			built.Body, w.tip = commit.AppendOperation(built.Body, &operations[index]), next
		}
		if built.Dot, built.Author, built.OperationCount = next, w.name, len(operations); next.Sequence == 1 {
			built.Node = w.name
		}
	}
	w.pending = nil
	return nil
}

// buildBacklogOperation sets operation to the effect of source, and returns the row that it changes.
func buildBacklogOperation(
	operation *commit.Operation, table *schema.Table, source workload.Operation, getRow func(commit.TableID, []byte) (*merge.Record, error),
) (row *merge.Record, err error) {
	after := make([]value.Value, len(table.Columns))
	setValue := func(position int, text string) {
		if after[position] = value.Null; text != "" && err == nil {
			after[position], err = table.Columns[position].Type.Encode(text)
		}
	}
	for position, text := range workload.SplitKey(source.Key) {
		setValue(position, text)
	}
	if operation.Table = table.ID; err == nil {
		operation.Key = table.AppendKey(nil, table.Primary, after)
		row, err = getRow(table.ID, operation.Key)
	}
	if err != nil {
		return nil, err
	}
	before, err := new(merge.Projection).GetValues(table, operation.Key, row.SelectLastRow())
	copy(after, before)
	for _, cell := range source.Cells {
		setValue(cell.Position, cell.Value)
	}
	// The writer may not have received the row yet.
	if source.Action == workload.Delete || source.Action == workload.Update && before == nil {
		after = nil
	}
	var draft merge.Draft
	switch draft.Reset(table, row, commit.KindWrite); {
	case before == nil && after != nil:
		draft.Insert(merge.Intent{}, after, true)
	case after != nil:
		draft.Update(merge.Intent{}, before, after)
	case before != nil:
		draft.Remove()
	}
	draft.BuildOperation(operation)
	return row, err
}
