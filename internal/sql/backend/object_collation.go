package backend

import (
	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
)

// GetObjectCollation returns the collation of the literals of object.
func GetObjectCollation(object *schema.StoredObject) sql.CollationID {
	return parseCollation(object.Collation)
}

// FindObjectCollation is GetObjectCollation for a name. It returns the connection's collation if there is no such object.
func FindObjectCollation(ctx *sql.Context, databaseName string, kind schema.ObjectKind, name string) sql.CollationID {
	if database, err := FindDatabaseDefinition(ctx, databaseName); err == nil && database.GetObject(kind, name) != nil {
		return GetObjectCollation(database.GetObject(kind, name))
	}
	return ctx.GetCollation()
}
