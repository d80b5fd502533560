package damage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	tableEntryCount  = 2000
	testFilterPolicy = bloom.FilterPolicy(10)
)

func encodeCompressedTable(t *testing.T) (tableFile, tableLayout) {
	output := new(objstorage.MemObj)
	writer := sstable.NewWriter(output, sstable.WriterOptions{
		TableFormat: sstable.TableFormatMax, Compression: sstable.MinLZCompression, FilterPolicy: testFilterPolicy,
	})
	for index := range tableEntryCount {
		require.NoError(t, writer.Set(fmt.Appendf(nil, "key %05d", index), fmt.Appendf(nil, "value %050d", index)))
	}
	require.NoError(t, writer.Close())
	file := tableFile(output.Data())
	layout, err := file.readLayout()
	require.NoError(t, err)
	require.EqualValues(t, block.MinLZCompressionIndicator, file[layout.data[0].end-1])
	return file, layout
}

func TestCompressedBlocksAreSalvagedWithoutTheFooter(t *testing.T) {
	file, _ := encodeCompressedTable(t)
	entryCount := 0
	file[:len(file)-1].scanEntries(func(entry Entry) {
		require.Equal(t, fmt.Sprintf("key %05d=value %050[1]d", entryCount), fmt.Sprintf("%s=%s", entry.Key, entry.Value))
		entryCount++
	})
	require.Equal(t, tableEntryCount, entryCount)
}

func TestTableCorrectionsNeedTheFingerprint(t *testing.T) {
	file, layout := encodeCompressedTable(t)
	for region, damageBlock := range map[checkedRegion]func([]byte){
		layout.data[1]:    func(content []byte) { flipBit(content, 100) },
		layout.filters[0]: func(content []byte) { clear(content) },
	} {
		directory, damaged := Directory{vfs.NewMem(), ""}, slices.Clone(file)
		damageBlock(damaged[region.start:region.end])
		corrections, err := directory.findCorrections(damaged, layout, testFilterPolicy)
		require.NoError(t, err)
		require.Empty(t, corrections)

		require.NoError(t, directory.writeFile(fingerprintFileName, appendFingerprint(nil, Fingerprint{}.Extend(file))))
		corrections, err = directory.findCorrections(damaged, layout, testFilterPolicy)
		require.NoError(t, err)
		require.Contains(t, corrections, region)
		copy(damaged[corrections[region].Offset:], corrections[region].Content)
		require.Equal(t, file, damaged)
	}
}
