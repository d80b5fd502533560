package peer

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"meshdb/internal/storage/autoincrement"
)

// DefaultInvitationLifetime is the validity of an invitation unless InviteOptions.Lifetime is set.
const DefaultInvitationLifetime = 7 * 24 * time.Hour

const (
	invitationPrefix = "meshdb-invitation-"
	// invitedKeyPrefix, with a name, marks locally a member that was invited here and may not have joined.
	invitedKeyPrefix = "peer/invited/"
)

// InviteOptions describes an invitation.
type InviteOptions struct {
	Name            string
	IsAdministrator bool
	Lifetime        time.Duration // DefaultInvitationLifetime if zero
}

// Invite returns the text of an invitation, which is a secret. It fails with ErrNotAdministrator.
func (n *Network) Invite(options InviteOptions) (string, error) {
	members, err := n.getMembershipAsAdministrator()
	if err != nil {
		return "", err
	}
	if err := ValidateNewName(options.Name); err != nil {
		return "", err
	}
	if options.Lifetime < 0 {
		return "", fmt.Errorf("%w: the lifetime %s is negative", ErrInvalidInvitation, options.Lifetime)
	}
	if len(n.identity.chain.certificates) == maxChainLength {
		return "", fmt.Errorf("this node is %d invitations away from the founder, which is the limit; invite on another administrator",
			maxChainLength)
	}
	var key ed25519.PrivateKey
	n.enrolmentMutex.Lock()
	err = autoincrement.ProposeRange(n.store.Store, options.Name, func() []byte {
		key = generateKey()
		return getPublicKey(key)
	})
	n.enrolmentMutex.Unlock()
	if err != nil {
		return "", err
	}
	granted := n.identity.chain.extend(certificate{
		name: options.Name, generation: members.getGeneration(options.Name), isAdministrator: options.IsAdministrator,
		expiryUnix: n.getWallTime().Add(cmp.Or(options.Lifetime, DefaultInvitationLifetime)).Unix(), invitationKey: getPublicKey(key),
	})
	granted.getLeaf().grantSignature = ed25519.Sign(n.identity.key, granted.getSignedText(granted.getLeaf(), stageGranted))
	if err := n.store.SetLocal(invitedKeyPrefix+options.Name, []byte{1}, true); err != nil {
		return "", err
	}
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(append(key.Seed(), granted.encode()...)), nil
}

// parseInvitation returns an invitation's key and its chain, whose leaf is granted.
func parseInvitation(text string) (key ed25519.PrivateKey, granted *chain, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w: %w; copy the whole output of the invite command", ErrInvalidInvitation, err)
		}
	}()
	// Mail programs wrap long lines.
	text, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(text), ""), invitationPrefix)
	if !hasPrefix {
		return nil, nil, fmt.Errorf("it does not start with %q", invitationPrefix)
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(encoded) < ed25519.SeedSize {
		return nil, nil, errors.New("it is truncated or has a wrong character")
	}
	if granted, err = decodeChain(encoded[ed25519.SeedSize:]); err != nil {
		return nil, nil, err
	}
	if err := granted.verify(stageGranted); err != nil {
		return nil, nil, err
	}
	key, err = restoreKey(encoded[:ed25519.SeedSize], granted.getLeaf().invitationKey)
	return key, granted, err
}
