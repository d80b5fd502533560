package schemachange

import (
	"errors"
	"slices"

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
