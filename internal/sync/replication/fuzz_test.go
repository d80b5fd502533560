package replication_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/sync/replication"
)

// FuzzMachine replaces one message of a sync. Whatever it is, both nodes must be able to sync afterwards.
func FuzzMachine(f *testing.F) {
	for _, message := range replication.ExampleMessages {
		for position := range uint8(10) {
			f.Add(position, replication.AppendMessage(nil, message))
		}
	}
	f.Fuzz(func(t *testing.T, position uint8, encoded []byte) {
		replacement, err := replication.DecodeMessage(encoded)
		switch replacement.(type) {
		case nil, *replication.SnapshotRequest, *replication.Pruned:
			t.Skipf("memory replicas have no snapshots, or the input is no message: %v", err)
		}
		nodes := newFleet(t, 1, 2)
		nodes.write(0, 2, 100)
		nodes.write(1, 2, 20_000)
		end := nodes.link(0, 1, localPath)
		end.Peer.Rewrite = func(message replication.Message) replication.Message {
			if end.Peer.SentMessageCount == int(position) {
				return replacement
			}
			return message
		}
		nodes.Run(time.Minute)
		end.Cut()
		require.NoError(t, nodes.sync(0, 1).Link.GetError())
		require.True(t, nodes.haveConverged())
		for _, stopped := range nodes.nodes {
			stopped.Step(func() { stopped.Machine.Shutdown(io.EOF) })
			nodes.Run(time.Hour)
			require.Empty(t, stopped.Machine.DescribeResources())
		}
	})
}
