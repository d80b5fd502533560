package peer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

// addEpochs applies epochCount epochs of one empty commit, which continue and replace the elements of tips in turn.
func (n *testNode) addEpochs(tips []causal.Dot, epochCount int) {
	commits := make([]commit.Commit, epochCount)
	var parents []causal.Dot
	for index := range commits {
		writer, dot := index%len(tips), causal.Dot{Epoch: causal.Epoch(rand.Uint64()), Sequence: 1}
		commits[index].Header = commit.Header{Dot: dot, Node: fmt.Sprint("writer", writer), Continues: tips[writer], Parents: parents}
		commits[index].Seal(causal.Hash{}, commit.HashBody(nil))
		tips[writer], parents = dot, []causal.Dot{dot}
	}
	_, err := n.Apply(n.getContext(), []commit.Batch{{Commits: commits}})
	require.NoError(n.t, err)
}

func TestHandshakeAfterRestartsOmitsUnchangedMembers(t *testing.T) {
	t.Parallel()
	server, tips := createFounder(t, "server"), make([]causal.Dot, 3100)
	server.addEpochs(tips, len(tips))
	laptop := server.addMember("laptop")
	for _, node := range []*testNode{server, laptop} {
		node.stop()
		node.Restart()
		node.start(Options{})
	}
	server.addEpochs(tips, 5)
	laptop.writeNotes(1)
	traffic := laptop.syncWith(server)
	require.Less(t, traffic.BytesSent+traffic.BytesReceived, int64(10_000))
	requireConverged(server, laptop)
	waitUntil(t, "the contact's vectors to leave memory", func() bool { return server.network.getContact("laptop").vectors == nil })
	confirmed, err := server.network.loadConfirmed("laptop")
	require.NoError(t, err)
	require.Equal(t, laptop.GetGraph().GetVector(), confirmed)
}

func TestLatePeerReceivesEachPrunedEpochOnce(t *testing.T) {
	t.Parallel()
	const epochCount = 20_000
	server, tips := createFounder(t, "server"), make([]causal.Dot, 10)
	server.addEpochs(tips, 30)
	laptop := server.addMember("laptop")
	laptop.writeNotes(1)
	server.addEpochs(tips, epochCount)
	server.CollectAll()
	server.addEpochs(tips, 25)

	traffic := laptop.syncWith(server)
	require.Less(t, traffic.BytesSent+traffic.BytesReceived, int64((12+causal.HashSuffixBytes)*epochCount))
	require.EqualValues(t, epochCount+25, traffic.CommitsReceived)
	requireConverged(server, laptop)
	require.Nil(t, server.network.GetLoss())
	require.Empty(t, laptop.ListUnconfirmed())
}

func TestStoredVerificationAdmitsNoForgedEnrolment(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	commitSettings := func(settings ...commit.Setting) {
		_, err := server.Begin().Commit(t.Context(), store.CommitOptions{Kind: commit.KindMembership, Settings: settings})
		require.NoError(t, err)
	}
	forgeEnrolment := func(name string) {
		enrolment := server.network.identity.DescribeAbsentMember(name, false)[1]
		enrolment.Value[len(enrolment.Value)-10] ^= 1 // in the acceptance signature
		commitSettings(enrolment, commit.NewImmutableSetting("enrolment", enrolment.Value))
	}
	requireGenuineMembers := func() {
		members, err := server.network.ListMembers()
		require.NoError(t, err)
		require.Len(t, members, 1+membership.MinCachedSettingCount)
	}
	for index := range membership.MinCachedSettingCount {
		commitSettings(server.network.identity.DescribeAbsentMember(fmt.Sprint("member", index), index%2 == 0)...)
	}
	for _, name := range []string{"first-forged", "second-forged"} {
		forgeEnrolment(name)
		requireGenuineMembers()
	}
	stored, err := server.GetLocal("peer/verified-membership")
	require.NoError(t, err)
	require.NotNil(t, stored)
	server.start(Options{})
	requireGenuineMembers()

	server.stop()
	forgeEnrolment("forged-while-stopped")
	server.start(Options{})
	requireGenuineMembers()
}
