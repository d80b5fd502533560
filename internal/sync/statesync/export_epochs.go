package statesync

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/sync/snapshot"
)

// addEpochs lists in the manifest the epochs with commits outside the base, and the tips. It reads only the records of those
// after the expired prefix of their path.
func (e *Exporter) addEpochs() error {
	paths := e.view.GetPaths()
	isInExpiredPrefix := func(missing causal.PathRange) bool {
		path := paths.Get(missing.Path)
		return missing.First == 1 && missing.End <= path.ExpiredThrough && missing.End < path.Length
	}
	var epochs []causal.Epoch
	for _, tip := range paths.GetVector() {
		epochs = append(epochs, tip.Epoch)
	}
	e.coverage.ScanMissing(e.base, func(missing causal.PathRange) {
		if !isInExpiredPrefix(missing) {
			epochs = append(epochs, missing.Epoch)
		}
	}, func(missing causal.Range) { epochs = append(epochs, missing.Epoch) })
	slices.Sort(epochs)
	epochs = slices.Compact(epochs)
	records, err := epochstore.Reader{State: e.view.GetState().State}.LoadRecords(epochs)
	if err != nil {
		return err
	}

	isInRun := make([]bool, len(records))
	var previous causal.PathRange
	e.coverage.ScanMissing(e.base, func(missing causal.PathRange) {
		if !isInExpiredPrefix(missing) {
			index, isLoaded := slices.BinarySearch(epochs, missing.Epoch)
			if !isLoaded || missing.First > 1 || records[index].GetLastExpired() < missing.Last || missing.End == paths.Get(missing.Path).Length {
				return
			}
			isInRun[index] = true
		}
		if len(e.manifest.Runs) == 0 || missing.Path != previous.Path || missing.End-missing.Last != previous.End {
			record, _ := e.view.Store.GetGraph().GetRecord(missing.Epoch)
			e.manifest.Runs = append(e.manifest.Runs, causal.Run{Node: record.Node, Continues: record.Continues})
		}
		run := &e.manifest.Runs[len(e.manifest.Runs)-1]
		run.Epochs, previous = run.Epochs.Append(causal.Dot{Epoch: missing.Epoch, Sequence: missing.Last}, missing.Hash), missing
	}, func(causal.Range) {})

	for index, record := range records {
		if isInRun[index] {
			continue
		}
		epoch := snapshot.Epoch{EpochRecord: record, Base: min(e.base.GetLast(record.Epoch), record.Last)}
		e.manifest.Epochs = append(e.manifest.Epochs, epoch)
		if logged := epoch.GetLoggedRange(); logged.First <= logged.Last {
			e.loggedRanges[record.Epoch] = logged
		}
	}
	return nil
}
