package peer

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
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
	require.NoError(n.t, added.join(n.invite(InviteOptions{Name: name, IsAdministrator: true}), n.address))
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
		require.ErrorIs(refused.t, err, ErrRefused)
		require.ErrorContains(refused.t, err, reason)
		pair[1].waitForLog(reason)
	}
}

func TestIdentityFile(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := LoadIdentity(directory)
	require.ErrorIs(t, err, ErrNotEnrolled)
	_, err = CreateCluster(directory, "a/b")
	require.ErrorIs(t, err, ErrInvalidName)
	created, err := CreateCluster(directory, "clínica-1")
	require.NoError(t, err)
	_, err = CreateCluster(directory, "second")
	require.ErrorContains(t, err, "already belongs")
	loaded, err := LoadIdentity(directory)
	require.NoError(t, err)
	require.Equal(t, created, loaded)

	path := filepath.Join(directory, IdentityFileName)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, runtime.GOOS == "windows" || info.Mode().Perm() == 0o600)
	require.NoError(t, os.Truncate(path, info.Size()/2))
	_, err = LoadIdentity(directory)
	require.ErrorContains(t, err, path)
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
	require.NoError(t, invitedElsewhere.join(second.invite(InviteOptions{Name: "invited-elsewhere"}), stale.address))
	requireConverged(stale, invitedElsewhere)
	require.True(t, stale.getMember("second").IsAdministrator)
}

func TestOnlyAdministratorsInviteAndRevoke(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	laptop := founder.addMember("laptop")
	_, err := laptop.network.Invite(InviteOptions{Name: "other"})
	require.ErrorIs(t, err, ErrNotAdministrator)
	_, err = laptop.network.Revoke(t.Context(), "founder", "root")
	require.ErrorIs(t, err, ErrNotAdministrator)
	_, err = founder.network.Revoke(t.Context(), "founder", "root")
	require.ErrorContains(t, err, "cannot revoke itself")
	_, err = founder.network.Revoke(t.Context(), "nobody", "root")
	require.ErrorIs(t, err, ErrUnknownMember)

	identity := laptop.network.identity
	granted := identity.chain.extend(certificate{name: "other", invitationKey: getPublicKey(generateKey())})
	granted.getLeaf().grantSignature = ed25519.Sign(identity.key, granted.getSignedText(granted.getLeaf(), stageGranted))
	require.ErrorContains(t, granted.verify(stageGranted), "not an administrator")
}

func TestEveryByteOfAChainIsAuthenticated(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	encoded := founder.addMember("laptop").network.identity.chain.encode()
	for index := range encoded {
		encoded[index] ^= 1
		decoded, err := decodeChain(encoded)
		if err == nil {
			_, err = founder.network.authorize(decoded)
		}
		require.Error(t, err, "byte %d", index)
		encoded[index] ^= 1
	}
}

func TestChainWithoutItsKeyIsRefused(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	laptop := founder.addMember("laptop")
	config, err := newTLSConfig(generateKey(), laptop.network.identity.chain)
	require.NoError(t, err)
	laptop.network.tlsConfig.Certificates = config.Certificates
	require.Error(t, laptop.trySync(founder.address))
	founder.waitForLog("does not hold the key of laptop")
}

func TestForeignNodeIsRefused(t *testing.T) {
	t.Parallel()
	founder, foreign := createFounder(t, "founder"), createFounder(t, "foreign")
	requireRefusal(foreign, founder, "different cluster")
	err := newTestNode(t, "laptop").join(foreign.invite(InviteOptions{Name: "laptop"}), founder.address)
	require.ErrorContains(t, err, "different cluster")
	require.ErrorIs(t, founder.join(foreign.invite(InviteOptions{Name: "founder"}), foreign.address), ErrInvalidInvitation)
}

func TestDamagedInvitationIsReported(t *testing.T) {
	t.Parallel()
	invitation := createFounder(t, "founder").invite(InviteOptions{Name: "laptop"})
	require.Less(t, len(invitation), 350)
	_, _, err := parseInvitation(" " + invitation[:70] + "\r\n" + invitation[70:] + "\n")
	require.NoError(t, err)
	for length := range len(invitation) {
		_, _, err := parseInvitation(invitation[:length])
		require.ErrorIs(t, err, ErrInvalidInvitation)
	}
}

func TestInvitationIsUsedOnce(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	invitation := founder.invite(InviteOptions{Name: "laptop"})
	abandoned, laptop := newTestNode(t, "laptop"), newTestNode(t, "laptop")
	_, err := Enrol(t.Context(), abandoned.directory, invitation, founder.address)
	require.NoError(t, err)
	require.NoError(t, laptop.join(invitation, founder.address), "a join that did not finish can start over")
	require.NoError(t, laptop.join(invitation, founder.address), "a join can be repeated")
	require.ErrorContains(t, newTestNode(t, "laptop").join(invitation, founder.address), "already used")
	abandoned.start(Options{})
	requireRefusal(abandoned, founder, "already used")
	require.False(t, abandoned.isReady())

	require.NoError(t, newTestNode(t, "laptop").join(founder.invite(InviteOptions{Name: "laptop"}), founder.address), "a lost disk is replaced")
}

func TestInvitationExpiresByItsIssuersClock(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	ahead, behind := founder.addMember("ahead"), founder.addMember("behind")
	ahead.clockOffset.Store(int64(30 * year))
	behind.clockOffset.Store(int64(-30 * year))
	old := founder.invite(InviteOptions{Name: "late"})
	founder.clockOffset.Store(int64(DefaultInvitationLifetime + time.Hour))
	ahead.syncWith(founder)
	behind.syncWith(founder)
	behind.syncWith(ahead)

	for _, member := range []*testNode{founder, ahead, behind} {
		err := newTestNode(t, "late").join(old, member.address)
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, "expired")
		name := "through-" + member.name
		require.NoError(t, newTestNode(t, name).join(founder.invite(InviteOptions{Name: name}), member.address))
	}
}

func TestRevokedNodeIsRefusedAndCanBeInvitedAgain(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	server, laptop := founder.addMember("server"), founder.addMember("laptop")
	laptop.start(Options{Peers: []string{server.address}})
	waitForConvergence(server, laptop)
	unused := founder.invite(InviteOptions{Name: "laptop"})
	founder.revoke("laptop")
	founder.syncWith(server)
	laptop.waitForLog("were revoked")
	require.True(t, server.getMember("laptop").IsRevoked)

	laptop.start(Options{})
	laptop.writeNotes(3)
	requireRefusal(laptop, server, "were revoked")
	require.ErrorContains(t, newTestNode(t, "laptop").join(unused, server.address), "were revoked")
	require.Empty(t, server.ListRows("notes"))

	require.NoError(t, laptop.join(founder.invite(InviteOptions{Name: "laptop"}), founder.address))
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

	require.ErrorContains(t, newTestNode(t, "late").join(founder.invite(InviteOptions{Name: "late"}), laptop.address), "which is revoked")
	requireRefusal(founder.addMember("unheard"), laptop, "which is revoked")
	require.NoError(t, founder.join(second.invite(InviteOptions{Name: "founder"}), second.address))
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

func FuzzDecodeChain(f *testing.F) {
	founder := createFounder(f, "founder")
	f.Add(founder.addMember("laptop").network.identity.chain.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := decodeChain(encoded)
		if err != nil {
			return
		}
		again, err := decodeChain(decoded.encode())
		require.NoError(t, err)
		require.Equal(t, decoded.verify(stageEndorsed), again.verify(stageEndorsed))
	})
}

func TestRevokedAdministratorAddsNoMemberThroughAStaleNode(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	stale, stolen := founder.addMember("stale"), founder.addAdministrator("stolen")
	earlier := stolen.addMember("earlier")
	founder.syncWith(stolen)
	founder.revoke("stolen")

	later := newTestNode(t, "later")
	require.NoError(t, later.join(stolen.invite(InviteOptions{Name: "later", IsAdministrator: true}), stale.address))
	stale.syncWith(founder)
	requireRefusal(later, founder, "which is revoked")
	require.True(t, founder.getMember("later").IsRevoked)
	file, _ := founder.writeBundle("stale")
	require.ErrorIs(t, later.tryApplyBundle(file), ErrInvalidBundle, "the bundle is not encrypted to its key")
	earlier.syncWith(founder)

	require.NoError(t, later.join(founder.invite(InviteOptions{Name: "later"}), founder.address))
	require.False(t, founder.getMember("later").IsRevoked)
}

func TestMembershipSettingsNeedAnAdministratorsSignature(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	server, laptop := founder.addAdministrator("server"), founder.addMember("laptop")
	identity := laptop.network.identity
	unsigned := *server.network.identity.chain.getLeaf()
	unsigned.nodeKey, unsigned.endorsementSignature = getPublicKey(generateKey()), nil
	forged := signRecord(identity, categoryRevocation, revocation{Name: "server", MinGeneration: 1})
	for key, value := range map[string][]byte{
		forged.Key:                    forged.Value,
		revocationPrefix + "server/1": {1},
		getEnrolmentKey(&unsigned):    founder.network.identity.chain.extend(unsigned).encode(),
	} {
		_, err := laptop.network.commitSettings(t.Context(), "root", "", commit.Setting{Key: key, Value: value})
		require.NoError(t, err)
	}
	laptop.syncWith(founder)
	server.syncWith(founder)
	founder.waitForLog("ignoring an invalid membership setting")
}
