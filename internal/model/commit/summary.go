package commit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// formatVersion is the first byte of Segment.Headers and of Segment.Bodies. Each version only adds codes, so one
// decoder reads all: 2 added annotations, and 3 the dictionary of marks and a tagged presence.
const formatVersion = 3

// summary is the uncompressed start of Segment.Headers:
//
//	summary = version, commit count, operation count, parent count, header bytes, body bytes,
//	          range count, range..., digest
//	range   = first dot, last - first, [previous hash, unless first is 1]
type summary struct {
	size           Size
	parentCount    int
	ranges         []causal.Range // in order of each epoch's first commit
	previousHashes []causal.Hash  // of each range's first commit
	digest         causal.Hash    // digestHashes of each range's last commit
}

// summarizeCommits returns the summary of commits, and for each commit the index of its epoch's range.
func summarizeCommits(commits []Commit) (result summary, epochIndexes []int) {
	var lastHashes []causal.Hash
	rangeIndexes, epochIndexes := map[causal.Epoch]int{}, make([]int, len(commits))
	for index := range commits {
		c := &commits[index]
		rangeIndex, found := rangeIndexes[c.Dot.Epoch]
		if !found {
			rangeIndex, rangeIndexes[c.Dot.Epoch] = len(result.ranges), len(result.ranges)
			result.ranges = append(result.ranges, causal.Range{Epoch: c.Dot.Epoch, First: c.Dot.Sequence})
			result.previousHashes, lastHashes = append(result.previousHashes, c.PreviousHash), append(lastHashes, c.Hash)
		}
		result.ranges[rangeIndex].Last, lastHashes[rangeIndex], epochIndexes[index] = c.Dot.Sequence, c.Hash, rangeIndex
		result.size.addCommit(c)
		result.parentCount += len(c.Parents)
	}
	result.digest = digestHashes(lastHashes)
	return result, epochIndexes
}

func digestHashes(hashes []causal.Hash) causal.Hash {
	input := make([]byte, 0, 256)
	for _, hash := range hashes {
		input = append(input, hash[:]...)
	}
	digest := sha256.Sum256(input)
	return causal.Hash(digest[:])
}

func (s *summary) encode() []byte {
	buffer := append(make([]byte, 0, 128), formatVersion)
	for _, number := range [...]int{
		s.size.CommitCount, s.size.OperationCount, s.parentCount, s.size.HeaderBytes, s.size.BodyBytes, len(s.ranges),
	} {
		buffer = binary.AppendUvarint(buffer, uint64(number))
	}
	for index, epochRange := range s.ranges {
		buffer = causal.AppendDot(buffer, causal.Dot{Epoch: epochRange.Epoch, Sequence: epochRange.First})
		buffer = binary.AppendUvarint(buffer, epochRange.Last-epochRange.First)
		if epochRange.First != 1 {
			buffer = append(buffer, s.previousHashes[index][:]...)
		}
	}
	return append(buffer, s.digest[:]...)
}

func checkVersion(reader *wire.Reader) error {
	if version := reader.ReadUint8(); reader.Err() == nil && (version == 0 || version > formatVersion) {
		return fmt.Errorf("unknown format version %d: this build reads up to version %d", version, formatVersion)
	}
	return reader.Err()
}

func readHash(reader *wire.Reader) (hash causal.Hash) {
	copy(hash[:], reader.ReadFixed(len(hash)))
	return hash
}

// readSize reads a summary up to its range count.
func readSize(reader *wire.Reader) (size Size, parentCount int, err error) {
	if err := checkVersion(reader); err != nil {
		return Size{}, 0, err
	}
	for _, field := range [...]struct {
		name   string
		number *int
		limit  int
	}{
		{"commit count", &size.CommitCount, MaxSegmentCommitCount},
		{"operation count", &size.OperationCount, MaxSegmentBodyBytes / minOperationBytes},
		{"parent count", &parentCount, MaxSegmentHeaderBytes / dotBytes},
		{"header length", &size.HeaderBytes, MaxSegmentHeaderBytes},
		{"body length", &size.BodyBytes, MaxSegmentBodyBytes},
	} {
		number := reader.ReadUvarint()
		if number > uint64(field.limit) {
			return Size{}, 0, fmt.Errorf("the %s %d is above the limit of %d", field.name, number, field.limit)
		}
		*field.number = int(number)
	}
	if parentCount*dotBytes > size.HeaderBytes || size.OperationCount*minOperationBytes > size.BodyBytes {
		return Size{}, 0, fmt.Errorf("%d parents and %d operations cannot fit in %d and %d bytes",
			parentCount, size.OperationCount, size.HeaderBytes, size.BodyBytes)
	}
	size.DecodedBytes = size.CommitCount*commitBytes + size.HeaderBytes + size.BodyBytes
	return size, parentCount, reader.Err()
}

func readSummary(reader *wire.Reader) (result summary, err error) {
	if result.size, result.parentCount, err = readSize(reader); err != nil {
		return summary{}, err
	}
	commitCount := 0
	for count := reader.ReadNumber(result.size.CommitCount); count > 0; count-- {
		first := causal.ReadDot(reader)
		last := causal.Dot{Epoch: first.Epoch, Sequence: first.Sequence + uint64(reader.ReadNumber(result.size.CommitCount-commitCount))}
		var previousHash causal.Hash
		if first.Sequence != 1 {
			previousHash = readHash(reader)
		}
		if reader.Err() != nil {
			break
		}
		commitCount += int(last.Sequence-first.Sequence) + 1
		if !isValidDot(first) || !isValidDot(last) || commitCount > result.size.CommitCount {
			return summary{}, fmt.Errorf("the range %v to %v is invalid or exceeds the commit count", first, last)
		}
		result.ranges = append(result.ranges, causal.Range{Epoch: first.Epoch, First: first.Sequence, Last: last.Sequence})
		result.previousHashes = append(result.previousHashes, previousHash)
	}
	if result.digest = readHash(reader); reader.Err() != nil {
		return summary{}, fmt.Errorf("ranges: %w", reader.Err())
	}
	if commitCount != result.size.CommitCount || hasDuplicateEpoch(result.ranges) {
		return summary{}, fmt.Errorf("expected %d commits, in one consecutive range per epoch", result.size.CommitCount)
	}
	return result, nil
}

func hasDuplicateEpoch(ranges []causal.Range) bool {
	epochs := make([]causal.Epoch, len(ranges))
	for index, epochRange := range ranges {
		epochs[index] = epochRange.Epoch
	}
	slices.Sort(epochs)
	return len(slices.Compact(epochs)) < len(ranges)
}
