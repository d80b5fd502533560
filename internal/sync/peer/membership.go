package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// The replicated settings of the cluster. Any member can write any setting, so an enrolment or a revocation
// counts only with an administrator's signature.
const (
	settingPrefix    = "member/"
	enrolmentPrefix  = settingPrefix + "enrolment/"  // NAME/INVITATION: the accepted chain
	revocationPrefix = settingPrefix + "revocation/" // NAME/SIGNATURE: a revocation of format 1; see signRecord
	addressPrefix    = settingPrefix + "address/"    // NAME: the advertised address
)

// membership is the immutable content of the membership settings in one view.
type membership struct {
	settingsGeneration uint64
	enrolments         map[string]*chain // by setting key, which the founder has none of
	// newest holds, by name, the enrolment that ranks highest; see compareEnrolments.
	newest         map[string]*chain
	revocations    map[string][]*revocation // by name
	addresses      map[string]string
	accountChanges map[string]*accountChange // by ID
	// listNames returns the sorted keys of newest.
	listNames func() []string
	// records lets the next membership verify only the settings that changed.
	records map[settingText]membershipRecord
}

type settingText struct{ key, value string }

// membershipRecord is the result of verifying a setting. At most one field is set.
type membershipRecord struct {
	enrolment     *chain
	revocation    *revocation
	accountChange *accountChange
	// copiedKey is the key of the enrolment of which the setting is a copy. Its signatures are not checked.
	copiedKey string
	err       error
}

func getEnrolmentKey(enrolled *certificate) string {
	return enrolmentPrefix + enrolled.name + "/" + hex.EncodeToString(enrolled.invitationKey)
}

// getMembership returns the membership in the latest view.
func (n *Network) getMembership() (*membership, error) {
	view := n.store.AcquireView()
	defer view.Release()
	previous := n.membership.Load()
	if previous == nil {
		previous = new(membership)
	} else if previous.settingsGeneration == view.GetSettingsGeneration() {
		return previous, nil
	}
	founder := *n.identity.chain
	founder.certificates = nil
	settings, digest, err := readMembershipSettings(view, &founder)
	if err != nil {
		return nil, err
	}
	loaded := &membership{
		settingsGeneration: view.GetSettingsGeneration(), enrolments: map[string]*chain{"": &founder}, newest: make(map[string]*chain, len(settings)/2),
		revocations: map[string][]*revocation{}, addresses: map[string]string{}, records: make(map[settingText]membershipRecord, len(settings)),
		accountChanges: map[string]*accountChange{},
	}
	cached, verified := n.loadVerifiedMembership(digest), verifiedMembership{Digest: digest}
	records, copyVerifier := previous.verifySettings(&founder, settings, cached), newRecordVerifier(&founder)
	// In this order, an enrolment precedes its copies.
	for index, setting := range slices.Backward(settings) {
		// Failing here would disconnect the node permanently, since a commit is immutable.
		if err := loaded.addSetting(copyVerifier, setting, records[index]); err != nil {
			if verified.InvalidKeys = append(verified.InvalidKeys, setting.key); previous.records[setting].err == nil {
				n.logger.Error("ignoring an invalid membership setting", "key", setting.key, "error", err)
			}
		}
	}
	if cached == nil && len(settings) >= minCachedSettingCount {
		n.saveVerifiedMembership(verified)
	}
	for name, revocations := range loaded.revocations {
		loaded.revocations[name] = raiseConcurrentRevocations(revocations)
	}
	for _, enrolled := range loaded.enrolments {
		if name := enrolled.getLeaf().name; loaded.newest[name] == nil || loaded.compareEnrolments(enrolled, loaded.newest[name]) > 0 {
			loaded.newest[name] = enrolled
		}
	}
	loaded.listNames = sync.OnceValue(func() []string { return slices.Sorted(maps.Keys(loaded.newest)) })
	n.membership.Store(loaded)
	return loaded, nil
}

// verifySettings returns the record of each of settings. It takes over those of m, and checks no signature that cached, if not nil, covers.
func (m *membership) verifySettings(root *chain, settings []settingText, cached *verifiedMembership) []membershipRecord {
	const settingsPerTask = 512
	records := make([]membershipRecord, len(settings))
	var tasks sync.WaitGroup
	for first := 0; first < len(settings); first += settingsPerTask {
		tasks.Go(func() {
			verifier := newRecordVerifier(root)
			for index := first; index < min(first+settingsPerTask, len(settings)); index++ {
				setting, isKnown := settings[index], false
				if records[index], isKnown = m.records[setting]; !isKnown {
					verifier.skipsSignatures = cached != nil && !slices.Contains(cached.InvalidKeys, setting.key)
					records[index] = verifySetting(verifier, setting.key, []byte(setting.value))
				}
			}
		})
	}
	tasks.Wait()
	return records
}

func verifySetting(verifier recordVerifier, key string, value []byte) (record membershipRecord) {
	switch {
	case strings.HasPrefix(key, addressPrefix):
	case strings.HasPrefix(key, enrolmentCopyPrefix):
		var copied *chain
		if copied, record.err = decodeChain(value); record.err == nil {
			record.copiedKey = getEnrolmentKey(copied.getLeaf())
		}
	case strings.HasPrefix(key, revocationPrefix), strings.HasPrefix(key, commit.GetImmutablePrefix(categoryRevocation)):
		record.revocation, record.err = verifyRevocation(verifier, value)
	case strings.HasPrefix(key, commit.GetImmutablePrefix(categoryAccount)):
		record.accountChange, record.err = verifyAccountChange(verifier, value)
	default:
		record.enrolment, record.err = verifyEnrolment(verifier, key, value)
	}
	return record
}

// addSetting takes the result of verifySetting. verifier checks the copy of an enrolment that is missing.
func (m *membership) addSetting(verifier recordVerifier, setting settingText, record membershipRecord) error {
	if name, isAddress := strings.CutPrefix(setting.key, addressPrefix); isAddress {
		m.addresses[name] = setting.value
	}
	switch m.records[setting] = record; {
	case record.copiedKey != "" && m.enrolments[record.copiedKey] == nil:
		return m.addSetting(verifier, settingText{record.copiedKey, setting.value}, verifySetting(verifier, record.copiedKey, []byte(setting.value)))
	case record.revocation != nil:
		m.revocations[record.revocation.Name] = append(m.revocations[record.revocation.Name], record.revocation)
	case record.enrolment != nil:
		m.enrolments[setting.key] = record.enrolment
	case record.accountChange != nil:
		m.accountChanges[record.accountChange.id] = record.accountChange
	}
	return record.err
}

func verifyEnrolment(verifier recordVerifier, key string, value []byte) (*chain, error) {
	accepted, err := decodeChain(value)
	if err != nil {
		return nil, err
	}
	if !verifier.skipsSignatures {
		if err := verifier.root.verifyPeer(accepted, stageAccepted); err != nil {
			return nil, err
		}
	}
	if getEnrolmentKey(accepted.getLeaf()) != key {
		return nil, errors.New("the enrolment is stored under another invitation's key")
	}
	return accepted, nil
}

// compareEnrolments ranks two enrolments of one name: by not being revoked, then by generation, then by role.
func (m *membership) compareEnrolments(left, right *chain) int {
	getRank := func(enrolled *chain) []uint64 {
		rank := []uint64{0, enrolled.getLeaf().generation, 0}
		if m.checkRevocations(enrolled) == nil {
			rank[0] = 1
		}
		if enrolled.getLeaf().isAdministrator {
			rank[2] = 1
		}
		return rank
	}
	return slices.Compare(getRank(left), getRank(right))
}

// getGeneration returns the generation of a new invitation for name.
func (m *membership) getGeneration(name string) uint64 {
	if m.newest[name] == nil || m.isRevoked(name) {
		return m.getMinGeneration(name)
	}
	return m.newest[name].getLeaf().generation
}

// isRevoked reports whether every known enrolment of name is revoked.
func (m *membership) isRevoked(name string) bool {
	if m.newest[name] == nil {
		return m.getMinGeneration(name) > 0
	}
	return m.newest[name].getLeaf().generation < m.getMinGeneration(name) || m.checkIssuers(m.newest[name]) != nil
}

// listKeys returns the node keys of the enrolments that are not revoked.
func (m *membership) listKeys() (keys []ed25519.PublicKey) {
	for _, enrolled := range m.enrolments {
		if m.checkRevocations(enrolled) == nil {
			keys = append(keys, enrolled.getLeaf().nodeKey)
		}
	}
	return keys
}

func (m *membership) isEnrolled(checked *certificate) bool {
	recorded, found := m.enrolments[getEnrolmentKey(checked)]
	return found && bytes.Equal(recorded.getLeaf().nodeKey, checked.nodeKey)
}

// checkCredentials refuses a verified chain that is revoked, or whose invitation another node has redeemed.
func (m *membership) checkCredentials(checked *chain) error {
	leaf := checked.getLeaf()
	if _, isUsed := m.enrolments[getEnrolmentKey(leaf)]; isUsed && !m.isEnrolled(leaf) {
		return newInvitationUsedError(leaf)
	}
	return m.checkRevocations(checked)
}

func newInvitationUsedError(leaf *certificate) error {
	return fmt.Errorf("the invitation for %s was already used by another node; invite it again", leaf.name)
}

// authorize fails unless peer is the chain of a member that is not revoked. It returns the settings generation
// by which it judged.
func (n *Network) authorize(peer *chain) (uint64, error) {
	if err := n.identity.chain.verifyPeer(peer, stageEndorsed); err != nil {
		return 0, err
	}
	members, err := n.getMembership()
	if err != nil {
		return 0, err
	}
	return members.settingsGeneration, members.checkCredentials(peer)
}

func (n *Network) getMembershipAsAdministrator() (*membership, error) {
	if !n.identity.IsAdministrator() {
		return nil, fmt.Errorf("%w: %s cannot invite, revoke or change accounts; `meshdb members` lists the administrators", ErrNotAdministrator, n.identity.GetName())
	}
	members, err := n.getMembership()
	if err != nil {
		return nil, err
	}
	if err := members.checkCredentials(n.identity.chain); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotAdministrator, err)
	}
	return members, nil
}

func (n *Network) commitSettings(ctx context.Context, author, message string, settings ...commit.Setting) (causal.Dot, error) {
	result, err := n.store.Begin().Commit(ctx, store.CommitOptions{
		Kind: commit.KindMembership, Author: author, Message: message, Settings: settings,
	})
	return result.Commit, err
}
