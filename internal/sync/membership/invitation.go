package membership

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meshdb/internal/storage/autoincrement"
)

// DefaultInvitationLifetime is the validity of an invitation unless InviteOptions.Lifetime is set.
const DefaultInvitationLifetime = 7 * 24 * time.Hour

const invitationPrefix = "meshdb-invitation-"

// InviteOptions describes an invitation.
type InviteOptions struct {
	Name            string
	IsAdministrator bool
	// IsScoped makes a scoped certificate. The caller commits the member's assignment.
	IsScoped bool
	// ScopeName is only recorded, for ListPendingInvitations.
	ScopeName string
	Lifetime  time.Duration // DefaultInvitationLifetime if zero
}

// Invite returns the text of an invitation, which is a secret. It fails with ErrNotAdministrator.
func (r *Registry) Invite(options InviteOptions) (string, error) {
	members, err := r.GetRosterAsAdministrator()
	if err != nil {
		return "", err
	}
	if err := ValidateNewName(options.Name); err != nil {
		return "", err
	}
	if options.IsAdministrator && options.IsScoped {
		return "", fmt.Errorf("%w: an administrator is a full node, and cannot have a scope", ErrInvalidInvitation)
	}
	if options.Lifetime < 0 {
		return "", fmt.Errorf("%w: the lifetime %s is negative", ErrInvalidInvitation, options.Lifetime)
	}
	if len(r.identity.chain.certificates) == maxChainLength {
		return "", fmt.Errorf("this node is %d invitations away from the founder, which is the limit; invite on another administrator",
			maxChainLength)
	}
	var key ed25519.PrivateKey
	r.enrolmentMutex.Lock()
	err = autoincrement.ProposeRange(r.store, options.Name, members.listEnrollingNodes(r.identity.GetName(), options.Name), func() []byte {
		key = generateKey()
		return getPublicKey(key)
	})
	r.enrolmentMutex.Unlock()
	if err != nil {
		return "", err
	}
	granted := r.identity.chain.extend(Certificate{
		Name: options.Name, generation: members.getGeneration(options.Name), IsAdministrator: options.IsAdministrator,
		IsScoped: options.IsScoped, NeedsOwnAssignment: options.IsScoped, conversionCount: members.countConversions(options.Name, options.IsScoped),
		ExpiryUnix: r.store.GetOptions().Now().Add(cmp.Or(options.Lifetime, DefaultInvitationLifetime)).Unix(), InvitationKey: getPublicKey(key),
	})
	granted.GetLeaf().grantSignature = ed25519.Sign(r.identity.key, granted.getSignedText(granted.GetLeaf(), stageGranted))
	if err := r.recordInvitation(granted.GetLeaf(), options.ScopeName); err != nil {
		return "", err
	}
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(append(key.Seed(), granted.Encode()...)), nil
}

// ReadInvitationKey returns the Certificate.InvitationKey of the invitation with text.
func ReadInvitationKey(text string) ([]byte, error) {
	_, granted, err := parseInvitation(text)
	if err != nil {
		return nil, err
	}
	return granted.GetLeaf().InvitationKey, nil
}

// parseInvitation returns an invitation's key and its chain, whose leaf is granted.
func parseInvitation(text string) (key ed25519.PrivateKey, granted *Chain, err error) {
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
	if granted, err = DecodeChain(encoded[ed25519.SeedSize:]); err != nil {
		return nil, nil, err
	}
	if err := granted.verify(stageGranted); err != nil {
		return nil, nil, err
	}
	key, err = restoreKey(encoded[:ed25519.SeedSize], granted.GetLeaf().InvitationKey)
	return key, granted, err
}

// listEnrollingNodes returns the full nodes through which the member invited can join, except inviter. The servers come first.
func (m *Roster) listEnrollingNodes(inviter, invited string) []string {
	servers := m.ListServers(inviter)
	others := slices.DeleteFunc(slices.Clone(m.ListNames()), func(name string) bool {
		_, isServer := m.Addresses[name]
		return isServer || name == inviter || m.IsRevoked(name) || m.IsScoped(name)
	})
	return slices.DeleteFunc(append(servers, others...), func(name string) bool { return name == invited })
}
