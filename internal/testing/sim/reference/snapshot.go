package reference

import (
	"fmt"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// The conflict kinds.
const (
	KindUpdate     = "update"
	KindDelete     = "delete"
	KindForeignKey = "foreign_key"
	KindUnique     = "unique"
	KindCheck      = "check"
	KindSchema     = "schema"
)

// Conflict is an open conflict of a row.
type Conflict struct {
	Kind string
	Row  RowID
	// Subject is the ID of the column or constraint, if the conflict has one.
	Subject uint64
	// Value is the key components that a foreign_key or unique conflict is about.
	Value string
}

// IsConstraintBreak reports whether a local write that opens the conflict is refused.
func (c Conflict) IsConstraintBreak() bool { return c.Kind != KindUpdate && c.Kind != KindDelete }

// Snapshot is what a node shows.
type Snapshot struct {
	Catalog *schema.Catalog
	// Rows holds the shown rows of live tables.
	Rows      map[RowID][]value.Value
	Conflicts map[Conflict]bool
}

// NewSnapshot returns a snapshot without rows.
func NewSnapshot(catalog *schema.Catalog) Snapshot {
	return Snapshot{catalog, map[RowID][]value.Value{}, map[Conflict]bool{}}
}

// DescribeRow names a row in a failure message.
func (s Snapshot) DescribeRow(id RowID) string {
	return fmt.Sprintf("%s[%x/%d]", s.Catalog.Tables[id.Table].Name, id.Key, id.Generation)
}

// DiffRows describes, in sorted lines, how the rows of actual differ from those of s.
func (s Snapshot) DiffRows(actual Snapshot) (differences []string) {
	for id, expected := range s.Rows {
		if !slices.EqualFunc(expected, actual.Rows[id], slices.Equal) {
			differences = append(differences, fmt.Sprintf("row %s is %v, expected %v", s.DescribeRow(id), actual.Rows[id], expected))
		}
	}
	for id, values := range actual.Rows {
		if s.Rows[id] == nil {
			differences = append(differences, fmt.Sprintf("row %s is %v, expected no row", actual.DescribeRow(id), values))
		}
	}
	slices.Sort(differences)
	return differences
}

// DiffConflicts describes, in sorted lines, how the conflicts of actual differ from those of s.
func (s Snapshot) DiffConflicts(actual Snapshot) []string {
	differences := append(s.describeConflictsNotIn(actual, "missing"), actual.describeConflictsNotIn(s, "unexpected")...)
	slices.Sort(differences)
	return differences
}

func (s Snapshot) describeConflictsNotIn(other Snapshot, label string) (descriptions []string) {
	for conflict := range s.Conflicts {
		if !other.Conflicts[conflict] {
			descriptions = append(descriptions, fmt.Sprintf("%s %s conflict of %s, subject %d, value %x",
				label, conflict.Kind, s.DescribeRow(conflict.Row), conflict.Subject, conflict.Value))
		}
	}
	for _, conflict := range s.Catalog.Conflicts {
		if !slices.ContainsFunc(other.Catalog.Conflicts, func(candidate schema.Conflict) bool { return candidate.ID == conflict.ID }) {
			descriptions = append(descriptions, fmt.Sprintf("%s schema conflict of %q", label, conflict.Statement))
		}
	}
	return descriptions
}
