package changeset

import (
	"cmp"
	"context"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// A key update of formats 2 and 3 is the deletion of a row and the insert of a copy. This file relates the two.

// findOriginalName returns plannedRow.original.
func (p *recordPlanner) findOriginalName(row draftedRow) parentName {
	last := row.after
	if !last.IsShown() {
		last = row.getLastRow()
	}
	sources := last.ReadMoves().ListSources()
	if len(sources) == 0 {
		return parentName{}
	}
	// A copy has the identity of its original only if the update reused a key.
	identity := last.GetIdentity(row.record.Key)
	if identity == merge.GetDefaultIdentity(row.record.Key, row.generation) {
		identity = sources[len(sources)-1]
	}
	return parentName{table: p.table.ID, identity: identity}
}

// findReplacedRows returns the deleted rows whose identity a copy has after the change, or that are copies of a row which is live then.
// The change has given their children to that row, and so need not keep them.
func (p *Plan) findReplacedRows(deleted map[parentName][]rowHandle) map[rowHandle]bool {
	replaced := map[rowHandle]bool{}
	for _, live := range p.selectRows(func(row *plannedRow) bool { return row.isLive && row.identity != 0 }) {
		for _, row := range deleted[parentName{table: live.record.table.ID, identity: live.getRow().identity}] {
			replaced[row] = replaced[row] || row != live
		}
	}
	return replaced
}

// groupCopies returns the planned rows that are copies, by plannedRow.original.
func (p *Plan) groupCopies() map[parentName][]rowHandle {
	copies := map[parentName][]rowHandle{}
	for _, copied := range p.selectRows(func(row *plannedRow) bool { return row.original.identity != 0 }) {
		copies[copied.getRow().original] = append(copies[copied.getRow().original], copied)
	}
	return copies
}

func isLiveRow(row rowHandle) bool { return row.getRow().isLive }

// listRemovedWithCopies returns the removals of the children that a branch removed with a copy of parent. If no copy remains, that is each
// deleted child that the view shows under parent, because the plan can lack the copy.
func (x *removalIndex) listRemovedWithCopies(parent rowHandle) (removals []removal) {
	if x.copies == nil {
		x.copies = x.plan.groupCopies()
	}
	names := parent.getRow().names
	for _, copied := range x.copies[names[0]] {
		if copied.getRow().isPrivate {
			removals = append(removals, x.listRemovals(slices.Concat(names, copied.getRow().names), copied.getRow().causes)...)
		}
	}
	if parent.getRow().isMoved && !slices.ContainsFunc(x.copies[names[0]], isLiveRow) {
		removals = append(removals, x.listRemovals(names, []causal.Dot{anyCause})...)
	}
	return removals
}

// omitMovesOfDeletedRows makes a plain deletion of each move whose copy the branch has deleted. A concurrent move would otherwise only
// compete with it, and show the row without the children that the branch removed.
func (p *Plan) omitMovesOfDeletedRows() error {
	moved := p.selectRows(func(row *plannedRow) bool { return row.isMoved && row.wasLive && !row.isLive })
	if len(moved) == 0 {
		return nil
	}
	copiesByName := p.groupCopies()
	for _, row := range moved {
		copies := copiesByName[row.getRow().names[0]]
		index := slices.IndexFunc(copies, func(copied rowHandle) bool { return copied.getRow().isPrivate && !copied.getRow().isMoved })
		if index < 0 || slices.ContainsFunc(copies, isLiveRow) {
			continue
		} else if err := p.constrainRow(row, func(constraint *merge.RowConstraint) { constraint.CopyDeletion = copies[index].getRow().causes[0] }); err != nil {
			return err
		}
	}
	return nil
}

// FindShownCopies returns the visible rows of table that are copies, by each name that they had under a previous key; see
// legacymove.Presence.ListSources. A key records only its last move, so it scans the table.
func FindShownCopies(ctx context.Context, view *store.View, table commit.TableID) (map[uint32][]merge.RowID, error) {
	copies := map[uint32][]merge.RowID{}
	return copies, view.ScanRows(table, func(_ []byte, record *merge.Record) error {
		for row := range record.IterateRows() {
			for _, name := range row.ReadMoves().ListSources() {
				if row.IsVisible() {
					copies[name] = append(copies[name], row.GetID())
				}
			}
		}
		return ctx.Err()
	})
}

// contestCopies gives the pending deletion of each row that has moved away to its shown copies, so that the conflict names the row and can delete it.
func (p *Plan) contestCopies(ctx context.Context) (err error) {
	copiesByTable := map[*schema.Table]map[uint32][]merge.RowID{}
	for _, original := range p.selectRows(func(row *plannedRow) bool { return row.hasMovedAway }) {
		table, causes := original.record.table, original.getRow().causes
		if len(causes) == 0 {
			causes = []causal.Dot{{}}
		}
		if copiesByTable[table] == nil && err == nil {
			copiesByTable[table], err = FindShownCopies(ctx, p.view, table.ID)
		}
		for _, id := range copiesByTable[table][merge.GetDefaultIdentity(original.record.Key, original.generation)] {
			if planned := p.findRow(table.ID, id); err == nil && (planned == nil || planned.isLive) {
				err = cmp.Or(p.constrainRow(original, func(constraint *merge.RowConstraint) { constraint.HasShownCopy = true }),
					p.constrainRow(p.addRow(table, id), func(constraint *merge.RowConstraint) { constraint.OriginalDeletions = causes }))
			}
		}
	}
	return cmp.Or(err, p.contestReturnedOriginals())
}

// contestReturnedOriginals gives a pending deletion to each row that the revert of a move returns, if its copy was deleted and can have no conflict.
func (p *Plan) contestReturnedOriginals() (err error) {
	isDeleted := map[parentName]bool{}
	for _, copied := range p.selectRows(func(row *plannedRow) bool { return len(row.deletedCopySources) > 0 }) {
		for _, name := range copied.getRow().deletedCopySources {
			isDeleted[parentName{table: copied.record.table.ID, identity: name}] = true
		}
	}
	for _, original := range p.selectRows(func(row *plannedRow) bool {
		return len(isDeleted) > 0 && row.isLive && !row.wasLive &&
			isDeleted[parentName{table: row.record.table.ID, identity: merge.GetDefaultIdentity(row.record.Key, row.generation)}]
	}) {
		err = cmp.Or(err, p.constrainRow(original, func(constraint *merge.RowConstraint) { constraint.OriginalDeletions = []causal.Dot{{}} }))
	}
	return err
}
