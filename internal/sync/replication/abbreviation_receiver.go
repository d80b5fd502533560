package replication

import (
	"maps"
	"slices"
	"time"

	"meshdb/internal/model/commit"
)

// AbbreviationRequest allows abbreviated segments in the rest of the response to a LogRequest, which it can directly precede.
type AbbreviationRequest struct {
	ID uint64
	// Dictionary is the digest of the dictionary item that the sender has from an interrupted response, or zero.
	Dictionary uint64
	// IsWithdrawn cancels an earlier request, when the link is no longer what limits the transfer.
	IsWithdrawn bool
}

func (m *AbbreviationRequest) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeDigest(&m.Dictionary)
	c.codeFlag(&m.IsWithdrawn)
}

const (
	// A response is abbreviated if less than maxAbbreviationRate bytes a second arrive for abbreviationPeriod. On
	// busy machines, abbreviating gained no time at 10 Mbit/s (journal/abbreviated-segments.md).
	maxAbbreviationRate = 700_000
	abbreviationPeriod  = 400 * time.Millisecond
	// It must also have minAbbreviatedDuration left, so that it saves more time than its last expansion takes.
	minAbbreviatedDuration = 3 * time.Second
	// Abbreviated segments are not relayed, so neighbours get them up to maxBatchDelay later. A response that has
	// minUnrelayedDuration left saves more than that.
	minUnrelayedDuration = 8 * maxBatchDelay
	// After a failed expansion, a node requests only stored segments for abbreviationRetryDelay.
	abbreviationRetryDelay = 10 * time.Minute
)

// receivedDictionary is a dictionary and the digest of its item.
type receivedDictionary struct {
	decoded *commit.Dictionary
	digest  uint64
}

// requestAbbreviation is the part of a request's state that decides whether to send an AbbreviationRequest.
type requestAbbreviation struct {
	isRequested, isWithdrawn bool
	// defersMerge is set while the response is slow enough for its segments to be staged.
	defersMerge       bool
	byteCount         int
	measuredSince     time.Duration
	measuredSinceByte uint64
	dictionary        receivedDictionary
}

// abbreviationRequester is what a machine remembers of earlier abbreviated responses.
type abbreviationRequester struct {
	abbreviationRetryAt time.Duration
	interrupted         interruptedAbbreviation
}

// interruptedAbbreviation lets the next request to member continue without measuring the link or receiving the dictionary.
type interruptedAbbreviation struct {
	member     string
	dictionary receivedDictionary
	expiresAt  time.Duration
}

// measureRate returns the bytes a second of the period that has just ended, or 0. The link is the bottleneck once slow
// start has ended, unless the buffer is filling.
func (r *receiver) measureRate(state *requestAbbreviation) (rate float64) {
	if !r.link.window.hasEndedSlowStart || state.measuredSince != 0 && r.link.machine.now < state.measuredSince+abbreviationPeriod {
		return 0
	}
	if state.measuredSince != 0 && r.bufferedBytes < maxBufferedBytes/2 {
		rate = float64(r.receivedBytes-state.measuredSinceByte) / (r.link.machine.now - state.measuredSince).Seconds()
	}
	state.measuredSince, state.measuredSinceByte = r.link.machine.now, r.receivedBytes
	return rate
}

// considerAbbreviation is called for each Data of answered, with its length.
func (r *receiver) considerAbbreviation(answered *request, byteCount int) {
	m, state := r.link.machine, &answered.abbreviation
	state.byteCount += byteCount
	rate, averageRate := r.measureRate(state), float64(state.byteCount)/max(m.now-answered.sentAt, abbreviationPeriod).Seconds()
	// A fast link also delivers little in a period in which either node is busy, so one fast period decides.
	r.hasBeenFast = r.hasBeenFast || max(rate, averageRate) > maxAbbreviationRate
	isLinkBound := !r.hasBeenFast && answered.measureUnexpandedBytes() < maxAbbreviatedBytes
	state.defersMerge = state.defersMerge && !r.hasBeenFast
	if !isLinkBound && state.isRequested && !state.isWithdrawn {
		state.isWithdrawn = true
		r.link.send(&AbbreviationRequest{ID: answered.id, IsWithdrawn: true})
	}
	if _, canStage := m.replica.(SegmentStager); !canStage || rate == 0 || !isLinkBound || answered.isBulk {
		return
	}
	isLongerThan := func(duration time.Duration) bool {
		return float64(answered.remainingBytes) >= max(rate*duration.Seconds(), readAheadBytes/2)
	}
	if !isLongerThan(minAbbreviatedDuration) {
		return
	}
	missing := slices.Collect(maps.Values(answered.missing))
	isAwaited := slices.ContainsFunc(m.links, func(other *Link) bool { return !other.options.IsOneShot && other.peerSet.lacksAll(missing) })
	if !state.isRequested && (!isAwaited || isLongerThan(minUnrelayedDuration)) {
		answered.requestAbbreviation()
	}
	state.defersMerge = !isAwaited || !state.isRequested
}

// measureUnexpandedBytes returns the decoded size of the abbreviated segments that wait behind the first one.
func (r *request) measureUnexpandedBytes() (byteCount int) {
	for index := len(r.segments) - 1; index > 0 && r.segments[index-1].batch.Dictionary != nil; index-- {
		byteCount += r.segments[index].size.DecodedBytes
	}
	return byteCount
}

func (r *request) requestAbbreviation() {
	if m := r.link.machine; m.now >= m.abbreviationRetryAt {
		r.abbreviation.isRequested = true
		r.link.send(&AbbreviationRequest{ID: r.id, Dictionary: r.abbreviation.dictionary.digest})
	}
}

// keepDictionary is called when a response is interrupted.
func (r *request) keepDictionary() {
	if m, state := r.link.machine, &r.abbreviation; state.dictionary.decoded != nil && !state.isWithdrawn {
		m.interrupted = interruptedAbbreviation{r.link.options.Member, state.dictionary, m.now + resumeTimeout}
	}
}

// resumeAbbreviation is called before sending a LogRequest, whose first item the peer may send at once.
func (r *request) resumeAbbreviation() {
	if m := r.link.machine; m.now < m.interrupted.expiresAt && m.interrupted.member == r.link.options.Member {
		r.abbreviation.dictionary, m.interrupted = m.interrupted.dictionary, interruptedAbbreviation{}
		r.requestAbbreviation()
	}
}

// receiveDictionary takes item if it is a dictionary, which is a segment without headers.
func (r *request) receiveDictionary(item []byte, digest uint64) (isDictionary bool, err error) {
	segment, received := SplitSegment(item), &r.abbreviation.dictionary
	if !r.abbreviation.isRequested || len(segment.Headers) > 0 {
		return false, nil
	}
	received.digest = digest
	received.decoded, err = commit.DecodeDictionary(segment.Bodies)
	return true, err
}

// newBatch returns the segment in item. Without a dictionary, the store refuses an abbreviated one.
func (r *request) newBatch(item []byte) commit.Batch {
	batch := commit.Batch{Segment: SplitSegment(item)}
	if batch.Segment.IsAbbreviated() && canAbbreviate(batch.Segment) {
		batch.Dictionary = r.abbreviation.dictionary.decoded
	}
	return batch
}
