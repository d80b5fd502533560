package damage

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"meshdb/internal/storage/encryption"
)

// Correction is the Content that was written at Offset of a table.
type Correction struct {
	Offset  int
	Content []byte
	// IsDerived means that Content is a filter that was computed from the table's keys. Otherwise one bit was inverted.
	IsDerived bool
}

// findCorrections returns the corrections of the invalid blocks, if together they restore a table that was written.
func (d Directory) findCorrections(file tableFile, layout tableLayout, filterPolicy pebble.FilterPolicy) (map[checkedRegion]*Correction, error) {
	candidate, corrections := slices.Clone(file), map[checkedRegion]*Correction{}
	for _, region := range layout.listBlocks() {
		if region.isValid(file) {
			continue
		}
		if filterPolicy != nil && slices.Contains(layout.filters, region) {
			corrections[region] = &Correction{Offset: region.start, Content: file.buildFilterBlock(layout, filterPolicy), IsDerived: true}
			copy(candidate[region.start:], corrections[region].Content)
		} else if bitIndex, found := region.findFlippedBit(file); found {
			flipBit(candidate, bitIndex)
			corrections[region] = &Correction{Offset: bitIndex / 8, Content: []byte{candidate[bitIndex/8]}}
		}
	}
	fingerprints, err := d.readTableFingerprints()
	if !slices.Contains(fingerprints, Fingerprint{}.Extend(candidate)) {
		return nil, err
	}
	return corrections, err
}

// buildFilterBlock returns the filter of the keys in the intact data blocks, with its trailer.
func (t tableFile) buildFilterBlock(layout tableLayout, filterPolicy pebble.FilterPolicy) []byte {
	writer := filterPolicy.NewWriter(pebble.TableFilter)
	for _, region := range layout.data {
		for _, entry := range t.decodeBlock(region) {
			writer.AddKey(entry.Key)
		}
	}
	content := append(writer.Finish(nil), byte(block.NoCompressionIndicator))
	return binary.LittleEndian.AppendUint32(content, computeStoredChecksum(content))
}

// CorrectTable applies the Correction of fault in place, so that open readers and hard links see it.
func (d Directory) CorrectTable(fault TableFault) error {
	return d.overwriteRange(fault.File, fault.Correction.Offset, fault.Correction.Content)
}

// overwriteRange writes content again where a file, which Pebble can have open, had it.
func (d Directory) overwriteRange(name string, offset int, content []byte) error {
	file, err := d.FileSystem.OpenReadWrite(d.GetPath(name), encryption.RestoringCategory)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}
