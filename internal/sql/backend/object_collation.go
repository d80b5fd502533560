package backend

import (
	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
)

// CollationSession is a session that knows whether its client has chosen collation_connection.
type CollationSession interface {
	// GetConnectionCollation returns that of the client, also inside a stored program. isChosen is false for the server's default.
	GetConnectionCollation() (_ sql.CollationID, isChosen bool)
}

// GetObjectCollation returns the collation of the literals of object. One whose creator's is unknown has the collation that
// its own format gave this client.
func GetObjectCollation(ctx *sql.Context, object *schema.StoredObject) sql.CollationID {
	if session, isKnown := ctx.Session.(CollationSession); isKnown && object.IsCollationAssumed {
		if collation, isChosen := session.GetConnectionCollation(); isChosen || object.FollowsCaller {
			return collation
		}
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
