package valuestore

import (
	"container/list"
	"errors"
	"io/fs"
	"slices"
	"time"

	"meshdb/internal/base/atomicfile"
)

// DefaultCacheBytes bounds the values that a laptop has fetched.
const DefaultCacheBytes = 1 << 30

// serverFileName marks the store of a node that is or was a server.
const serverFileName = "server"

// cache orders the unpinned values by their last use. It tracks nothing until the first TrimCache.
type cache struct {
	elements map[Key]*list.Element
	order    list.List // of Key, least recently used first
	totals   Totals
	// inReserve has the values that OpenPartial has put in the disk's reserve.
	inReserve []Key
}

func (c *cache) add(key Key) {
	if c.elements != nil && c.elements[key] == nil {
		c.elements[key] = c.order.PushBack(key)
		c.totals.Add(key)
	}
}

func (c *cache) recordUse(key Key) {
	if element := c.elements[key]; element != nil {
		c.order.MoveToBack(element)
	}
}

func (c *cache) remove(key Key) {
	if element := c.elements[key]; element != nil {
		c.order.Remove(element)
		c.totals.Subtract(key)
		delete(c.elements, key)
	}
}

// RecordUse makes the value of key the last that TrimCache removes.
func (s *Store) RecordUse(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.recordUse(key)
}

// MarkAsServer durably disables TrimCache, and makes the names of all files durable. It precedes a process's first
// confirmation, so that a later start as a laptop drops nothing that was confirmed.
func (s *Store) MarkAsServer() error {
	if s.isMarkedAsServer() {
		return s.syncDirectory()
	}
	if err := s.prepareWrite(0); err != nil {
		return err
	}
	s.creationMutex.Lock()
	defer s.creationMutex.Unlock()
	return atomicfile.Replace(s.fileSystem, s.fileSystem.PathJoin(s.directory, serverFileName), nil)
}

func (s *Store) isMarkedAsServer() bool {
	_, err := s.fileSystem.Stat(s.fileSystem.PathJoin(s.directory, serverFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// TrimCache removes the least recently used values that are neither pinned nor leased, until the unpinned ones have at most maxBytes.
func (s *Store) TrimCache(maxBytes int64) error {
	return s.runRemoval(func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.isMarkedAsServer() {
			return nil
		}
		err := s.loadCacheLocked()
		s.cache.inReserve = slices.DeleteFunc(s.cache.inReserve, func(key Key) bool {
			_, isPinned := s.pins[key]
			return isPinned || s.isRemovableLocked(key) && s.removeValueLocked(key) == nil
		})
		for element := s.cache.order.Front(); element != nil && s.cache.totals.Bytes > maxBytes && err == nil; {
			key := element.Value.(Key)
			if element = element.Next(); s.isRemovableLocked(key) {
				err = s.removeValueLocked(key)
			}
		}
		return err
	})
}

// loadCacheLocked orders the values of earlier processes by the time of their arrival.
func (s *Store) loadCacheLocked() error {
	if s.cache.elements != nil {
		return nil
	}
	keys, err := s.List()
	if err != nil {
		return err
	}
	keys = slices.DeleteFunc(keys, func(key Key) bool { return s.pins[key].Key == key })
	arrivalTimes := map[Key]time.Time{}
	for _, key := range keys {
		if info, err := s.fileSystem.Stat(s.getPath(key, "")); err == nil {
			arrivalTimes[key] = info.ModTime()
		}
	}
	slices.SortFunc(keys, func(a, b Key) int { return arrivalTimes[a].Compare(arrivalTimes[b]) })
	s.cache.elements = map[Key]*list.Element{}
	for _, key := range keys {
		s.cache.add(key)
	}
	return nil
}
