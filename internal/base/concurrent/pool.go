package concurrent

import (
	"context"
)

// Pool is a context and a number of workers, for running one parallel stage after another.
type Pool struct {
	Context context.Context
	Size    int
}

// Run is RunOnWorkers.
func (p Pool) Run(taskCount int, task func(index int) error) error {
	return RunOnWorkers(p.Context, p.Size, taskCount, task)
}
