package e2e

import (
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/app/cluster"
	"meshdb/internal/model/commit"
	"meshdb/internal/testing/bench/checker"
	"meshdb/internal/testing/bench/fleet"
	"meshdb/internal/testing/bench/fleetreturn"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/reconcile"
	"meshdb/internal/testing/bench/record"
	"meshdb/internal/testing/bench/workload"
	"meshdb/test/harness"
)

func createReturnFixture(c *testCluster, laptopCount int) (fixture *reconcile.Fixture, directory string) {
	directory = c.t.TempDir()
	_, err := reconcile.CreateFixture(c.ctx, reconcile.Programs{Binary: binaryPath}, directory, reconcile.Specification{
		Clinic:      workload.ClinicOptions{Seed: 1, Scale: 0.01, Backlog: 3000, LaptopBacklog: 900, LaptopCount: laptopCount},
		AuthorCount: 4,
	})
	require.NoError(c.t, err)
	fixture, err = reconcile.OpenFixture(directory)
	require.NoError(c.t, err)
	return fixture, directory
}

func TestReturningLaptopsMatchTheOracle(t *testing.T) {
	c := newCluster(t)
	fixture, _ := createReturnFixture(c, 2)
	result, err := fixture.Run(c.ctx, reconcile.Options{
		Binary: binaryPath, EditRate: 100, Link: link.Conditions{BitsPerSecond: 8e6, RoundTrip: 20 * time.Millisecond},
	})
	require.NoError(t, err)
	assert.Len(t, result.CheckedConflicts, 5)
	assert.Greater(t, result.BytesDown, result.BytesUp)
}

func TestReturnFailsOnWrongAnswer(t *testing.T) {
	c := newCluster(t)
	fixture, directory := createReturnFixture(c, 1)
	options := reconcile.Options{Binary: binaryPath}
	requireWrongAnswer := func(expectedText string) {
		_, err := fixture.Run(c.ctx, options)
		require.ErrorIs(t, err, oracle.ErrWrongAnswer)
		require.ErrorContains(t, err, expectedText)
	}
	_, err := fixture.Run(c.ctx, options)
	require.NoError(t, err)

	tables := fixture.Expectation.Tables
	table := tables[slices.IndexFunc(tables, func(table *oracle.Table) bool { return len(table.Conflicts) > 0 })]
	table.Conflicts[0].Key += "0"
	requireWrongAnswer("is not listed")
	fixture, err = reconcile.OpenFixture(directory)
	require.NoError(t, err)

	// The laptop now holds an edit that the workload does not.
	_, err = c.RunCommand(c.ctx, nil, "sql", "--data", filepath.Join(directory, fixture.LaptopNames[0]),
		"UPDATE drugs SET name = 'other' WHERE id = 1")
	require.NoError(t, err)
	requireWrongAnswer("table drugs has the unexpected")
}

func TestFleetKeepsPromisesUnderFaults(t *testing.T) { runFleetUnderFaults(t, "") }

func TestFleetKeepsPromisesUnderFaultsDuringAnUpgrade(t *testing.T) {
	runFleetUnderFaults(t, harness.BuildRelease(t, commit.OldestClusterVersion))
}

func runFleetUnderFaults(t *testing.T, previousBinary string) {
	if runtime.GOOS != "linux" {
		t.Skip("partitions need /proc")
	}
	c, directory := newCluster(t), t.TempDir()
	recorder, err := record.Create(directory)
	require.NoError(t, err)
	require.NoError(t, fleet.RunLocal(c.ctx, recorder, fleet.LocalOptions{
		Cluster: cluster.Options{Binary: binaryPath, Directory: directory}, PreviousBinary: previousBinary,
		Layout: fleet.Layout{ServerCount: 3, LaptopCount: 4, ScopedLaptopCount: 3},
		Load: fleet.LoadOptions{
			Seed: 1, Rate: 40, BurstRate: 100, CohortCount: 2, Probers: []string{"server2"}, DigestInterval: 4 * time.Second,
			Importers: []string{"server1", "server3"}, ImportRowCount: 1000,
		},
		Durations:          map[fleet.Phase]time.Duration{fleet.PhaseBurst: time.Second, fleet.PhaseMixed: 20 * time.Second},
		Faults:             fleet.AllFaults,
		ConvergenceTimeout: testTimeout,
	}))
	require.NoError(t, recorder.Close())
	operations, err := record.ReadHistory(directory)
	require.NoError(t, err)
	report, err := checker.Check(operations)
	require.NoError(t, err)
	require.Empty(t, report.ListBroken(), "%v", report)
	for _, verdict := range report {
		assert.Positive(t, verdict.AssertionCount, "the run did not exercise promise %d", verdict.Promise)
	}
}

func TestFleetReturnBenchmarkChecksItsAnswer(t *testing.T) {
	c := newCluster(t)
	options := fleetreturn.LocalOptions{
		Cluster: cluster.Options{Binary: binaryPath, Directory: t.TempDir()},
		Links:   fleetreturn.LinkRates{10, 2}, RoundTrip: 20 * time.Millisecond, EditingServerCount: 3, EditRate: 10,
	}
	_, err := fleetreturn.CreateFixture(c.ctx, options, workload.FleetOptions{
		ClinicOptions: workload.ClinicOptions{Seed: 1, Scale: 0.01, Backlog: 300, LaptopBacklog: 300, LaptopCount: 2},
		ClinicCount:   3, HomeClinicCount: 1,
	}, 1000)
	require.NoError(t, err)
	plan, err := fleetreturn.ReadPlan(options.Cluster.Directory)
	require.NoError(t, err)
	report, err := plan.RunLocal(c.ctx, options)
	require.NoError(t, err)
	require.Equal(t, 600, report.OperationCount)
	require.InDelta(t, float64(report.BacklogBytes)*8/2e6, report.BoundSeconds, 1e-9, "the slowest downlink sets the bound")
}
