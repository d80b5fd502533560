package peer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/valuesync"
)

func TestLaptopWithAFullDiskUploadsItsLazyValues(t *testing.T) {
	t.Parallel()
	const valueCount = 20
	var fileSystem storetest.FillableDisk
	server, laptop := createScanServer(t), newTestNode(t, "laptop", fileSystem.Configure)
	require.NoError(t, laptop.join(server.invite(membership.InviteOptions{Name: "laptop"}), server.address))
	laptop.stop()
	for index := range valueCount {
		laptop.Write(func(writer *storetest.Writer) {
			writer.Insert("scans", index, bytes.Repeat([]byte{byte(index)}, 500_000))
		})
	}
	server.writeNotes(1)
	fileSystem.IsFull.Store(true)
	laptop.startWithoutListener()
	require.ErrorContains(t, laptop.trySync(server.address), disk.ErrFull.Error())
	keys, err := server.GetValues().List()
	require.NoError(t, err)
	require.Len(t, keys, valueCount)
}

func TestLaptopWithAFullDiskReadsLazyValues(t *testing.T) {
	t.Parallel()
	var fileSystem storetest.FillableDisk
	server, laptop := createScanServer(t), newTestNode(t, "laptop", fileSystem.Configure)
	for index := range 3 {
		server.Write(func(writer *storetest.Writer) { writer.Insert("scans", index, makePhoto(index)) })
	}
	require.NoError(t, laptop.join(server.invite(membership.InviteOptions{Name: "laptop"}), server.address))
	disconnect, err := laptop.network.connectForValues(laptop.getContext(), server.address)
	require.NoError(t, err)
	defer disconnect()
	var keys []valuestore.Key
	for index := range 3 {
		keys = append(keys, valuestore.ComputeKey(makePhoto(index)))
		lease := laptop.GetValues().NewLease()
		lease.Add(keys[index])
		require.NoError(t, laptop.network.values.Fetch(laptop.getContext(), valuesync.Reference{Key: keys[index]}))
		require.True(t, laptop.GetValues().Has(keys[index]))
		lease.Release()
		fileSystem.IsFull.Store(true)
	}
	require.True(t, laptop.GetValues().Has(keys[0]), "the cache stays")
	require.False(t, laptop.GetValues().Has(keys[1]), "a value in the reserve stays only while it is read")
}
