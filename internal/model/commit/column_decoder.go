package commit

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/value"
)

// maxIntegersPerByte bounds the integers in a chunk's stream by its decoded length. The worst case is a
// one-byte key component whose value takes maxKeyExpansion bytes.
const maxIntegersPerByte = 4 * maxKeyExpansion

// columnDecoder reads the column form of one chunk. It encodes every value and length itself, so its output is
// well formed and canonical for any input.
type columnDecoder struct {
	chunkModel
	markLists []Marks
	decoderBuffers
	reader        *entropy.Reader
	texts         *entropy.TextReader
	dictionary    *Dictionary
	names         []NameList // each without the UUIDs that were read
	isAbbreviated bool
	// valueByteLimit bounds the output and the values of a key.
	valueByteLimit int
	writeOffsets   []int // see addAnnotations
}

// decoderBuffers is the memory that a columnDecoder leaves to the next.
type decoderBuffers struct {
	shapes    []decodedShape // those of the dictionary, zero until their first use, and then the chunk's own
	uuids     []UUID         // every occurrence
	templates []template     // of all columns
	keyValue  []byte
	key       []byte
}

var decoderPool = sync.Pool{New: func() any { return new(columnDecoder) }}

type decodedShape struct {
	shape
	shapeDefinition
}

// decodeColumns fills body with the operations of chunk.
func decodeColumns(body []byte, chunk *encodedChunk) error {
	input, d := wire.NewReader(chunk.payload), decoderPool.Get().(*columnDecoder)
	defer d.release()
	d.tables, d.valueByteLimit = map[TableID]*tableModel{}, maxKeyExpansion*len(body)
	d.dictionary, d.names, d.isAbbreviated = chunk.dictionary, slices.Clone(chunk.names), chunk.form == chunkAsNamedColumns
	d.shapes = append(d.shapes, make([]decodedShape, len(d.dictionary.shapes))...)
	d.dictionary.addLargeIntegers(&d.chunkModel)
	d.reader = entropy.NewReader(&input, maxIntegersPerByte*len(body), d.valueByteLimit)
	d.texts = entropy.NewTextReader(&input, d.valueByteLimit, d.dictionary.vocabulary)
	output, operationCount := body[:0:len(body)], chunk.operationCount
	for ; operationCount > 0 && len(output) <= len(body) && !d.reader.HasFailed() && !d.texts.HasFailed(); operationCount-- {
		operationShape := d.readShape()
		if operationShape == nil {
			break
		}
		output = d.appendOperation(output, operationShape)
	}
	if errors.Join(d.reader.Finish(), d.texts.Finish(), input.Finish()) != nil || operationCount > 0 || len(output) != len(body) {
		return wire.ErrMalformed
	}
	return nil
}

func (d *columnDecoder) release() {
	clear(d.shapes)
	clear(d.templates)
	*d = columnDecoder{decoderBuffers: decoderBuffers{d.shapes[:0], d.uuids[:0], d.templates[:0], d.keyValue, d.key}}
	decoderPool.Put(d)
}

// readShape returns nil if the shape is malformed.
func (d *columnDecoder) readShape() *decodedShape {
	var result *decodedShape
	if code := d.reader.ReadCount(&d.shapeCodes, len(d.shapes)); code == 0 {
		entryLimit := min(maxShapeEntryCount-d.shapeEntryCount, d.valueByteLimit)
		d.shapes = append(d.shapes, decodedShape{shapeDefinition: d.readDefinition(d.reader, entryLimit)})
		result = &d.shapes[len(d.shapes)-1]
	} else if result = &d.shapes[code-1]; result.table == nil {
		result.shapeDefinition = d.dictionary.shapes[code-1]
	} else {
		return result
	}
	added, fits := d.addShape(&result.operation, result.layout)
	if result.shape = *added; !fits || len(result.operation.Writes) == 0 {
		return nil
	}
	return result
}

// appendOperation appends what AppendOperation would. It decodes each value at its final offset.
func (d *columnDecoder) appendOperation(output []byte, operationShape *decodedShape) []byte {
	definition := &operationShape.operation
	output = appendEnvelope(output, definition.Table, d.readKey(&operationShape.shape))
	payloadOffset := len(output)
	output = binary.AppendUvarint(output, uint64(len(definition.Supersedes)))
	var id VersionID
	for index, repeatsID := range operationShape.repeatsID {
		previous := id
		if !repeatsID {
			id = d.readVersionID(operationShape.table)
		}
		output = appendReference(output, definition.Supersedes[index].Column, id, id == previous)
	}
	d.writeOffsets = d.writeOffsets[:0]
	for index, column := range operationShape.writeColumns {
		write := &definition.Writes[index]
		if len(operationShape.annotatedWrites) > 0 {
			d.writeOffsets = append(d.writeOffsets, len(output))
		}
		output = binary.AppendUvarint(output, uint64(write.Column)<<flagBits|uint64(write.Priority))
		if column == nil {
			output = append(output, write.Value...)
		} else {
			output = d.appendValue(output, column, roleWrite)
		}
	}
	if len(operationShape.annotatedWrites) > 0 {
		output = d.addAnnotations(output, operationShape)
	}
	setPayloadLength(output, payloadOffset)
	return output
}

// addAnnotations inserts into the last operation of output, whose writes are at d.writeOffsets, the annotations that follow its values.
func (d *columnDecoder) addAnnotations(output []byte, operationShape *decodedShape) []byte {
	start := d.writeOffsets[operationShape.annotatedWrites[0].index]
	d.keyValue, output = append(d.keyValue[:0], output[start:]...), output[:start]
	copiedCount := 0
	var previousMarks Marks
	for _, annotated := range operationShape.annotatedWrites {
		var annotation Annotation
		annotation.setFlags(annotated.code)
		if annotated.code&codeHasGeneration != 0 {
			annotation.Generation = uint32(d.reader.ReadInteger(&d.generations))
		}
		if annotated.code&codeHasMarks != 0 {
			annotation.Marks = d.readMarks(operationShape.table.getMarkCodes(&operationShape.operation, previousMarks), previousMarks)
			previousMarks = annotation.Marks
		}
		if annotated.code&codeHasOrigin != 0 {
			annotation.Origin = readDot(d.reader, &d.origins)
		}
		if !annotation.matchesCode(annotated.code) {
			d.reader.Fail()
		}
		offset := d.writeOffsets[annotated.index] - start
		word, wordLength := binary.Uvarint(d.keyValue[offset:])
		output = binary.AppendUvarint(append(output, d.keyValue[copiedCount:offset]...), word|PriorityEscape)
		output, copiedCount = AppendAnnotation(output, annotated.code.getPriority(), &annotation), offset+wordLength
	}
	return append(output, d.keyValue[copiedCount:]...)
}

// readKey returns a key that is valid until the next operation.
func (d *columnDecoder) readKey(operationShape *shape) []byte {
	if operationShape.keyLayout.componentCount == 0 {
		d.keyValue = d.appendByteString(d.keyValue[:0], operationShape.keyColumns[0], value.TagBytes, nil)
		return value.Value(d.keyValue).GetPayload()
	}
	key := d.key[:0]
	for _, column := range operationShape.keyColumns {
		d.keyValue = d.appendValue(d.keyValue[:0], column, operationShape.keyRole)
		if key = operationShape.keyLayout.appendComponent(key, d.keyValue); len(key) > d.valueByteLimit {
			break // the output is now too long
		}
	}
	d.key = key
	return key
}

func (d *columnDecoder) readVersionID(table *tableModel) (id VersionID) {
	switch d.reader.ReadCount(&d.referenceCodes, referenceIsExplicit) {
	case referenceIsPredicted:
		return table.predictedID
	case referenceIsMissed:
		id = table.missedID
	default:
		id = VersionID{Dot: readDot(d.reader, &d.dots), Ordinal: uint32(d.reader.ReadInteger(&d.ordinals))}
	}
	table.observeReference(id)
	return id
}

// appendValue appends the next value of column, which is well formed.
func (d *columnDecoder) appendValue(output []byte, column *columnModel, valueRole role) []byte {
	code := column.forms.GetConstant()
	if code >= uint32(formCount) {
		code = uint32(d.reader.ReadCount(&column.forms, int(formCount-1)))
	}
	switch form := value.Tag(code); form {
	case value.TagNull:
		return append(output, form)
	case value.TagText, value.TagBytes, value.TagDecimal, value.TagJSON, value.TagGeometry:
		return d.appendByteString(output, column, form, nil)
	case formReference:
		return d.appendReference(output, column)
	case formSpelledUUID:
		lastUUID := [1 + len(UUID{})]byte{value.TagUUID}
		*(*UUID)(lastUUID[1:]) = d.getKnownUUID(1)
		return d.appendByteString(output, column, value.TagBytes, lastUUID[:])
	case value.TagUUID:
		return d.appendUUID(output, d.readNewUUID(valueRole))
	case formKnownUUID:
		return d.appendUUID(output, d.getKnownUUID(d.reader.ReadCount(&d.uuidDistances, len(d.uuids))))
	case formNamedUUID:
		return d.appendUUID(output, d.readNamedUUID(column))
	case value.TagFloat:
		scale := d.reader.ReadCount(&column.selectors, floatAsBits)
		return binary.BigEndian.AppendUint64(append(output, form), joinFloat(scale, d.reader.ReadInteger(&column.fields[scale])))
	case formLargeInteger:
		return d.appendInteger(output, d.readLargeInteger())
	case formLocalInteger:
		return d.appendInteger(output, d.readLocalInteger(column, valueRole))
	case formRepeatedInteger:
		return binary.AppendVarint(append(output, value.TagInteger), d.getRecentInteger(d.reader.ReadCount(&d.repetitionDistances, recentIntegerCount-1)))
	case value.TagInteger:
		return d.appendInteger(output, d.reader.ReadInteger(&column.fields[form]))
	default:
		return binary.AppendVarint(append(output, form), d.reader.ReadInteger(&column.fields[form]))
	}
}

// appendReference substitutes NULL for a malformed reference, so the commit's hash does not match.
func (d *columnDecoder) appendReference(output []byte, column *columnModel) []byte {
	start := len(output)
	if output = d.appendByteString(output, column, value.TagReference, nil); value.GetLength(output[start:]) < 0 {
		return append(output[:start], value.TagNull)
	}
	return output
}

func (d *columnDecoder) appendInteger(output []byte, number int64) []byte {
	if d.isAbbreviated {
		d.recordInteger(number)
	}
	return binary.AppendVarint(append(output, value.TagInteger), number)
}

func (d *columnDecoder) appendUUID(output []byte, uuid UUID) []byte {
	d.uuids = append(d.uuids, uuid)
	return append(append(output, value.TagUUID), uuid[:]...)
}

func (d *columnDecoder) getKnownUUID(distance int) UUID {
	if distance == 0 || distance > len(d.uuids) {
		d.reader.Fail()
		return UUID{}
	}
	return d.uuids[len(d.uuids)-distance]
}

func (d *columnDecoder) readNewUUID(valueRole role) (uuid UUID) {
	prefix, middle := d.reader.ReadInteger(&d.uuidPrefixes[valueRole]), d.reader.ReadInteger(&d.uuidMiddles)
	binary.BigEndian.PutUint64(uuid[:], uint64(prefix<<16|middle))
	binary.BigEndian.PutUint64(uuid[8:], uint64(d.reader.ReadInteger(&d.uuidSuffixes)))
	return uuid
}

// appendByteString appends a value whose payload is the next byte string of column, followed by suffix.
func (d *columnDecoder) appendByteString(output []byte, column *columnModel, tag value.Tag, suffix []byte) []byte {
	entry := d.readTemplate(column, tag)
	if len(output)+len(entry.data) > d.valueByteLimit {
		d.reader.Fail()
		entry = &template{}
	}
	output = binary.AppendUvarint(append(output, tag), uint64(len(entry.data)+len(suffix)))
	payloadStart := len(output)
	output = append(output, entry.data...)
	for index, field := range entry.fields[:entry.usedFieldCount] {
		field.insertNumber(output[payloadStart:], uint64(d.reader.ReadInteger(&column.fields[index])))
	}
	if suffix != nil {
		output = append(output, suffix...)
	}
	return output
}

func (d *columnDecoder) readTemplate(column *columnModel, tag value.Tag) *template {
	if len(column.templates) > 0 {
		if code := d.reader.ReadCount(&column.templateCodes, len(column.templates)); code > 0 {
			return &d.templates[column.templates[code-1]]
		}
	}
	column.templates, d.templates = append(column.templates, uint32(len(d.templates))), append(d.templates, template{})
	entry := &d.templates[len(d.templates)-1]
	if tag == value.TagText {
		if entry.data = d.texts.ReadText(); d.isAbbreviated {
			entry.data = joinPunctuation(entry.data)
		}
	} else {
		entry.data = d.reader.ReadBytes(&column.selectors)
	}
	entry.usedFieldCount = len(findDigitFields(&entry.fields, entry.data))
	return entry
}
