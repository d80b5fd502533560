package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/bench/workload"
	"meshdb/internal/cluster"
)

// createAbsenceFixture writes two stopped nodes into directory: laptop has the base rows, and server a backlog too.
func createAbsenceFixture(t testing.TB, directory string, scale float64, operationCount int) {
	ctx, options := t.Context(), workload.ClinicOptions{Seed: 1, Scale: scale, Backlog: 1000, LaptopBacklog: 1000, LaptopCount: 1}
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

func BenchmarkLongAbsence(b *testing.B) {
	for _, operationCount := range []int{1_000_000, 10_000_000, 30_000_000} {
		b.Run(fmt.Sprint(operationCount/1_000_000, "M"), func(b *testing.B) {
			fixture := filepath.Join(cmp.Or(os.Getenv("MESHDB_BENCHMARK_DIRECTORY"), b.TempDir()), fmt.Sprint("absence", operationCount))
			if _, err := os.Stat(fixture); err != nil {
				createAbsenceFixture(b, fixture, 1, operationCount)
			}
		})
	}
}
