package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/causal"
	"meshdb/internal/commitlog"
)

// responder is the part of a link's state that answers the peer's requests.
type responder struct {
	responses            []*response // oldest first; only the first is read and sent
	sentBytes, sendLimit uint64
	sentBacklogBytes     int64 // since the last complete checkpoint
}

// item is a segment or snapshot chunk to send.
type item struct {
	bytes       []byte
	digest      uint64
	commitCount int64
}

func newItem(encoded []byte, commitCount int64) item {
	return item{encoded, xxhash.Sum64(encoded), commitCount}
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
	id     uint64
	resume ResumePoint
	source itemSource
	// items holds what is read and not sent, and offset the sent part of the first.
	items                             []item
	offset, queuedBytes               int
	isReading, isExhausted, isDropped bool
}

func (l *Link) addResponse(id uint64, resume ResumePoint, source itemSource) error {
	if len(l.responses) > maxRequestCount {
		return fmt.Errorf("%w: more than %d unanswered requests", ErrProtocol, maxRequestCount+1)
	}
	l.lostByPeer = nil
	l.responses = append(l.responses, &response{id: id, resume: resume, source: source})
	return nil
}

func (l *Link) receiveLogRequest(received *LogRequest) error {
	for index, requested := range received.Ranges {
		last := causal.Dot{Epoch: requested.Epoch, Sequence: requested.Last}
		if !l.machine.local.Covers(last) || index > 0 && requested.Epoch <= received.Ranges[index-1].Epoch {
			return fmt.Errorf("%w: commit %s was not announced, or is requested out of order", ErrProtocol, last)
		}
	}
	if len(received.Ranges) == 0 {
		return fmt.Errorf("%w: a request names no commit", ErrProtocol)
	}
	return l.addResponse(received.ID, received.Resume, &logSource{replica: l.machine.replica, ranges: received.Ranges, requestedAt: l.machine.now})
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

// respond sends as much data as the credit allows, and keeps readAheadBytes more ready.
func (l *Link) respond() {
	for len(l.responses) > 0 {
		current := l.responses[0]
		for len(current.items) > 0 && l.sentBytes < l.sendLimit {
			l.sendData(current)
		}
		if source, isLog := current.source.(*logSource); isLog && !current.isExhausted {
			source.measureIfSlow(l.machine)
		}
		if !current.isExhausted && !current.isReading && current.queuedBytes < readAheadBytes && current.source.prepare(l) {
			l.readNextItem(current)
		}
		if !current.isExhausted || len(current.items) > 0 {
			return
		}
		l.dropResponse(0)
	}
}

func (l *Link) sendData(current *response) {
	sent := current.items[0]
	if current.offset == 0 && current.resume.Digest == sent.digest && current.resume.Offset < uint64(len(sent.bytes)) {
		current.offset, current.resume = int(current.resume.Offset), ResumePoint{}
	}
	length := int(min(uint64(len(sent.bytes)-current.offset), dataBytes, l.sendLimit-l.sentBytes))
	unreadBytes, _ := current.source.estimateUnreadBytes()
	l.send(&Data{
		ID: current.id, Digest: sent.digest, Length: uint64(len(sent.bytes)), Offset: uint64(current.offset),
		FollowingBytes: uint64(unreadBytes) + uint64(current.queuedBytes-len(sent.bytes)),
		Bytes:          sent.bytes[current.offset : current.offset+length],
	})
	l.sentBytes += uint64(length)
	l.sentBacklogBytes += int64(length)
	if current.offset += length; current.offset == len(sent.bytes) {
		current.items, current.offset = slices.Delete(current.items, 0, 1), 0
		current.queuedBytes -= len(sent.bytes)
		l.addCounts(Counts{Sent: sent.commitCount})
	}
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
		case errors.Is(err, commitlog.ErrPruned):
			l.send(&Pruned{ID: current.id})
			l.dropResponse(0)
		case err != nil:
			l.machine.Abort(l, fmt.Errorf("reading data for %s: %w", l.options.Member, err))
		default:
			current.items, current.isExhausted = append(current.items, next), isLast
			current.queuedBytes += len(next.bytes)
		}
	})
}
