package commit

import (
	"crypto/sha256"
	"errors"
	"hash"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// OmittedBody describes a body that is too large for memory, and so is processed in parts.
type OmittedBody struct {
	ByteCount int
	Tables    []TableID // distinct
	digest    hash.Hash
}

// AddPart adds the next whole operations of the body, and returns their number.
func (b *OmittedBody) AddPart(operations []byte) (operationCount int) {
	if b.digest == nil {
		b.digest = sha256.New()
	}
	b.digest.Write(operations)
	b.ByteCount += len(operations)
	for reader := wire.NewReader(operations); len(reader.Remaining()) > 0; operationCount++ {
		table, _, _ := ReadEnvelope(&reader)
		if index, found := slices.BinarySearch(b.Tables, table); !found {
			b.Tables = slices.Insert(b.Tables, index, table)
		}
	}
	return operationCount
}

// GetDigest is HashBody for the parts, of which there is at least one.
func (b *OmittedBody) GetDigest() [sha256.Size]byte { return [sha256.Size]byte(b.digest.Sum(nil)) }

// GetBodyBytes returns the length of the body, omitted or not.
func (c *Commit) GetBodyBytes() int {
	if c.Omitted != nil {
		return c.Omitted.ByteCount
	}
	return len(c.Body)
}

// CanDecodeInParts reports whether s is one commit with several operations.
func (s *Segment) CanDecodeInParts() bool {
	size, err := s.DecodeSize()
	return err == nil && size.CommitCount == 1 && size.OperationCount > 1
}

// IsLargeCommit reports whether s can be decoded in parts, and takes much memory otherwise.
func (s *Segment) IsLargeCommit() bool {
	return Batch{Segment: s}.GetDecodedBytes() > LargeApplyBytes/2 && s.CanDecodeInParts()
}

// PartCoderCount is small because each encoder or decoder takes several times the memory of its part.
const PartCoderCount = 3

// VerifyCommits is Decode, except that it omits the body if IsLargeCommit.
func (s *Segment) VerifyCommits() ([]Commit, error) {
	if !s.IsLargeCommit() {
		return s.Decode()
	}
	return s.DecodeInParts(PartCoderCount, func(*Commit) error { return nil })
}

// DecodeInParts is Decode if CanDecodeInParts. It omits the body, and passes it to visit in parts of workerCount chunks. The
// parts are well formed, but verified only once it has returned nil.
func (s *Segment) DecodeInParts(workerCount int, visit func(part *Commit) error) ([]Commit, error) {
	reader, whole := wire.NewReader(s.Headers), Commit{Omitted: new(OmittedBody)}
	segmentSummary, err := readSummary(&reader)
	if err != nil {
		return nil, wrapSegmentError(err)
	}
	_, headerErr := readHeaders(&reader, &segmentSummary, func(int) *Header { return &whole.Header })
	chunks, chunkErr := readChunks(s.Bodies, segmentSummary.size, chunkAsColumns)
	if err := errors.Join(headerErr, chunkErr); err != nil {
		return nil, wrapSegmentError(err)
	}
	for group := range slices.Chunk(chunks, workerCount) {
		part, byteCount := &Commit{Header: whole.Header}, 0
		for index := range group {
			group[index].offset, byteCount = byteCount, byteCount+group[index].byteCount
		}
		if part.Body, err = decodeChunks(group, byteCount, workerCount); err != nil {
			return nil, wrapSegmentError(err)
		}
		part.OperationCount = whole.Omitted.AddPart(part.Body)
		if err := visit(part); err != nil {
			return nil, err
		}
	}
	if whole.Seal(segmentSummary.previousHashes[0], whole.Omitted.GetDigest()); digestHashes([]causal.Hash{whole.Hash}) != segmentSummary.digest {
		return nil, wrapSegmentError(errDigestMismatch)
	}
	return []Commit{whole}, wrapSegmentError(whole.Validate())
}

var errDigestMismatch = errors.New("the hash chains do not match the digest")
