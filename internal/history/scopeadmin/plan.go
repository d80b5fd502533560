package scopeadmin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
)

// planner converts a Request into a scope.Change.
type planner struct {
	Request
	authority      scope.Authority
	view           *store.View
	definitions    *scope.Definitions
	change         scope.Change
	defaultMessage string
	// otherReleases has the further pins that a release names: those of a row's original, or of an earlier row with its key.
	otherReleases []scope.Pin
}

func newArgumentError(format string, arguments ...any) error {
	return history.NewError(ErrInvalidArgument, format, arguments...)
}

// SplitTableName returns an empty databaseName if the request names none.
func (r Request) SplitTableName() (databaseName, tableName string) {
	if databaseName, tableName, isQualified := strings.Cut(r.Table, "."); isQualified {
		return databaseName, tableName
	}
	return r.Database, r.Table
}

func (p *planner) findTable() (*schema.Table, error) {
	databaseName, tableName := p.SplitTableName()
	database := p.view.GetCatalog().GetDatabase(cmp.Or(databaseName, history.DefaultDatabase))
	if database == nil || database.GetTable(tableName) == nil {
		return nil, history.NewError(schema.ErrUnknownTable, "table not found: %s", p.Table)
	} else if database.GetTable(tableName).IsLocal {
		return nil, newArgumentError("table %s is local, so its rows are in no scope", p.Table)
	}
	return database.GetTable(tableName), nil
}

func (p *planner) planRoot() error {
	table, err := p.findTable()
	if err != nil {
		return err
	}
	column := table.GetColumn(p.Column)
	if column == nil {
		return history.NewError(schema.ErrUnknownColumn, "table %q does not have column %q", table.Name, p.Column)
	} else if !scope.CanAssignRows(column) {
		return newArgumentError("column %s cannot assign rows to scopes: it is generated, JSON or a geometry", column.Name)
	}
	p.change.Root = &scope.Root{Table: scope.NewTableReference(table), Column: schema.ColumnReference{ID: column.ID, Name: column.Name}}
	p.defaultMessage = fmt.Sprintf("Set the root of the scopes to %s.%s", table.Name, column.Name)
	return nil
}

func (p *planner) planTableRule() error {
	table, err := p.findTable()
	if err != nil {
		return err
	}
	rule := &scope.TableRule{Table: scope.NewTableReference(table), Kind: scope.Kind(strings.ToLower(p.Rule))}
	p.change.Table, p.defaultMessage = rule, fmt.Sprintf("Set the scope rule of %s to %s", table.Name, p.Rule)
	if rule.Kind == scope.SharedWritable {
		rule.Kind, rule.IsWritable = scope.KindShared, true
	} else if rule.Kind != scope.KindShared && rule.Kind != scope.KindFullOnly {
		key := table.GetForeignKey(p.Rule)
		if key == nil {
			return newArgumentError("table %s has no foreign key %q; expected the name of one, 'shared', 'shared_writable' or 'full_only'", table.Name, p.Rule)
		} else if !scope.CanOwnRows(key) {
			return newArgumentError("foreign key %s cannot be an owner key: it must refer to a whole primary key, by columns that are not generated", key.Name)
		}
		rule.Kind, rule.Columns = scope.KindOwned, key.Columns
	}
	rules := scope.NewRules(p.view.GetCatalog(), p.definitions.WithChange(p.change)) // without SeenClocks, it replaces every earlier rule
	if kind := rules.ByTable[table.ID].Kind; kind == scope.KindRoot {
		return newArgumentError("table %s is the root of the scopes, and takes no other rule", table.Name)
	} else if kind != rule.Kind {
		return newArgumentError("foreign key %s does not lead to the root of the scopes; first set the root, and the rule of the key's parent table", p.Rule)
	}
	return nil
}

func (p *planner) planValues() error {
	name, root := p.Scope, scope.NewRules(p.view.GetCatalog(), p.definitions).Root
	if err := scope.ValidateName(name); err != nil {
		return newArgumentError("%v", err)
	} else if root == nil {
		return newArgumentError("the scopes have no root column for the values of %s; call mesh_set_scope_root first", name)
	}
	var parts []any
	decoder := json.NewDecoder(bytes.NewReader(p.Values))
	if decoder.UseNumber(); !json.Valid(p.Values) || decoder.Decode(&parts) != nil || parts == nil {
		return newArgumentError("the values of scope %s must be a JSON array, such as '[1, 2]'", name)
	}
	p.change.Values, p.defaultMessage = &scope.Values{Scope: name}, "Set the values of the scope "+name
	for index, part := range parts {
		column := root.Table.Columns[root.Positions[0]]
		parsed, err := column.Type.ParseKeyValue(part)
		if err != nil {
			return newArgumentError("value %d of scope %s does not fit column %s: %v", index+1, name, column.Name, err)
		}
		p.change.Values.Values = append(p.change.Values.Values, parsed)
	}
	return nil
}

func (p *planner) planAssignment() error {
	member, name := p.Member, p.Scope
	p.change.Assignment, p.defaultMessage = &scope.Assignment{Member: member, Scope: name}, fmt.Sprintf("Assign %s to the scope %s", member, name)
	return p.definitions.CheckScope(name)
}

func (p *planner) planAccounts() error {
	name := p.Scope
	p.change.Accounts, p.defaultMessage = &scope.Accounts{Scope: name}, "Set the accounts of the scope "+name
	if json.Unmarshal(p.Accounts, &p.change.Accounts.Names) != nil {
		return newArgumentError(`the accounts of scope %s must be a JSON array of names, such as '["nurse"]', or 'null' for all`, name)
	}
	for _, user := range p.change.Accounts.Names {
		if hasAccount, err := p.authority.HasAccount(user); err != nil {
			return err
		} else if !hasAccount && !slices.Contains(p.definitions.Accounts[name].Names, user) {
			return newArgumentError("scope %s: no account has the name %.80q; create it first", name, user)
		}
	}
	return p.definitions.CheckScope(name)
}

func (p *planner) planPin() error {
	databaseName, tableName := p.SplitTableName()
	pin, err := scoping.FindPin(p.view, p.definitions, p.Scope, databaseName, tableName, p.Column, p.Value)
	pin.Requester = p.view.Store.GetOptions().Node
	p.change.Pin, p.defaultMessage = &pin, fmt.Sprintf("Pin a row of %s for the scope %s", tableName, pin.Scope)
	return err
}

func (p *planner) planRelease() error {
	databaseName, tableName := p.SplitTableName()
	pins, err := scoping.ListPinsOfValue(p.view, p.definitions, p.Scope, databaseName, tableName, p.Column, p.Value)
	if err != nil {
		return err
	} else if len(pins) == 0 {
		return newArgumentError("scope %s has no pin of that row of table %s", p.Scope, p.Table)
	}
	p.change.Pin, p.otherReleases, p.defaultMessage = &pins[0], pins[1:], "Release a pin of scope "+p.Scope
	p.change.Pin.IsReleased = true
	return nil
}
