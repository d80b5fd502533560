package scope

import "slices"

// ListEquivalentChanges returns changes, none of them void, from which NewDefinitions derives the decisions of d. Each dispute is settled by
// what it allows. The earlier roots are included, because RootClock and HasOtherRoots depend on them.
func (d *Definitions) ListEquivalentChanges() []Change {
	changes := slices.DeleteFunc(slices.Clone(d.changes), func(change Change) bool { return change.Root == nil || change.IsVoid })
	for _, heads := range d.headsByKey {
		if combined, _ := combineHeads(heads); combined.Root == nil && combined.GetKey() != "" {
			combined.IsVoid = false
			changes = append(changes, combined)
		}
	}
	slices.SortFunc(changes, compareChanges)
	return changes
}
