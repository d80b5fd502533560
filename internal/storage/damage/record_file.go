package damage

import (
	"bytes"
	"encoding/binary"
	"iter"
)

// The format of Pebble's write-ahead log and manifest. Its own reader cannot continue after an invalid chunk.
//
//	chunk = checksum (4 bytes), payload length (2), type (1), [log number (4), [synced offset (8)]], payload
//
// A record is one or more chunks. No chunk crosses a block, whose end is padded with zeros if no header fits.
const (
	recordBlockBytes = 32 << 10

	lengthOffset       = 4
	typeOffset         = 6
	logNumberOffset    = 7
	syncedOffsetOffset = 11
	maxHeaderBytes     = 19
	// logTrailerBytes is the size of the header, with the next log number and no checksum, that ends a closed log.
	logTrailerBytes = 11
)

// headerBytesByFormat is indexed by (type-1)/4. The remainder says whether a chunk is whole, first, middle or last.
var headerBytesByFormat = [...]int{logNumberOffset, syncedOffsetOffset, maxHeaderBytes}

// recordFile is the content of a write-ahead log file or a manifest.
type recordFile struct {
	id   fileID
	data []byte
}

type chunk struct {
	checkedRegion
	payload         []byte
	isFirst, isLast bool
	// next is the offset after the chunk and its padding.
	next int
	// syncedBytes is how much of the file Pebble had synced when it wrote the chunk.
	syncedBytes int
}

// parseChunk decodes the header at offset, without verifying the chunk.
func (f recordFile) parseChunk(offset int) (parsed chunk, isParsed bool) {
	blockEnd := (offset/recordBlockBytes + 1) * recordBlockBytes
	block := f.data[min(offset, len(f.data)):min(blockEnd, len(f.data))]
	if len(block) <= typeOffset {
		return parsed, false
	}
	format, position := int(block[typeOffset]-1)/4, (block[typeOffset]-1)%4
	if format >= len(headerBytesByFormat) || f.id.isManifest() != (format == 0) {
		return parsed, false
	}
	headerBytes := headerBytesByFormat[format]
	length := headerBytes + int(binary.LittleEndian.Uint16(block[lengthOffset:]))
	if length > len(block) {
		return parsed, false
	}
	parsed = chunk{
		checkedRegion: checkedRegion{offset + typeOffset, offset + length, offset}, payload: block[headerBytes:length],
		isFirst: position <= 1, isLast: position == 0 || position == 3, next: offset + length,
	}
	if blockEnd-parsed.end < headerBytes {
		parsed.next = blockEnd
	}
	if headerBytes == maxHeaderBytes {
		parsed.syncedBytes = int(binary.LittleEndian.Uint64(block[syncedOffsetOffset:]))
	} else if f.id.isManifest() && parsed.isFirst {
		// Pebble syncs each record of a manifest before it writes the next.
		parsed.syncedBytes = offset
	}
	return parsed, true
}

// readChunk returns the chunk at offset, if it is intact and not left from an earlier use of a recycled file.
func (f recordFile) readChunk(offset int) (chunk, bool) {
	if !f.id.isManifest() && !f.hasLogNumber(offset, f.id.getNumber()) {
		return chunk{}, false
	}
	parsed, isParsed := f.parseChunk(offset)
	return parsed, isParsed && parsed.isValid(f.data)
}

func (f recordFile) hasLogNumber(offset int, number uint64) bool {
	return offset+logTrailerBytes <= len(f.data) && binary.LittleEndian.Uint32(f.data[offset+logNumberOffset:]) == uint32(number)
}

// endsAt reports whether Pebble accepts offset as the end of a closed log.
func (f recordFile) endsAt(offset int) bool {
	const trailerType = 5
	return offset >= len(f.data) || f.hasLogNumber(offset, f.id.getNumber()+1) && f.data[offset+typeOffset] == trailerType
}

// scanChunks yields every intact chunk from offset on, with its offset.
func (f recordFile) scanChunks(offset int) iter.Seq2[int, chunk] {
	return func(yield func(int, chunk) bool) {
		for offset < len(f.data) {
			if found, isValid := f.readChunk(offset); !isValid {
				offset++
			} else if yield(offset, found) {
				offset = found.next
			} else {
				return
			}
		}
	}
}

// listRecords returns every record whose chunks are all intact, before or after damage.
func (f recordFile) listRecords() (records [][]byte) {
	var payloads [][]byte
	expectedOffset := -1
	for offset, found := range f.scanChunks(0) {
		if found.isFirst {
			payloads = payloads[:0]
		} else if offset != expectedOffset {
			continue
		}
		if payloads, expectedOffset = append(payloads, found.payload), found.next; found.isLast {
			records = append(records, bytes.Join(payloads, nil))
		}
	}
	return records
}

// inspection is the result of recordFile.inspect.
type inspection struct {
	// validBytes is the length of the leading intact chunks, and syncedBytes what is known to have been durable.
	validBytes, syncedBytes int
	// claimedBytes is the highest syncedBytes of a chunk.
	claimedBytes int
	// recordBytes is the part of validBytes that holds whole records.
	recordBytes int
	isCorrected bool
}

// measure finds the intact part of the file, of which syncedBytes were durable, at least. It clears damaged padding.
func (f recordFile) measure(syncedBytes int) inspection {
	result := inspection{syncedBytes: syncedBytes}
	for _, found := range f.scanChunks(0) {
		result.claimedBytes = max(result.claimedBytes, found.syncedBytes)
	}
	for found, isValid := f.readChunk(0); isValid; found, isValid = f.readChunk(result.validBytes) {
		if result.validBytes = min(found.next, len(f.data)); found.isLast {
			result.recordBytes = result.validBytes
		}
		if padding := f.data[found.end:result.validBytes]; found.end < max(syncedBytes, result.claimedBytes) && !isZero(padding) {
			clear(padding)
			result.isCorrected = true
		}
	}
	return result
}

// inspect is measure, after it has corrected the flipped bits of f.data that synced confirms. An invalid chunk that
// no torn write explains counts as synced.
func (f recordFile) inspect(synced Fingerprint) inspection {
	result := f.measure(synced.length)
	if result.validBytes < synced.length {
		if candidate, hasCandidate := f.proposeCorrection(); hasCandidate && synced.matchesPrefix(candidate.data) {
			copy(f.data, candidate.data[:synced.length])
			result = f.measure(synced.length)
			result.isCorrected = true
		}
	}
	if f.hasOnlyWrittenSectors(result.validBytes) || f.hasFlippedBit(result.validBytes) {
		result.syncedBytes = max(result.syncedBytes, result.validBytes+1)
	}
	return result
}

// proposeCorrection returns a copy of the file without the flipped bits that precede any other damage. It is unconfirmed.
func (f recordFile) proposeCorrection() (candidate recordFile, isChanged bool) {
	candidate = recordFile{f.id, bytes.Clone(f.data)}
	for offset := 0; ; {
		if found, isValid := candidate.readChunk(offset); isValid {
			offset = found.next
		} else if candidate.correctChunk(offset) {
			isChanged = true
		} else {
			return candidate, isChanged
		}
	}
}

// correctChunk inverts one bit of the chunk at offset, if that makes it valid.
func (f recordFile) correctChunk(offset int) bool {
	tryFlip := func(bitIndex int) bool {
		flipBit(f.data, bitIndex)
		_, isValid := f.readChunk(offset)
		if !isValid {
			flipBit(f.data, bitIndex)
		}
		return isValid
	}
	// The length and the type determine what the checksum covers.
	for bitIndex := 8 * (offset + lengthOffset); bitIndex < 8*min(offset+logNumberOffset, len(f.data)); bitIndex++ {
		if tryFlip(bitIndex) {
			return true
		}
	}
	parsed, isParsed := f.parseChunk(offset)
	if !isParsed {
		return false
	}
	bitIndex, found := parsed.findFlippedBit(f.data)
	return found && tryFlip(bitIndex)
}

func isZero(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }
