package scopesync_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"runtime/pprof"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/base/memory"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync/scopetest"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/workload"
	"meshdb/internal/testing/bench/workload/workloadtest"
)

var (
	scale      = flag.Float64("scale", 0.1, "the size of BenchmarkReturn, in units of 3,000,000 rows")
	scopeCount = flag.Int("scopes", 10, "its number of scopes, each of which has 25,000 operations that the laptop has missed")
)

// BenchmarkReturn prints the cost of each step of a scoped laptop's return with 50,000 operations, on in-memory disks. Run it with -benchtime 1x.
func BenchmarkReturn(b *testing.B) {
	memory.TuneCollector()
	clinic, err := workload.GenerateClinic(b.TempDir(), workload.ClinicOptions{
		Seed: 1, Scale: *scale, ScopeCount: *scopeCount, Backlog: 25_000 * *scopeCount, LaptopBacklog: 50_000, LaptopCount: 1,
	})
	require.NoError(b, err)
	configure := func(options *store.Options) { options.CacheBytes, options.WorkerCount = 256<<20, 4 }
	skipSyncs := func(options *store.Options) { options.FileSystem = vfs.NewMem() } // a crashable disk copies its log at each one
	server, other := scopetest.NewServer(b, "server", configure), scopetest.NewServer(b, "other", configure, skipSyncs)
	workloadtest.WriteBase(b, server.Node, clinic)
	defineClinicScope(server, clinic)
	other.PullSnapshot(server.Node)
	workloadtest.WriteStream(b, other.Node, clinic, workload.ServerStream)
	require.NoError(b, other.SealLog(b.Context(), 0))
	backlog := other.ReadMissing(server.GetCoverage())

	measureStep := func(name string, run func() (byteCount int)) {
		runtime.GC()
		before, beforeErr := measure.ReadUsage(os.Getpid())
		start, byteCount := time.Now(), 0
		pprof.Do(b.Context(), pprof.Labels("step", name), func(context.Context) { byteCount = run() })
		after, afterErr := measure.ReadUsage(os.Getpid())
		require.NoError(b, errors.Join(beforeErr, afterErr))
		fmt.Printf("%-32s %7.3f s %7.2f CPU s %9d bytes\n", name, time.Since(start).Seconds(), after.CPUSeconds-before.CPUSeconds, byteCount)
	}
	laptop := scopetest.NewServer(b, "laptop", skipSyncs, func(options *store.Options) { options.IsScoped, options.CacheBytes = true, 0 })
	download := func(name string) {
		var encoded []byte
		measureStep(name+": export", func() int { encoded = export(b, server, laptop.NewRequest()); return len(encoded) })
		measureStep(name+": install", func() int { _, err = laptop.Install(encoded); return 0 })
		require.NoError(b, err)
	}
	download("first copy")
	disk := server.CopyDisk()
	for round := range 6 {
		if server.Restore(disk.CrashClone(vfs.CrashCloneCfg{})); round%2 == 1 {
			measureStep("first export after a start", func() int { return len(export(b, server, laptop.NewRequest())) })
		}
		measureStep(fmt.Sprint("merge, watched=", round%2 == 1), func() int { _, err = server.Apply(b.Context(), backlog); return 0 })
		require.NoError(b, err)
	}
	workloadtest.WriteStream(b, laptop.Node, clinic, clinic.GetLaptopStreams()[0])
	require.NoError(b, laptop.SealLog(b.Context(), 0))
	download("beside the upload")
	measureStep("upload", func() (byteCount int) {
		batches := laptop.ReadMissing(server.GetCoverage())
		for _, batch := range batches {
			byteCount += len(batch.Segment.Headers) + len(batch.Segment.Bodies)
		}
		_, err = server.Apply(b.Context(), batches)
		return byteCount
	})
	require.NoError(b, err)
	download("after the upload")
	download("without a change")
	laptop.RequireScopeOf(server)
}

// defineClinicScope makes each table follow its first foreign key towards the patients, and shares the others.
func defineClinicScope(server *scopetest.Node, clinic *workload.Workload) {
	rules := server.Run("CALL mesh_set_scope_root('patients', 'clinic_id')")
	for _, described := range clinic.Tables { // parents first
		hasKind := func(table string, kinds ...string) bool {
			return slices.ContainsFunc(rules, func(rule string) bool {
				fields := strings.Split(rule, "|")
				return fields[2] == table && slices.Contains(kinds, fields[3])
			})
		}
		rule := "shared"
		for _, key := range slices.Backward(server.GetTable(described.Name).ForeignKeys) {
			if hasKind(key.ParentTable, "root", "owned") {
				rule = key.Name
			}
		}
		if hasKind(described.Name, "full_only") {
			rules = server.Run(fmt.Sprintf("CALL mesh_set_scope_table('%s', '%s')", described.Name, rule))
		}
	}
	server.Run(fmt.Sprintf("CALL mesh_set_scope('home', '[%d]');\nCALL mesh_assign_scope('laptop', 'home')", clinic.Scope.ClinicID))
	for _, key := range clinic.Scope.VisitorKeys {
		server.Run(fmt.Sprintf("CALL mesh_pin_row('home', 'patients', 'id', '%s')", key))
	}
}
