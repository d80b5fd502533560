package schema

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
)

// A stored value is converted directly to the latest type, so a second retype writes the cells that would otherwise change. No commit can
// write the rows of a node-local table. A reader applies each LocalRetype that is later than the cell, and a write of the row stores the result.

// LocalRetype is a change of the type of a node-local column that could hold values of an earlier type.
type LocalRetype struct {
	clock             causal.Clock
	previous, desired *value.Type
	isReverted        bool
}

// completeLocalRetype precedes the application of change, a modification of column.
func (t *tableState) completeLocalRetype(column *columnState, change *Change) {
	isRetype := t.createdOptions.IsLocal && column.mayHoldOtherTypes && !t.isKeyColumn(column.id) && !change.NewColumn.Type.Equals(column.Type)
	change.ConvertsLocalRows, change.RevertsLocalRetype = isRetype && !change.isInverse, isRetype && change.isInverse
}

// addLocalRetype precedes the application of change, a modification of c.
func (c *columnState) addLocalRetype(change *Change, clock causal.Clock) {
	if change.ConvertsLocalRows {
		c.localRetypes = append(slices.Clip(c.localRetypes), LocalRetype{clock: clock, previous: change.Expected.Column.Type, desired: change.NewColumn.Type})
		return
	}
	for index := len(c.localRetypes) - 1; index >= 0 && change.RevertsLocalRetype; index-- {
		if retype := c.localRetypes[index]; !retype.isReverted && retype.previous.Equals(change.NewColumn.Type) && retype.desired.Equals(change.Expected.Column.Type) {
			c.localRetypes = slices.Clone(c.localRetypes)
			c.localRetypes[index].isReverted = true
			return
		}
	}
}

// ApplyLocalRetypes converts stored to the type that each of c.LocalRetypes after writeClock has replaced, if it fits.
func (c *Column) ApplyLocalRetypes(stored value.Value, writeClock causal.Clock) value.Value {
	for _, retype := range c.LocalRetypes {
		if retype.clock > writeClock && !retype.isReverted {
			if converted, fits := retype.previous.Coerce(stored); fits {
				stored = converted
			}
		}
	}
	return stored
}

func hasSameLocalRetypes(left, right *Column) bool {
	return slices.EqualFunc(left.LocalRetypes, right.LocalRetypes, func(a, b LocalRetype) bool { return a.clock == b.clock && a.isReverted == b.isReverted })
}
