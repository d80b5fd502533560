package peer

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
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

// exhaustedDisk reports no free space at all while isExhausted is set.
type exhaustedDisk struct {
	vfs.FS
	isExhausted atomic.Bool
}

func (d *exhaustedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isExhausted.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

func TestLossThatIsReportedOnAFullDiskOutlastsARestart(t *testing.T) {
	t.Parallel()
	var fileSystem exhaustedDisk
	server := createFounder(t, "server")
	laptop := newTestNode(t, "laptop", func(options *store.Options) { fileSystem.FS, options.FileSystem = options.FileSystem, &fileSystem })
	require.NoError(t, laptop.join(server.invite(membership.InviteOptions{Name: "laptop"}), server.address))
	laptop.startWithoutListener()
	fileSystem.isExhausted.Store(true)
	waitUntil(t, "the store has noticed", func() bool { return laptop.SetLocal("probe", []byte{1}, false) != nil })
	laptop.network.step(func(time.Duration) {
		laptop.network.applyReadinessEventLocked(readiness.LossReported{Member: "server"})
	})
	require.ErrorIs(t, laptop.network.Close(), disk.ErrFull)
	fileSystem.isExhausted.Store(false)
	waitUntil(t, "the store has room", func() bool { return laptop.SetLocal("probe", nil, false) == nil })

	laptop.startWithoutListener()
	require.NotNil(t, laptop.network.GetLoss())
	laptop.syncWith(server)
	laptop.waitUntilLossEnds()
	laptop.startWithoutListener()
	require.Nil(t, laptop.network.GetLoss())
}
