package valuesync

import (
	"container/heap"
	"context"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/replication"
)

// supply is the part of a server's link that decides which missing values to request from it.
type supply struct {
	// unqueried has the missing values about which the peer has not been asked.
	unqueried []valuestore.Key
	// held has the missing values that the peer holds. Each is in queue, or is being received from some link.
	held           map[valuestore.Key]bool
	queue          candidateQueue
	requestedBytes int64
	// retryDelays has the last delay of retryLaterLocked for each missing value.
	retryDelays map[valuestore.Key]time.Duration
	// pauseErr is set for retryDelay after this node failed to store a value.
	pauseErr error
}

type candidate struct {
	key           valuestore.Key
	clock         causal.Clock
	isUnconfirmed bool
}

// candidateQueue is a heap that yields unconfirmed values first, and within each kind the newest.
type candidateQueue []candidate

func (q candidateQueue) Len() int      { return len(q) }
func (q candidateQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *candidateQueue) Push(x any)   { *q = append(*q, x.(candidate)) }

func (q candidateQueue) Less(i, j int) bool {
	if q[i].isUnconfirmed != q[j].isUnconfirmed {
		return q[i].isUnconfirmed
	}
	return q[i].clock > q[j].clock
}

func (q *candidateQueue) Pop() (last any) {
	last, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]
	return last
}

// IsReceiving reports whether a connected peer holds a value that this server has yet to fetch.
func (e *Exchange) IsReceiving() bool {
	return len(e.listLinks(func(link *Link) bool { return len(link.supply.held) > 0 })) > 0
}

// addHeldLocked records that the peer holds the value of key, if that is missing here.
func (l *Link) addHeldLocked(key valuestore.Key) {
	if l.exchange.missing.values[key] != nil && !l.supply.held[key] {
		l.supply.held[key] = true
		l.enqueueLocked(key)
	}
}

// retryLaterLocked follows the refusal of a value that the peer had said that it holds. Its fault can be temporary.
func (l *Link) retryLaterLocked(key valuestore.Key) {
	delay := min(max(2*l.supply.retryDelays[key], minRefusalDelay), maxRefusalDelay)
	l.supply.retryDelays[key] = delay
	l.exchange.workers.Go(func() {
		if concurrent.Sleep(l.lifetime, delay) != nil {
			return
		}
		l.exchange.update(func() {
			l.addHeldLocked(key)
			l.startDownloadsLocked()
		})
	})
}

func (l *Link) enqueueLocked(key valuestore.Key) {
	if l.supply.held[key] {
		heap.Push(&l.supply.queue, candidate{key, l.exchange.missing.values[key].clock, l.peerOffers[key].isUnconfirmed})
	}
}

func (l *Link) startDownloadsLocked() {
	s := &l.supply
	for len(s.queue) > 0 && s.pauseErr == nil && l.lifetime.Err() == nil &&
		(len(l.downloads) < 2 || len(l.downloads) < maxRequestCount && s.requestedBytes < maxRequestedBytes) {
		if key := heap.Pop(&s.queue).(candidate).key; s.held[key] && l.exchange.downloads[key] == nil {
			l.startDownloadLocked(Reference{Key: key}).userCount++
		}
	}
}

// lookUp asks the peer which of keys it holds, and starts to fetch those.
func (l *Link) lookUp(ctx context.Context, keys []valuestore.Key) error {
	return l.queryKeys(ctx, replication.QueryHeld, keys, func(key valuestore.Key, state replication.ValueState) {
		if state.IsHeld {
			l.addHeldLocked(key)
		}
	})
}

// lookUpContinuously asks another server once about each missing value. That one reports its later arrivals by itself.
func (l *Link) lookUpContinuously() error {
	for {
		var keys []valuestore.Key
		err := l.exchange.waitUntil(l.lifetime, func() bool {
			keys, l.supply.unqueried = l.supply.unqueried, nil
			return len(keys) > 0
		})
		if err == nil {
			err = l.lookUp(l.lifetime, keys)
		}
		if err != nil {
			l.exchange.update(func() { l.supply.unqueried = append(keys, l.supply.unqueried...) })
			return err
		}
	}
}

// fetchAllHeld returns once a server has the values that it now lacks, as far as the peer holds them.
func (l *Link) fetchAllHeld(ctx context.Context) error {
	e := l.exchange
	if err := e.scanOnce(ctx); err != nil {
		return err
	}
	var keys, unknown []valuestore.Key
	e.update(func() {
		keys = e.missing.listNewest()
		for _, key := range keys {
			if !l.supply.held[key] && !l.peer.IsScoped && (l.peer.IsServer || len(unknown) < maxLaptopLookupCount) {
				unknown = append(unknown, key)
			}
		}
	})
	if err := l.lookUp(ctx, unknown); err != nil {
		return err
	}
	var pauseErr error
	err := e.waitUntil(ctx, func() bool {
		for len(keys) > 0 && !l.supply.held[keys[0]] {
			keys = keys[1:]
		}
		pauseErr = l.supply.pauseErr
		return len(keys) == 0 || pauseErr != nil
	})
	if err == nil && len(keys) > 0 {
		return pauseErr
	}
	return err
}
