// Package accounts replicates the SQL accounts as records that an administrator has signed, and the password changes that
// their owners have proven. The SQL engine interprets their keys and values.
package accounts

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

// Registry reads and changes the accounts of one store. It is safe for concurrent use.
type Registry struct {
	store   *store.Store
	members *membership.Registry
	// decoded caches the *accountChange of each record by its ID. It is nil for malformed content.
	decoded     sync.Map
	inheritance inheritance
	// splitRoster is the last one in which SplitRecords found nothing to split.
	splitRoster atomic.Pointer[membership.Roster]
	// decodedPasswords caches the results of decodePasswordRecord, and checkedProofs those of isProven, by the record's key.
	decodedPasswords, checkedProofs sync.Map
	// confirmationMutex guards confirmedRoster, the last one in which ConfirmPasswordChanges found nothing to confirm.
	confirmationMutex sync.Mutex
	confirmedRoster   *membership.Roster
}

// NewRegistry returns the registry of source, whose administrators members knows.
func NewRegistry(source *store.Store, members *membership.Registry) *Registry {
	return &Registry{store: source, members: members}
}

func (r *Registry) decodeChange(record *membership.Record) *accountChange {
	if cached, isCached := r.decoded.Load(record.ID); isCached {
		return cached.(*accountChange)
	}
	change := &accountChange{record: record}
	if err := json.Unmarshal(record.Content, change); err != nil {
		r.store.GetOptions().Logger.Error("ignoring an invalid account record", "id", record.ID, "error", err)
		change = nil
	}
	r.decoded.Store(record.ID, change)
	return change
}

// listChanges returns the changes that count, sorted by ID. Of those that an administrator's revocation did not keep,
// only the writes that take access away do.
func (r *Registry) listChanges(members *membership.Roster) (changes []*accountChange) {
	for _, record := range members.ListRecords(membership.CategoryAccount) {
		change := r.decodeChange(record)
		switch isRevoked, isByEarlyFormat := members.IsRecordRevoked(record); {
		case change == nil:
		case !isRevoked:
			changes = append(changes, change)
		case change.Order < maxRemovalOrder && (change.KeepsRemovals || !isByEarlyFormat):
			removals := *change
			removals.Writes = slices.DeleteFunc(slices.Clone(change.Writes), func(write accountWrite) bool { return !write.removesAccess() })
			if len(removals.Writes) > 0 {
				changes = append(changes, &removals)
			}
		}
	}
	return changes
}

// ListSignedChangeIDs returns the sorted IDs of the account and password changes that signerName signed and that count.
func (r *Registry) ListSignedChangeIDs(members *membership.Roster, signerName string) (ids []string) {
	for _, change := range r.listChanges(members) {
		if change.record.Signer.GetLeaf().Name == signerName {
			ids = append(ids, change.record.ID)
		}
	}
	for _, change := range r.listPasswordRecords(members) {
		if change.record.Signer.GetLeaf().Name == signerName {
			ids = append(ids, change.record.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// GetAccountGeneration returns a number that increases whenever ListAccountSettings may have changed.
func (r *Registry) GetAccountGeneration() uint64 {
	return r.store.GetSettingsGeneration() + r.inheritance.writeCount.Load()
}

// ListAccountSettings returns the keys and values that CommitAccountChange has written on any administrator, with
// the result of CommitPasswordChange on any member.
func (r *Registry) ListAccountSettings() (map[string][]byte, error) {
	members, err := r.members.GetRoster()
	if err != nil {
		return nil, err
	}
	settings, _, err := r.computeSettings(members)
	return settings, err
}

// computeSettings also returns the result of applyPasswordChanges.
func (r *Registry) computeSettings(members *membership.Roster) (_ map[string][]byte, _ pendingPasswords, _ error) {
	changes := r.listChanges(members)
	for index, change := range changes {
		changes[index] = change.addImpliedWrites()
	}
	if len(changes) == 0 || r.canSignInheritedAccounts() {
		inherited, err := r.loadInheritedAccounts()
		if err != nil {
			return nil, pendingPasswords{}, err
		}
		changes = append(changes, &accountChange{Writes: inherited})
	}
	settings := map[string][]byte{}
	for key, write := range foldAccountChanges(changes) {
		if len(write.Value) > 0 && !strings.HasPrefix(key, confirmationKeyPrefix) {
			settings[key] = write.Value
		}
	}
	return settings, r.applyPasswordChanges(members, changes, settings), nil
}

// CommitAccountChange commits transaction with options.Settings as one signed record. It fails with ErrNotAdministrator.
func (r *Registry) CommitAccountChange(ctx context.Context, transaction *store.Transaction, options store.CommitOptions) (store.CommitResult, error) {
	defer transaction.Rollback()
	members, err := r.members.GetRosterAsAdministrator()
	if err != nil {
		return store.CommitResult{}, err
	}
	change := accountChange{Order: max(1, r.store.GetOptions().Now().UnixMilli()), KeepsRemovals: true}
	for _, known := range r.listChanges(members) {
		change.Order = max(change.Order, known.Order+1)
	}
	for _, setting := range options.Settings {
		change.Writes = append(change.Writes, accountWrite{Key: setting.Key, Value: setting.Value})
	}
	return r.commitAccountRecord(ctx, transaction, options, change)
}

func (r *Registry) commitAccountRecord(
	ctx context.Context, transaction *store.Transaction, options store.CommitOptions, change accountChange,
) (store.CommitResult, error) {
	options.Kind, options.Settings = commit.KindAccount, nil
	for _, part := range change.splitByUser() {
		options.Settings = append(options.Settings, membership.SignRecord(r.members.GetIdentity(), membership.CategoryAccount, part))
	}
	return transaction.Commit(ctx, options)
}
