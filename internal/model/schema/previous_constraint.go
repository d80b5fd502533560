package schema

import (
	"cmp"
	"reflect"
	"slices"

	"meshdb/internal/model/causal"
)

// FindPreviousDropClock returns the clock of the last drop of a constraint like the UNIQUE index or enforced check that change, which c
// includes, adds. It is zero if there was none, and causal.MaxClock if that drop is only planned.
func (c *Catalog) FindPreviousDropClock(change *Change) (clock causal.Clock) {
	table := c.state.tables[change.Table]
	for _, other := range table.indexes {
		if added := change.NewIndex; added != nil && added.Unique && other.isDropped && other.definition.Unique &&
			slices.Equal(getColumnIDs(other.definition.Columns), getColumnIDs(added.Columns)) && slices.Equal(other.definition.PrefixLengths, added.PrefixLengths) {
			clock = max(clock, cmp.Or(other.dropClock, causal.MaxClock))
		}
	}
	for _, other := range table.checks {
		if added := change.NewCheck; added != nil && other.isDropped && !other.definition.NotEnforced && reflect.DeepEqual(other.definition.Expression, added.Expression) {
			clock = max(clock, cmp.Or(other.dropClock, causal.MaxClock))
		}
	}
	return clock
}
