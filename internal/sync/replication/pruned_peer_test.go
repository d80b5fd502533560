package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/replication/replicationtest"
)

// writeInEpochs gives node 300 KB of notes in three epochs, so that a collection makes it omit the first two from its lists.
func (f storeFleet) writeInEpochs(node storeNode) {
	for id := range 40 {
		if id%15 == 0 {
			node.ChangeSchema("CREATE TABLE t" + string(rune('a'+id/15)) + " (id INT PRIMARY KEY)")
		}
		f.writeNote(node, 100+id, 1000)
	}
}

func TestSlowRequestDoesNotHoldBackAPeerThatHasPruned(t *testing.T) {
	t.Parallel()
	for name, interfere := range map[string]func(end *replicationtest.End){
		"trickle": func(*replicationtest.End) {},
		"no data": func(end *replicationtest.End) { dropData(end.Peer) },
	} {
		for _, isOneShot := range []bool{false, true} {
			f, north, south, laptop := newServers(t)
			f.writeInEpochs(south)
			storetest.Sync(north.Node, south.Node)
			south.CollectAll()
			interfere(f.Connect(laptop.driver, north.driver, tricklePath, false))
			f.Run(3 * time.Second)
			f.Connect(laptop.driver, south.driver, localPath, isOneShot)
			hasAllCommits := func() bool { return laptop.GetGraph().CoversAll(south.GetGraph().GetVector()) }
			require.True(t, f.RunUntil(4*time.Second, hasAllCommits), "%s, isOneShot=%t", name, isOneShot)
			f.Run(time.Minute)
			storetest.RequireConverged(south.Node, laptop.Node)
		}
	}
}

func TestCutRelayResumesAfterItsSourceHasPruned(t *testing.T) {
	t.Parallel()
	f, hub, writer, clinic := newServers(t)
	clinic.Pull(hub.Node)
	relay := f.Connect(clinic.driver, hub.driver, tricklePath, false)
	f.Run(3 * time.Second)
	f.writeInEpochs(writer)
	require.True(t, f.RunUntil(time.Minute, f.Connect(writer.driver, hub.driver, localPath, true).IsClosed))
	f.Run(5 * time.Second)
	relay.Cut()
	f.Run(3 * time.Second)
	hub.CollectAll()
	last := f.writeNote(hub, 999, 1)
	f.Connect(clinic.driver, hub.driver, localPath, false)
	require.True(t, f.RunUntil(5*time.Second, func() bool { return clinic.GetGraph().Covers(last) }))
	storetest.RequireConverged(hub.Node, clinic.Node)
}
