package concurrent

import "context"

// Sequence runs one section of each of several concurrent tasks in the order of their indexes.
type Sequence struct {
	// results[index] receives the first error of the sections before index.
	results []chan error
}

// NewSequence returns a sequence for the indexes below taskCount.
func NewSequence(taskCount int) Sequence {
	results := make([]chan error, taskCount+1)
	for index := range results {
		results[index] = make(chan error, 1)
	}
	results[0] <- nil
	return Sequence{results}
}

// Run calls section once those of all lower indexes have succeeded. Otherwise it returns their error, or that
// of ctx. Unless ctx ends, Run must be called once for every lower index.
func (s Sequence) Run(ctx context.Context, index int, section func() error) (err error) {
	select {
	case err = <-s.results[index]:
	case <-ctx.Done():
		return ctx.Err()
	}
	if err == nil {
		err = section()
	}
	s.results[index+1] <- err
	return err
}
