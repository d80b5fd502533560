package peer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/transport"
)

func TestLongReleaseKeepsItsClusterVersion(t *testing.T) {
	t.Parallel()
	text := (&Network{version: strings.Repeat("v", 100)}).describeRelease()
	require.Len(t, text, membership.MaxNameBytes)
	release, isOutdated := parseRelease(text)
	require.False(t, isOutdated)
	require.Empty(t, strings.Trim(release, "v"))
	_, isOutdated = parseRelease(release)
	require.True(t, isOutdated)
}

func TestNextReleaseSyncsWithThisOne(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	laptop := server.addMember("laptop")
	next := transport.Versions{
		Oldest: commit.LatestClusterVersion, Latest: commit.LatestClusterVersion + 1, Capabilities: append([]replication.Capability{"later"}, replication.Capabilities...),
	}
	var err error
	laptop.network.tlsConfig, err = transport.NewTLSConfigWithVersions(laptop.network.identity.GetPrivateKey(), laptop.network.identity.GetChain(), next)
	require.NoError(t, err)
	laptop.writeNote(8)
	server.writeNote(8)
	laptop.syncWith(server)
	requireConverged(server, laptop)
}

func TestRefusedInboundServerIsAProblem(t *testing.T) {
	t.Parallel()
	server := createFounder(t, "server")
	other := server.addMember("other")
	other.stop()
	_, err := server.network.members.CommitSettings(t.Context(), "root", "", membership.DescribeAddress("other", other.address))
	require.NoError(t, err)
	server.start(Options{})
	earlier := transport.Versions{Oldest: commit.OldestClusterVersion - 1, Latest: commit.OldestClusterVersion - 1}
	config, err := transport.NewTLSConfigWithVersions(other.network.identity.GetPrivateKey(), other.network.identity.GetChain(), earlier)
	require.NoError(t, err)
	_, err = transport.DialChannel(t.Context(), config, server.address, new(transport.ByteCounts))
	require.ErrorIs(t, err, replication.ErrVersionMismatch)
	server.waitForLog("upgrade meshdb on other")
	problem := server.network.GetSyncStatus().Problem
	require.Equal(t, []string{ProblemUpgradePeer, "other"}, []string{problem.Code, problem.Member})
}
