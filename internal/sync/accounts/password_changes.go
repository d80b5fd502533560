package accounts

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/password"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

// The password changes of an account's owner form a tree, whose root is the password.State that an administrator has signed.
// One path of it counts. Whoever knows an earlier password can add a branch, so administrators confirm the path that they see.

// confirmationKeyPrefix, followed by the digest of a password.State, is the key of an administrator's write that confirms it.
const confirmationKeyPrefix = "password-confirmation/"

// voidDigestPrefix comes between the two for a State that has lost to another, once its conflict is committed.
const voidDigestPrefix = "void/"

// hashPattern matches the login hashes that the SQL engine computes. One with more rounds would delay other accounts' logins.
var hashPattern = regexp.MustCompile(`^(\*[0-9A-F]{40}|\$A\$064\$[!-~]{63})$`)

// passwordChange is the content of a record that any member can sign.
type passwordChange struct {
	CredentialsKey string         `json:"account"`
	Next           password.State `json:"next"`
	// Time is the signer's wall time in milliseconds.
	Time int64 `json:"time"`
	// Proof is the signature of getProvenText by the key of the replaced password.
	Proof []byte `json:"proof,omitempty"`
}

// getProvenText includes the member's key, so that no other member can sign the proof of a revoked one again.
func (c passwordChange) getProvenText(nodeKey []byte) []byte {
	c.Proof = nil
	encoded, _ := json.Marshal(c) // cannot fail
	return slices.Concat([]byte("meshdb password proof\x00"), nodeKey, encoded)
}

// passwordRecord is a decoded record of a passwordChange.
type passwordRecord struct {
	passwordChange
	record     *membership.Record
	nextDigest string
}

// listPasswordRecords returns the well-formed records that no revocation has voided. It checks no proof.
func (r *Registry) listPasswordRecords(members *membership.Roster) (records []*passwordRecord) {
	for _, record := range members.ListRecords(membership.CategoryPassword) {
		cached, isCached := r.decodedPasswords.Load(record.Key)
		if !isCached {
			cached = decodePasswordRecord(record)
			r.decodedPasswords.Store(record.Key, cached)
		}
		decoded := cached.(*passwordRecord)
		if isRevoked, _ := members.IsRecordRevoked(record); decoded != nil && !isRevoked {
			records = append(records, decoded)
		}
	}
	return records
}

// decodePasswordRecord returns nil for malformed content.
func decodePasswordRecord(record *membership.Record) *passwordRecord {
	var change passwordChange
	if json.Unmarshal(record.Content, &change) != nil || !hashPattern.MatchString(change.Next.Hash) {
		return nil
	}
	return &passwordRecord{change, record, password.ComputeDigest(change.Next.Encode())}
}

// isProven takes the State whose digest is change.Next.PreviousDigest.
func (r *Registry) isProven(change *passwordRecord, previous password.State) bool {
	isValid, isCached := r.checkedProofs.Load(change.record.Key)
	if !isCached {
		isValid = change.Next.CredentialsDigest == previous.CredentialsDigest &&
			membership.IsSignatureValid(previous.PublicKey, change.getProvenText(change.record.Signer.GetLeaf().NodeKey), change.Proof)
		r.checkedProofs.Store(change.record.Key, isValid)
	}
	return isValid.(bool)
}

// collectConfirmations returns the Order of the first confirmation of each State, by its digest.
func collectConfirmations(changes []*accountChange) map[string]int64 {
	orders := map[string]int64{}
	for _, change := range changes {
		for _, write := range change.Writes {
			if digest, isConfirmation := strings.CutPrefix(write.Key, confirmationKeyPrefix); isConfirmation {
				orders[digest] = min(cmp.Or(orders[digest], math.MaxInt64), change.Order)
			}
		}
	}
	return orders
}

// pendingPasswords lists what no administrator has signed yet.
type pendingPasswords struct {
	// unconfirmedDigests has the States that count, and unreported the changes that have lost to one of them.
	unconfirmedDigests []string
	unreported         []*passwordRecord
}

// applyPasswordChanges gives each account in settings, the result of changes, its last State. Of the successors of a State, the
// one that was confirmed first counts, or else the earliest.
func (r *Registry) applyPasswordChanges(members *membership.Roster, changes []*accountChange, settings map[string][]byte) (pending pendingPasswords) {
	successors := map[string]map[string][]*passwordRecord{} // by CredentialsKey and PreviousDigest
	for _, change := range r.listPasswordRecords(members) {
		if successors[change.CredentialsKey] == nil {
			successors[change.CredentialsKey] = map[string][]*passwordRecord{}
		}
		byDigest := successors[change.CredentialsKey]
		byDigest[change.Next.PreviousDigest] = append(byDigest[change.Next.PreviousDigest], change)
	}
	orders := collectConfirmations(changes)
	compareChanges := func(left, right *passwordRecord) int {
		return cmp.Or(cmp.Compare(cmp.Or(orders[left.nextDigest], math.MaxInt64), cmp.Or(orders[right.nextDigest], math.MaxInt64)),
			cmp.Compare(left.Time, right.Time), cmp.Compare(left.nextDigest, right.nextDigest))
	}
	for _, credentialsKey := range slices.Sorted(maps.Keys(successors)) {
		stateKey := password.KeyPrefix + credentialsKey
		for state, isFound := password.FindState(settings, credentialsKey); isFound; {
			candidates := successors[credentialsKey][password.ComputeDigest(settings[stateKey])]
			if candidates = slices.DeleteFunc(candidates, func(change *passwordRecord) bool { return !r.isProven(change, state) }); len(candidates) == 0 {
				break
			}
			selected := slices.MinFunc(candidates, compareChanges)
			if state, settings[stateKey] = selected.Next, selected.Next.Encode(); orders[selected.nextDigest] == 0 {
				pending.unconfirmedDigests = append(pending.unconfirmedDigests, selected.nextDigest)
			}
			for _, change := range candidates {
				if change.nextDigest != selected.nextDigest && orders[voidDigestPrefix+change.nextDigest] == 0 {
					pending.unreported = append(pending.unreported, change)
				}
			}
		}
	}
	return pending
}

// CommitPasswordChange commits change as a record of this member. It fails with membership.ErrRevokedNode.
func (r *Registry) CommitPasswordChange(ctx context.Context, change password.Change, options store.CommitOptions) (store.CommitResult, error) {
	identity := r.members.GetIdentity()
	members, err := r.members.GetRoster()
	if err != nil {
		return store.CommitResult{}, err
	} else if err := members.CheckCredentials(identity.GetChain()); err != nil {
		return store.CommitResult{}, fmt.Errorf("%w: %w", membership.ErrRevokedNode, err)
	}
	content := passwordChange{CredentialsKey: change.CredentialsKey, Next: change.Next, Time: r.store.GetOptions().Now().UnixMilli()}
	content.Proof = ed25519.Sign(change.SigningKey, content.getProvenText(identity.GetChain().GetLeaf().NodeKey))
	options.Kind, options.Settings = commit.KindAccount, []commit.Setting{membership.SignRecord(identity, membership.CategoryPassword, content)}
	return r.store.Begin().Commit(ctx, options)
}

// ConfirmPasswordChanges signs that the password changes that count here precede any other from the same passwords, and opens a
// conflict for each other. It fails with membership.ErrNotAdministrator.
func (r *Registry) ConfirmPasswordChanges(ctx context.Context) error {
	r.confirmationMutex.Lock()
	defer r.confirmationMutex.Unlock()
	members, err := r.members.GetRosterAsAdministrator()
	if err != nil || r.confirmedRoster == members {
		return err
	}
	var pending pendingPasswords
	if len(r.listPasswordRecords(members)) > 0 {
		if _, pending, err = r.computeSettings(members); err != nil {
			return err
		}
	}
	if len(pending.unconfirmedDigests) == 0 && len(pending.unreported) == 0 {
		r.confirmedRoster = members
		return nil
	}
	return r.commitConfirmations(ctx, pending)
}

func (r *Registry) commitConfirmations(ctx context.Context, pending pendingPasswords) (err error) {
	options := store.CommitOptions{Author: r.members.GetIdentity().GetName(), Message: "Confirm password changes"}
	digests := pending.unconfirmedDigests
	var transaction *store.Transaction
	if len(pending.unreported) == 0 {
		transaction = r.store.Begin()
	} else if transaction, err = r.store.BeginSerial(ctx); err != nil {
		return err
	}
	defer transaction.Rollback()
	for _, change := range pending.unreported {
		account := formatAccount(change.CredentialsKey)
		if err := transaction.ChangeSchema(schema.ReportVoidPassword(account, change.nextDigest)); err != nil {
			return err
		}
		digests = append(digests, voidDigestPrefix+change.nextDigest)
		options.Message += fmt.Sprintf("; the change of %s on %s is void", account, change.record.Signer.GetLeaf().Name)
	}
	for _, digest := range digests {
		options.Settings = append(options.Settings, commit.Setting{Key: confirmationKeyPrefix + digest, Value: []byte{1}})
	}
	_, err = r.CommitAccountChange(ctx, transaction, options)
	return err
}

// formatAccount returns 'user'@'host' for the key of an account that has a password.State.
func formatAccount(credentialsKey string) string {
	var user, host string
	_, _ = fmt.Sscanf(credentialsKey, "account/%q@%q", &user, &host) // an administrator has signed the key
	return fmt.Sprintf("'%s'@'%s'", user, host)
}
