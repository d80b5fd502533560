package kv

import "meshdb/internal/concurrent"

const (
	// mergeCachePercent is how much of the block cache a large merge takes out of use.
	mergeCachePercent = 80
	// A cache of minRetainedCacheBytes holds enough of the rows to serve the next merge, and stays in use.
	minRetainedCacheBytes = 256 << 20
)

// ClaimResources prepares the store for a large merge, until release is called.
func (d *DB) ClaimResources() (release func()) {
	d.Disk.Compactions.SetMerging(true)
	restoreCache := func() {}
	if !concurrent.IsCoreReserved() && d.Options.CacheBytes < minRetainedCacheBytes {
		// The merge reads each block once. Without a cache to fill, those reads reuse warm memory.
		// The rest holds the filters and the index blocks.
		restoreCache = d.cache.Reserve(int(d.Options.CacheBytes) * mergeCachePercent / 100)
	}
	return func() {
		restoreCache()
		d.Disk.Compactions.SetMerging(false)
	}
}
