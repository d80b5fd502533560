package statesync

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"meshdb/internal/base/wire"
	"meshdb/internal/sync/snapshot"
)

// chunkReader reads a staged snapshot from its start, and verifies each chunk again.
type chunkReader struct {
	file   io.Reader
	staged stagedSnapshot // the chunks read so far
}

func (r *chunkReader) readChunk() (snapshot.Chunk, error) {
	var length [chunkLengthBytes]byte
	if err := r.readFully(length[:]); err != nil {
		return snapshot.Chunk{}, err
	}
	encoded := make([]byte, min(binary.BigEndian.Uint32(length[:]), snapshot.MaxChunkBytes))
	if err := r.readFully(encoded); err != nil {
		return snapshot.Chunk{}, err
	}
	chunk, err := snapshot.DecodeChunk(encoded)
	if err == nil && (chunk.Index != r.staged.ChunkCount || chunk.Index > 0 && chunk.ID != r.staged.ID) {
		err = fmt.Errorf("chunk %d is stored at index %d", chunk.Index, r.staged.ChunkCount)
	}
	if err != nil {
		return snapshot.Chunk{}, markInvalidSnapshot(err)
	}
	r.staged.ID = chunk.ID
	r.staged.add(&chunk, len(encoded))
	return chunk, nil
}

func (r *chunkReader) readFully(buffer []byte) error {
	_, err := io.ReadFull(r.file, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the staged file ends after %d chunks", snapshot.ErrInvalid, r.staged.ChunkCount)
	}
	return err
}

// readFrame returns the next frame.
func (r *chunkReader) readFrame() ([]byte, error) {
	var frame []byte
	for byteCount := 0; byteCount <= snapshot.MaxFrameBytes; {
		chunk, err := r.readChunk()
		if err != nil || chunk.EndsFrame && frame == nil {
			return chunk.Payload, err
		}
		frame = append(wire.GrowToward(frame, len(chunk.Payload), snapshot.MeasureSegmentFrame(frame)), chunk.Payload...)
		if byteCount += len(chunk.Payload) + chunkLengthBytes; chunk.EndsFrame {
			return frame, nil
		}
	}
	return nil, fmt.Errorf("%w: a frame is above the limit of %d bytes", snapshot.ErrInvalid, snapshot.MaxFrameBytes)
}

func (r *chunkReader) decodeFrame() (*snapshot.Frame, error) {
	encoded, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	frame, err := snapshot.DecodeFrame(encoded)
	if err != nil {
		return nil, markInvalidSnapshot(fmt.Errorf("the frame that ends at chunk %d: %w", r.staged.ChunkCount-1, err))
	}
	return &frame, nil
}

func (r *chunkReader) decodeManifest() (*snapshot.Manifest, error) {
	frame, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	manifest, err := snapshot.DecodeManifest(frame)
	return manifest, markInvalidSnapshot(err)
}
