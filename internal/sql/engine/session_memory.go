package engine

import (
	"sync"
	"sync/atomic"

	"github.com/dolthub/vitess/go/mysql"
)

const (
	// The memory of the user variables and prepared statements of one session, and of all. A session's first
	// unpooledSessionBytes are free, so a small one never fails because of others.
	maxSessionBytes, maxTotalSessionBytes = 256 << 20, 512 << 20
	unpooledSessionBytes                  = 1 << 20
	// preparedBytesPerCharacter estimates a statement's tree from its text.
	preparedBytesPerCharacter = 8
)

// sessionMemoryPool bounds what the sessions of a node keep between statements.
type sessionMemoryPool struct {
	maxSessionBytes, maxTotalBytes int64
	totalBytes                     atomic.Int64
}

// The keys of sessionMemory, besides the uint32 ID of a COM_STMT_PREPARE.
type (
	userVariableKey   string
	namedStatementKey string
)

// sessionMemory is one session's share of a sessionMemoryPool. It is safe for concurrent use.
type sessionMemory struct {
	pool       *sessionMemoryPool
	mutex      sync.Mutex
	byteCounts map[any]int64
	totalBytes int64
}

func (m *sessionMemory) getPooledBytes() int64 { return max(0, m.totalBytes-unpooledSessionBytes) }

// setBytes replaces the size of the object at key.
func (m *sessionMemory) setBytes(key any, byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.setBytesLocked(key, byteCount)
}

func (m *sessionMemory) setBytesLocked(key any, byteCount int64) (poolBytes int64) {
	pooledBefore := m.getPooledBytes()
	if m.totalBytes += byteCount - m.byteCounts[key]; byteCount == 0 {
		delete(m.byteCounts, key)
	} else {
		m.byteCounts[key] = byteCount
	}
	return m.pool.totalBytes.Add(m.getPooledBytes() - pooledBefore)
}

// reserveBytes is setBytes, except that it changes nothing and fails if the object grows beyond a limit.
func (m *sessionMemory) reserveBytes(key any, byteCount int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.byteCounts[key]
	poolBytes := m.setBytesLocked(key, byteCount)
	if byteCount <= previous || m.totalBytes <= m.pool.maxSessionBytes && (m.getPooledBytes() == 0 || poolBytes <= m.pool.maxTotalBytes) {
		return nil
	}
	m.setBytesLocked(key, previous)
	return mysql.NewSQLError(mysql.EROutOfSortMemory, "HY001",
		"user variables and prepared statements exceed their memory limit of %d MiB for a connection, or %d MiB for all; clear or close some",
		m.pool.maxSessionBytes>>20, m.pool.maxTotalBytes>>20)
}

func (m *sessionMemory) reserveStatement(key any, text string) error {
	return m.reserveBytes(key, preparedBytesPerCharacter*int64(len(text)))
}

func (m *sessionMemory) releaseAll() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pool.totalBytes.Add(-m.getPooledBytes())
	m.totalBytes = 0
	clear(m.byteCounts)
}

// UnprepareQuery also releases the memory of a PREPARE.
func (s *sessionState) UnprepareQuery(name string) {
	delete(s.preparedSources, name)
	s.keptMemory.setBytes(namedStatementKey(name), 0)
	s.BaseSession.UnprepareQuery(name)
}
