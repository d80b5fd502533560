package schema

import (
	"slices"
	"strings"
	"sync"
)

// ViewSources is what the names in a view of formats 1 to 4 could mean at its creation. Replay derives it.
type ViewSources struct {
	DatabaseName string
	// Sources has each table and view whose name occurs in the text.
	Sources []ViewSource

	resolution        sync.Once
	resolvedStatement string
	resolutionErr     error
}

// ViewSource has either View or the columns of a table.
type ViewSource struct {
	DatabaseName, Name string
	View               *StoredObject
	// FormerColumnNames lists all that its columns have had. A rename or drop that precedes the view in replay can be concurrent with it.
	ColumnNames, FormerColumnNames []string
}

// GetResolvedStatement calls resolve once, and returns its result.
func (v *ViewSources) GetResolvedStatement(resolve func() (string, error)) (string, error) {
	v.resolution.Do(func() { v.resolvedStatement, v.resolutionErr = resolve() })
	return v.resolvedStatement, v.resolutionErr
}

// withSources returns created, an object of database, with its Sources.
func (s *state) withSources(database databaseState, created StoredObject) StoredObject {
	if created.Kind != ObjectView || created.HasResolvedNames {
		return created
	}
	for _, earlier := range database.objects { // a revert creates a dropped view again
		if earlier.definition.Statement == created.Statement && earlier.definition.CreatedUnixMicros == created.CreatedUnixMicros && created.CreatedUnixMicros != 0 {
			created.Sources = earlier.definition.Sources
			return created
		}
	}
	text := normalizeNames(created.Statement) // a "//" comment of formats 1 and 2 can hold a quote, so tokens would be wrong
	isNamed := func(name string) bool { return strings.Contains(text, normalizeNames(name)) }
	var sources []ViewSource
	for _, table := range s.tables {
		if holder := s.databases[table.name.database]; table.drop == nil && !holder.isDropped && isNamed(table.name.name) {
			sources = append(sources, table.describeSource(holder.name))
		}
	}
	for _, holder := range s.databases {
		for _, object := range holder.objects {
			if view := object.definition; view.Kind == ObjectView && !object.isDropped && !holder.isDropped && isNamed(view.Name) {
				sources = append(sources, ViewSource{DatabaseName: holder.name, Name: view.Name, View: &view})
			}
		}
	}
	// Under one name, the table and then the first view stands.
	slices.SortStableFunc(sources, func(left, right ViewSource) int {
		return strings.Compare(strings.ToLower(left.DatabaseName+"\x00"+left.Name), strings.ToLower(right.DatabaseName+"\x00"+right.Name))
	})
	created.Sources = &ViewSources{DatabaseName: database.name, Sources: sources}
	return created
}

func (t *tableState) describeSource(databaseName string) ViewSource {
	source := ViewSource{DatabaseName: databaseName, Name: t.name.name}
	for _, column := range t.columns {
		if source.FormerColumnNames = append(source.FormerColumnNames, column.heldNames...); column.drop == nil && !column.isHidden {
			source.ColumnNames = append(source.ColumnNames, column.Name)
		}
	}
	return source
}

// normalizeNames removes the case and the quotes, which a quoted name doubles.
func normalizeNames(text string) string {
	return strings.ToLower(strings.ReplaceAll(strings.ReplaceAll(text, "`", ""), `"`, ""))
}
