package statesync

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
	"meshdb/internal/sync/snapshot"
)

// addEpochs lists in the manifest the epochs with commits outside the base, and the tips. It keeps only the records of those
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
	return e.addHashSuffixes()
}

// addHashSuffixes reads the records of the runs' epochs in the order of their keys, since a path lists only a prefix of each hash.
func (e *Exporter) addHashSuffixes() (err error) {
	type runEpoch struct {
		last  causal.Dot
		index int
	}
	var epochs []runEpoch
	ends := make([]int, len(e.manifest.Runs))
	for index, run := range e.manifest.Runs {
		for last := range run.Epochs.Iterate() {
			epochs = append(epochs, runEpoch{last, len(epochs)})
		}
		ends[index] = len(epochs) * causal.HashSuffixBytes
	}
	suffixes, start := make([]byte, len(epochs)*causal.HashSuffixBytes), 0
	for index, end := range ends {
		e.manifest.Runs[index].HashSuffixes, start = suffixes[start:end:end], end
	}
	slices.SortFunc(epochs, func(left, right runEpoch) int { return left.last.Compare(right.last) })
	stored := e.view.GetState().NewCursor(kv.EpochSpace)
	defer kv.CloseCursor(stored, &err)
	for _, epoch := range epochs {
		key := kv.EncodeNumbers(uint64(epoch.last.Epoch))
		// An epoch whose record is malformed keeps only the prefix, so that an export which needs no more of it still works.
		if record, err := epochstore.DecodeRecord(key, stored.Lookup(key)); err == nil && record.Last == epoch.last.Sequence {
			copy(suffixes[epoch.index*causal.HashSuffixBytes:], record.Hash[causal.HashPrefixBytes:causal.RunHashBytes])
		}
	}
	return nil
}
