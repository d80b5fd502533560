// Package membership decides who belongs to a cluster: identities, certificate chains, invitations, revocations, and the
// records that count only with an administrator's signature. It opens no connection.
//
// Invariants:
//   - A Roster is a pure function of the replicated settings, and is immutable.
//   - Any member can write any setting, so an invalid one is ignored, and never fails a sync.
package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// Registry reads and changes the membership settings of one store. It is safe for concurrent use.
type Registry struct {
	store    *store.Store
	identity *Identity
	latest   atomic.Pointer[Roster]
	// enrolmentMutex keeps two nodes from redeeming one invitation, or taking one key range, at once.
	enrolmentMutex sync.Mutex
	// copyMutex guards copiedRoster, the last one for which CommitMissingCopies has succeeded.
	copyMutex    sync.Mutex
	copiedRoster *Roster
}

// NewRegistry returns the registry of the member with identity.
func NewRegistry(source *store.Store, identity *Identity) *Registry {
	return &Registry{store: source, identity: identity}
}

// GetIdentity returns this node's identity.
func (r *Registry) GetIdentity() *Identity { return r.identity }

// LockEnrolments excludes other enrolments and invitations until unlock is called.
func (r *Registry) LockEnrolments() (unlock func()) {
	r.enrolmentMutex.Lock()
	return r.enrolmentMutex.Unlock
}

// GetRoster returns the membership in the latest view.
func (r *Registry) GetRoster() (*Roster, error) {
	view := r.store.AcquireView()
	defer view.Release()
	return r.GetRosterOf(view)
}

// GetLoadedRoster returns the newest result of GetRoster so far, without reading the store.
func (r *Registry) GetLoadedRoster() *Roster { return r.latest.Load() }

// GetRosterOf returns the membership in a recent view.
func (r *Registry) GetRosterOf(view *store.View) (*Roster, error) {
	previous := r.latest.Load()
	if previous == nil {
		previous = new(Roster)
	} else if previous.SettingsGeneration == view.GetSettingsGeneration() {
		return previous, nil
	}
	founder := *r.identity.chain
	founder.certificates = nil
	settings, digest, err := readMembershipSettings(view, &founder)
	if err != nil {
		return nil, err
	}
	loaded := &Roster{
		SettingsGeneration: view.GetSettingsGeneration(), enrolments: map[string]*Chain{"": &founder}, Newest: make(map[string]*Chain, len(settings)/2),
		revocations: map[string][]*revocation{}, Addresses: map[string]string{}, records: make(map[settingText]membershipRecord, len(settings)),
		signedRecords: map[string]*Record{},
	}
	cached, verified := r.loadVerifiedMembership(digest), verifiedMembership{Digest: digest}
	records, copyVerifier := previous.verifySettings(&founder, settings, cached), newRecordVerifier(&founder)
	// In this order, an enrolment precedes its copies.
	for index, setting := range slices.Backward(settings) {
		// Failing here would disconnect the node permanently, since a commit is immutable.
		if err := loaded.addSetting(copyVerifier, setting, records[index]); err != nil {
			if verified.InvalidKeys = append(verified.InvalidKeys, setting.key); previous.records[setting].err == nil && !errors.Is(err, errDifferentCluster) {
				r.store.GetOptions().Logger.Error("ignoring an invalid membership setting", "key", setting.key, "error", err)
			}
		}
	}
	if cached == nil && len(settings) >= MinCachedSettingCount {
		r.saveVerifiedMembership(verified)
	}
	for name, revocations := range loaded.revocations {
		loaded.revocations[name] = raiseConcurrentRevocations(revocations)
	}
	for _, enrolled := range loaded.enrolments {
		if name := enrolled.GetLeaf().Name; loaded.Newest[name] == nil || loaded.compareEnrolments(enrolled, loaded.Newest[name]) > 0 {
			loaded.Newest[name] = enrolled
		}
	}
	loaded.ListNames = sync.OnceValue(func() []string { return slices.Sorted(maps.Keys(loaded.Newest)) })
	if loaded.SettingsGeneration >= previous.SettingsGeneration {
		r.latest.Store(loaded)
	}
	return loaded, nil
}

// Authorize fails unless peer is the chain of a member that is not revoked. It returns the settings generation
// by which it judged.
func (r *Registry) Authorize(peer *Chain) (uint64, error) {
	if err := r.identity.chain.VerifyPeer(peer, StageEndorsed); err != nil {
		return 0, err
	}
	members, err := r.GetRoster()
	if err != nil {
		return 0, err
	}
	return members.SettingsGeneration, members.CheckCredentials(peer)
}

func (r *Registry) GetRosterAsAdministrator() (*Roster, error) {
	if !r.identity.IsAdministrator() {
		return nil, fmt.Errorf("%w: %s cannot invite, revoke, finalize an upgrade, or change accounts, scopes or the recovery key; `meshdb members` lists the administrators", ErrNotAdministrator, r.identity.GetName())
	}
	members, err := r.GetRoster()
	if err != nil {
		return nil, err
	}
	if err := members.CheckCredentials(r.identity.chain); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotAdministrator, err)
	}
	return members, nil
}

func (r *Registry) CommitSettings(ctx context.Context, author, message string, settings ...commit.Setting) (causal.Dot, error) {
	result, err := r.store.Begin().Commit(ctx, store.CommitOptions{
		Kind: commit.KindMembership, Author: author, Message: message, Settings: settings,
	})
	return result.Commit, err
}

// HasOtherMembers reports whether a store knows of an enrolment, so that a peer can hold what it has lost.
func HasOtherMembers(source *store.Store) (bool, error) {
	view := source.AcquireView()
	defer view.Release()
	enrolments, err := view.ListSettings(enrolmentPrefix)
	return len(enrolments) > 0, err
}
