package commitlog

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

const (
	// A returning peer's requests begin and end inside one entry each.
	maxDecodedEntryCount = 2
	// maxDecodedEntryWeight excludes the entries that hold a large commit.
	maxDecodedEntryWeight = 2 * commit.SegmentOperationCount

	maxCombinedSegmentCount = 32
	// maxStoredSegmentCount holds a backlog of 1,000,000 operations.
	maxStoredSegmentCount = 64
	maxCachedSegmentBytes = 1 << 20
)

// segmentCache has the last segments that were encoded or read for peers. A clinic's laptops request mostly the same commits.
type segmentCache struct {
	segments  *lru.Cache[string, *commit.Segment]
	encodings singleflight.Group
}

func newSegmentCache(segmentCount int) *segmentCache {
	segments, _ := lru.New[string, *commit.Segment](segmentCount) // fails only for a size below 1
	return &segmentCache{segments: segments}
}

// loadSharedSegment is stored.loadSegment, except that the caller must not modify the result.
func (r *Reader) loadSharedSegment(stored *Entry) (*commit.Segment, error) {
	if stored.bodyID == 0 || stored.Weight > maxDecodedEntryWeight {
		return stored.loadSegment(r.source)
	}
	return r.log.storedSegments.loadSegment(string(kv.EncodeNumbers(stored.bodyID)), func() (*commit.Segment, error) {
		segment, err := stored.loadSegment(r.source)
		if err != nil {
			return nil, err
		}
		return segment.ClonePacked(), nil
	})
}

// loadSegment returns the segment of the commits that key names. Concurrent calls with one key share a call of encode.
func (c *segmentCache) loadSegment(key string, encode func() (*commit.Segment, error)) (*commit.Segment, error) {
	segment, err, _ := c.encodings.Do(key, func() (any, error) {
		if cached, isCached := c.segments.Get(key); isCached {
			return cached, nil
		}
		encoded, err := encode()
		if err == nil && len(encoded.Headers)+len(encoded.Bodies) <= maxCachedSegmentBytes {
			c.segments.Add(key, encoded)
		}
		return encoded, err
	})
	return segment.(*commit.Segment), err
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
