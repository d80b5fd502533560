package scopelink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
)

func TestLaptopThatKeepsWritingGetsItsNewScope(t *testing.T) {
	t.Parallel()
	for _, isOneShot := range []bool{false, true} {
		fleet, servers := newTestFleet(t, 1)
		laptop := fleet.joinNode("laptop", 1)
		servers[0].insertPatients(2, 10, 8)
		servers[0].changeScope(scope.Change{Assignment: &scope.Assignment{Member: "laptop", Scope: "2"}})
		laptop.insertPatients(1, 1, 8)
		laptop.connect(servers[0], replicationtest.Path{Delay: 100 * time.Millisecond}, isOneShot)
		const writeInterval = 20 * time.Millisecond
		var pausedDuration time.Duration
		for stepCount := 0; laptop.replica.GetScopeBase().Scope == "1"; stepCount++ {
			require.Less(t, stepCount, 250, "isOneShot=%v", isOneShot)
			if laptop.driver.Machine.NeedsWritePause() {
				pausedDuration += writeInterval
			} else {
				laptop.insertPatients(1, 1, 8)
			}
			fleet.Run(writeInterval)
		}
		fleet.Run(writeInterval)
		require.False(t, laptop.driver.Machine.NeedsWritePause())
		require.Less(t, pausedDuration, time.Second)
		laptop.clinic = 2
		laptop.requireScopeOf(servers[0])
	}
}

func TestWritePauseEndsIfTheDownloadIsLost(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 1)
	laptop := fleet.joinNode("laptop", 1)
	servers[0].changeScope(scope.Change{Assignment: &scope.Assignment{Member: "laptop", Scope: "2"}})
	end := laptop.connect(servers[0], replicationtest.Path{Delay: 100 * time.Millisecond}, false)
	for stepCount := 0; !laptop.driver.Machine.NeedsWritePause(); stepCount++ {
		require.Less(t, stepCount, 250)
		laptop.insertPatients(1, 1, 8)
		fleet.Run(20 * time.Millisecond)
	}
	end.Drop()
	fleet.Run(5 * time.Second)
	require.False(t, laptop.driver.Machine.NeedsWritePause())
}

func TestServerBelowItsReserveSendsDownloads(t *testing.T) {
	t.Parallel()
	var fileSystem storetest.FillableDisk
	fleet, servers := newTestFleet(t, 1, fileSystem.Configure)
	laptop := fleet.joinNode("laptop", 1)
	for _, rowCount := range []int{1, 500} {
		fileSystem.IsFull.Store(false)
		servers[0].insertPatients(1, rowCount, 1024)
		fileSystem.IsFull.Store(true)
		laptop.syncWith(servers[0], localPath)
		laptop.requireScopeOf(servers[0])
	}
}
