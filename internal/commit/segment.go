package commit

import "meshdb/internal/causal"

// SegmentOperationCount is the number of operations at which a writer closes a segment. A segment holds
// whole commits, so it can be larger.
const SegmentOperationCount = 16384

// Segment is a self-verifying sequence of commits in causal order: the unit of the log and of the wire.
// Within a segment, the commits of one epoch are consecutive.
type Segment struct {
	// Headers holds the format version, each epoch's range and first PreviousHash, every header, and
	// a digest of each epoch's last Hash.
	Headers []byte
	// Bodies holds every commit's Body. It does not depend on the headers, so a large commit's body
	// can be encoded before its parents are known.
	Bodies []byte
}

// Batch is a sequence of sealed commits in causal order.
type Batch struct {
	Commits []Commit
	// Segment, if not nil, encodes exactly Commits, which saves encoding them again for the log.
	Segment *Segment
}

// EncodeSegment encodes sealed commits.
func EncodeSegment(commits []Commit) *Segment {
	return &Segment{Headers: EncodeHeaders(commits), Bodies: EncodeBodies(commits)}
}

// EncodeHeaders returns Segment.Headers for sealed commits.
func EncodeHeaders(commits []Commit) []byte { panic("unimplemented") }

// EncodeBodies returns Segment.Bodies. It reads only each commit's Body and OperationCount.
func EncodeBodies(commits []Commit) []byte { panic("unimplemented") }

// DecodeRanges returns the commits in Segment.Headers by epoch, without decompressing anything.
func DecodeRanges(headers []byte) ([]causal.Range, error) { panic("unimplemented") }

// DecodeHeaders returns the headers in Segment.Headers, unverified.
func DecodeHeaders(headers []byte) ([]Header, error) { panic("unimplemented") }

// Decode returns the sealed commits of s. It fails unless every operation is well formed and the
// recomputed hash chains match the digest. The result does not alias s.
func (s *Segment) Decode() ([]Commit, error) { panic("unimplemented") }
