package engine

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// startInsert is startExecution for an INSERT. Outside strict mode it ignores the values given for generated
// columns, as MariaDB does: that server's dumps hold them.
func (s *Session) startInsert(ctx *sql.Context, statement parsedStatement) (resultSet, error) {
	result, err := s.startExecution(ctx, statement)
	if !sql.ErrGeneratedColumnValue.Is(err) || sql.LoadSqlMode(ctx).Strict() {
		return result, err
	}
	statement, parseErr := s.restoreLiterals(ctx, statement)
	insert, isInsert := statement.tree.(*sqlparser.Insert)
	if parseErr != nil || !isInsert {
		return result, err
	}
	source, isValues := insert.Rows.(*sqlparser.AliasedValues)
	if !isValues {
		return result, err
	}
	databaseName := cmp.Or(insert.Table.DbQualifier.String(), ctx.GetCurrentDatabase())
	table, _, err := s.engine.executor.Analyzer.Catalog.Table(ctx, databaseName, insert.Table.Name.String())
	if err != nil {
		return result, err
	}
	// A prepared statement keeps its tree, so the change goes to a copy.
	newInsert, newSource := *insert, *source
	newSource.Values = replaceGeneratedValues(table.Schema(ctx), insert.Columns, source.Values)
	newInsert.Rows, statement.tree = &newSource, &newInsert
	return s.startExecution(ctx, statement)
}

// replaceGeneratedValues returns rows with DEFAULT for each generated column. Without names, a row has every column.
func replaceGeneratedValues(columns sql.Schema, names sqlparser.Columns, rows sqlparser.Values) (replaced sqlparser.Values) {
	for _, row := range rows {
		row = slices.Clone(row)
		for index := range row {
			position := index
			if index < len(names) {
				position = columns.IndexOfColName(names[index].String())
			}
			if position >= 0 && position < len(columns) && columns[position].Generated != nil {
				row[index] = &sqlparser.Default{}
			}
		}
		replaced = append(replaced, row)
	}
	return replaced
}
