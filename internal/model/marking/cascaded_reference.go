package marking

import (
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// markCascade applies to a row that stays live. If the commit takes the value that it referred to from its parent, the new reference is no
// person's choice for this row, and a policy must not prefer it to one.
func (c childReference) markCascade() {
	previous := referencedValue{c.key, cascade.EncodeReference(c.key, c.valuesBefore)}
	if c.valuesAfter == nil || c.isKept() || c.parentChanges[previous] == nil {
		return
	}
	for index, write := range c.operation.Writes {
		if column := merge.FindColumn(c.key.Child, write.Column); column != nil && !column.HasUpdateConflicts() && c.isOwnWrite(write) {
			c.operation.Writes[index].Marks = commit.NewMarks(append(write.Marks.GetList(), merge.CascadeMark))
		}
	}
}
