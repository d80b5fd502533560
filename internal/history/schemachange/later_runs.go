package schemachange

import (
	"cmp"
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
// a cleared write can have been read by the last run before its clearing, if that had no condition.
func (d *drop) omitReadWrites(changed *changedRow, copied objectCopy, comparison *rowComparison, counterpart *merge.Row) (err error) {
	changed.writes = slices.DeleteFunc(changed.writes, func(write lateWrite) bool {
		var runs []causal.Dot
		switch position := d.table.GetPosition(write.column); {
		case write.isHidden:
		case counterpart == nil && write.isCleared:
			runs = changed.clearing.runs
		case counterpart != nil && position >= 0:
			runs = []causal.Dot{counterpart.Versions[0].Dot}
			if other := comparison.targetPositions[position]; other >= 0 && len(counterpart.GetRegister(comparison.target.Columns[other].ID)) > 0 {
				runs[0] = counterpart.GetRegister(comparison.target.Columns[other].ID)[0].Dot
			}
		}
		return slices.ContainsFunc(runs, func(run causal.Dot) bool {
			snapshots, listErr := d.listRunSnapshots(copied, run)
			err = cmp.Or(err, listErr)
			return len(snapshots) > 0 && !slices.ContainsFunc(snapshots, func(snapshot runSnapshot) bool {
				return !snapshot.Covers(write.dot) || counterpart == nil && (!snapshot.isUnfiltered || snapshot.Covers(changed.clearing.dot))
			})
		})
	})
	return err
}

// runSnapshot is the commits that a statement has read.
type runSnapshot struct {
	*causal.CommitSet
	isUnfiltered bool
}

type runID struct {
	dot          causal.Dot
	target       commit.TableID
	targetColumn commit.ColumnID
}

// listRunSnapshots returns what the commit run has read in each of its statements with the source and target of copied. A commit's parents
// can be later than that.
func (d *drop) listRunSnapshots(copied objectCopy, run causal.Dot) (snapshots []runSnapshot, _ error) {
	id := runID{run, copied.Target, copied.TargetColumn}
	if cached, isCached := d.runSnapshots[id]; isCached {
		return cached, nil
	}
	header, err := findHeader(d.view, run)
	if header == nil {
		return nil, err
	}
	var records []Copy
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
		snapshots = append(snapshots, runSnapshot{snapshot, record.IsUnfiltered})
	}
	d.runSnapshots[id] = snapshots
	return snapshots, nil
}
