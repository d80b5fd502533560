package backend

import (
	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
)

// CollationSession is a session that knows whether its client has chosen collation_connection.
type CollationSession interface {
	// GetChosenCollation returns sql.Collation_Unspecified if the connection has the server's default.
	GetChosenCollation() sql.CollationID
}

// GetObjectCollation returns the collation of the literals of object. One whose creator's is unknown keeps following a client that has
// chosen a collation, as it did in formats 1 to 4.
func GetObjectCollation(ctx *sql.Context, object *schema.StoredObject) sql.CollationID {
	if session, isKnown := ctx.Session.(CollationSession); isKnown && object.IsCollationAssumed && session.GetChosenCollation() != sql.Collation_Unspecified {
		return session.GetChosenCollation()
	}
	return parseCollation(object.Collation)
}

// FindObject returns nil if the database has no such object.
func FindObject(ctx *sql.Context, databaseName string, kind schema.ObjectKind, name string) *schema.StoredObject {
	database, err := FindDatabaseDefinition(ctx, databaseName)
	if err != nil {
		return nil
	}
	return database.GetObject(kind, name)
}
