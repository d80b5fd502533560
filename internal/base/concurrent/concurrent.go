// Package concurrent holds the goroutine and channel patterns that several packages share, and the process-wide
// count of busy cores by which bulk work leaves one free for clients (cores.go).
package concurrent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// RunOnWorkers calls task for every index below taskCount, in order of starting, on at most workerCount goroutines.
// It starts no task after one has failed or ctx has ended, and returns the first error once the running tasks have
// finished. The caller is one of the workers. The others run only while a core is available (see ReserveCore), so
// no task may wait for a later one.
func RunOnWorkers(ctx context.Context, workerCount, taskCount int, task func(index int) error) error {
	queue := &taskQueue{ctx: ctx, task: task, taskCount: int64(taskCount)}
	waitForWorkers := func() {}
	if workerCount = min(workerCount, taskCount, cores.getLimit()); workerCount > 1 {
		waitForWorkers = queue.startWorkers(workerCount - 1)
	}
	for queue.hasTask() {
		queue.runTask()
	}
	waitForWorkers()
	return queue.firstErr
}

// taskQueue is the state of one call of RunOnWorkers.
type taskQueue struct {
	ctx       context.Context
	task      func(index int) error
	taskCount int64
	nextIndex atomic.Int64
	failure   sync.Once
	firstErr  error
}

// startWorkers returns a function to call when no task is left to start.
func (q *taskQueue) startWorkers(workerCount int) (wait func()) {
	var workers sync.WaitGroup
	drained := make(chan struct{})
	for range workerCount {
		workers.Go(func() {
			for q.hasTask() {
				cores.runOnFreeCore(drained, q.runTask)
			}
		})
	}
	return func() {
		close(drained)
		workers.Wait()
	}
}

func (q *taskQueue) hasTask() bool { return q.nextIndex.Load() < q.taskCount }

func (q *taskQueue) runTask() {
	index := q.nextIndex.Add(1) - 1
	if index >= q.taskCount {
		return
	}
	err := q.ctx.Err()
	if err == nil {
		err = q.task(int(index))
	}
	if err != nil {
		q.nextIndex.Store(q.taskCount)
		q.failure.Do(func() { q.firstErr = err })
	}
}

// RunOnAllCores is RunOnWorkers with a worker for each usable core.
func RunOnAllCores(ctx context.Context, taskCount int, task func(index int) error) error {
	return RunOnWorkers(ctx, CountCores(), taskCount, task)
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
