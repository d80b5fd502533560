package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// enrolledKeyPrefix, with an enrolment's setting key, marks locally that this disk has started to commit it.
const enrolledKeyPrefix = "peer/enrolled/"

// errNotRecorded reports a valid enrolment that this node could not store.
var errNotRecorded = errors.New("recording the enrolment")

// admission is what an enrolling node receives.
type admission struct {
	Endorsement     []byte       `json:"endorsement"`
	EndorsementSeed []byte       `json:"endorsement_seed"`
	Heads           []causal.Dot `json:"heads"`
}

// Enrol redeems an invitation through the member at address, and writes the identity to an existing
// directory. The directory can hold an earlier identity of the same cluster and name.
func Enrol(ctx context.Context, directory, invitationText, address string) (*Identity, error) {
	invitationKey, accepted, err := parseInvitation(invitationText)
	if err != nil {
		return nil, err
	}
	key, err := chooseNodeKey(directory, accepted)
	if err != nil {
		return nil, err
	}
	leaf := accepted.getLeaf()
	leaf.nodeKey = getPublicKey(key)
	leaf.acceptanceSignature = ed25519.Sign(invitationKey, accepted.getSignedText(leaf, stageAccepted))

	admitted, err := requestAdmission(ctx, key, accepted, address)
	if err != nil {
		return nil, fmt.Errorf("enrolling through %s: %w", address, err)
	}
	leaf.endorsementSignature = admitted.Endorsement
	identity := &Identity{key, accepted, admitted.EndorsementSeed, admitted.Heads}
	if err := identity.validate(); err != nil {
		return nil, fmt.Errorf("enrolling through %s: %w", address, err)
	}
	return identity, identity.save(directory)
}

// chooseNodeKey returns a new key, unless directory has already redeemed the same invitation.
func chooseNodeKey(directory string, granted *chain) (ed25519.PrivateKey, error) {
	existing, err := LoadIdentity(directory)
	switch {
	case errors.Is(err, ErrNotEnrolled):
		return generateKey(), nil
	case err != nil:
		return nil, err
	case existing.GetClusterID() != granted.getClusterID() || existing.GetName() != granted.getLeaf().name:
		return nil, fmt.Errorf("%w: it is for %s of cluster %s, but %s holds the data of %s of cluster %s", ErrInvalidInvitation,
			granted.getLeaf().name, granted.getClusterID(), directory, existing.GetName(), existing.GetClusterID())
	case bytes.Equal(existing.chain.getLeaf().invitationKey, granted.getLeaf().invitationKey):
		return existing.key, nil
	default:
		return generateKey(), nil
	}
}

func requestAdmission(ctx context.Context, key ed25519.PrivateKey, accepted *chain, address string) (*admission, error) {
	config, err := newTLSConfig(key, accepted)
	if err != nil {
		return nil, err
	}
	opened, err := dialChannel(ctx, config, address, new(byteCounts))
	if err != nil {
		return nil, err
	}
	defer opened.socket.Close()
	defer context.AfterFunc(ctx, func() { opened.socket.Close() })()
	if err := accepted.verifyPeer(opened.peer, stageEndorsed); err != nil {
		return nil, opened.refuse(err)
	}
	reply, err := opened.readGreeting()
	if err == nil && reply.Admission == nil {
		err = errors.New("the member's reply holds no admission")
	}
	return reply.Admission, err
}

// enrol answers a node whose chain is accepted and not yet endorsed.
func (n *Network) enrol(opened *channel) error {
	n.enrolmentMutex.Lock()
	err := n.recordEnrolment(opened.peer)
	n.enrolmentMutex.Unlock()
	if errors.Is(err, errNotRecorded) {
		return errors.Join(err, opened.sendLastGreeting(greeting{Failure: err.Error()}))
	} else if err != nil {
		return opened.refuse(err)
	}
	view := n.store.AcquireView()
	heads := view.GetHeads()
	view.Release()
	text := opened.peer.getSignedText(opened.peer.getLeaf(), stageEndorsed)
	endorsement := ed25519.Sign(ed25519.NewKeyFromSeed(n.identity.endorsementSeed), text)
	n.logger.Info("enrolled a member", "member", opened.peer.getLeaf().name, "address", opened.socket.RemoteAddr().String())
	return opened.sendLastGreeting(greeting{Admission: &admission{endorsement, n.identity.endorsementSeed, heads}})
}

func (n *Network) recordEnrolment(accepted *chain) error {
	members, err := n.getMembership()
	if err != nil {
		return err
	}
	if err := n.identity.chain.verifyPeer(accepted, stageAccepted); err != nil {
		return err
	}
	if err := members.checkRevocations(accepted); err != nil {
		return err
	}
	leaf := accepted.getLeaf()
	if members.isEnrolled(leaf) {
		return nil // a repeated join
	}
	if _, isUsed := members.enrolments[getEnrolmentKey(leaf)]; isUsed && !n.isFirstCopyPending(leaf) {
		return newInvitationUsedError(leaf)
	}
	if err := n.checkExpiry(accepted); err != nil {
		return err
	}
	// The mark goes first: after a crash, an enrolment without it could never be repeated.
	if err = n.store.SetLocal(enrolledKeyPrefix+getEnrolmentKey(leaf), []byte{1}, true); err == nil {
		enrolment := commit.Setting{Key: getEnrolmentKey(leaf), Value: accepted.encode()}
		_, err = n.commitSettings(n.lifetime, accepted.getIssuer().name, "Enrol "+leaf.name, commit.NewImmutableSetting(categoryEnrolment, enrolment.Value), enrolment)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNotRecorded, err)
	}
	return nil
}

// isFirstCopyPending reports whether this node enrolled a node with leaf's invitation that has not finished
// its first copy. Such a join can start over in an empty directory.
func (n *Network) isFirstCopyPending(leaf *certificate) bool {
	view, key := n.store.AcquireView(), getEnrolmentKey(leaf)
	defer view.Release()
	mark, markErr := n.store.GetLocal(enrolledKeyPrefix + key)
	commits, commitsErr := view.ListSettingCommits(key)
	return markErr == nil && commitsErr == nil && len(mark) > 0 && view.GetNodeName(commits[key]) == n.identity.GetName() &&
		!n.store.GetGraph().Expand(n.getContact(leaf.name).confirmed).Covers(commits[key])
}

// checkExpiry judges an invitation by its issuer's clock, as far as this node knows it, so that a wrong
// clock on either node neither expires a fresh invitation nor prolongs an old one.
func (n *Network) checkExpiry(accepted *chain) error {
	issuer, now := accepted.getIssuer().name, n.getWallTime()
	if issuer != n.identity.GetName() {
		now = now.Add(n.getContact(issuer).clockSkew)
	}
	if expiry := time.Unix(accepted.getLeaf().expiryUnix, 0); now.After(expiry) {
		return fmt.Errorf("the invitation for %s expired at %s, and the time on %s is %s; invite it again",
			accepted.getLeaf().name, expiry.UTC().Format(time.RFC3339), n.identity.GetName(), now.UTC().Format(time.RFC3339))
	}
	return nil
}
