package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// concurrentVerifyCount is how many tables Verify checks at once.
const concurrentVerifyCount = 3

// VerifyReport is the result of View.Verify.
type VerifyReport struct {
	RowCount        int64 `json:"row_count"`
	IndexEntryCount int64 `json:"index_entry_count"`
	ConflictCount   int64 `json:"conflict_count"`
	CommitCount     int64 `json:"commit_count"`
	// Problems is empty if the store is consistent. It names tables and commits, never row values.
	Problems []string `json:"problems"`
}

func (r *VerifyReport) addProblem(format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
}

// addFailure lists the error of verifying subject as a problem. It returns one that says nothing of the store.
func (r *VerifyReport) addFailure(subject string, err error) error {
	if kv.IsResourceError(err) {
		return fmt.Errorf("verifying %s: %w", subject, err)
	} else if err != nil {
		r.addProblem("%s: %v", subject, kv.ExplainDamage(err))
	}
	return nil
}

// Verify recomputes indexes, conflicts and counts from the rows, and the hash chains from the log, and
// compares them with what is stored. It calls reportProgress, if not nil, after each table.
func (v *View) Verify(ctx context.Context, reportProgress func(doneRowCount, totalRowCount int64)) (VerifyReport, error) {
	report := VerifyReport{Problems: []string{}}
	pool := concurrent.Pool{Context: ctx, Size: v.Store.options.WorkerCount}
	totalRowCount := v.GetTotalCounts().Rows
	tables := derive.ListTables(v.state.Catalog)
	// The first part is the log's. Each part has serial stages, so several run at once.
	parts := make([]VerifyReport, len(tables)+1)
	var progressMutex sync.Mutex
	err := concurrent.RunOnWorkers(ctx, concurrentVerifyCount, len(parts), func(index int) error {
		part := &parts[index]
		var err error
		if index == 0 {
			err = part.addFailure("log", v.verifyLog(ctx, part))
		} else {
			err = part.addFailure("table "+tables[index-1].Name, v.verifyTable(pool, tables[index-1], part))
		}
		if err != nil {
			return err
		}
		progressMutex.Lock()
		defer progressMutex.Unlock()
		if report.RowCount += part.RowCount; reportProgress != nil {
			reportProgress(min(report.RowCount, totalRowCount), totalRowCount)
		}
		return ctx.Err()
	})
	if err != nil {
		return report, err
	}
	for _, part := range parts {
		report.IndexEntryCount += part.IndexEntryCount
		report.ConflictCount += part.ConflictCount
		report.CommitCount += part.CommitCount
		report.Problems = append(report.Problems, part.Problems...)
	}
	err = errors.Join(report.addFailure("conflict IDs", v.verifyConflictIDs(&report)), report.addFailure("lookup caches", kv.VerifyLookupCaches(ctx, v.state.Snapshot)))
	return report, cmp.Or(ctx.Err(), err)
}

// keySetDigest identifies a set of keys, whatever their order.
type keySetDigest struct {
	keyCount int64
	hashSum  uint64
}

func (d *keySetDigest) addKey(key []byte) {
	d.keyCount++
	d.hashSum += xxhash.Sum64(key)
}

func (v *View) verifyTable(pool concurrent.Pool, table *schema.Table, report *VerifyReport) error {
	if forwarding, err := derive.ComputeForwarding(v.state, table); err != nil {
		return err
	} else if len(forwarding.Writes) > 0 {
		report.addProblem("table %s: the forwarding index differs from the keys of the rows", table.Name)
	}
	expected := make([]keySetDigest, len(table.Indexes))
	counts, hasEqualConflicts, err := derive.CheckTable(pool, derive.StepSize(v.Store.options.StepBytes), v.state, table,
		func(ordinal int, key []byte) { expected[ordinal].addKey(key) })
	if err != nil {
		return err
	}
	for ordinal, index := range table.Indexes {
		var stored keySetDigest
		if err := v.state.ScanPrefix(kv.GetIndexSpace(table, index), nil, func(key, _ []byte) error { stored.addKey(key); return nil }); err != nil {
			return err
		}
		if report.IndexEntryCount += stored.keyCount; stored != expected[ordinal] {
			report.addProblem("table %s: index %s (%d entries) differs from the rows (%d entries)",
				table.Name, index.Name, stored.keyCount, expected[ordinal].keyCount)
		}
	}
	if !hasEqualConflicts {
		report.addProblem("table %s: the stored conflicts differ from those of the rows", table.Name)
	}
	if suppression, err := derive.ComputeSuppression(pool, v.state, derive.NewFullScope(table)); err != nil {
		return err
	} else if len(suppression.Writes) > 0 {
		report.addProblem("table %s: the rows that are hidden under a new key differ from those deleted under their previous one", table.Name)
	}
	err = v.state.ScanPrefix(kv.GetConflictSpace(table.ID), nil, func(_, _ []byte) error { counts.Conflicts++; return nil })
	if stored := v.state.Counts[table.ID]; err == nil && counts != stored {
		report.addProblem("table %s: the stored counts %+v differ from the actual %+v", table.Name, stored, counts)
	}
	if table.IsLocal {
		counts.Conflicts = 0
	}
	report.RowCount, report.ConflictCount = report.RowCount+counts.Rows, report.ConflictCount+counts.Conflicts
	return err
}

func (v *View) verifyConflictIDs(report *VerifyReport) error {
	var idCount int64
	err := v.state.ScanPrefix(kv.ConflictIDSpace, nil, func(key, _ []byte) error {
		idCount++
		decoder := wire.NewReader(key[len(ConflictID{}):])
		stored, err := v.state.Get(kv.Space{Kind: kv.KindConflict, ID: decoder.ReadUint64()}, decoder.Remaining())
		if stored == nil && err == nil {
			err = fmt.Errorf("ID %x names a closed conflict", key[:len(ConflictID{})])
		}
		return err
	})
	if err == nil && idCount != report.ConflictCount {
		report.addProblem("%d conflict IDs are stored for %d conflicts", idCount, report.ConflictCount)
	}
	return err
}

// verifyLog checks that the retained commits form unbroken hash chains up to each epoch's recorded tip.
func (v *View) verifyLog(ctx context.Context, report *VerifyReport) error {
	// records omits the epochs that have wholly expired.
	records := causal.Records{}
	var actual summary
	err := v.NewGraph().VerifyPaths(func(record causal.EpochRecord) {
		if record.GetLastExpired() < record.Last {
			records[record.Epoch] = record
		}
		actual.commitCount, actual.commitSet = actual.commitCount+record.Last, actual.commitSet.Xor(record.Hash)
	})
	if err != nil {
		return err
	}
	verified := map[causal.Epoch]causal.EpochRecord{}
	gaps := v.GetGaps()
	skipGaps := func(position uint64) {
		for ; len(gaps) > 0 && gaps[0].NextPosition < position; gaps = gaps[1:] {
			for _, pending := range gaps[0].Ranges {
				if last := verified[pending.Epoch].Last; pending.First <= last || pending.First > max(last, records[pending.Epoch].Pruned)+1 {
					report.addProblem("the pending history of epoch %016x does not continue the log", uint64(pending.Epoch))
				}
				verified[pending.Epoch] = causal.EpochRecord{Last: pending.Last, Hash: pending.LastHash}
			}
		}
	}
	err = commitlog.ScanEntries(v.state.State, 0, func(position uint64, stored *commitlog.Entry) error {
		skipGaps(position)
		commits, err := stored.VerifyCommits(v.state.State)
		for index := range commits {
			held := &commits[index]
			record, isRetained := records[held.Dot.Epoch]
			if held.Dot.Sequence <= record.GetLastExpired() || !isRetained && v.Store.graph.Covers(held.Dot) {
				continue
			}
			// A skipped commit can precede a kept one, and the first after Pruned.
			previous, found := verified[held.Dot.Epoch]
			if held.Dot.Sequence <= record.Pruned+1 && held.Dot.Sequence > previous.Last+1 {
				found = false
			}
			if found && (held.Dot.Sequence != previous.Last+1 || held.PreviousHash != previous.Hash) ||
				!found && held.Dot.Sequence > record.Pruned+1 {
				return fmt.Errorf("commit %s does not continue its epoch's hash chain", held.Dot)
			}
			verified[held.Dot.Epoch] = causal.EpochRecord{Last: held.Dot.Sequence, Hash: held.Hash}
			report.CommitCount++
		}
		if err != nil {
			return err
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	skipGaps(v.summary.nextPosition)
	for epoch, record := range records {
		if last := verified[epoch]; record.Pruned < record.Last && (last.Last != record.Last || last.Hash != record.Hash) {
			report.addProblem("the log does not end at commit %s with its recorded hash", record.GetTip())
		}
	}
	if actual.commitCount != v.summary.commitCount || digestCommitSet(actual.commitSet, v.summary.paths) != v.summary.commitSet {
		report.addProblem("the commit count or commit set digest differs from the epoch records")
	}
	return nil
}
