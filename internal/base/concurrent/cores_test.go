package concurrent

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithCores runs test in a synctest bubble, in which the process has coreCount cores.
func runWithCores(t *testing.T, coreCount int, test func(*testing.T)) {
	original := cores
	defer func() { cores = original }()
	synctest.Test(t, func(t *testing.T) {
		cores = newCoreLimiter(coreCount)
		test(t)
	})
}

// countRunningTasks returns how many of 8 workers start a task while no task finishes.
func countRunningTasks(t *testing.T) int {
	var runningCount atomic.Int64
	finish := make(chan struct{})
	go func() {
		require.NoError(t, RunOnWorkers(t.Context(), 8, 20, func(int) error {
			runningCount.Add(1)
			<-finish
			return nil
		}))
	}()
	synctest.Wait()
	defer synctest.Wait()
	defer close(finish)
	return int(runningCount.Load())
}

func TestWorkersLeaveReservedCoreFree(t *testing.T) {
	runWithCores(t, 4, func(t *testing.T) {
		require.Equal(t, 8, countRunningTasks(t))
		ReserveCore()
		require.Equal(t, 3, countRunningTasks(t))
		AddBusyCores(2)
		require.Equal(t, 2, countRunningTasks(t))
		AddBusyCores(5)
		require.Equal(t, 1, countRunningTasks(t), "the caller works whatever the count")
		time.Sleep(reservationPeriod)
		require.Equal(t, 8, countRunningTasks(t))
	})
}

func TestAcquireCoreAdmitsOneCallerAboveTheLimit(t *testing.T) {
	runWithCores(t, 2, func(t *testing.T) {
		ReserveCore()
		AddBusyCores(1)
		release := AcquireCore()
		var hasAcquired atomic.Bool
		go func() {
			defer AcquireCore()()
			hasAcquired.Store(true)
		}()
		synctest.Wait()
		require.False(t, hasAcquired.Load())
		release()
		synctest.Wait()
		require.True(t, hasAcquired.Load())
	})
}

func TestTransfersShareOneCoreUntilTheirTimeout(t *testing.T) {
	runWithCores(t, 4, func(t *testing.T) {
		ReserveCore()
		release := AcquireTransferCore(time.Millisecond)
		require.Equal(t, 3, countRunningTasks(t), "the caller and two workers")
		AddBusyCores(1)
		require.Equal(t, 2, countRunningTasks(t))
		start := time.Now()
		AcquireTransferCore(time.Millisecond)()
		require.Equal(t, time.Millisecond, time.Since(start))
		release()
		require.Equal(t, 3, countRunningTasks(t))
	})
}
