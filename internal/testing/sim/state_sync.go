package sim

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/snapshot"
	"meshdb/internal/sync/statesync"
)

// observedReplica counts the kinds of state sync that a machine runs.
type observedReplica struct {
	*statesync.Replica
	node *node
}

func (o observedReplica) StageSnapshotChunk(chunk []byte) (snapshot.Progress, error) {
	progress, err := o.Replica.StageSnapshotChunk(chunk)
	o.node.hasStagedPartialSnapshot = progress.ChunkCount > 1 && !progress.IsComplete
	return progress, err
}

// interruptStateSyncs may restart both ends of a snapshot transfer. The random actions seldom fall within one.
func (c *cluster) interruptStateSyncs() {
	for _, receiver := range c.nodes {
		if receiver.hasStagedPartialSnapshot && c.drawChance(30) {
			for _, peer := range c.nodes {
				if receiver.isConnected(peer) {
					peer.restart()
				}
			}
			receiver.restart()
		}
		receiver.hasStagedPartialSnapshot = false
	}
}

func (o observedReplica) ApplySnapshot(ctx context.Context, id snapshot.ID) (snapshot.JoinResult, error) {
	partCount := len(slices.DeleteFunc(o.ListStagedSnapshots(), func(staged snapshot.Progress) bool { return staged.ID.GetTransferID() != id.GetTransferID() }))
	o.node.paths["state sync that continued an interrupted one"] += max(0, partCount-1)
	result, err := o.Replica.ApplySnapshot(ctx, id)
	o.node.logStep("state sync: %+v, %v", result, err)
	if errors.Is(err, snapshot.ErrKeyMismatch) {
		o.node.paths["state sync repeated with full keys"]++
	}
	if result.CommitCount > 0 && len(o.node.durable) > 0 {
		o.node.paths["state sync over a link into a node with data"]++
	} else if result.CommitCount > 0 {
		o.node.paths["state sync over a link into an empty node"]++
	}
	return result, err
}

func (o observedReplica) PrefersSnapshot(ctx context.Context, ranges []causal.Range) bool {
	isPreferred := o.Replica.PrefersSnapshot(ctx, ranges)
	if isPreferred {
		o.node.paths["rows sent in place of retained commits"]++
	}
	return isPreferred
}

func (o observedReplica) Backfill(ctx context.Context, segments []*commit.Segment) error {
	if gaps := o.GetGaps(); len(gaps) > 0 && gaps[0].LacksRowHistory {
		o.node.paths["backfill of row history"]++
	} else {
		o.node.paths["backfill of the log"]++
	}
	err := o.Replica.Backfill(ctx, segments)
	o.node.logStep("backfill, after which %d commits are pending: %v", o.GetGaps().CountCommits(), err)
	o.node.checkState()
	return err
}

func (o observedReplica) AbandonHistory(ctx context.Context, coverage causal.Coverage) error {
	o.node.logStep("abandonment of the history through %v", coverage)
	o.node.paths["abandoned history"]++
	return o.Replica.AbandonHistory(ctx, coverage)
}
