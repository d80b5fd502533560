package snapshot

import (
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit/entropy"
)

// columnContextCount bounds the series of a table with many columns.
const columnContextCount = 64

// shapeModel codes a new shape. Under random updates most rows have one, so its current versions are coded field by
// field, each in the context of its column. History records are a byte string.
type shapeModel struct {
	// A column step of 0 ends the versions, and a slot code of 0 is the next unused slot. Other codes are one more than their values.
	columnSteps, slotCodes [columnContextCount]entropy.Series
	// attributes is indexed by getAttributeContext.
	attributes    [4]entropy.Series
	recordLengths entropy.Series
}

// getAttributeContext uses that the versions of one commit all have a value, or none has. slotAttributes has those of
// each earlier slot.
func getAttributeContext(slotAttributes []uint64, slot int) int {
	if slot == len(slotAttributes) {
		return 2 + min(slot, 1)
	}
	return int(slotAttributes[slot] / attributeHasValue & 1)
}

// getStepContext distinguishes the first version from one that follows column 0.
func getStepContext(slotAttributes []uint64, previousColumn uint64) uint64 {
	return (previousColumn + uint64(min(len(slotAttributes), 1))) % columnContextCount
}

func (m *shapeModel) write(writer *entropy.Writer, encoded []byte) {
	reader, column, slotAttributes := wire.NewReader(encoded), uint64(0), make([]uint64, 0, maxSlotSearchCount)
	for range reader.ReadCount() {
		next, slot, attributes := reader.ReadUvarint(), int(reader.ReadUvarint()), reader.ReadUvarint()
		writer.WriteInteger(&m.columnSteps[getStepContext(slotAttributes, column)], int64(next-column+1))
		column = next
		writer.WriteCount(&m.slotCodes[column%columnContextCount], (slot+1)%(len(slotAttributes)+1))
		writer.WriteInteger(&m.attributes[getAttributeContext(slotAttributes, slot)], int64(attributes))
		if slot == len(slotAttributes) {
			slotAttributes = append(slotAttributes, attributes)
		}
	}
	writer.WriteCount(&m.columnSteps[getStepContext(slotAttributes, column)], 0)
	writer.WriteBytes(&m.recordLengths, reader.Remaining())
}

// read is the inverse of write. In version 1, the whole shape is the byte string.
func (m *shapeModel) read(reader *entropy.Reader, isVersion1 bool) []byte {
	if isVersion1 {
		return reader.ReadBytes(&m.recordLengths)
	}
	var column, count uint64
	versions, slotAttributes := make([]byte, 0, 64), make([]uint64, 0, maxSlotSearchCount)
	for ; !reader.HasFailed(); count++ {
		step := reader.ReadInteger(&m.columnSteps[getStepContext(slotAttributes, column)])
		if step == 0 {
			break
		}
		column += uint64(step - 1)
		slotCount := len(slotAttributes)
		slot := (reader.ReadCount(&m.slotCodes[column%columnContextCount], slotCount) + slotCount) % (slotCount + 1)
		attributes := uint64(reader.ReadInteger(&m.attributes[getAttributeContext(slotAttributes, slot)]))
		if slot == slotCount {
			slotAttributes = append(slotAttributes, attributes)
		}
		versions = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(versions, column), uint64(slot)), attributes)
	}
	return slices.Concat(binary.AppendUvarint(nil, count), versions, reader.ReadBytes(&m.recordLengths))
}
