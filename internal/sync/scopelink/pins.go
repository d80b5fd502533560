package scopelink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	// pinAgesKey is the local key of the store.Store.GetAge at which this node first saw each pin in force, by the ID of its record.
	pinAgesKey = "scope/pin-ages"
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

// ReleaseExpiredPins releases the expired pins that this node signed and, if isServer, those that their signers have left. Only the signer compares
// its wall clock with a pin's expiry, which that clock has set. Otherwise the time counts that this node has held the pin.
func (a *Authority) ReleaseExpiredPins(ctx context.Context, isServer bool) error {
	roster, err := a.members.GetRoster()
	var savedAges map[string]time.Duration
	if err := cmp.Or(err, localstate.Load(a.store, pinAgesKey, &savedAges)); err != nil {
		return err
	}
	current, self, ages := a.getDecisions(roster), a.members.GetIdentity().GetName(), map[string]time.Duration{}
	for index, pinned := range current.changes {
		if pinned.Pin == nil || pinned.Pin.IsReleased || !current.definitions.IsInForce(pinned) {
			continue
		}
		record := current.records[index]
		ages[record.ID] = cmp.Or(savedAges[record.ID], a.store.GetAge())
		heldFor, isSigner := a.store.GetAge()-ages[record.ID], record.Signer.GetLeaf().Name == self
		if isSigner && (heldFor >= scope.PinDuration || !a.store.GetOptions().Now().Before(pinned.Pin.ExpiresAt)) || isServer && heldFor > scope.PinDuration+foreignPinDelay {
			released := *pinned.Pin
			released.IsReleased = true
			// With this clock, a concurrent renewal of the pin outranks the release.
			_, commitErr := a.commitRecord(ctx, membership.CategoryPin, scope.Change{Clock: pinned.Clock + 1, Pin: &released}, self, "Release an expired pin of scope "+released.Scope)
			err = errors.Join(err, commitErr)
		}
	}
	if maps.Equal(ages, savedAges) {
		return err
	}
	return errors.Join(err, localstate.Save(a.store, pinAgesKey, ages))
}
