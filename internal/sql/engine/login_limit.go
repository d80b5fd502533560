package engine

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"time"
)

// An address can fail loginBurstCount logins at once, and then one in each loginRetryInterval.
const (
	loginBurstCount    = 10
	loginRetryInterval = 6 * time.Second
)

// TooManyLoginsError refuses a login, whatever its password, from a host that has failed too many.
type TooManyLoginsError struct {
	Host         string
	DelaySeconds int
}

func (e *TooManyLoginsError) Error() string {
	return fmt.Sprintf("too many failed logins from %s; try again in %d s", e.Host, e.DelaySeconds)
}

// RecordLogin counts a login whose password has been checked, over either protocol. If it returns an error,
// the client must not learn the result of that check.
func (e *Engine) RecordLogin(host string, isCorrect bool) *TooManyLoginsError {
	if delay := e.loginLimiter.recordAttempt(host, isCorrect, time.Now()); delay > 0 {
		return &TooManyLoginsError{host, int(math.Ceil(delay.Seconds()))}
	}
	return nil
}

// loginLimiter slows the guessing of passwords. It counts by the client's address, so that nobody can lock an
// account out from elsewhere.
type loginLimiter struct {
	mutex sync.Mutex
	// recoveryTimes holds, for each host, when it has its whole burst again.
	recoveryTimes map[string]time.Time
}

// recordAttempt returns zero, or how long host must wait. It runs after the password check, so parallel
// failures share the limit, and any number of parallel correct logins use none of it.
func (l *loginLimiter) recordAttempt(host string, isCorrect bool, now time.Time) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	recovery := l.recoveryTimes[host]
	if recovery.Before(now) {
		recovery = now
	}
	recovery = recovery.Add(loginRetryInterval)
	if delay = recovery.Sub(now) - loginBurstCount*loginRetryInterval; delay > 0 || isCorrect {
		return max(delay, 0)
	}
	if l.recoveryTimes == nil {
		l.recoveryTimes = map[string]time.Time{}
	}
	maps.DeleteFunc(l.recoveryTimes, func(_ string, other time.Time) bool { return !other.After(now) })
	l.recoveryTimes[host] = recovery
	return 0
}
