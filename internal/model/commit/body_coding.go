package commit

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit/entropy"
)

// The forms of a chunk. Segment.Bodies is the concatenated bodies, cut between operations into chunks
// that are coded independently:
//
//	bodies = version, chunk...
//	chunk  = form, operation count, decoded length, payload length, payload
const (
	chunkAsRows         = iota // the canonical encoding, as an entropy block
	chunkAsColumns             // see chunkModel
	chunkAsNamedColumns        // name lists, and then columns that use them and a Dictionary; see AbbreviatedSegment
)

// minColumnOperationCount is the size of a chunk below which the column form saves under a fifth of the
// bytes, and takes several times as long as rows.
const minColumnOperationCount = 64

// bodyChunk is a chunk to encode.
type bodyChunk struct {
	parts                     [][]byte       // whole operations
	epochs                    []causal.Epoch // of each part
	operationCount, byteCount int
}

func (c *bodyChunk) addPart(part []byte, epoch causal.Epoch) {
	c.parts, c.epochs = append(c.parts, part), append(c.epochs, epoch)
}

// EncodeBodies returns Segment.Bodies. It needs only each commit's Body and OperationCount; epochs improve its predictions.
func EncodeBodies(commits []Commit) []byte {
	const maxEncoderCount = 6 // each takes several times the memory of its chunk
	chunks := splitBodies(commits)
	encoded := make([][]byte, 1+len(chunks))
	encoded[0] = []byte{formatVersion}
	_ = concurrent.RunOnWorkers(context.Background(), maxEncoderCount, len(chunks), func(index int) error {
		encoded[1+index] = encodeChunk(&chunks[index])
		return nil
	})
	return slices.Concat(encoded...)
}

// splitBodies cuts the bodies into chunks of about equal operation counts, within the limits of a chunk.
func splitBodies(commits []Commit) []bodyChunk {
	totalCount := 0
	for index := range commits {
		totalCount += commits[index].OperationCount
	}
	operationLimit := totalCount/(totalCount/maxChunkOperationCount+1) + 1
	var chunks []bodyChunk
	var chunk bodyChunk
	for index := range commits {
		part, partLength := commits[index].Body, 0
		for reader := wire.NewReader(part); len(reader.Remaining()) > 0; {
			ReadEnvelope(&reader)
			length := len(part) - partLength - len(reader.Remaining())
			if chunk.operationCount == operationLimit || chunk.operationCount > 0 && chunk.byteCount+length > maxChunkBytes {
				chunk.addPart(part[:partLength], commits[index].Dot.Epoch)
				chunks, chunk, part, partLength = append(chunks, chunk), bodyChunk{}, part[partLength:], 0
			}
			chunk.operationCount++
			chunk.byteCount += length
			partLength += length
		}
		chunk.addPart(part, commits[index].Dot.Epoch)
	}
	if chunk.operationCount > 0 {
		chunks = append(chunks, chunk)
	}
	return chunks
}

func encodeChunk(chunk *bodyChunk) []byte {
	form, payload, hasColumns := byte(chunkAsColumns), []byte(nil), false
	if chunk.operationCount >= minColumnOperationCount {
		payload, hasColumns = appendColumns(nil, chunk, &emptyDictionary, nil)
	}
	if !hasColumns {
		form, payload = chunkAsRows, entropy.AppendBlock(nil, slices.Concat(chunk.parts...))
	}
	return frameChunk(chunk, form, payload)
}

func frameChunk(chunk *bodyChunk, form byte, payload []byte) []byte {
	buffer := append(make([]byte, 0, 1+3*binary.MaxVarintLen32+len(payload)), form)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(chunk.operationCount)), uint64(chunk.byteCount))
	return wire.AppendBytes(buffer, payload)
}

// encodedChunk is a chunk to decode.
type encodedChunk struct {
	form                              byte
	operationCount, offset, byteCount int
	payload                           []byte
	dictionary                        *Dictionary
	names                             []NameList
}

// readChunks returns the chunks of bodies, if they are within their limits and add up to size.
func readChunks(bodies []byte, size Size, maxForm byte) ([]encodedChunk, error) {
	reader := wire.NewReader(bodies)
	if err := checkVersion(&reader); err != nil {
		return nil, err
	}
	var chunks []encodedChunk
	operationCount, offset := 0, 0
	for len(reader.Remaining()) > 0 {
		chunk := encodedChunk{
			form:           reader.ReadUint8(),
			operationCount: reader.ReadNumber(maxChunkOperationCount),
			offset:         offset,
			byteCount:      reader.ReadNumber(size.BodyBytes - offset),
			payload:        reader.ReadBytes(),
			dictionary:     &emptyDictionary,
		}
		if reader.Err() != nil || chunk.form > maxForm || !chunk.hasPossibleSize() {
			return nil, fmt.Errorf("chunk %d is truncated or has an impossible form or size", len(chunks))
		}
		chunks, operationCount, offset = append(chunks, chunk), operationCount+chunk.operationCount, offset+chunk.byteCount
	}
	if operationCount != size.OperationCount || offset != size.BodyBytes {
		return nil, fmt.Errorf("chunks hold %d operations in %d bytes, expected %d in %d",
			operationCount, offset, size.OperationCount, size.BodyBytes)
	}
	return chunks, nil
}

func (c *encodedChunk) hasPossibleSize() bool {
	if c.operationCount == 0 || c.byteCount < c.operationCount*minOperationBytes {
		return false
	}
	if c.form == chunkAsRows && c.operationCount == 1 {
		return entropy.IsPossibleLength(c.byteCount, len(c.payload))
	}
	return c.byteCount <= maxChunkBytes
}

// decodeChunks returns the concatenated bodies, every operation of which is valid.
func decodeChunks(chunks []encodedChunk, byteCount, workerCount int) ([]byte, error) {
	arena := make([]byte, byteCount)
	return arena, concurrent.RunOnWorkers(context.Background(), workerCount, len(chunks), func(index int) error {
		chunk, decode := &chunks[index], decodeRows
		if chunk.form != chunkAsRows {
			decode = decodeColumns
		}
		if err := decode(arena[chunk.offset:][:chunk.byteCount], chunk); err != nil {
			return fmt.Errorf("chunk %d: %w", index, err)
		}
		return nil
	})
}

// decodeRows fills body with the operations of chunk.
func decodeRows(body []byte, chunk *encodedChunk) error {
	reader, operationCount := wire.NewReader(chunk.payload), chunk.operationCount
	rows := entropy.ReadBlock(&reader, len(body))
	if reader.Finish() != nil || len(rows) != len(body) {
		return wire.ErrMalformed
	}
	// Encoding each operation again copies it, and shows whether it is canonical.
	output := body[:0:len(body)]
	var operation Operation
	for reader = wire.NewReader(rows); len(reader.Remaining()) > 0; operationCount-- {
		if err := operation.Read(&reader); err != nil {
			return err
		}
		if err := operation.validate(); err != nil {
			return err
		}
		output = AppendOperation(output, &operation)
	}
	if operationCount != 0 {
		return errors.New("the operation count does not match the operations")
	}
	if !bytes.Equal(output, rows) {
		return errors.New("an operation is not in its canonical encoding")
	}
	return nil
}

// DecodeBodies is the inverse of EncodeBodies without the headers: it returns the concatenated operations,
// each of which is well formed. It fails unless they number operationCount and have byteCount bytes, which
// the caller has bounded.
func DecodeBodies(bodies []byte, operationCount, byteCount int) ([]byte, error) {
	chunks, err := readChunks(bodies, Size{OperationCount: operationCount, BodyBytes: byteCount}, chunkAsColumns)
	if err != nil {
		return nil, err
	}
	return decodeChunks(chunks, byteCount, concurrent.CountCores())
}
