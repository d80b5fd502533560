package kv

import (
	"context"
	"errors"
)

// minReleasedMemTableBytes keeps a node that commits now and then from flushing after each commit, since every second
// flush has the base level rewritten. A node with a large cache also keeps 1/releasedMemTableDivisor of its size.
const (
	minReleasedMemTableBytes = 2 << 20
	releasedMemTableDivisor  = 32
)

// ReleaseMemory empties the caches and memtables, for a process that has become idle.
func (d *DB) ReleaseMemory(ctx context.Context) {
	d.cache.Reserve(int(d.cache.MaxSize()))()
	d.rows.releaseMemory()
	d.resident.dropTables()
	writtenBytes := d.Metrics().WAL.BytesIn
	if writtenBytes-d.releasedLogBytes.Load() < uint64(max(minReleasedMemTableBytes, d.Options.CacheBytes/releasedMemTableDivisor)) || !d.hasDiskRoom() {
		return
	}
	d.releasedLogBytes.Store(writtenBytes)
	if err := d.replaceMemTables(ctx); err != nil && ctx.Err() == nil {
		d.Options.Logger.Warn("flushing the memtables of an idle store failed", "error", err)
	}
}

// replaceMemTables frees the current memtable and the one that Pebble keeps for reuse. Their replacements take no
// physical memory until they are written.
//
// A flush only swaps the two. Pebble allocates a new one while an iterator holds the flushed one, and then keeps the
// last that is released. So the second and third flush each allocate one, and those two remain.
func (d *DB) replaceMemTables(ctx context.Context) error {
	const flushCount = 3
	var closers []func() error
	var err error
	for len(closers) < flushCount && err == nil {
		holder, openErr := d.NewIter(nil)
		if err = openErr; err == nil {
			closers, err = append(closers, holder.Close), d.flushMemTable(ctx)
		}
	}
	for _, closeHolder := range closers {
		err = errors.Join(err, closeHolder())
	}
	return err
}

// FlushLongLog flushes the memtables if their log is longer than the smallest memtable's can be.
func (d *DB) FlushLongLog(ctx context.Context) error {
	if !d.hasDiskRoom() || d.Metrics().WAL.Size <= minMemTableBytes {
		return nil
	}
	return d.flushMemTable(ctx)
}

func (d *DB) flushMemTable(ctx context.Context) error {
	flushed, err := d.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
