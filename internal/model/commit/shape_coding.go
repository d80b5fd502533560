package commit

import (
	"encoding/binary"
	"math"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit/entropy"
)

// shapeModel holds the series that define shapes, in a chunk or a Dictionary.
type shapeModel struct {
	tableIDs                                               entropy.PairSeries
	keyCounts, keyCollations, referenceCounts, writeCounts entropy.Series
	referenceSteps, referenceRepeats                       entropy.Series
	writeSteps, writePriorities, writtenPresences          entropy.Series
}

// shapeDefinition is a decoded shape. It is immutable, so the chunks that use a Dictionary share it.
type shapeDefinition struct {
	// operation has no key, no version IDs, and no values except a plain presence.
	operation Operation
	repeatsID []bool // of each reference
	layout    keyLayout
}

// appendShapeKey appends bytes that are equal for two operations exactly when their shapes are.
func appendShapeKey(buffer []byte, operation *Operation, layout keyLayout) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(operation.Table)), byte(layout.componentCount), byte(layout.collationCode))
	buffer = binary.AppendUvarint(buffer, uint64(len(operation.Supersedes)))
	for index, reference := range operation.Supersedes {
		repeatCount := countIf(repeatsPreviousID(operation.Supersedes, index))
		buffer = binary.AppendUvarint(buffer, uint64(reference.Column)<<1|uint64(repeatCount))
	}
	for index := range operation.Writes {
		write := &operation.Writes[index]
		buffer = binary.AppendUvarint(buffer, uint64(write.Column))
		buffer = append(buffer, byte(write.getCode(write.Priority)), byte(getPresenceCode(write)))
	}
	return buffer
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func (m *shapeModel) writeDefinition(writer *entropy.Writer, operation *Operation, layout keyLayout) {
	writer.WritePair(&m.tableIDs, entropy.Pair{Prefix: uint64(operation.Table)})
	writer.WriteCount(&m.keyCounts, layout.componentCount)
	writer.WriteCount(&m.keyCollations, layout.collationCode)
	writer.WriteCount(&m.referenceCounts, len(operation.Supersedes))
	var previous ColumnID
	for index, reference := range operation.Supersedes {
		writer.WriteSigned(&m.referenceSteps, int64(reference.Column)-int64(previous))
		if index > 0 {
			writer.WriteCount(&m.referenceRepeats, countIf(repeatsPreviousID(operation.Supersedes, index)))
		}
		previous = reference.Column
	}
	writer.WriteCount(&m.writeCounts, len(operation.Writes))
	previous = PresenceColumn
	for index := range operation.Writes {
		write := &operation.Writes[index]
		writer.WriteInteger(&m.writeSteps, int64(write.Column-previous))
		writer.WriteCount(&m.writePriorities, int(write.getCode(write.Priority)))
		if write.Column == PresenceColumn {
			writer.WriteCount(&m.writtenPresences, getPresenceCode(write))
		}
		previous = write.Column
	}
}

// readDefinition returns a definition without writes if it is malformed.
func (m *shapeModel) readDefinition(reader *entropy.Reader, entryLimit int) (result shapeDefinition) {
	result.operation.Table = TableID(reader.ReadPair(&m.tableIDs).Prefix)
	result.layout.componentCount = reader.ReadCount(&m.keyCounts, maxKeyComponentCount)
	result.layout.collationCode = reader.ReadCount(&m.keyCollations, len(uuidCollationNames))
	result.operation.Supersedes, result.repeatsID = m.readReferences(reader, entryLimit)
	result.operation.Writes = m.readWrites(reader, entryLimit)
	return result
}

func (m *shapeModel) readReferences(reader *entropy.Reader, countLimit int) (references []Reference, repeatsID []bool) {
	references = make([]Reference, reader.ReadCount(&m.referenceCounts, countLimit))
	repeatsID = make([]bool, len(references))
	var column ColumnID
	for index := range references {
		column += ColumnID(reader.ReadSigned(&m.referenceSteps))
		references[index].Column = column
		repeatsID[index] = index > 0 && reader.ReadCount(&m.referenceRepeats, 1) == 1
	}
	return references, repeatsID
}

// readShapeWrites returns nil if a column ID overflows or a priority is invalid.
func (m *shapeModel) readWrites(reader *entropy.Reader, countLimit int) []Write {
	writes := make([]Write, reader.ReadCount(&m.writeCounts, countLimit))
	var column ColumnID
	for index := range writes {
		step := uint64(reader.ReadInteger(&m.writeSteps))
		if step > uint64(math.MaxUint32-column) {
			return nil
		}
		column += ColumnID(step)
		code := writeCode(reader.ReadCount(&m.writePriorities, int(maxWriteCode)))
		if code.getPriority() > Direct {
			return nil
		}
		// The generation, the origin and the marks are placeholders, which are nonzero if each operation has its own.
		writes[index] = Write{Column: column, Priority: code.getPriority(), Annotation: Annotation{
			Generation: uint32(code & codeHasGeneration), Origin: causal.Dot{Epoch: causal.Epoch(code & codeHasOrigin)},
		}}
		writes[index].setFlags(code)
		if code&codeHasMarks != 0 {
			writes[index].Marks = NewMarks([]Mark{{}})
		}
		if column == PresenceColumn {
			if code := reader.ReadCount(&m.writtenPresences, len(plainPresences)); code > 0 {
				writes[index].Value = plainPresences[code-1]
			}
		}
	}
	return writes
}
