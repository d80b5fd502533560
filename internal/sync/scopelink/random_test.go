package scopelink

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
)

var historyCount = flag.Int("histories", 12, "the number of histories of TestScopedEditsOutlastTheLossOfAnyServer")

// editPatient changes a random shown patient. Only the first server transfers one, so each has one clinic.
func (n *testNode) editPatient() causal.Dot {
	random, rows := n.fleet.Random, n.ListRows("patients")
	if len(rows) == 0 || random.IntN(3) == 0 {
		return n.insertPatients(cmp.Or(n.clinic, 1+random.IntN(2)), 1+random.IntN(3), 8<<random.IntN(13))
	}
	key, err := strconv.Atoi(strings.Split(rows[random.IntN(len(rows))], "|")[0])
	require.NoError(n.fleet.t, err)
	defer n.driver.NotifyCommit()
	return n.Write(func(writer *storetest.Writer) {
		switch choice := random.IntN(6); {
		case choice == 0:
			writer.Remove("patients", key)
		case choice < 4 && n == n.fleet.nodes[0]:
			writer.Update("patients", key, "clinic", 1+random.IntN(2))
		default:
			writer.Update("patients", key, "note", fmt.Sprint(random.Uint64()))
		}
	})
}

func TestScopedEditsOutlastTheLossOfAnyServer(t *testing.T) {
	t.Parallel()
	for seed := range *historyCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fleet, servers := newTestFleet(t, 2+seed%2)
			laptops := []*testNode{fleet.joinNode("first", 1), fleet.joinNode("second", 1), fleet.joinNode("third", 2)}
			laptops[0].syncWith(servers[0], localPath)
			written := fleet.runRandomSteps(150)

			lost := servers[fleet.Random.IntN(len(servers))]
			lost.stop()
			servers = slices.DeleteFunc(servers, func(server *testNode) bool { return server == lost })
			for _, other := range servers[1:] {
				other.syncWith(servers[0], localPath)
			}
			for _, laptop := range laptops {
				laptop.syncWith(servers[0], localPath)
				laptop.requireScopeOf(servers[0])
			}
			require.True(t, servers[0].GetGraph().CoversAll(written))
			lost.start()
			lost.syncWith(servers[0], localPath)
			storetest.RequireConverged(lost.Node, servers[0].Node)
		})
	}
}

// runRandomSteps returns the commits of the laptops, after it has cut all links.
func (f *testFleet) runRandomSteps(stepCount int) (written []causal.Dot) {
	var ends []*replicationtest.End
	for range stepCount {
		node, other := f.nodes[f.Random.IntN(len(f.nodes))], f.nodes[f.Random.IntN(len(f.nodes))]
		switch choice := f.Random.IntN(40); {
		case choice < 18:
			if dot := node.editPatient(); node.clinic != 0 {
				written = append(written, dot)
			}
		case choice < 30 && node != other:
			path := replicationtest.Path{Delay: time.Duration(f.Random.IntN(300)) * time.Millisecond, BytesPerSecond: 2000 << f.Random.IntN(9)}
			ends = append(ends, node.connect(other, path, f.Random.IntN(3) > 0))
		case choice < 37 && len(ends) > 0:
			ends[f.Random.IntN(len(ends))].Cut()
		case choice == 37:
			node.restart()
		default:
			node.CollectAll()
		}
		f.Run(time.Duration(f.Random.IntN(1<<f.Random.IntN(13))) * time.Millisecond)
		ends = slices.DeleteFunc(ends, func(end *replicationtest.End) bool {
			if err := end.Link.GetError(); err != nil {
				require.Regexp(f.t, "was cut|stopped|sync it with another server|sync (both|each) with", err.Error())
			}
			return end.IsClosed()
		})
	}
	for _, end := range ends {
		end.Cut()
	}
	f.Run(time.Minute)
	return written
}
