package history

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file lists the values that a commit writes, and that a preview's rows and conflicts would not show.

// UnappliedValue is one of Preview.UnappliedValueCount.
type UnappliedValue struct {
	RowName
	Column     string          `json:"column_name"`
	Policy     schema.Policy   `json:"policy"`
	Value      json.RawMessage `json:"value"`
	ShownValue json.RawMessage `json:"shown_value"`
}

// addUnappliedValues takes a row that stays shown, with values after the commit. The time of its last update is no edit of its own.
func (b *tablePreviewBuilder) addUnappliedValues(before, after *merge.Row, values []value.Value) error {
	for position, shown := range values {
		column := b.table.Columns[position]
		if column.HasUpdateConflicts() || column.OnUpdate.IsSet() {
			continue
		}
		for _, version := range after.GetRegister(column.ID) {
			hasValue := func(other merge.Version) bool { return merge.HaveSameValue(column, other.Value, version.Value) }
			if merge.HaveSameValue(column, shown, version.Value) || slices.ContainsFunc(before.GetRegister(column.ID), hasValue) ||
				slices.Contains(after.AppendConflicts(nil, b.table, values), merge.Conflict{Kind: merge.ConflictUpdate, Subject: uint64(column.ID)}) {
				continue
			}
			if b.UnappliedValueCount++; b.details == nil || b.UnappliedValueCount > maxPreviewListLength || b.valueBytes > maxPreviewValueBytes {
				continue
			}
			name, err := NameRow(b.table, after.BirthKey, after)
			if err != nil {
				return err
			}
			listed := UnappliedValue{name, column.Name, column.Policy, encodeValue(column, version.Value), encodeValue(column, shown)}
			b.details.UnappliedValues, b.valueBytes = append(b.details.UnappliedValues, listed), b.valueBytes+len(listed.Value)+len(listed.ShownValue)
		}
	}
	return nil
}

// lazyContents maps the SHA-256 of a lazy value that only the previewed commit has to that value.
type lazyContents map[[sha256.Size]byte]value.Value

// findContent returns stored unless it is a reference to one of c.
func (c lazyContents) findContent(stored value.Value) value.Value {
	if stored.IsReference() && c[stored.GetReference().Hash] != nil {
		return c[stored.GetReference().Hash]
	}
	return stored
}

// AddNewContent makes a preview show content, a string that the commit computes, in place of its reference. No request can fetch it before the commit.
func (o *CommitOptions) AddNewContent(content value.Value) {
	byteCount := 0
	for _, added := range o.newContents {
		byteCount += len(added)
	}
	if !o.IncludesDetails || len(o.newContents) == maxPreviewListLength || byteCount > maxPreviewValueBytes {
		return
	} else if o.newContents == nil {
		o.newContents = lazyContents{}
	}
	o.newContents[sha256.Sum256(content.GetPayload())] = content
}
