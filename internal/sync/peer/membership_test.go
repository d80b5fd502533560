package peer

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/transport"
)

const year = 365 * 24 * time.Hour

func (n *testNode) revoke(name string) {
	n.t.Helper()
	_, err := n.network.Revoke(n.t.Context(), name, "root")
	require.NoError(n.t, err)
}

func (n *testNode) addAdministrator(name string) *testNode {
	n.t.Helper()
	added := newTestNode(n.t, name)
	require.NoError(n.t, added.join(n.invite(membership.InviteOptions{Name: name, IsAdministrator: true}), n.address))
	return added
}

func (n *testNode) getMember(name string) Member {
	n.t.Helper()
	members, err := n.network.ListMembers()
	require.NoError(n.t, err)
	for _, member := range members {
		if member.Name == name {
			return member
		}
	}
	require.FailNow(n.t, "no such member", name)
	return Member{}
}

// requireRefusal requires that a sync fails in either direction, and that both sides learn the reason.
func requireRefusal(refused, refusing *testNode, reason string) {
	refused.t.Helper()
	for _, pair := range [][2]*testNode{{refused, refusing}, {refusing, refused}} {
		err := pair[0].trySync(pair[1].address)
		require.ErrorIs(refused.t, err, membership.ErrRefused)
		require.ErrorContains(refused.t, err, reason)
		pair[1].waitForLog(reason)
	}
}

func TestMembersAcceptNodesThatTheyHaveNotHeardOf(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	stale := founder.addMember("stale")
	second := founder.addAdministrator("second")
	founder.stop()

	enrolledElsewhere := second.addMember("enrolled-elsewhere")
	enrolledElsewhere.syncWith(stale)
	invitedElsewhere := newTestNode(t, "invited-elsewhere")
	require.NoError(t, invitedElsewhere.join(second.invite(membership.InviteOptions{Name: "invited-elsewhere"}), stale.address))
	requireConverged(stale, invitedElsewhere)
	require.True(t, stale.getMember("second").IsAdministrator)
}

func TestOnlyAdministratorsInviteAndRevoke(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	laptop := founder.addMember("laptop")
	_, err := laptop.network.members.Invite(membership.InviteOptions{Name: "other"})
	require.ErrorIs(t, err, membership.ErrNotAdministrator)
	_, err = laptop.network.Revoke(t.Context(), "founder", "root")
	require.ErrorIs(t, err, membership.ErrNotAdministrator)
	_, err = founder.network.Revoke(t.Context(), "founder", "root")
	require.ErrorContains(t, err, "cannot revoke itself")
	_, err = founder.network.Revoke(t.Context(), "nobody", "root")
	require.ErrorIs(t, err, membership.ErrUnknownMember)
}

func TestEveryByteOfAChainIsAuthenticated(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	encoded := founder.addMember("laptop").network.identity.GetChain().Encode()
	for index := range encoded {
		encoded[index] ^= 1
		decoded, err := membership.DecodeChain(encoded)
		if err == nil {
			_, err = founder.network.members.Authorize(decoded)
		}
		require.Error(t, err, "byte %d", index)
		encoded[index] ^= 1
	}
}

func TestChainWithoutItsKeyIsRefused(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	laptop := founder.addMember("laptop")
	_, otherKey := generateKey(t)
	config, err := transport.NewTLSConfig(otherKey, laptop.network.identity.GetChain())
	require.NoError(t, err)
	laptop.network.tlsConfig.Certificates = config.Certificates
	require.Error(t, laptop.trySync(founder.address))
	founder.waitForLog("does not hold the key of laptop")
}

func TestForeignNodeIsRefused(t *testing.T) {
	t.Parallel()
	founder, foreign := createFounder(t, "founder"), createFounder(t, "foreign")
	requireRefusal(foreign, founder, "different cluster")
	err := newTestNode(t, "laptop").join(foreign.invite(membership.InviteOptions{Name: "laptop"}), founder.address)
	require.ErrorContains(t, err, "different cluster")
	require.ErrorIs(t, founder.join(foreign.invite(membership.InviteOptions{Name: "founder"}), foreign.address), membership.ErrInvalidInvitation)
}

func TestInvitationIsUsedOnce(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	invitation := founder.invite(membership.InviteOptions{Name: "laptop"})
	abandoned, laptop := newTestNode(t, "laptop"), newTestNode(t, "laptop")
	_, err := Enrol(t.Context(), vfs.Default, abandoned.directory, invitation, founder.address)
	require.NoError(t, err)
	require.NoError(t, laptop.join(invitation, founder.address), "a join that did not finish can start over")
	require.NoError(t, laptop.join(invitation, founder.address), "a join can be repeated")
	require.ErrorContains(t, newTestNode(t, "laptop").join(invitation, founder.address), "already used")
	abandoned.start(Options{})
	requireRefusal(abandoned, founder, "already used")
	require.False(t, abandoned.isReady())

	require.NoError(t, newTestNode(t, "laptop").join(founder.invite(membership.InviteOptions{Name: "laptop"}), founder.address), "a lost disk is replaced")
}

func TestInvitationExpiresByItsIssuersClock(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	ahead, behind := founder.addMember("ahead"), founder.addMember("behind")
	ahead.clockOffset.Store(int64(30 * year))
	behind.clockOffset.Store(int64(-30 * year))
	old := founder.invite(membership.InviteOptions{Name: "late"})
	founder.clockOffset.Store(int64(membership.DefaultInvitationLifetime + time.Hour))
	ahead.syncWith(founder)
	behind.syncWith(founder)
	behind.syncWith(ahead)

	for _, member := range []*testNode{founder, ahead, behind} {
		err := newTestNode(t, "late").join(old, member.address)
		require.ErrorIs(t, err, membership.ErrRefused)
		require.ErrorContains(t, err, "expired")
		name := "through-" + member.name
		require.NoError(t, newTestNode(t, name).join(founder.invite(membership.InviteOptions{Name: name}), member.address))
	}
}

func TestRevokedNodeIsRefusedAndCanBeInvitedAgain(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	server, laptop := founder.addMember("server"), founder.addMember("laptop")
	laptop.start(Options{Peers: []string{server.address}})
	waitForConvergence(server, laptop)
	unused := founder.invite(membership.InviteOptions{Name: "laptop"})
	founder.revoke("laptop")
	founder.syncWith(server)
	laptop.waitForLog("were revoked")
	require.True(t, server.getMember("laptop").IsRevoked)

	laptop.start(Options{})
	laptop.writeNotes(3)
	requireRefusal(laptop, server, "were revoked")
	require.ErrorContains(t, newTestNode(t, "laptop").join(unused, server.address), "were revoked")
	require.Empty(t, server.ListRows("notes"))

	require.NoError(t, laptop.join(founder.invite(membership.InviteOptions{Name: "laptop"}), founder.address))
	laptop.syncWith(server)
	requireConverged(founder, server, laptop)
	require.Len(t, server.ListRows("notes"), 3)
	require.False(t, server.getMember("laptop").IsRevoked)
}

func TestRevokedFounderKeepsItsMembersAndAddsNone(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	laptop, second := founder.addMember("laptop"), founder.addAdministrator("second")
	second.revoke("founder")
	laptop.syncWith(second)
	second.addMember("new").syncWith(laptop)
	requireRefusal(founder, laptop, "were revoked")

	require.ErrorContains(t, newTestNode(t, "late").join(founder.invite(membership.InviteOptions{Name: "late"}), laptop.address), "which is revoked")
	requireRefusal(founder.addMember("unheard"), laptop, "which is revoked")
	require.NoError(t, founder.join(second.invite(membership.InviteOptions{Name: "founder"}), second.address))
	require.False(t, second.getMember("founder").IsAdministrator)
}

func TestMemberListSurvivesARestart(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	founder.addMember("laptop")
	waitUntil(t, "the link is closed", func() bool { return len(founder.network.ListLinks()) == 0 })
	founder.writeNotes(4)
	founder.stop()
	founder.CutPower()
	founder.start(Options{AdvertisedAddress: "self"})
	waitUntil(t, "ready", founder.isReady)

	laptop := founder.getMember("laptop")
	require.WithinDuration(t, time.Now(), laptop.LastContact, testTimeout)
	require.Equal(t, Member{Name: "laptop", LastContact: laptop.LastContact, LastContactWith: "founder", LastDirectContact: laptop.LastContact, CommitsBehind: 5}, laptop)
	require.Equal(t, Member{Name: "founder", IsAdministrator: true, IsSelf: true, Address: founder.address}, founder.getMember("founder"))
}

func TestRevokedAdministratorAddsNoMemberThroughAStaleNode(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	stale, stolen := founder.addMember("stale"), founder.addAdministrator("stolen")
	earlier := stolen.addMember("earlier")
	founder.syncWith(stolen)
	founder.revoke("stolen")

	later := newTestNode(t, "later")
	require.NoError(t, later.join(stolen.invite(membership.InviteOptions{Name: "later", IsAdministrator: true}), stale.address))
	stale.syncWith(founder)
	requireRefusal(later, founder, "which is revoked")
	require.True(t, founder.getMember("later").IsRevoked)
	file, _ := founder.writeBundle("stale")
	require.ErrorIs(t, later.tryApplyBundle(file), bundle.ErrInvalid, "the bundle is not encrypted to its key")
	earlier.syncWith(founder)

	require.NoError(t, later.join(founder.invite(membership.InviteOptions{Name: "later"}), founder.address))
	require.False(t, founder.getMember("later").IsRevoked)
}

func TestMembershipSettingsNeedAnAdministratorsSignature(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	server, laptop := founder.addAdministrator("server"), founder.addMember("laptop")
	identity := laptop.network.identity
	leaf := server.network.identity.GetChain().GetLeaf()
	view := laptop.AcquireView()
	enrolments, err := view.ListSettings(membership.GetEnrolmentKey(leaf))
	view.Release()
	require.NoError(t, err)
	require.Len(t, enrolments, 1)
	otherKey, _ := generateKey(t)
	forged := membership.SignRecord(identity, membership.CategoryRevocation, revocation{Name: "server", MinGeneration: 1})
	for key, value := range map[string][]byte{
		forged.Key:                       forged.Value,
		revocationPrefix + "server/1":    {1},
		membership.GetEnrolmentKey(leaf): bytes.Replace(enrolments[membership.GetEnrolmentKey(leaf)], leaf.NodeKey, otherKey, 1),
	} {
		_, err := laptop.network.members.CommitSettings(t.Context(), "root", "", commit.Setting{Key: key, Value: value})
		require.NoError(t, err)
	}
	laptop.syncWith(founder)
	server.syncWith(founder)
	founder.waitForLog("ignoring an invalid membership setting")
}
