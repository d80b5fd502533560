package schemachange

import (
	"errors"
	"slices"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
)

// A copy can run many times: in batches, or for a table that is filled, copied and cleared every day. This file finds the writes that a later
// run has read.

// omitReadWrites removes the writes of changed that were read by the run of copied that wrote counterpart, the row's copy. If that is nil,
// the last run counts, but only for a cleared write, which has no other trace.
func (d *drop) omitReadWrites(changed *changedRow, copied objectCopy, comparison *rowComparison, counterpart *merge.Row) (err error) {
	changed.writes = slices.DeleteFunc(changed.writes, func(write lateWrite) bool {
		position := d.table.GetPosition(write.column)
		if err != nil || copied.IsByClient || !write.isCleared && (counterpart == nil || write.isHidden || position < 0 || copied.isInferred) {
			return false
		}
		run := copied.lastRun
		if counterpart != nil {
			run = counterpart.Versions[0].Stamp
			if position >= 0 && comparison.targetPositions[position] >= 0 {
				if register := counterpart.GetRegister(comparison.target.Columns[comparison.targetPositions[position]].ID); len(register) > 0 {
					run = register[0].Stamp
				}
			}
		}
		if run.Dot == write.dot || run.Clock < write.version.Clock {
			return false
		} else if write.isCleared && d.view.IsPruned(run.Dot) {
			return true
		}
		var snapshots []*causal.CommitSet
		snapshots, err = d.listRunSnapshots(copied, run.Dot)
		return len(snapshots) > 0 && !slices.ContainsFunc(snapshots, func(snapshot *causal.CommitSet) bool { return !snapshot.Covers(write.dot) })
	})
	return err
}

type runID struct {
	dot          causal.Dot
	target       commit.TableID
	targetColumn commit.ColumnID
}

// listRunSnapshots returns what the commit run has read in each of its statements with the source and target of copied. A commit's parents
// can be later than that, so they count only for an inferred copy.
func (d *drop) listRunSnapshots(copied objectCopy, run causal.Dot) (snapshots []*causal.CommitSet, _ error) {
	id := runID{run, copied.Target, copied.TargetColumn}
	if cached, isCached := d.runSnapshots[id]; isCached {
		return cached, nil
	}
	header, err := findHeader(d.view, run)
	if header == nil {
		return nil, err
	}
	var records []Copy
	if copied.isInferred && header.Kind == commit.KindWrite {
		records = []Copy{{Heads: header.Parents}}
	}
	for _, setting := range header.Settings {
		if strings.HasPrefix(setting.Key, formatTargetPrefix(copied.Copy)) {
			record, err := decodeCopyRecord(setting.Key, setting.Value)
			if err != nil {
				return nil, err
			} else if records = append(records, record.Copy); header.Kind != commit.KindWrite {
				records[len(records)-1].Heads = nil // those of a branch
			}
		}
	}
	for _, record := range records {
		snapshot := d.view.Store.GetGraph().Expand(record.Snapshot)
		for _, head := range record.Heads {
			ancestors, err := history.FindAncestors(d.ctx, d.view, head)
			if err != nil && !errors.Is(err, commitlog.ErrHistoryPending) { // the set then has the ancestors up to the gap
				return nil, err
			}
			snapshot.Unite(ancestors)
		}
		snapshots = append(snapshots, snapshot)
	}
	d.runSnapshots[id] = snapshots
	return snapshots, nil
}

// findLastInsert returns the last commit by which node has inserted a row that table shows.
func (d *drop) findLastInsert(table commit.TableID, node string) (last merge.Stamp, _ error) {
	err := d.view.ScanRows(table, func(_ []byte, record *merge.Record) error {
		if row := record.SelectLastRow(); row.IsShown() && row.Versions[0].Clock > last.Clock && d.view.GetNodeName(row.Versions[0].Dot) == node {
			last = row.Versions[0].Stamp
		}
		return d.ctx.Err()
	})
	return last, err
}
