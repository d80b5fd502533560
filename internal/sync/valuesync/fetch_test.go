package valuesync

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// emptyReplica has no commits. A call of any other method panics.
type emptyReplica struct{ Replica }

func (emptyReplica) FindWriter(causal.Dot) (string, bool) { return "", true }

// channelTransport passes on the requests and responses of values.
type channelTransport chan replication.ValueMessage

func (c channelTransport) SendMessage(message replication.ValueMessage) {
	switch message.(type) {
	case *replication.ValueRequest, *replication.ValueResponse:
		c <- message
	}
}
func (channelTransport) SendValue(*replication.OutgoingValue) {}
func (channelTransport) IsResponsive() bool                   { return false }

// TestServerDoesNotMakeAServerWaitForItsOwnRequest crosses two servers' requests for a value that only a silent laptop has.
func TestServerDoesNotMakeAServerWaitForItsOwnRequest(t *testing.T) {
	exchange := NewExchange(Options{
		Values:  valuestore.Open(valuestore.Options{FileSystem: vfs.NewMem(), Directory: "values"}),
		Replica: emptyReplica{}, Logger: slog.New(slog.DiscardHandler), Self: Member{Name: "north", IsServer: true},
	})
	defer exchange.Close()
	reference, toSouth := Reference{Key: valuestore.ComputeKey([]byte("photo"))}, make(channelTransport, 8)
	exchange.AddReferences([]Reference{reference})
	south, laptop := exchange.Connect(Member{Name: "south", IsServer: true}, 1, toSouth), exchange.Connect(Member{Name: "laptop"}, 0, make(channelTransport, 8))
	exchange.update(func() { laptop.supply.held[reference.Key] = true })
	ctx, cancel := context.WithCancel(t.Context())
	fetched := make(chan error)
	go func() { fetched <- exchange.fetchFrom(ctx, reference, []*Link{south}, fetchAwaited) }()
	require.IsType(t, &replication.ValueRequest{}, <-toSouth)

	require.NoError(t, south.Receive(&replication.ValueRequest{ID: 1, Key: reference.Key, IsAwaited: true}))
	require.NotEmpty(t, (<-toSouth).(*replication.ValueResponse).Refusal)
	cancel()
	require.ErrorIs(t, <-fetched, context.Canceled)
}
