package damage

import (
	"bytes"

	"meshdb/internal/base/wire"
)

// tableRange encloses the sequence numbers of a table's entries, and their keys. lastKey is nil for the backing file of a virtual table.
type tableRange struct {
	smallest, largest uint64
	firstKey, lastKey []byte
}

func (r tableRange) excludesKey(key []byte) bool {
	return r.lastKey != nil && (bytes.Compare(key, r.firstKey) < 0 || bytes.Compare(key, r.lastKey) > 0)
}

// readUserKey reads an internal key of Pebble, and removes its sequence number and kind.
func readUserKey(reader *wire.Reader) []byte {
	const trailerBytes = 8
	key := reader.ReadBytes()
	return bytes.Clone(key[:max(0, len(key)-trailerBytes)])
}

// readSequenceRanges returns, by file number, the ranges that the intact records of the manifests have for tables.
func (d Directory) readSequenceRanges() (map[uint64]tableRange, error) {
	names, err := d.listFiles()
	ranges := map[uint64]tableRange{}
	for _, name := range names {
		if id, isNamed := parseFileID(name); isNamed && id.isManifest() {
			content, err := d.readFile(name)
			if err != nil {
				return nil, err
			}
			for _, edit := range (recordFile{id, content}).listRecords() {
				addSequenceRanges(ranges, edit)
			}
		}
	}
	return ranges, err
}

// The tags of Pebble's version edits, and those of the optional fields of a new table.
const (
	editComparerTag, editLogNumberTag, editNextFileNumberTag, editLastSequenceTag = 1, 2, 3, 4
	editDeletedTableTag, editNewTableTag, editNewTableWithFieldsTag               = 6, 100, 103
	editCreatedBackingTag, editRemovedBackingTag                                  = 105, 106
	tableEndTag, tableCreationTimeTag, tableBackingTag                            = 1, 6, 66
)

// addSequenceRanges stops at an unknown tag, so the tables after it get no range. A virtual table has the range of its backing file.
func addSequenceRanges(ranges map[uint64]tableRange, edit []byte) {
	for reader := wire.NewReader(edit); ; {
		switch tag := reader.ReadUvarint(); tag {
		case editComparerTag:
			reader.ReadBytes()
		case editLogNumberTag, editNextFileNumberTag, editLastSequenceTag, editRemovedBackingTag:
			reader.ReadUvarint()
		case editDeletedTableTag, editCreatedBackingTag:
			reader.ReadUvarint()
			reader.ReadUvarint()
		case editNewTableTag, editNewTableWithFieldsTag:
			_, fileNumber, _ := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint() // level, number, size
			added := tableRange{firstKey: readUserKey(&reader), lastKey: readUserKey(&reader), smallest: reader.ReadUvarint(), largest: reader.ReadUvarint()}
			for hasFields := tag == editNewTableWithFieldsTag; hasFields; {
				switch reader.ReadUvarint() {
				case tableEndTag:
					hasFields = false
				case tableCreationTimeTag:
					reader.ReadBytes()
				case tableBackingTag:
					fileNumber, added.lastKey = reader.ReadUvarint(), nil
				default:
					return
				}
			}
			if known, isKnown := ranges[fileNumber]; isKnown {
				added.smallest, added.largest = min(known.smallest, added.smallest), max(known.largest, added.largest)
			}
			ranges[fileNumber] = added
		default: // including the zero that follows the end
			return
		}
	}
}
