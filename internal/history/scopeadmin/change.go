// Package scopeadmin changes and describes the definitions of scopes, for the SQL procedures and the API.
package scopeadmin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
)

// ErrInvalidArgument reports a field of a Request that does not fit the schema or the rules.
var ErrInvalidArgument = errors.New("invalid argument")

// Request holds the arguments of an Operation.
type Request struct {
	Scope  string `json:"scope,omitempty"`
	Member string `json:"member,omitempty"`
	// Table is "table" or "database.table". Database applies to the former.
	Table    string          `json:"table_name,omitempty"`
	Database string          `json:"database,omitempty"`
	Column   string          `json:"column_name,omitempty"`
	Rule     string          `json:"rule,omitempty"`
	Value    string          `json:"value,omitempty"`
	Values   json.RawMessage `json:"values,omitempty"`
	Accounts json.RawMessage `json:"accounts,omitempty"`

	Author  string `json:"-"`
	Message string `json:"message,omitempty"`
	DryRun  bool   `json:"dry_run,omitzero"`
}

// Result describes a change.
type Result struct {
	// Commit is zero, and null in the JSON, after a dry run.
	Commit causal.Dot `json:"commit"`
	// Tables has each table's rule after the change. It is empty for a pin and for accounts.
	Tables []TableRule `json:"tables"`
	// Warnings repeats the notes of the tables whose rule was set.
	Warnings []string `json:"warnings,omitempty"`
}

// Operation is one kind of change.
type Operation struct {
	// Name is that of its API request and its command.
	Name, Procedure string
	// NewRequest converts the ArgumentCount arguments of the procedure or the command.
	NewRequest    func(arguments []string) Request
	ArgumentCount int
	plan          func(*planner) error
}

// The operations.
var (
	SetRoot = Operation{"set-root", "mesh_set_scope_root", func(arguments []string) Request {
		return Request{Table: arguments[0], Column: arguments[1]}
	}, 2, (*planner).planRoot}
	SetTable = Operation{"set-table", "mesh_set_scope_table", func(arguments []string) Request {
		return Request{Table: arguments[0], Rule: arguments[1]}
	}, 2, (*planner).planTableRule}
	SetValues = Operation{"set", "mesh_set_scope", func(arguments []string) Request {
		return Request{Scope: arguments[0], Values: json.RawMessage(arguments[1])}
	}, 2, (*planner).planValues}
	AssignMember = Operation{"assign", "mesh_assign_scope", func(arguments []string) Request {
		return Request{Member: arguments[0], Scope: arguments[1]}
	}, 2, (*planner).planAssignment}
	SetAccounts = Operation{"set-accounts", "mesh_set_scope_accounts", func(arguments []string) Request {
		return Request{Scope: arguments[0], Accounts: json.RawMessage(arguments[1])}
	}, 2, (*planner).planAccounts}
	PinRow   = Operation{"pin", "mesh_pin_row", newPinRequest, 4, (*planner).planPin}
	UnpinRow = Operation{"unpin", "mesh_unpin_row", newPinRequest, 4, (*planner).planRelease}
)

func newPinRequest(arguments []string) Request {
	return Request{Scope: arguments[0], Table: arguments[1], Column: arguments[2], Value: arguments[3]}
}

// Operations lists every Operation.
var Operations = []Operation{SetRoot, SetTable, SetValues, AssignMember, SetAccounts, PinRow, UnpinRow}

// ApplyChange commits the change that request describes, unless it is a dry run.
func (o Operation) ApplyChange(ctx context.Context, target *store.Store, authority scope.Authority, request Request) (result Result, err error) {
	if err := target.CheckFullNode("a change of the scopes"); err != nil {
		return result, err
	} else if authority == nil {
		return result, history.NewError(history.ErrRefused, "only a member of a cluster has scopes")
	}
	p := &planner{Request: request, authority: authority}
	if p.view, p.definitions, err = scoping.AcquireDefinitions(target, authority.GetScopeDefinitions); err != nil {
		return result, err
	}
	defer p.view.Release()
	p.change.Clock = p.view.GetClock().Advance(target.GetOptions().Now())
	if err := o.plan(p); err != nil {
		return result, err
	}
	if p.change.Pin == nil {
		p.change.SeenClocks = p.definitions.ListSeenClocks(p.change.GetKey())
	}
	if err := authority.CheckScopeChange(p.change); err != nil {
		return result, err
	}
	changes := []scope.Change{p.change}
	for _, pin := range p.otherReleases {
		pin.IsReleased = true
		changes = append(changes, scope.Change{Clock: p.change.Clock, Pin: &pin})
	}
	result, err = p.describeResult(ctx)
	for index := 0; index < len(changes) && err == nil && !request.DryRun; index++ {
		result.Commit, err = authority.CommitScopeChange(ctx, changes[index], request.Author, cmp.Or(request.Message, p.defaultMessage))
	}
	return result, err
}

func (p *planner) describeResult(ctx context.Context) (Result, error) {
	if p.change.Pin != nil || p.change.Accounts != nil {
		return Result{Tables: []TableRule{}}, nil
	}
	definitions := p.definitions.WithChange(p.change)
	result := Result{Tables: listTableRules(scope.NewRules(p.view.GetCatalog(), definitions))}
	for _, rule := range result.Tables {
		if rule.Note != "" && (p.change.Root != nil || p.change.Table != nil && p.change.Table.Table.ID == rule.table.ID) {
			result.Warnings = append(result.Warnings, fmt.Sprintf("table %s: %s", rule.Table, rule.Note))
		}
	}
	if !p.DryRun || p.change.Values == nil && p.change.Assignment == nil {
		return result, nil
	}
	membership, err := scoping.NewMembership(p.view, definitions, p.Scope)
	for index := 0; index < len(result.Tables) && err == nil; index++ {
		rule := &result.Tables[index]
		rule.RowCount = new(int64)
		err = membership.ScanRows(ctx, rule.table, func([]value.Value) { *rule.RowCount++ })
	}
	return result, err
}
