package api

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestOnlyLargeResultsWaitForASlot(t *testing.T) {
	slots := semaphore.NewWeighted(1)
	holder, waiter := resultSlot{slots: slots}, resultSlot{slots: slots}
	require.NoError(t, holder.acquireIfLarge(t.Context(), smallResultBytes+1))
	require.NoError(t, holder.acquireIfLarge(t.Context(), 2*smallResultBytes))
	require.NoError(t, waiter.acquireIfLarge(t.Context(), smallResultBytes))
	expiring, cancel := context.WithTimeout(t.Context(), 1)
	defer cancel()
	require.Equal(t, http.StatusServiceUnavailable, classifyError(waiter.acquireIfLarge(expiring, smallResultBytes+1), classInternal).Status)
	waiter.release()
	holder.release()
	require.NoError(t, waiter.acquireIfLarge(t.Context(), smallResultBytes+1))
}
