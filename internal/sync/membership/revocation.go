package membership

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// revocation invalidates the credentials of Name below MinGeneration, and the certificates that they issued.
type revocation struct {
	// ID is random. It is empty in a record of formats 1 and 2; see raiseConcurrentRevocations.
	ID            string `json:"id,omitempty"`
	Name          string `json:"name"`
	MinGeneration uint64 `json:"min_generation"`
	// KeptKeys is the sorted node keys that Name had admitted as far as the revoker knew. They stay valid. Any
	// other can have been admitted by whoever took Name's key, through a member that the revocation had not reached.
	KeptKeys [][]byte `json:"kept_keys,omitempty"`
	// KeptRecords is the sorted IDs of the records that Name had signed as far as the revoker knew.
	KeptRecords []string `json:"kept_account_changes,omitempty"`
}

// IsRevocation reports whether setting has the key of a revocation. It checks no signature.
func IsRevocation(setting commit.Setting) bool {
	return strings.HasPrefix(setting.Key, revocationPrefix) || strings.HasPrefix(setting.Key, commit.GetImmutablePrefix(CategoryRevocation))
}

// verifyRevocation decodes a signed record. A revocation outlasts that of its signer.
func verifyRevocation(verifier recordVerifier, value []byte) (*revocation, error) {
	verified := new(revocation)
	if _, _, err := verifier.verifyRecord(CategoryRevocation, value, verified); err != nil {
		return nil, err
	}
	return verified, nil
}

// raiseConcurrentRevocations takes those of one name, and gives each that has an ID a MinGeneration of its own. A credential
// is then valid only if its issuer knew them all, whichever came first by the clocks.
func raiseConcurrentRevocations(revocations []*revocation) (raised []*revocation) {
	slices.SortFunc(revocations, func(left, right *revocation) int {
		return cmp.Or(cmp.Compare(min(1, len(left.ID)), min(1, len(right.ID))), cmp.Compare(left.MinGeneration, right.MinGeneration), cmp.Compare(left.ID, right.ID))
	})
	var previous revocation
	for _, revoked := range revocations {
		copied := *revoked
		if copied.ID != "" && copied.ID == previous.ID { // any member can commit a record again under another key
			continue
		} else if copied.ID != "" {
			copied.MinGeneration = max(copied.MinGeneration, previous.MinGeneration+1)
		}
		raised, previous = append(raised, &copied), copied
	}
	return raised
}

// getMinGeneration returns the lowest generation of name that is not revoked.
func (m *Roster) getMinGeneration(name string) (generation uint64) {
	for _, revoked := range m.revocations[name] {
		generation = max(generation, revoked.MinGeneration)
	}
	return generation
}

// listIssuedKeys returns the sorted node keys of the enrolments that issuerName granted.
func (m *Roster) listIssuedKeys(issuerName string) (keys [][]byte) {
	for _, enrolled := range m.enrolments {
		if len(enrolled.certificates) > 0 && enrolled.GetIssuer().Name == issuerName {
			keys = append(keys, enrolled.GetLeaf().NodeKey)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// CheckRevocations refuses a chain whose leaf is revoked, or with a certificate that the revocation of its
// issuer did not keep.
func (m *Roster) CheckRevocations(checked *Chain) error {
	if leaf := checked.GetLeaf(); leaf.generation < m.getMinGeneration(leaf.Name) {
		return fmt.Errorf("the credentials of %s were revoked; an administrator can invite it again", leaf.Name)
	}
	return m.checkIssuers(checked)
}

func (m *Roster) checkIssuers(checked *Chain) error {
	for index := range checked.certificates {
		issuer, issued := checked.getCertificate(index-1), checked.getCertificate(index)
		for _, revoked := range m.revocations[issuer.Name] {
			if _, isKept := slices.BinarySearchFunc(revoked.KeptKeys, issued.NodeKey, bytes.Compare); issuer.generation < revoked.MinGeneration && !isKept {
				return fmt.Errorf("%s was invited by %s, which is revoked; another administrator can invite it again", issued.Name, issuer.Name)
			}
		}
	}
	return nil
}

// Revoke commits the revocation of every credential and invitation issued so far for a member. author is
// recorded in the commit. listKeptRecords returns the sorted IDs of the member's signed records that stay in force.
func (r *Registry) Revoke(ctx context.Context, name, author string, listKeptRecords func(*Roster) []string) (causal.Dot, error) {
	members, err := r.GetRosterAsAdministrator()
	if err != nil {
		return causal.Dot{}, err
	}
	if name == r.identity.GetName() {
		return causal.Dot{}, fmt.Errorf("%w: %s is this node, and cannot revoke itself; revoke it on another administrator", ErrInvalidName, name)
	}
	invited, err := r.store.GetLocal(invitedKeyPrefix + name)
	if err != nil {
		return causal.Dot{}, err
	}
	if _, isMember := members.Newest[name]; !isMember && invited == nil {
		return causal.Dot{}, fmt.Errorf("%w %q", ErrUnknownMember, name)
	}
	setting := SignRecord(r.identity, CategoryRevocation, revocation{
		ID: rand.Text(), Name: name, MinGeneration: members.getGeneration(name) + 1,
		KeptKeys: members.listIssuedKeys(name), KeptRecords: listKeptRecords(members),
	})
	if newest := members.Newest[name]; newest != nil && !newest.GetLeaf().IsAdministrator && !members.hasValidAdministratorEnrolment(name) {
		return r.CommitSettings(ctx, author, "Revoke "+name, setting)
	}
	transaction, err := r.store.BeginSerial(ctx)
	if err != nil {
		return causal.Dot{}, err
	}
	defer transaction.Rollback()
	if err := transaction.ChangeSchema(schema.RecordRevocation(name)); err != nil {
		return causal.Dot{}, err
	}
	result, err := transaction.Commit(ctx, store.CommitOptions{Kind: commit.KindMembership, Author: author, Message: "Revoke " + name, Settings: []commit.Setting{setting}})
	return result.Commit, err
}

// CountRevocations returns, for each name with revoked credentials, a number that grows with each revocation of any. The name can
// have passed to another node since.
func (m *Roster) CountRevocations() map[string]int {
	counts := map[string]int{}
	for name, revocations := range m.revocations {
		counts[name] = len(revocations)
	}
	for _, enrolled := range m.enrolments {
		if m.checkIssuers(enrolled) != nil {
			counts[enrolled.GetLeaf().Name]++
		}
	}
	return counts
}

// CountReplacements returns, for each name with several enrolments, the number of those after the first.
func (m *Roster) CountReplacements() map[string]int {
	counts, isEnrolled := map[string]int{}, map[string]bool{}
	for _, enrolled := range m.enrolments {
		name := enrolled.GetLeaf().Name
		if isEnrolled[name] {
			counts[name]++
		}
		isEnrolled[name] = true
	}
	return counts
}

// IsReplaced reports whether view has an enrolment of the name of leaf that is later than its own. The founder's is the earliest.
func IsReplaced(view *store.View, leaf *Certificate, members *Roster) (bool, error) {
	var own, latest causal.Clock
	err := view.ScanSettings(enrolmentPrefix+leaf.Name+"/", func(key string, version store.SettingVersion) {
		if key == GetEnrolmentKey(leaf) {
			own = version.Clock
		} else if members.enrolments[key] != nil {
			latest = max(latest, version.Clock)
		}
	})
	isKnown := own != 0 || bytes.Equal(members.enrolments[""].GetLeaf().NodeKey, leaf.NodeKey)
	return isKnown && latest > own, err
}

// HasValidKey reports whether name has an enrolment of nodeKey that is not revoked.
func (m *Roster) HasValidKey(name string, nodeKey []byte) bool {
	for _, enrolled := range m.enrolments {
		if leaf := enrolled.GetLeaf(); leaf.Name == name && bytes.Equal(leaf.NodeKey, nodeKey) && m.CheckRevocations(enrolled) == nil {
			return true
		}
	}
	return false
}

// hasValidAdministratorEnrolment also considers the enrolments of name that a conversion has outranked.
func (m *Roster) hasValidAdministratorEnrolment(name string) bool {
	for _, enrolled := range m.enrolments {
		if leaf := enrolled.GetLeaf(); leaf.Name == name && leaf.IsAdministrator && m.CheckRevocations(enrolled) == nil {
			return true
		}
	}
	return false
}
