package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
)

// receiver is the part of a link's state that assembles items.
type receiver struct {
	link *Link

	receivedBytes, grantedLimit uint64
	lastDataMillis              uint64
	receivedBacklogBytes        int64 // since the last complete checkpoint
	// bufferedBytes counts whole items that wait to be decoded or staged.
	bufferedBytes int
	hasBeenFast   bool // see considerAbbreviation
}

// assembly is the item of one response that is arriving.
type assembly struct {
	item *partialItem
	// resumable is the item that the request offered to resume.
	resumable    *partialItem
	abbreviation requestAbbreviation
}

// partialItem is the start of a segment or snapshot chunk.
type partialItem struct {
	digest, length uint64
	bytes          []byte
	// member and expiresAt are set while the item waits for another request.
	member    string
	expiresAt time.Duration
}

// consumeCredit takes the arrival of byteCount bytes of a Data or ValueData.
func (r *receiver) consumeCredit(byteCount int, sentAtMillis uint64, isWindowLimited bool) error {
	if r.receivedBytes += uint64(byteCount); r.receivedBytes > r.grantedLimit {
		return fmt.Errorf("%w: %d bytes of data exceed the credit of %d", ErrProtocol, r.receivedBytes, r.grantedLimit)
	}
	r.lastDataMillis = sentAtMillis
	r.link.window.adjustWindow(sentAtMillis, byteCount, minQueueDelayTarget, isWindowLimited)
	return nil
}

func (r *receiver) receiveData(data *Data) error {
	if err := r.consumeCredit(len(data.Bytes), data.SentAtMillis, data.Length > maxSmallResponseBytes); err != nil {
		return err
	}
	r.receivedBacklogBytes += int64(len(data.Bytes))
	if answered := r.link.requester.findUnanswered(data.ID); answered != nil {
		item, err := r.assembleItem(&answered.assembly, data)
		answered.remainingBytes = int64(data.FollowingBytes+data.Length-data.Offset) - int64(len(data.Bytes))
		if r.considerAbbreviation(answered, len(data.Bytes)); item == nil {
			return err
		}
		return r.receiveSegment(answered, item, data.Digest)
	}
	if history := r.link.machine.backfill; history.isReceivingFrom(r.link) && history.requestID == data.ID {
		return history.receiveData(data)
	}
	if download := r.link.machine.findScopeImport(r.link); download != nil && download.requestID == data.ID && !download.isStopped {
		return download.receiveData(data)
	}
	current := r.link.machine.snapshotImport
	if !current.isReceivingFrom(r.link) || current.requestID != data.ID {
		return nil // sent before the peer received Cancel
	}
	return current.receiveData(data)
}

func (r *receiver) addBufferedBytes(byteCount int) {
	r.bufferedBytes += byteCount
	r.link.machine.bufferedBytes += byteCount
}

// assembleItem adds data to the current item, and returns the item once it is whole.
func (r *receiver) assembleItem(a *assembly, data *Data) ([]byte, error) {
	if data.Length > MaxItemBytes {
		return nil, fmt.Errorf("%w: an item of %d bytes is above the limit of %d", ErrProtocol, data.Length, MaxItemBytes)
	}
	if a.item == nil && data.Offset > 0 && a.resumable != nil && uint64(len(a.resumable.bytes)) >= data.Offset {
		a.item = &partialItem{digest: a.resumable.digest, length: a.resumable.length, bytes: slices.Clip(a.resumable.bytes[:data.Offset])}
		if data.Offset == uint64(len(a.resumable.bytes)) {
			a.item.bytes, a.resumable.bytes = a.resumable.bytes, a.item.bytes // only one request can append in place
		}
	} else if a.item == nil {
		a.item = &partialItem{digest: data.Digest, length: data.Length, bytes: make([]byte, 0, min(data.Length, readAheadBytes))}
	}
	item := a.item
	if data.Digest != item.digest || data.Length != item.length || data.Offset != uint64(len(item.bytes)) ||
		len(data.Bytes) == 0 || data.Offset+uint64(len(data.Bytes)) > item.length {
		a.item = nil
		return nil, fmt.Errorf("%w: %d bytes at offset %d do not continue an item with %d of %d bytes",
			ErrProtocol, len(data.Bytes), data.Offset, len(item.bytes), item.length)
	}
	if item.bytes = append(wire.GrowToward(item.bytes, len(data.Bytes), int(item.length)), data.Bytes...); uint64(len(item.bytes)) < item.length {
		return nil, nil
	}
	a.item = nil
	r.link.machine.partialItems = slices.DeleteFunc(r.link.machine.partialItems, func(kept *partialItem) bool { return kept.digest == item.digest })
	if xxhash.Sum64(item.bytes) != item.digest {
		return nil, fmt.Errorf("%w: an item of %d bytes does not match its digest", ErrProtocol, item.length)
	}
	return item.bytes, nil
}

// keepPartialItem saves the current item for a later request to the same member.
func (r *receiver) keepPartialItem(a *assembly) {
	m, item := r.link.machine, a.item
	if item == nil || item.length <= maxSmallResponseBytes {
		return
	}
	a.item, item.member, item.expiresAt = nil, r.link.options.Member, m.now+resumeTimeout
	m.addPartialItem(item)
}

func (m *Machine) addPartialItem(item *partialItem) {
	m.dropPartialItem(item.member)
	m.partialItems = append(m.partialItems, item)
	m.partialItems = slices.Delete(m.partialItems, 0, max(0, len(m.partialItems)-maxPartialItemCount))
}

func (m *Machine) dropPartialItem(member string) {
	m.partialItems = slices.DeleteFunc(m.partialItems, func(kept *partialItem) bool { return kept.member == member })
}

// PartialItem is the start of an item from Member, which a driver can keep for longer than a machine does.
type PartialItem struct {
	Member         string
	Digest, Length uint64
	Bytes          []byte
}

// expirePartialItems drops the items that have expired, or all of them. It outputs those whose member has no link that could
// have resumed them.
func (m *Machine) expirePartialItems(dropsAll bool) {
	m.partialItems = slices.DeleteFunc(m.partialItems, func(kept *partialItem) bool {
		if !dropsAll && !m.isDue(kept.expiresAt) {
			return false
		}
		if !slices.ContainsFunc(m.links, func(link *Link) bool { return link.options.Member == kept.member }) {
			m.output.ExpiredItems = append(m.output.ExpiredItems, PartialItem{kept.member, kept.digest, kept.length, kept.bytes})
		}
		return true
	})
}

// RestorePartialItem takes an element of Output.ExpiredItems, of this or an earlier machine, before a link to its member opens.
func (m *Machine) RestorePartialItem(now time.Duration, restored PartialItem) {
	if !slices.ContainsFunc(m.partialItems, func(kept *partialItem) bool { return kept.member == restored.Member }) {
		m.addPartialItem(&partialItem{restored.Digest, restored.Length, restored.Bytes, restored.Member, now + resumeTimeout})
	}
}

// getResumePoint returns the resume point for a request that is about to be sent.
func (r *receiver) getResumePoint(a *assembly) ResumePoint {
	for _, kept := range r.link.machine.partialItems {
		if kept.member == r.link.options.Member {
			a.resumable = kept
			return ResumePoint{Digest: kept.digest, Offset: uint64(len(kept.bytes))}
		}
	}
	return ResumePoint{}
}

func (r *receiver) receiveSegment(answered *request, item []byte, digest uint64) error {
	if isDictionary, err := answered.receiveDictionary(item, digest); isDictionary {
		return err
	}
	if arrived, err := answered.addSegment(item, digest); err != nil {
		return err
	} else if answered.isLive() {
		r.link.machine.observeLiveSegment(arrived)
	}
	r.addBufferedBytes(len(item))
	if r.link.machine.mayDecode = true; len(answered.missing) == 0 {
		answered.unassign()
		r.link.requester.isSlow = r.link.requester.isSlow && r.link.machine.now > answered.sentAt+ratePeriod
		r.link.requester.unmerged = append(r.link.requester.unmerged, answered)
	}
	return nil
}

// addSegment adds the segment in item, which must hold the request's next commits.
func (r *request) addSegment(item []byte, digest uint64) (*pendingSegment, error) {
	arrived := &pendingSegment{request: r, batch: r.newBatch(item), item: item, digest: digest, arrivedAt: r.link.machine.now}
	if err := arrived.decodeSummary(); err != nil {
		return nil, err
	}
	if len(arrived.ranges) == 0 {
		return nil, fmt.Errorf("%w: a segment holds no commit", ErrProtocol)
	}
	for _, held := range arrived.ranges {
		if missing := r.missing[held.Epoch]; held.First != missing.First || held.Last > missing.Last {
			return nil, fmt.Errorf("%w: commits %d to %d of epoch %016x were not the next ones requested",
				ErrProtocol, held.First, held.Last, held.Epoch)
		}
	}
	for _, held := range arrived.ranges {
		r.removeMissing(held.Epoch, held.Last)
	}
	r.segments = append(r.segments, arrived)
	r.link.addCounts(Counts{Received: int64(arrived.size.CommitCount)})
	return arrived, nil
}

// decodeSummary sets the segment's ranges and size.
func (s *pendingSegment) decodeSummary() (err error) {
	if s.ranges, err = commit.DecodeRanges(s.batch.Segment.Headers); err == nil {
		s.size, err = s.batch.Segment.DecodeSize()
	}
	return err
}
