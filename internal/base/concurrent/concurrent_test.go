package concurrent

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachTaskRunsOnce(t *testing.T) {
	for _, workerCount := range []int{1, 3, 200} {
		callCounts := make([]int, 100)
		require.NoError(t, RunOnWorkers(t.Context(), workerCount, len(callCounts), func(index int) error {
			callCounts[index]++
			return nil
		}))
		require.Equal(t, slices.Repeat([]int{1}, len(callCounts)), callCounts)
	}
}

func TestNoTaskStartsAfterFailureOrCancellation(t *testing.T) {
	failure := errors.New("the task failed")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var started []int
	require.ErrorIs(t, RunOnWorkers(ctx, 1, 10, func(index int) error {
		started = append(started, index)
		return failure
	}), failure)
	require.ErrorIs(t, RunOnWorkers(ctx, 1, 10, func(index int) error {
		started = append(started, index)
		cancel()
		return nil
	}), context.Canceled)
	require.Equal(t, []int{0, 0}, started)
}

func TestSleepReturnsCause(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	require.NoError(t, Sleep(ctx, 0))
	cause := errors.New("stopped")
	cancel(cause)
	require.ErrorIs(t, Sleep(ctx, time.Hour), cause)
}
