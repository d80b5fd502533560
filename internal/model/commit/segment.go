package commit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit/entropy"
)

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
	// packed, if not nil, is the result of Pack, of which Headers and Bodies are parts.
	packed []byte
}

// Pack returns the length of Headers, Headers and Bodies in one buffer, which the caller must not modify.
func (s *Segment) Pack() []byte {
	if s.packed != nil {
		return s.packed
	}
	packed := make([]byte, 0, binary.MaxVarintLen32+len(s.Headers)+len(s.Bodies))
	return append(wire.AppendBytes(packed, s.Headers), s.Bodies...)
}

// ClonePacked returns an immutable copy of s, for which Pack copies nothing.
func (s *Segment) ClonePacked() *Segment {
	packed := s.Pack()
	reader := wire.NewReader(packed)
	return &Segment{Headers: reader.ReadBytes(), Bodies: reader.Remaining(), packed: packed}
}

// Batch is a sequence of sealed commits in causal order.
type Batch struct {
	// Commits is nil if Segment has not been decoded.
	Commits []Commit
	// Segment, if not nil, encodes exactly Commits, which saves encoding them again for the log.
	Segment *Segment
	// Dictionary is set if Segment is abbreviated. Such a batch must be expanded before a store gets it.
	Dictionary *Dictionary
}

// Decode returns b with its Commits, using up to workerCount goroutines.
func (b Batch) Decode(workerCount int) (_ Batch, err error) {
	if b.Commits == nil && b.Segment != nil {
		b.Commits, err = b.Segment.decodeOnWorkers(workerCount)
	}
	return b, err
}

// GetDecodedBytes returns the memory of b's commits, without decoding them. It is 0 if Decode will fail at once.
func (b Batch) GetDecodedBytes() int { return b.GetSize().DecodedBytes }

// GetSize measures b's commits, without decoding them. It is zero if Decode will fail at once.
func (b Batch) GetSize() (size Size) {
	if b.Segment != nil {
		size, _ = b.Segment.DecodeSize()
		return size
	}
	for index := range b.Commits {
		size.addCommit(&b.Commits[index])
	}
	return size
}

// EncodeSegment encodes sealed commits.
func EncodeSegment(commits []Commit) *Segment {
	return &Segment{Headers: EncodeHeaders(commits), Bodies: EncodeBodies(commits)}
}

// Size is what decoding a segment yields.
type Size struct {
	CommitCount, OperationCount int
	// HeaderBytes is the memory of the headers' variable-length fields, and BodyBytes that of the bodies.
	HeaderBytes, BodyBytes int
	// DecodedBytes is the memory of the result of Decode.
	DecodedBytes int
}

const commitBytes = int(unsafe.Sizeof(Commit{}))

func (s *Size) addCommit(c *Commit) {
	headerBytes := c.countVariableBytes()
	s.CommitCount++
	s.OperationCount += c.OperationCount
	s.HeaderBytes += headerBytes
	s.BodyBytes += c.GetBodyBytes()
	s.DecodedBytes += commitBytes + headerBytes + c.GetBodyBytes()
}

// GetWeight measures c in operations, counting an empty commit as one and a large one by its bytes. A
// writer that closes a segment when the weights reach SegmentOperationCount stays within the limits of
// Decode, provided that every commit passes Validate.
func (c *Commit) GetWeight() int {
	return max(1, c.OperationCount, (c.GetBodyBytes()+c.countVariableBytes())/bytesPerWeight)
}

// DecodeSize returns the size of s, for memory budgeting, without decompressing anything or reading
// s.Bodies. Decode fails unless the commits have exactly this size.
func (s *Segment) DecodeSize() (Size, error) {
	reader := wire.NewReader(s.Headers)
	size, _, err := readSize(&reader)
	return size, wrapSegmentError(err)
}

// EncodeHeaders returns Segment.Headers for sealed commits.
func EncodeHeaders(commits []Commit) []byte {
	segmentSummary, epochIndexes := summarizeCommits(commits)
	encoder := headerEncoder{headerModel: newHeaderModel(segmentSummary.ranges), writer: entropy.NewWriter()}
	encoded := segmentSummary.encode()
	if len(segmentSummary.ranges) > 1 && len(commits) >= minInterleavedCommitCount {
		encoded = append(encoded, interleavedMarker)
		encoder.rankEpochs()
	}
	for index := range commits {
		encoder.writeHeader(&commits[index].Header, epochIndexes[index])
	}
	return encoder.writer.Finish(encoded)
}

// DecodeRanges returns the commits in Segment.Headers by epoch, without decompressing anything.
func DecodeRanges(headers []byte) ([]causal.Range, error) {
	reader := wire.NewReader(headers)
	segmentSummary, err := readSummary(&reader)
	return segmentSummary.ranges, wrapSegmentError(err)
}

// DecodeHeaders returns the headers in Segment.Headers, unverified.
func DecodeHeaders(headers []byte) ([]Header, error) {
	reader := wire.NewReader(headers)
	segmentSummary, err := readSummary(&reader)
	if err != nil {
		return nil, wrapSegmentError(err)
	}
	result := make([]Header, segmentSummary.size.CommitCount)
	if _, err := readHeaders(&reader, &segmentSummary, func(index int) *Header { return &result[index] }); err != nil {
		return nil, wrapSegmentError(err)
	}
	return result, nil
}

// Decode returns the sealed commits of s. It fails unless every operation is well formed and the
// recomputed hash chains match the digest. The result does not alias s.
func (s *Segment) Decode() ([]Commit, error) { return s.decodeOnWorkers(concurrent.CountCores()) }

func (s *Segment) decodeOnWorkers(workerCount int) ([]Commit, error) {
	commits, err := s.decodeCommits(workerCount)
	if err != nil {
		return nil, wrapSegmentError(err)
	}
	return commits, nil
}

// ErrInvalidSegment is wrapped by every error from decoding a segment.
var ErrInvalidSegment = errors.New("invalid segment")

func wrapSegmentError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidSegment, err)
}

func (s *Segment) decodeCommits(workerCount int) ([]Commit, error) {
	reader := wire.NewReader(s.Headers)
	segmentSummary, err := readSummary(&reader)
	if err != nil {
		return nil, err
	}
	chunks, err := readChunks(s.Bodies, segmentSummary.size, chunkAsColumns)
	if err != nil {
		return nil, err
	}
	return assembleCommits(reader, &segmentSummary, chunks, workerCount)
}

// assembleCommits decodes the header stream in reader and the chunks, and verifies the hash chains.
func assembleCommits(reader wire.Reader, segmentSummary *summary, chunks []encodedChunk, workerCount int) ([]Commit, error) {
	commits := make([]Commit, segmentSummary.size.CommitCount)
	epochIndexes, err := readHeaders(&reader, segmentSummary, func(index int) *Header { return &commits[index].Header })
	if err != nil {
		return nil, err
	}
	bodies, err := decodeChunks(chunks, segmentSummary.size.BodyBytes, workerCount)
	if err != nil {
		return nil, err
	}
	bodyReader, chainHashes := wire.NewReader(bodies), slices.Clone(segmentSummary.previousHashes)
	for index := range commits {
		c, chainHash := &commits[index], &chainHashes[epochIndexes[index]]
		if c.Body = readBody(&bodyReader, c.OperationCount); len(c.Body) > MaxBodyBytes {
			return nil, c.Validate()
		}
		c.Seal(*chainHash, HashBody(c.Body))
		*chainHash = c.Hash
	}
	if digestHashes(chainHashes) != segmentSummary.digest {
		return nil, errDigestMismatch
	}
	return commits, nil
}

// readBody consumes operationCount valid operations, and returns their bytes or nil if there are none.
func readBody(reader *wire.Reader, operationCount int) []byte {
	if operationCount == 0 {
		return nil
	}
	remaining := reader.Remaining()
	for range operationCount {
		ReadEnvelope(reader)
	}
	length := len(remaining) - len(reader.Remaining())
	return remaining[:length:length]
}

// readHeaders decodes each header into getHeader(index), validates it, checks the headers against
// segmentSummary, and returns for each the index of its epoch's range.
func readHeaders(input *wire.Reader, segmentSummary *summary, getHeader func(index int) *Header) ([]int32, error) {
	size, model := segmentSummary.size, newHeaderModel(segmentSummary.ranges)
	if remaining := input.Remaining(); len(remaining) > 0 && remaining[0] == interleavedMarker {
		input.ReadUint8()
		model.rankEpochs()
	}
	decoder := headerDecoder{
		headerModel:    model,
		reader:         entropy.NewReader(input, getHeaderIntegerLimit(size), size.HeaderBytes),
		parents:        make([]causal.Dot, segmentSummary.parentCount),
		remainingBytes: size.HeaderBytes,
	}
	epochIndexes, operationCount := make([]int32, size.CommitCount), int64(0)
	var err error
	for index := 0; index < size.CommitCount && err == nil && !decoder.reader.HasFailed(); index++ {
		header := getHeader(index)
		decoder.readHeader(header)
		epochIndexes[index], operationCount = int32(decoder.epochIndex), operationCount+int64(header.OperationCount)
		if !decoder.reader.HasFailed() {
			err = header.Validate()
		}
	}
	if streamErr := cmp.Or(decoder.reader.Finish(), input.Finish()); err == nil && streamErr != nil {
		err = fmt.Errorf("headers: %w", streamErr)
	}
	if err == nil && (operationCount != int64(size.OperationCount) || !decoder.hasConsumed(segmentSummary.ranges)) {
		err = errors.New("the headers do not match the segment's ranges and sizes")
	}
	return epochIndexes, err
}
