package scoped

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/replication/replicationtest"
	"meshdb/internal/sync/scopesync/scopetest"
)

// clinicSyncTimeout bounds a laptop's sync with its scoped server, in simulated time. The slowest path carries a whole scope in about 5 s.
const clinicSyncTimeout = time.Minute

// clinicOptions selects the traffic and the requirements of a clinicHistory.
type clinicOptions struct {
	// hasFailover lets a scoped server link to any full server, instead of only the first.
	hasFailover bool
	// hasRoamingLaptops lets a laptop also sync with a full server while its scoped server exists.
	hasRoamingLaptops bool
	// hasBusyUplink makes the full servers commit during each sync of requiresClinicSync, so that a scoped server's base advances.
	hasBusyUplink bool
	// requiresClinicSync requires each sync of a laptop with its scoped server to succeed, with or without a full server in reach.
	requiresClinicSync bool
}

// clinicHistory is a faultHistory in which each scope has a scoped server: a scoped node that links to one full server at a time, and to which the
// scope's laptops link. fleet.laptops includes the scoped servers, so every check of a scoped node applies to them.
type clinicHistory struct {
	*faultHistory
	clinicOptions
	// scopedServers has the scoped server of each clinic, unless it is destroyed.
	scopedServers map[string]*node
	uplinks       map[*node]*replicationtest.End
	tickCount     int
}

// decodeClinicOptions reads the options from the millions of seed: 1 is hasFailover, 2 hasRoamingLaptops and 4 hasBusyUplink, and they add up.
func decodeClinicOptions(seed uint64, requiresClinicSync bool) clinicOptions {
	bits := seed / 1_000_000
	return clinicOptions{hasFailover: bits&1 != 0, hasRoamingLaptops: bits&2 != 0, hasBusyUplink: bits&4 != 0, requiresClinicSync: requiresClinicSync}
}

func TestPromisesHoldWithScopedServers(t *testing.T) {
	runFewSeeds(t, []uint64{1, 7101, 1_000_002, 2_000_003, 3_000_004}, func(t *testing.T, seed uint64) { runClinicHistory(t, seed, decodeClinicOptions(seed, false)) })
}

func TestClinicSyncSucceeds(t *testing.T) {
	runFewSeeds(t, []uint64{1, 2}, func(t *testing.T, seed uint64) { runClinicHistory(t, seed, decodeClinicOptions(seed, true)) })
}

func runClinicHistory(t *testing.T, seed uint64, options clinicOptions) {
	h := &clinicHistory{faultHistory: newFaultHistory(t, seed), clinicOptions: options, scopedServers: map[string]*node{}, uplinks: map[*node]*replicationtest.End{}}
	h.servers[0].Run("CREATE TABLE ticks (id INT PRIMARY KEY);\nCALL mesh_set_scope_table('ticks', 'shared')")
	h.servers[0].driver.NotifyCommit()
	for _, clinic := range []string{"1", "2"} {
		h.scopedServers[clinic] = h.joinNode("clinic"+clinic, clinic, true)
		h.laptops = append(h.laptops, h.scopedServers[clinic])
	}
	h.syncAll()
	h.runSteps(func() {
		h.requireEqualScopedNodes()
		h.runClinicStep()
	})
	h.requireConvergence()
}

func (h *clinicHistory) runClinicStep() {
	n := chooseItem(h.workload, h.listNodes()...)
	switch draw := h.random.IntN(100); {
	case draw < 55:
		h.runStatement(n, draw)
	case draw < 85:
		h.connectNode(n)
	case draw == 99 && !h.hasLostDisk && n == h.scopedServers[n.clinic]:
		h.destroyScopedServer(n)
	default:
		h.injectFault(n, draw)
	}
}

// connectNode opens a link that the kind of n has.
func (h *clinicHistory) connectNode(n *node) {
	fullServer, scopedServer := chooseItem(h.workload, h.servers...), h.scopedServers[n.clinic]
	switch path, isOneShot := h.drawPath(), h.random.IntN(4) > 0; {
	case n == fullServer:
	case n == scopedServer && h.hasFailover:
		h.toggleUplink(n, fullServer, path)
	case n == scopedServer:
		h.toggleUplink(n, h.servers[0], path)
	case scopedServer == nil || h.hasRoamingLaptops && h.random.IntN(4) == 0:
		h.addLink(n, fullServer, path, isOneShot || scopedServer != nil)
	case isOneShot && h.requiresClinicSync:
		h.requireClinicSync(n, scopedServer, path)
	default:
		h.addLink(n, scopedServer, path, isOneShot)
	}
}

// toggleUplink cuts the lasting link of scopedServer to a full server, or opens one to fullServer.
func (h *clinicHistory) toggleUplink(scopedServer, fullServer *node, path replicationtest.Path) {
	if uplink := h.uplinks[scopedServer]; uplink != nil && !uplink.IsClosed() {
		h.logStep(scopedServer, "cut of the uplink")
		uplink.Cut()
	} else {
		h.uplinks[scopedServer] = h.addLink(scopedServer, fullServer, path, false)
	}
}

func (h *clinicHistory) destroyScopedServer(n *node) {
	h.logStep(n, "destruction")
	n.stopProcess()
	h.hasLostDisk, h.laptops = true, slices.DeleteFunc(h.laptops, func(other *node) bool { return other == n })
	delete(h.scopedServers, n.clinic)
}

// requireClinicSync requires that a sync ends without an error, and that both nodes then show the steps that either showed before.
func (h *clinicHistory) requireClinicSync(laptop, scopedServer *node, path replicationtest.Path) {
	const query = "SELECT id FROM steps"
	h.logStep(laptop, "sync with %s", scopedServer)
	expectedSteps, end := slices.Concat(laptop.Run(query), scopedServer.Run(query)), laptop.openLink(scopedServer, path, true)
	const tickInterval = 500 * time.Millisecond
	for elapsed := time.Duration(0); !h.RunUntil(tickInterval, end.IsClosed); elapsed += tickInterval {
		require.Less(h.t, elapsed, clinicSyncTimeout, "the sync of %s with %s does not end", laptop, scopedServer)
		if h.hasBusyUplink {
			h.commitTicks()
		}
	}
	require.NoError(h.t, end.Link.GetError(), "the sync of %s with %s fails", laptop, scopedServer)
	for _, n := range []*node{laptop, scopedServer} {
		require.Subset(h.t, n.Run(query), expectedSteps, "the sync of %s with %s has left %s without a step", laptop, scopedServer, n)
	}
}

// commitTicks inserts a shared row on each full server.
func (h *clinicHistory) commitTicks() {
	for _, server := range h.servers {
		h.tickCount++
		server.Run(fmt.Sprintf("INSERT INTO ticks VALUES (%d)", h.tickCount))
		server.driver.NotifyCommit()
	}
}

// requireEqualScopedNodes requires equal tables and conflicts on a laptop and its scoped server if their base and tail are equal.
func (h *clinicHistory) requireEqualScopedNodes() {
	for _, laptop := range h.laptops {
		scopedServer := h.scopedServers[laptop.clinic]
		if scopedServer == nil || scopedServer == laptop || laptop.getCommitSet() != scopedServer.getCommitSet() ||
			laptop.replica.GetScopeBase().Digest != scopedServer.replica.GetScopeBase().Digest {
			continue
		}
		const query = "SELECT id, kind, table_name, row_key, column_name FROM mesh_conflicts"
		require.ElementsMatch(h.t, scopedServer.Run(query), laptop.Run(query), "%s and %s list different conflicts", scopedServer, laptop)
		if scopedServer.GetDigest().Tables != laptop.GetDigest().Tables {
			require.Equal(h.t, scopetest.DescribeStoredRecords(h.t, scopedServer.Store), scopetest.DescribeStoredRecords(h.t, laptop.Store))
			require.Fail(h.t, "different tables", "%s and %s store equal records", scopedServer, laptop)
		}
	}
}
