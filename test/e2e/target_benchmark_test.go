package e2e

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/aging"
	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/reconcile"
	"meshdb/internal/testing/bench/target"
)

func TestTargetBenchmarkChecksItsAnswers(t *testing.T) {
	c, specification := newCluster(t), target.Specification
	clinic := &specification.Clinic
	clinic.Seed, clinic.Scale, clinic.ScopeCount, clinic.LaptopCount, clinic.Backlog, clinic.LaptopBacklog = 1, 0.01, 5, 3, 3000, 900
	specification.AuthorCount, specification.Age = 4, aging.Options{MemberCount: 20, EpochCount: 500}
	fixture, err := reconcile.CreateFixture(c.ctx, reconcile.Programs{Binary: binaryPath}, t.TempDir(), specification)
	require.NoError(t, err)
	firstLaptop, err := fixture.SelectFirstLaptop()
	require.NoError(t, err)
	runReturn := func(t *testing.T, fixture *reconcile.Fixture, options reconcile.Options) reconcile.Result {
		options.Binary, options.EditRate = binaryPath, 50
		result, err := fixture.Run(newCluster(t).ctx, options)
		require.NoError(t, err)
		assert.Len(t, result.CheckedConflicts, 5)
		return result
	}

	for _, fault := range []reconcile.Fault{reconcile.FaultKill, reconcile.FaultDestroy} {
		t.Run(string(fault), func(t *testing.T) {
			// Each laptop's download has over 60 kB, so it cannot end before the fault.
			result := runReturn(t, fixture, reconcile.Options{Fault: fault, FaultDelay: time.Second, Link: link.Conditions{BitsPerSecond: 160e3}})
			assert.Greater(t, result.WaitSeconds, result.FaultSeconds)
		})
	}
	t.Run("slow fsync", func(t *testing.T) {
		if output, err := exec.Command("strace", "-qq", "-e", "trace=none", "true").CombinedOutput(); err != nil {
			t.Skipf("strace cannot run: %v: %s", err, output)
		}
		result := runReturn(t, fixture, reconcile.Options{FsyncDelay: 20 * time.Millisecond, Tail: time.Second})
		assert.GreaterOrEqual(t, result.Acknowledgement.P50, 20.0, "an acknowledgement follows at least one fsync")
	})
	t.Run("daily", func(t *testing.T) {
		result := runReturn(t, firstLaptop, reconcile.Options{DailyEditCount: 100})
		assert.Equal(t, 100, result.OperationsUp)
	})
	t.Run("photos", func(t *testing.T) {
		result := runReturn(t, firstLaptop, reconcile.Options{PhotoCount: 2})
		assert.Greater(t, result.BytesUp, int64(3_000_000))
		assert.Equal(t, firstLaptop.Expectation.CountRows()+2, result.CheckedRows)
		assert.LessOrEqual(t, result.PrescriptionSeconds, result.Seconds)
	})
	t.Run("photos on the server", func(t *testing.T) {
		result := runReturn(t, firstLaptop, reconcile.Options{PhotoCount: 2, ServerWritesPhotos: true})
		assert.Greater(t, result.BytesDown, int64(3_000_000))
	})
	t.Run("a wrong answer fails only its case", func(t *testing.T) {
		// The first laptop alone does not bring the other laptops' conflicts.
		mismatched, mismatchedLaptop := *fixture, *firstLaptop
		mismatched.FirstLaptop, mismatchedLaptop.Expectation = &mismatchedLaptop, fixture.Expectation
		cases, err := target.SelectCases("local|clinic")
		require.NoError(t, err)
		var results []target.Result
		err = target.RunCases(newCluster(t).ctx, &mismatched, reconcile.Options{Binary: binaryPath}, cases, testTimeout, func(result target.Result) error {
			results = append(results, result)
			return nil
		})
		require.EqualError(t, err, "the cases [local] failed")
		assert.Contains(t, results[0].Error, "wrong answer")
		assert.NotNil(t, results[1].Figures)
	})
}
