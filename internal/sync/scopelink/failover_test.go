package scopelink

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
)

func TestFirstTwoSubstitutesIndexAScopeWithMembers(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 4)
	fleet.joinNode("laptop", 1)
	var names, warmNames []string
	for _, server := range slices.Backward(servers) {
		if server != servers[0] {
			server.syncWith(servers[0], localPath)
		}
		scopes, err := server.replica.listWarmScopes()
		require.NoError(t, err)
		if names = append(names, server.identity.GetName()); scopes != nil {
			require.Equal(t, []string{"1"}, scopes)
			warmNames = append(warmNames, server.identity.GetName())
		}
	}
	require.ElementsMatch(t, SortSubstitutes("1", names)[:2], warmNames)
}

func TestSealedCopyOutlastsARestartOfItsServer(t *testing.T) {
	t.Parallel()
	const payloadBytes = 200 * 1024
	for _, isWithdrawn := range []bool{false, true} {
		fleet, servers := newTestFleet(t, 2)
		server, laptop := servers[0], fleet.joinNode("laptop", 1)
		server.syncWith(servers[1], localPath)
		server.insertPatients(2, 200, 1024)
		require.Greater(t, laptop.syncWith(server, localPath).Peer.SentBytes, payloadBytes)
		if server.restart(); !isWithdrawn {
			server.storedConfirmation = servers[1].GetGraph().GetVector()
		}
		server.insertPatients(1, 1, 8)
		require.Equal(t, isWithdrawn, laptop.syncWith(server, localPath).Peer.SentBytes > payloadBytes)
		laptop.syncWith(servers[1], localPath)
		storetest.RequireConverged(server.Node, servers[1].Node)
	}
}

func TestSealedCopyOfSeveralBlocksOutlastsAPowerLoss(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2)
	laptop := fleet.joinNode("laptop", 1)
	servers[0].insertPatients(1, 3000, 1024)
	laptop.syncWith(servers[0], localPath)
	require.Greater(t, laptop.replica.GetStatus().SealedBytes, int64(2*blockBytes))
	disk := laptop.CopyDisk()
	laptop.stop()
	laptop.Restore(disk)
	laptop.start()
	laptop.syncWith(servers[1], localPath)
	storetest.RequireConverged(servers[0].Node, servers[1].Node)
}

func TestLaptopsWithDifferentSmallCopiesShareOneRowForm(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 2, useSmallParts)
	server, laptops := servers[0], []*testNode{fleet.joinNode("first", 1), fleet.joinNode("second", 1)}
	server.syncWith(servers[1], localPath)
	for _, laptop := range laptops {
		server.insertPatients(2, 1, 8)
		laptop.syncWith(server, localPath)
	}
	server.insertPatients(1, 600, 1024)
	var ends []*replicationtest.End
	for _, laptop := range laptops {
		ends = append(ends, laptop.connect(server, slowPath, true))
	}
	fleet.Run(time.Minute)
	require.Len(t, server.replica.rowForms.forms, 1)
	for _, end := range ends {
		require.Less(t, fleet.requireCompletion(end).Peer.SentBytes, 750*1024)
	}
	laptops[1].syncWith(servers[1], localPath)
	storetest.RequireConverged(server.Node, servers[1].Node)
}
