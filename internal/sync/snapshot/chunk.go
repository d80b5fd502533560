// Package snapshot defines the format of a state sync. It does no I/O.
//
// A snapshot is a sequence of frames: a manifest, then blocks of rows in table and key order, then log
// segments in causal order. Each frame is compressed by itself, so frames are encoded and decoded in
// parallel. A frame travels as one or more chunks, whose size is bounded whatever the size of a row or commit.
//
// Every decoder accepts arbitrary input, and bounds its memory before it allocates.
package snapshot

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"

	"meshdb/internal/base/wire"
)

const (
	formatVersion = 4
	// MaxChunkBytes bounds an encoded chunk: four seconds of a 2 Mbit/s link.
	MaxChunkBytes   = 1 << 20
	maxPayloadBytes = MaxChunkBytes - 32

	flagEndsFrame = 1 << 0
	flagIsLast    = 1 << 1
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ID identifies the chunks of one snapshot.
type ID [16]byte

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Chunk is the unit of transfer:
//
//	chunk = version, snapshot ID, index, flags, payload, CRC-32C of all that precedes (4 bytes)
type Chunk struct {
	ID    ID
	Index uint64
	// EndsFrame is false if the next chunk's payload continues this one's.
	EndsFrame bool
	IsLast    bool
	Payload   []byte
}

// SplitFrame returns the chunks of an encoded frame, numbered from firstIndex. They alias frame.
func SplitFrame(id ID, firstIndex uint64, frame []byte, isLastFrame bool) []Chunk {
	chunks := make([]Chunk, len(frame)/maxPayloadBytes+1)
	for index := range chunks {
		length := len(frame) / (len(chunks) - index)
		chunks[index], frame = Chunk{ID: id, Index: firstIndex + uint64(index), Payload: frame[:length]}, frame[length:]
	}
	chunks[len(chunks)-1].EndsFrame, chunks[len(chunks)-1].IsLast = true, isLastFrame
	return chunks
}

// Encode returns the chunk's encoding.
func (c *Chunk) Encode() []byte {
	var flags byte
	if c.EndsFrame {
		flags |= flagEndsFrame
	}
	if c.IsLast {
		flags |= flagIsLast
	}
	encoded := append(make([]byte, 0, MaxChunkBytes-maxPayloadBytes+len(c.Payload)), formatVersion)
	encoded = append(binary.AppendUvarint(append(encoded, c.ID[:]...), c.Index), flags)
	encoded = append(encoded, c.Payload...)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

// DecodeChunk verifies an encoded chunk, and returns a Chunk that aliases it.
func DecodeChunk(encoded []byte) (chunk Chunk, err error) {
	if len(encoded) <= crc32.Size || len(encoded) > MaxChunkBytes {
		return Chunk{}, fmt.Errorf("a chunk of %d bytes is truncated or above the limit of %d", len(encoded), MaxChunkBytes)
	}
	content := encoded[:len(encoded)-crc32.Size]
	reader := wire.NewReader(content)
	if version := reader.ReadUint8(); version == 0 || version > formatVersion {
		return Chunk{}, fmt.Errorf("the chunk has format version %d, and this build reads up to version %d", version, formatVersion)
	}
	if crc32.Checksum(content, checksumTable) != binary.BigEndian.Uint32(encoded[len(content):]) {
		return Chunk{}, errors.New("the chunk does not match its checksum")
	}
	copy(chunk.ID[:], reader.ReadFixed(len(chunk.ID)))
	chunk.Index = reader.ReadUvarint()
	flags := reader.ReadUint8()
	if flags != 0 && flags&^flagIsLast != flagEndsFrame {
		reader.Fail()
	}
	chunk.EndsFrame, chunk.IsLast, chunk.Payload = flags&flagEndsFrame != 0, flags&flagIsLast != 0, reader.Remaining()
	return chunk, reader.Err()
}
