package membership

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// Admission is what an enrolling node receives.
type Admission struct {
	Endorsement     []byte       `json:"endorsement"`
	EndorsementSeed []byte       `json:"endorsement_seed"`
	Heads           []causal.Dot `json:"heads"`
}

// AdmissionRequester presents an accepted chain to a member. It sets mayBeEnrolled unless the member has certainly not enrolled key.
type AdmissionRequester func(key ed25519.PrivateKey, accepted *Chain) (_ *Admission, mayBeEnrolled bool, _ error)

// RedeemInvitation enrols through the member at address, and writes the identity to an existing
// directory. The directory can hold an earlier identity of the same cluster and name.
func RedeemInvitation(fileSystem vfs.FS, directory, invitationText, address string, requestAdmission AdmissionRequester) (*Identity, error) {
	invitationKey, accepted, err := parseInvitation(invitationText)
	if err != nil {
		return nil, err
	}
	existing, err := loadEarlierIdentity(fileSystem, directory, accepted)
	if err != nil {
		return nil, err
	}
	identity, leaf := &Identity{chain: accepted}, accepted.GetLeaf()
	var seed joinSeed
	if existing != nil {
		identity.earlierFirstCopies = append(existing.earlierFirstCopies, existing.firstCopy)
		identity.wasOrdinaryMember = existing.wasOrdinaryMember || !existing.IsAdministrator()
	}
	if existing != nil && bytes.Equal(existing.chain.GetLeaf().InvitationKey, leaf.InvitationKey) {
		identity.key = existing.key
	} else if seed, err = loadOrCreateJoinSeed(fileSystem, directory); err != nil {
		return nil, err
	} else {
		identity.key = seed.deriveNodeKey(leaf)
	}
	leaf.NodeKey = getPublicKey(identity.key)
	leaf.acceptanceSignature = ed25519.Sign(invitationKey, accepted.getSignedText(leaf, StageAccepted))

	admitted, mayBeEnrolled, err := requestAdmission(identity.key, accepted)
	if err == nil {
		leaf.endorsementSignature, identity.endorsementSeed, identity.firstCopy = admitted.Endorsement, admitted.EndorsementSeed, admitted.Heads
		err = identity.validate()
	} else if seed.isNew && !mayBeEnrolled {
		err = errors.Join(err, removeJoinSeed(fileSystem, directory))
	}
	if err != nil {
		return nil, fmt.Errorf("enrolling through %s: %w", address, err)
	}
	if err := identity.Save(fileSystem, directory); err != nil {
		return nil, err
	}
	return identity, removeJoinSeed(fileSystem, directory)
}

// loadEarlierIdentity returns the identity in directory, or nil. It fails if that is of another member than granted.
func loadEarlierIdentity(fileSystem vfs.FS, directory string, granted *Chain) (*Identity, error) {
	existing, err := LoadIdentity(fileSystem, directory)
	switch {
	case errors.Is(err, ErrNotEnrolled):
		return nil, nil
	case err == nil && (existing.GetClusterID() != granted.getClusterID() || existing.GetName() != granted.GetLeaf().Name):
		return nil, fmt.Errorf("%w: it is for %s of cluster %s, but %s holds the data of %s of cluster %s", ErrInvalidInvitation,
			granted.GetLeaf().Name, granted.getClusterID(), directory, existing.GetName(), existing.GetClusterID())
	case err == nil && existing.IsScoped() != granted.GetLeaf().IsScoped:
		return nil, fmt.Errorf("%w: a node cannot change between full and scoped; sync %s, and join in an empty directory", ErrInvalidInvitation, directory)
	default:
		return existing, err
	}
}

// Admit endorses an accepted chain. heads are this node's.
func (i *Identity) Admit(accepted *Chain, heads []causal.Dot) *Admission {
	text := accepted.getSignedText(accepted.GetLeaf(), StageEndorsed)
	admission := &Admission{Endorsement: ed25519.Sign(ed25519.NewKeyFromSeed(i.endorsementSeed), text)}
	if !accepted.GetLeaf().IsScoped {
		admission.EndorsementSeed, admission.Heads = i.endorsementSeed, heads
	}
	return admission
}

// DescribeEnrolment returns the settings that enrol an accepted chain.
func DescribeEnrolment(accepted *Chain) []commit.Setting {
	return []commit.Setting{commit.NewImmutableSetting(categoryEnrolment, accepted.Encode()), {Key: GetEnrolmentKey(accepted.GetLeaf()), Value: accepted.Encode()}}
}
