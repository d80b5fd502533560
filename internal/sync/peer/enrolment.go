package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/autoincrement"
)

// enrolledKeyPrefix, with an enrolment's setting key, marks locally that this disk has started to commit it. The value
// is 1, and then the results of countCommitsOf at that time.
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
	existing, err := loadEarlierIdentity(directory, accepted)
	if err != nil {
		return nil, err
	}
	identity, leaf := &Identity{chain: accepted}, accepted.getLeaf()
	var seed joinSeed
	if existing != nil {
		identity.earlierFirstCopies = append(existing.earlierFirstCopies, existing.firstCopy)
		identity.wasOrdinaryMember = existing.wasOrdinaryMember || !existing.IsAdministrator()
	}
	if existing != nil && bytes.Equal(existing.chain.getLeaf().invitationKey, leaf.invitationKey) {
		identity.key = existing.key
	} else if seed, err = loadOrCreateJoinSeed(directory); err != nil {
		return nil, err
	} else {
		identity.key = seed.deriveNodeKey(leaf)
	}
	leaf.nodeKey = getPublicKey(identity.key)
	leaf.acceptanceSignature = ed25519.Sign(invitationKey, accepted.getSignedText(leaf, stageAccepted))

	admitted, mayBeEnrolled, err := requestAdmission(ctx, identity.key, accepted, address)
	if err == nil {
		leaf.endorsementSignature, identity.endorsementSeed, identity.firstCopy = admitted.Endorsement, admitted.EndorsementSeed, admitted.Heads
		err = identity.validate()
	} else if seed.isNew && !mayBeEnrolled {
		err = errors.Join(err, removeJoinSeed(directory))
	}
	if err != nil {
		return nil, fmt.Errorf("enrolling through %s: %w", address, err)
	}
	if err := identity.Save(directory); err != nil {
		return nil, err
	}
	return identity, removeJoinSeed(directory)
}

// loadEarlierIdentity returns the identity in directory, or nil. It fails if that is of another member than granted.
func loadEarlierIdentity(directory string, granted *chain) (*Identity, error) {
	existing, err := LoadIdentity(directory)
	switch {
	case errors.Is(err, ErrNotEnrolled):
		return nil, nil
	case err == nil && (existing.GetClusterID() != granted.getClusterID() || existing.GetName() != granted.getLeaf().name):
		return nil, fmt.Errorf("%w: it is for %s of cluster %s, but %s holds the data of %s of cluster %s", ErrInvalidInvitation,
			granted.getLeaf().name, granted.getClusterID(), directory, existing.GetName(), existing.GetClusterID())
	default:
		return existing, err
	}
}

// requestAdmission sets mayBeEnrolled unless the member has certainly not enrolled key on this connection.
func requestAdmission(ctx context.Context, key ed25519.PrivateKey, accepted *chain, address string) (_ *admission, mayBeEnrolled bool, _ error) {
	config, err := newTLSConfig(key, accepted)
	if err != nil {
		return nil, false, err
	}
	socket, err := dialSocket(ctx, address)
	if err != nil {
		return nil, false, err
	}
	opened, err := openChannel(ctx, config, socket, tls.Client, new(byteCounts))
	if err != nil {
		return nil, isCut(err) || ctx.Err() != nil, err
	}
	defer opened.socket.Close()
	defer context.AfterFunc(ctx, func() { opened.socket.Close() })()
	if err := accepted.verifyPeer(opened.peer, stageEndorsed); err != nil {
		return nil, false, opened.refuse(err)
	}
	reply, err := opened.readGreeting()
	if err == nil && reply.Admission == nil {
		err = errors.New("the member's reply holds no admission")
	}
	return reply.Admission, !errors.Is(err, ErrRefused), err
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
	// A new member would serve this node's incomplete data as its first copy.
	if n.loss.Load() != nil || !n.hasFirstCopy() || len(n.store.GetGraph().GetVector()) == 0 {
		return fmt.Errorf("%w: the first copy of %s is incomplete, or it has lost commits", errNotRecorded, n.identity.GetName())
	}
	leaf := accepted.getLeaf()
	enrolment := commit.Setting{Key: getEnrolmentKey(leaf), Value: accepted.encode()}
	_, isUsed := members.enrolments[enrolment.Key]
	switch {
	case members.isEnrolled(leaf) && n.isEnrolledHere(leaf):
		return nil // a repeated join
	case members.isEnrolled(leaf):
		// Writing the setting again tells the first member that the join continues here, and must not start over there.
	case isUsed && !n.isFirstCopyPending(leaf):
		return newInvitationUsedError(leaf)
	default:
		if err := n.checkExpiry(accepted); err != nil {
			return err
		}
		// The mark goes first: after a crash, an enrolment without it could never be repeated.
		ownCount, totalCount := n.countCommitsOf(leaf.name)
		err = n.store.SetLocal(enrolledKeyPrefix+enrolment.Key, binary.AppendUvarint(binary.AppendUvarint([]byte{1}, ownCount), totalCount), true)
	}
	var claims []commit.Setting
	if err == nil {
		claims, err = autoincrement.ClaimForEnrolment(n.store.Store, leaf.name, leaf.invitationKey, leaf.nodeKey)
	}
	if err == nil {
		settings := append([]commit.Setting{commit.NewImmutableSetting(categoryEnrolment, enrolment.Value), enrolment}, claims...)
		_, err = n.commitSettings(n.lifetime, accepted.getIssuer().name, "Enrol "+leaf.name, settings...)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNotRecorded, err)
	}
	return nil
}

// countCommitsOf returns the number of commits that this node holds of member, and of all members.
func (n *Network) countCommitsOf(member string) (ownCount, totalCount uint64) {
	for _, path := range n.store.GetGraph().GetPaths().Iterate() {
		if totalCount += path.Length; path.Last.Node == member {
			ownCount += path.Length
		}
	}
	return ownCount, totalCount
}

// findEnrolmentCommit returns the last commit of leaf's enrolment, and whether this node wrote it.
func (n *Network) findEnrolmentCommit(leaf *certificate) (dot causal.Dot, isOwn bool) {
	view, key := n.store.AcquireView(), getEnrolmentKey(leaf)
	defer view.Release()
	commits, err := view.ListSettingCommits(key)
	return commits[key], err == nil && view.GetNodeName(commits[key]) == n.identity.GetName()
}

func (n *Network) isEnrolledHere(leaf *certificate) bool {
	_, isOwn := n.findEnrolmentCommit(leaf)
	return isOwn
}

// isFirstCopyPending reports whether this node enrolled a node with leaf's invitation, and has no sign that it has finished
// its first copy through any member. Such a join can start over in an empty directory.
func (n *Network) isFirstCopyPending(leaf *certificate) bool {
	mark, err := n.store.GetLocal(enrolledKeyPrefix + getEnrolmentKey(leaf))
	dot, isOwn := n.findEnrolmentCommit(leaf)
	confirmed, confirmedErr := n.loadConfirmed(leaf.name)
	if errors.Join(err, confirmedErr) != nil || len(mark) == 0 || !isOwn || n.store.GetGraph().Expand(confirmed).Covers(dot) {
		return false
	}
	reader := wire.NewReader(mark[1:]) // the counts are zero in a mark of format 2
	markedOwnCount, markedTotalCount := reader.ReadUvarint(), reader.ReadUvarint()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for key, report := range n.reports.newest {
		if key.member == leaf.name && report.CommitCount > markedTotalCount {
			return false
		}
	}
	ownCount, _ := n.countCommitsOf(leaf.name)
	return ownCount <= markedOwnCount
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
