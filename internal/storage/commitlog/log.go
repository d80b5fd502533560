// Package commitlog stores the retained commits as segments, in an order in which they can be applied. It reads them
// for peers, combines small entries and deletes pruned ones. Only appending an entry needs the write lock of the store.
package commitlog

import (
	"errors"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/kv"
)

// ErrCommitNotFound reports a commit that this node has not applied.
var ErrCommitNotFound = errors.New("commit is unknown to this node")

// ErrPruned reports a commit that this node has applied but no longer retains.
var ErrPruned = errors.New("commit is no longer retained on this node")

// Log is the log of one database. It is safe for concurrent use.
type Log struct {
	database         *kv.DB
	graph            *causal.Graph // of the durable commit set
	workerCount      int
	lastBodyID       atomic.Uint64
	sealer           logSealer
	recentCommits    recentCommits
	decodedEntries   decodedEntries
	combinedSegments *segmentCache
	storedSegments   *segmentCache
	departures       departures
}

// Open returns the log in database.
func Open(database *kv.DB, graph *causal.Graph, workerCount int) (*Log, error) {
	l := &Log{database: database, graph: graph, workerCount: workerCount, sealer: logSealer{wakeup: make(chan struct{}, 1)}}
	l.combinedSegments, l.storedSegments = newSegmentCache(maxCombinedSegmentCount), newSegmentCache(maxStoredSegmentCount)
	l.departures.vectors, _ = lru.New[string, causal.Vector](MaxPendingDepartureCount) // fails only for a size below 1
	l.departures.positions = map[string]uint64{}
	lastBodyID, err := loadLastBodyID(database)
	l.lastBodyID.Store(lastBodyID)
	return l, err
}

// Reader reads the log as of one state. It is safe for concurrent use.
type Reader struct {
	log    *Log
	source kv.State
	gaps   Gaps
}

// NewReader returns a reader of source, which is no newer than the log's graph.
func (l *Log) NewReader(source kv.State, gaps Gaps) Reader { return Reader{l, source, gaps} }

// GetGaps returns the commits that the log has yet to receive.
func (r *Reader) GetGaps() Gaps { return r.gaps }

// GetSealRequests returns a channel that is signalled when appended entries could fill a segment.
func (l *Log) GetSealRequests() <-chan struct{} { return l.sealer.wakeup }

// ReleaseMemory empties the caches of decoded entries and segments.
func (l *Log) ReleaseMemory() {
	l.recentCommits.clearEntries()
	l.decodedEntries.clear()
	l.combinedSegments.segments.Purge()
	l.storedSegments.segments.Purge()
}
