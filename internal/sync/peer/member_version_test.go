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
