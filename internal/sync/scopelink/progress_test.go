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
		for delay, maxStepCount := range map[time.Duration]int{100 * time.Millisecond: 50, 2 * time.Second: 250} {
			fleet, servers := newTestFleet(t, 1)
			laptop := fleet.joinNode("laptop", 1)
			servers[0].insertPatients(2, 10, 8)
			servers[0].changeScope(scope.Change{Assignment: &scope.Assignment{Member: "laptop", Scope: "2"}})
			laptop.insertPatients(1, 1, 8)
			end := laptop.connect(servers[0], replicationtest.Path{Delay: delay}, isOneShot)
			for stepCount := 0; laptop.replica.GetScopeBase().Scope == "1"; stepCount++ {
				require.Less(t, stepCount, maxStepCount, "isOneShot=%v", isOneShot)
				laptop.insertPatients(1, 1, 8)
				fleet.Run(100 * time.Millisecond)
			}
			fleet.Run(time.Minute)
			if laptop.clinic = 2; isOneShot {
				require.NoError(t, end.Link.GetError())
				laptop.syncWith(servers[0], localPath)
			}
			laptop.requireScopeOf(servers[0])
		}
	}
}

func TestTailOfFormerScopeReachesNoLaptopOfNewScope(t *testing.T) {
	t.Parallel()
	fleet, servers := newTestFleet(t, 1)
	laptop, other := fleet.joinNode("laptop", 1), fleet.joinNode("other", 2)
	servers[0].changeScope(scope.Change{Assignment: &scope.Assignment{Member: "laptop", Scope: "2"}})
	end := laptop.connect(servers[0], replicationtest.Path{Delay: 100 * time.Millisecond}, false)
	for stepCount := 0; laptop.replica.GetScopeBase().Scope == "1"; stepCount++ {
		require.Less(t, stepCount, 250)
		laptop.insertPatients(1, 1, 8)
		fleet.Run(20 * time.Millisecond)
	}
	end.Cut()
	fleet.Run(time.Minute)
	other.syncWith(servers[0], localPath)
	require.NotEmpty(t, laptop.replica.ListTail())

	for _, isOneShot := range []bool{false, true} {
		between := other.connect(laptop, localPath, isOneShot)
		fleet.Run(time.Minute)
		require.Contains(t, between.Link.GetScopeFault(), "former scope")
		other.requireScopeOf(servers[0])
		between.Cut()
	}
	laptop.syncWith(servers[0], localPath)
	other.syncWith(laptop, localPath)
	other.requireScopeOf(servers[0])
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
