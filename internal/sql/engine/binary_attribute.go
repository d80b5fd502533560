package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// hasBinaryAttribute reports whether definition declares a column such as VARCHAR(9) BINARY.
func hasBinaryAttribute(definition *sqlparser.DDL) bool {
	return definition != nil && definition.TableSpec != nil && slices.ContainsFunc(definition.TableSpec.Columns, func(column *sqlparser.ColumnDefinition) bool {
		return column.Type.BinaryCollate
	})
}

// resolveBinaryAttributes gives such columns the character set of inherited, without which go-mysql-server drops the attribute. inherited is
// the collation of the altered table, or of the database of a new one. The result is a copy, because a prepared statement can keep definition.
func resolveBinaryAttributes(definition *sqlparser.DDL, inherited sql.CollationID) *sqlparser.DDL {
	if !hasBinaryAttribute(definition) || slices.ContainsFunc(definition.TableSpec.TableOpts, func(option *sqlparser.TableOption) bool {
		return strings.EqualFold(option.Name, "character set") || strings.EqualFold(option.Name, "collate") // the plan builder applies those
	}) {
		return definition
	}
	definition = syntax.CopyTree(definition, nil)
	for _, column := range definition.TableSpec.Columns {
		if declared := &column.Type; declared.BinaryCollate && declared.Charset == "" && declared.Collate == "" {
			declared.Charset = inherited.CharacterSet().Name()
		}
	}
	return definition
}

// resolveCreatedColumns is resolveBinaryAttributes for statement, which executes definition.
func resolveCreatedColumns(ctx *sql.Context, statement parsedStatement, definition *sqlparser.DDL) parsedStatement {
	if hasBinaryAttribute(definition) && definition.Action == sqlparser.CreateStr {
		databaseName := cmp.Or(definition.Table.DbQualifier.String(), ctx.GetCurrentDatabase())
		statement.tree = resolveBinaryAttributes(definition, backend.GetDatabaseCollation(ctx, databaseName))
	}
	return statement
}
