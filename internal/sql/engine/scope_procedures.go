package engine

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/history"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/backend"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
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

const dryRunUsage = " [, '--dry-run']"

func init() {
	maps.Copy(procedures, map[string]procedure{
		"mesh_set_scope_root":     {"table, column" + dryRunUsage, 2, 2, scopeRuleColumns, changeScopes((*scopeCall).planRoot)},
		"mesh_set_scope_table":    {"table, foreign key | 'shared' | 'full_only'" + dryRunUsage, 2, 2, scopeRuleColumns, changeScopes((*scopeCall).planTableRule)},
		"mesh_set_scope":          {"name, values" + dryRunUsage, 2, 2, scopeRuleColumns, changeScopes((*scopeCall).planValues)},
		"mesh_assign_scope":       {"member, name" + dryRunUsage, 2, 2, scopeRuleColumns, changeScopes((*scopeCall).planAssignment)},
		"mesh_set_scope_accounts": {"name, accounts" + dryRunUsage, 2, 2, scopeCommitColumns, changeScopes((*scopeCall).planAccounts)},
		"mesh_pin_row":            {"scope, table, column, value" + dryRunUsage, 4, 4, scopeCommitColumns, changeScopes((*scopeCall).planPin)},
		"mesh_fetch_row":          {"table, column, value", 3, 3, sql.Schema{{Name: "scope", Type: types.TinyText, Nullable: true}}, (*procedureCall).fetchRow},
	})
}

// scopeCall is a call that commits one scope.Change.
type scopeCall struct {
	*procedureCall
	view        *store.View
	definitions *scope.Definitions
	change      scope.Change
	message     string
	// countedScope, unless it is empty, is the scope whose rows a dry run counts.
	countedScope string
}

func changeScopes(plan func(*scopeCall) error) func(*procedureCall) ([]sql.Row, error) {
	return func(called *procedureCall) (rows []sql.Row, err error) {
		options := called.session.engine.options
		if err := options.Store.CheckFullNode("a change of the scopes"); err != nil {
			return nil, err
		} else if called.branchName != "" || options.Scopes == nil {
			return nil, history.NewError(history.ErrRefused, "only a member of a cluster has scopes, and not its branches; call the procedure in a database without @")
		}
		c := &scopeCall{procedureCall: called}
		if c.view, c.definitions, err = scoping.AcquireDefinitions(options.Store, options.Scopes.GetScopeDefinitions); err != nil {
			return nil, err
		}
		defer c.view.Release()
		c.change.Clock = c.view.GetClock().Advance(options.Store.GetOptions().Now())
		if err = plan(c); err == nil {
			rows, err = c.describeResult()
		}
		if err != nil || c.options.DryRun {
			return rows, err
		}
		dot, err := options.Scopes.CommitScopeChange(c.ctx, c.change, c.options.Author, cmp.Or(c.options.Message, c.message))
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			row[0] = dot.String()
		}
		return rows, c.session.acknowledgeResult(c.ctx, backend.CommitResult{Commit: dot})
	}
}

func newArgumentError(format string, arguments ...any) error {
	return mysql.NewSQLError(mysql.ERWrongArguments, "", format, arguments...)
}

// splitTableName resolves "table" or "database.table". databaseName is empty if no database is selected.
func (c *procedureCall) splitTableName(name string) (databaseName, tableName string) {
	if databaseName, tableName, isQualified := strings.Cut(name, "."); isQualified {
		return databaseName, tableName
	}
	return c.databaseName, name
}

func (c *scopeCall) findTable(name string) (*schema.Table, error) {
	databaseName, tableName := c.splitTableName(name)
	database := c.view.GetCatalog().GetDatabase(cmp.Or(databaseName, history.DefaultDatabase))
	if database == nil || database.GetTable(tableName) == nil {
		return nil, sql.ErrTableNotFound.New(name)
	} else if database.GetTable(tableName).IsLocal {
		return nil, newArgumentError("table %s is local, so its rows are in no scope", name)
	}
	return database.GetTable(tableName), nil
}

func (c *scopeCall) planRoot() error {
	table, err := c.findTable(c.arguments[0])
	if err != nil {
		return err
	}
	column := table.GetColumn(c.arguments[1])
	if column == nil {
		return sql.ErrTableColumnNotFound.New(table.Name, c.arguments[1])
	} else if !scope.CanAssignRows(column) {
		return newArgumentError("column %s cannot assign rows to scopes: it is generated, JSON or a geometry", column.Name)
	}
	c.change.Root = &scope.Root{Table: scope.NewTableReference(table), Column: schema.ColumnReference{ID: column.ID, Name: column.Name}}
	c.message = fmt.Sprintf("Set the root of the scopes to %s.%s", table.Name, column.Name)
	return nil
}

func (c *scopeCall) planTableRule() error {
	table, err := c.findTable(c.arguments[0])
	if err != nil {
		return err
	}
	rule := &scope.TableRule{Table: scope.NewTableReference(table), Kind: scope.Kind(strings.ToLower(c.arguments[1]))}
	c.change.Table, c.message = rule, fmt.Sprintf("Set the scope rule of %s to %s", table.Name, c.arguments[1])
	if rule.Kind != scope.KindShared && rule.Kind != scope.KindFullOnly {
		key := table.GetForeignKey(c.arguments[1])
		if key == nil {
			return newArgumentError("table %s has no foreign key %q; expected the name of one, 'shared' or 'full_only'", table.Name, c.arguments[1])
		} else if !scope.CanOwnRows(key) {
			return newArgumentError("foreign key %s cannot be an owner key: it must refer to a whole primary key, by columns that are not generated", key.Name)
		}
		rule.Kind, rule.Columns = scope.KindOwned, key.Columns
	}
	rules := scope.NewRules(c.view.GetCatalog(), c.definitions.WithChange(c.change))
	if kind := rules.ByTable[table.ID].Kind; kind == scope.KindRoot {
		return newArgumentError("table %s is the root of the scopes, and takes no other rule", table.Name)
	} else if kind != rule.Kind {
		return newArgumentError("foreign key %s does not lead to the root of the scopes; first set the root, and the rule of the key's parent table", c.arguments[1])
	}
	return nil
}

func (c *scopeCall) planValues() error {
	name, root := c.arguments[0], scope.NewRules(c.view.GetCatalog(), c.definitions).Root
	if err := scope.ValidateName(name); err != nil {
		return newArgumentError("%v", err)
	} else if root == nil {
		return newArgumentError("the scopes have no root column for the values of %s; call mesh_set_scope_root first", name)
	}
	var parts []any
	decoder := json.NewDecoder(strings.NewReader(c.arguments[1]))
	if decoder.UseNumber(); !json.Valid([]byte(c.arguments[1])) || decoder.Decode(&parts) != nil || parts == nil {
		return newArgumentError("the values of scope %s must be a JSON array, such as '[1, 2]'", name)
	}
	c.change.Values, c.message, c.countedScope = &scope.Values{Scope: name}, "Set the values of the scope "+name, name
	for index, part := range parts {
		column := root.Table.Columns[root.Positions[0]]
		parsed, err := column.Type.ParseKeyValue(part)
		if err != nil {
			return newArgumentError("value %d of scope %s does not fit column %s: %v", index+1, name, column.Name, err)
		}
		c.change.Values.Values = append(c.change.Values.Values, parsed)
	}
	return nil
}

func (c *scopeCall) planAssignment() error {
	member, name := c.arguments[0], c.arguments[1]
	c.change.Assignment, c.message, c.countedScope = &scope.Assignment{Member: member, Scope: name}, fmt.Sprintf("Assign %s to the scope %s", member, name), name
	return c.definitions.CheckScope(name)
}

func (c *scopeCall) planAccounts() error {
	name := c.arguments[0]
	c.change.Accounts, c.message = &scope.Accounts{Scope: name}, "Set the accounts of the scope "+name
	if json.Unmarshal([]byte(c.arguments[1]), &c.change.Accounts.Names) != nil {
		return newArgumentError(`the accounts of scope %s must be a JSON array of names, such as '["nurse"]', or 'null' for all`, name)
	}
	return c.definitions.CheckScope(name)
}

func (c *scopeCall) planPin() error {
	databaseName, tableName := c.splitTableName(c.arguments[1])
	pin, err := scoping.FindPin(c.view, c.definitions, c.arguments[0], databaseName, tableName, c.arguments[2], c.arguments[3])
	pin.Requester = c.view.Store.GetOptions().Node
	c.change.Pin, c.message = &pin, fmt.Sprintf("Pin a row of %s for the scope %s", tableName, pin.Scope)
	return err
}

// describeResult returns the procedure's rows without the commit, and repeats their notes as warnings after a change of the rules.
func (c *scopeCall) describeResult() (rows []sql.Row, err error) {
	if c.change.Pin != nil || c.change.Accounts != nil {
		return []sql.Row{{nil}}, nil
	}
	definitions := c.definitions.WithChange(c.change)
	rules := scope.NewRules(c.view.GetCatalog(), definitions)
	var counted *scoping.Membership
	if c.options.DryRun && c.countedScope != "" {
		if counted, err = scoping.NewMembership(c.view, definitions, c.countedScope); err != nil {
			return nil, err
		}
	}
	for _, database := range rules.Catalog.Databases {
		for _, table := range database.Tables {
			rule := rules.ByTable[table.ID]
			var ownerKey, rowCount, note any
			if rule.OwnerKey != nil {
				ownerKey = rule.OwnerKey.Name
			}
			if notes := rules.ListNotes(rule); notes != nil {
				if note = strings.Join(notes, "; "); c.change.Root != nil || c.change.Table != nil && c.change.Table.Table.ID == table.ID {
					c.ctx.Warn(mysql.ERUnknownError, "table %s: %s", table.Name, note)
				}
			}
			if counted != nil {
				var count int64
				if err := counted.ScanRows(c.ctx, table, func([]value.Value) { count++ }); err != nil {
					return nil, err
				}
				rowCount = count
			}
			rows = append(rows, sql.Row{nil, database.Name, table.Name, string(rule.Kind), ownerKey, rowCount, note})
		}
	}
	return rows, nil
}

// fetchRow does nothing on a full node, so an application can call it on any.
func (c *procedureCall) fetchRow() ([]sql.Row, error) {
	options := c.session.engine.options
	view := options.Store.AcquireView()
	base := view.GetScope()
	if view.Release(); base == nil {
		return []sql.Row{{nil}}, nil
	} else if options.FetchRow == nil {
		return nil, history.NewError(history.ErrRefused, "mesh_fetch_row needs a link to a server")
	}
	databaseName, tableName := c.splitTableName(c.arguments[0])
	return []sql.Row{{base.Name}}, options.FetchRow(c.ctx, databaseName, tableName, c.arguments[1], c.arguments[2])
}

// GetScopeAuthority returns Options.Scopes.
func (e *Engine) GetScopeAuthority() scope.Authority { return e.options.Scopes }
