package api

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store"
)

// TableList is the response of GET /tables.
type TableList struct {
	Tables []Table `json:"tables"`
}

// Table describes a live table.
type Table struct {
	Database   string        `json:"database"`
	Name       string        `json:"name"`
	Columns    []TableColumn `json:"columns"`
	PrimaryKey []string      `json:"primary_key"` // empty if the table declares none
	References []Reference   `json:"references"`
	// UniqueReferences has the foreign keys that refer to other columns than a primary key.
	UniqueReferences []Reference `json:"unique_references,omitempty"`
	// FormerChildren names the readable tables that referred to this one by a foreign key that is dropped, alone or with its table.
	FormerChildren []string `json:"former_children,omitempty"`
	// IsOutsideScope is true for a full_only table on a scoped node, which holds none of its rows.
	IsOutsideScope bool  `json:"outside_scope,omitempty"`
	RowCount       int64 `json:"row_count"`
	ConflictCount  int64 `json:"conflict_count"`
	IsLocal        bool  `json:"local"`
	// CanUpdate is true if the account has UPDATE on the table.
	CanUpdate bool `json:"can_update"`
}

// TableColumn describes a column of a table.
type TableColumn struct {
	Name    string        `json:"name"`
	Type    string        `json:"type"`
	NotNull bool          `json:"not_null"`
	Policy  schema.Policy `json:"policy"`
}

// Reference describes a foreign key whose Columns hold the ParentColumns of a table.
type Reference struct {
	Columns       []string `json:"columns"`
	Database      string   `json:"database"`
	Table         string   `json:"table_name"`
	ParentColumns []string `json:"parent_columns"`
}

// listTables lists the tables that the account can read.
func (s *Server) listTables(c *call) (TableList, error) {
	query := c.readParameters()
	return readView(s, query, func(view *store.View) (TableList, error) {
		list := TableList{Tables: []Table{}}
		rules, err := s.loadScopeRules(view)
		if err != nil {
			return list, err
		}
		canSelect := func(table *schema.Table) bool {
			return c.privileges.HasPrivilege(sql.PrivilegeType_Select, Target{table.DatabaseName, query.getText("branch")}.getSQLName(), table.Name)
		}
		for _, database := range view.GetCatalog().Databases {
			databaseName := Target{database.Name, query.getText("branch")}.getSQLName()
			for _, table := range database.Tables {
				if canSelect(table) {
					described := describeTable(table, view.GetTableCounts(table.ID))
					described.CanUpdate = c.privileges.HasPrivilege(sql.PrivilegeType_Update, databaseName, table.Name)
					described.IsOutsideScope = rules[table.ID] != nil && rules[table.ID].Kind == scope.KindFullOnly
					for _, key := range view.GetCatalog().ListFormerReferences(table) {
						if canSelect(key.Child) && !slices.Contains(described.FormerChildren, key.Child.Name) {
							described.FormerChildren = append(described.FormerChildren, key.Child.Name)
						}
					}
					list.Tables = append(list.Tables, described)
				}
			}
		}
		return list, nil
	})
}

// loadScopeRules returns nil on a full node.
func (s *Server) loadScopeRules(view *store.View) (map[commit.TableID]*scope.Rule, error) {
	if view.GetScope() == nil {
		return nil, nil
	}
	definitions, err := s.node.Engine.GetScopeAuthority().GetScopeDefinitions()
	if err != nil {
		return nil, err
	}
	return scope.NewRules(view.GetCatalog(), definitions).ByTable, nil
}

func describeTable(table *schema.Table, counts store.TableCounts) Table {
	described := Table{
		Database: table.DatabaseName, Name: table.Name, PrimaryKey: []string{}, References: []Reference{},
		RowCount: counts.Rows, IsLocal: table.IsLocal,
	}
	if !table.IsLocal {
		described.ConflictCount = counts.Conflicts
	}
	for _, column := range table.Columns {
		if !column.Hidden {
			described.Columns = append(described.Columns, TableColumn{Name: column.Name, Type: column.Type.String(), NotNull: column.NotNull, Policy: column.Policy})
		}
	}
	for _, position := range table.Primary.Positions {
		if column := table.Columns[position]; !column.Hidden {
			described.PrimaryKey = append(described.PrimaryKey, column.Name)
		}
	}
	for _, key := range table.ForeignKeys {
		reference := Reference{
			Columns: schema.GetColumnNames(key.ChildIndex.Columns[:key.ColumnCount]), Database: key.Parent.DatabaseName, Table: key.Parent.Name,
			ParentColumns: schema.GetColumnNames(key.ParentIndex.Columns[:key.ColumnCount]),
		}
		if cascade.RefersToPrimaryKey(key) {
			described.References = append(described.References, reference)
		} else {
			described.UniqueReferences = append(described.UniqueReferences, reference)
		}
	}
	return described
}

// findTable returns the live table that the query's parameters table, database and branch name.
func (s *Server) findTable(query *parameters) (*schema.Table, error) {
	databaseName, tableName := query.getTarget().getDatabaseName(), query.getText("table")
	return readView(s, query, func(view *store.View) (*schema.Table, error) {
		if database := view.GetCatalog().GetDatabase(databaseName); database != nil && database.GetTable(tableName) != nil {
			return database.GetTable(tableName), nil
		}
		return nil, history.NewError(history.ErrNotFound, "database %s has no table %q; create it with `meshdb sql` first", databaseName, tableName)
	})
}
