package store

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// workerPool runs the stages of the merge pipeline.
type workerPool struct {
	ctx  context.Context
	size int
}

// run calls task for every index below taskCount, and stops at the first error or when the pool's
// context ends.
func (p workerPool) run(taskCount int, task func(index int) error) error {
	var nextIndex atomic.Int64
	work := func() error {
		for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
			err := p.ctx.Err()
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
	if p.size == 1 || taskCount <= 1 {
		return work()
	}
	var group errgroup.Group
	for range min(p.size, taskCount) {
		group.Go(work)
	}
	return group.Wait()
}
