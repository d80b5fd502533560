package statesync

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/snapshot"
)

// This file chooses between commits and rows. An operation that still has a version in its row costs about as many
// bytes in a row block as in the log, and any other costs none.

const (
	// minLogToRowRatio is the saving from which rows go first. Below it, sending the data twice is not worth the shorter wait.
	minLogToRowRatio = 2
	// minRowsFirstFactor times Options.MinDeferredWeight is the least backlog that rows replace: about 7 MB.
	minRowsFirstFactor = 4
	// scannedRowsPerOperation is how many rows an export reads in the time in which a receiver merges one operation.
	scannedRowsPerOperation = 2

	sampledBlockCount, sampledOperationsPerBlock = 8, 64
	// maxSampledBlockWeight excludes the blocks that hold a commit too large to decode for an estimate.
	maxSampledBlockWeight = 8 * commit.SegmentOperationCount
	// Backlogs that differ by less than one part in similarityDivisor share an estimate.
	similarityDivisor = 8
)

// PrefersSnapshot reports whether a peer that lacks the commits in ranges shows their effect sooner from a snapshot. It
// reports false if the log is unreadable, which reading the commits then reports.
func (r *Replica) PrefersSnapshot(ctx context.Context, ranges []causal.Range) bool {
	view := r.Store.AcquireView()
	defer view.Release()
	extent, err := view.MeasureRanges(ranges)
	minWeight := max(minRowsFirstFactor*r.Store.GetOptions().MinDeferredWeight, int(view.GetTotalCounts().Rows)/scannedRowsPerOperation)
	return err == nil && extent.Weight >= minWeight && r.lastEstimate.isMostlySuperseded(ctx, view, &extent, causal.CountCommits(ranges))
}

// backlogEstimate caches the last result of isMostlySuperseded, which decodes sampledBlockCount blocks. A clinic's laptops
// return together, with nearly the same backlog.
type backlogEstimate struct {
	mutex           sync.Mutex // held while sampling
	weight          int
	viewCommitCount int64
	result          bool
}

func (e *backlogEstimate) isMostlySuperseded(ctx context.Context, view *store.View, extent *commitlog.Extent, backlogCommitCount int64) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	viewCommitCount, weightDifference := int64(view.GetCommitCount()), max(extent.Weight-e.weight, e.weight-extent.Weight)
	if weightDifference >= extent.Weight/similarityDivisor || viewCommitCount-e.viewCommitCount > backlogCommitCount/similarityDivisor {
		e.weight, e.viewCommitCount, e.result = extent.Weight, viewCommitCount, isMostlySuperseded(ctx, view, extent)
	}
	return e.result
}

// chooseDeferral returns what a snapshot omits of the commits in ranges, which view retains.
func chooseDeferral(view *store.View, ranges []causal.Range, request snapshot.Request) snapshot.Deferral {
	switch gaps := view.GetGaps(); {
	case slices.ContainsFunc(ranges, gaps.SelectLackingRowHistory().Overlaps):
		return snapshot.DeferRowHistory
	case slices.ContainsFunc(ranges, gaps.Overlaps):
		return snapshot.DeferLog
	case !request.CanBackfill:
		return snapshot.DeferNothing
	}
	switch extent, err := view.MeasureRanges(ranges); {
	case err != nil || extent.Weight < view.Store.GetOptions().MinDeferredWeight:
		return snapshot.DeferNothing
	case !request.WaitsForHistory && isMostlySuperseded(view.Store.GetLifetime(), view, &extent):
		return snapshot.DeferRowHistory
	default:
		// The rows' history is small, and rebuilding it would cost the receiver a second merge.
		return snapshot.DeferLog
	}
}

// isMostlySuperseded estimates whether the extent has minLogToRowRatio times more operations than its net effect.
func isMostlySuperseded(ctx context.Context, view *store.View, extent *commitlog.Extent) bool {
	if counts := view.GetTotalCounts(); int64(extent.Weight) >= minLogToRowRatio*(counts.Rows+counts.Tombstones) {
		return true
	}
	var supersededCount atomic.Int64
	err := concurrent.Pool{Context: ctx, Size: 2}.Run(sampledBlockCount, func(index int) error {
		block, err := extent.FindBlock(extent.Weight * (2*index + 1) / (2 * sampledBlockCount))
		if err != nil || block.GetWeight() > maxSampledBlockWeight {
			return err
		}
		count, err := sampleBlock(view, block)
		supersededCount.Add(int64(count))
		return err
	})
	const sampleCount = sampledBlockCount * sampledOperationsPerBlock
	return err == nil && minLogToRowRatio*(sampleCount-supersededCount.Load()) <= sampleCount
}

// sampleBlock returns how many of every sampledOperationsPerBlock operations of block have no version left in their rows.
func sampleBlock(view *store.View, block *commitlog.Block) (int, error) {
	commits, err := block.GetCommits()
	rows := view.NewRowReaders()
	defer rows.Close()
	stride, operationCount, sampleCount, supersededCount := block.GetWeight()/sampledOperationsPerBlock|1, 0, 0, 0
	for index := range commits {
		for reader := wire.NewReader(commits[index].Body); len(reader.Remaining()) > 0; operationCount++ {
			table, key, _ := commit.ReadEnvelope(&reader)
			if operationCount%stride != 0 {
				continue
			}
			row, err := rows.GetRow(table, key)
			if err != nil {
				return 0, err
			}
			if sampleCount++; !row.HasVersionOf(nil, func(dot causal.Dot) bool { return dot == commits[index].Dot }) {
				supersededCount++
			}
		}
	}
	return supersededCount * sampledOperationsPerBlock / max(1, sampleCount), err
}
