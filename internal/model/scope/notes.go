package scope

import (
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/schema"
)

// ListNotes returns what an administrator should know of rule, as clauses.
func (r *Rules) ListNotes(rule *Rule) (notes []string) {
	var names []string
	for _, key := range rule.Candidates {
		names = append(names, key.Name)
	}
	if names != nil {
		notes = append(notes, fmt.Sprintf("the foreign keys %s lead to the root, so it is full_only until mesh_set_scope_table names one", strings.Join(names, ", ")))
	}
	if !rule.HasMembers() {
		return notes
	}
	for _, key := range rule.Table.ForeignKeys {
		if key.Parent != nil && r.ByTable[key.Parent.ID].Kind == KindFullOnly {
			notes = append(notes, fmt.Sprintf("scoped nodes cannot set foreign key %s until table %s is shared", key.Name, key.Parent.Name))
		}
	}
	isGenerated := func(position int) bool {
		return rule.Table.Columns[position].AutoIncrement || HasRandomDefault(rule.Table.Columns[position])
	}
	if rule.Positions != nil && !rule.IsInPrimaryKey() && !slices.ContainsFunc(rule.Table.Primary.Positions, isGenerated) {
		notes = append(notes, "its primary key is not generated, so a scoped node can insert the key of a row that it lacks, which opens a conflict")
	}
	return notes
}

// HasRandomDefault reports whether column is a hidden key, or its default has a UUID.
func HasRandomDefault(column *schema.Column) bool {
	return column.Hidden || strings.Contains(strings.ToLower(column.Default.Text), "uuid(")
}
