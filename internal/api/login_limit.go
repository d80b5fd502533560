package api

import (
	"maps"
	"sync"
	"time"
)

// An address can fail loginBurstCount logins at once, and then one in each loginRetryInterval.
const (
	loginBurstCount    = 10
	loginRetryInterval = 6 * time.Second
)

// loginLimiter slows the guessing of passwords. It counts by the client's address, so that nobody can lock an
// account out from elsewhere.
type loginLimiter struct {
	mutex sync.Mutex
	// recoveryTimes holds, for each host, when it has its whole burst again.
	recoveryTimes map[string]time.Time
}

// reserveAttempt counts an attempt as failed before its password is checked, so that parallel attempts share
// the limit. It returns zero, or how long host must wait.
func (l *loginLimiter) reserveAttempt(host string, now time.Time) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.recoveryTimes == nil {
		l.recoveryTimes = map[string]time.Time{}
	}
	maps.DeleteFunc(l.recoveryTimes, func(_ string, recovery time.Time) bool { return !recovery.After(now) })
	recovery, isKnown := l.recoveryTimes[host]
	if !isKnown {
		recovery = now
	}
	recovery = recovery.Add(loginRetryInterval)
	if delay = recovery.Sub(now) - loginBurstCount*loginRetryInterval; delay > 0 {
		return delay
	}
	l.recoveryTimes[host] = recovery
	return 0
}

// refundAttempt undoes the reservation of a login that succeeded. Earlier failures still count.
func (l *loginLimiter) refundAttempt(host string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if recovery, isKnown := l.recoveryTimes[host]; isKnown {
		l.recoveryTimes[host] = recovery.Add(-loginRetryInterval)
	}
}
