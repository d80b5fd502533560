package sim

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/stretchr/testify/require"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/sim/reference"
	"meshdb/internal/sim/workload"
	"meshdb/internal/store"
)

// transaction is a store transaction with what the reference needs to predict its commit.
type transaction struct {
	*store.Transaction
	base   *reference.State
	writes reference.WriteSet
}

func writeRows(target *store.Transaction, writes reference.WriteSet) (err error) {
	for id, values := range writes {
		if table := target.GetCatalog().Tables[id.Table]; values == nil {
			err = errors.Join(err, target.Delete(table, []byte(id.Key)))
		} else {
			err = errors.Join(err, target.Put(table, values))
		}
	}
	return err
}

func (n *node) beginTransaction(editCount int) *transaction {
	base := n.getCurrentState()
	begun := &transaction{n.Begin(), base, workload.GenerateWrites(n.random, base.Snapshot, editCount)}
	require.NoError(n.t, writeRows(begun.Transaction, begun.writes))
	return begun
}

// writeRandomRows commits a transaction at once.
func (n *node) writeRandomRows() {
	n.commitTransaction(n.beginTransaction(chooseItem(n.random, 1, 1, 2, 3, 6)))
}

// advancePendingTransaction begins a transaction, or commits the one that began in an earlier step.
func (n *node) advancePendingTransaction() {
	if begun := n.pending; begun != nil {
		n.pending = nil
		n.commitTransaction(begun)
	} else {
		n.logStep("begin")
		n.pending = n.beginTransaction(2)
	}
}

// commitTransaction commits, and checks the outcome against the reference, be it a commit or a refusal.
func (n *node) commitTransaction(begun *transaction) {
	var options store.CommitOptions
	if n.drawChance(25) {
		options.AllowedConflicts = store.AllConstraintConflicts
	}
	for _, id := range slices.SortedFunc(maps.Keys(begun.writes), reference.CompareRowIDs) {
		n.logStep("  write %s = %v", begun.base.DescribeRow(id), begun.writes[id])
	}
	result, err := begun.Commit(context.Background(), options)
	n.logStep("commit, allowing %v: %v", options.AllowedConflicts, err)
	n.checkState()

	operations := begun.base.BuildOperations(begun.writes)
	var broken *store.ConstraintError
	switch {
	case errors.Is(err, store.ErrSerialization):
		n.paths["serialization failure"]++
		require.True(n.t, begun.base != n.getCurrentState(), "a transaction lost a race against no commit")
	case errors.As(err, &broken):
		n.paths["refused "+broken.Conflict.Kind.String()+" break"]++
		require.NotEmpty(n.t, listOpenedBreaks(n.getCurrentState(), n.predictState(operations)), "refused for %+v, which the reference does not open", broken.Conflict)
	case result.Commit.IsZero():
		require.NoError(n.t, err)
		require.Empty(n.t, operations, "%s: a transaction with changes made no commit", promiseDurability)
	default:
		n.checkOperations(n.getCommit(result.Commit), operations)
		n.checkIsolation(begun, result.Commit)
		if options.AllowedConflicts == nil {
			require.Empty(n.t, listOpenedBreaks(n.getStatesAround(result.Commit)), "commit %s breaks a constraint", result.Commit)
		}
	}
}

// predictState returns the node's state if it committed operations now.
func (n *node) predictState(operations []commit.Operation) *reference.State {
	predicted := &commit.Commit{Header: commit.Header{Dot: causal.Dot{Epoch: 1, Sequence: 1}, Clock: math.MaxUint64}}
	for index := range operations {
		predicted.Body = commit.AppendOperation(predicted.Body, &operations[index])
	}
	return n.computeState(append(n.selectCommits(n.durable), predicted))
}

func (n *node) checkOperations(made *commit.Commit, expected []commit.Operation) {
	var actual []commit.Operation
	for operation, err := range commit.ReadOperations(made.Body) {
		require.NoError(n.t, err)
		actual = append(actual, commit.Operation{
			Table: operation.Table, Key: operation.Key,
			Supersedes: append([]commit.Reference(nil), operation.Supersedes...), Writes: slices.Clone(operation.Writes),
		})
		reference.SortOperation(&actual[len(actual)-1])
	}
	require.Equal(n.t, expected, actual, "the operations of commit %s", made.Dot)
}

// checkIsolation requires that a commit overwrote no change after its snapshot, and that its writes are shown.
func (n *node) checkIsolation(begun *transaction, dot causal.Dot) {
	before, after := n.getStatesAround(dot)
	for id, values := range begun.writes {
		require.Equal(n.t, begun.base.Versions[id], before.Versions[id], "commit %s overwrote a change of %s after its snapshot", dot, before.DescribeRow(id))
		if begun.base.Catalog == after.Catalog {
			require.Equal(n.t, values, after.Rows[id], "row %s after commit %s", after.DescribeRow(id), dot)
		}
	}
}

// changeSchema runs a random migration, which the node may refuse.
func (n *node) changeSchema() {
	if len(n.durable) == 0 {
		return
	}
	ddl := workload.ChooseMigration(n.random)
	dot, err := n.TryChangeSchema(ddl)
	n.logStep("%s: %v", ddl, err)
	require.NotErrorIs(n.t, err, store.ErrCorrupt)
	n.checkState()
	if !dot.IsZero() {
		n.paths["schema change"]++
		require.Empty(n.t, listOpenedBreaks(n.getStatesAround(dot)), "commit %s breaks a constraint", dot)
	}
}
