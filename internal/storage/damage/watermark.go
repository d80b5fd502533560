package damage

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/encryption"
)

const (
	watermarkFileName = "watermark"
	// maxTailBytes is about what a hard disk writes in the time of an fsync.
	maxTailBytes = 1 << 20
	// maxHeaderSuffixBytes is the room that a header needs after its files.
	maxHeaderSuffixBytes = 1 + 5*binary.MaxVarintLen64 + fingerprintBytes
)

// watermark says how much of the manifest and of each log file is durable, at least. Its header fills one sector,
// so that a device writes it atomically. What an encrypted sector has no room for is always zero.
//
//	header = checksum (4 bytes), last commit, (file ID, fingerprint)..., 0, commit count, tail location, local write count, zeros
type watermark struct {
	synced map[fileID]Fingerprint
	// lastCommit is the last commit that this disk's node had written to the log. It says what a damaged log held.
	lastCommit causal.Dot
	// commitCount counts the commits of all nodes that the database had written. It is zero before format 3.
	commitCount uint64
	// localWriteCount is the number that the database had stored with its last write to a node-local table. It is zero before format 5.
	localWriteCount uint64
	location        tailLocation
	// tail is what readWatermark has found at location. It is empty if the copy is torn or damaged.
	tail []byte
}

// tailLocation describes the tail: a copy, in the watermark's file, of the last write to the log. With it, the
// watermark's fsync can run beside that of the write.
type tailLocation struct {
	// copyOffset is zero in formats 2 and 3.
	copyOffset int
	logID      fileID
	logOffset  int
	content    Fingerprint
}

// getEnd returns the offset of the first sector after the copy.
func (l tailLocation) getEnd() int {
	return l.copyOffset + (l.content.length+sectorBytes-1)/sectorBytes*sectorBytes
}

// encodeHeader omits the oldest files if the sector is full.
func (w watermark) encodeHeader(sector *[sectorBytes]byte) []byte {
	clear(sector[:])
	encoded := causal.AppendDot(sector[:checksumBytes], w.lastCommit)
	ids := make([]fileID, 0, 16) // on the stack, since each commit comes here
	for id := range w.synced {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	for _, id := range slices.Backward(ids) {
		if len(encoded)+binary.MaxVarintLen64+fingerprintBytes+maxHeaderSuffixBytes <= encryption.SectorContentBytes {
			encoded = appendFingerprint(binary.AppendUvarint(encoded, uint64(id)), w.synced[id])
		}
	}
	for _, number := range [...]uint64{0, w.commitCount, uint64(w.location.copyOffset), uint64(w.location.logID), uint64(w.location.logOffset)} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	binary.AppendUvarint(appendFingerprint(encoded, w.location.content), w.localWriteCount)
	binary.LittleEndian.PutUint32(sector[:], computeStoredChecksum(sector[checksumBytes:]))
	return sector[:]
}

// readWatermark returns a watermark without files if the stored one is missing or invalid.
func (d Directory) readWatermark() (watermark, error) {
	decoded := watermark{synced: map[fileID]Fingerprint{}}
	content, err := d.readFile(watermarkFileName)
	if len(content) < sectorBytes || !(checkedRegion{checksumBytes, sectorBytes, 0}).isValid(content) {
		return decoded, err
	}
	reader := wire.NewReader(content[checksumBytes:sectorBytes])
	decoded.lastCommit = causal.ReadDot(&reader)
	for id := reader.ReadUvarint(); id != 0; id = reader.ReadUvarint() {
		decoded.synced[fileID(id)] = readFingerprint(&reader)
	}
	decoded.commitCount = reader.ReadUvarint()
	decoded.location = tailLocation{int(reader.ReadUvarint()), fileID(reader.ReadUvarint()), int(reader.ReadUvarint()), readFingerprint(&reader)}
	decoded.localWriteCount = reader.ReadUvarint()
	if stored := content[min(len(content), decoded.location.copyOffset):]; decoded.location.content.matchesPrefix(stored) {
		decoded.tail = stored[:decoded.location.content.length]
	}
	return decoded, err
}

// restoreTail writes the tail into the content of a log file, and returns what that must then start with.
func (w watermark) restoreTail(file *recordFile) (expected Fingerprint, isChanged bool) {
	expected, offset := w.synced[file.id], w.location.logOffset
	if file.id != w.location.logID {
		return expected, false
	}
	if offset <= len(file.data) && !bytes.HasPrefix(file.data[offset:], w.tail) {
		file.data, isChanged = append(file.data, w.tail[copy(file.data[offset:], w.tail):]...), true
	}
	if expected.length == offset {
		expected = expected.Extend(w.tail)
	}
	return expected, isChanged
}
