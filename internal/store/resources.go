package store

import "meshdb/internal/concurrent"

const (
	// minLargeOperationCount is the size of a merge that reads most blocks of the tables it touches.
	minLargeOperationCount = 32768
	// mergeCachePercent is how much of the block cache such a merge takes out of use.
	mergeCachePercent = 80
)

// claimResources prepares the store for a large merge, until release is called.
func (s *Store) claimResources() (release func()) {
	s.compactions.setMerging(true)
	restoreCache := func() {}
	if !concurrent.IsCoreReserved() {
		// The merge reads each block once. Without a cache to fill, those reads reuse warm memory.
		restoreCache = s.cache.Reserve(int(s.cache.MaxSize()) * mergeCachePercent / 100)
	}
	return func() {
		restoreCache()
		s.compactions.setMerging(false)
	}
}
