package entropy

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"

	"meshdb/internal/base/wire"
)

const (
	// minCompressedBlockBytes keeps the block of a typical single commit out of zstd, which would save
	// little and take longer than the rest of the encoding.
	minCompressedBlockBytes = 2048
	// windowBytes bounds the memory of a zstd encoder.
	windowBytes = 1 << 20
	// maxZstdRatio is the expansion of zstd's densest block: 128 KiB of one repeated byte in 4 bytes.
	maxZstdRatio = 1 << 15
)

// The garbage collector empties these pools, so an idle process holds no zstd state.
var (
	encoderPool = sync.Pool{New: func() any {
		return requireValidOptions(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(windowBytes), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true)))
	}}
	decoderPool = sync.Pool{New: func() any {
		return requireValidOptions(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)))
	}}
)

func requireValidOptions[T any](coder T, err error) T {
	if err != nil {
		panic(err)
	}
	return coder
}

// AppendBlock appends data, compressed with zstd if that is shorter:
//
//	block = varint(length<<1), data | varint(length<<1 | 1), frame length, zstd frame
func AppendBlock(buffer, data []byte) []byte {
	lengthWord := uint64(len(data)) << 1
	if len(data) >= minCompressedBlockBytes {
		encoder := encoderPool.Get().(*zstd.Encoder)
		frame := encoder.EncodeAll(data, make([]byte, 0, len(data)/2))
		encoderPool.Put(encoder)
		if len(frame) < len(data) {
			return wire.AppendBytes(binary.AppendUvarint(buffer, lengthWord|1), frame)
		}
	}
	return append(binary.AppendUvarint(buffer, lengthWord), data...)
}

// ReadBlock reads a block written by AppendBlock, and fails reader if the block is malformed or longer
// than byteLimit. The result may alias the input of reader.
func ReadBlock(reader *wire.Reader, byteLimit int) []byte {
	lengthWord := reader.ReadUvarint()
	if lengthWord>>1 > uint64(byteLimit) {
		reader.Fail()
		return nil
	}
	length := int(lengthWord >> 1)
	if lengthWord&1 == 0 {
		return reader.ReadFixed(length)
	}
	frame := reader.ReadBytes()
	if !IsPossibleLength(length, len(frame)) {
		reader.Fail()
		return nil
	}
	decoder := decoderPool.Get().(*zstd.Decoder)
	// The spare capacity lets the decoder use its faster copy loop, which writes 16 bytes at a time.
	data, err := decoder.DecodeAll(frame, make([]byte, 0, length+16))
	decoderPool.Put(decoder)
	if err != nil || len(data) != length {
		reader.Fail()
		return nil
	}
	return data
}

// IsPossibleLength reports whether a block of blockLength bytes can hold dataLength bytes.
func IsPossibleLength(dataLength, blockLength int) bool {
	return dataLength/maxZstdRatio <= blockLength
}
