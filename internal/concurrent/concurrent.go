// Package concurrent holds the goroutine and channel patterns that several packages share.
package concurrent

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// RunOnWorkers calls task for every index below taskCount, on at most workerCount goroutines. It starts no
// task after one has failed or ctx has ended, and returns the first error once the running tasks have finished.
// A single worker or task runs on the caller's goroutine, in order.
func RunOnWorkers(ctx context.Context, workerCount, taskCount int, task func(index int) error) error {
	var nextIndex atomic.Int64
	runWorker := func() error {
		for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
			err := ctx.Err()
			if err == nil {
				err = task(index)
			}
			if err != nil {
				nextIndex.Store(int64(taskCount))
				return err
			}
		}
		return nil
	}
	if workerCount == 1 || taskCount <= 1 {
		return runWorker()
	}
	var group errgroup.Group
	for range min(workerCount, taskCount) {
		group.Go(runWorker)
	}
	return group.Wait()
}

// RunOnAllCores is RunOnWorkers with a worker for each usable core.
func RunOnAllCores(ctx context.Context, taskCount int, task func(index int) error) error {
	return RunOnWorkers(ctx, runtime.GOMAXPROCS(0), taskCount, task)
}

// Sleep waits for duration or until ctx ends. It returns the cause if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}

// Signal wakes the receiver of a channel of capacity one, without blocking. Signals that it has not yet
// received count as one.
func Signal(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
