package api

import (
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// PastRow is the response of GET /past-row.
type PastRow struct {
	history.PastRow
	// Tables has the replicated tables of that state, without counts. It includes the later foreign keys between their columns.
	Tables []Table `json:"tables"`
}

func (s *Server) findPastRow(c *call) (PastRow, error) {
	query := c.readParameters()
	return readView(s, query, func(view *store.View) (found PastRow, err error) {
		if found.PastRow, err = history.FindPastRow(view, query.getRowSelector(), query.getText("as_of")); err != nil {
			return found, err
		}
		found.Tables = []Table{}
		for _, database := range found.Catalog.Databases {
			for _, table := range database.Tables {
				if !table.IsLocal {
					found.Tables = append(found.Tables, describePastTable(found.Catalog, table, view.GetCatalog().Tables[table.ID]))
				}
			}
		}
		return found, nil
	})
}

// describePastTable describes table, of catalog. present is its latest definition, or nil.
func describePastTable(catalog *schema.Catalog, table, present *schema.Table) Table {
	described := describeTable(table, store.TableCounts{})
	for _, key := range catalog.ListFormerReferences(table) {
		if !slices.Contains(described.FormerChildren, key.Child.Name) {
			described.FormerChildren = append(described.FormerChildren, key.Child.Name)
		}
	}
	for index := 0; present != nil && index < len(present.ForeignKeys); index++ {
		key := present.ForeignKeys[index]
		if key.Parent == nil || slices.ContainsFunc(table.ForeignKeys, func(other *schema.ForeignKey) bool { return other.ID == key.ID }) {
			continue
		}
		parent := catalog.Tables[key.Parent.ID]
		columns, parentColumns := listPastNames(table, key.ChildIndex.Columns[:key.ColumnCount]), listPastNames(parent, key.ParentIndex.Columns[:key.ColumnCount])
		if columns != nil && parentColumns != nil {
			described.UniqueReferences = append(described.UniqueReferences, Reference{columns, parent.DatabaseName, parent.Name, parentColumns})
		}
	}
	return described
}

// listPastNames returns the names of columns in table, an earlier definition of theirs. It returns nil if table is nil or lacks one.
func listPastNames(table *schema.Table, columns []schema.ColumnReference) (names []string) {
	for _, column := range columns {
		if table == nil || table.Drop != nil || table.GetPosition(column.ID) < 0 {
			return nil
		}
		names = append(names, table.Columns[table.GetPosition(column.ID)].Name)
	}
	return names
}
