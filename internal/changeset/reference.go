package changeset

import (
	"cmp"

	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// EncodeReference returns the key components by which a child row refers to its parent. It is empty if
// one of them is NULL, which refers to nothing.
func EncodeReference(key *schema.ForeignKey, child []value.Value) string {
	return encodeComponents(key.Child, key.ChildIndex.Positions[:key.ColumnCount], child)
}

// EncodeReferenced is EncodeReference for the row that children refer to.
func EncodeReferenced(key *schema.ForeignKey, parent []value.Value) string {
	return encodeComponents(key.Parent, key.ParentIndex.Positions[:key.ColumnCount], parent)
}

func encodeComponents(table *schema.Table, positions []int, values []value.Value) string {
	components := make([]byte, 0, 64)
	for _, position := range positions {
		if values[position].IsNull() {
			return ""
		}
		components = table.Columns[position].Type.AppendKey(components, values[position])
	}
	return string(components)
}

// haveSameTarget reports whether two foreign keys refer to the same columns.
func haveSameTarget(left, right *schema.ForeignKey) bool {
	return left.ParentIndex == right.ParentIndex && left.ColumnCount == right.ColumnCount
}

// RefersToPrimaryKey reports whether a reference is the parent's row key.
func RefersToPrimaryKey(key *schema.ForeignKey) bool {
	return key.Parent != nil && key.ParentIndex == key.Parent.Primary && key.ColumnCount == len(key.ParentIndex.Positions)
}

// GetReferenceStamp returns the stamp of the latest commit that wrote the reference that child shows.
func GetReferenceStamp(key *schema.ForeignKey, child *merge.Row) merge.Stamp {
	return getReferenceVersion(key, child).Stamp
}

func getReferenceVersion(key *schema.ForeignKey, child *merge.Row) (latest *merge.Version) {
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		version := cmp.Or(child.FindShown(key.Child, key.Child.Columns[position]), &child.GetPresence()[0])
		if latest == nil || version.Clock >= latest.Clock {
			latest = version
		}
	}
	return latest
}
