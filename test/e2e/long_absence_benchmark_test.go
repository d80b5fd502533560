package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"meshdb/internal/api"
	"meshdb/internal/bench/link"
	"meshdb/internal/bench/measure"
	"meshdb/internal/bench/workload"
	"meshdb/internal/causal"
	"meshdb/internal/cluster"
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

// startFixtureCopy starts a copy of the fixture's node fixtureName.
func startFixtureCopy(t testing.TB, nodes *cluster.Cluster, fixture, fixtureName, name string) *cluster.Node {
	node, err := nodes.AddNode(name)
	require.NoError(t, err)
	require.NoError(t, cluster.CopyDirectory(filepath.Join(fixture, fixtureName), node.Directory))
	require.NoError(t, node.Start(t.Context(), cluster.ServeOptions{}))
	return node
}

// absenceRun is one run on a copy of a fixture. Its proxy counts the bytes from the server.
type absenceRun struct {
	*testing.B
	fixture string
	nodes   *cluster.Cluster
	server  *cluster.Node
	proxy   *link.Link
}

func (r *absenceRun) reportProgress(name string, start time.Time) {
	_, byteCount := r.proxy.CountBytes()
	r.ReportMetric(float64(byteCount)/1e6, name+"-MB")
	r.ReportMetric(time.Since(start).Seconds(), name+"-s")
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

// finishHistory waits for the laptop's history, and checks the result.
func (r *absenceRun) finishHistory(laptop *cluster.Node, start time.Time) {
	r.waitForStatus(laptop, func(status api.Status) bool { return status.PendingHistoryCommitCount == 0 })
	r.reportProgress("history", start)
	usage, err := measure.ReadUsage(laptop.GetProcessID())
	require.NoError(r, err)
	r.Logf("laptop: %+v", usage)
	r.requireEqualOutput(laptop, http.MethodGet, "/digest", nil)
	for index := range 20 {
		dot := causal.Dot{Epoch: causal.Epoch(xxhash.Sum64String(fmt.Sprint("writer", 20*index))), Sequence: uint64(1 + 5*index)}
		r.requireEqualOutput(laptop, http.MethodGet, "/commits/"+dot.String(), nil)
	}
}

func (r *absenceRun) runReturn() {
	laptop, start := startFixtureCopy(r, r.nodes, r.fixture, "laptop", "laptop"), time.Now()
	r.syncRows(laptop)
	r.reportProgress("rows", start)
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
	r.finishHistory(laptop, start)
}

// runInterrupted kills both nodes four times, each after 15 MB, and then continues from another server.
func (r *absenceRun) runInterrupted() {
	laptop, standby := startFixtureCopy(r, r.nodes, r.fixture, "laptop", "laptop"), startFixtureCopy(r, r.nodes, r.fixture, "server", "standby")
	_, err := standby.GetClient().SyncWith(r.Context(), r.server.SyncAddress)
	require.NoError(r, err)
	var cutBytes int64
	start := time.Now()
	for range 4 {
		proxy, err := link.Listen(standby.SyncAddress, link.Conditions{BitsPerSecond: 20e6})
		require.NoError(r, err)
		require.NoError(r, errors.Join(laptop.Kill(), laptop.Start(r.Context(), cluster.ServeOptions{Peers: []string{proxy.GetAddress()}})))
		r.waitForStatus(laptop, func(status api.Status) bool { return status.BytesReceived > 15e6 })
		require.NoError(r, errors.Join(laptop.Kill(), standby.Kill(), proxy.Close()))
		_, byteCount := proxy.CountBytes()
		cutBytes += byteCount
		require.NoError(r, errors.Join(laptop.Start(r.Context(), cluster.ServeOptions{}), standby.Start(r.Context(), cluster.ServeOptions{})))
	}
	r.ReportMetric(float64(cutBytes)/1e6, "interrupted-MB")
	r.syncRows(laptop)
	r.reportProgress("rows", start)
	r.finishHistory(laptop, start)
	_, err = laptop.RunCommand(r.Context(), "verify")
	require.NoError(r, err)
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
		{"Return10M", 10_000_000, (*absenceRun).runReturn},
		{"Interrupted10M", 10_000_000, (*absenceRun).runInterrupted},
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
			run.server = startFixtureCopy(b, run.nodes, run.fixture, "server", "server")
			run.proxy, err = link.Listen(run.server.SyncAddress, link.Conditions{})
			require.NoError(b, err)
			defer run.proxy.Close()
			benchmark.run(&run)
		})
	}
}
