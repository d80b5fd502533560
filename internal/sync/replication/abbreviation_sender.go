package replication

import (
	"context"
	"errors"
	"slices"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// Abbreviator is a Replica that has rows, and so can send abbreviated segments. store.Store documents the method.
type Abbreviator interface {
	AbbreviateSegment(segment *commit.Segment, dictionary *commit.Dictionary) (*commit.Segment, error)
}

const (
	// dictionarySampleBytes is the size of the stored segments from which a dictionary is built.
	dictionarySampleBytes = 4 << 20
	// maxAbbreviationCacheBytes holds the abbreviations of 1,700,000 operations.
	maxAbbreviationCacheBytes = 32 << 20
	// maxAbbreviatedBytes bounds the decoded size of an abbreviated segment, and so the memory of its names.
	maxAbbreviatedBytes = commit.LargeApplyBytes
)

// abbreviationCache is what all links share of abbreviating, so that a segment is encoded once. One task runs at a
// time, and no link waits for it: a segment whose turn comes first is sent as it is stored.
type abbreviationCache struct {
	dictionary     *commit.Dictionary
	dictionaryItem item
	entries        []abbreviatedItem // oldest first
	byteCount      int
	isBusy         bool
	expiresAt      time.Duration
}

// abbreviatedItem is what to send for a stored segment. It has no bytes if abbreviating fails or saves none.
type abbreviatedItem struct {
	storedDigest uint64
	item
}

// responseAbbreviation is the state of a response that has had an AbbreviationRequest.
type responseAbbreviation struct {
	ranges           []causal.Range
	dictionaryDigest uint64 // of the dictionary that the peer has, or will have before the abbreviated items
	// The sizes of the replaced items, before and after.
	storedBytes, abbreviatedBytes int64
}

func (r *responder) receiveAbbreviationRequest(received *AbbreviationRequest) {
	r.lastAbbreviationRequest = received
	_, hasRows := r.link.machine.replica.(Abbreviator)
	for _, queued := range r.responses {
		switch source, isLog := queued.source.(*logSource); {
		case !hasRows || !isLog || queued.id != received.ID:
		case received.IsWithdrawn:
			queued.abbreviation = nil
		default:
			queued.abbreviation = &responseAbbreviation{ranges: source.ranges, dictionaryDigest: received.Dictionary}
		}
	}
}

// estimateSentBytes returns what storedBytes of segments will take on the link. a can be nil.
func (a *responseAbbreviation) estimateSentBytes(storedBytes int64) uint64 {
	if a == nil || a.storedBytes == 0 {
		return uint64(storedBytes)
	}
	return uint64(float64(storedBytes) * float64(a.abbreviatedBytes) / float64(a.storedBytes))
}

// abbreviateResponses replaces the queued items whose abbreviations are ready, and starts on the one that is due first.
func (m *Machine) abbreviateResponses() {
	cache := &m.abbreviations
	var next *response
	nextIndex := 0
	for _, link := range m.links {
		for _, queued := range link.responder.responses {
			if queued.abbreviation == nil {
				continue
			}
			cache.expiresAt = m.now + resumeTimeout
			if index := cache.replaceItems(queued); index > 0 && (next == nil || index < nextIndex) {
				next, nextIndex = queued, index
			}
		}
	}
	switch {
	case cache.isBusy:
	case next == nil:
		if cache.dictionary != nil && m.isDue(cache.expiresAt) {
			*cache = abbreviationCache{}
		}
	case cache.dictionary == nil:
		m.startDictionary(next)
	default:
		m.startAbbreviating(next.items[nextIndex])
	}
}

// replaceItems returns the index of the first item that could be abbreviated before its turn, or 0.
func (c *abbreviationCache) replaceItems(queued *response) int {
	state := queued.abbreviation
	for index := min(queued.offset, 1); index < len(queued.items); index++ {
		stored := &queued.items[index]
		if stored.isFinal || stored.digest == queued.resume.Digest {
			continue
		}
		position := slices.IndexFunc(c.entries, func(entry abbreviatedItem) bool { return entry.storedDigest == stored.digest })
		if position < 0 && index > 0 {
			return index
		}
		if stored.isFinal = true; position < 0 || c.entries[position].bytes == nil {
			continue
		}
		state.storedBytes += int64(len(stored.bytes))
		*stored = c.entries[position].item
		state.abbreviatedBytes += int64(len(stored.bytes))
		if state.dictionaryDigest != c.dictionaryItem.digest {
			state.dictionaryDigest, queued.items = c.dictionaryItem.digest, slices.Insert(queued.items, index, c.dictionaryItem)
		}
		queued.queuedBytes = 0
		for _, counted := range queued.items {
			queued.queuedBytes += len(counted.bytes)
		}
	}
	return 0
}

func newFinalItem(segment *commit.Segment, commitCount int64) item {
	result := newItem(EncodeSegment(segment), commitCount)
	result.isFinal = true
	return result
}

func (m *Machine) startDictionary(sampled *response) {
	cache, ranges := &m.abbreviations, sampled.abbreviation.ranges
	var dictionary *commit.Dictionary
	var encoded []byte
	var err error
	cache.isBusy = true
	m.startTask(func(context.Context) { dictionary, encoded, err = buildDictionary(m.replica, ranges) }, func() {
		if cache.isBusy = false; err != nil {
			sampled.abbreviation = nil // the response itself reports an error of the log
			return
		}
		cache.dictionary, cache.dictionaryItem = dictionary, newFinalItem(&commit.Segment{Bodies: encoded}, 0)
	})
}

func canAbbreviate(segment *commit.Segment) bool {
	return commit.Batch{Segment: segment}.GetDecodedBytes() <= maxAbbreviatedBytes
}

func buildDictionary(replica Replica, ranges []causal.Range) (*commit.Dictionary, []byte, error) {
	var builder commit.DictionaryBuilder
	sampledBytes, decodedBytes := 0, 0
	err := replica.ReadSegments(ranges, func(segment *commit.Segment) error {
		if sampledBytes >= dictionarySampleBytes || decodedBytes >= 2*maxAbbreviatedBytes {
			return errStopped
		}
		if sampledBytes += len(segment.Bodies); !canAbbreviate(segment) {
			return nil
		}
		defer concurrent.AcquireCore()()
		batch, err := commit.Batch{Segment: segment}.Decode(1)
		builder.AddCommits(batch.Commits)
		decodedBytes += batch.GetDecodedBytes()
		return err
	})
	if err != nil && !errors.Is(err, errStopped) {
		return nil, nil, err
	}
	return builder.Build()
}

func (m *Machine) startAbbreviating(stored item) {
	cache, dictionary, entry := &m.abbreviations, m.abbreviations.dictionary, abbreviatedItem{storedDigest: stored.digest}
	cache.isBusy = true
	m.startTask(func(context.Context) {
		defer concurrent.AcquireCore()()
		if segment := SplitSegment(stored.bytes); canAbbreviate(segment) {
			// If rows cannot be read, the stored segment is sent.
			if result, err := m.replica.(Abbreviator).AbbreviateSegment(segment, dictionary); err == nil && len(result.Bodies) < len(segment.Bodies) {
				entry.item = newFinalItem(result, stored.commitCount)
			}
		}
	}, func() {
		// The least size bounds the number of entries.
		measure := func(measured abbreviatedItem) int { return max(len(measured.bytes), maxSmallResponseBytes) }
		cache.isBusy, cache.entries = false, append(cache.entries, entry)
		for cache.byteCount += measure(entry); cache.byteCount > maxAbbreviationCacheBytes && len(cache.entries) > 1; {
			cache.byteCount -= measure(cache.entries[0])
			cache.entries = slices.Delete(cache.entries, 0, 1)
		}
	})
}
