package snapshot

import (
	"encoding/binary"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
)

// MaxFrameBytes bounds an encoded frame. A largest segment fits even if it does not compress.
const MaxFrameBytes = commit.MaxSegmentBodyBytes + commit.MaxSegmentHeaderBytes + 64<<20

// Frame is any frame after the first, which is a Manifest:
//
//	frame   = block count, block..., segment count, segment...
//	block   = table (8 bytes), first key, last key, row count, value bytes, metadata bytes, values, metadata
//	segment = headers, bodies
//
// The row count of a block with IsHistory is encoded as 0.
type Frame struct {
	Blocks   []RowBlock
	Segments []commit.Segment
}

// IsHistory reports whether the frame is one block with RowBlock.IsHistory.
func (f *Frame) IsHistory() bool { return len(f.Blocks) == 1 && f.Blocks[0].IsHistory }

// Encode returns the frame's encoding.
func (f *Frame) Encode() []byte {
	capacity := 2 * binary.MaxVarintLen32
	for _, block := range f.Blocks {
		capacity += 8*binary.MaxVarintLen32 + len(block.FirstKey) + len(block.LastKey) + len(block.values) + len(block.metadata)
	}
	for _, segment := range f.Segments {
		capacity += 2*binary.MaxVarintLen32 + len(segment.Headers) + len(segment.Bodies)
	}
	encoded := binary.AppendUvarint(make([]byte, 0, capacity), uint64(len(f.Blocks)))
	for _, block := range f.Blocks {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(block.Table))
		encoded = wire.AppendBytes(wire.AppendBytes(encoded, block.FirstKey), block.LastKey)
		if block.IsHistory {
			block.RowCount = 0
		}
		for _, number := range [...]int{block.RowCount, block.valueBytes, block.metadataBytes} {
			encoded = binary.AppendUvarint(encoded, uint64(number))
		}
		encoded = wire.AppendBytes(wire.AppendBytes(encoded, block.values), block.metadata)
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(f.Segments)))
	for _, segment := range f.Segments {
		encoded = wire.AppendBytes(wire.AppendBytes(encoded, segment.Headers), segment.Bodies)
	}
	return encoded
}

// EncodeSegmentFramePrefix returns what precedes the bodies in the encoding of a frame that has one segment and no block.
func EncodeSegmentFramePrefix(headers []byte, bodyBytes int) []byte {
	return binary.AppendUvarint(wire.AppendBytes([]byte{0, 1}, headers), uint64(bodyBytes))
}

// MeasureSegmentFrame returns the length of the frame that starts with prefix, or zero unless prefix includes an EncodeSegmentFramePrefix.
func MeasureSegmentFrame(prefix []byte) int {
	reader := wire.NewReader(prefix)
	blockCount, segmentCount, _, bodyBytes := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadBytes(), reader.ReadNumber(MaxFrameBytes)
	if reader.Err() != nil || blockCount != 0 || segmentCount != 1 {
		return 0
	}
	return len(prefix) - len(reader.Remaining()) + bodyBytes
}

// DecodeFrame returns a Frame that aliases encoded. It decompresses nothing.
func DecodeFrame(encoded []byte) (frame Frame, err error) {
	reader := wire.NewReader(encoded)
	for count := reader.ReadNumber(MaxBlockRowCount); count > 0 && reader.Err() == nil; count-- {
		block := RowBlock{Table: commit.TableID(reader.ReadUint64()), FirstKey: reader.ReadBytes(), LastKey: reader.ReadBytes()}
		if block.RowCount = reader.ReadNumber(MaxBlockRowCount); block.RowCount == 0 && count == 1 && len(frame.Blocks) == 0 {
			block.RowCount, block.IsHistory = 1, true
		}
		block.valueBytes, block.metadataBytes = reader.ReadNumber(MaxFrameBytes), reader.ReadNumber(MaxFrameBytes)
		if !(blockSize{rowCount: block.RowCount, valueBytes: block.valueBytes, metadataBytes: block.metadataBytes}).isWithinLimits() {
			reader.Fail()
		}
		block.values, block.metadata = reader.ReadBytes(), reader.ReadBytes()
		frame.Blocks = append(frame.Blocks, block)
	}
	for count := reader.ReadNumber(commit.SegmentOperationCount); count > 0 && reader.Err() == nil; count-- {
		frame.Segments = append(frame.Segments, commit.Segment{Headers: reader.ReadBytes(), Bodies: reader.ReadBytes()})
	}
	return frame, reader.Finish()
}
