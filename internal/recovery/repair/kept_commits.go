package repair

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// keptPositionCount is the number of log positions that a new target leaves free for restoreKeptCommits, which needs at most one for each commit.
const keptPositionCount = 1 << 32

// reserveKeptPositions precedes the first entry of the target's log.
func (r *storeRepair) reserveKeptPositions() error {
	return r.target.Ingest(r.target.ctx, store.SourceFunc(func(ingestion *store.Ingestion) error {
		ingestion.ReserveLogPositions(keptPositionCount)
		return nil
	}))
}

// restoreKeptCommits adds the readable commits of kept to the start of the target's log.
func (r *logRestoration) restoreKeptCommits(kept commitlog.RangeSet) error {
	entries, err := evidence.LoadLogEntries(r.ctx, r.damaged, func(stored causal.Range) bool { return kept[stored.Epoch].Overlaps(stored) })
	if err != nil {
		return err
	}
	var batches []commit.Batch
	added, position, byteCount := causal.Coverage{}, uint64(0), 0
	isLogged := func(dot causal.Dot) bool {
		record, _ := r.target.GetGraph().GetRecord(dot.Epoch)
		return dot.Sequence > max(record.GetLastExpired(), kept[dot.Epoch].Last)
	}
	for index, entry := range entries {
		var selected commit.Batch
		for _, read := range entry.DecodeCommits() {
			// A commit must follow those of its dependencies that the log has.
			if kept[read.Dot.Epoch].Contains(read.Dot) && !added.Covers(read.Dot) && !slices.ContainsFunc(read.Parents, isLogged) {
				selected.Commits = append(selected.Commits, read)
				added.Add(read.Dot)
			}
		}
		batches, byteCount = append(batches, splitConsecutive(selected.Commits)...), byteCount+selected.GetDecodedBytes()
		if byteCount >= r.target.GetOptions().StepBytes || index == len(entries)-1 {
			if err := r.writeKeptCommits(batches, position); err != nil {
				return err
			}
			position, batches, byteCount = position+uint64(len(batches)), nil, 0
		}
	}
	return nil
}

// listKeptCommits returns the commits that the damaged store retained, and that precede the first of their epoch which the target's log can have.
func (r *logRestoration) listKeptCommits() commitlog.RangeSet {
	kept := commitlog.RangeSet{}
	for _, record := range r.target.GetGraph().ListRecords() {
		if known := r.evidence.Epochs[record.Epoch]; known != nil && known.Record.GetLastExpired() < record.GetLastExpired() {
			kept[record.Epoch] = causal.Range{Epoch: record.Epoch, First: known.Record.GetLastExpired() + 1, Last: record.GetLastExpired()}
		}
	}
	return kept
}

// splitConsecutive returns commits as batches in which those of each epoch are consecutive, as a segment requires.
func splitConsecutive(commits []commit.Commit) (batches []commit.Batch) {
	start, last := 0, causal.Coverage{}
	for index := range commits {
		dot := commits[index].Dot
		if previous := last[dot.Epoch]; previous != 0 && previous+1 != dot.Sequence {
			batches, start, last = append(batches, commit.Batch{Commits: commits[start:index]}), index, causal.Coverage{}
		}
		last.Add(dot)
	}
	if start < len(commits) {
		batches = append(batches, commit.Batch{Commits: commits[start:]})
	}
	return batches
}

func (r *logRestoration) writeKeptCommits(batches []commit.Batch, position uint64) error {
	return r.target.Ingest(r.target.ctx, store.SourceFunc(func(ingestion *store.Ingestion) error {
		ingestion.FillReservedPositions(position)
		for _, batch := range batches {
			for index := range batch.Commits {
				dot := batch.Commits[index].Dot
				record := ingestion.GetEpoch(dot.Epoch)
				record.KeptCount = max(record.KeptCount, record.Pruned-dot.Sequence+1)
				ingestion.SetEpoch(record)
			}
		}
		return ingestion.AppendLog(batches)
	}))
}
