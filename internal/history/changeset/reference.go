package changeset

import (
	"meshdb/internal/model/schema"
)

// haveSameTarget reports whether two foreign keys refer to the same columns.
func haveSameTarget(left, right *schema.ForeignKey) bool {
	return left.ParentIndex == right.ParentIndex && left.ColumnCount == right.ColumnCount
}
