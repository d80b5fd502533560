package planner

import (
	"maps"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// This file adds the stored functions to information_schema.routines and parameters.

// FunctionSession is a session that has stored functions.
type FunctionSession interface {
	// ListFunctions returns those of a database that the account may see.
	ListFunctions(ctx *sql.Context, databaseName string) ([]FunctionDescription, error)
	// CanReadRoutines reports whether the account may see the text of the procedures and functions of a database.
	CanReadRoutines(databaseName string) bool
}

// FunctionDescription describes a stored function.
type FunctionDescription struct {
	Name string
	// Parameters starts with the result.
	Parameters []plan.ProcedureParam
	// Attributes has the values of information_schema.routines, by column, that do not describe the name or the result.
	Attributes map[string]any
}

// formatFunction returns the rows of the table for a function. The library describes the types, as those of a procedure's parameters.
func (t *routinesTable) formatFunction(ctx *sql.Context, databaseName string, described FunctionDescription) ([]sql.Row, error) {
	procedures := map[string][]*plan.Procedure{databaseName: {{Name: described.Name, Params: described.Parameters}}}
	source := t.parameters.AssignProcedures(procedures)
	partitions, err := source.Partitions(ctx)
	if err != nil {
		return nil, err
	}
	rows, err := sql.RowIterToRows(ctx, sql.NewTableRowIter(ctx, source, partitions))
	if err != nil {
		return nil, err
	}
	findPosition := source.Schema(ctx).IndexOfColName
	for index, row := range rows {
		row[findPosition("ORDINAL_POSITION")], row[findPosition("ROUTINE_TYPE")] = uint64(index), "FUNCTION"
	}
	if rows[0][findPosition("PARAMETER_MODE")], rows[0][findPosition("PARAMETER_NAME")] = nil, nil; t.Name() == information_schema.ParametersTableName {
		return rows, nil
	}
	maps.Copy(described.Attributes, map[string]any{"ROUTINE_CATALOG": "def", "ROUTINE_SCHEMA": databaseName, "ROUTINE_NAME": described.Name})
	var row sql.Row
	for _, column := range t.Schema(ctx) {
		if position := findPosition(column.Name); position >= 0 {
			row = append(row, rows[0][position])
		} else {
			row = append(row, described.Attributes[column.Name])
		}
	}
	return []sql.Row{row}, nil
}

func (t *routinesTable) readFunctions(ctx *sql.Context, databaseName string) (rows []sql.Row, _ error) {
	functions, err := ctx.Session.(FunctionSession).ListFunctions(ctx, databaseName)
	for _, described := range functions {
		listed, err := t.formatFunction(ctx, databaseName, described)
		if rows = append(rows, listed...); err != nil {
			return nil, err
		}
	}
	return rows, err
}
