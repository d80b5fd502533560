package scopelink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshdb/internal/model/scope"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/membership"
)

const (
	// maxFetchCount bounds the calls of one member in fetchPeriod, and so the patients that a stolen key can read.
	maxFetchCount = 20
	fetchPeriod   = 24 * time.Hour
	// fetchKeyPrefix, with a member's name, is the local key of the times of its recent calls.
	fetchKeyPrefix = "scope/fetches/"
	// foreignPinDelay leaves an expired pin to its signer first, so that one server releases it and not all.
	foreignPinDelay = time.Hour
)

// FetchRequest names a row of the root table by a unique value.
type FetchRequest struct {
	Database string `json:"database"`
	Table    string `json:"table"`
	Column   string `json:"column"`
	Value    []byte `json:"value"`
}

// PinForMember answers mesh_fetch_row on a full node: it pins a row to the scope of member.
func (r *Replica) PinForMember(ctx context.Context, member string, request FetchRequest) error {
	roster, err := r.Members.GetRoster()
	if err != nil {
		return err
	}
	scopeName, err := r.Authority.FindAssignment(roster, member)
	if err != nil {
		return err
	}
	if err := r.countFetch(member); err != nil {
		return err
	}
	view := r.Store.AcquireView()
	definitions := r.Authority.getDecisions(roster).definitions
	pin, err := scoping.FindPin(view, definitions, scopeName, request.Database, request.Table, request.Column, string(request.Value))
	if view.Release(); err != nil {
		return err
	}
	pin.Requester = member
	_, err = r.Authority.CommitScopeChange(ctx, scope.Change{Pin: &pin}, member, fmt.Sprintf("Fetch a row of %s into scope %s", request.Table, scopeName))
	return err
}

// countFetch records a call of member durably, or refuses it.
func (r *Replica) countFetch(member string) error {
	r.fetchMutex.Lock()
	defer r.fetchMutex.Unlock()
	var times []time.Time
	if err := localstate.Load(r.Store, fetchKeyPrefix+member, &times); err != nil {
		return err
	}
	now := r.Store.GetOptions().Now().Round(0)
	if times = slices.DeleteFunc(times, func(calledAt time.Time) bool { return now.Sub(calledAt).Abs() >= fetchPeriod }); len(times) >= maxFetchCount {
		return fmt.Errorf("%s has made %d calls of mesh_fetch_row in a day, which is the limit; mesh_pin_row on a server has none", member, maxFetchCount)
	}
	return localstate.Save(r.Store, fetchKeyPrefix+member, append(times, now))
}

// ReleaseExpiredPins releases the expired pins that this node signed and, if isServer, those that their signers have left.
func (a *Authority) ReleaseExpiredPins(ctx context.Context, isServer bool) error {
	roster, err := a.members.GetRoster()
	if err != nil {
		return err
	}
	current, now := a.getDecisions(roster), a.store.GetOptions().Now()
	for index := range current.changes {
		pin := current.changes[index].Pin
		if pin == nil || pin.IsReleased || now.Before(pin.ExpiresAt) || !current.definitions.IsInForce(current.changes[index]) {
			continue
		}
		if current.records[index].Signer.GetLeaf().Name == a.members.GetIdentity().GetName() || isServer && now.Sub(pin.ExpiresAt) > foreignPinDelay {
			released := *pin
			released.IsReleased = true
			// With this clock, a concurrent renewal of the pin outranks the release.
			change := scope.Change{Clock: current.changes[index].Clock + 1, Pin: &released}
			_, commitErr := a.commitRecord(ctx, membership.CategoryPin, change, a.members.GetIdentity().GetName(), "Release an expired pin of scope "+pin.Scope)
			err = errors.Join(err, commitErr)
		}
	}
	return err
}
