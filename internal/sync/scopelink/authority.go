package scopelink

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/accounts"
	"meshdb/internal/sync/membership"
)

// Authority implements scope.Authority with signed records. It is safe for concurrent use.
type Authority struct {
	store    *store.Store
	members  *membership.Registry
	accounts *accounts.Registry

	mutex  sync.Mutex
	latest *decisions
	// loggedRules and loggedWarnings are those of the last LogWarnings.
	loggedRules    *scope.Rules
	loggedWarnings []string
}

// decisions is the immutable content of the scope records of one roster.
type decisions struct {
	roster  *membership.Roster
	records []*membership.Record
	changes []scope.Change // of each record; zero for an invalid one
	// definitions is byName with the results of assignMembers.
	definitions, byName *scope.Definitions
	scopes, disputes    map[string]string
}

// NewAuthority returns the authority of source.
func NewAuthority(source *store.Store, members *membership.Registry, registry *accounts.Registry) *Authority {
	return &Authority{store: source, members: members, accounts: registry}
}

func (a *Authority) getDecisions(roster *membership.Roster) *decisions {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := a.latest
	if previous != nil && previous.roster == roster {
		return previous
	}
	latest := &decisions{roster: roster, records: slices.Concat(roster.ListRecords(membership.CategoryScope), roster.ListRecords(membership.CategoryPin))}
	isVoid := make([]bool, len(latest.records))
	for index, record := range latest.records {
		isVoid[index], _ = roster.IsRecordRevoked(record)
	}
	if previous != nil && slices.EqualFunc(previous.records, latest.records, func(left, right *membership.Record) bool { return left.ID == right.ID }) &&
		slices.EqualFunc(previous.changes, isVoid, func(change scope.Change, isVoid bool) bool { return change.IsVoid == isVoid }) {
		latest.changes, latest.byName = previous.changes, previous.byName
	} else {
		for index, record := range latest.records {
			latest.changes = append(latest.changes, a.decodeChange(record))
			latest.changes[index].IsVoid = isVoid[index]
		}
		latest.byName = scope.NewDefinitions(latest.changes)
	}
	latest.scopes, latest.disputes = assignMembers(roster, latest.byName)
	for name, users := range a.accounts.ListLaterNamesakes(roster, latest.byName.Accounts) {
		latest.disputes[scope.Change{Accounts: &scope.Accounts{Scope: name}}.GetKey()] = fmt.Sprintf(
			"scope %s lists %q, but not the accounts that were created later with those names; they cannot log in on its nodes until mesh_set_scope_accounts sets the list again",
			name, slices.Compact(slices.Sorted(slices.Values(users))))
	}
	if previous != nil && previous.byName == latest.byName && maps.Equal(previous.scopes, latest.scopes) && maps.Equal(previous.disputes, latest.disputes) {
		latest.definitions = previous.definitions
	} else {
		latest.definitions = latest.byName.WithEnrolments(latest.scopes, latest.disputes)
	}
	a.latest = latest
	return latest
}

func (a *Authority) decodeChange(record *membership.Record) (change scope.Change) {
	if err := json.Unmarshal(record.Content, &change); err != nil {
		a.store.GetOptions().Logger.Error("ignoring an invalid scope record", "id", record.ID)
		return scope.Change{}
	} else if record.Category == membership.CategoryPin {
		return scope.Change{Clock: change.Clock, Pin: change.Pin} // its signer can decide nothing else
	}
	return change
}

// GetScopeDefinitions implements scope.Authority.
func (a *Authority) GetScopeDefinitions() (*scope.Definitions, error) {
	roster, err := a.members.GetRoster()
	if err != nil {
		return nil, err
	}
	return a.getDecisions(roster).definitions, nil
}

// LogWarnings logs each of scope.Rules.ListWarnings that is new since the last call.
func (a *Authority) LogWarnings() error {
	view, definitions, err := scoping.AcquireDefinitions(a.store, a.GetScopeDefinitions)
	if err != nil {
		return err
	}
	defer view.Release()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.loggedRules != nil && a.loggedRules.Catalog == view.GetCatalog() && a.loggedRules.Definitions == definitions {
		return nil
	}
	a.loggedRules = scope.NewRules(view.GetCatalog(), definitions)
	warnings := a.loggedRules.ListWarnings()
	for _, warning := range warnings {
		if !slices.Contains(a.loggedWarnings, warning) {
			a.store.GetOptions().Logger.Warn("the scopes need an administrator", "reason", warning)
		}
	}
	a.loggedWarnings = warnings
	return nil
}

// ListSignedRecordIDs returns the IDs of the scope records that signerName signed and that count.
func (a *Authority) ListSignedRecordIDs(roster *membership.Roster, signerName string) (ids []string) {
	current := a.getDecisions(roster)
	for index, record := range current.records {
		if record.Signer.GetLeaf().Name == signerName && !current.changes[index].IsVoid {
			ids = append(ids, record.ID)
		}
	}
	return ids
}

// CheckScopeChange implements scope.Authority.
func (a *Authority) CheckScopeChange(change scope.Change) error {
	if change.Pin != nil && !a.members.GetIdentity().IsScoped() {
		return nil
	}
	roster, err := a.members.GetRosterAsAdministrator()
	if err != nil || change.Assignment == nil {
		return err
	}
	return a.checkAssignee(roster, change.Assignment.Member)
}

// HasAccount implements scope.Authority.
func (a *Authority) HasAccount(user string) (bool, error) { return a.accounts.HasUser(user) }

// CommitScopeChange implements scope.Authority. It sets a Clock that is zero.
func (a *Authority) CommitScopeChange(ctx context.Context, change scope.Change, author, message string) (causal.Dot, error) {
	if err := a.CheckScopeChange(change); err != nil {
		return causal.Dot{}, err
	}
	category := membership.CategoryScope
	if change.Pin != nil {
		category = membership.CategoryPin
	}
	if change.Assignment != nil {
		roster, err := a.members.GetRoster()
		if err != nil {
			return causal.Dot{}, err
		}
		change.Assignment = &scope.Assignment{Member: change.Assignment.Member, Scope: change.Assignment.Scope, InvitationKeys: a.listInvitationKeys(roster, change.Assignment.Member)}
	}
	if change.Accounts != nil {
		if err := a.accounts.SplitRecords(ctx); err != nil {
			return causal.Dot{}, err
		}
		keys, err := a.accounts.ListAccountKeys(change.Accounts.Names)
		if change.Accounts = (&scope.Accounts{Scope: change.Accounts.Scope, Names: change.Accounts.Names, Keys: keys}); err != nil {
			return causal.Dot{}, err
		}
	}
	return a.commitRecord(ctx, category, change, author, message)
}

func (a *Authority) commitRecord(ctx context.Context, category string, change scope.Change, author, message string) (causal.Dot, error) {
	if change.Clock == 0 {
		view := a.store.AcquireView()
		change.Clock = view.GetClock().Advance(a.store.GetOptions().Now())
		view.Release()
	}
	return a.members.CommitSettings(ctx, author, message, membership.SignRecord(a.members.GetIdentity(), category, change))
}
