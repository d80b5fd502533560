// Package cascade follows foreign keys from row to row. Apply runs the referential actions of a change, for SQL and
// for resolutions. Restoration finds the rows that undoing a deletion involves, for resolutions and for the garbage
// collection that must keep them. Callers supply the rows.
package cascade

import (
	"cmp"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// EncodeReference returns the key components by which a child row refers to its parent. It is empty if
// child is nil or one of them is NULL, which refers to nothing.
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
		if values == nil || values[position].IsNull() {
			return ""
		}
		components = table.Columns[position].Type.AppendKey(components, values[position])
	}
	return string(components)
}

// RefersToPrimaryKey reports whether a reference is the parent's row key.
func RefersToPrimaryKey(key *schema.ForeignKey) bool {
	return key.RefersToUniqueKey() && key.ParentIndex == key.Parent.Primary
}

// GetReferenceVersion returns the latest of the versions that hold the reference that child shows.
func GetReferenceVersion(key *schema.ForeignKey, child *merge.Row) *merge.Version {
	return getLatestVersion(key.Child, key.ChildIndex.Positions[:key.ColumnCount], child)
}

// GetReferencedVersion is GetReferenceVersion for the row that children refer to.
func GetReferencedVersion(key *schema.ForeignKey, parent *merge.Row) *merge.Version {
	return getLatestVersion(key.Parent, key.ParentIndex.Positions[:key.ColumnCount], parent)
}

func getLatestVersion(table *schema.Table, positions []int, row *merge.Row) (latest *merge.Version) {
	for _, position := range positions {
		version := cmp.Or(row.FindShown(table, table.Columns[position]), &row.GetPresence()[0])
		if row.HasKeyVersion() && slices.Contains(table.Primary.Positions, position) {
			version = row.GetKeyRank()
		}
		if latest == nil || version.Clock >= latest.Clock {
			latest = version
		}
	}
	return latest
}

// CopyReference returns a child with only the columns of key, which refers to parent and does not alias it, or nil if no value fits them.
func CopyReference(key *schema.ForeignKey, parent []value.Value) []value.Value {
	if EncodeReferenced(key, parent) == "" {
		return nil
	}
	child, _ := computeChild(key, actionCascade, make([]value.Value, len(key.Child.Columns)), parent)
	for position := range child {
		child[position] = slices.Clone(child[position])
	}
	return child
}
