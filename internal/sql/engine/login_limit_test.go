package engine

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoginLimiterCountsFailuresByHost(t *testing.T) {
	var limiter loginLimiter
	now := time.Unix(0, 0)
	for range loginBurstCount {
		require.Zero(t, limiter.recordAttempt("clinic", "nurse", true, now))
		require.Zero(t, limiter.recordAttempt("clinic", "nurse", false, now))
	}
	require.Equal(t, loginRetryInterval, limiter.recordAttempt("clinic", "nurse", true, now))
	require.Zero(t, limiter.recordAttempt("laptop", "nurse", false, now))

	now = now.Add(loginRetryInterval)
	require.Zero(t, limiter.recordAttempt("clinic", "nurse", false, now))
	require.Equal(t, loginRetryInterval, limiter.recordAttempt("clinic", "nurse", false, now))
	require.NotContains(t, limiter.recoveryTimes, loginSource{host: "laptop", account: "nurse"})
}

func TestFailedLoginsBlockHostExceptForRoot(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE USER nurse IDENTIFIED BY 'correct'; GRANT SELECT ON main.* TO nurse")
	address := node.listen()
	require.NoError(t, node.connect(address, "nurse", "correct", "").Ping())
	assertDriverError(t, 1045, node.connect(address, "nurse", "wrong", "").Ping())

	node.loginLimiter.mutex.Lock()
	require.Contains(t, node.loginLimiter.recoveryTimes, loginSource{host: "127.0.0.1", account: "nurse"})
	node.loginLimiter.recoveryTimes[loginSource{host: "127.0.0.1", account: "nurse"}] = time.Now().Add(time.Hour) // so that the test cannot outlast the block
	node.loginLimiter.mutex.Unlock()
	assertDriverError(t, errorHostIsBlocked, node.connect(address, "nurse", "wrong", "").Ping())
	assertDriverError(t, errorHostIsBlocked, node.connect(address, "nurse", "correct", "").Ping())
	require.NoError(t, node.connect(address, RootAccount, testPassword, "").Ping())
}

func TestLoginLimiterSeparatesAccountsUpToTheLimitOfTheHost(t *testing.T) {
	var limiter loginLimiter
	now := time.Unix(0, 0)
	for range 10_000 {
		now = now.Add(100 * time.Millisecond)
		limiter.recordAttempt("clinic", "nurse", false, now)
		require.Zero(t, limiter.recordAttempt("clinic", "clerk", true, now))
	}
	for index := range loginBurstCount * hostLoginFactor {
		require.Zero(t, limiter.recordAttempt("laptop", strconv.Itoa(index), false, now))
	}
	require.Positive(t, limiter.recordAttempt("laptop", "clerk", true, now))
}
