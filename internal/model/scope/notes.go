package scope

import (
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/schema"
)

// ListNotes returns what an administrator should know of rule, as clauses.
func (r *Rules) ListNotes(rule *Rule) (notes []string) {
	if names := rule.candidateNames; rule.Kind == KindFullOnly && len(names) > 1 {
		notes = append(notes, fmt.Sprintf("the foreign keys %s lead or led to the root, so it is full_only until mesh_set_scope_table names one", strings.Join(names, ", ")))
	} else if rule.Kind == KindFullOnly && len(names) == 1 {
		notes = append(notes, fmt.Sprintf("its foreign key %s does not refer to the primary key of a table that scopes hold, so it is full_only", names[0]))
	}
	if rule.unsharedPredecessor != nil {
		notes = append(notes, "a shared table had its name, but it has other columns or references, so it is not shared until mesh_set_scope_table says so")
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

// listWithheldTables returns the sorted names of the tables that are full_only although they lead to the root or replace a shared one, and have no rule.
func (r *Rules) listWithheldTables() (names []string) {
	for _, rule := range r.Ordered {
		if rule.Kind == KindFullOnly && (len(rule.candidateNames) > 0 || rule.unsharedPredecessor != nil) {
			names = append(names, rule.Table.DatabaseName+"."+rule.Table.Name)
		}
	}
	slices.Sort(names)
	return names
}

// ListWarnings returns the overlapping changes, the loss of the root and the withheld tables, which an administrator must end.
func (r *Rules) ListWarnings() []string {
	warnings := slices.Clone(r.Definitions.Disputes)
	if root := r.Definitions.Root; root != nil && r.Root == nil {
		warnings = append(warnings, fmt.Sprintf("the root column %s.%s was dropped, so scopes hold only shared tables until mesh_set_scope_root sets one", root.Table.Name, root.Column.Name))
	}
	if names := r.listWithheldTables(); names != nil {
		warnings = append(warnings, "no scope holds rows of these tables until mesh_set_scope_table sets their rules: "+strings.Join(names, ", "))
	}
	return warnings
}

// HasRandomDefault reports whether column is a hidden key, or its default has a UUID.
func HasRandomDefault(column *schema.Column) bool {
	return column.Hidden || strings.Contains(strings.ToLower(column.Default.Text), "uuid(")
}
