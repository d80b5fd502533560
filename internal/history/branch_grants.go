package history

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/lexer"
	"meshdb/internal/model/schema"
)

// GrantCoverage tells whether a privilege on one present object applies to what a branch or an earlier state has under its name.
type GrantCoverage struct {
	Present, Other *schema.Catalog
	// HasPrivilege answers for the present names, and takes an empty table for the whole database.
	HasPrivilege func(database, table string) bool
}

// CoversTable takes a table or view. It is false for one that was replaced, or renamed unless HasPrivilege accepts its present name.
func (c GrantCoverage) CoversTable(databaseName, name string) bool {
	database := c.Other.GetDatabase(databaseName)
	if database != nil && database.GetObject(schema.ObjectView, name) != nil {
		return c.coversDefinition(database, database.GetObject(schema.ObjectView, name), map[*schema.StoredObject]bool{})
	}
	for _, table := range c.Other.Tables { // the past and the conflicts of a dropped table have its last name
		if strings.EqualFold(table.Name, name) && strings.EqualFold(table.DatabaseName, databaseName) &&
			(table.Drop == nil || database == nil || database.GetTable(name) == nil) && !c.coversStoredTable(table) {
			return false
		}
	}
	return true
}

func (c GrantCoverage) coversStoredTable(table *schema.Table) bool {
	present := c.Present.Tables[table.ID]
	if present == nil {
		return true
	}
	name := getGrantedName(c.Present, present)
	return strings.EqualFold(present.DatabaseName, table.DatabaseName) && strings.EqualFold(name, table.Name) || c.HasPrivilege(present.DatabaseName, name)
}

// coversColumns is false if the name of a used column of table now means another column, unless HasPrivilege accepts the table.
func (c GrantCoverage) coversColumns(table *schema.Table, isUsed func(name string) bool) bool {
	present := c.Present.Tables[table.ID]
	return present == nil || !slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		holder := present.GetColumn(column.Name)
		return holder != nil && holder.ID != column.ID && isUsed(column.Name)
	}) || c.HasPrivilege(present.DatabaseName, getGrantedName(c.Present, present))
}

// coversDefinition is false if object or anything that it uses was replaced. Each identifier in its text that can name an object counts as a use.
func (c GrantCoverage) coversDefinition(owner *schema.Database, object *schema.StoredObject, isVisited map[*schema.StoredObject]bool) bool {
	if isVisited[object] {
		return true
	} else if isVisited[object] = true; c.Present.HasReplacedObject(owner.ID, object) {
		return false
	}
	hasIdentifier, isNamed := newNameMatchers(object, c.Other)
	isUsedColumn := func(name string) bool { return hasIdentifier(name) || object.Sources != nil } // a view of formats 1 to 4 can have a star
	for _, database := range c.Other.Databases {
		if database != owner && !isNamed(database.Name) {
			continue
		} else if slices.ContainsFunc(database.Tables, func(table *schema.Table) bool {
			return isNamed(table.Name) && (!c.coversStoredTable(table) || !c.coversColumns(table, isUsedColumn))
		}) {
			return false
		}
		for _, used := range database.Objects {
			isUsable := used.Kind != schema.ObjectTrigger && (used.Kind != schema.ObjectProcedure || object.Kind != schema.ObjectView)
			if isUsable && isNamed(used.Name) && !c.coversDefinition(database, used, isVisited) {
				return false
			}
		}
	}
	return true
}

// newNameMatchers returns the tests of whether the text of object can have an identifier, and can have it as the name of a database or of
// an object in one. A name whose qualifier is no database of catalog is a column.
func newNameMatchers(object *schema.StoredObject, catalog *schema.Catalog) (hasIdentifier, namesObject func(name string) bool) {
	identifiers, objectNames, text := map[string]bool{}, map[string]bool{}, strings.ToLower(object.Statement)
	if strings.Contains(text, "//") { // such a comment of formats 1 and 2 can hold a quote, so tokens would be wrong
		hasIdentifier = func(name string) bool {
			return strings.Contains(text, strings.ToLower(name)) || strings.ContainsAny(name, "`\"")
		}
		return hasIdentifier, hasIdentifier
	}
	tokens := slices.Collect(lexer.ScanTokens(text, sql.NewSqlModeFromString(object.SQLMode).ParserOptions()))
	followsTable := false
	for index, token := range tokens {
		if token.Kind != lexer.Word && token.Kind != lexer.QuotedName {
			followsTable = followsTable && token.Text == "."
			continue
		}
		identifier := lexer.UnquoteName(token.Text)
		databaseName, _, _ := strings.Cut(identifier, "@")
		identifiers[identifier] = true
		if index == 0 || tokens[index-1].Text != "." || !followsTable {
			objectNames[identifier], objectNames[databaseName] = true, true
		}
		followsTable = catalog.GetDatabase(databaseName) == nil
	}
	return func(name string) bool { return identifiers[strings.ToLower(name)] }, func(name string) bool { return objectNames[strings.ToLower(name)] }
}
