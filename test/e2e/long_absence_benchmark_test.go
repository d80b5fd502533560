package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/model/causal"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/workload"
)

// createAbsenceFixture writes two stopped nodes into directory: laptop has the base rows, and server a backlog too.
func createAbsenceFixture(t testing.TB, directory string, operationCount int) {
	ctx, options := t.Context(), workload.ClinicOptions{Seed: 1, Scale: 1, Backlog: 1000, LaptopBacklog: 1000, LaptopCount: 1}
	source, err := workload.GenerateClinic(t.TempDir(), options)
	require.NoError(t, err)
	nodes, err := cluster.New(cluster.Options{Binary: binaryPath, Directory: directory})
	require.NoError(t, err)
	defer nodes.Close()
	server, err := nodes.InitNode(ctx, "server")
	require.NoError(t, err)
	require.NoError(t, server.Start(ctx, cluster.ServeOptions{}))
	require.NoError(t, source.ImportBase(ctx, server))
	_, err = nodes.JoinNode(ctx, "laptop", server, server)
	require.NoError(t, err)
	require.NoError(t, server.Stop(ctx))
	writeUpdateBacklog(t, server, options, operationCount)
}

// listAbsenceCores gives each node of a fixture 4 cores, if the machine has enough.
func listAbsenceCores(fixtureName string) []int {
	if runtime.NumCPU() < 8 {
		return nil
	}
	return map[string][]int{"server": {0, 1, 2, 3}, "laptop": {4, 5, 6, 7}}[fixtureName]
}

// absenceRun is one run on a copy of a fixture. Its proxy counts the bytes from the server.
type absenceRun struct {
	*testing.B
	fixture      string
	nodes        *cluster.Cluster
	server       *cluster.Node
	proxy        *link.Link
	earlierBytes int64 // of the proxies that it has replaced
}

// startFixtureCopy starts a copy of the fixture's node fixtureName, and returns when it is idle.
func (r *absenceRun) startFixtureCopy(fixtureName, name string) *cluster.Node {
	node, err := r.nodes.AddNode(name)
	require.NoError(r, err)
	require.NoError(r, cluster.CopyDirectory(filepath.Join(r.fixture, fixtureName), node.Directory))
	require.NoError(r, node.Start(r.Context(), cluster.ServeOptions{CPUs: listAbsenceCores(fixtureName)}))
	require.NoError(r, measure.WaitUntilIdle(r.Context(), node.GetProcessID()))
	return node
}

func (r *absenceRun) countBytes() int64 {
	_, byteCount := r.proxy.CountBytes()
	return r.earlierBytes + byteCount
}

// reportProgress reports the bytes and time of a phase, and what nodes have used since they started.
func (r *absenceRun) reportProgress(phase string, start time.Time, nodes ...*cluster.Node) {
	r.ReportMetric(float64(r.countBytes())/1e6, phase+"-MB")
	r.ReportMetric(time.Since(start).Seconds(), phase+"-s")
	for _, node := range nodes {
		usage, err := measure.ReadUsage(node.GetProcessID())
		require.NoError(r, err)
		r.Logf("%s with the %s: %+v", node.Name, phase, usage)
	}
}

func (r *absenceRun) waitForStatus(node *cluster.Node, isExpected func(api.Status) bool) {
	require.Eventually(r, func() bool {
		status, err := node.GetClient().GetStatus(r.Context())
		return err == nil && isExpected(status)
	}, time.Hour, 20*time.Millisecond)
}

func (r *absenceRun) syncRows(laptop *cluster.Node) {
	_, err := laptop.GetClient().SyncWith(r.Context(), r.proxy.GetAddress())
	require.NoError(r, err)
}

// requireEqualOutput requires that the laptop answers a request as the server does.
func (r *absenceRun) requireEqualOutput(laptop *cluster.Node, method, path string, body any) {
	var expected, actual any
	require.NoError(r, r.server.GetClient().Call(r.Context(), method, path, body, &expected))
	require.NoError(r, laptop.GetClient().Call(r.Context(), method, path, body, &actual))
	require.Equal(r, expected, actual)
}

// finishHistory is called when the laptop shows the rows. It waits for the history, and checks the result.
func (r *absenceRun) finishHistory(laptop *cluster.Node, start time.Time) {
	r.reportProgress("rows", start, r.server, laptop)
	r.checkHistory(laptop, start)
}

func (r *absenceRun) checkHistory(laptop *cluster.Node, start time.Time) {
	r.waitForStatus(laptop, func(status api.Status) bool { return status.PendingHistoryCommitCount == 0 })
	r.reportProgress("history", start, laptop)
	r.requireEqualOutput(laptop, http.MethodGet, "/digest", nil)
	for index := range 20 {
		dot := causal.Dot{Epoch: causal.Epoch(xxhash.Sum64String(fmt.Sprint("writer", 20*index))), Sequence: uint64(1 + 5*index)}
		r.requireEqualOutput(laptop, http.MethodGet, "/commits/"+dot.String(), nil)
	}
}

func (r *absenceRun) runReturn() {
	laptop, start := r.startFixtureCopy("laptop", "laptop"), time.Now()
	r.syncRows(laptop)
	r.finishHistory(laptop, start)
}

func (r *absenceRun) runFirstCopy() {
	invitation, err := r.server.CreateInvitation(r.Context(), "new")
	require.NoError(r, err)
	laptop, err := r.nodes.AddNode("new")
	require.NoError(r, err)
	start := time.Now()
	_, err = laptop.RunCommand(r.Context(), "join", "--rows-only", "--invite", invitation, "--peer", r.proxy.GetAddress())
	require.NoError(r, err)
	r.reportProgress("rows", start)
	require.NoError(r, laptop.Start(r.Context(), cluster.ServeOptions{Peers: []string{r.proxy.GetAddress()}}))
	r.checkHistory(laptop, start)
}

// BenchmarkLongAbsence measures the bytes and time until a laptop shows a backlog that is mostly updates, and until it has
// the history too. MESHDB_BENCHMARK_DIRECTORY can name a directory that keeps the fixtures for later runs.
func BenchmarkLongAbsence(b *testing.B) {
	directory := cmp.Or(os.Getenv("MESHDB_BENCHMARK_DIRECTORY"), b.TempDir())
	for _, benchmark := range []struct {
		name           string
		operationCount int
		run            func(*absenceRun)
	}{
		{"Return1M", 1_000_000, (*absenceRun).runReturn},
		{"FirstCopy", 1_000_000, (*absenceRun).runFirstCopy},
		{"Upload1M", 1_000_000, (*absenceRun).runUpload},
		{"Interrupted1M", 1_000_000, func(r *absenceRun) { r.runInterrupted(link.Conditions{BitsPerSecond: 2e6}, 2e6) }},
		{"Return10M", 10_000_000, (*absenceRun).runReturn},
		{"Interrupted10M", 10_000_000, func(r *absenceRun) { r.runInterrupted(link.Conditions{BitsPerSecond: 10e6}, 12e6) }},
		{"Clinic10M", 10_000_000, (*absenceRun).runClinic},
		{"Return30M", 30_000_000, (*absenceRun).runReturn},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			run := absenceRun{B: b, fixture: filepath.Join(directory, fmt.Sprint("absence", benchmark.operationCount))}
			_, err := os.Stat(run.fixture)
			if err != nil {
				createAbsenceFixture(b, run.fixture, benchmark.operationCount)
			}
			run.nodes, err = cluster.New(cluster.Options{Binary: binaryPath, Directory: b.TempDir()})
			require.NoError(b, err)
			defer run.nodes.Close()
			run.server = run.startFixtureCopy("server", "server")
			run.proxy, err = link.Listen(run.server.SyncAddress, link.Conditions{})
			require.NoError(b, err)
			defer func() { run.proxy.Close() }()
			benchmark.run(&run)
		})
	}
}
