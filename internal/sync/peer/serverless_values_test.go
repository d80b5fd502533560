package peer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/valuestore"
)

func (n *testNode) hasPhoto(seed int) bool {
	return n.GetValues().Has(valuestore.ComputeKey(makePhoto(seed)))
}

func TestClusterWithoutAServerCopiesLazyValues(t *testing.T) {
	t.Parallel()
	clinic := createFounder(t, "clinic")
	clinic.createPhotos()
	laptop, other := clinic.addMember("laptop"), clinic.addMember("other")
	clinic.putPhoto(1, 1)
	laptop.putPhoto(2, 2)
	laptop.syncWith(clinic)
	require.True(t, laptop.hasPhoto(1))
	require.NoError(t, clinic.GetValues().TrimCache(0))
	require.True(t, clinic.hasPhoto(2))
	require.EqualValues(t, 1, clinic.GetValues().GetUnconfirmed().Count)
	other.syncWith(clinic)
	require.False(t, other.hasPhoto(2), "a copy is not copied again")

	laptop.start(Options{Peers: []string{clinic.address}})
	laptop.putPhoto(3, 3)
	waitUntil(t, "a lasting link copies the value", func() bool { return clinic.hasPhoto(3) })
	laptop.syncWith(clinic)
	laptop.stop()

	// The first server gets the copies without their writer, and ends the copying.
	other.start(Options{AdvertisedAddress: "self"})
	other.network.WaitUntilReady(other.getContext())
	clinic.syncWith(other)
	require.True(t, other.hasPhoto(2) && other.hasPhoto(3))
	other.stop()
	laptop.startWithoutListener()
	laptop.putPhoto(4, 4)
	laptop.syncWith(clinic)
	require.False(t, clinic.hasPhoto(4))
}
