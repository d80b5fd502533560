package replication

import (
	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
)

// SegmentStreamer is a Replica that reads a large segment in parts, so that the memory of a response does not depend on the
// size of its commits. statesync.Replica documents the methods.
type SegmentStreamer interface {
	StreamSegments(ranges []causal.Range, visit func(*commit.Segment) error, visitParts func([]byte, commitlog.BodyParts) error) error
	StreamHistory(ranges []causal.Range, visit func(*commit.Segment) error, visitParts func([]byte, commitlog.BodyParts) error) error
}

// scanItemParts passes the item of a segment to visit in parts. It reads bodies twice, because every Data has the item's digest.
func scanItemParts(headers []byte, bodies commitlog.BodyParts, visit func(item) error) error {
	segment := &commit.Segment{Headers: headers}
	size, err := segment.DecodeSize()
	if err != nil {
		return err
	}
	part, digest := item{bytes: EncodeSegment(segment), commitCount: int64(size.CommitCount), isFinal: true}, xxhash.New()
	addBytes := func(added []byte) error {
		part.followingBytes += len(added)
		_, err := digest.Write(added)
		return err
	}
	_, _ = digest.Write(part.bytes) // it cannot fail
	if err := bodies(addBytes); err != nil {
		return err
	}
	part.digest = digest.Sum64()
	if err := visit(part); err != nil {
		return err
	}
	return bodies(func(next []byte) error {
		part.precedingBytes, part.followingBytes, part.bytes = part.precedingBytes+len(part.bytes), part.followingBytes-len(next), next
		return visit(part)
	})
}

// measureLog passes the size of each segment in ranges, or of each of its parts, to visit.
func measureLog(replica Replica, ranges []causal.Range, visit func(byteCount int) error) error {
	visitSegment := func(segment *commit.Segment) error { return visit(len(segment.Headers) + len(segment.Bodies)) }
	streamer, canStream := replica.(SegmentStreamer)
	if !canStream {
		return replica.ReadSegments(ranges, visitSegment)
	}
	return streamer.StreamSegments(ranges, visitSegment, func(headers []byte, bodies commitlog.BodyParts) error {
		if err := visit(len(headers)); err != nil {
			return err
		}
		return bodies(func(part []byte) error { return visit(len(part)) })
	})
}
