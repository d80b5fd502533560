package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/schema"
)

// MySQL does not examine the foreign keys of a table whose engine lacks them, so installers contain invalid ones. This file omits
// those. A valid one is enforced under every engine.

func lacksForeignKeys(engineName string) bool {
	return slices.Contains([]string{"myisam", "aria", "memory", "heap", "archive", "csv"}, strings.ToLower(engineName))
}

// OmitsInvalidForeignKeys returns the option of that name for a new table.
func OmitsInvalidForeignKeys(creation *plan.CreateTable) bool {
	engineName, _ := creation.TableOpts["engine"].(string)
	return lacksForeignKeys(engineName)
}

// SetEngine applies ALTER TABLE ... ENGINE = engineName.
func SetEngine(ctx *sql.Context, name TableName, engineName string) error {
	table, branchName, err := findTableDefinition(ctx, name.Database, name.Name)
	if err != nil || table.OmitsInvalidForeignKeys == lacksForeignKeys(engineName) {
		return err
	}
	options := table.TableOptions
	options.OmitsInvalidForeignKeys = lacksForeignKeys(engineName)
	return changeSchema(ctx, branchName, schema.AlterTable(table.ID, options))
}

// omitsForeignKey returns true, after a warning, if options allow an invalid key and its parent table or columns do not exist.
func omitsForeignKey(ctx *sql.Context, options schema.TableOptions, key *sql.ForeignKeyConstraint) bool {
	if !options.OmitsInvalidForeignKeys || !checksForeignKeys(ctx) || key.IsSelfReferential() {
		return false
	}
	parent, _, err := findTableDefinition(ctx, key.ParentDatabase, key.ParentTable)
	isInvalid := sql.ErrTableNotFound.Is(err) ||
		err == nil && slices.ContainsFunc(key.ParentColumns, func(name string) bool { return parent.GetColumn(name) == nil })
	if isInvalid {
		ctx.Warn(mysql.ERUnknownError, "the foreign key is omitted, because %s (%s) does not exist and the ENGINE of table %s has no foreign keys in MySQL",
			key.ParentTable, strings.Join(key.ParentColumns, ", "), key.Table)
	}
	return isInvalid
}
