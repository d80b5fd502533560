package damage

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// syncRecordBytes is the size of the empty record with which the store syncs a commit.
const syncRecordBytes = 14

func isReportedWithoutWatermark(file recordFile) bool {
	result := file.inspect(Fingerprint{})
	return result.validBytes < result.syncedBytes
}

func TestEveryFlippedBitOfTheLastCommitIsReported(t *testing.T) {
	const commitBytes = 2*sectorBytes + 100
	file, _ := encodeLog(t, commitBytes, syncRecordBytes)
	for bitIndex := range 8 * (maxHeaderBytes + commitBytes) {
		flipBit(file.data, bitIndex)
		require.True(t, isReportedWithoutWatermark(file), "bit %d", bitIndex)
		flipBit(file.data, bitIndex)
	}
}

func TestOverwrittenBytesOfAShortLastCommitAreReported(t *testing.T) {
	const commitBytes, overwrittenBytes = 650, 16
	file, _ := encodeLog(t, commitBytes, syncRecordBytes)
	for offset := range commitBytes - overwrittenBytes {
		damaged := recordFile{file.id, bytes.Clone(file.data)}
		clear(damaged.data[maxHeaderBytes+offset:][:overwrittenBytes])
		require.True(t, isReportedWithoutWatermark(damaged), "offset %d", offset)
	}
}

func TestTornWriteIsNotReportedAtAnyAlignment(t *testing.T) {
	const sectorCount = 4
	recycled := make([]byte, sectorCount*sectorBytes)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(recycled)
	for syncedRecordBytes := range sectorBytes {
		file, _ := encodeLog(t, syncedRecordBytes, 650, syncRecordBytes)
		for _, previous := range [][]byte{make([]byte, len(recycled)), recycled} {
			for writtenSectorMask := range 1 << sectorCount {
				torn := bytes.Clone(previous)
				for offset, written := range file.data[:len(file.data)-logTrailerBytes] {
					if offset < maxHeaderBytes+syncedRecordBytes || writtenSectorMask>>(offset/sectorBytes)&1 == 1 {
						torn[offset] = written
					}
				}
				require.False(t, isReportedWithoutWatermark(recordFile{file.id, torn}), "%d bytes, sectors %b", syncedRecordBytes, writtenSectorMask)
			}
		}
	}
}

func TestDamageBeforeLaterWritesIsALossWithoutAWatermark(t *testing.T) {
	const commitBytes = 5000
	for name, test := range map[string]struct {
		recordSizes          []int
		hasTrailer, expected bool
	}{
		"last commit, after a crash":      {[]int{commitBytes, syncRecordBytes}, false, false},
		"last commit, after a clean stop": {[]int{commitBytes, syncRecordBytes}, true, true},
		"earlier commit, after a crash":   {[]int{commitBytes, syncRecordBytes, commitBytes, syncRecordBytes}, false, true},
	} {
		file, _ := encodeLog(t, test.recordSizes...)
		if clear(file.data[sectorBytes : 2*sectorBytes]); !test.hasTrailer {
			file.data = file.data[:len(file.data)-logTrailerBytes]
		}
		var plan recoveryPlan
		plan.checkLog(file, false)
		require.Equal(t, test.expected, plan.loss != nil, name)
	}
}
