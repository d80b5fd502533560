package backend

import (
	"net/url"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/expression"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file chooses the version of a column's collation; see value.Collation. A declared column gets the current one, unless its
// comment has legacyCollationOption or its keys must equal those of a column with version 1.

// legacyCollationOption is shown at the end of a column's comment, so that a dump keeps the version. The catalog has it in the type.
const legacyCollationOption = "mesh:collation_version=1"

func formatColumnComment(column *schema.Column) string {
	if !column.Type.HasLegacyCollation() {
		return column.FormatComment()
	}
	return appendCommentOption(column.FormatComment(), legacyCollationOption)
}

func appendCommentOption(comment, option string) string {
	if comment == "" {
		return option
	}
	return comment + " " + option
}

// applyCollationOption is the inverse of formatColumnComment.
func applyCollationOption(column *schema.ColumnDefinition) {
	if comment, isLegacy := strings.CutSuffix(column.Comment, legacyCollationOption); isLegacy {
		column.Comment, column.Type = strings.TrimSuffix(comment, " "), column.Type.WithLegacyCollation(true)
	}
}

// legacyExpressionsOption is shown at the end of a table's comment. It precedes a URL query that names the checks, generated columns and
// defaults in which a collation has version 1.
const legacyExpressionsOption = legacyCollationOption + "&"

// binaryLiteralsPrefix precedes the kind of an expression that lacks only schema.Expression.ComparesLikeQuery.
const binaryLiteralsPrefix = "binary_"

func formatTableComment(table *schema.Table) string {
	names := url.Values{}
	addIfLegacy := func(kind, name string, stored schema.Expression) {
		var inputTypes []*value.Type
		for _, id := range stored.Columns {
			if position := table.GetPosition(id); position >= 0 {
				inputTypes = append(inputTypes, table.Columns[position].Type)
			}
		}
		if !stored.NamesCurrentCollation && expression.HasVersions(stored.Text, inputTypes) {
			names.Add(kind, name)
		} else if stored.IsSet() && !stored.ComparesLikeQuery {
			if template, err := expression.Parse(stored.Text); err == nil && expression.DependsOnQueryRules(template, inputTypes) {
				names.Add(binaryLiteralsPrefix+kind, name)
			}
		}
	}
	for _, column := range table.Columns {
		addIfLegacy("generated", column.Name, column.Generated)
		addIfLegacy("default", column.Name, column.Default)
	}
	for _, check := range table.Checks {
		addIfLegacy("check", check.Name, check.Expression)
	}
	comment := table.Comment
	if table.IsLocal {
		comment = appendCommentOption(comment, schema.LocalOption)
	}
	if len(names) == 0 {
		return comment
	}
	return appendCommentOption(comment, legacyExpressionsOption+names.Encode())
}

// splitTableComment returns a declared comment without legacyExpressionsOption, and the names that it lists.
func splitTableComment(declared string) (comment string, names url.Values) {
	if index := strings.LastIndex(declared, legacyExpressionsOption); index >= 0 && !strings.Contains(declared[index:], " ") {
		if names, err := url.ParseQuery(declared[index+len(legacyExpressionsOption):]); err == nil {
			return strings.TrimSuffix(declared[:index], " "), names
		}
	}
	return declared, nil
}

func cutLocalOption(declared string) (comment string, isLocal bool) {
	comment, isLocal = strings.CutSuffix(" "+declared, " "+schema.LocalOption)
	return strings.TrimPrefix(comment, " "), isLocal
}

// applyExpressionsOption is the inverse of formatTableComment.
func applyExpressionsOption(table *schema.TableDefinition) {
	var names url.Values
	table.Comment, names = splitTableComment(table.Comment)
	table.Comment, table.IsLocal = cutLocalOption(table.Comment)
	setVersion := func(kind, name string, declared *schema.Expression) {
		declared.NamesCurrentCollation = declared.NamesCurrentCollation && !slices.Contains(names[kind], name)
		declared.ComparesLikeQuery = declared.ComparesLikeQuery && declared.NamesCurrentCollation && !slices.Contains(names[binaryLiteralsPrefix+kind], name)
	}
	for index, column := range table.Columns {
		setVersion("generated", column.Name, &table.Columns[index].Generated)
		setVersion("default", column.Name, &table.Columns[index].Default)
	}
	for index, check := range table.Checks {
		setVersion("check", check.Name, &table.Checks[index].Expression)
	}
}

// adoptCollationVersion gives column the version of other, which can be nil, if their keys differ in nothing else.
func adoptCollationVersion(column *schema.ColumnDefinition, other *schema.ColumnDefinition) (isChanged bool) {
	if column == nil || other == nil || column.Type.HasSameKeys(other.Type) {
		return false
	}
	adopted := column.Type.WithLegacyCollation(other.Type.HasLegacyCollation())
	if isChanged = adopted.HasSameKeys(other.Type); isChanged {
		column.Type = adopted
	}
	return isChanged
}

// findColumnDefinition returns nil if table is nil or lacks the column.
func findColumnDefinition(table *schema.Table, name string) *schema.ColumnDefinition {
	if table == nil || table.GetColumn(name) == nil {
		return nil
	}
	return &table.GetColumn(name).ColumnDefinition
}

// matchReferencedCollations gives the columns of a new table the versions of those that they refer to, and of those whose foreign
// keys await a table with its name.
func matchReferencedCollations(ctx *sql.Context, database *schema.Database, branchName string, table *schema.TableDefinition) error {
	findNewColumn := func(name string) *schema.ColumnDefinition {
		if index := slices.IndexFunc(table.Columns, func(column schema.ColumnDefinition) bool { return strings.EqualFold(column.Name, name) }); index >= 0 {
			return &table.Columns[index]
		}
		return nil
	}
	source, err := getTransaction(ctx).openForWrite(ctx, branchName)
	if err != nil {
		return err
	}
	isNewTable := func(key *schema.ForeignKeyDefinition) bool {
		return strings.EqualFold(key.ParentTable, table.Name) && (key.ParentDatabase == "" || strings.EqualFold(key.ParentDatabase, database.Name))
	}
	for _, child := range source.GetCatalog().Tables {
		for _, key := range child.ForeignKeys {
			for index := 0; index < len(key.Columns) && child.Drop == nil && key.Parent == nil && isNewTable(&key.ForeignKeyDefinition); index++ {
				adoptCollationVersion(findNewColumn(key.ParentColumns[index].Name), findColumnDefinition(child, key.Columns[index].Name))
			}
		}
	}
	for _, refersToItself := range []bool{false, true} {
		for _, key := range table.ForeignKeys {
			parent, _, _ := findTableDefinition(ctx, joinDatabaseName(key.ParentDatabase, branchName), key.ParentTable) // the catalog reports errors
			for index := 0; index < min(len(key.Columns), len(key.ParentColumns)) && isNewTable(&key) == refersToItself; index++ {
				referenced := findColumnDefinition(parent, key.ParentColumns[index].Name)
				if refersToItself {
					referenced = findNewColumn(key.ParentColumns[index].Name)
				}
				adoptCollationVersion(findNewColumn(key.Columns[index].Name), referenced)
			}
		}
	}
	return nil
}

// listCollationChanges returns the changes that give the columns of a new foreign key the versions of those that they refer to.
func (a alteration) listCollationChanges(key schema.ForeignKeyDefinition) (changes []schema.Change) {
	parent, _, _ := findTableDefinition(a.ctx, joinDatabaseName(key.ParentDatabase, a.branchName), key.ParentTable) // the catalog reports errors
	for index := range min(len(key.Columns), len(key.ParentColumns)) {
		if column := a.table.GetColumn(key.Columns[index].Name); column != nil {
			if definition := column.ColumnDefinition; adoptCollationVersion(&definition, findColumnDefinition(parent, key.ParentColumns[index].Name)) {
				changes = append(changes, schema.ModifyColumn(a.table.ID, column.ID, definition, schema.ColumnOrder{}))
			}
		}
	}
	return changes
}

// matchParentCollations applies listCollationChanges, and returns the alteration of the resulting table.
func (a alteration) matchParentCollations(key schema.ForeignKeyDefinition) (_ alteration, err error) {
	changes := a.listCollationChanges(key)
	if slices.ContainsFunc(changes, func(change schema.Change) bool {
		return slices.Contains(a.table.Primary.Positions, a.table.GetPosition(change.Column))
	}) {
		err = a.replacePrimaryKey(func(table *schema.TableDefinition) {
			for _, change := range changes {
				table.Columns[a.table.GetPosition(change.Column)] = *change.NewColumn
			}
		})
	} else {
		err = a.apply(changes...)
	}
	if err == nil {
		a.table, _, err = findTableDefinition(a.ctx, joinDatabaseName(a.table.DatabaseName, a.branchName), a.table.Name)
	}
	return a, err
}

// keepKeyCollation gives the new definition of column its present version, if the primary key or a foreign key has the column.
func (a alteration) keepKeyCollation(column *schema.Column, definition *schema.ColumnDefinition) {
	keyColumns := slices.Clone(a.table.Primary.Columns)
	for _, key := range a.table.ForeignKeys {
		keyColumns = append(keyColumns, key.Columns...)
	}
	for _, key := range a.table.ReferencedBy {
		keyColumns = append(keyColumns, key.ParentColumns...)
	}
	if slices.Contains(schema.GetColumnNames(keyColumns), column.Name) && adoptCollationVersion(definition, &column.ColumnDefinition) {
		a.ctx.Warn(mysql.ERUnknownError, "column %s keeps the version of its collation, because it is in a primary key or foreign key", column.Name)
	}
}
