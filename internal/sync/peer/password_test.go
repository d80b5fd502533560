package peer

import (
	"crypto/ed25519"
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/password"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

const adaKey, bobKey = `account/"ada"@"%"`, `account/"bob"@"%"`

// newFastState replaces the slow derivation. Its Salt is plaintext, which getPassword reads.
func newFastState(plaintext string) (password.State, ed25519.PrivateKey) {
	key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32s", plaintext))
	return password.State{Salt: plaintext, PublicKey: key.Public().(ed25519.PublicKey)}, key
}

func (n *testNode) resetPassword(credentialsKey, plaintext string) {
	state, _ := newFastState(plaintext)
	credentials := []byte(`{"Users": [], "Hash": "` + plaintext + `"}`)
	state.CredentialsDigest = password.ComputeDigest(credentials)
	_, err := n.network.accounts.CommitAccountChange(n.t.Context(), n.Begin(), store.CommitOptions{Settings: []commit.Setting{
		{Key: credentialsKey, Value: credentials}, {Key: password.KeyPrefix + credentialsKey, Value: state.Encode()},
	}})
	require.NoError(n.t, err)
}

func (n *testNode) getPasswordState(credentialsKey string) password.State {
	settings, err := n.network.accounts.ListAccountSettings()
	require.NoError(n.t, err)
	state, _ := password.FindState(settings, credentialsKey)
	return state
}

func (n *testNode) getPassword() string { return n.getPasswordState(adaKey).Salt }

func (n *testNode) newPasswordChange(credentialsKey, current, plaintext string) password.Change {
	previous, change := n.getPasswordState(credentialsKey), password.Change{CredentialsKey: credentialsKey}
	change.Next, _ = newFastState(plaintext)
	_, change.SigningKey = newFastState(current)
	change.Next.CredentialsDigest, change.Next.PreviousDigest = previous.CredentialsDigest, password.ComputeDigest(previous.Encode())
	change.Next.Hash = fmt.Sprintf("*%X", sha1.Sum([]byte(plaintext)))
	return change
}

func (n *testNode) commitPasswordChange(change password.Change) {
	_, err := n.network.accounts.CommitPasswordChange(n.t.Context(), change, store.CommitOptions{})
	require.NoError(n.t, err)
}

func (n *testNode) changePassword(plaintext string) {
	n.commitPasswordChange(n.newPasswordChange(adaKey, n.getPassword(), plaintext))
}

func (n *testNode) confirmPasswords() {
	require.NoError(n.t, n.network.accounts.ConfirmPasswordChanges(n.t.Context()))
}

func (n *testNode) readSettings(prefix string) map[string][]byte {
	view := n.AcquireView()
	defer view.Release()
	settings, err := view.ListSettings(prefix)
	require.NoError(n.t, err)
	return settings
}

// replayPasswordRecords commits each known record under another key, and also with the node's own signature.
func (n *testNode) replayPasswordRecords() {
	for _, value := range n.readSettings(commit.GetImmutablePrefix(membership.CategoryPassword)) {
		var signed struct{ Content json.RawMessage }
		require.NoError(n.t, json.Unmarshal(value, &signed))
		n.commitUnchecked(commit.NewImmutableSetting(membership.CategoryPassword, append(value, ' ')),
			membership.SignRecord(n.network.identity, membership.CategoryPassword, signed.Content))
	}
}

// requirePasswordAfterSync syncs the other nodes with the first.
func requirePasswordAfterSync(t *testing.T, expected string, nodes ...*testNode) {
	t.Helper()
	for range 2 {
		for _, node := range nodes[1:] {
			node.syncWith(nodes[0])
		}
	}
	for _, node := range nodes {
		require.Equal(t, expected, node.getPassword(), node.name)
	}
}

func createPasswordCluster(t *testing.T) (founder, north, south *testNode) {
	t.Parallel()
	founder = createFounder(t, "founder")
	founder.resetPassword(adaKey, "initial")
	founder.resetPassword(bobKey, "bob-initial")
	return founder, founder.addMember("north"), founder.addMember("south")
}

func TestPasswordChangeNeedsTheCurrentPassword(t *testing.T) {
	founder, north, south := createPasswordCluster(t)
	north.changePassword("first")
	north.changePassword("initial")
	requirePasswordAfterSync(t, "initial", south, north)
	south.replayPasswordRecords()
	requirePasswordAfterSync(t, "initial", south, north)
	north.changePassword("last")
	requirePasswordAfterSync(t, "last", south, north)

	for _, incorrect := range []string{"initial", "first", "bob-initial"} {
		south.commitPasswordChange(south.newPasswordChange(adaKey, incorrect, "invalid"))
	}
	redirected, slow := south.newPasswordChange(adaKey, "last", "invalid"), south.newPasswordChange(adaKey, "last", "invalid")
	redirected.CredentialsKey, slow.Next.Hash = bobKey, "$A$FFF$"+strings.Repeat("a", 63)
	south.commitPasswordChange(redirected)
	south.commitPasswordChange(slow)
	south.commitUnchecked(membership.SignRecord(south.network.identity, membership.CategoryPassword, "malformed"))
	requirePasswordAfterSync(t, "last", founder, north, south, founder.addMember("new"))
	require.Equal(t, "bob-initial", founder.getPasswordState(bobKey).Salt)
}

func TestAdministratorsChangeOutranksAPasswordChange(t *testing.T) {
	founder, north, south := createPasswordCluster(t)
	north.changePassword("earlier")
	requirePasswordAfterSync(t, "earlier", founder, north, south)
	founder.resetPassword(adaKey, "later reset")
	requirePasswordAfterSync(t, "later reset", founder, north, south)

	founder.resetPassword(adaKey, "concurrent reset")
	north.changePassword("concurrent")
	requirePasswordAfterSync(t, "concurrent reset", founder, north, south)

	for index, credentials := range []string{"a reset by format 3, which writes no key", ""} { // the second is DROP USER
		initial := fmt.Sprint("initial-", index)
		founder.resetPassword(adaKey, initial)
		requirePasswordAfterSync(t, initial, founder, north)
		require.NoError(t, founder.changeAccount(adaKey, credentials))
		north.changePassword("concurrent")
		requirePasswordAfterSync(t, "", founder, north, south)
	}
}

func TestEarlierOfConcurrentPasswordChangesStands(t *testing.T) {
	founder, north, south := createPasswordCluster(t)
	north.changePassword("north")
	north.changePassword("north again")
	south.clockOffset.Store(int64(-time.Minute))
	south.changePassword("south")
	requirePasswordAfterSync(t, "south", north, south)
	requirePasswordAfterSync(t, "south", founder, north, south)
}

func TestReplacedPasswordCannotUndoAConfirmedChange(t *testing.T) {
	founder, north, south := createPasswordCluster(t)
	isolated := founder.addAdministrator("isolated")
	north.changePassword("confirmed")
	north.syncWith(founder)
	founder.confirmPasswords()

	south.clockOffset.Store(int64(-time.Hour))
	south.changePassword("backdated")
	isolated.clockOffset.Store(int64(time.Second))
	requirePasswordAfterSync(t, "backdated", isolated, south)
	isolated.confirmPasswords()
	requirePasswordAfterSync(t, "confirmed", founder, north, south, isolated)
}

func TestRevokedMemberKeepsOnlyKnownPasswordChanges(t *testing.T) {
	founder, north, south := createPasswordCluster(t)
	north.changePassword("known")
	north.syncWith(founder)
	_, err := founder.network.Revoke(t.Context(), "north", "root")
	require.NoError(t, err)
	north.changePassword("unknown")
	requirePasswordAfterSync(t, "unknown", south, north)
	south.replayPasswordRecords()
	requirePasswordAfterSync(t, "known", founder, south)

	for key, value := range founder.readSettings(commit.GetImmutablePrefix(membership.CategoryRevocation)) {
		north.commitUnchecked(commit.Setting{Key: key, Value: value})
	}
	_, err = north.network.accounts.CommitPasswordChange(t.Context(), north.newPasswordChange(adaKey, "known", "refused"), store.CommitOptions{})
	require.ErrorIs(t, err, membership.ErrRevokedNode)
}

func TestScopeGetsNoPasswordRecordOfAnotherUser(t *testing.T) {
	founder, north, _ := createPasswordCluster(t)
	north.changePassword("ada-changed")
	north.commitPasswordChange(north.newPasswordChange(bobKey, "bob-initial", "bob-changed"))
	north.syncWith(founder)
	founder.confirmPasswords()
	members, err := founder.network.members.GetRoster()
	require.NoError(t, err)
	settings, selected := founder.readSettings(""), ""
	for _, key := range founder.network.accounts.ListRecordKeys(members, scope.Accounts{Names: []string{"ada"}}) {
		selected += string(settings[key])
	}
	require.Contains(t, selected, "ada-changed")
	require.Contains(t, selected, "password-confirmation/")
	require.NotContains(t, selected, `\"bob\"`)
}

func TestRandomPasswordChangesConverge(t *testing.T) {
	founder, north, south := createPasswordCluster(t)
	nodes, random := []*testNode{founder, founder.addAdministrator("server"), north, south}, rand.New(rand.NewPCG(1, 2))
	for round := range 8 {
		for step := range 12 {
			index, plaintext := random.IntN(len(nodes)), fmt.Sprint(round, "-", step)
			switch sample := random.IntN(12); {
			case sample == 0:
				nodes[index%2].resetPassword(adaKey, plaintext)
			case sample < 7:
				nodes[index].changePassword(plaintext)
				require.Equal(t, plaintext, nodes[index].getPassword())
			default:
				nodes[index].syncWith(nodes[(index+1+random.IntN(len(nodes)-1))%len(nodes)])
			}
		}
		nodes[1].confirmPasswords()
		for _, node := range nodes[1:] {
			node.syncWith(founder)
			nodes[1].confirmPasswords()
		}
		nodes[1].syncWith(founder)
		founder.confirmPasswords()
		require.True(t, strings.HasPrefix(founder.getPassword(), fmt.Sprint(round, "-")))
		requirePasswordAfterSync(t, founder.getPassword(), nodes...)
	}
}
