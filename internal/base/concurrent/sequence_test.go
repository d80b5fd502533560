package concurrent_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/base/concurrent"
)

func TestSequenceRunsSectionsInOrderUntilOneFails(t *testing.T) {
	const taskCount, failingIndex = 8, 5
	failure := errors.New("section failed")
	sequence, errs := concurrent.NewSequence(taskCount), make([]error, taskCount)
	var order []int
	var tasks sync.WaitGroup
	for index := taskCount - 1; index >= 0; index-- {
		tasks.Go(func() {
			errs[index] = sequence.Run(t.Context(), index, func() error {
				if order = append(order, index); index == failingIndex {
					return failure
				}
				return nil
			})
		})
	}
	tasks.Wait()
	require.Equal(t, []int{0, 1, 2, 3, 4, 5}, order)
	require.Equal(t, []error{nil, nil, nil, nil, nil, failure, failure, failure}, errs)
}

func TestSequenceStopsWaitingWhenTheContextEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, concurrent.NewSequence(2).Run(ctx, 1, func() error { return nil }), context.Canceled)
}
