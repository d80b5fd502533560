package kv

import "meshdb/internal/base/concurrent"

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
// fill, those reads reuse warm memory. A cache above the default size only stops growing, and a smaller one that serves clients stays.
// So does a server's, whose sparse lookups read the same filters and index blocks again and again.
func (d *DB) ShrinkCache() (restore func()) {
	isLarge := d.Options.CacheBytes > DefaultCacheBytes
	if d.Options.isServer() || !isLarge && concurrent.IsCoreReserved() || d.Options.CacheOwner != nil || !d.hasDiskRoom() {
		return func() {}
	}
	keptBytes, memTables := d.Options.CacheBytes*scanCachePercent/100, d.Metrics().MemTable
	if isLarge {
		keptBytes = max(d.cache.Size(), DefaultCacheBytes+maxMemTableBytes) // a memtable can be added meanwhile
	}
	return d.cache.Reserve(int(max(0, d.cache.MaxSize()-int64(memTables.Size+memTables.ZombieSize)-int64(d.resident.getReservedBytes())-keptBytes)))
}
