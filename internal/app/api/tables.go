package api

import (
	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// TableList is the response of GET /tables.
type TableList struct {
	Tables []Table `json:"tables"`
}

// Table describes a live table.
type Table struct {
	Database      string        `json:"database"`
	Name          string        `json:"name"`
	Columns       []TableColumn `json:"columns"`
	PrimaryKey    []string      `json:"primary_key"` // empty if the table declares none
	References    []Reference   `json:"references"`
	RowCount      int64         `json:"row_count"`
	ConflictCount int64         `json:"conflict_count"`
	IsLocal       bool          `json:"local"`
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

// Reference describes a foreign key whose columns hold the primary key of a table.
type Reference struct {
	Columns  []string `json:"columns"`
	Database string   `json:"database"`
	Table    string   `json:"table_name"`
}

// listTables lists the tables that the account can read.
func (s *Server) listTables(c *call) (TableList, error) {
	query := c.readParameters()
	return readView(s, query, func(view *store.View) (TableList, error) {
		list := TableList{Tables: []Table{}}
		for _, database := range view.GetCatalog().Databases {
			databaseName := Target{database.Name, query.getText("branch")}.getSQLName()
			for _, table := range database.Tables {
				if c.privileges.HasPrivilege(sql.PrivilegeType_Select, databaseName, table.Name) {
					described := describeTable(table, view.GetTableCounts(table.ID))
					described.CanUpdate = c.privileges.HasPrivilege(sql.PrivilegeType_Update, databaseName, table.Name)
					list.Tables = append(list.Tables, described)
				}
			}
		}
		return list, nil
	})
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
		if cascade.RefersToPrimaryKey(key) {
			columns := schema.GetColumnNames(key.ChildIndex.Columns[:key.ColumnCount])
			described.References = append(described.References, Reference{columns, key.Parent.DatabaseName, key.Parent.Name})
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
