package scopeadmin

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"meshdb/internal/history"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
)

// Description holds the definitions that a node knows. A scoped node knows only its own scope.
type Description struct {
	// Root is nil if none is set, or if its column is dropped.
	Root   *Root       `json:"root"`
	Tables []TableRule `json:"tables"`
	Scopes []Scope     `json:"scopes"`
	// Warnings has a sentence for each reason for which scopes hold less than was set.
	Warnings []string `json:"warnings,omitempty"`
}

// Root names the column that assigns rows to scopes.
type Root struct {
	Database string `json:"database"`
	Table    string `json:"table_name"`
	Column   string `json:"column_name"`
}

// TableRule describes which rows of a table are in a scope.
type TableRule struct {
	Database string     `json:"database"`
	Table    string     `json:"table_name"`
	Rule     scope.Kind `json:"rule"`
	OwnerKey string     `json:"owner_key,omitempty"`
	// RowCount is set by the dry run for one scope.
	RowCount *int64 `json:"row_count,omitempty"`
	Note     string `json:"note,omitempty"`

	table *schema.Table
}

// Scope describes one scope.
type Scope struct {
	Name    string          `json:"name"`
	Values  json.RawMessage `json:"values"`
	Members []string        `json:"members"`
	// Accounts is nil if every account can log in.
	Accounts []string `json:"accounts"`
	Pins     []Pin    `json:"pins"`
}

// Pin is a row of the root table that a scope holds whatever its value.
type Pin struct {
	Key       json.RawMessage `json:"row_key"`
	Requester string          `json:"requester"`
	ExpiresAt time.Time       `json:"expires_at"`
}

// DescribeScopes returns the definitions in force, with the scopes ordered by name.
func DescribeScopes(source *store.Store, authority scope.Authority) (Description, error) {
	view, definitions, err := scoping.AcquireDefinitions(source, authority.GetScopeDefinitions)
	if err != nil {
		return Description{}, err
	}
	defer view.Release()
	rules := scope.NewRules(view.GetCatalog(), definitions)
	description := Description{Tables: listTableRules(rules), Scopes: []Scope{}, Warnings: rules.ListWarnings()}
	if root := rules.Root; root != nil {
		description.Root = &Root{root.Table.DatabaseName, root.Table.Name, root.Table.Columns[root.Positions[0]].Name}
	}
	for _, name := range slices.Sorted(maps.Keys(definitions.Scopes)) {
		described, err := describeScope(view, rules, name)
		if err != nil {
			return Description{}, err
		}
		description.Scopes = append(description.Scopes, described)
	}
	return description, nil
}

func describeScope(view *store.View, rules *scope.Rules, name string) (Scope, error) {
	definitions, root, values := rules.Definitions, rules.Root, []any{}
	for _, stored := range definitions.Scopes[name] {
		converted := stored.ToJSON()
		if root != nil {
			columnType := root.Table.Columns[root.Positions[0]].Type
			if coerced, fits := columnType.Coerce(stored); fits {
				converted = columnType.ToJSON(coerced)
			}
		}
		values = append(values, converted)
	}
	described := Scope{Name: name, Values: history.EncodeJSON(values), Members: []string{}, Accounts: definitions.Accounts[name].Names, Pins: []Pin{}}
	for member, assigned := range definitions.Assignments {
		if assigned == name {
			described.Members = append(described.Members, member)
		}
	}
	slices.Sort(described.Members)
	for _, pin := range definitions.Pins {
		if pin.Scope != name {
			continue
		} else if id, _, isFound, err := scoping.ResolvePin(view, rules, pin); err != nil {
			return Scope{}, err
		} else if isFound {
			key, err := history.ReadKeyName(view, root.Table, []byte(id.Key))
			if err != nil {
				return Scope{}, err
			}
			described.Pins = append(described.Pins, Pin{key, pin.Requester, pin.ExpiresAt})
		}
	}
	return described, nil
}

func listTableRules(rules *scope.Rules) []TableRule {
	listed := []TableRule{}
	for _, database := range rules.Catalog.Databases {
		for _, table := range database.Tables {
			rule := rules.ByTable[table.ID]
			described := TableRule{Database: database.Name, Table: table.Name, Rule: rule.Kind, Note: strings.Join(rules.ListNotes(rule), "; "), table: table}
			if rule.OwnerKey != nil {
				described.OwnerKey = rule.OwnerKey.Name
			} else if rule.IsWritable {
				described.Rule = scope.SharedWritable
			}
			listed = append(listed, described)
		}
	}
	return listed
}
