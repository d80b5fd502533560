package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"meshdb/internal/base/wire"
)

// WriteFrame writes payload after its varint length.
func WriteFrame(writer *bufio.Writer, payload []byte) error {
	if _, err := writer.Write(binary.AppendUvarint(writer.AvailableBuffer(), uint64(len(payload)))); err != nil {
		return err
	}
	_, err := writer.Write(payload)
	return err
}

// ReadFrame returns the next payload, or io.EOF between frames. It allocates in proportion to the bytes that arrive, and calls
// reportChunk, if not nil, after each chunk of a long frame.
func ReadFrame(reader *bufio.Reader, maxLength uint64, reportChunk func()) ([]byte, error) {
	length, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if length > maxLength {
		return nil, fmt.Errorf("a message of %d bytes is above the limit of %d", length, maxLength)
	}
	var payload []byte
	for start := 0; start < int(length); start = len(payload) {
		if start > 0 && reportChunk != nil {
			reportChunk()
		}
		chunkBytes := min(int(length)-start, frameChunkBytes)
		payload = wire.GrowToward(payload, chunkBytes, int(length))[:start+chunkBytes]
		if _, err := io.ReadFull(reader, payload[start:]); err != nil {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return nil, fmt.Errorf("a message of %d bytes is truncated: %w", length, err)
		}
	}
	return payload, nil
}
