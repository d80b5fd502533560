package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/storage/valuestore"
)

// newConfirmedPhoto returns a laptop that is connected to the server which has confirmed its photo.
func newConfirmedPhoto(t *testing.T) (laptop, server *testNode, key valuestore.Key) {
	c := newPhotoCluster(t)
	laptop, server, key = c.laptop, c.servers[0], valuestore.ComputeKey(makePhoto(1))
	server.start(Options{AdvertisedAddress: "self"})
	server.SetBranchVisitor(func(func(*store.Store) error) error { return nil })
	laptop.putPhoto(1, 1)
	laptop.start(Options{Peers: []string{server.address}})
	laptop.syncWith(server)
	pin, _ := laptop.GetValues().FindPin(key)
	require.Equal(t, valuestore.PinConfirmed, pin.State)
	return laptop, server, key
}

func TestWaitForValueHoldersEndsForACollectedValue(t *testing.T) {
	laptop, server, key := newConfirmedPhoto(t)
	server.Write(func(writer *storetest.Writer) { writer.Remove("photos", 1) })
	laptop.syncWith(server)
	server.CollectAll()
	require.False(t, server.hasPhoto(1))
	require.NoError(t, laptop.network.WaitForValueHolders(laptop.getContext(), []valuestore.Key{key}, 1))
	pin, _ := laptop.GetValues().FindPin(key)
	require.Equal(t, valuestore.PinUnneeded, pin.State)
}

func TestWaitForValueHoldersSuppliesALostValueAgain(t *testing.T) {
	laptop, server, key := newConfirmedPhoto(t)
	require.NoError(t, server.Disk.Remove(getValuePath(key)))
	require.NoError(t, laptop.network.WaitForValueHolders(laptop.getContext(), []valuestore.Key{key}, 1))
	require.True(t, server.hasPhoto(1))
}
