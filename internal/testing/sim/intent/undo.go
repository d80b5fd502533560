package intent

import "slices"

// CheckUndo returns how what the node shows, once it has reverted its last commit, differs from what it showed before that commit, which is
// target's. A cell can differ only if target is no transaction, the node had conflicts, and one of them now holds its value.
func (s Step) CheckUndo(target *Request) (losses []Loss) {
	before, after := target.step.Before, s.After
	isExact := target.isWrite || len(before.Conflicts) == 0
	isInConflict := func(cell Cell) bool {
		// The conflict of a duplicate key lists only the hidden row.
		return !isExact && (after.countHeld(cell.Value) > 0 || before.isInHiddenDuplicate(cell.Value) && after.hasDuplicateKey(cell.Table, []int{cell.Key}))
	}
	for _, cell := range before.Cells {
		isOutranked := !isExact && before.HoldsValue(cell.Value) && s.isSettled(cell.Value, after, func(request *Request) bool {
			return s.Knows(request) && slices.ContainsFunc(request.values, func(written Value) bool { return written.Column == cell.Column && after.ShowsValue(written) })
		}) // the policy has settled that conflict
		if !slices.Contains(after.Cells, cell) && !isInConflict(cell) && !isOutranked {
			losses = append(losses, newLoss(InexactUndo, "%s of row %d did not return", cell.Value, cell.Tag))
		}
	}
	for _, cell := range after.Cells {
		isPreferred := !isExact && s.Policies[cell.Column] != "" && before.HoldsValue(cell.Value) // and has settled that conflict
		if !slices.Contains(before.Cells, cell) && !isInConflict(cell) && !isPreferred {
			losses = append(losses, newLoss(InexactUndo, "%s of row %d was not shown before", cell.Value, cell.Tag))
		}
	}
	for _, reference := range after.References {
		if slices.Contains(before.Cells, reference.Child) && !slices.ContainsFunc(before.References, func(earlier Reference) bool {
			return earlier.Child == reference.Child && earlier.ParentTable == reference.ParentTable && earlier.ParentKey == reference.ParentKey
		}) &&
			(isExact || !after.hasConflict(reference.Child)) {
			losses = append(losses, newLoss(InexactUndo, "row %d did not refer to %d before", reference.Child.Tag, reference.ParentKey))
		}
	}
	for _, open := range before.Conflicts {
		for _, held := range open.Values {
			if held.Name != "" && held.Number != 0 && after.countHeld(held)+after.countShown(held) == 0 && after.Columns[held.Column] && !s.isSettled(held, after, s.Knows) {
				losses = append(losses, newLoss(InexactUndo, "%s did not return to a conflict", held))
			}
		}
	}
	return losses
}
