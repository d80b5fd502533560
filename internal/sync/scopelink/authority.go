package scopelink

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/scope"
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
}

// decisions is the immutable content of the scope records of one roster.
type decisions struct {
	roster      *membership.Roster
	records     []*membership.Record
	changes     []scope.Change // of each record; zero for an invalid one
	definitions *scope.Definitions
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
	records := slices.Concat(roster.ListRecords(membership.CategoryScope), roster.ListRecords(membership.CategoryPin))
	a.latest = &decisions{roster: roster, records: slices.DeleteFunc(records, func(record *membership.Record) bool {
		isRevoked, _ := roster.IsRecordRevoked(record)
		return isRevoked
	})}
	if previous != nil && slices.EqualFunc(previous.records, a.latest.records, func(left, right *membership.Record) bool { return left.ID == right.ID }) {
		a.latest.changes, a.latest.definitions = previous.changes, previous.definitions
		return a.latest
	}
	for _, record := range a.latest.records {
		var change scope.Change
		if err := json.Unmarshal(record.Content, &change); err != nil {
			a.store.GetOptions().Logger.Error("ignoring an invalid scope record", "id", record.ID)
			change = scope.Change{}
		} else if record.Category == membership.CategoryPin {
			change = scope.Change{Clock: change.Clock, Pin: change.Pin} // its signer can decide nothing else
		}
		a.latest.changes = append(a.latest.changes, change)
	}
	a.latest.definitions = scope.NewDefinitions(a.latest.changes)
	return a.latest
}

// GetScopeDefinitions implements scope.Authority.
func (a *Authority) GetScopeDefinitions() (*scope.Definitions, error) {
	roster, err := a.members.GetRoster()
	if err != nil {
		return nil, err
	}
	return a.getDecisions(roster).definitions, nil
}

// FindAssignment returns the scope of a scoped member.
func (a *Authority) FindAssignment(roster *membership.Roster, member string) (string, error) {
	if name := a.getDecisions(roster).definitions.Assignments[member]; name != "" {
		return name, nil
	} else if a.members.GetIdentity().IsScoped() {
		return "", fmt.Errorf("it does not know %s as a member of its scope; sync it with a server first", member)
	}
	return "", fmt.Errorf("it lacks the assignment of %s to a scope; sync it with the administrator that made the invitation", member)
}

// ListSignedRecordIDs returns the IDs of the scope records that signerName signed and that count.
func (a *Authority) ListSignedRecordIDs(roster *membership.Roster, signerName string) (ids []string) {
	for _, record := range a.getDecisions(roster).records {
		if record.Signer.GetLeaf().Name == signerName {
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

// CommitScopeChange implements scope.Authority. It sets a Clock that is zero.
func (a *Authority) CommitScopeChange(ctx context.Context, change scope.Change, author, message string) (causal.Dot, error) {
	if err := a.CheckScopeChange(change); err != nil {
		return causal.Dot{}, err
	}
	category := membership.CategoryScope
	if change.Pin != nil {
		category = membership.CategoryPin
	}
	if change.Accounts != nil {
		if err := a.accounts.SplitRecords(ctx); err != nil {
			return causal.Dot{}, err
		}
	}
	return a.commitRecord(ctx, category, change, author, message)
}

func (a *Authority) checkAssignee(roster *membership.Roster, member string) error {
	switch enrolled := roster.Newest[member]; {
	case enrolled != nil && !enrolled.GetLeaf().IsScoped && !roster.IsRevoked(member):
		return fmt.Errorf("%w: %s is a full node; to give it a scope, invite it with --scope and join in an empty directory", membership.ErrInvalidName, member)
	case enrolled == nil && a.getDecisions(roster).definitions.Assignments[member] == "":
		return fmt.Errorf("%w %q", membership.ErrUnknownMember, member)
	}
	return nil
}

func (a *Authority) commitRecord(ctx context.Context, category string, change scope.Change, author, message string) (causal.Dot, error) {
	if change.Clock == 0 {
		view := a.store.AcquireView()
		change.Clock = view.GetClock().Advance(a.store.GetOptions().Now())
		view.Release()
	}
	return a.members.CommitSettings(ctx, author, message, membership.SignRecord(a.members.GetIdentity(), category, change))
}

// Invite returns an invitation for a scoped member, and commits its assignment to the scope with scopeName.
func (a *Authority) Invite(ctx context.Context, options membership.InviteOptions, scopeName, author string) (string, error) {
	roster, err := a.members.GetRosterAsAdministrator()
	if err != nil {
		return "", err
	}
	if err := a.getDecisions(roster).definitions.CheckScope(scopeName); err != nil {
		return "", err
	}
	options.IsScoped = true
	invitation, err := a.members.Invite(options)
	if err != nil {
		return "", err
	}
	change := scope.Change{Assignment: &scope.Assignment{Member: options.Name, Scope: scopeName}}
	_, err = a.commitRecord(ctx, membership.CategoryScope, change, author, fmt.Sprintf("Assign %s to scope %s", options.Name, scopeName))
	return invitation, err
}
