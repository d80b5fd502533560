package kv

import "meshdb/internal/concurrent"

const (
	// DefaultCacheBytes is the block cache of a laptop.
	DefaultCacheBytes = 48 << 20
	// scanCachePercent is how much of such a cache a large merge leaves in use, for the filters and index blocks.
	scanCachePercent = 25
)

// ClaimResources prepares the store for a large merge, until release is called.
func (d *DB) ClaimResources() (release func()) {
	d.Disk.Compactions.SetMerging(true)
	restoreCache := d.ShrinkCache()
	return func() {
		restoreCache()
		d.Disk.Compactions.SetMerging(false)
	}
}

// ShrinkCache limits the block cache for work that reads each block once, until restore is called. Without a cache to
// fill, those reads reuse warm memory. A cache above the default size, or one that serves clients, only stops growing.
func (d *DB) ShrinkCache() (restore func()) {
	reservedBytes := d.Options.CacheBytes - max(d.cache.Size(), DefaultCacheBytes)
	if d.Options.CacheBytes <= DefaultCacheBytes && !concurrent.IsCoreReserved() && d.hasDiskRoom() {
		memTables := d.Metrics().MemTable
		reservedBytes = d.cache.MaxSize() - int64(memTables.Size+memTables.ZombieSize) - d.Options.CacheBytes*scanCachePercent/100
	}
	return d.cache.Reserve(int(max(0, reservedBytes)))
}
