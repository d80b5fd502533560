package backend

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
)

// FindDatabaseDefinition returns a database as the session's transaction sees it, whatever the account's privileges. It is
// empty if the database does not exist.
func FindDatabaseDefinition(ctx *sql.Context, name string) (*schema.Database, error) {
	found, err := findDatabase(ctx, name)
	if sql.ErrDatabaseNotFound.Is(err) {
		return &schema.Database{}, nil
	} else if err != nil {
		return nil, err
	}
	return found.getDefinition(ctx)
}

// IsSystemTable reports whether each database has a system table of that name.
func IsSystemTable(name string) bool {
	_, exists := systemTables[strings.ToLower(name)]
	return exists
}

// GetViewStatement returns the CREATE VIEW that go-mysql-server binds for view.
func GetViewStatement(view *schema.StoredObject) string { return convertView(view).CreateViewStatement }
