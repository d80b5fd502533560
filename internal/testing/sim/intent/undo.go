package intent

import (
	"fmt"
	"slices"
)

// CheckUndo describes how after, which a node shows once it has reverted its last commit, differs from before, which it
// showed before that commit. A cell can differ only if the node had conflicts, and one of them now holds its value.
func CheckUndo(before, after *Observation) (losses []string) {
	isInConflict := func(cell Cell) bool { return len(before.Conflicts) > 0 && after.countHeld(cell.Value) > 0 }
	for _, cell := range before.Cells {
		if !slices.Contains(after.Cells, cell) && !isInConflict(cell) {
			losses = append(losses, fmt.Sprintf("%s of row %d did not return", cell.Value, cell.Tag))
		}
	}
	for _, cell := range after.Cells {
		if !slices.Contains(before.Cells, cell) && !isInConflict(cell) {
			losses = append(losses, fmt.Sprintf("%s of row %d was not shown before", cell.Value, cell.Tag))
		}
	}
	for _, reference := range after.References {
		if slices.Contains(before.Cells, reference.Child) && !slices.ContainsFunc(before.References, func(earlier Reference) bool {
			return earlier.Child == reference.Child && earlier.ParentKey == reference.ParentKey
		}) &&
			(len(before.Conflicts) == 0 || !after.hasConflict(reference.Child)) {
			losses = append(losses, fmt.Sprintf("row %d did not refer to %d before", reference.Child.Tag, reference.ParentKey))
		}
	}
	for _, open := range before.Conflicts {
		for _, held := range open.Values {
			if held.Name != "" && held.Number != 0 && after.countHeld(held)+after.countShown(held) == 0 && after.Columns[held.Column] {
				losses = append(losses, fmt.Sprintf("%s did not return to a conflict", held))
			}
		}
	}
	return losses
}
