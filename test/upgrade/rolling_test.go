package upgrade

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestRollingUpgrade, which chooses the order and the faults")
	seedCount = flag.Uint64("seeds", 2, "the number of its seeds")
)

// rollingUpgrade is a cluster of the previous release under load.
type rollingUpgrade struct {
	*load
	random *rand.Rand
	// servers and laptops are running, and absent ones are stopped. The first server is the founder.
	servers, laptops, absent []member
}

func startRollingUpgrade(t *testing.T, seed uint64) *rollingUpgrade {
	f := newFleet(t)
	founder := f.createFounder("founder", f.oldBinary)
	enrol := func(name string, isEncrypted bool, inviteFlags ...string) member {
		joined := founder.enrolMember(name, f.oldBinary, inviteFlags...)
		if isEncrypted {
			require.NoError(t, joined.Encrypt(f.ctx))
		}
		return joined
	}
	r := &rollingUpgrade{load: newLoad(f), random: rand.New(rand.NewPCG(seed, 0))}
	r.servers = []member{founder, enrol("administrator", true, "--admin").startServer(), enrol("server", false).startServer()}
	r.laptops = []member{
		enrol("full", false).startLaptop(r.servers[2]),
		enrol("east", true, "--scope", "east").startLaptop(r.servers[1]),
		enrol("west", false, "--scope", "west").startLaptop(r.servers[2]),
	}
	r.absent = []member{enrol("absent-full", true), enrol("absent-east", false, "--scope", "east")}
	for _, writer := range slices.Concat(r.servers, r.laptops) {
		r.startWriter(writer, map[bool]int{false: 1, true: 3}[writer.Name == "west"])
	}
	for _, owner := range []member{r.servers[2], r.absent[0]} {
		owner.runSQL("CALL mesh_branch('trial'); INSERT INTO `main@trial`.drugs VALUES (%d, '%s')", len(owner.Name), owner.Name)
	}
	return r
}

func (r *rollingUpgrade) chooseMember(members []member) member {
	return members[r.random.IntN(len(members))]
}

func (r *rollingUpgrade) injectFault() {
	const transactionCount = 20
	target := r.chooseMember(slices.Concat(r.servers, r.laptops))
	switch r.random.IntN(3) {
	case 0:
		r.t.Log("killing", target.Name)
		require.NoError(r.t, target.Kill())
		r.waitForTransactions(transactionCount)
		require.NoError(r.t, target.Restart(r.ctx))
	case 1:
		r.t.Log("pausing", target.Name)
		require.NoError(r.t, target.Pause())
		r.waitForTransactions(transactionCount)
		require.NoError(r.t, target.Resume())
	default:
		r.t.Log("collecting on", target.Name)
		target.runCommand("gc", "--older-than", "0s")
	}
	r.waitForTransactions(transactionCount)
}

// requireConverged suspends the load, and requires that the running members have equal digests and all that was acknowledged.
func (r *rollingUpgrade) requireConverged() {
	r.gate.Lock()
	defer r.gate.Unlock()
	for _, laptop := range r.laptops {
		laptop.syncWith(r.servers[2])
	}
	r.waitUntilConverged(append(slices.Clone(r.servers), r.laptops[0])...)
	for _, checked := range slices.Concat(r.servers[1:], r.laptops) {
		checked.syncWith(r.servers[0])
		checked.requireDigestOf(r.servers[0])
	}
	r.requireAcknowledged(r.chooseMember(r.servers))
}

// requireRevocationSpreads enrols a member of the previous release, and revokes it on a random administrator.
func (r *rollingUpgrade) requireRevocationSpreads(name string) {
	administrator := r.chooseMember(r.servers[:2])
	stolen := administrator.enrolMember(name, r.oldBinary, "--scope", "west")
	administrator.runCommand("members", "revoke", name)
	r.requireConverged()
	for _, server := range r.servers {
		stolen.requireFailure("revoked", "sync", server.SyncAddress)
	}
}

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r := startRollingUpgrade(t, seed)
			order := slices.Concat(r.servers, r.laptops)
			r.random.Shuffle(len(order), func(left, right int) { order[left], order[right] = order[right], order[left] })
			for index, upgraded := range order {
				t.Log("upgrading", upgraded.Name)
				if r.random.IntN(2) == 0 { // the new release then recovers the old one's log
					require.NoError(t, upgraded.Kill())
				}
				upgraded.stopProcess()
				upgraded.Binary = newBinary
				require.NoError(t, upgraded.Restart(r.ctx))
				r.injectFault()
				if index%2 == 0 {
					r.requireRevocationSpreads(fmt.Sprint("stolen-", index))
				}
			}

			administrator := r.chooseMember(r.servers[:2])
			administrator.waitForOutdatedMembers("absent-east", "absent-full")
			administrator.runCommand("upgrade", "finalize")
			r.injectFault()
			r.requireConverged()
			for _, returned := range r.absent {
				r.writeOffline(returned, 1)
				returned.requireFailure("has all the commits of "+returned.Name, "sync", r.chooseMember(r.servers).SyncAddress)
			}
			r.requireConverged()

			for _, returned := range r.absent {
				returned.upgradeBinary()
				r.laptops = append(r.laptops, returned.startLaptop(r.chooseMember(r.servers)))
			}
			for _, owner := range []member{r.servers[2], r.absent[0]} {
				owner.runSQL("CALL mesh_merge('trial')")
			}
			r.requireConverged()
			require.Equal(t, "aspirin; server; absent-full", r.servers[0].runSQL("SELECT name FROM drugs ORDER BY id"))
			require.NotZero(t, r.servers[0].getStatus().OpenConflicts)
			for _, checked := range slices.Concat(r.servers, r.laptops) {
				require.EqualValues(t, commit.LatestClusterVersion, checked.getStatus().ClusterVersion, checked.Name)
				require.NotContains(t, checked.readLog(), "protocol violation")
			}
			administrator.waitForOutdatedMembers()
			t.Log("acknowledged transactions:", r.countAcknowledged())
		})
	}
}
