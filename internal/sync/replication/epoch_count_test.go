package replication_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/replication/replicationtest"
)

// The fleet of 640 nodes opens epochCount epochs in under five years of daily restarts.
func TestLinkAcceptsAPeerThatIsOverAMillionEpochsAhead(t *testing.T) {
	t.Parallel()
	const epochCount = 1<<20 + 1
	dots, tips, ranges := make([]causal.Dot, epochCount), make([]replication.Tip, epochCount), make([]causal.Range, epochCount)
	for index := range dots {
		dots[index] = causal.Dot{Epoch: causal.Epoch(1<<32 + index), Sequence: 1}
		tips[index].Dot, ranges[index] = dots[index], causal.Range{Epoch: dots[index].Epoch, First: 1, Last: 1}
	}
	transmit := func(message replication.Message) replication.Message {
		encoded := replication.AppendMessage(nil, message)
		require.LessOrEqual(t, len(encoded), replication.MaxMessageBytes)
		decoded, err := replication.DecodeMessage(encoded)
		require.NoError(t, err)
		return decoded
	}
	transmit(&replication.LogRequest{ID: 1, Ranges: ranges})
	transmit(&replication.PendingHistory{Ranges: ranges})
	transmit(&replication.Pruned{ID: 1, Dots: dots})

	machine := replication.NewMachine(replicationtest.NewMemoryReplica("laptop", rand.New(rand.NewPCG(1, 1))), 1)
	link := machine.Connect(0, replication.LinkOptions{Member: "server"})
	for _, message := range []replication.Message{
		&replication.Hello{Version: replication.ProtocolVersion}, &replication.Summary{Tips: tips[:1]}, &replication.Ancestry{Dots: dots},
		&replication.Comparison{}, &replication.Announcement{Tips: tips},
	} {
		machine.Receive(0, link, transmit(message))
		require.NoError(t, link.GetError())
	}
	require.True(t, link.IsCompared())
}
