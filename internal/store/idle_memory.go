package store

import (
	"context"
	"errors"
)

// minReleasedMemTableBytes keeps a node that commits now and then from flushing after each commit.
const minReleasedMemTableBytes = 2 << 20

// ReleaseMemory empties the store's caches and memtables, for a process that has become idle.
func (s *Store) ReleaseMemory(ctx context.Context) {
	s.cache.Reserve(int(s.cache.MaxSize()))()
	s.decodedEntries.clear()
	writtenBytes := s.database.Metrics().WAL.BytesIn
	if writtenBytes-s.releasedLogBytes.Load() < minReleasedMemTableBytes || s.disk.checkSpace(writerCommit, 0) != nil {
		return
	}
	s.releasedLogBytes.Store(writtenBytes)
	if err := s.replaceMemTables(ctx); err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("flushing the memtables of an idle store failed", "error", err)
	}
}

// replaceMemTables frees the current memtable and the one that Pebble keeps for reuse. Their replacements take no
// physical memory until they are written.
//
// A flush only swaps the two. Pebble allocates a new one while an iterator holds the flushed one, and then keeps the
// last that is released. So the second and third flush each allocate one, and those two remain.
func (s *Store) replaceMemTables(ctx context.Context) error {
	const flushCount = 3
	var closers []func() error
	var err error
	for len(closers) < flushCount && err == nil {
		holder, openErr := s.database.NewIter(nil)
		if err = openErr; err == nil {
			closers, err = append(closers, holder.Close), s.flushMemTable(ctx)
		}
	}
	for _, closeHolder := range closers {
		err = errors.Join(err, closeHolder())
	}
	return err
}

func (s *Store) flushMemTable(ctx context.Context) error {
	flushed, err := s.database.AsyncFlush()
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
