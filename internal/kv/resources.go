package kv

import "meshdb/internal/concurrent"

const (
	// DefaultCacheBytes is the block cache of a laptop.
	DefaultCacheBytes = 48 << 20
	// mergeCachePercent is how much of such a cache a large merge takes out of use.
	mergeCachePercent = 80
)

// ClaimResources prepares the store for a large merge, until release is called.
//
// The merge reads each block once. Without a cache to fill, those reads reuse warm memory, so a larger cache than
// the default does not grow meanwhile. Without clients, a small one keeps only room for the filters and index blocks.
func (d *DB) ClaimResources() (release func()) {
	d.Disk.Compactions.SetMerging(true)
	reservedBytes := max(0, d.Options.CacheBytes-max(d.cache.Size(), DefaultCacheBytes))
	if d.Options.CacheBytes <= DefaultCacheBytes && !concurrent.IsCoreReserved() {
		reservedBytes = d.Options.CacheBytes * mergeCachePercent / 100
	}
	restoreCache := d.cache.Reserve(int(reservedBytes))
	return func() {
		restoreCache()
		d.Disk.Compactions.SetMerging(false)
	}
}
