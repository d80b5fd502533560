package changeset

import (
	"slices"

	"meshdb/internal/model/merge"
)

// A key update of formats 2 and 3 is the deletion of a row and the insert of a copy. This file relates the two for their children.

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

// listRemovedWithCopies returns the removals of the children that a branch removed with a copy of parent.
func (x *removalIndex) listRemovedWithCopies(parent rowHandle) (removals []removal) {
	if x.copies == nil {
		x.copies = map[parentName][]rowHandle{}
		for _, copied := range x.plan.selectRows(func(row *plannedRow) bool { return row.isPrivate && row.original.identity != 0 }) {
			x.copies[copied.getRow().original] = append(x.copies[copied.getRow().original], copied)
		}
	}
	names := parent.getRow().names
	for _, copied := range x.copies[names[0]] {
		removals = append(removals, x.listRemovals(slices.Concat(names, copied.getRow().names), copied.getRow().causes)...)
	}
	return removals
}
