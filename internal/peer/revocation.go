package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"meshdb/internal/causal"
)

// revocation invalidates the credentials of Name below MinGeneration, and the certificates that they issued.
type revocation struct {
	Name          string `json:"name"`
	MinGeneration uint64 `json:"min_generation"`
	// KeptKeys is the sorted node keys that Name had admitted as far as the revoker knew. They stay valid. Any
	// other can have been admitted by whoever took Name's key, through a member that the revocation had not reached.
	KeptKeys [][]byte `json:"kept_keys,omitempty"`
}

// signedRevocation is the value of a revocation's setting.
type signedRevocation struct {
	Content   json.RawMessage `json:"content"`
	Chain     []byte          `json:"chain"` // of the revoker
	Signature []byte          `json:"signature"`
}

func getRevocationText(root *chain, content []byte) []byte {
	return append(root.appendRoot([]byte("meshdb revocation\x00")), content...)
}

// sign returns the revocation's setting. The revoked member cannot predict the key, so no write that it makes
// concurrently replaces the value.
func (r *revocation) sign(revoker *Identity) (key string, value []byte) {
	content, _ := json.Marshal(r) // cannot fail
	signature := ed25519.Sign(revoker.key, getRevocationText(revoker.chain, content))
	value, _ = json.Marshal(signedRevocation{content, revoker.chain.encode(), signature})
	return revocationPrefix + r.Name + "/" + hex.EncodeToString(signature[:16]), value
}

// verifyRevocation decodes a setting's value, which an administrator must have signed. A revocation outlasts
// that of its signer.
func verifyRevocation(root *chain, value []byte) (*revocation, error) {
	var signed signedRevocation
	if err := json.Unmarshal(value, &signed); err != nil {
		return nil, err
	}
	revoker, err := decodeChain(signed.Chain)
	if err != nil {
		return nil, err
	}
	if err := root.verifyPeer(revoker, stageEndorsed); err != nil {
		return nil, err
	}
	if leaf := revoker.getLeaf(); !leaf.isAdministrator ||
		!isSignatureValid(leaf.nodeKey, getRevocationText(root, signed.Content), signed.Signature) {
		return nil, fmt.Errorf("the revocation in the name of %s is not signed by an administrator", leaf.name)
	}
	verified := new(revocation)
	return verified, json.Unmarshal(signed.Content, verified)
}

// getMinGeneration returns the lowest generation of name that is not revoked.
func (m *membership) getMinGeneration(name string) (generation uint64) {
	for _, revoked := range m.revocations[name] {
		generation = max(generation, revoked.MinGeneration)
	}
	return generation
}

// listIssuedKeys returns the sorted node keys of the enrolments that issuerName granted.
func (m *membership) listIssuedKeys(issuerName string) (keys [][]byte) {
	for _, enrolled := range m.enrolments {
		if len(enrolled.certificates) > 0 && enrolled.getIssuer().name == issuerName {
			keys = append(keys, enrolled.getLeaf().nodeKey)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// checkRevocations refuses a chain whose leaf is revoked, or with a certificate that the revocation of its
// issuer did not keep.
func (m *membership) checkRevocations(checked *chain) error {
	if leaf := checked.getLeaf(); leaf.generation < m.getMinGeneration(leaf.name) {
		return fmt.Errorf("the credentials of %s were revoked; an administrator can invite it again", leaf.name)
	}
	for index := range checked.certificates {
		issuer, issued := checked.getCertificate(index-1), checked.getCertificate(index)
		for _, revoked := range m.revocations[issuer.name] {
			if _, isKept := slices.BinarySearchFunc(revoked.KeptKeys, issued.nodeKey, bytes.Compare); issuer.generation < revoked.MinGeneration && !isKept {
				return fmt.Errorf("%s was invited by %s, which is revoked; another administrator can invite it again", issued.name, issuer.name)
			}
		}
	}
	return nil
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
	revoked := revocation{Name: name, MinGeneration: members.getGeneration(name) + 1, KeptKeys: members.listIssuedKeys(name)}
	key, value := revoked.sign(n.identity)
	return n.commitSetting(ctx, author, "Revoke "+name, key, value)
}
