// Package concurrent holds the goroutine and channel patterns that several packages share.
package concurrent

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// RunOnWorkers calls task for every index below taskCount, in order of starting, on at most workerCount goroutines.
// It starts no task after one has failed or ctx has ended, and returns the first error once the running tasks have
// finished. The caller is one of the workers. The others run only while a core is available (see ReserveCore), so
// no task may wait for a later one.
func RunOnWorkers(ctx context.Context, workerCount, taskCount int, task func(index int) error) error {
	var nextIndex atomic.Int64
	var firstErr atomic.Pointer[error]
	hasTask := func() bool { return nextIndex.Load() < int64(taskCount) }
	runTask := func() {
		index := int(nextIndex.Add(1)) - 1
		if index >= taskCount {
			return
		}
		err := ctx.Err()
		if err == nil {
			err = task(index)
		}
		if err != nil {
			nextIndex.Store(int64(taskCount))
			firstErr.CompareAndSwap(nil, new(err))
		}
	}
	var workers sync.WaitGroup
	workerCount = min(workerCount, taskCount, cores.getLimit())
	for range workerCount - 1 {
		workers.Go(func() {
			for cores.runIfNeeded(hasTask, runTask) {
			}
		})
	}
	for hasTask() {
		runTask()
	}
	if workerCount > 1 {
		cores.add(0, 0) // ends the workers that wait for a core
		workers.Wait()
	}
	if err := firstErr.Load(); err != nil {
		return *err
	}
	return nil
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
