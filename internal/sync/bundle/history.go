package bundle

import (
	"context"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/sync/statesync"
)

// This file delivers pending history by bundle. A bundle for a member that has reported some starts at its first pending commits.

// SelectHistory sets History, PrunedHistory and WithheldHistory in the header of a bundle for a member that reported pending.
func (h *Header) SelectHistory(replica *statesync.Replica, pending []causal.Range) error {
	view, graph := replica.Store.AcquireView(), replica.GetGraph()
	defer view.Release()
	base, held := graph.Expand(h.Base), graph.Expand(h.Vector)
	omitted, pruned := base.Clone(), causal.Coverage{}
	omitted.Truncate(pending)
	skipThrough := func(dot causal.Dot) {
		omitted.Add(dot)
		pruned.Add(dot)
	}
	for _, requested := range base.ListMissing(omitted) {
		if record, _ := graph.GetRecord(requested.Epoch); record.GetLastExpired() >= requested.First {
			skipThrough(causal.Dot{Epoch: requested.Epoch, Sequence: record.GetLastExpired()})
		}
	}
	for {
		available, _, err := view.SelectBeforeGaps(held.ListMissing(omitted))
		var skipped *commitlog.SkippedError
		if err == nil {
			available, skipped, err = view.SelectKept(available)
		}
		if err != nil {
			return err
		}
		included := omitted.Clone()
		for _, selected := range available {
			included.SetLast(selected.Epoch, selected.Last)
		}
		// The recipient prunes before it reads the items, so a skipped commit that follows an included one waits for a later bundle.
		if skipped != nil {
			if index := slices.IndexFunc(skipped.Dots, func(dot causal.Dot) bool { return included.GetLast(dot.Epoch) == omitted.GetLast(dot.Epoch) }); index >= 0 {
				skipThrough(skipped.Dots[index])
				continue
			}
		}
		for _, abandoned := range pruned.ListMissing(nil) {
			h.PrunedHistory = append(h.PrunedHistory, causal.Dot{Epoch: abandoned.Epoch, Sequence: abandoned.Last})
		}
		h.History, h.WithheldHistory = base.ListMissing(omitted), held.ListMissing(included)
		return nil
	}
}

// ListItemRanges returns the commits of a bundle that is no snapshot: those that can fill a gap, and then the withheld ones after Base.
func (h *Header) ListItemRanges(graph *causal.Graph) (leading, trailing []causal.Range) {
	included := graph.Expand(h.Vector)
	included.Truncate(h.WithheldHistory)
	leading = included.ListMissing(h.getOmittedCommits(graph))
	included.Unite(graph.Expand(h.Base))
	return leading, graph.Expand(h.Vector).ListMissing(included)
}

// getOmittedCommits returns the commits of Vector that precede the items.
func (h *Header) getOmittedCommits(graph *causal.Graph) *causal.CommitSet {
	omitted := graph.Expand(h.Base)
	omitted.Truncate(h.History)
	return omitted
}

// bundleBackfill adds the segments of one bundle to the gaps of the log.
type bundleBackfill struct {
	replica *statesync.Replica
	// skipped has, for each epoch, the last commit that the rest of the bundle does not include.
	skipped *causal.CommitSet
	// withheld is the WithheldHistory of the header.
	withheld []causal.Range
}

// startBundleBackfill first abandons the pending history that the writer has pruned, as a one-shot sync does.
func startBundleBackfill(ctx context.Context, replica *statesync.Replica, header Header) (_ *bundleBackfill, err error) {
	abandoned := causal.Coverage{}
	for _, pending := range replica.GetGaps().ListRanges() {
		for _, pruned := range header.PrunedHistory {
			if header.Recipient == replica.Store.GetOptions().Node && pruned.Epoch == pending.Epoch && pruned.Sequence >= pending.First {
				abandoned.Add(causal.Dot{Epoch: pending.Epoch, Sequence: min(pending.Last, pruned.Sequence)})
			}
		}
	}
	if len(abandoned) > 0 {
		err = replica.AbandonHistory(ctx, abandoned)
	}
	return &bundleBackfill{replica, header.getOmittedCommits(replica.GetGraph()), header.WithheldHistory}, err
}

func (b *bundleBackfill) isWithheld(item causal.Range) bool {
	return slices.ContainsFunc(b.withheld, func(withheld causal.Range) bool { return withheld.Epoch == item.Epoch && withheld.Overlaps(item) })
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
		if slices.ContainsFunc(gaps[0].Ranges, func(pending commitlog.GapRange) bool { return pending.First <= b.skipped.GetLast(pending.Epoch) }) {
			break
		}
		var segments []*commit.Segment
		for index, ranges := range rangesByBatch {
			if slices.ContainsFunc(ranges, gaps[:1].Overlaps) && !slices.ContainsFunc(ranges, b.isWithheld) {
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
