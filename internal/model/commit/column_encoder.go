package commit

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/value"
)

// columnEncoder writes the column form of one chunk.
type columnEncoder struct {
	chunkModel
	markListIndexes map[string]int
	writer          *entropy.Writer
	texts           []string
	dictionary      *Dictionary
	namer           *chunkNamer // nil unless the segment is abbreviated

	shapes       []*shape // those of the dictionary, nil until their first use, and then the chunk's own
	shapeIndexes map[string]int
	// uuidPositions holds, for each UUID, the value of uuidCount at its last occurrence.
	uuidPositions map[[16]byte]int32
	uuidCount     int32
	lastUUID      [1 + 16]byte // as a value

	writerIndexes     map[causal.Epoch]int
	nextWriterIndex   int
	hasSeveralWriters bool

	// Buffers reused between operations.
	key                       keySplitter
	shapeKey, numericTemplate []byte
}

// expectedBytesPerInteger estimates the integers that code a chunk from its length.
const expectedBytesPerInteger = 6

// appendColumns appends the column form of chunk. It returns false if an operation is malformed or the
// chunk exceeds a limit of that form.
func appendColumns(buffer []byte, chunk *bodyChunk, dictionary *Dictionary, namer *chunkNamer) ([]byte, bool) {
	e := columnEncoder{
		dictionary:        dictionary,
		namer:             namer,
		shapes:            make([]*shape, len(dictionary.shapes)),
		chunkModel:        chunkModel{tables: map[TableID]*tableModel{}},
		writer:            entropy.NewWriter(),
		shapeIndexes:      map[string]int{},
		uuidPositions:     make(map[[16]byte]int32, expectedUUIDCount*chunk.operationCount),
		writerIndexes:     map[causal.Epoch]int{},
		hasSeveralWriters: slices.ContainsFunc(chunk.epochs, func(epoch causal.Epoch) bool { return epoch != chunk.epochs[0] }),
	}
	dictionary.addLargeIntegers(&e.chunkModel)
	e.writer.Reserve(chunk.byteCount / expectedBytesPerInteger)
	var operation Operation
	for index, part := range chunk.parts {
		if e.hasSeveralWriters {
			e.selectWriter(chunk.epochs[index])
		}
		for reader := wire.NewReader(part); len(reader.Remaining()) > 0; {
			if operation.Read(&reader) != nil || !e.writeOperation(&operation) {
				return nil, false
			}
		}
	}
	if namer != nil && !separatePunctuation(e.texts, maxKeyExpansion*chunk.byteCount) {
		return nil, false
	}
	return entropy.AppendTexts(e.writer.Finish(buffer), e.texts, dictionary.vocabulary), true
}

func (e *columnEncoder) writeOperation(operation *Operation) bool {
	e.key.splitKey(operation.Key)
	operationShape, fits := e.writeShape(operation)
	if !fits {
		return false
	}
	if len(e.key.values) == 0 {
		e.writeByteString(operationShape.keyColumns[0], value.TagBytes, operation.Key)
	}
	for index, component := range e.key.values {
		e.writeValue(operationShape.keyColumns[index], component, operationShape.keyRole)
	}
	for index, reference := range operation.Supersedes {
		if !repeatsPreviousID(operation.Supersedes, index) {
			e.writeVersionID(operationShape.table, reference.ID)
		}
	}
	for index, column := range operationShape.writeColumns {
		if column != nil {
			e.writeValue(column, operation.Writes[index].Value, roleWrite)
		}
	}
	var previousMarks Marks
	for _, annotated := range operationShape.annotatedWrites {
		write := &operation.Writes[annotated.index]
		if annotated.code&codeHasGeneration != 0 {
			e.writer.WriteInteger(&e.generations, int64(write.Generation))
		}
		if annotated.code&codeHasMarks != 0 {
			e.writeMarks(operationShape.table.getMarkCodes(operation, previousMarks), write.Marks, previousMarks)
			previousMarks = write.Marks
		}
		if annotated.code&codeHasOrigin != 0 {
			writeDot(e.writer, &e.origins, write.Origin)
		}
	}
	return true
}

func (e *columnEncoder) writeShape(operation *Operation) (result *shape, fits bool) {
	e.shapeKey = appendShapeKey(e.shapeKey[:0], operation, e.key.layout)
	index, found := e.dictionary.shapeIndexes[string(e.shapeKey)]
	if !found {
		index, found = e.shapeIndexes[string(e.shapeKey)]
	}
	if found {
		e.writer.WriteCount(&e.shapeCodes, index+1)
		if fits = true; e.shapes[index] == nil {
			e.shapes[index], fits = e.addShape(operation, e.key.layout)
		}
		return e.shapes[index], fits
	}
	e.writer.WriteCount(&e.shapeCodes, 0)
	e.writeDefinition(e.writer, operation, e.key.layout)
	result, fits = e.addShape(operation, e.key.layout)
	e.shapeIndexes[string(e.shapeKey)] = len(e.shapes)
	e.shapes = append(e.shapes, result)
	return result, fits
}

func (e *columnEncoder) writeVersionID(table *tableModel, id VersionID) {
	switch id {
	case table.predictedID:
		e.writer.WriteCount(&e.referenceCodes, referenceIsPredicted)
	case table.missedID:
		e.writer.WriteCount(&e.referenceCodes, referenceIsMissed)
	default:
		e.writer.WriteCount(&e.referenceCodes, referenceIsExplicit)
		writeDot(e.writer, &e.dots, id.Dot)
		e.writer.WriteInteger(&e.ordinals, int64(id.Ordinal))
	}
	table.observeReference(id)
}

func (e *columnEncoder) writeValue(column *columnModel, v value.Value, valueRole role) {
	switch tag := v[0]; {
	case tag == value.TagNull:
		e.writer.WriteCount(&column.forms, int(tag))
	case tag == value.TagUUID:
		e.writeUUID(column, [16]byte(v[1:]), valueRole)
		copy(e.lastUUID[:], v)
	case tag == value.TagFloat:
		scale, integer := splitFloat(binary.BigEndian.Uint64(v[1:]))
		e.writer.WriteCount(&column.forms, int(tag))
		e.writer.WriteCount(&column.selectors, scale)
		e.writer.WriteInteger(&column.fields[scale], integer)
	case tag == value.TagBytes && e.uuidCount > 0 && bytes.HasSuffix(v.GetPayload(), e.lastUUID[:]):
		e.writer.WriteCount(&column.forms, int(formSpelledUUID))
		e.writeByteString(column, tag, bytes.TrimSuffix(v.GetPayload(), e.lastUUID[:]))
	case tag == value.TagReference:
		e.writer.WriteCount(&column.forms, int(formReference))
		e.writeByteString(column, tag, v.GetPayload())
	case tag >= value.TagText:
		e.writer.WriteCount(&column.forms, int(tag))
		e.writeByteString(column, tag, v.GetPayload())
	default:
		// Reading a TagUnsigned as a zigzag varint changes the number, but the decoder changes it back.
		number, _ := binary.Varint(v[1:])
		if tag != value.TagInteger || !e.writeRepeatedInteger(column, number) && !e.writeLocalInteger(column, number, valueRole) {
			e.writeNumber(column, tag, number)
		}
	}
}

func (e *columnEncoder) writeNumber(column *columnModel, tag value.Tag, number int64) {
	if tag == value.TagInteger && number >= minLargeInteger {
		e.writer.WriteCount(&column.forms, int(formLargeInteger))
		e.writer.WritePair(&e.largeIntegers, splitLargeInteger(number))
		return
	}
	e.writer.WriteCount(&column.forms, int(tag))
	e.writer.WriteInteger(&column.fields[tag], number)
}

// writeUUID splits a new UUID so that its version and its variant each lead a part, where they cost
// nothing if they are constant. It codes a known UUID by the distance to its last occurrence.
func (e *columnEncoder) writeUUID(column *columnModel, uuid [16]byte, valueRole role) {
	if position, found := e.uuidPositions[uuid]; found {
		e.writer.WriteCount(&column.forms, int(formKnownUUID))
		e.writer.WriteCount(&e.uuidDistances, int(e.uuidCount-position))
	} else if !e.writeName(column, uuid) {
		high := binary.BigEndian.Uint64(uuid[:])
		e.writer.WriteCount(&column.forms, int(value.TagUUID))
		e.writer.WriteInteger(&e.uuidPrefixes[valueRole], int64(high>>16))
		e.writer.WriteInteger(&e.uuidMiddles, int64(uint16(high)))
		e.writer.WriteInteger(&e.uuidSuffixes, int64(binary.BigEndian.Uint64(uuid[8:])))
	}
	e.uuidPositions[uuid] = e.uuidCount
	e.uuidCount++
}

func (e *columnEncoder) writeByteString(column *columnModel, tag value.Tag, data []byte) {
	var fieldStorage [fieldCount]digitField
	var numbers [fieldCount]int64
	fields := findDigitFields(&fieldStorage, data)
	if len(fields) > 0 {
		e.numericTemplate = append(e.numericTemplate[:0], data...)
		data = e.numericTemplate
		for index, field := range fields {
			numbers[index] = field.extractNumber(data)
		}
	}
	e.writeTemplate(column, tag, data)
	for index := range fields {
		e.writer.WriteInteger(&column.fields[index], numbers[index])
	}
}

func (e *columnEncoder) writeTemplate(column *columnModel, tag value.Tag, data []byte) {
	if column.templateIndexes == nil {
		column.templateIndexes = map[string]int{}
	} else if index, found := column.templateIndexes[string(data)]; found {
		e.writer.WriteCount(&column.templateCodes, index+1)
		return
	} else {
		e.writer.WriteCount(&column.templateCodes, 0)
	}
	text := string(data)
	column.templateIndexes[text] = len(column.templateIndexes)
	if tag == value.TagText {
		e.texts = append(e.texts, text)
	} else {
		e.writer.WriteBytes(&column.selectors, data)
	}
}
