package backend

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/syntax"
)

// This file resolves the names of a view of formats 1 to 4, which stored them as written, by the schema at its creation.

// resolveStatement returns the text of object. With an error, that is as it was written.
func resolveStatement(object *schema.StoredObject) (string, error) {
	text := syntax.ConvertSlashComments(object.Statement, getParserOptions(object))
	if object.Sources == nil {
		return text, nil
	}
	return object.Sources.GetResolvedStatement(func() (string, error) {
		resolved, _, err := syntax.ResolveView(context.Background(), text, getParserOptions(object), func(name sqlparser.TableName) (syntax.ColumnNames, error) {
			return listLegacyColumns(object.Sources, name)
		})
		if err != nil {
			return text, err
		}
		return resolved, nil
	})
}

// CheckViewNames fails for a view of an earlier format if the columns that its creator meant are unknown.
func CheckViewNames(databaseName string, view *schema.StoredObject) error {
	if _, err := resolveStatement(view); err != nil {
		return sql.ErrInvalidRefInView.Wrap(errUnknownMeaning, databaseName, view.Name)
	}
	return nil
}

var errUnknownMeaning = errors.New("an earlier format did not record its columns; create it again")

func listLegacyColumns(sources *schema.ViewSources, name sqlparser.TableName) (syntax.ColumnNames, error) {
	databaseName, _ := SplitDatabaseName(cmp.Or(name.DbQualifier.String(), sources.DatabaseName))
	for _, source := range sources.Sources {
		if !strings.EqualFold(source.DatabaseName, databaseName) || !strings.EqualFold(source.Name, name.Name.String()) {
			continue
		} else if source.View == nil {
			return syntax.ColumnNames{DatabaseName: databaseName, Names: source.ColumnNames, FormerNames: source.FormerColumnNames}, nil
		}
		// A resolved text names the view's columns, whatever its tables have.
		_, columns, err := syntax.ResolveView(context.Background(), GetStatement(source.View), getParserOptions(source.View),
			func(sqlparser.TableName) (syntax.ColumnNames, error) {
				return syntax.ColumnNames{IsIncomplete: true}, nil
			})
		columns.DatabaseName = databaseName
		return columns, err
	}
	if IsSystemTable(name.Name.String()) || strings.EqualFold(databaseName, sql.InformationSchemaDatabaseName) || strings.EqualFold(databaseName, "mysql") {
		return syntax.ColumnNames{IsIncomplete: true}, nil
	}
	return syntax.ColumnNames{}, sql.ErrTableNotFound.New(name.Name.String())
}
