package schema

import (
	"slices"

	"meshdb/internal/model/value"
)

// A stored value is converted directly to the latest type, so a second retype writes the cells that would otherwise change. No commit can
// write the rows of a node-local table. Each such cell names the last LocalRetype that its writer had, and a reader applies the later ones.

// LocalRetype is a change of the type of a node-local column that could hold values of an earlier type.
type LocalRetype struct {
	// Mark is a part of the change's ID, and not zero.
	Mark              uint32
	previous, desired *value.Type
	isReverted        bool
}

// completeLocalRetype precedes the application of change, a modification of column.
func (t *tableState) completeLocalRetype(column *columnState, change *Change) {
	isRetype := t.createdOptions.IsLocal && column.mayHoldOtherTypes && !t.isKeyColumn(column.id) && !change.NewColumn.Type.Equals(column.Type)
	change.ConvertsLocalRows, change.RevertsLocalRetype = isRetype && !change.isInverse, isRetype && change.isInverse
}

// addLocalRetype precedes the application of change, a modification of c.
func (c *columnState) addLocalRetype(change *Change) {
	if change.ConvertsLocalRows {
		c.localRetypes = append(slices.Clip(c.localRetypes), LocalRetype{Mark: uint32(change.ID) | 1, previous: change.Expected.Column.Type, desired: change.NewColumn.Type})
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

// ApplyLocalRetypes converts stored to the type that each of c.LocalRetypes after the one with mark has replaced, if it fits. Zero precedes
// all, and an unknown mark follows all.
func (c *Column) ApplyLocalRetypes(stored value.Value, mark uint32) value.Value {
	isLater := mark == 0
	for _, retype := range c.LocalRetypes {
		if isLater && !retype.isReverted {
			if converted, fits := retype.previous.Coerce(stored); fits {
				stored = converted
			}
		}
		isLater = isLater || retype.Mark == mark
	}
	return stored
}

func hasSameLocalRetypes(left, right *Column) bool {
	return slices.EqualFunc(left.LocalRetypes, right.LocalRetypes, func(a, b LocalRetype) bool { return a.Mark == b.Mark && a.isReverted == b.isReverted })
}
