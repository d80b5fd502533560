package epochstore

import (
	"cmp"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/causal"
)

const (
	// The cache grows from minSlotCount to maxSlotCount, which holds the 108,000 epochs that 600 laptops start in a retention
	// period of 90 days. A full one takes 30 MB.
	minSlotCount, maxSlotCount = 1 << 8, 1 << 18
	slotsPerBucket             = 4
)

// Live is the graph of a store's latest view. It caches the records that were recently read or written.
type Live struct {
	Graph *causal.Graph
	// readLatest calls read with the latest view.
	readLatest func(read func(Reader) error) error
	// cache is read without a lock, because the workers of a merge job test every version of every row.
	cache atomic.Pointer[recordCache]

	mutex sync.Mutex // guards changes of cache
	// publicationCount keeps a record that was read before a publication out of the cache.
	publicationCount atomic.Uint64
	insertionCount   int
}

// recordCache is a set-associative cache. The record of an unknown epoch has a Last of zero.
type recordCache []atomic.Pointer[causal.LocatedRecord]

func (c recordCache) getBucket(epoch causal.Epoch) recordCache {
	start := uint64(epoch) * slotsPerBucket & uint64(len(c)-1)
	return c[start : start+slotsPerBucket]
}

// insertRecord replaces the record of the same epoch, or else the oldest of its bucket.
func (c recordCache) insertRecord(record *causal.LocatedRecord) {
	epoch, bucket := record.Epoch, c.getBucket(record.Epoch)
	for index := range bucket {
		if record = bucket[index].Swap(record); record == nil || record.Epoch == epoch {
			return
		}
	}
}

// NewLive returns the graph of paths. readLatest must wait while Publish runs, and then use the view that it was called for.
func NewLive(paths *causal.Paths, readLatest func(read func(Reader) error) error) *Live {
	live := &Live{readLatest: readLatest}
	live.Graph = causal.NewGraph(paths, live)
	live.ReleaseMemory()
	return live
}

// ReleaseMemory empties the cache.
func (l *Live) ReleaseMemory() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clearLocked()
}

func (l *Live) clearLocked() {
	l.cache.Store(new(make(recordCache, minSlotCount)))
	l.insertionCount = 0
}

func (l *Live) insertLocked(record *causal.LocatedRecord) {
	cache := *l.cache.Load()
	if l.insertionCount++; l.insertionCount > len(cache)/slotsPerBucket && len(cache) < maxSlotCount {
		grown := make(recordCache, 2*len(cache))
		for index := range cache {
			if cached := cache[index].Load(); cached != nil {
				grown.insertRecord(cached)
			}
		}
		l.cache.Store(&grown)
	}
	l.cache.Load().insertRecord(record)
}

// Publish advances the graph to paths, which result from extension.
func (l *Live) Publish(extension *causal.Extension, paths *causal.Paths) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// No reader may combine the new paths with an old record, or the reverse.
	if l.publicationCount.Add(1); extension.HasRuns() {
		l.clearLocked()
	}
	for _, record := range extension.Records {
		bucket := l.cache.Load().getBucket(record.Epoch)
		for index := range bucket {
			if cached := bucket[index].Load(); cached != nil && cached.Epoch == record.Epoch {
				bucket[index].Store(nil)
			}
		}
	}
	l.Graph.SetPaths(paths)
	for _, record := range extension.Records {
		if paths.Get(record.Path).Last.Epoch != record.Epoch {
			l.insertLocked(new(record))
		}
	}
}

// FindRecord implements causal.EpochSource.
func (l *Live) FindRecord(epoch causal.Epoch) (record *causal.LocatedRecord, err error) {
	bucket := l.cache.Load().getBucket(epoch)
	for index := range bucket {
		if cached := bucket[index].Load(); cached != nil && cached.Epoch == epoch {
			if cached.Last == 0 {
				return nil, nil
			}
			return cached, nil
		}
	}
	return l.loadRecord(epoch)
}

func (l *Live) loadRecord(epoch causal.Epoch) (record *causal.LocatedRecord, err error) {
	publicationCount := l.publicationCount.Load()
	err = l.readLatest(func(reader Reader) (err error) {
		record, err = reader.FindRecord(epoch)
		return err
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil && publicationCount == l.publicationCount.Load() {
		l.insertLocked(cmp.Or(record, &causal.LocatedRecord{EpochRecord: causal.EpochRecord{Epoch: epoch}}))
	}
	return record, err
}

// ScanPath implements causal.EpochSource.
func (l *Live) ScanPath(path causal.PathID, position uint64, visit func(causal.PathBlock) bool) error {
	return l.readLatest(func(reader Reader) error { return reader.ScanPath(path, position, visit) })
}

// ScanRecords implements causal.EpochSource.
func (l *Live) ScanRecords(visit func(causal.LocatedRecord)) error {
	return l.readLatest(func(reader Reader) error { return reader.ScanRecords(visit) })
}
