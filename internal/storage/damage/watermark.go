package damage

import (
	"encoding/binary"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

const watermarkFileName = "watermark"

// watermark says how much of the manifest and of each log file is durable, at least. Its encoding fills one sector,
// so that a device writes it atomically:
//
//	watermark = checksum (4 bytes), last commit, (file ID, fingerprint)..., 0, commit count, zeros
type watermark struct {
	synced map[fileID]Fingerprint
	// lastCommit is the last commit that this disk's node had written to the log. It says what a damaged log held.
	lastCommit causal.Dot
	// commitCount counts the commits of all nodes that the database had written. It is zero before format 3.
	commitCount uint64
}

// encode omits the oldest files if the sector is full.
func (w watermark) encode(sector *[sectorBytes]byte) []byte {
	clear(sector[:])
	encoded := causal.AppendDot(sector[:checksumBytes], w.lastCommit)
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(w.synced))) {
		if len(encoded)+2*binary.MaxVarintLen64+fingerprintBytes+1 < sectorBytes {
			encoded = appendFingerprint(binary.AppendUvarint(encoded, uint64(id)), w.synced[id])
		}
	}
	binary.PutUvarint(sector[len(encoded)+1:], w.commitCount)
	binary.LittleEndian.PutUint32(sector[:], computeStoredChecksum(sector[checksumBytes:]))
	return sector[:]
}

// readWatermark returns a watermark without files if the stored one is missing or invalid.
func (d Directory) readWatermark() (watermark, error) {
	decoded := watermark{synced: map[fileID]Fingerprint{}}
	sector, err := d.readFile(watermarkFileName)
	if len(sector) != sectorBytes || !(checkedRegion{checksumBytes, sectorBytes, 0}).isValid(sector) {
		return decoded, err
	}
	reader := wire.NewReader(sector[checksumBytes:])
	decoded.lastCommit = causal.ReadDot(&reader)
	for id := reader.ReadUvarint(); id != 0; id = reader.ReadUvarint() {
		decoded.synced[fileID(id)] = readFingerprint(&reader)
	}
	decoded.commitCount = reader.ReadUvarint()
	return decoded, err
}
