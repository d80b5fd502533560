package kv

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
)

const (
	keyFilterFileName = "keys"
	// minFilterBytes keeps a small database from building a filter again and again while it grows.
	minFilterBytes   = 1 << 20
	filterFrameWords = 128 << 10
	scanWorkerCount  = 4
)

// updateFilter makes the filter complete. It starts with the stored one, and adds the keys of the tables that this does not list.
func (c *lookupCaches) updateFilter(ctx context.Context) error {
	if c.filter == nil {
		if stored, tables, err := c.readFilter(); c.acceptFile(keyFilterFileName, err) {
			c.installFilter(stored, tables)
			c.savedFilterTables = tables
		}
	}
	if c.filter == nil || c.filter.isOverfull() {
		empty, err := c.newFilter(ctx)
		if err != nil {
			return err
		}
		c.installFilter(empty, nil)
		c.savedFilterTables = nil
	}
	for c.completeFilter.Load() == nil {
		if err := c.addNewTables(ctx); err != nil {
			return err
		}
	}
	return nil
}

// installFilter makes later writes add their keys to filter, which has those of tables.
func (c *lookupCaches) installFilter(filter *keyFilter, tables tableSet) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.completeFilter.Store(nil)
	c.filter, c.filterTables = filter, tables
}

// newFilter returns an empty filter with room for the entries of all tables.
func (c *lookupCaches) newFilter(ctx context.Context) (*keyFilter, error) {
	tables, release, err := c.flushAndPinTables(ctx, c.getVersion())
	if err != nil {
		return nil, err
	}
	defer release()
	var entryCount uint64
	for _, table := range tables {
		err := c.database.readTable(ctx, table, func(_ *sstable.Reader, properties *sstable.Properties) error {
			entryCount += properties.NumEntries
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	byteCount := min(max(entryCount*filterBitsPerEntry/8, minFilterBytes), c.maxFilterBytes)
	return &keyFilter{words: make([]uint64, max(1, byteCount/filterBlockBytes)*filterBlockWords)}, nil
}

// addNewTables adds the keys of the writes that the filter has missed. It is then complete, unless it has missed another one meanwhile.
func (c *lookupCaches) addNewTables(ctx context.Context) error {
	filter, version := c.filter, c.getVersion()
	tables, release, err := c.flushAndPinTables(ctx, version)
	if err != nil {
		return err
	}
	defer release()
	added := tables.subtract(c.filterTables)
	concurrent.AddBusyCores(1)
	err = concurrent.RunOnWorkers(ctx, scanWorkerCount, len(added), func(index int) error {
		adder := filterAdder{filter: filter}
		defer adder.flush()
		_, err := c.database.scanTable(ctx, added[index], func(kind pebble.InternalKeyKind, target Space, key []byte) {
			if kind != pebble.InternalKeyKindDelete {
				adder.addKey(target, key)
			}
		})
		return err
	})
	if concurrent.AddBusyCores(-1); err != nil {
		return err
	}
	if filter.maxKeyCount.Load() == 0 {
		filter.maxKeyCount.Store(max(8*filter.measureBytes()/minFilterBitsPerKey, 2*filter.keyCount.Load()))
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.filterTables = tables; c.missedVersion <= version {
		c.completeFilter.Store(filter)
	}
	return nil
}

// saveFilter stores a complete filter, if the tables that the stored one does not list are larger than it.
func (c *lookupCaches) saveFilter(ctx context.Context) (isSaved bool, _ error) {
	tables, release, err := c.database.pinCachedTables()
	if err != nil {
		return false, err
	}
	release()
	// A filter that is complete after the tables were listed has their keys.
	filter := c.completeFilter.Load()
	if filter == nil {
		return false, nil
	}
	if c.filterTables = tables; c.savedFilterTables != nil && tables.subtract(c.savedFilterTables).measureBytes() <= filter.measureBytes() {
		return false, nil
	}
	err = c.writeFile(ctx, keyFilterFileName, tables, filter.measureBytes(), func(writeFrame func([]byte) error) error {
		frame := EncodeNumbers(uint64(len(filter.words)), filter.keyCount.Load(), filter.maxKeyCount.Load())
		err := writeFrame(frame)
		for words := range slices.Chunk(filter.words, filterFrameWords) {
			if frame = frame[:0]; err != nil {
				break
			}
			for index := range words {
				frame = binary.LittleEndian.AppendUint64(frame, atomic.LoadUint64(&words[index]))
			}
			err = writeFrame(frame)
		}
		return err
	})
	if err == nil {
		c.savedFilterTables = tables
	}
	return err == nil, err
}

var errFilterSize = errors.New("the filter exceeds its budget, or differs from its recorded size")

func (c *lookupCaches) readFilter() (filter *keyFilter, tables tableSet, err error) {
	var unread []uint64
	tables, err = c.readFile(keyFilterFileName, func(_ tableSet, frame []byte) error {
		if filter == nil {
			header := wire.NewReader(frame)
			wordCount := header.ReadUint64()
			if wordCount == 0 || wordCount%filterBlockWords != 0 || wordCount > max(c.maxFilterBytes, filterBlockBytes)/8 {
				return errFilterSize
			}
			filter = &keyFilter{words: make([]uint64, wordCount)}
			filter.keyCount.Store(header.ReadUint64())
			filter.maxKeyCount.Store(header.ReadUint64())
			unread = filter.words
			return header.Finish()
		} else if len(frame)/8 > len(unread) {
			return errFilterSize
		}
		for index := range len(frame) / 8 {
			unread[index] = binary.LittleEndian.Uint64(frame[8*index:])
		}
		unread = unread[len(frame)/8:]
		return nil
	})
	if err == nil && (filter == nil || len(unread) > 0) {
		err = errFilterSize
	}
	return filter, tables, err
}
