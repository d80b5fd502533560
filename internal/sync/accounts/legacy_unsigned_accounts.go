package accounts

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/localstate"
)

// Format 1 stored accounts in unsigned settings, which any member can still write. So a node reads them once, when it
// is upgraded, and an administrator signs its copy. Another member uses its own copy until a signed record arrives.

// inheritedAccountsKey is the local key of that copy, a JSON list of accountWrite.
const inheritedAccountsKey = "peer/inherited-accounts"

// format1CommitsKey is the local key of the commits of a store of format 1 that a repair has replaced, as a JSON
// causal.Vector. It is deleted once the copy has the accounts of them all.
const format1CommitsKey = "peer/format-1-commits"

// inheritance serializes and counts the writes of that copy.
type inheritance struct {
	mutex      sync.Mutex
	writeCount atomic.Uint64
}

var unsignedAccountPrefixes = []string{"account/", "dropped/", "grant/"}

func (r *Registry) loadInheritedAccounts() (writes []accountWrite, _ error) {
	encoded, err := r.store.GetLocal(inheritedAccountsKey)
	if encoded == nil {
		return nil, err
	}
	return writes, json.Unmarshal(encoded, &writes)
}

// RecordFormat1Commits makes target inherit the accounts of a store of format 1 that held commits, unless it has their copy.
func RecordFormat1Commits(target *store.Store, commits causal.Coverage) error {
	if encoded, err := target.GetLocal(inheritedAccountsKey); encoded != nil || err != nil {
		return err
	}
	return localstate.Save(target, format1CommitsKey, commits.ListTips())
}

// InheritRepairedAccounts adds to the copy the accounts of RecordFormat1Commits, whose commits can arrive later.
func (r *Registry) InheritRepairedAccounts() error {
	var tips causal.Vector
	if err := localstate.Load(r.store, format1CommitsKey, &tips); err != nil || len(tips) == 0 {
		return err
	}
	isComplete := r.store.GetGraph().CoversAll(tips)
	if err := r.InheritAccounts(tips); err != nil || !isComplete {
		return err
	}
	return r.store.SetLocal(format1CommitsKey, nil, true)
}

// InheritAccountsOnce makes the copy on the first start after the migration from format 1.
func (r *Registry) InheritAccountsOnce() error {
	if err := r.InheritRepairedAccounts(); err != nil {
		return err
	}
	if encoded, err := r.store.GetLocal(inheritedAccountsKey); encoded != nil || err != nil || r.store.GetInitialFormatVersion() > 1 {
		return err
	}
	return r.InheritAccounts(r.store.GetGraph().GetVector())
}

// InheritAccounts adds to the copy the unsigned settings that the commits in trusted wrote.
func (r *Registry) InheritAccounts(trusted causal.Vector) error {
	r.inheritance.mutex.Lock()
	defer r.inheritance.mutex.Unlock()
	view, coverage := r.store.AcquireView(), r.store.GetGraph().Expand(trusted)
	defer view.Release()
	writes, err := r.loadInheritedAccounts()
	for _, prefix := range unsignedAccountPrefixes {
		err = errors.Join(err, view.ScanSettings(prefix, func(key string, version store.SettingVersion) {
			if coverage.Covers(version.Dot) {
				writes = append(writes, accountWrite{Key: key, Value: version.Value, Clock: version.Clock, Dot: version.Dot})
			}
		}))
	}
	if err != nil {
		return err
	}
	return r.saveInheritedAccounts(slices.Collect(maps.Values(foldAccountChanges([]*accountChange{{Writes: writes}}))))
}

func (r *Registry) saveInheritedAccounts(writes []accountWrite) error {
	encoded, _ := json.Marshal(writes) // cannot fail
	defer r.inheritance.writeCount.Add(1)
	return r.store.SetLocal(inheritedAccountsKey, encoded, true)
}

// canSignInheritedAccounts is false after a promotion, since anybody on an ordinary member could write its copy.
func (r *Registry) canSignInheritedAccounts() bool {
	return r.members.GetIdentity().IsAdministrator() && !r.members.GetIdentity().WasOrdinaryMember()
}

// SignInheritedAccounts commits the part of the copy that no administrator has signed yet.
func (r *Registry) SignInheritedAccounts(ctx context.Context) error {
	r.inheritance.mutex.Lock()
	defer r.inheritance.mutex.Unlock()
	members, err := r.members.GetRosterAsAdministrator()
	if err != nil || !r.canSignInheritedAccounts() {
		return err
	}
	writes, err := r.loadInheritedAccounts()
	// Even an empty record ends the use of other members' copies.
	needsFirstRecord := r.store.GetInitialFormatVersion() == 1 && len(r.listChanges(members)) == 0
	if err != nil || len(writes) == 0 && !needsFirstRecord {
		return err
	}
	signed := foldAccountChanges(r.listChanges(members))
	if writes = slices.DeleteFunc(writes, func(write accountWrite) bool { return signed.compareWithLast(write) <= 0 }); len(writes) > 0 || needsFirstRecord {
		options := store.CommitOptions{Author: r.members.GetIdentity().GetName(), Message: "Sign the existing accounts"}
		if _, err := r.commitAccountRecord(ctx, r.store.Begin(), options, accountChange{Writes: writes}); err != nil {
			return err
		}
	}
	return r.saveInheritedAccounts(nil)
}
