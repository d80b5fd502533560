package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/commitlog"
)

// responder is the part of a link's state that answers the peer's requests.
type responder struct {
	responses            []*response // by order
	sentBytes, sendLimit uint64
	pacer
	lastAbbreviationRequest *AbbreviationRequest
	sentBacklogBytes        int64 // since the last complete checkpoint
}

// item is a segment or snapshot chunk to send, or a part of a large segment.
type item struct {
	bytes []byte
	// precedingBytes and followingBytes are the sizes of the other parts. The remaining fields describe the whole.
	precedingBytes, followingBytes int
	digest                         uint64
	commitCount                    int64
	isFinal                        bool // no abbreviation will replace it
}

func newItem(encoded []byte, commitCount int64) item {
	return item{bytes: encoded, digest: xxhash.Sum64(encoded), commitCount: commitCount}
}

// itemSource yields the items of one response.
type itemSource interface {
	// prepare reports whether readItem may be called, and can start what makes that so.
	prepare(link *Link) bool
	// readItem runs in a task, one call at a time.
	readItem(ctx context.Context) (next item, isLast bool, err error)
	// finishReading is called when that task has finished.
	finishReading()
	// estimateUnreadBytes returns the size of the items whose reading has not finished.
	estimateUnreadBytes() (byteCount int64, isKnown bool)
	// release is called once, while no task reads.
	release(m *Machine)
}

type response struct {
	id, order    uint64
	resume       ResumePoint
	source       itemSource
	abbreviation *responseAbbreviation // nil unless the peer has asked for it
	// items holds what is read and not sent, and offset the sent part of the first.
	items                             []item
	offset, queuedBytes               int
	isReading, isExhausted, isDropped bool
	// readErr ends the link, or the response with Pruned, once the items before it are sent.
	readErr error
}

func (r *response) isSmall() bool { return r.isExhausted && r.queuedBytes <= maxSmallResponseBytes }

func (l *Link) addResponse(id, order uint64, resume ResumePoint, source itemSource) error {
	if len(l.responses) >= maxResponseCount {
		return fmt.Errorf("%w: more than %d unanswered requests", ErrProtocol, maxResponseCount)
	}
	l.lostByPeer = nil
	l.responses = append(l.responses, &response{id: id, order: order, resume: resume, source: source})
	slices.SortStableFunc(l.responses, func(left, right *response) int { return cmp.Compare(left.order, right.order) })
	return nil
}

func (m *Machine) checkRequestedRanges(ranges []causal.Range) error {
	for index, requested := range ranges {
		last := causal.Dot{Epoch: requested.Epoch, Sequence: requested.Last}
		if !m.local.Covers(last) || index > 0 && requested.Epoch <= ranges[index-1].Epoch {
			return fmt.Errorf("%w: commit %s was not announced, or is requested out of order", ErrProtocol, last)
		}
	}
	if len(ranges) == 0 {
		return fmt.Errorf("%w: a request names no commit", ErrProtocol)
	}
	return nil
}

func (l *Link) receiveLogRequest(received *LogRequest) error {
	if err := l.machine.checkRequestedRanges(received.Ranges); err != nil {
		return err
	}
	if early := l.lastAbbreviationRequest; early != nil && early.ID == received.ID {
		defer l.receiveAbbreviationRequest(early)
	}
	return l.addResponse(received.ID, received.Order, received.Resume, &logSource{
		replica: l.machine.replica, ranges: received.Ranges, isHistory: received.Order == backfillOrder,
		isBacklog: !l.hasCompleted && !l.options.IsOutbound && !l.peerWaitsForHistory && received.Order != backfillOrder,
	})
}

func (l *Link) receiveCancel(cancel *Cancel) {
	if index := slices.IndexFunc(l.responses, func(queued *response) bool { return queued.id == cancel.ID }); index >= 0 {
		l.dropResponse(index)
	}
	for _, open := range l.machine.exports {
		if open.link == l && open.requestID == cancel.ID {
			open.isReleased = true
		}
	}
}

func (l *Link) dropResponses() {
	for len(l.responses) > 0 {
		l.dropResponse(0)
	}
}

func (l *Link) dropResponse(index int) {
	dropped := l.responses[index]
	l.responses = slices.Delete(l.responses, index, index+1)
	if dropped.isDropped = true; !dropped.isReading {
		dropped.source.release(l.machine)
	}
}

// respond sends as much data as the credit allows: small responses, and then the first of the others. It keeps
// readAheadBytes of that one ready, and one item of each other.
func (l *Link) respond() {
	for index := 0; index < len(l.responses); index++ {
		if l.responses[index].isSmall() && l.sendResponse(index) {
			index--
		}
	}
	for len(l.responses) > 0 {
		if !l.sendResponse(0) {
			break
		}
	}
	for index, queued := range l.responses {
		if queued.isExhausted {
			continue
		}
		if source, isLog := queued.source.(*logSource); isLog {
			source.measureIfSlow(l.machine)
		}
		if !queued.isReading && (len(queued.items) == 0 || index == 0 && queued.queuedBytes < readAheadBytes) && queued.source.prepare(l) {
			l.readNextItem(queued)
		}
	}
}

// sendResponse sends what the credit allows of a response, and reports whether that has ended it.
func (l *Link) sendResponse(index int) bool {
	current := l.responses[index]
	for len(current.items) > 0 && l.sentBytes < l.sendLimit && (current.isSmall() || l.machine.isDue(l.nextDataAt)) {
		l.sendData(current)
	}
	if !current.isExhausted || len(current.items) > 0 {
		return false
	}
	if l.dropResponse(index); errors.Is(current.readErr, commitlog.ErrPruned) {
		l.send(&Pruned{ID: current.id, Dots: l.machine.listPruned(current.source, current.readErr)})
	} else if current.readErr != nil {
		l.machine.Abort(l, fmt.Errorf("reading data for %s: %w", l.options.Member, current.readErr))
	}
	return true
}

func (l *Link) sendData(current *response) {
	sent := current.items[0]
	partEnd := sent.precedingBytes + len(sent.bytes)
	itemLength := uint64(partEnd + sent.followingBytes)
	if resume := current.resume; current.offset == 0 && resume.Digest == sent.digest && uint64(sent.precedingBytes) <= resume.Offset && resume.Offset < itemLength {
		if resume.Offset >= uint64(partEnd) {
			current.removeFirstItem()
			return
		}
		current.offset, current.resume = int(resume.Offset)-sent.precedingBytes, ResumePoint{}
	}
	// Several messages fit a window, so that credit returns evenly and a slow link is never silent for long.
	maxLength := min(max(l.peerWindowBytes/16, minDataBytes), dataBytes)
	if current.isSmall() {
		maxLength = dataBytes
	}
	length := int(min(uint64(len(sent.bytes)-current.offset), maxLength, l.sendLimit-l.sentBytes))
	unreadBytes, _ := current.source.estimateUnreadBytes()
	followingBytes := int64(current.abbreviation.estimateSentBytes(unreadBytes)) + int64(current.queuedBytes-len(sent.bytes)-sent.followingBytes)
	l.send(&Data{
		ID: current.id, Digest: sent.digest, Length: itemLength, Offset: uint64(sent.precedingBytes + current.offset),
		SentAtMillis:   l.machine.getTimestamp(),
		FollowingBytes: uint64(max(0, followingBytes)),
		Bytes:          sent.bytes[current.offset : current.offset+length],
	})
	l.sentBytes += uint64(length)
	l.paceData(length)
	l.sentBacklogBytes += int64(length)
	if current.offset += length; current.offset == len(sent.bytes) {
		if current.removeFirstItem(); sent.followingBytes == 0 {
			l.addCounts(Counts{Sent: sent.commitCount})
		}
	}
}

func (r *response) removeFirstItem() {
	r.queuedBytes -= len(r.items[0].bytes)
	r.items, r.offset = slices.Delete(r.items, 0, 1), 0
}

// readNextItem reads one item. The next is read while it is sent.
func (l *Link) readNextItem(current *response) {
	var next item
	var isLast bool
	var err error
	current.isReading = true
	l.machine.startTask(func(ctx context.Context) { next, isLast, err = current.source.readItem(ctx) }, func() {
		current.isReading = false
		current.source.finishReading()
		switch {
		case current.isDropped:
			current.source.release(l.machine)
		case err != nil:
			current.readErr, current.isExhausted = err, true
		default:
			current.items, current.isExhausted = append(current.items, next), isLast
			current.queuedBytes += len(next.bytes)
		}
	})
}
