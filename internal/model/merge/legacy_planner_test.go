package merge

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/value"
)

// replaceInFormat3 commits what format 3 did for the REPLACE of the replica's row: a presence of the next generation, with the same values.
func (r *replica) replaceInFormat3() testCommit {
	var operation commit.Operation
	supersedeAll(&operation, r.row.Versions)
	for _, version := range r.row.Versions {
		operation.Writes = append(operation.Writes, commit.Write{
			Column: version.Column, Priority: commit.Direct, Value: version.Value, Annotation: commit.Annotation{Generation: version.Generation + 1},
		})
	}
	return r.commitOperation(commit.KindWrite, operation)
}

func TestRevertOfFormat3ReplacementReturnsTheRow(t *testing.T) {
	node, _ := newReplicas(t)
	node.revert(node.replaceInFormat3())
	require.True(t, node.row.SelectRow(0).IsShown())
	require.True(t, node.row.SelectRow(1).IsDeleted())
}

func TestMergeWithholdsDeletionOfRowThatFormat3Moved(t *testing.T) {
	// In generation 1, a later row with the key was deleted.
	for generation := range uint32(2) {
		node, branch := newReplicas(t)
		state := BranchState{Held: branch.applied, Base: maps.Clone(branch.applied), Merged: maps.Clone(branch.applied)}
		moved := presenceValue{move: legacymove.Record(value.FromBytes([]byte{0, 'k'})), flags: flagDeleted}
		move := commit.Operation{Writes: []commit.Write{{Priority: commit.Direct, Value: moved.encode(), Annotation: commit.Annotation{Generation: generation}}}}
		supersedeAll(&move, node.row.Versions)
		mover := node.commitOperation(commit.KindWrite, move)

		branch.write("delete")
		change := BranchChange{State: &state, Table: branch.table, Before: new(Record), After: &branch.row, Timeline: branch.getTimeline()}
		require.NoError(t, change.Timeline.Rewind(change.Before, state.IsUnmerged))
		node.commitPlan(commit.KindMerge, func(planner *Planner) { planner.MergeBranch(&change) })
		require.Equal(t, []causal.Dot{mover.Dot}, node.row.asRow().ListDeletions())
		require.True(t, node.row.HasCompetingMoves())
	}
}
