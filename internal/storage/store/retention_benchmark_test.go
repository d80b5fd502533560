package store_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/snapshot"
	"meshdb/internal/sync/statesync"
	"meshdb/internal/testing/bench/workload"
	"meshdb/internal/testing/bench/workload/workloadtest"
)

// prepareRetentionStores returns a directory with three stores of the full clinic workload: "laptop" and
// "server" with their own edits since the import, and "collected", the server after a collection. Preparing
// them takes minutes, so MESHDB_BENCHMARK_DIRECTORY can name a directory that keeps them.
func prepareRetentionStores(b *testing.B) string {
	directory := os.Getenv("MESHDB_BENCHMARK_DIRECTORY")
	if directory == "" {
		directory = b.TempDir()
	}
	if _, err := os.Stat(filepath.Join(directory, "collected")); err == nil {
		return directory
	}
	clinic, err := workload.GenerateClinic(b.TempDir(), workload.ClinicOptions{
		Seed: 1, Scale: 1, Backlog: 1_000_000, LaptopBacklog: 50_000, LaptopCount: 1,
	})
	require.NoError(b, err)
	useDefaults := func(options *store.Options) { options.CacheBytes, options.WorkerCount = 0, 0 }
	server, laptop := storetest.OpenNode(b, "server", vfs.NewMem(), useDefaults), storetest.OpenNode(b, "laptop", vfs.NewMem(), useDefaults)
	workloadtest.WriteBase(b, server, clinic)
	laptop.PullSnapshot(server)
	save := func(node *storetest.Node, name string) {
		require.NoError(b, node.SealLog(context.Background(), 0))
		require.NoError(b, node.Backup(context.Background(), name))
		_, err := vfs.Clone(node.Disk, vfs.Default, name, filepath.Join(directory, name))
		require.NoError(b, err)
	}
	workloadtest.WriteStream(b, laptop, clinic, clinic.GetLaptopStreams()[0])
	save(laptop, "laptop")
	workloadtest.WriteStream(b, server, clinic, workload.ServerStream)
	require.NoError(b, server.Confirm(server.GetCoverage()))
	save(server, "server")
	server.CollectAll()
	save(server, "collected")
	return directory
}

// openCopy opens a copy of a prepared store, or an empty store if there is none of that name.
func openCopy(b *testing.B, prepared, name string) *statesync.Replica {
	directory := filepath.Join(b.TempDir(), name)
	_, err := vfs.Clone(vfs.Default, vfs.Default, filepath.Join(prepared, name), directory, vfs.CloneSync)
	require.NoError(b, err)
	opened, err := store.Open(store.Options{Directory: directory, Node: name})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, opened.Close()) })
	return storetest.WrapStore(b, opened).Replica
}

// BenchmarkStateSync runs both sides in one process, so they share its cores.
func BenchmarkStateSync(b *testing.B) {
	prepared := prepareRetentionStores(b)
	for _, pair := range [][2]string{{"server", "empty"}, {"collected", "empty"}, {"collected", "laptop"}} {
		b.Run(pair[0]+"_to_"+pair[1], func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				sender, receiver := openCopy(b, prepared, pair[0]), openCopy(b, prepared, pair[1])
				b.StartTimer()
				start := time.Now()
				id, byteCount := transferSnapshot(b, sender, receiver)
				b.ReportMetric(time.Since(start).Seconds(), "transfer-s")
				stopWriter := func() {}
				if pair[1] != "empty" {
					stopWriter = startLatencyProbe(b, receiver)
				}
				result, err := receiver.ApplySnapshot(context.Background(), id)
				stopWriter()
				require.NoError(b, err)
				b.ReportMetric(float64(result.RowCount), "rows")
				b.ReportMetric(float64(byteCount)/float64(result.RowCount), "wire-B/row")
			}
		})
	}
}

func transferSnapshot(b *testing.B, sender, receiver *statesync.Replica) (id snapshot.ID, byteCount int) {
	exporter, err := sender.NewSnapshotExporter(snapshot.Request{Base: receiver.GetGraph().SelectAll().ToCoverage()})
	require.NoError(b, err)
	defer exporter.Close()
	var staging errgroup.Group
	staging.SetLimit(1)
	for index, isLast := uint64(0), false; !isLast; index++ {
		var chunk []byte
		chunk, isLast, err = exporter.ReadChunk(context.Background(), index)
		require.NoError(b, err)
		byteCount += len(chunk)
		staging.Go(func() error {
			_, err := receiver.StageSnapshotChunk(chunk)
			return err
		})
	}
	require.NoError(b, staging.Wait())
	return exporter.GetID(), byteCount
}

func BenchmarkCollectGarbage(b *testing.B) {
	prepared := prepareRetentionStores(b)
	for b.Loop() {
		b.StopTimer()
		server := openCopy(b, prepared, "server")
		b.ReportMetric(measureMegabytes(b, server), "before-MB")
		b.StartTimer()
		stopWriter := startLatencyProbe(b, server)
		result, err := server.Store.CollectGarbage(context.Background(), 0)
		stopWriter()
		require.NoError(b, err)
		b.ReportMetric(measureMegabytes(b, server), "after-MB")
		b.ReportMetric(float64(result.TombstonesCollected), "tombstones")
	}
}

// startLatencyProbe commits up to 300 times a second until stop, which reports the commits' latencies.
func startLatencyProbe(b *testing.B, probed *statesync.Replica) (stop func()) {
	var latencies []float64
	var writer errgroup.Group
	var isStopped atomic.Bool
	writer.Go(func() (err error) {
		for ; err == nil && !isStopped.Load(); time.Sleep(time.Second / 300) {
			start := time.Now()
			_, err = probed.Store.Begin().Commit(context.Background(), store.CommitOptions{Settings: []commit.Setting{{Key: "probe"}}})
			latencies = append(latencies, time.Since(start).Seconds()*1000)
		}
		return err
	})
	return func() {
		isStopped.Store(true)
		require.NoError(b, writer.Wait())
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)*99/100], "commit-p99-ms")
		b.ReportMetric(slices.Max(latencies), "commit-max-ms")
	}
}

func measureMegabytes(b *testing.B, measured *statesync.Replica) (megabytes float64) {
	require.NoError(b, filepath.WalkDir(measured.Store.GetOptions().Directory, func(_ string, entry fs.DirEntry, err error) error {
		// Pebble can delete a file between the listing and this call.
		if info, infoErr := entry.Info(); infoErr == nil {
			megabytes += float64(info.Size()) / 1e6
		}
		return err
	}))
	return megabytes
}
