package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

func TestNoSegmentIsRelayedBeforeARevocationIsMerged(t *testing.T) {
	for _, commitCount := range []int{5, 200} {
		f := newFleet(t, 1, 3)
		server, laptop := f.nodes[1], f.nodes[2]
		f.write(0, 1, 10)
		f.sync(1, 0)
		f.link(2, 1, localPath)
		f.requireConvergence(time.Minute)
		server.Machine.SetRevocationDetector(func(setting commit.Setting) bool { return setting.Key == "revocation" })
		previous := f.nodes[0].GetLog()[0]
		revocation := &commit.Commit{Header: commit.Header{
			Dot: causal.Dot{Epoch: previous.Dot.Epoch, Sequence: 2}, Parents: []causal.Dot{previous.Dot}, Clock: 1, Kind: commit.KindMembership,
			Settings: []commit.Setting{{Key: "revocation", Value: []byte("laptop")}},
		}}
		revocation.Seal(previous.Hash, commit.HashBody(nil))
		f.nodes[0].Add(revocation)
		f.write(0, commitCount, 20_000)
		hasMergedRevocation := false
		server.OnApply = func(added []*commit.Commit) error {
			if slices.ContainsFunc(added, func(merged *commit.Commit) bool { return merged.Dot == revocation.Dot }) {
				hasMergedRevocation = true
				f.Run(5 * time.Second)
				require.EqualValues(t, 1, laptop.Machine.GetTotals().Received, "commitCount=%d", commitCount)
			}
			return nil
		}
		f.link(0, 1, localPath)
		f.requireConvergence(time.Minute)
		require.True(t, hasMergedRevocation)
	}
}
