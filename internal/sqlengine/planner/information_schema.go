package planner

import (
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
)

// unsharedDatabase gives each statement its own copy of a table of information_schema. The analyzer stores in such a table the
// procedures that the statement's account can see.
type unsharedDatabase struct{ sql.Database }

func (d unsharedDatabase) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	table, exists, err := d.Database.GetTableInsensitive(ctx, name)
	if shared := reflect.ValueOf(table); shared.Kind() == reflect.Pointer {
		copied := reflect.New(shared.Type().Elem())
		copied.Elem().Set(shared.Elem())
		table = copied.Interface().(sql.Table)
	}
	return table, exists, err
}
