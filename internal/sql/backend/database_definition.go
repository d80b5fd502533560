package backend

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/syntax"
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

// GetViewStatement returns the CREATE VIEW that go-mysql-server binds for a view of databaseName. The binder finds that database in the view's name.
func GetViewStatement(ctx *sql.Context, databaseName string, view *schema.StoredObject) string {
	text := syntax.ReadDefinition(convertView(view).CreateViewStatement, getParserOptions(view)).QualifyName(databaseName).String()
	if GetCurrentUser(view) != "" {
		text = syntax.MarkDefiner(text)
	}
	return syntax.MarkCollation(text, GetObjectCollation(ctx, view))
}

// GetCurrentUser returns the Definer that CURRENT_USER() means in view. It is empty for the caller, as in each view of formats 1 to 4.
func GetCurrentUser(view *schema.StoredObject) string {
	if !view.HasResolvedNames {
		return ""
	}
	return view.Definer
}

// GetDatabaseCollation returns the default collation of a database.
func GetDatabaseCollation(ctx *sql.Context, name string) sql.CollationID {
	databaseName, branchName := SplitDatabaseName(name)
	return (&database{name: databaseName, branchName: branchName}).GetCollation(ctx)
}

// CreateObject adds object to a database. It fails with errExists if the name is taken.
func CreateObject(ctx *sql.Context, databaseName string, object schema.StoredObject, errExists error) error {
	found, err := findDatabase(ctx, databaseName)
	if err != nil {
		return err
	}
	return found.createObject(ctx, object, errExists)
}

// DropObject drops an object of a database. It fails with errMissing if there is none.
func DropObject(ctx *sql.Context, databaseName string, kind schema.ObjectKind, name string, errMissing error) error {
	found, err := findDatabase(ctx, databaseName)
	if err != nil {
		return err
	}
	return found.dropObject(ctx, kind, name, errMissing)
}

// FindTable returns the stored or temporary table that a name means, or nil if it cannot be resolved.
func FindTable(ctx *sql.Context, name sqlparser.TableName) *schema.Table {
	table, _, _ := findTableDefinition(ctx, cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()), name.Name.String()) // the plan builder reports the error
	return table
}
