package schema

import (
	"fmt"
	"slices"

	"meshdb/internal/model/commit"
)

// render returns e's text with each reference named by getName. e must be valid.
func (e Expression) render(getName func(commit.ColumnID) string) Expression {
	if len(e.Columns) == 0 {
		return e
	}
	names := make([]string, len(e.Columns))
	for i, id := range e.Columns {
		names[i] = getName(id)
	}
	template, _ := e.parse()
	e.Text = template.Render(names)
	return e
}

// getCanonicalText returns text that does not depend on the names of e's columns.
func (e Expression) getCanonicalText() string {
	return e.render(func(id commit.ColumnID) string { return fmt.Sprint(id) }).Text + formatFlag(e.NamesCurrentCollation, " VERSION 2") +
		formatFlag(e.ComparesLikeQuery, " QUERY RULES")
}

func (e Expression) isEquivalent(other Expression) bool {
	return e.getCanonicalText() == other.getCanonicalText()
}

// getColumnName returns a column's current or last name. Only a malformed change names an unknown column.
func (t *tableState) getColumnName(id commit.ColumnID) string {
	if column := t.findColumn(id); column != nil {
		return column.Name
	}
	return fmt.Sprintf("column_%d", id)
}

func (t *tableState) showReferences(references []ColumnReference) []ColumnReference {
	shown := slices.Clone(references)
	for i, reference := range shown {
		if column := t.findColumn(reference.ID); column != nil {
			shown[i].Name = column.Name
		}
	}
	return shown
}

func (t *tableState) showColumn(definition ColumnDefinition) ColumnDefinition {
	for _, e := range definition.getExpressions() {
		*e = e.render(t.getColumnName)
	}
	return definition
}

func (t *tableState) showIndex(definition IndexDefinition) IndexDefinition {
	definition.Columns = t.showReferences(definition.Columns)
	return definition
}

func (t *tableState) showCheck(definition CheckDefinition) CheckDefinition {
	definition.Expression = definition.Expression.render(t.getColumnName)
	return definition
}

func (s *state) showForeignKey(child *tableState, definition ForeignKeyDefinition) ForeignKeyDefinition {
	definition.Columns = child.showReferences(definition.Columns)
	if parent := s.tables[definition.ParentID]; parent != nil {
		definition.ParentDatabase, definition.ParentTable = s.databases[parent.name.database].name, parent.name.name
		definition.ParentColumns = parent.showReferences(definition.ParentColumns)
	}
	return definition
}
