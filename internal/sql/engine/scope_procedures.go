package engine

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/history"
	"meshdb/internal/history/scopeadmin"
	"meshdb/internal/model/scope"
	"meshdb/internal/sql/backend"
)

var (
	scopeCommitColumns = sql.Schema{{Name: commitColumnName, Type: types.TinyText, Nullable: true}}
	// scopeRuleColumns describe each live table after a change. row_count is set by the dry run for one scope.
	scopeRuleColumns = sql.Schema{
		scopeCommitColumns[0], {Name: "database_name", Type: types.TinyText}, {Name: "table_name", Type: types.TinyText}, {Name: "rule", Type: types.TinyText},
		{Name: "owner_key", Type: types.TinyText, Nullable: true}, {Name: "row_count", Type: types.Int64, Nullable: true},
		{Name: "note", Type: types.Text, Nullable: true},
	}
)

func init() {
	addScopeProcedure(scopeadmin.SetRoot, "table, column", scopeRuleColumns)
	addScopeProcedure(scopeadmin.SetTable, "table, foreign key | 'shared' | 'shared_writable' | 'full_only'", scopeRuleColumns)
	addScopeProcedure(scopeadmin.SetValues, "name, values", scopeRuleColumns)
	addScopeProcedure(scopeadmin.AssignMember, "member, name", scopeRuleColumns)
	addScopeProcedure(scopeadmin.SetAccounts, "name, accounts", scopeCommitColumns)
	addScopeProcedure(scopeadmin.PinRow, "scope, table, column, value", scopeCommitColumns)
	addScopeProcedure(scopeadmin.UnpinRow, "scope, table, column, value", scopeCommitColumns)
	procedures["mesh_fetch_row"] = procedure{"table, column, value", 3, 3, sql.Schema{{Name: "scope", Type: types.TinyText, Nullable: true}}, (*procedureCall).fetchRow}
}

func addScopeProcedure(operation scopeadmin.Operation, usage string, columns sql.Schema) {
	run := func(c *procedureCall) ([]sql.Row, error) { return c.changeScopes(operation, len(columns)) }
	procedures[operation.Procedure] = procedure{usage + " [, '--dry-run']", operation.ArgumentCount, operation.ArgumentCount, columns, run}
}

func (c *procedureCall) changeScopes(operation scopeadmin.Operation, columnCount int) (rows []sql.Row, _ error) {
	if c.branchName != "" {
		return nil, history.NewError(history.ErrRefused, "only a member of a cluster has scopes, and not its branches; call the procedure in a database without @")
	}
	options, request := c.session.engine.options, operation.NewRequest(c.arguments)
	request.Database, request.Author, request.Message, request.DryRun = c.databaseName, c.options.Author, c.options.Message, c.options.DryRun
	result, err := operation.ApplyChange(c.ctx, options.Store, options.Scopes, request)
	if err != nil {
		return nil, err
	}
	for _, warning := range result.Warnings {
		c.ctx.Warn(mysql.ERUnknownError, "%s", warning)
	}
	var commitID any
	if !request.DryRun {
		commitID, err = result.Commit.String(), c.session.acknowledgeResult(c.ctx, backend.CommitResult{Commit: result.Commit})
	}
	if columnCount == len(scopeCommitColumns) {
		return []sql.Row{{commitID}}, err
	}
	for _, rule := range result.Tables {
		var rowCount any
		if rule.RowCount != nil {
			rowCount = *rule.RowCount
		}
		rows = append(rows, sql.Row{commitID, rule.Database, rule.Table, string(rule.Rule), convertEmptyToNull(rule.OwnerKey), rowCount, convertEmptyToNull(rule.Note)})
	}
	return rows, err
}

func convertEmptyToNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}

func (c *procedureCall) fetchRow() ([]sql.Row, error) {
	name, err := c.session.engine.FetchRow(c.ctx, scopeadmin.Request{Database: c.databaseName, Table: c.arguments[0], Column: c.arguments[1], Value: c.arguments[2]})
	return []sql.Row{{convertEmptyToNull(name)}}, err
}

// FetchRow adds the row that request names to the node's scope, and returns the scope's name. It does nothing on a full node, so an
// application can call it on any.
func (e *Engine) FetchRow(ctx context.Context, request scopeadmin.Request) (string, error) {
	view := e.options.Store.AcquireView()
	base := view.GetScope()
	if view.Release(); base == nil {
		return "", nil
	} else if e.options.FetchRow == nil {
		return "", history.NewError(history.ErrRefused, "mesh_fetch_row needs a link to a server")
	}
	databaseName, tableName := request.SplitTableName()
	return base.Name, e.options.FetchRow(ctx, databaseName, tableName, request.Column, request.Value)
}

// GetScopeAuthority returns Options.Scopes.
func (e *Engine) GetScopeAuthority() scope.Authority { return e.options.Scopes }
