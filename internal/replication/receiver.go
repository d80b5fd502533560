package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/commit"
)

// receiver is the part of a link's state that assembles items and grants credit.
type receiver struct {
	receivedBytes, grantedLimit uint64
	receivedBacklogBytes        int64 // since the last complete checkpoint
	// recentBytes is the bytes received over about the last getWindowHorizon, as of recentAt.
	recentBytes uint64
	recentAt    time.Duration
	// bufferedBytes counts whole items that wait to be decoded or staged.
	bufferedBytes int
	item          *partialItem
	// resumable is the item that this link's requests offered to resume.
	resumable *partialItem
}

// partialItem is the start of a segment or snapshot chunk.
type partialItem struct {
	digest, length uint64
	bytes          []byte
	// member and expiresAt are set while the item waits for another request.
	member    string
	expiresAt time.Duration
}

// getWindowHorizon returns the time's worth of data that may be in flight. It lets the window almost double
// every round trip, and bounds both what a cut loses and how long other messages wait behind data.
func (l *Link) getWindowHorizon() time.Duration { return 2*l.roundTrip + 200*time.Millisecond }

func (l *Link) grantCredit() {
	window := min(max(l.recentBytes, minWindowBytes), maxBufferedBytes)
	limit := l.receivedBytes + min(window, uint64(max(0, maxBufferedBytes-l.bufferedBytes)))
	if limit >= l.grantedLimit+window/4 {
		l.grantedLimit = limit
		l.send(&Credit{Limit: limit})
	}
}

func (l *Link) countReceivedBytes(byteCount uint64) error {
	if l.receivedBytes += byteCount; l.receivedBytes > l.grantedLimit {
		return fmt.Errorf("%w: %d bytes of data exceed the credit of %d", ErrProtocol, l.receivedBytes, l.grantedLimit)
	}
	horizon := l.getWindowHorizon()
	remaining := float64(max(0, horizon-(l.machine.now-l.recentAt))) / float64(horizon)
	l.recentBytes, l.recentAt = uint64(float64(l.recentBytes)*remaining)+byteCount, l.machine.now
	return nil
}

func (l *Link) receiveData(data *Data) error {
	m := l.machine
	if err := l.countReceivedBytes(uint64(len(data.Bytes))); err != nil {
		return err
	}
	isSegment := len(l.unanswered) > 0 && l.unanswered[0].id == data.ID
	if !isSegment && (!m.snapshotImport.isReceivingFrom(l) || m.snapshotImport.requestID != data.ID) {
		return nil // sent before the peer received Cancel
	}
	item, err := l.assembleItem(data)
	if l.receivedBacklogBytes += int64(len(data.Bytes)); isSegment && err == nil {
		l.unanswered[0].remainingBytes = int64(data.FollowingBytes+data.Length-data.Offset) - int64(len(data.Bytes))
	}
	if item == nil {
		return err
	}
	if isSegment {
		return l.receiveSegment(item)
	}
	m.snapshotImport.chunks = append(m.snapshotImport.chunks, item)
	l.addBufferedBytes(len(item))
	return nil
}

func (l *Link) addBufferedBytes(byteCount int) {
	l.bufferedBytes += byteCount
	l.machine.bufferedBytes += byteCount
}

// assembleItem adds data to the current item, and returns the item once it is whole.
func (l *Link) assembleItem(data *Data) ([]byte, error) {
	if data.Length > MaxItemBytes {
		return nil, fmt.Errorf("%w: an item of %d bytes is above the limit of %d", ErrProtocol, data.Length, MaxItemBytes)
	}
	if l.item == nil && data.Offset > 0 && l.resumable != nil && uint64(len(l.resumable.bytes)) >= data.Offset {
		l.item = &partialItem{digest: l.resumable.digest, length: l.resumable.length, bytes: slices.Clip(l.resumable.bytes[:data.Offset])}
	} else if l.item == nil {
		l.item = &partialItem{digest: data.Digest, length: data.Length, bytes: make([]byte, 0, min(data.Length, readAheadBytes))}
	}
	item := l.item
	if data.Digest != item.digest || data.Length != item.length || data.Offset != uint64(len(item.bytes)) ||
		len(data.Bytes) == 0 || data.Offset+uint64(len(data.Bytes)) > item.length {
		l.item = nil
		return nil, fmt.Errorf("%w: %d bytes at offset %d do not continue an item with %d of %d bytes",
			ErrProtocol, len(data.Bytes), data.Offset, len(item.bytes), item.length)
	}
	if item.bytes = append(item.bytes, data.Bytes...); uint64(len(item.bytes)) < item.length {
		return nil, nil
	}
	l.item = nil
	l.forgetPartialItem(item.digest)
	if xxhash.Sum64(item.bytes) != item.digest {
		return nil, fmt.Errorf("%w: an item of %d bytes does not match its digest", ErrProtocol, item.length)
	}
	return item.bytes, nil
}

// keepPartialItem saves the current item for a later request to the same member.
func (l *Link) keepPartialItem() {
	m, item := l.machine, l.item
	if item == nil {
		return
	}
	l.item, item.member, item.expiresAt = nil, l.options.Member, m.now+resumeTimeout
	m.partialItems = slices.DeleteFunc(m.partialItems, func(kept *partialItem) bool { return kept.member == item.member })
	m.partialItems = append(m.partialItems, item)
	m.partialItems = slices.Delete(m.partialItems, 0, max(0, len(m.partialItems)-maxPartialItemCount))
}

func (l *Link) forgetPartialItem(digest uint64) {
	m := l.machine
	m.partialItems = slices.DeleteFunc(m.partialItems, func(kept *partialItem) bool { return kept.digest == digest })
	if l.resumable != nil && l.resumable.digest == digest {
		l.resumable = nil
	}
}

// getResumePoint returns the resume point for a request that is about to be sent. Only a request with
// none before it has one, so that at most one is in use.
func (l *Link) getResumePoint() ResumePoint {
	if len(l.unanswered) > 1 {
		return ResumePoint{}
	}
	l.resumable = nil
	for _, kept := range l.machine.partialItems {
		if kept.member == l.options.Member {
			l.resumable = kept
			return ResumePoint{Digest: kept.digest, Offset: uint64(len(kept.bytes))}
		}
	}
	return ResumePoint{}
}

// receiveSegment adds a segment to the oldest unanswered request, whose next commits it must hold.
func (l *Link) receiveSegment(item []byte) (err error) {
	answered := l.unanswered[0]
	arrived := &pendingSegment{request: answered, batch: commit.Batch{Segment: SplitSegment(item)}, itemBytes: len(item), arrivedAt: l.machine.now}
	if arrived.ranges, err = commit.DecodeRanges(arrived.batch.Segment.Headers); err != nil {
		return err
	}
	if arrived.size, err = arrived.batch.Segment.DecodeSize(); err != nil {
		return err
	}
	if len(arrived.ranges) == 0 {
		return fmt.Errorf("%w: a segment holds no commit", ErrProtocol)
	}
	for _, held := range arrived.ranges {
		if missing := answered.missing[held.Epoch]; held.First != missing.First || held.Last > missing.Last {
			return fmt.Errorf("%w: commits %d to %d of epoch %016x were not the next ones requested",
				ErrProtocol, held.First, held.Last, held.Epoch)
		}
	}
	for _, held := range arrived.ranges {
		missing := answered.missing[held.Epoch]
		missing.First = held.Last + 1
		if answered.missing[held.Epoch] = missing; missing.First > missing.Last {
			delete(answered.missing, held.Epoch)
		}
	}
	answered.segments = append(answered.segments, arrived)
	l.addBufferedBytes(len(item))
	l.addCounts(Counts{Received: int64(arrived.size.CommitCount)})
	if len(answered.missing) == 0 {
		l.unanswered, l.resumable = l.unanswered[1:], nil
		l.isSlow = l.isSlow && l.machine.now > answered.sentAt+ratePeriod
	}
	return nil
}
