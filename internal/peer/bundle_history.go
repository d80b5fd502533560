package peer

import (
	"context"
	"maps"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/commitlog"
	"meshdb/internal/statesync"
)

// This file delivers pending history by bundle. A bundle for a member that has reported some starts at its first pending commits.

// selectBundleHistory returns the History and PrunedHistory of a bundle that starts from base. Both are empty while one of those
// commits is pending here too.
func (n *Network) selectBundleHistory(base causal.Coverage, pending []causal.Range) (history []causal.Range, pruned []causal.Dot) {
	omitted := maps.Clone(base)
	omitted.Truncate(pending)
	for _, selected := range base.ListMissing(omitted) {
		if record, _ := n.store.GetGraph().GetRecord(selected.Epoch); record.Pruned >= selected.First {
			pruned, selected.First = append(pruned, causal.Dot{Epoch: selected.Epoch, Sequence: record.Pruned}), record.Pruned+1
		}
		if selected.First <= selected.Last {
			history = append(history, selected)
		}
	}
	if slices.ContainsFunc(history, n.store.GetGaps().Overlaps) {
		return nil, nil
	}
	return history, pruned
}

// getOmittedCommits returns the commits of Vector that the items do not include.
func (h *bundleHeader) getOmittedCommits(graph *causal.Graph) causal.Coverage {
	omitted := graph.Expand(h.Base)
	omitted.Truncate(h.History)
	return omitted
}

// bundleBackfill adds the segments of one bundle to the gaps of the log.
type bundleBackfill struct {
	replica *statesync.Replica
	// skipped has, for each epoch, the last commit that the rest of the bundle does not include.
	skipped causal.Coverage
}

// startBundleBackfill first abandons the pending history that the writer has pruned, as a one-shot sync does.
func (n *Network) startBundleBackfill(ctx context.Context, header bundleHeader) (_ *bundleBackfill, err error) {
	abandoned := causal.Coverage{}
	for _, pending := range n.store.GetGaps().ListRanges() {
		for _, pruned := range header.PrunedHistory {
			if header.Recipient == n.identity.GetName() && pruned.Epoch == pending.Epoch && pruned.Sequence >= pending.First {
				abandoned.Add(causal.Dot{Epoch: pending.Epoch, Sequence: min(pending.Last, pruned.Sequence)})
			}
		}
	}
	if len(abandoned) > 0 {
		err = n.store.AbandonHistory(ctx, abandoned)
	}
	return &bundleBackfill{n.store, header.getOmittedCommits(n.store.GetGraph())}, err
}

// addBatches fills the gaps in their order. It stops at one that needs a skipped commit, which a later bundle then includes.
func (b *bundleBackfill) addBatches(ctx context.Context, batches []commit.Batch) error {
	if len(b.replica.GetGaps()) == 0 {
		return nil
	}
	rangesByBatch := make([][]causal.Range, len(batches))
	for index, batch := range batches {
		var err error
		if rangesByBatch[index], err = commit.DecodeRanges(batch.Segment.Headers); err != nil {
			return err
		}
	}
	for previousEnd, gaps := uint64(0), b.replica.GetGaps(); len(gaps) > 0 && gaps[0].EndPosition > previousEnd; gaps = b.replica.GetGaps() {
		if slices.ContainsFunc(gaps[0].Ranges, func(pending commitlog.GapRange) bool { return pending.First <= b.skipped[pending.Epoch] }) {
			break
		}
		var segments []*commit.Segment
		for index, ranges := range rangesByBatch {
			if slices.ContainsFunc(ranges, gaps[:1].Overlaps) {
				segments = append(segments, batches[index].Segment)
			}
		}
		if err := b.replica.Backfill(ctx, segments); err != nil {
			return err
		}
		previousEnd = gaps[0].EndPosition
	}
	for _, passed := range slices.Concat(rangesByBatch...) {
		b.skipped.Add(causal.Dot{Epoch: passed.Epoch, Sequence: passed.Last})
	}
	return nil
}
