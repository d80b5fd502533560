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
	link *Link

	responses            []*response      // by order
	values               []*OutgoingValue // by ID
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

func (r *responder) addResponse(id, order uint64, resume ResumePoint, source itemSource) error {
	if len(r.responses) >= maxResponseCount {
		return fmt.Errorf("%w: more than %d unanswered requests", ErrProtocol, maxResponseCount)
	}
	r.link.comparison.lostByPeer = nil
	r.responses = append(r.responses, &response{id: id, order: order, resume: resume, source: source})
	slices.SortStableFunc(r.responses, func(left, right *response) int { return cmp.Compare(left.order, right.order) })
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

func (r *responder) receiveLogRequest(received *LogRequest) error {
	if err := r.link.machine.checkRequestedRanges(received.Ranges); err != nil {
		return err
	}
	if r.link.options.IsPeerScoped && !r.link.scopeExchange.isTailRequest(received) {
		r.link.machine.refreshAndScheduleAnnouncement() // sends the base that has the commits
		r.link.send(&Pruned{ID: received.ID})
		return nil
	}
	if early := r.lastAbbreviationRequest; early != nil && early.ID == received.ID {
		defer r.receiveAbbreviationRequest(early)
	}
	return r.addResponse(received.ID, received.Order, received.Resume, &logSource{
		replica: r.link.machine.replica, ranges: received.Ranges, isHistory: received.Order == backfillOrder,
		isBacklog: !r.link.checkpoint.hasCompleted && !r.link.options.IsOutbound && !r.link.peerWaitsForHistory && received.Order != backfillOrder &&
			!r.link.scopeExchange.isActive(),
	})
}

func (r *responder) receiveCancel(cancel *Cancel) {
	if index := slices.IndexFunc(r.responses, func(queued *response) bool { return queued.id == cancel.ID }); index >= 0 {
		r.dropResponse(index)
	}
	for _, open := range r.link.machine.exports {
		if open.link == r.link && open.requestID == cancel.ID {
			open.isReleased = true
		}
	}
}

func (r *responder) dropResponses() {
	for len(r.responses) > 0 {
		r.dropResponse(0)
	}
}

func (r *responder) dropResponse(index int) {
	dropped := r.responses[index]
	r.responses = slices.Delete(r.responses, index, index+1)
	if dropped.isDropped = true; !dropped.isReading {
		dropped.source.release(r.link.machine)
	}
}

// respond sends as much data as the credit allows: small responses, the first of the others, awaited values, history, and
// other values. It keeps readAheadBytes of the first response ready, and one item of each other.
func (r *responder) respond() {
	for index := 0; index < len(r.responses); index++ {
		if r.responses[index].isSmall() && r.sendResponse(index) {
			index--
		}
	}
	r.sendResponsesThrough(backfillOrder - 1)
	r.sendValues(true)
	r.sendResponsesThrough(backfillOrder)
	r.sendValues(false)
	for index, queued := range r.responses {
		if queued.isExhausted {
			continue
		}
		if source, isLog := queued.source.(*logSource); isLog {
			source.measureIfSlow(r.link.machine)
		}
		if !queued.isReading && (len(queued.items) == 0 || index == 0 && queued.queuedBytes < readAheadBytes) && queued.source.prepare(r.link) {
			r.readNextItem(queued)
		}
	}
}

func (r *responder) sendResponsesThrough(lastOrder uint64) {
	for len(r.responses) > 0 && r.responses[0].order <= lastOrder {
		if !r.sendResponse(0) {
			return
		}
	}
}

// getMaxDataLength lets several messages fit a window, so that credit returns evenly and a slow link is never silent for long.
func (r *responder) getMaxDataLength() uint64 {
	return min(max(r.peerWindowBytes/16, minDataBytes), dataBytes)
}

// sendResponse sends what the credit allows of a response, and reports whether that has ended it.
func (r *responder) sendResponse(index int) bool {
	current := r.responses[index]
	for len(current.items) > 0 && r.sentBytes < r.sendLimit && (current.isSmall() || r.link.machine.isDue(r.nextDataAt)) {
		r.sendData(current)
	}
	if !current.isExhausted || len(current.items) > 0 {
		return false
	}
	if r.dropResponse(index); errors.Is(current.readErr, commitlog.ErrPruned) {
		r.link.send(&Pruned{ID: current.id, Dots: r.link.machine.listPruned(current.source, current.readErr)})
	} else if current.readErr != nil {
		r.link.machine.Abort(r.link, fmt.Errorf("reading data for %s: %w", r.link.options.Member, current.readErr))
	}
	return true
}

func (r *responder) sendData(current *response) {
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
	maxLength := r.getMaxDataLength()
	if current.isSmall() {
		maxLength = dataBytes
	}
	length := int(min(uint64(len(sent.bytes)-current.offset), maxLength, r.sendLimit-r.sentBytes))
	unreadBytes, _ := current.source.estimateUnreadBytes()
	followingBytes := int64(current.abbreviation.estimateSentBytes(unreadBytes)) + int64(current.queuedBytes-len(sent.bytes)-sent.followingBytes)
	r.link.send(&Data{
		ID: current.id, Digest: sent.digest, Length: itemLength, Offset: uint64(sent.precedingBytes + current.offset),
		SentAtMillis:   r.link.machine.getTimestamp(),
		FollowingBytes: uint64(max(0, followingBytes)),
		Bytes:          sent.bytes[current.offset : current.offset+length],
	})
	r.sentBytes += uint64(length)
	r.paceData(length)
	r.sentBacklogBytes += int64(length)
	if current.offset += length; current.offset == len(sent.bytes) {
		if current.removeFirstItem(); sent.followingBytes == 0 {
			r.link.addCounts(Counts{Sent: sent.commitCount})
		}
	}
}

func (r *response) removeFirstItem() {
	r.queuedBytes -= len(r.items[0].bytes)
	r.items, r.offset = slices.Delete(r.items, 0, 1), 0
}

// readNextItem reads one item. The next is read while it is sent.
func (r *responder) readNextItem(current *response) {
	var next item
	var isLast bool
	var err error
	current.isReading = true
	r.link.machine.startTask(func(ctx context.Context) { next, isLast, err = current.source.readItem(ctx) }, func() {
		current.isReading = false
		current.source.finishReading()
		switch {
		case current.isDropped:
			current.source.release(r.link.machine)
		case err != nil:
			current.readErr, current.isExhausted = err, true
		default:
			current.items, current.isExhausted = append(current.items, next), isLast
			current.queuedBytes += len(next.bytes)
		}
	})
}
