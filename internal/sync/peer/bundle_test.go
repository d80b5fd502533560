package peer

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
)

func (n *testNode) writeBundle(recipient string) ([]byte, bundle.Report) {
	n.t.Helper()
	var file bytes.Buffer
	report, err := n.network.WriteBundle(n.t.Context(), &file, recipient)
	require.NoError(n.t, err)
	require.Equal(n.t, int64(file.Len()), report.ByteCount)
	return file.Bytes(), report
}

func (n *testNode) tryApplyBundle(file []byte) error {
	_, err := n.network.ApplyBundle(n.t.Context(), bytes.NewReader(file))
	return err
}

func (n *testNode) applyBundle(file []byte) bundle.Report {
	n.t.Helper()
	report, err := n.network.ApplyBundle(n.t.Context(), bytes.NewReader(file))
	require.NoError(n.t, err)
	return report
}

func TestBundlesInAnyOrderConvergeAndConfirm(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	site := server.addMember("site")
	server.Write(func(writer *storetest.Writer) { writer.Insert("notes", "key", "diagnosis") })
	first, _ := server.writeBundle("site")
	require.NotContains(t, string(first), "diagnosis")
	server.writeNotes(2)
	second, written := server.writeBundle("site")
	require.Equal(t, bundle.Report{Writer: "server", Recipient: "site", CommitCount: 3, ByteCount: written.ByteCount}, written)

	require.Equal(t, written, site.applyBundle(second))
	require.Equal(t, int64(1), site.applyBundle(first).DuplicateCount)
	require.Equal(t, int64(3), site.applyBundle(second).DuplicateCount)
	require.NotEmpty(t, server.ListUnconfirmed())

	site.writeNotes(4)
	reply, _ := site.writeBundle("server")
	require.Equal(t, int64(4), server.applyBundle(reply).CommitCount)
	requireConverged(server, site)
	require.Empty(t, server.ListUnconfirmed())
	empty, written := server.writeBundle("site")
	require.Zero(t, written.CommitCount)
	site.applyBundle(empty)
	require.Empty(t, site.ListUnconfirmed())
}

func TestBundleForUnknownStateOrPrunedCommitsIsASnapshot(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	site, other := server.addMember("site"), server.addMember("other")
	site.writeNotes(1)
	server.writeNotes(3)
	other.syncWith(server)
	_, err := server.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	for _, writer := range []*testNode{server, other} {
		writer.writeNotes(1)
		file, written := writer.writeBundle("site")
		require.True(t, written.IsSnapshot)
		require.Positive(t, site.applyBundle(file).CommitCount)
		require.Zero(t, site.applyBundle(file).CommitCount)
	}
	require.Len(t, site.ListRows("notes"), 6)
}

func TestBundleForARestoredNodeSaysWhatToDo(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	site := server.addMember("site")
	backup := site.CopyDisk()
	server.writeNotes(1)
	site.syncWith(server)
	site.stop()
	site.Restore(backup)
	site.start(Options{})
	server.writeNotes(1)
	file, _ := server.writeBundle("site")
	require.ErrorIs(t, site.tryApplyBundle(file), bundle.ErrOutOfOrder)

	reply, _ := site.writeBundle("server")
	server.applyBundle(reply)
	file, _ = server.writeBundle("site")
	site.applyBundle(file)
	requireConverged(server, site)
}

func TestUnusableBundleChangesNothing(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	site := server.addMember("site")
	site.writeNote(200_000)
	file, _ := site.writeBundle("server")
	require.ErrorIs(t, createFounder(t, "foreign").tryApplyBundle(file), bundle.ErrInvalid)

	before := server.GetDigest()
	for _, position := range []int{0, 40, 300, len(file) / 2, len(file) - 1} {
		require.ErrorIs(t, server.tryApplyBundle(file[:position]), bundle.ErrInvalid)
		damaged := bytes.Clone(file)
		damaged[position] ^= 1
		require.ErrorIs(t, server.tryApplyBundle(damaged), bundle.ErrInvalid)
	}
	key := slices.Clone(site.network.identity.GetPrivateKey())
	_, otherKey := generateKey(t)
	copy(site.network.identity.GetPrivateKey(), otherKey)
	unsigned, _ := site.writeBundle("server")
	copy(site.network.identity.GetPrivateKey(), key)
	require.ErrorContains(t, server.tryApplyBundle(unsigned), "not signed by site")
	require.Equal(t, before, server.GetDigest())

	server.revoke("site")
	require.ErrorIs(t, server.tryApplyBundle(file), membership.ErrRefused)
	later, _ := server.writeBundle("server")
	require.ErrorContains(t, site.tryApplyBundle(later), "did not know this node as a member")
	_, err := server.network.WriteBundle(t.Context(), new(bytes.Buffer), "site")
	require.ErrorIs(t, err, membership.ErrRefused)
	_, err = server.network.WriteBundle(t.Context(), new(bytes.Buffer), "nobody")
	require.ErrorIs(t, err, membership.ErrUnknownMember)
}

func TestBundleAppliedOnItsWriterConfirmsNothing(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	server.addMember("site").stop()
	server.writeNotes(3)
	file, _ := server.writeBundle("site")
	server.applyBundle(file)
	require.NotEmpty(t, server.ListUnconfirmed())
	require.Zero(t, server.getMember("server").LastContact)
}

func TestOnlyABundleFromAfterALossEndsIt(t *testing.T) {
	t.Parallel()
	for _, officeClockOffset := range []time.Duration{0, 8760 * time.Hour} {
		office := createFounder(t, "office")
		site := office.addMember("site")
		office.writeNotes(1)
		unapplied, _ := office.writeBundle("site")
		office.clockOffset.Store(int64(officeClockOffset))
		repeated := office.sendBundle(site)
		site.stop()
		site.clockOffset.Store(int64(time.Hour))
		require.NoError(t, readiness.RecordLostCommits(site.Store, "it started from a backup"))
		site.start(Options{})
		site.applyBundle(repeated)
		if officeClockOffset == 0 {
			site.applyBundle(unapplied)
		}
		require.NotNil(t, site.network.GetLoss())
		office.clockOffset.Add(int64(time.Hour))
		office.sendBundle(site)
		require.Nil(t, site.network.GetLoss())
	}
}

func TestAnswerEndsALossWhateverItsWritersClock(t *testing.T) {
	t.Parallel()
	office := createFounder(t, "office")
	site := office.addMember("site")
	site.stop()
	require.NoError(t, readiness.RecordLostCommits(site.Store, "it started from a backup"))
	site.start(Options{})
	office.clockOffset.Store(int64(-10 * time.Minute))
	site.sendBundle(office)
	office.sendBundle(site)
	require.Nil(t, site.network.GetLoss())
}

func TestLossWithNamedCommitsOutlastsASyncWithAStalePeer(t *testing.T) {
	t.Parallel()
	office := createFounder(t, "office")
	stale, site := office.addMember("stale"), office.addMember("site")
	missing := office.writeNote(1)
	site.stop()
	require.NoError(t, readiness.RecordLostCommits(site.Store, "its files were damaged", missing))
	site.start(Options{})
	site.syncWith(stale)
	require.NotNil(t, site.network.GetLoss())
	site.syncWith(office)
	waitUntil(t, "the loss ends", func() bool { return site.network.GetLoss() == nil })
}

func TestNodeAnswersABundleWriterWhoseEnrolmentItLacks(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	site := founder.addMember("site")
	hub := founder.addMember("hub")
	_, err := site.network.WriteBundle(t.Context(), io.Discard, "hub")
	require.ErrorIs(t, err, membership.ErrUnknownMember)
	hub.writeNotes(1)
	hub.network.step(func(now time.Duration) {
		hub.network.recordConfirmedLocked(&membership.Certificate{Name: "site"}, now, &contactVectors{confirmed: founder.GetGraph().GetVector()}, 0, true)
	})
	refused, _ := hub.writeBundle("site")
	require.ErrorIs(t, site.tryApplyBundle(refused), bundle.ErrOutOfOrder)
	site.sendBundle(hub)
	hub.sendBundle(site)
	requireConverged(hub, site)
}

func TestRepeatedBundleDoesNotRenewAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	site := server.addMember("site")
	backup := site.CopyDisk()
	var files [][]byte
	for range 3 {
		server.writeNotes(1)
		site.syncWith(server)
		file, _ := server.writeBundle("site")
		files = append(files, file)
	}
	site.stop()
	site.Restore(backup)
	site.start(Options{})
	require.ErrorIs(t, site.tryApplyBundle(files[1]), bundle.ErrOutOfOrder)
	accepted, err := site.network.AcceptLoss()
	require.NoError(t, err)
	require.NotNil(t, accepted)
	for _, file := range files[:2] {
		require.ErrorIs(t, site.tryApplyBundle(file), bundle.ErrOutOfOrder)
		require.Nil(t, site.network.GetLoss())
		site.stop()
		site.start(Options{})
	}
	require.ErrorIs(t, site.tryApplyBundle(files[2]), bundle.ErrOutOfOrder)
	require.NotNil(t, site.network.GetLoss())
}

func TestOlderBundleDoesNotRenewAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	for name, isServerAuthor := range map[string]bool{"site": false, "server": true} {
		t.Run("epochs of the "+name, func(t *testing.T) {
			t.Parallel()
			server := createFounder(t, "server")
			site := server.addMember("site")
			author := site
			if isServerAuthor {
				author = server
			}
			backup := site.CopyDisk()
			var files [][]byte
			for index := range 3 {
				author.ChangeSchema(fmt.Sprintf("CREATE TABLE table_%d (id INT PRIMARY KEY)", index)) // it starts an epoch
				for range 2 {
					request, _ := site.writeBundle("server")
					server.applyBundle(request)
					answer, _ := server.writeBundle("site")
					site.applyBundle(answer)
					files = append(files[:index], answer)
				}
			}
			site.stop()
			site.Restore(backup)
			site.start(Options{})
			require.ErrorIs(t, site.tryApplyBundle(files[1]), bundle.ErrOutOfOrder)
			accepted, err := site.network.AcceptLoss()
			require.NoError(t, err)
			require.NotNil(t, accepted)
			require.ErrorIs(t, site.tryApplyBundle(files[0]), bundle.ErrOutOfOrder)
			require.Nil(t, site.network.GetLoss())
			require.ErrorIs(t, site.tryApplyBundle(files[2]), bundle.ErrOutOfOrder)
			require.NotNil(t, site.network.GetLoss())
		})
	}
}

func TestBundleAndLinkHoldAtMostOneCopyOfALargeCommit(t *testing.T) {
	server := createFounder(t, "server")
	site, laptop := server.addMember("site"), server.addMember("laptop")
	server.WriteLargeCommit()
	var file bytes.Buffer
	file.Grow(2 * storetest.LargeCommitBytes)
	require.Zero(t, storetest.CountLargeCommitCopies(func() {
		_, err := server.network.WriteBundle(t.Context(), &file, "site")
		require.NoError(t, err)
	}))
	require.EqualValues(t, 1, storetest.CountLargeCommitCopies(func() { site.applyBundle(file.Bytes()) }))
	require.EqualValues(t, 1, storetest.CountLargeCommitCopies(func() { laptop.syncWith(server) }))
	require.Equal(t, server.GetDigest(), site.GetDigest())
	require.Equal(t, server.GetDigest(), laptop.GetDigest())
}
