package peer

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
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
	// copiedMembership is the last one for which commitMissingCopies has succeeded.
	copiedMembership *membership
	mutex            sync.Mutex
	writeCount       atomic.Uint64
}

var unsignedAccountPrefixes = []string{"account/", "dropped/", "grant/"}

func (n *Network) loadInheritedAccounts() (writes []accountWrite, _ error) {
	encoded, err := n.store.GetLocal(inheritedAccountsKey)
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
	return saveLocal(target, format1CommitsKey, commits.ListTips())
}

// inheritRepairedAccounts adds to the copy the accounts of RecordFormat1Commits, whose commits can arrive later.
func (n *Network) inheritRepairedAccounts() error {
	var tips causal.Vector
	if err := loadLocal(n.store.Store, format1CommitsKey, &tips); err != nil || len(tips) == 0 {
		return err
	}
	isComplete := n.holdsAll(tips)
	if err := n.inheritAccounts(tips); err != nil || !isComplete {
		return err
	}
	return n.store.SetLocal(format1CommitsKey, nil, true)
}

// inheritAccountsOnce makes the copy on the first start after the migration from format 1.
func (n *Network) inheritAccountsOnce() error {
	if err := n.inheritRepairedAccounts(); err != nil {
		return err
	}
	if encoded, err := n.store.GetLocal(inheritedAccountsKey); encoded != nil || err != nil || n.store.GetInitialFormatVersion() > 1 {
		return err
	}
	return n.inheritAccounts(n.store.GetGraph().GetVector())
}

// inheritAccounts adds to the copy the unsigned settings that the commits in trusted wrote.
func (n *Network) inheritAccounts(trusted causal.Vector) error {
	n.inheritance.mutex.Lock()
	defer n.inheritance.mutex.Unlock()
	view, coverage := n.store.AcquireView(), n.store.GetGraph().Expand(trusted)
	defer view.Release()
	writes, err := n.loadInheritedAccounts()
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
	return n.saveInheritedAccounts(slices.Collect(maps.Values(foldAccountChanges([]*accountChange{{Writes: writes}}))))
}

func (n *Network) saveInheritedAccounts(writes []accountWrite) error {
	encoded, _ := json.Marshal(writes) // cannot fail
	defer n.inheritance.writeCount.Add(1)
	return n.store.SetLocal(inheritedAccountsKey, encoded, true)
}

// publishInheritedAccounts precedes each transfer of commits to another node. Until the first one, an upgrade leaves
// the commit set as it was. After a failure, which must not prevent a sync, the next transfer tries again.
func (n *Network) publishInheritedAccounts() {
	if err := errors.Join(n.inheritRepairedAccounts(), n.signInheritedAccounts(), n.commitMissingCopies()); err != nil && !errors.Is(err, ErrNotAdministrator) {
		n.logger.Error("publishing the accounts and membership of format 1 failed", "error", err)
	}
}

// canSignInheritedAccounts is false after a promotion, since anybody on an ordinary member could write its copy.
func (n *Network) canSignInheritedAccounts() bool {
	return n.identity.IsAdministrator() && !n.identity.wasOrdinaryMember
}

// signInheritedAccounts commits the part of the copy that no administrator has signed yet.
func (n *Network) signInheritedAccounts() error {
	n.inheritance.mutex.Lock()
	defer n.inheritance.mutex.Unlock()
	members, err := n.getMembershipAsAdministrator()
	if err != nil || !n.canSignInheritedAccounts() {
		return err
	}
	writes, err := n.loadInheritedAccounts()
	// Even an empty record ends the use of other members' copies.
	needsFirstRecord := n.store.GetInitialFormatVersion() == 1 && len(members.listAccountChanges()) == 0
	if err != nil || len(writes) == 0 && !needsFirstRecord {
		return err
	}
	signed := foldAccountChanges(members.listAccountChanges())
	if writes = slices.DeleteFunc(writes, func(write accountWrite) bool { return signed.compareWithLast(write) <= 0 }); len(writes) > 0 || needsFirstRecord {
		options := store.CommitOptions{Author: n.identity.GetName(), Message: "Sign the existing accounts"}
		if _, err := n.commitAccountRecord(n.lifetime, n.store.Begin(), options, accountChange{Writes: writes}); err != nil {
			return err
		}
	}
	return n.saveInheritedAccounts(nil)
}
