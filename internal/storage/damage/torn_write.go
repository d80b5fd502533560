package damage

import "bytes"

// A torn write leaves each sector with either its new or its previous content: zeros, or the records of a recycled
// file. The functions below take the offset of an invalid chunk, and find damage that cannot arise that way.

// hasOnlyWrittenSectors reports whether each sector of the chunk holds its log number, or the checksum of an intact
// next chunk.
func (f recordFile) hasOnlyWrittenSectors(offset int) bool {
	parsed, isParsed := f.parseChunk(offset)
	if !isParsed || !f.hasLogNumber(offset, f.id.getNumber()) {
		return false
	}
	_, hasSuccessor := f.readChunk(parsed.end)
	firstSector, lastSector := offset/sectorBytes, (parsed.end-1)/sectorBytes
	return hasSuccessor && lastSector <= firstSector+1 &&
		(offset+logNumberOffset)/sectorBytes == firstSector && (parsed.end+checksumBytes-1)/sectorBytes == lastSector
}

// hasFlippedBit reports whether inverting one bit makes the chunk valid, in a sector that has its new content.
func (f recordFile) hasFlippedBit(offset int) bool {
	corrected := recordFile{f.id, bytes.Clone(f.data)}
	if !corrected.correctChunk(offset) {
		return false
	}
	flipped := offset
	for f.data[flipped] == corrected.data[flipped] {
		flipped++
	}
	sectorStart := flipped / sectorBytes * sectorBytes
	written := f.data[max(offset, sectorStart):min(sectorStart+sectorBytes, corrected.measure(0).validBytes)]
	// Previous content can be within one bit of new content that is nearly all zeros, or short and without a checksum.
	hasChecksum := offset >= sectorStart && len(written) >= checksumBytes
	return !isZero(written) && (hasChecksum || len(written) > maxHeaderBytes)
}

// hasLaterWrites reports whether another commit, or the trailer of a clean stop, follows the chunk. A torn write leaves
// those only if the disk reordered several writes, so this is evidence only where no watermark gives any.
func (f recordFile) hasLaterWrites(offset int) bool {
	recordCount, end := 0, 0
	for _, found := range f.scanChunks(offset) {
		if end = found.next; found.isFirst {
			recordCount++
		}
	}
	// The first can be the empty record that syncs the chunk's own commit.
	return recordCount > 1 || recordCount == 1 && end < len(f.data) && f.endsAt(end)
}
