package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/membership"
)

func TestLaptopWithAFullDiskDialsNoSubstitute(t *testing.T) {
	t.Parallel()
	var fileSystem storetest.FillableDisk
	server, laptop := createFounder(t, "server"), newTestNode(t, "laptop", fileSystem.Configure)
	require.NoError(t, laptop.join(server.invite(membership.InviteOptions{Name: "laptop"}), server.address))
	laptop.start(Options{Peers: []string{server.address}})
	waitUntil(t, "ready", laptop.isReady)
	fileSystem.IsFull.Store(true)
	server.writeNotes(3)
	laptop.waitForLog("applying commits from server: " + disk.ErrFull.Error())
	isFailing := true
	laptop.network.step(func(time.Duration) { isFailing = laptop.network.dialers[server.address].isFailing })
	require.False(t, isFailing)

	fileSystem.IsFull.Store(false)
	waitForConvergence(server, laptop)
}
