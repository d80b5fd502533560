package store

import "time"

const (
	// minLargeOperationCount is the size of a merge that reads most blocks of the tables it touches.
	minLargeOperationCount = 32768
	// mergeCachePercent is how much of the block cache such a merge takes out of use.
	mergeCachePercent = 80
	// activeWriterPeriod is how long after a local commit the store expects another.
	activeWriterPeriod = time.Second
)

// claimResources prepares the store for a large merge, until release is called.
func (s *Store) claimResources() (release func()) {
	s.compactions.setMerging(true)
	restoreCache := func() {}
	if !s.hasActiveWriters() {
		// The merge reads each block once. Without a cache to fill, those reads reuse warm memory.
		restoreCache = s.cache.Reserve(int(s.cache.MaxSize()) * mergeCachePercent / 100)
	}
	return func() {
		restoreCache()
		s.compactions.setMerging(false)
	}
}

func (s *Store) hasActiveWriters() bool {
	last := s.lastGroupTime.Load()
	return last != nil && time.Since(*last) < activeWriterPeriod
}

// getWorkerCount leaves a core to local writers, if there are any. When every core runs a worker, the
// runtime polls the network only every 10 ms.
func (s *Store) getWorkerCount() int {
	if s.hasActiveWriters() {
		return max(1, s.options.WorkerCount-1)
	}
	return s.options.WorkerCount
}

// DropCache empties the block cache.
func (s *Store) DropCache() { s.cache.Reserve(int(s.cache.MaxSize()))() }
