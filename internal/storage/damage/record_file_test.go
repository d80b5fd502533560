package damage

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/stretchr/testify/require"
)

// encodeLog returns log file 7, as Pebble writes it.
func encodeLog(t *testing.T, recordSizes ...int) (recordFile, [][]byte) {
	var encoded bytes.Buffer
	var records [][]byte
	writer := record.NewLogWriter(&encoded, 7, record.LogWriterConfig{WriteWALSyncOffsets: func() bool { return true }})
	random := rand.NewChaCha8([32]byte{})
	for _, size := range recordSizes {
		content := make([]byte, size)
		_, _ = random.Read(content)
		_, err := writer.WriteRecord(content)
		require.NoError(t, err)
		records = append(records, content)
	}
	require.NoError(t, writer.Close())
	id, _ := parseFileID("000007.log")
	return recordFile{id, encoded.Bytes()}, records
}

func TestFlippedBitsOfHeadersPayloadsAndPaddingAreCorrected(t *testing.T) {
	const paddingBytes = 12
	file, _ := encodeLog(t, 20, recordBlockBytes-20-2*maxHeaderBytes-paddingBytes, 30)
	recordBytes := len(file.data) - logTrailerBytes
	for bitIndex := range 8 * recordBytes {
		if offset := bitIndex / 8; 64 < offset && offset < recordBlockBytes-2*paddingBytes {
			continue
		}
		damaged := recordFile{file.id, bytes.Clone(file.data)}
		flipBit(damaged.data, bitIndex)
		require.Equal(t, recordBytes, damaged.inspect(Fingerprint{}.Extend(file.data)).recordBytes, "bit %d", bitIndex)
		require.True(t, bytes.Equal(file.data, damaged.data), "bit %d", bitIndex)
	}
}

func TestDamageWithTheChecksumOfOneFlippedBitIsNotCorrected(t *testing.T) {
	file, _ := encodeLog(t, 100)
	synced := Fingerprint{}.Extend(file.data)
	subtle.XORBytes(file.data[50:], file.data[50:], binary.LittleEndian.AppendUint64(nil, crc32.Castagnoli<<1))
	_, hasCandidate := file.proposeCorrection()
	require.True(t, hasCandidate)
	for _, result := range []inspection{file.inspect(synced), file.inspect(Fingerprint{})} {
		require.Zero(t, result.validBytes)
		require.Positive(t, result.syncedBytes)
	}
}

func TestRecordsAfterDamageAreListed(t *testing.T) {
	file, records := encodeLog(t, 100, 3*recordBlockBytes, 100, 100)
	clear(file.data[recordBlockBytes+100 : recordBlockBytes+200])
	require.Equal(t, [][]byte{records[0], records[2], records[3]}, file.listRecords())
}

// badSectorFile fails every read that includes its second sector.
type badSectorFile struct{ *bytes.Reader }

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 2*sectorBytes && int(offset)+len(buffer) > sectorBytes {
		return 0, syscall.EIO
	}
	return f.Reader.ReadAt(buffer, offset)
}

func TestOnlyUnreadableSectorsAreZeroed(t *testing.T) {
	expected := bytes.Repeat([]byte{1}, 7*sectorBytes+5)
	actual := make([]byte, len(expected))
	require.NoError(t, readSectors(badSectorFile{bytes.NewReader(expected)}, actual, 0))
	clear(expected[sectorBytes : 2*sectorBytes])
	require.Equal(t, expected, actual)
}
