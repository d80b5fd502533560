package schemachange

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
)

// A migration can clear the old table or column before it drops that. Those deletions or NULLs are no missed writes, but a write that
// they have superseded can be one. This file finds them.

// clearing is a commit that has deleted rows of the dropped table, or set its column to NULL.
type clearing struct {
	dot causal.Dot
	// isStep is true for a step of the migration. Any other clearing is a missed write itself.
	isStep bool
	// isMove is true if the commit has copied exactly the rows that it deleted.
	isMove bool
	// isLast is true if the commit is the last of RecordClearing on its node.
	isLast bool
	// runs lists the last runs of the copy before the commit.
	runs []causal.Dot
}

// clearings holds those of one copy, by commit.
type clearings map[causal.Dot]*clearing

// rowSet summarizes the rows that a commit has deleted or inserted. keySum is zero unless the copy has the keys of its source.
type rowSet struct {
	rowCount int
	keySum   uint64
	clock    causal.Clock
}

func (s rowSet) add(version *merge.Version, key string) rowSet {
	return rowSet{s.rowCount + 1, s.keySum + xxhash.Sum64String(key), version.Clock}
}

// isRemoval reports whether version deletes its row or, in the drop of a column, sets that to NULL.
func (d *drop) isRemoval(version *merge.Version) bool {
	if d.column != nil {
		return version.Column == d.column.ID && version.Value.IsNull()
	}
	return isDeletion(version) && !version.HasFlag(merge.FlagRowless)
}

func isDeletion(version *merge.Version) bool {
	return version.Column == commit.PresenceColumn && version.IsDeletion()
}

func (d *drop) findClearings(copied objectCopy, comparison *rowComparison) (clearings, error) {
	found := clearings{}
	if d.column != nil && len(d.clearingRecords) == 0 {
		return found, nil
	}
	removals, refillClocks, err := d.collectRemovals(copied, comparison)
	if err != nil || len(removals) == 0 {
		return found, err
	}
	inserts, insertCount, ownDeletionCount := map[causal.Dot]rowSet{}, 0, 0
	if d.column == nil {
		if inserts, err = d.collectInserts(copied, comparison); err != nil {
			return nil, err
		}
	}
	var ownDeletions []ownDeletion
	var last causal.Dot
	for dot, removed := range removals {
		if removed.clock > removals[last].clock {
			last = dot
		}
		header, err := findHeader(d.view, dot)
		if err != nil {
			return nil, err
		}
		record, isLast, err := d.findClearingRecord(dot, header)
		node, inserted := d.view.GetNodeName(dot), inserts[dot]
		switch {
		case err != nil:
			return nil, err
		case inserted.rowCount == removed.rowCount && inserted.keySum == removed.keySum && (comparison.hasKey() || hasRun(header, copied)):
			found[dot] = &clearing{dot: dot, isStep: true, isMove: true}
		case record == nil && node == copied.node && d.column == nil:
			deletion, err := d.findDeletion(header)
			if err != nil {
				return nil, err
			}
			ownDeletions, ownDeletionCount = append(ownDeletions, ownDeletion{deletion, removed, dot}), ownDeletionCount+removed.rowCount
		case record != nil:
			found[dot] = &clearing{dot: dot, isLast: isLast, runs: append(record.Runs, dot)}
			// An application's is that of another node, one that new values follow, or one that precedes the copy.
			if (node == copied.node || node == d.view.Store.GetOptions().Node) && refillClocks[node] < removed.clock {
				if found[dot].isStep, err = d.followsCopy(dot, removed.clock, copied); err != nil {
					return nil, err
				}
			}
		}
	}
	for dot, inserted := range inserts {
		if found[dot] == nil || !found[dot].isMove {
			insertCount += inserted.rowCount
		}
	}
	// The node of the copy has moved rows if it has emptied the table, or deleted as many as were copied.
	isLastOwn := slices.ContainsFunc(ownDeletions, func(deletion ownDeletion) bool { return deletion.dot == last })
	if len(d.clearingRecords) == 0 && d.view.GetTableCounts(d.table.ID).Rows == 0 && isLastOwn || insertCount > 0 && ownDeletionCount >= insertCount {
		steps := selectSteps(ownDeletions)
		for _, deletion := range ownDeletions {
			// No setting records the copy of a scan, nor then the connection of a deletion.
			isStep := steps[deletion.dot] && (deletion.Connection != 0 || !copied.FollowsTableScan)
			found[deletion.dot] = &clearing{dot: deletion.dot, isStep: isStep, runs: []causal.Dot{copied.lastRun.Dot}}
		}
	}
	return found, nil
}

// collectRemovals returns the removals that copied has not seen, by commit, and the clock of each node's last insert or value that is still shown.
func (d *drop) collectRemovals(copied objectCopy, comparison *rowComparison) (removals map[causal.Dot]rowSet, refillClocks map[string]causal.Clock, _ error) {
	removals, refillClocks = map[causal.Dot]rowSet{}, map[string]causal.Clock{}
	var projection merge.Projection
	err := d.view.ScanRows(d.table.ID, func(birthKey []byte, record *merge.Record) error {
		for row := range record.IterateRows() {
			for index := range row.Versions {
				switch version := &row.Versions[index]; {
				case copied.hasSeen(version.Dot):
				case d.isRemoval(version):
					values, err := projection.GetHiddenValues(d.table, birthKey, row)
					if err != nil {
						return err
					}
					removals[version.Dot] = removals[version.Dot].add(version, comparison.encodeSourceKey(values))
				case row.IsShown() && (d.column == nil && version.Column == commit.PresenceColumn || d.column != nil && version.Column == d.column.ID):
					node := d.view.GetNodeName(version.Dot)
					refillClocks[node] = max(refillClocks[node], version.Clock)
				}
			}
		}
		return d.ctx.Err()
	})
	return removals, refillClocks, err
}

// collectInserts returns the rows that the target of copied has gained, by commit.
func (d *drop) collectInserts(copied objectCopy, comparison *rowComparison) (map[causal.Dot]rowSet, error) {
	inserts := map[causal.Dot]rowSet{}
	var projection merge.Projection
	err := d.view.ScanRows(copied.Target, func(birthKey []byte, record *merge.Record) error {
		row := record.SelectLastRow()
		if !row.IsShown() || row.Versions[0].Dot != copied.writer && copied.hasSeen(row.Versions[0].Dot) {
			return d.ctx.Err()
		}
		values, err := projection.GetHiddenValues(comparison.target, birthKey, row)
		if key := ""; err == nil {
			if comparison.hasKey() {
				key = comparison.encodeTargetKey(values)
			}
			inserts[row.Versions[0].Dot] = inserts[row.Versions[0].Dot].add(&row.Versions[0], key)
		}
		return cmp.Or(err, d.ctx.Err())
	})
	return inserts, err
}

// findClearingRecord returns nil unless RecordClearing has recorded the commit dot for the dropped object. header is nil if the log lacks it.
func (d *drop) findClearingRecord(dot causal.Dot, header *commit.Header) (_ *copyRecord, isLast bool, _ error) {
	if index := slices.IndexFunc(d.clearingRecords, func(record copyRecord) bool { return record.writer == dot }); index >= 0 {
		return &d.clearingRecords[index], true, nil
	}
	for index := 0; header != nil && index < len(header.Settings); index++ {
		if setting := header.Settings[index]; strings.HasPrefix(setting.Key, formatTargetPrefix(Copy{Source: d.table.ID})) {
			if record, err := decodeCopyRecord(setting.Key, setting.Value); err != nil || d.isClearingRecord(&record) {
				return &record, false, err
			}
		}
	}
	return nil, false, nil
}

func (d *drop) isClearingRecord(record *copyRecord) bool {
	return record.Target == 0 && (d.column == nil && record.SourceColumns == nil || d.column != nil && slices.Contains(record.SourceColumns, d.column.ID))
}

// hasRun reports whether the commit of header, which can be nil, has run a recorded statement with the source and target of copied.
func hasRun(header *commit.Header, copied objectCopy) bool {
	return header != nil && slices.ContainsFunc(header.Settings, func(setting commit.Setting) bool {
		return strings.HasPrefix(setting.Key, formatTargetPrefix(copied.Copy))
	})
}

// followsCopy reports whether the commit dot, which has clock, has seen the record of copied, or else the creation of its target.
func (d *drop) followsCopy(dot causal.Dot, clock causal.Clock, copied objectCopy) (bool, error) {
	creation, creationClock := d.view.GetCatalog().GetCreation(copied.Target, copied.TargetColumn)
	order, err := loadCommitOrder(d.ctx, d.view, dot)
	if order == nil {
		return clock > creationClock && d.view.GetNodeName(dot) == copied.node, err
	}
	return order.isAncestor(cmp.Or(copied.writer, creation)), err
}

// isOwnWrite reports whether the drop hides version, and the connection of copied has written it.
func (d *drop) isOwnWrite(version *merge.Version, copied objectCopy) bool {
	return copied.isOwnCommit(version.Dot) && d.dropsColumn(version.Column.GetOwner())
}

// rewindClearings returns row, of record, as it was before the commits of found cleared it, or the connection of copied wrote it, and one of those. It returns row and nil if none
// did, and row and that commit if the node lacks the prior values.
func (d *drop) rewindClearings(record *merge.Record, row *merge.Row, copied objectCopy, found clearings) (*merge.Row, *clearing, error) {
	var undone []causal.Dot
	for index := range row.Versions {
		if version := &row.Versions[index]; found[version.Dot] != nil && d.isRemoval(version) || d.isOwnWrite(version, copied) {
			undone = append(undone, version.Dot)
		}
	}
	if undone == nil {
		return row, nil, nil
	}
	past, first := new(merge.Record), cmp.Or(found[undone[0]], &clearing{dot: undone[0]})
	supersessions, err := d.rows.GetHistory(d.table.ID, record.BirthKey, record)
	timeline := merge.NewTimeline(record, supersessions)
	if err == nil {
		err = timeline.Rewind(past, func(dot causal.Dot) bool { return slices.Contains(undone, dot) || copied.isOwnCommit(dot) })
	}
	if errors.Is(err, commitlog.ErrHistoryPending) || errors.Is(err, merge.ErrContentCollected) || err == nil && !timeline.HasRecord(undone[0]) {
		return row, first, nil
	}
	return past.SelectRow(row.GetGeneration()), first, err
}
