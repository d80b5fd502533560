package engine

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"time"
)

// An address can fail loginBurstCount logins of one account at once, and then one in each loginRetryInterval. For all accounts
// together, it can fail hostLoginFactor times as many.
const (
	loginBurstCount    = 10
	hostLoginFactor    = 10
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
func (e *Engine) RecordLogin(host, account string, isCorrect bool) *TooManyLoginsError {
	if delay := e.loginLimiter.recordAttempt(host, account, isCorrect, time.Now()); delay > 0 {
		return &TooManyLoginsError{host, int(math.Ceil(delay.Seconds()))}
	}
	return nil
}

// loginLimiter slows the guessing of passwords. It counts by the client's address, so that nobody can lock an
// account out from elsewhere.
type loginLimiter struct {
	mutex sync.Mutex
	// recoveryTimes holds when each limit has its whole burst again.
	recoveryTimes map[loginSource]time.Time
}

// loginSource identifies a limit: that of one account from host, or that of all.
type loginSource struct {
	host, account string
	isWholeHost   bool
}

// recordAttempt returns zero, or how long the client must wait. It runs after the password check, so parallel
// failures share the limit, and any number of parallel correct logins use none of it. A refused attempt uses none either, so one
// account cannot exhaust the limit of its host.
func (l *loginLimiter) recordAttempt(host, account string, isCorrect bool, now time.Time) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	accountSource, hostSource := loginSource{host: host, account: account}, loginSource{host: host, isWholeHost: true}
	accountRecovery := max(0, l.recoveryTimes[accountSource].Sub(now)) + loginRetryInterval
	hostRecovery := max(0, l.recoveryTimes[hostSource].Sub(now)) + loginRetryInterval/hostLoginFactor
	if delay = max(accountRecovery, hostRecovery) - loginBurstCount*loginRetryInterval; delay > 0 || isCorrect {
		return max(delay, 0)
	}
	if l.recoveryTimes == nil {
		l.recoveryTimes = map[loginSource]time.Time{}
	}
	maps.DeleteFunc(l.recoveryTimes, func(_ loginSource, other time.Time) bool { return !other.After(now) })
	l.recoveryTimes[accountSource], l.recoveryTimes[hostSource] = now.Add(accountRecovery), now.Add(hostRecovery)
	return 0
}
