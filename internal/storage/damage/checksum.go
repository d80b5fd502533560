package damage

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

const (
	checksumBytes = 4
	// Pebble stores a CRC-32C rotated left by checksumRotation bits, plus checksumDelta.
	checksumRotation = 17
	checksumDelta    = 0xa282ead8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// decodeChecksum returns the CRC-32C that Pebble stored at the start of stored.
func decodeChecksum(stored []byte) uint32 {
	return bits.RotateLeft32(binary.LittleEndian.Uint32(stored)-checksumDelta, -checksumRotation)
}

func computeStoredChecksum(data []byte) uint32 {
	return bits.RotateLeft32(crc32.Checksum(data, castagnoliTable), checksumRotation) + checksumDelta
}

// checkedRegion is the bytes start to end of a file, whose checksum is at checksumOffset.
type checkedRegion struct{ start, end, checksumOffset int }

func (r checkedRegion) isValid(file []byte) bool {
	return computeStoredChecksum(file[r.start:r.end]) == binary.LittleEndian.Uint32(file[r.checksumOffset:])
}

// IsBlockIntact reports whether a table's block, with its trailer, has the right checksum.
func IsBlockIntact(block []byte) bool {
	end := len(block) - checksumBytes
	return checkedRegion{0, end, end}.isValid(block)
}

// findFlippedBit returns the index in file of the one bit whose inversion makes an invalid region valid.
//
// CRC-32C never confuses one wrong bit with two. It confuses n random bytes with one wrong bit with a probability
// of 8n/2^32, so the result needs an independent confirmation.
func (r checkedRegion) findFlippedBit(file []byte) (bitIndex int, found bool) {
	if r.overlapsZeroSector(file) {
		return 0, false
	}
	data, stored := file[r.start:r.end], file[r.checksumOffset:]
	if difference := computeStoredChecksum(data) ^ binary.LittleEndian.Uint32(stored); bits.OnesCount32(difference) == 1 {
		return 8*r.checksumOffset + bits.TrailingZeros32(difference), true
	}
	// A CRC is linear, so the effect of a wrong bit depends only on its distance from the end.
	syndrome, effect := crc32.Checksum(data, castagnoliTable)^decodeChecksum(stored), uint32(1)
	for bitIndex = 8*r.end - 1; bitIndex >= 8*r.start; bitIndex-- {
		if effect = effect>>1 ^ crc32.Castagnoli*(effect&1); effect == syndrome {
			return bitIndex, true
		}
	}
	return 0, false
}

// overlapsZeroSector detects a lost sector. That of a torn write can have held a single set bit.
func (r checkedRegion) overlapsZeroSector(file []byte) bool {
	for start := r.start / sectorBytes * sectorBytes; start < r.end && start+sectorBytes <= len(file); start += sectorBytes {
		if isZero(file[start : start+sectorBytes]) {
			return true
		}
	}
	return false
}

func flipBit(data []byte, bitIndex int) { data[bitIndex/8] ^= 1 << (bitIndex % 8) }
