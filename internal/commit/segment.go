package commit

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"meshdb/internal/causal"
	"meshdb/internal/wire"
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

const formatVersion = 1

var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<30))
)

// Size is what decoding a segment yields, for memory budgeting.
type Size struct {
	CommitCount, OperationCount int
	// DecodedBytes estimates the memory of the result of Decode.
	DecodedBytes int
}

// DecodeSize returns the size of s without decompressing anything. Decode fails rather than exceed it.
func (s *Segment) DecodeSize() (Size, error) {
	prefix, _, err := readPrefix(s.Headers)
	return prefix.size, err
}

type prefix struct {
	size   Size
	ranges []causal.Range
	hashes map[causal.Epoch]causal.Hash
	digest causal.Hash
}

func digestChains(ranges []causal.Range, hashes map[causal.Epoch]causal.Hash) causal.Hash {
	var input []byte
	for _, epochRange := range ranges {
		hash := hashes[epochRange.Epoch]
		input = append(input, hash[:]...)
	}
	digest := sha256.Sum256(input)
	return causal.Hash(digest[:16])
}

// EncodeHeaders returns Segment.Headers for sealed commits.
func EncodeHeaders(commits []Commit) []byte {
	var ranges []causal.Range
	var firstHashes []causal.Hash
	var rows []byte
	var size Size
	indexes, lastHashes := map[causal.Epoch]int{}, map[causal.Epoch]causal.Hash{}
	for i := range commits {
		c := &commits[i]
		if _, found := indexes[c.Dot.Epoch]; !found {
			indexes[c.Dot.Epoch] = len(ranges)
			ranges, firstHashes = append(ranges, causal.Range{Epoch: c.Dot.Epoch, First: c.Dot.Sequence}), append(firstHashes, c.PreviousHash)
		}
		ranges[indexes[c.Dot.Epoch]].Last, lastHashes[c.Dot.Epoch] = c.Dot.Sequence, c.Hash
		rows = AppendHeader(rows, &c.Header)
		size.OperationCount += c.OperationCount
		size.DecodedBytes += len(c.Body) + 256
	}
	buffer := []byte{formatVersion}
	for _, number := range []int{len(commits), size.OperationCount, size.DecodedBytes, len(ranges)} {
		buffer = binary.AppendUvarint(buffer, uint64(number))
	}
	for i, epochRange := range ranges {
		buffer = causal.AppendDot(buffer, causal.Dot{Epoch: epochRange.Epoch, Sequence: epochRange.First})
		buffer = append(binary.AppendUvarint(buffer, epochRange.Last), firstHashes[i][:]...)
	}
	digest := digestChains(ranges, lastHashes)
	return encoder.EncodeAll(rows, append(buffer, digest[:]...))
}

// EncodeBodies returns Segment.Bodies. It reads only each commit's Body and OperationCount.
func EncodeBodies(commits []Commit) []byte {
	var rows []byte
	for i := range commits {
		rows = append(rows, commits[i].Body...)
	}
	return encoder.EncodeAll(rows, nil)
}

func readPrefix(headers []byte) (result prefix, rest []byte, err error) {
	reader := wire.NewReader(headers)
	if version := reader.ReadUint8(); version != formatVersion {
		return result, nil, fmt.Errorf("unknown segment format version %d", version)
	}
	result.size = Size{int(reader.ReadUvarint()), int(reader.ReadUvarint()), int(reader.ReadUvarint())}
	result.hashes = map[causal.Epoch]causal.Hash{}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		first := causal.ReadDot(&reader)
		result.ranges = append(result.ranges, causal.Range{Epoch: first.Epoch, First: first.Sequence, Last: reader.ReadUvarint()})
		var hash causal.Hash
		copy(hash[:], reader.ReadFixed(len(hash)))
		result.hashes[first.Epoch] = hash
	}
	copy(result.digest[:], reader.ReadFixed(len(result.digest)))
	return result, reader.Remaining(), reader.Err()
}

// DecodeRanges returns the commits in Segment.Headers by epoch, without decompressing anything.
func DecodeRanges(headers []byte) ([]causal.Range, error) {
	prefix, _, err := readPrefix(headers)
	return prefix.ranges, err
}

// DecodeHeaders returns the headers in Segment.Headers, unverified.
func DecodeHeaders(headers []byte) ([]Header, error) {
	_, compressed, err := readPrefix(headers)
	if err != nil {
		return nil, err
	}
	rows, err := decoder.DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	var result []Header
	reader := wire.NewReader(rows)
	for len(reader.Remaining()) > 0 {
		h := Header{Dot: causal.ReadDot(&reader)}
		if h.Dot.Sequence == 1 {
			h.Node, h.Continues = reader.ReadString(), causal.ReadDot(&reader)
		}
		h.Parents, h.Clock, h.UnixMillis = causal.ReadDots(&reader), causal.Clock(reader.ReadUvarint()), reader.ReadVarint()
		h.Kind, h.Author, h.Message = Kind(reader.ReadUint8()), reader.ReadString(), reader.ReadString()
		h.Schema = append([]byte(nil), reader.ReadBytes()...)
		for range reader.ReadCount() {
			h.Settings = append(h.Settings, Setting{reader.ReadString(), append([]byte(nil), reader.ReadBytes()...)})
		}
		h.OperationCount = int(reader.ReadUvarint())
		result = append(result, h)
	}
	return result, reader.Err()
}

// Decode returns the sealed commits of s. It fails unless every operation is well formed and the
// recomputed hash chains match the digest. The result does not alias s.
func (s *Segment) Decode() ([]Commit, error) {
	headers, err := DecodeHeaders(s.Headers)
	if err != nil {
		return nil, err
	}
	prefix, _, _ := readPrefix(s.Headers)
	rows, err := decoder.DecodeAll(s.Bodies, nil)
	if err != nil {
		return nil, err
	}
	commits := make([]Commit, len(headers))
	reader := wire.NewReader(rows)
	var operation Operation
	for i := range commits {
		c, start := &commits[i], reader.Remaining()
		c.Header = headers[i]
		for range c.OperationCount {
			if err := operation.Read(&reader); err != nil {
				return nil, err
			}
		}
		if length := len(start) - len(reader.Remaining()); length > 0 {
			c.Body = start[:length:length]
		}
		c.Seal(prefix.hashes[c.Dot.Epoch], HashBody(c.Body))
		prefix.hashes[c.Dot.Epoch] = c.Hash
	}
	if digestChains(prefix.ranges, prefix.hashes) != prefix.digest {
		return nil, errors.New("segment hash chains do not match the digest")
	}
	return commits, reader.Finish()
}
