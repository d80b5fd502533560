package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/store"
)

// The replicated settings of the cluster. Each revocation has a key of its own, so that no concurrent
// write undoes it.
const (
	settingPrefix    = "member/"
	enrolmentPrefix  = settingPrefix + "enrolment/"  // NAME/INVITATION: an enrolment
	revocationPrefix = settingPrefix + "revocation/" // NAME/GENERATION: older generations are revoked
	addressPrefix    = settingPrefix + "address/"    // NAME: the advertised address
)

// enrolment records which node redeemed an invitation.
type enrolment struct {
	Name            string `json:"name"`
	Generation      uint64 `json:"generation"`
	IsAdministrator bool   `json:"administrator"`
	NodeKey         []byte `json:"node_key"`
}

// membership is the immutable content of the membership settings in one view.
type membership struct {
	settingsGeneration uint64
	enrolments         map[string]enrolment // by setting key, which the founder has none of
	// newest holds, by name, an enrolment of the highest generation.
	newest map[string]enrolment
	// minGenerations holds, by name, the lowest generation that is not revoked.
	minGenerations map[string]uint64
	addresses      map[string]string
}

func getEnrolmentKey(enrolled *certificate) string {
	return enrolmentPrefix + enrolled.name + "/" + hex.EncodeToString(enrolled.invitationKey)
}

func encodeEnrolment(enrolled *certificate) []byte {
	encoded, _ := json.Marshal(enrolment{enrolled.name, enrolled.generation, enrolled.isAdministrator, enrolled.nodeKey}) // cannot fail
	return encoded
}

// getMembership returns the membership in the latest view.
func (n *Network) getMembership() (*membership, error) {
	view := n.store.AcquireView()
	defer view.Release()
	if cached := n.membership.Load(); cached != nil && cached.settingsGeneration == view.GetSettingsGeneration() {
		return cached, nil
	}
	settings, err := view.ListSettings(settingPrefix)
	if err != nil {
		return nil, fmt.Errorf("reading the membership: %w", err)
	}
	founder := enrolment{Name: n.identity.chain.founderName, IsAdministrator: true, NodeKey: n.identity.chain.founderKey}
	loaded := &membership{
		settingsGeneration: view.GetSettingsGeneration(), enrolments: map[string]enrolment{"": founder},
		newest:         map[string]enrolment{founder.Name: founder},
		minGenerations: map[string]uint64{}, addresses: map[string]string{},
	}
	for key, value := range settings {
		// Failing here would cut the node off for good, since a commit cannot be taken back.
		if err := loaded.addSetting(key, value); err != nil {
			n.logger.Error("ignoring a malformed membership setting", "key", key, "error", err)
		}
	}
	n.membership.Store(loaded)
	return loaded, nil
}

func (m *membership) addSetting(key string, value []byte) error {
	if name, isAddress := strings.CutPrefix(key, addressPrefix); isAddress {
		m.addresses[name] = string(value)
		return nil
	}
	if suffix, isRevocation := strings.CutPrefix(key, revocationPrefix); isRevocation {
		name, generationText, _ := strings.Cut(suffix, "/")
		generation, err := strconv.ParseUint(generationText, 10, 63)
		m.minGenerations[name] = max(m.minGenerations[name], generation)
		return err
	}
	var added enrolment
	if err := json.Unmarshal(value, &added); err != nil {
		return err
	}
	m.enrolments[key] = added
	if known := m.newest[added.Name]; added.Generation > known.Generation || added.Generation == known.Generation && !known.IsAdministrator {
		m.newest[added.Name] = added
	}
	return nil
}

// getGeneration returns the generation of a new invitation for name.
func (m *membership) getGeneration(name string) uint64 {
	return max(m.minGenerations[name], m.newest[name].Generation)
}

// isRevoked reports whether every known enrolment of name is revoked.
func (m *membership) isRevoked(name string) bool {
	return m.newest[name].Generation < m.minGenerations[name]
}

// listKeys returns the node keys of the enrolments that are not revoked.
func (m *membership) listKeys() (keys []ed25519.PublicKey) {
	for _, enrolled := range m.enrolments {
		if enrolled.Generation >= m.minGenerations[enrolled.Name] {
			keys = append(keys, enrolled.NodeKey)
		}
	}
	return keys
}

func (m *membership) isEnrolled(checked *certificate) bool {
	recorded, found := m.enrolments[getEnrolmentKey(checked)]
	return found && bytes.Equal(recorded.NodeKey, checked.nodeKey)
}

// checkRevocations refuses a revoked leaf. Revoking an administrator leaves the members that it had enrolled
// by then, and refuses all others, which whoever holds its key could have made.
func (m *membership) checkRevocations(checked *chain) error {
	if leaf := checked.getLeaf(); leaf.generation < m.minGenerations[leaf.name] {
		return fmt.Errorf("the credentials of %s were revoked; an administrator can invite it again", leaf.name)
	}
	for index := range checked.certificates {
		issuer, issued := checked.getCertificate(index-1), checked.getCertificate(index)
		if issuer.generation < m.minGenerations[issuer.name] && !m.isEnrolled(issued) {
			return fmt.Errorf("%s was invited by %s, which is revoked; another administrator can invite it again", issued.name, issuer.name)
		}
	}
	return nil
}

// checkStanding refuses a verified chain that is revoked, or whose invitation another node has redeemed.
func (m *membership) checkStanding(checked *chain) error {
	leaf := checked.getLeaf()
	if _, isUsed := m.enrolments[getEnrolmentKey(leaf)]; isUsed && !m.isEnrolled(leaf) {
		return newInvitationUsedError(leaf)
	}
	return m.checkRevocations(checked)
}

func newInvitationUsedError(leaf *certificate) error {
	return fmt.Errorf("the invitation for %s was already used by another node; invite it again", leaf.name)
}

// authorize fails unless peer is the chain of a member in good standing. It returns the settings generation
// by which it judged.
func (n *Network) authorize(peer *chain) (uint64, error) {
	if err := n.identity.chain.verifyPeer(peer, stageEndorsed); err != nil {
		return 0, err
	}
	members, err := n.getMembership()
	if err != nil {
		return 0, err
	}
	return members.settingsGeneration, members.checkStanding(peer)
}

func (n *Network) getMembershipAsAdministrator() (*membership, error) {
	if !n.identity.IsAdministrator() {
		return nil, fmt.Errorf("%w: %s can neither invite nor revoke", ErrNotAdministrator, n.identity.GetName())
	}
	members, err := n.getMembership()
	if err != nil {
		return nil, err
	}
	if err := members.checkStanding(n.identity.chain); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotAdministrator, err)
	}
	return members, nil
}

// Revoke commits the revocation of every credential and invitation issued so far for a member. author is
// recorded in the commit.
func (n *Network) Revoke(ctx context.Context, name, author string) (causal.Dot, error) {
	members, err := n.getMembershipAsAdministrator()
	if err != nil {
		return causal.Dot{}, err
	}
	if name == n.identity.GetName() {
		return causal.Dot{}, fmt.Errorf("%w: %s is this node, and cannot revoke itself; revoke it on another administrator", ErrInvalidName, name)
	}
	invited, err := n.store.GetLocal(invitedKeyPrefix + name)
	if err != nil {
		return causal.Dot{}, err
	}
	if _, isMember := members.newest[name]; !isMember && invited == nil {
		return causal.Dot{}, fmt.Errorf("%w %q", ErrUnknownMember, name)
	}
	key := revocationPrefix + name + "/" + strconv.FormatUint(members.getGeneration(name)+1, 10)
	return n.commitSetting(ctx, author, "Revoke "+name, key, []byte{1})
}

// publishAddress commits the advertised address, or its removal, if it has changed.
func (n *Network) publishAddress() error {
	members, err := n.getMembership()
	name := n.identity.GetName()
	if err != nil || members.addresses[name] == n.advertisedAddress {
		return err
	}
	_, err = n.commitSetting(n.lifetime, name, "Set the address of "+name, addressPrefix+name, []byte(n.advertisedAddress))
	return err
}

func (n *Network) commitSetting(ctx context.Context, author, message, key string, value []byte) (causal.Dot, error) {
	result, err := n.store.Begin().Commit(ctx, store.CommitOptions{
		Kind: commit.KindMembership, Author: author, Message: message, Settings: []commit.Setting{{Key: key, Value: value}},
	})
	return result.Commit, err
}
