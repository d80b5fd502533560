package commitlog

import (
	"slices"
	"sync"

	"meshdb/internal/commit"
	"meshdb/internal/concurrent"
	"meshdb/internal/kv"
)

const (
	// minBulkWeight is above the weight of the responses that follow live announcements, which wait for no core.
	minBulkWeight = 512
	// A returning peer's requests begin and end inside one entry each.
	maxDecodedEntryCount = 2
	// maxDecodedEntryWeight excludes the entries that hold a large commit.
	maxDecodedEntryWeight = 2 * commit.SegmentOperationCount
)

// SegmentCombiner encodes the commits of small or partly selected entries together, which compresses better.
type SegmentCombiner struct {
	reader      *Reader
	selection   RangeSet
	emit        func(*commit.Segment) error
	pending     []commit.Commit
	weight      int
	releaseCore func() // nil unless the combiner holds a core
}

// CombineSegments passes to emit the commits in selection of the entries that addEntries adds, in their order.
func (r *Reader) CombineSegments(selection RangeSet, emit func(*commit.Segment) error, addEntries func(*SegmentCombiner) error) error {
	combiner := &SegmentCombiner{reader: r, selection: selection, emit: emit}
	defer combiner.releaseHeldCore()
	if err := addEntries(combiner); err != nil {
		return err
	}
	return combiner.flush()
}

func (c *SegmentCombiner) releaseHeldCore() {
	if c.releaseCore != nil {
		c.releaseCore()
		c.releaseCore = nil
	}
}

// AddEntry adds the selected commits of stored. If isOnlyEntry is set, there is nothing to combine it with.
func (c *SegmentCombiner) AddEntry(stored *Entry, isOnlyEntry bool) error {
	held, err := stored.getRanges()
	if err != nil || !slices.ContainsFunc(held, c.selection.overlaps) {
		return err
	}
	isWhole := c.selection.containsAll(held)
	if isWhole && (isOnlyEntry || !stored.isSmall()) {
		return c.emitStored(stored)
	}
	var commits []commit.Commit
	if isWhole {
		commits, err = stored.LoadCommits(c.reader.source)
	} else {
		commits, err = c.reader.log.decodedEntries.loadCommits(c.reader.source, stored)
	}
	if err != nil {
		return err
	}
	for index := range commits {
		if c.selection.contains(commits[index].Dot) {
			c.pending, c.weight = append(c.pending, commits[index]), c.weight+commits[index].GetWeight()
		}
	}
	if c.weight >= minBulkWeight && c.releaseCore == nil {
		c.releaseCore = concurrent.AcquireCore()
	}
	if c.weight < commit.SegmentOperationCount {
		return nil
	}
	return c.flush()
}

func (c *SegmentCombiner) emitStored(stored *Entry) error {
	segment, err := stored.loadSegment(c.reader.source)
	if err != nil {
		return err
	}
	if err := c.flush(); err != nil {
		return err
	}
	return c.emit(segment)
}

func (c *SegmentCombiner) flush() error {
	if len(c.pending) == 0 {
		return nil
	}
	segment := commit.EncodeSegment(c.pending)
	c.pending, c.weight = nil, 0
	c.releaseHeldCore()
	return c.emit(segment)
}

// decodedEntries caches the last entries of which a peer requested a part. Laptops that left at about the same
// time, or follow the same announcements, each request a different part of the same few entries.
type decodedEntries struct {
	// mutex is held while decoding, so that concurrent requests decode an entry once.
	mutex   sync.Mutex
	entries []decodedEntry // least recently used first
}

type decodedEntry struct {
	bodyID  uint64 // never reused within a process
	commits []commit.Commit
}

// loadCommits is stored.loadCommits, except that the caller must not modify the result.
func (d *decodedEntries) loadCommits(source kv.State, stored *Entry) (_ []commit.Commit, err error) {
	if stored.bodyID == 0 || stored.Weight > maxDecodedEntryWeight {
		return stored.LoadCommits(source)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	used := decodedEntry{bodyID: stored.bodyID}
	if index := slices.IndexFunc(d.entries, func(cached decodedEntry) bool { return cached.bodyID == stored.bodyID }); index >= 0 {
		used = d.entries[index]
		d.entries = slices.Delete(d.entries, index, index+1)
	} else if used.commits, err = stored.LoadCommits(source); err != nil {
		return nil, err
	}
	d.entries = append(slices.Delete(d.entries, 0, max(0, len(d.entries)+1-maxDecodedEntryCount)), used)
	return used.commits, nil
}

func (d *decodedEntries) clear() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.entries = nil
}
