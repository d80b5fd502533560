package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoginLimiterCountsFailuresByHost(t *testing.T) {
	var limiter loginLimiter
	now := time.Unix(0, 0)
	for range loginBurstCount {
		require.Zero(t, limiter.reserveAttempt("clinic", now))
		limiter.refundAttempt("clinic")
		require.Zero(t, limiter.reserveAttempt("clinic", now))
	}
	require.Equal(t, loginRetryInterval, limiter.reserveAttempt("clinic", now))
	require.Zero(t, limiter.reserveAttempt("laptop", now))

	now = now.Add(loginRetryInterval)
	require.Zero(t, limiter.reserveAttempt("clinic", now))
	require.Equal(t, loginRetryInterval, limiter.reserveAttempt("clinic", now))
	require.NotContains(t, limiter.recoveryTimes, "laptop")
}
