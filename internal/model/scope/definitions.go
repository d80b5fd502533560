// Package scope holds the rules of partial replication: which rows belong to a scope. It does no I/O.
//
// Definitions are what administrators have decided. Rules bind them to the tables of one catalog. Access says which versions of a row a
// scope may read. Package scoping applies these to a store.
package scope

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// PinDuration is the time after which a server releases a pin.
const PinDuration = 30 * 24 * time.Hour

// ErrUnknownScope reports a name that Definitions.Scopes lacks.
var ErrUnknownScope = errors.New("unknown scope")

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// ValidateName returns an error if name cannot be the name of a scope.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("invalid scope name %q: expected 1 to 64 letters, digits, '_', '.' and '-', starting with a letter or digit", name)
	}
	return nil
}

// Authority signs and verifies the settings that hold changes.
type Authority interface {
	// GetScopeDefinitions returns the verified definitions. It returns the same pointer while they do not change.
	GetScopeDefinitions() (*Definitions, error)
	// CheckScopeChange returns the error with which CommitScopeChange would refuse change.
	CheckScopeChange(change Change) error
	// HasAccount reports whether an account has that user name.
	HasAccount(user string) (bool, error)
	// CommitScopeChange commits change. Any full node can commit a Pin, and only an administrator another change.
	CommitScopeChange(ctx context.Context, change Change, author, message string) (causal.Dot, error)
}

// Change is one decision. Exactly one of its pointers is set. It replaces the changes with its GetKey that its author saw.
type Change struct {
	Clock      causal.Clock `json:"clock"`
	Root       *Root        `json:"root,omitempty"`
	Table      *TableRule   `json:"table,omitempty"`
	Values     *Values      `json:"values,omitempty"`
	Assignment *Assignment  `json:"assignment,omitempty"`
	Pin        *Pin         `json:"pin,omitempty"`
	Accounts   *Accounts    `json:"accounts,omitempty"`
	// SeenClocks has the Clock of each of those. It is nil for a pin and in format 4, and the change then replaces all with a lower Clock.
	SeenClocks []causal.Clock `json:"seen_clocks,omitzero"`
	// IsVoid is true if the revocation of its signer has not kept it.
	IsVoid bool `json:"-"`
}

// TableReference names a table. If that is dropped, it can mean a later table with its name, as after a migration by copy.
type TableReference struct {
	ID       commit.TableID `json:"id"`
	Database string         `json:"database"`
	Name     string         `json:"name"`
}

// NewTableReference returns the reference to table.
func NewTableReference(table *schema.Table) TableReference {
	return TableReference{table.ID, table.DatabaseName, table.Name}
}

// Root names the column whose value assigns a row, with its descendants, to scopes.
type Root struct {
	Table  TableReference         `json:"table"`
	Column schema.ColumnReference `json:"column"`
}

// TableRule overrides the default rule of a table.
type TableRule struct {
	Table TableReference `json:"table"`
	Kind  Kind           `json:"kind"`
	// Columns are those of the owner key, if Kind is KindOwned.
	Columns []schema.ColumnReference `json:"columns,omitempty"`
	// IsWritable lets scoped nodes update and delete the rows of a KindShared table. Version 5 ignores it.
	IsWritable bool `json:"writable,omitzero"`
}

// Values creates or changes a scope.
type Values struct {
	Scope  string        `json:"scope"`
	Values []value.Value `json:"values"`
}

// Assignment gives a scoped member its scope.
type Assignment struct {
	Member string `json:"member"`
	Scope  string `json:"scope"`
	// InvitationKeys identifies the certificates that it is for. Unless IsOfInvitation is true, it is also for those of format 4.
	InvitationKeys [][]byte `json:"invitation_keys,omitempty"`
	IsOfInvitation bool     `json:"of_invitation,omitzero"`
}

// Pin adds a row of the root table to a scope. It is in force until a change releases it, so membership depends on no wall clock.
type Pin struct {
	Scope      string         `json:"scope"`
	Table      commit.TableID `json:"table"`
	Key        []byte         `json:"key"` // the birth key
	Generation uint32         `json:"generation,omitzero"`
	Inserts    []merge.Tag    `json:"inserts,omitempty"` // the tags that the row had
	Requester  string         `json:"requester,omitempty"`
	ExpiresAt  time.Time      `json:"expires_at"`
	IsReleased bool           `json:"released,omitzero"`
}

// Accounts lists the accounts that can log in on the nodes of a scope. Nil Names allows all.
type Accounts struct {
	Scope string   `json:"scope"`
	Names []string `json:"names"`
	// Keys has the setting key, with its generation, of each account that had one of Names. It is nil in format 4.
	Keys []string `json:"keys,omitzero"`
}

// GetKey identifies what the change decides.
func (c Change) GetKey() string {
	switch {
	case c.Root != nil:
		return "root"
	case c.Table != nil:
		return fmt.Sprintf("table/%016x", uint64(c.Table.Table.ID))
	case c.Values != nil:
		return "values/" + c.Values.Scope
	case c.Assignment != nil:
		return "assignment/" + c.Assignment.Member
	case c.Pin != nil:
		return fmt.Sprintf("pin/%s/%016x/%x/%d", c.Pin.Scope, uint64(c.Pin.Table), c.Pin.Key, c.Pin.Generation)
	case c.Accounts != nil:
		return "accounts/" + c.Accounts.Scope
	}
	return ""
}

// IsVisibleTo reports whether the nodes of the named scope may receive the change.
func (c Change) IsVisibleTo(name string) bool {
	return c.Root != nil || c.Table != nil || c.Values != nil && c.Values.Scope == name || c.Assignment != nil && c.Assignment.Scope == name ||
		c.Pin != nil && c.Pin.Scope == name || c.Accounts != nil && c.Accounts.Scope == name
}

// Definitions is the changes that are in force. It is immutable.
type Definitions struct {
	// Root is nil if the cluster has no scopes. RootClock is the clock at which its table first became the root.
	Root      *Root
	RootClock causal.Clock
	// HasOtherRoots is true if another column has been the root.
	HasOtherRoots bool
	// Tables is ordered by clock.
	Tables      []TableRule
	Scopes      map[string][]value.Value
	Assignments map[string]string   // scope by member
	Pins        []Pin               // not released
	Accounts    map[string]Accounts // by scope; a scope without an entry allows all
	// Disputes has a sentence for each decision that overlapping changes have narrowed.
	Disputes []string

	changes                  []Change
	changesByKey, headsByKey map[string][]Change
}

// NewDefinitions returns the result of changes, which are in any order.
func NewDefinitions(changes []Change) *Definitions {
	d := &Definitions{
		changes: slices.Clip(changes), changesByKey: map[string][]Change{}, headsByKey: map[string][]Change{},
		Scopes: map[string][]value.Value{}, Assignments: map[string]string{}, Accounts: map[string]Accounts{},
	}
	for _, change := range changes {
		d.changesByKey[change.GetKey()] = append(d.changesByKey[change.GetKey()], change)
	}
	var inForce []Change
	for key, ofKey := range d.changesByKey {
		d.headsByKey[key] = listHeads(ofKey)
		combined, dispute := combineHeads(d.headsByKey[key])
		if inForce = append(inForce, combined); dispute != "" && ofKey[0].Assignment == nil { // that depends on the credential
			d.Disputes = append(d.Disputes, dispute)
		}
	}
	slices.Sort(d.Disputes)
	for _, change := range slices.SortedFunc(slices.Values(inForce), compareChanges) {
		d.addChange(change)
	}
	for _, change := range changes {
		if change.Root == nil || change.IsVoid || d.Root == nil {
			continue
		} else if change.Root.Table.ID == d.Root.Table.ID {
			d.RootClock = min(d.RootClock, change.Clock)
		}
		d.HasOtherRoots = d.HasOtherRoots || !change.decidesAs(Change{Root: d.Root})
	}
	return d
}

// WithEnrolments returns d with scopes as the Assignments of the members that have a certificate. An empty one removes the assignment.
func (d *Definitions) WithEnrolments(scopes, disputes map[string]string) *Definitions {
	result := *d
	result.Assignments = maps.Clone(d.Assignments)
	maps.Copy(result.Assignments, scopes)
	maps.DeleteFunc(result.Assignments, func(_, name string) bool { return name == "" })
	result.Disputes = slices.Concat(d.Disputes, slices.Sorted(maps.Values(disputes)))
	return &result
}

// WithChange returns the definitions after one more change.
func (d *Definitions) WithChange(change Change) *Definitions {
	return NewDefinitions(append(d.changes, change))
}

func compareChanges(left, right Change) int {
	if left.Clock != right.Clock {
		return cmp.Compare(left.Clock, right.Clock)
	}
	leftText, _ := json.Marshal(left) // cannot fail
	rightText, _ := json.Marshal(right)
	return bytes.Compare(leftText, rightText)
}

func (d *Definitions) addChange(change Change) {
	switch {
	case change.Root != nil:
		d.Root, d.RootClock = change.Root, change.Clock
	case change.Table != nil:
		d.Tables = append(d.Tables, *change.Table)
	case change.Values != nil:
		isMalformed := func(encoded value.Value) bool { return value.GetLength(encoded) != len(encoded) }
		d.Scopes[change.Values.Scope] = slices.DeleteFunc(slices.Clone(change.Values.Values), isMalformed)
	case change.Assignment != nil:
		d.Assignments[change.Assignment.Member] = change.Assignment.Scope
	case change.Pin != nil && !change.Pin.IsReleased:
		d.Pins = append(d.Pins, *change.Pin)
	case change.Accounts != nil && change.Accounts.Names != nil:
		d.Accounts[change.Accounts.Scope] = *change.Accounts
	}
}

// CheckScope returns ErrUnknownScope unless a scope has that name.
func (d *Definitions) CheckScope(name string) error {
	if _, isFound := d.Scopes[name]; !isFound {
		return fmt.Errorf("%w %q; an administrator creates one with mesh_set_scope", ErrUnknownScope, name)
	}
	return nil
}
