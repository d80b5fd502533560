package marking

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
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

// isClearedWrite reports whether write is a last value with the reference that the transaction cleared before it deleted the row.
func (c childReference) isClearedWrite(write commit.Write) bool {
	return c.isOwnWrite(write) && slices.Contains(write.Marks.GetList(), merge.ClearedMark)
}

// storeClearedReferences replaces each value with merge.ClearedMark by the NULL that it stands for.
func storeClearedReferences(operation *commit.Operation) {
	for index, write := range operation.Writes {
		if marks := merge.ReferenceMarks(write.Marks.GetList()); write.IsLastValue() && slices.Contains(marks, merge.ClearedMark) {
			operation.Writes[index].Value, operation.Writes[index].Marks = value.Null, commit.NewMarks(marks.ReplaceSubject(merge.ClearedMark.Subject))
		}
	}
}
