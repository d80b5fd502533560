package peer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/membership"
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
