package peer

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// accountChange is the content of a signed record: the writes of one account statement. Its order is signed too, so
// committing an old record again changes nothing.
type accountChange struct {
	// Order is above that of each change that the signer knew, and at least its wall time in milliseconds. It is
	// zero for the accounts of format 1.
	Order  int64          `json:"order"`
	Writes []accountWrite `json:"writes"`
	// KeepsRemovals makes the writes that take access away outlast a revocation of format 1 or 2 too. It is false in those formats.
	KeepsRemovals bool `json:"keeps_removals,omitempty"`

	id     string // the last 16 bytes of the signature
	signer *chain
}

// accountWrite sets one key of the SQL engine's accounts. An empty Value deletes it.
type accountWrite struct {
	Key   string `json:"key"`
	Value []byte `json:"value,omitempty"`
	// Clock and Dot are those of the commit that wrote an account of format 1.
	Clock causal.Clock `json:"clock,omitzero"`
	Dot   causal.Dot   `json:"dot,omitzero"`

	order int64
}

// removesAccess reports whether the write drops an account or revokes grants.
func (w accountWrite) removesAccess() bool {
	if len(w.Value) == 0 {
		return strings.HasPrefix(w.Key, "grant/")
	}
	return strings.HasPrefix(w.Key, "dropped/") || strings.HasPrefix(w.Key, "grant-version/")
}

// maxRemovalOrder leaves room above the Order that a revoked administrator has chosen.
const maxRemovalOrder = 1 << 62

// accountState holds the last write of each key.
type accountState map[string]accountWrite

func (s accountState) compareWithLast(write accountWrite) int {
	last := s[write.Key]
	return cmp.Or(cmp.Compare(write.order, last.order), cmp.Compare(write.Clock, last.Clock), write.Dot.Compare(last.Dot))
}

// foldAccountChanges breaks ties in favour of the change with the higher index.
func foldAccountChanges(changes []*accountChange) accountState {
	state := accountState{}
	for _, change := range changes {
		for _, write := range change.Writes {
			if write.order = change.Order; state.compareWithLast(write) >= 0 {
				state[write.Key] = write
			}
		}
	}
	return state
}

func verifyAccountChange(verifier recordVerifier, value []byte) (*accountChange, error) {
	change := new(accountChange)
	signer, signature, err := verifier.verifyRecord(categoryAccount, value, change)
	if err != nil {
		return nil, err
	}
	change.signer, change.id = signer, hex.EncodeToString(signature[len(signature)-16:])
	return change, nil
}

// listAccountChanges returns the changes that count, sorted by ID. Of those that an administrator's revocation did not keep,
// only the writes that take access away do.
func (m *membership) listAccountChanges() (changes []*accountChange) {
	for _, id := range slices.Sorted(maps.Keys(m.accountChanges)) {
		change := m.accountChanges[id]
		leaf := change.signer.getLeaf()
		isRevoked, keepsRemovals := false, change.Order < maxRemovalOrder
		for _, revoked := range m.revocations[leaf.name] {
			if _, isKept := slices.BinarySearch(revoked.KeptAccountChanges, id); leaf.generation < revoked.MinGeneration && !isKept {
				isRevoked, keepsRemovals = true, keepsRemovals && (change.KeepsRemovals || revoked.ID != "")
			}
		}
		if m.checkIssuers(change.signer) != nil {
			continue
		} else if !isRevoked {
			changes = append(changes, change)
		} else if removals := *change; keepsRemovals {
			removals.Writes = slices.DeleteFunc(slices.Clone(change.Writes), func(write accountWrite) bool { return !write.removesAccess() })
			if len(removals.Writes) > 0 {
				changes = append(changes, &removals)
			}
		}
	}
	return changes
}

// listSignedChangeIDs returns the sorted IDs of the account changes that signerName signed and that count.
func (m *membership) listSignedChangeIDs(signerName string) (ids []string) {
	for _, change := range m.listAccountChanges() {
		if change.signer.getLeaf().name == signerName {
			ids = append(ids, change.id)
		}
	}
	return ids
}

// GetAccountGeneration returns a number that increases whenever ListAccountSettings may have changed.
func (n *Network) GetAccountGeneration() uint64 {
	return n.store.GetSettingsGeneration() + n.inheritance.writeCount.Load()
}

// ListAccountSettings returns the keys and values that CommitAccountChange has written on any administrator.
func (n *Network) ListAccountSettings() (map[string][]byte, error) {
	members, err := n.getMembership()
	if err != nil {
		return nil, err
	}
	changes := members.listAccountChanges()
	for index, change := range changes {
		changes[index] = change.addImpliedWrites()
	}
	if len(changes) == 0 || n.canSignInheritedAccounts() {
		inherited, err := n.loadInheritedAccounts()
		if err != nil {
			return nil, err
		}
		changes = append(changes, &accountChange{Writes: inherited})
	}
	settings := map[string][]byte{}
	for key, write := range foldAccountChanges(changes) {
		if len(write.Value) > 0 {
			settings[key] = write.Value
		}
	}
	return settings, nil
}

// CommitAccountChange commits transaction with options.Settings as one signed record. It fails with ErrNotAdministrator.
func (n *Network) CommitAccountChange(ctx context.Context, transaction *store.Transaction, options store.CommitOptions) (store.CommitResult, error) {
	defer transaction.Rollback()
	members, err := n.getMembershipAsAdministrator()
	if err != nil {
		return store.CommitResult{}, err
	}
	change := accountChange{Order: max(1, n.getWallTime().UnixMilli()), KeepsRemovals: true}
	for _, known := range members.listAccountChanges() {
		change.Order = max(change.Order, known.Order+1)
	}
	for _, setting := range options.Settings {
		change.Writes = append(change.Writes, accountWrite{Key: setting.Key, Value: setting.Value})
	}
	return n.commitAccountRecord(ctx, transaction, options, change)
}

func (n *Network) commitAccountRecord(
	ctx context.Context, transaction *store.Transaction, options store.CommitOptions, change accountChange,
) (store.CommitResult, error) {
	options.Kind, options.Settings = commit.KindAccount, []commit.Setting{signRecord(n.identity, categoryAccount, change)}
	return transaction.Commit(ctx, options)
}
