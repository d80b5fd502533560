package damage

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

const (
	watermarkFileName = "watermark"
	// The file of an open database has two slots, which are overwritten in turn, each by a single write. That
	// of a checkpoint, or of formats 2 and 3, is one header.
	watermarkSlotBytes = 128 << 10
	maxTailBytes       = watermarkSlotBytes - sectorBytes
	// maxHeaderSuffixBytes is the room that a header needs after its files.
	maxHeaderSuffixBytes = 1 + 3*binary.MaxVarintLen64 + fingerprintBytes
)

// watermark says how much of the manifest and of each log file is durable, at least. Its header fills one sector,
// so that a device writes it atomically:
//
//	slot   = header, tail
//	header = checksum (4 bytes), last commit, (file ID, fingerprint)..., 0, commit count,
//	         serial number, the tail's file ID, the tail's fingerprint, zeros
type watermark struct {
	synced map[fileID]Fingerprint
	// lastCommit is the last commit that this disk's node had written to the log. It says what a damaged log held.
	lastCommit causal.Dot
	// commitCount counts the commits of all nodes that the database had written. It is zero before format 3.
	commitCount uint64
	// serialNumber counts the writes to the file, and is zero if that has no slots.
	serialNumber uint64
	// tail is a copy of the bytes that follow the synced ones of the log file tailID, and whose fsync ran
	// beside that of the watermark. It is empty if the copy is torn.
	tail   []byte
	tailID fileID
}

// appendSlot omits the oldest files if the header is full.
func (w watermark) appendSlot(buffer []byte) []byte {
	buffer = append(buffer, make([]byte, sectorBytes)...)
	sector := buffer[len(buffer)-sectorBytes:]
	encoded := causal.AppendDot(sector[:checksumBytes], w.lastCommit)
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(w.synced))) {
		if len(encoded)+binary.MaxVarintLen64+fingerprintBytes+maxHeaderSuffixBytes <= sectorBytes {
			encoded = appendFingerprint(binary.AppendUvarint(encoded, uint64(id)), w.synced[id])
		}
	}
	for _, number := range [...]uint64{0, w.commitCount, w.serialNumber, uint64(w.tailID)} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	appendFingerprint(encoded, Fingerprint{}.Extend(w.tail))
	binary.LittleEndian.PutUint32(sector, computeStoredChecksum(sector[checksumBytes:]))
	return append(buffer, w.tail...)
}

func decodeSlot(slot []byte) (decoded watermark, isValid bool) {
	decoded.synced = map[fileID]Fingerprint{}
	if len(slot) < sectorBytes || !(checkedRegion{checksumBytes, sectorBytes, 0}).isValid(slot) {
		return decoded, false
	}
	reader := wire.NewReader(slot[checksumBytes:sectorBytes])
	decoded.lastCommit = causal.ReadDot(&reader)
	for id := reader.ReadUvarint(); id != 0; id = reader.ReadUvarint() {
		decoded.synced[fileID(id)] = readFingerprint(&reader)
	}
	decoded.commitCount, decoded.serialNumber, decoded.tailID = reader.ReadUvarint(), reader.ReadUvarint(), fileID(reader.ReadUvarint())
	if tail := readFingerprint(&reader); tail.matchesPrefix(slot[sectorBytes:]) {
		decoded.tail = slot[sectorBytes:][:tail.length]
	}
	return decoded, true
}

// readWatermark returns a watermark without files if the stored one is missing or invalid. A header is never torn, so
// an invalid one is damaged, and can have been the later one.
func (d Directory) readWatermark() (watermark, error) {
	content, err := d.readFile(watermarkFileName)
	first, isFirstValid := decodeSlot(content)
	second, isSecondValid := decodeSlot(content[min(len(content), watermarkSlotBytes):])
	switch {
	case !isFirstValid || first.serialNumber > 0 && !isSecondValid:
		return watermark{synced: map[fileID]Fingerprint{}}, err
	case second.serialNumber > first.serialNumber:
		return second, err
	}
	return first, err
}

// restoreTail writes the tail into the content of a log file, and returns what that must then start with.
func (w watermark) restoreTail(file *recordFile) (expected Fingerprint, isChanged bool) {
	expected = w.synced[file.id]
	if file.id != w.tailID {
		return expected, false
	}
	if offset := expected.length; offset <= len(file.data) && !bytes.HasPrefix(file.data[offset:], w.tail) {
		file.data, isChanged = append(file.data, w.tail[copy(file.data[offset:], w.tail):]...), true
	}
	return expected.Extend(w.tail), isChanged
}
