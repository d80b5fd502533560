package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoginLimiterCountsFailuresByHost(t *testing.T) {
	var limiter loginLimiter
	now := time.Unix(0, 0)
	for range loginBurstCount {
		require.Zero(t, limiter.recordAttempt("clinic", true, now))
		require.Zero(t, limiter.recordAttempt("clinic", false, now))
	}
	require.Equal(t, loginRetryInterval, limiter.recordAttempt("clinic", true, now))
	require.Zero(t, limiter.recordAttempt("laptop", false, now))

	now = now.Add(loginRetryInterval)
	require.Zero(t, limiter.recordAttempt("clinic", false, now))
	require.Equal(t, loginRetryInterval, limiter.recordAttempt("clinic", false, now))
	require.NotContains(t, limiter.recoveryTimes, "laptop")
}

func TestFailedLoginsBlockHostExceptForRoot(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER nurse IDENTIFIED BY 'correct'; GRANT SELECT ON main.* TO nurse")
	address := node.listen()
	require.NoError(t, node.connect(address, "nurse", "correct", "").Ping())
	assertDriverError(t, 1045, node.connect(address, "nurse", "wrong", "").Ping())

	node.loginLimiter.mutex.Lock()
	require.Contains(t, node.loginLimiter.recoveryTimes, "127.0.0.1")
	node.loginLimiter.recoveryTimes["127.0.0.1"] = time.Now().Add(time.Hour) // so that the test cannot outlast the block
	node.loginLimiter.mutex.Unlock()
	assertDriverError(t, errorHostIsBlocked, node.connect(address, "nurse", "wrong", "").Ping())
	assertDriverError(t, errorHostIsBlocked, node.connect(address, "nurse", "correct", "").Ping())
	require.NoError(t, node.connect(address, RootAccount, testPassword, "").Ping())
}
