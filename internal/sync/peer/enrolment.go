package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/transport"
)

// enrolledKeyPrefix, with an enrolment's setting key, marks locally that this disk has started to commit it. The value
// is 1, and then the results of countCommitsOf at that time.
const enrolledKeyPrefix = "peer/enrolled/"

// errNotRecorded reports a valid enrolment that this node could not store.
var errNotRecorded = errors.New("recording the enrolment")

// Enrol redeems an invitation through the member at address, and writes the identity to an existing directory.
func Enrol(ctx context.Context, fileSystem vfs.FS, directory, invitationText, address string) (*membership.Identity, error) {
	return membership.RedeemInvitation(fileSystem, directory, invitationText, address, func(key ed25519.PrivateKey, accepted *membership.Chain) (*membership.Admission, bool, error) {
		return requestAdmission(ctx, key, accepted, address)
	})
}

func requestAdmission(ctx context.Context, key ed25519.PrivateKey, accepted *membership.Chain, address string) (_ *membership.Admission, mayBeEnrolled bool, _ error) {
	config, err := transport.NewTLSConfig(key, accepted)
	if err != nil {
		return nil, false, err
	}
	socket, err := transport.DialSocket(ctx, address)
	if err != nil {
		return nil, false, err
	}
	opened, err := transport.OpenChannel(ctx, config, socket, tls.Client, new(transport.ByteCounts))
	if err != nil {
		return nil, isCut(err) || ctx.Err() != nil, err
	}
	defer opened.Close()
	defer context.AfterFunc(ctx, func() { opened.Close() })()
	if err := accepted.VerifyPeer(opened.Peer, membership.StageEndorsed); err != nil {
		return nil, false, opened.Refuse(err)
	}
	var reply greeting
	err = opened.ReadGreeting(&reply)
	if err == nil && reply.Admission == nil {
		err = errors.New("the member's reply holds no admission")
	}
	return reply.Admission, !errors.Is(err, membership.ErrRefused), err
}

// enrol answers a node whose chain is accepted and not yet endorsed.
func (n *Network) enrol(opened *transport.Channel) error {
	obsolescence, err := n.checkObsolete(opened)
	if err = cmp.Or(err, obsolescence); err == nil {
		unlock := n.members.LockEnrolments()
		err = n.recordEnrolment(opened.Peer)
		unlock()
	}
	if errors.Is(err, errNotRecorded) {
		return errors.Join(err, opened.ReportFailure(err))
	} else if err != nil {
		return opened.Refuse(err)
	}
	view := n.store.AcquireView()
	heads := view.GetHeads()
	view.Release()
	n.logger.Info("enrolled a member", "member", opened.Peer.GetLeaf().Name, "address", opened.GetRemoteAddress().String())
	return opened.SendLastGreeting(greeting{Admission: n.identity.Admit(opened.Peer, heads)})
}

func (n *Network) recordEnrolment(accepted *membership.Chain) error {
	members, err := n.members.GetRoster()
	if err != nil {
		return err
	}
	if err := n.identity.GetChain().VerifyPeer(accepted, membership.StageAccepted); err != nil {
		return err
	}
	if err := members.CheckRevocations(accepted); err != nil {
		return err
	}
	if n.identity.IsScoped() {
		return fmt.Errorf("%s holds only one scope, and enrols no member; join through a full node, such as %s", n.identity.GetName(), n.GetFullNodeName())
	}
	// A new member would serve this node's incomplete data as its first copy.
	if n.GetLoss() != nil || !n.hasFirstCopy() || n.store.IsEmpty() {
		return fmt.Errorf("%w: the first copy of %s is incomplete, or it has lost commits", errNotRecorded, n.identity.GetName())
	}
	leaf := accepted.GetLeaf()
	switch {
	case members.IsEnrolled(leaf) && n.isEnrolledHere(leaf):
		return nil // a repeated join
	case members.IsEnrolled(leaf):
		// Writing the setting again tells the first member that the join continues here, and must not start over there.
	case members.IsInvitationUsed(leaf) && !n.isFirstCopyPending(leaf):
		return membership.NewInvitationUsedError(leaf)
	default:
		if err := n.checkExpiry(accepted); err != nil {
			return err
		}
		// The mark goes first: after a crash, an enrolment without it could never be repeated.
		ownCount, totalCount := n.countCommitsOf(leaf.Name)
		err = n.store.SetLocal(enrolledKeyPrefix+membership.GetEnrolmentKey(leaf), binary.AppendUvarint(binary.AppendUvarint([]byte{1}, ownCount), totalCount), true)
	}
	var claims []commit.Setting
	if err == nil {
		claims, err = autoincrement.ClaimForEnrolment(n.store, leaf.Name, leaf.InvitationKey, leaf.NodeKey)
	}
	if err == nil {
		settings := append(membership.DescribeEnrolment(accepted), claims...)
		_, err = n.members.CommitSettings(n.lifetime, accepted.GetIssuer().Name, "Enrol "+leaf.Name, settings...)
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
func (n *Network) findEnrolmentCommit(leaf *membership.Certificate) (dot causal.Dot, isOwn bool) {
	view, key := n.store.AcquireView(), membership.GetEnrolmentKey(leaf)
	defer view.Release()
	commits, err := view.ListSettingCommits(key)
	return commits[key], err == nil && view.GetNodeName(commits[key]) == n.identity.GetName()
}

func (n *Network) isEnrolledHere(leaf *membership.Certificate) bool {
	_, isOwn := n.findEnrolmentCommit(leaf)
	return isOwn
}

// isFirstCopyPending reports whether this node enrolled a node with leaf's invitation, and has no sign that it has finished
// its first copy through any member. Such a join can start over in an empty directory.
func (n *Network) isFirstCopyPending(leaf *membership.Certificate) bool {
	mark, err := n.store.GetLocal(enrolledKeyPrefix + membership.GetEnrolmentKey(leaf))
	dot, isOwn := n.findEnrolmentCommit(leaf)
	confirmed, confirmedErr := n.loadConfirmed(leaf.Name)
	if errors.Join(err, confirmedErr) != nil || len(mark) == 0 || !isOwn || n.store.GetGraph().Expand(confirmed).Covers(dot) {
		return false
	}
	reader := wire.NewReader(mark[1:]) // the counts are zero in a mark of format 2
	markedOwnCount, markedTotalCount := reader.ReadUvarint(), reader.ReadUvarint()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if leaf.IsScoped && uint64(n.getContactLocked(leaf.Name).confirmedCount) > markedTotalCount {
		return false
	}
	for key, report := range n.reports.newest {
		if key.member == leaf.Name && report.CommitCount > markedTotalCount {
			return false
		}
	}
	ownCount, _ := n.countCommitsOf(leaf.Name)
	return ownCount <= markedOwnCount
}

// checkExpiry judges an invitation by its issuer's clock, as far as this node knows it, so that a wrong
// clock on either node neither expires a fresh invitation nor prolongs an old one.
func (n *Network) checkExpiry(accepted *membership.Chain) error {
	issuer, now := accepted.GetIssuer().Name, n.getWallTime()
	if issuer != n.identity.GetName() {
		now = now.Add(n.getContact(issuer).clockSkew)
	}
	if expiry := time.Unix(accepted.GetLeaf().ExpiryUnix, 0); now.After(expiry) {
		return fmt.Errorf("the invitation for %s expired at %s, and the time on %s is %s; invite it again",
			accepted.GetLeaf().Name, expiry.UTC().Format(time.RFC3339), n.identity.GetName(), now.UTC().Format(time.RFC3339))
	}
	return nil
}
