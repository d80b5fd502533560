package schemachange

import (
	"errors"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
)

// A migration can clear the old table or column before it drops that. Those deletions or NULLs are no missed writes, but a write that
// they have superseded can be one. This file finds them.

// clearingTest reports whether version is a deletion or a NULL by which a migration has cleared the dropped object.
type clearingTest func(version *merge.Version) bool

func (d *drop) newClearingTest(copied objectCopy) (clearingTest, error) {
	clearings := slices.DeleteFunc(slices.Clone(d.clearings), func(record copyRecord) bool {
		return record.writer != copied.writer && copied.hasSeen(record.writer)
	})
	isRecorded := func(version *merge.Version) bool {
		return slices.ContainsFunc(clearings, func(record copyRecord) bool {
			return version.Dot == record.writer || d.column == nil && version.Clock > record.clock && d.view.GetNodeName(version.Dot) == d.view.GetNodeName(record.writer)
		})
	}
	if d.column != nil {
		return func(version *merge.Version) bool {
			return version.Column == d.column.ID && version.Value.IsNull() && isRecorded(version)
		}, nil
	}
	isOwn := func(dot causal.Dot) bool { return d.view.GetNodeName(dot) == copied.node }
	deletionCounts, insertCounts, err := d.countMoves(copied, isRecorded)
	ownDeletionCount, insertCount := 0, 0
	for dot, count := range deletionCounts {
		if isOwn(dot) {
			ownDeletionCount += count
		}
	}
	for _, count := range insertCounts {
		insertCount += count
	}
	// A commit, or the node of the copy, has moved rows if it has deleted as many as it has copied.
	hasNodeMovedRows := len(clearings) == 0 && d.view.GetTableCounts(d.table.ID).Rows == 0 || insertCount > 0 && ownDeletionCount >= insertCount
	return func(version *merge.Version) bool {
		deletionCount, insertCount := deletionCounts[version.Dot], insertCounts[version.Dot]
		return isDeletion(version) && (isRecorded(version) || deletionCount > 0 && (hasNodeMovedRows && isOwn(version.Dot) || insertCount > 0 && deletionCount >= insertCount))
	}, err
}

func isDeletion(version *merge.Version) bool {
	return version.Column == commit.PresenceColumn && version.IsDeletion()
}

// countMoves counts, by commit, the deletions since copied that isExcluded does not select and, if there are any, the rows that its target has gained.
func (d *drop) countMoves(copied objectCopy, isExcluded clearingTest) (deletionCounts, insertCounts map[causal.Dot]int, _ error) {
	deletionCounts, insertCounts = map[causal.Dot]int{}, map[causal.Dot]int{}
	err := d.view.ScanDeletedRows(d.table.ID, func(_ []byte, record *merge.Record) error {
		for _, version := range record.GetPresence() {
			if isDeletion(&version) && !version.HasFlag(merge.FlagRowless) && !isExcluded(&version) && !copied.hasSeen(version.Dot) {
				deletionCounts[version.Dot]++
			}
		}
		return d.ctx.Err()
	})
	if err == nil && len(deletionCounts) > 0 {
		err = d.view.ScanRows(copied.Target, func(_ []byte, record *merge.Record) error {
			if row := record.SelectLastRow(); row.IsShown() && (row.Versions[0].Dot == copied.writer || !copied.hasSeen(row.Versions[0].Dot)) {
				insertCounts[row.Versions[0].Dot]++
			}
			return d.ctx.Err()
		})
	}
	return deletionCounts, insertCounts, err
}

// rewindClearing returns row, of record, as it was before a commit cleared it, and that commit. It returns row and the zero Dot if none
// did, or if the node lacks the prior values.
func (d *drop) rewindClearing(record *merge.Record, row *merge.Row, isClearing clearingTest) (*merge.Row, causal.Dot, error) {
	index := slices.IndexFunc(row.Versions, func(version merge.Version) bool { return isClearing(&version) && !version.HasFlag(merge.FlagRowless) })
	if index < 0 {
		return row, causal.Dot{}, nil
	}
	clearing, past := row.Versions[index].Dot, new(merge.Record)
	supersessions, err := d.rows.GetHistory(d.table.ID, record.BirthKey, record)
	if err == nil {
		err = new(merge.NewTimeline(record, supersessions)).Rewind(past, func(dot causal.Dot) bool { return dot == clearing })
	}
	if errors.Is(err, commitlog.ErrHistoryPending) || errors.Is(err, merge.ErrContentCollected) {
		return row, causal.Dot{}, nil
	}
	return past.SelectRow(row.GetGeneration()), clearing, err
}

// omitReadWrites removes the cleared writes of changed that a later run of copied has read, since a table that is filled, copied and
// cleared many times has no other trace of that. counterpart is the row's copy, or nil.
func (d *drop) omitReadWrites(changed *changedRow, copied objectCopy, comparison *rowComparison, counterpart *merge.Row) (err error) {
	changed.writes = slices.DeleteFunc(changed.writes, func(write lateWrite) bool {
		if !write.isCleared || err != nil {
			return false
		}
		reader := copied.lastRun
		if counterpart != nil {
			reader = counterpart.Versions[0].Stamp
			if position := d.table.GetPosition(write.column); position >= 0 && comparison.targetPositions[position] >= 0 {
				register := counterpart.GetRegister(comparison.target.Columns[comparison.targetPositions[position]].ID)
				if len(register) > 0 {
					reader = register[0].Stamp
				}
			}
		}
		if reader.Dot == write.dot || reader.Clock < write.version.Clock {
			return false
		} else if d.view.IsOnPath(write.dot, reader.Dot) || d.view.IsPruned(reader.Dot) {
			return true
		}
		var ancestors *causal.CommitSet
		if ancestors = d.ancestors[reader.Dot]; ancestors == nil {
			if ancestors, err = history.FindAncestors(d.ctx, d.view, reader.Dot); errors.Is(err, commitlog.ErrHistoryPending) {
				err = nil // the set has the ancestors up to the gap
			}
			d.ancestors[reader.Dot] = ancestors
		}
		return ancestors.Covers(write.dot)
	})
	return err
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
