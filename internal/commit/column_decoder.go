package commit

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit/entropy"
	"meshdb/internal/value"
	"meshdb/internal/wire"
)

// maxIntegersPerByte bounds the integers in a chunk's stream by its decoded length. The worst case is a
// one-byte key component whose value takes maxKeyExpansion bytes.
const maxIntegersPerByte = 4 * maxKeyExpansion

// columnDecoder reads the column form of one chunk. It rebuilds each operation with AppendOperation from
// values that it encodes itself, so its output is well formed and canonical for any input.
type columnDecoder struct {
	chunkModel
	reader *entropy.Reader
	texts  *entropy.TextReader

	shapes []decodedShape
	uuids  [][16]byte // every occurrence
	// valueData holds the values of the current operation, in at most valueByteLimit bytes.
	valueData, key []byte
	valueByteLimit int
}

// decodedShape is a shape with an operation in which the decoder replaces the key, IDs and values.
type decodedShape struct {
	*shape
	operation Operation
	repeatsID []bool // of each reference
}

// decodeColumns fills body with the operationCount operations of payload.
func decodeColumns(body, payload []byte, operationCount int) error {
	input := wire.NewReader(payload)
	d := columnDecoder{chunkModel: chunkModel{tables: map[TableID]*tableModel{}}, valueByteLimit: maxKeyExpansion * len(body)}
	d.reader = entropy.NewReader(&input, maxIntegersPerByte*len(body), d.valueByteLimit)
	d.texts = entropy.NewTextReader(&input, d.valueByteLimit)
	d.uuids = make([][16]byte, 0, expectedUUIDCount*operationCount+operationCount/2)
	output := body[:0:len(body)]
	for ; operationCount > 0 && len(output) <= len(body); operationCount-- {
		operation := d.readOperation()
		if operation == nil || d.reader.HasFailed() || d.texts.HasFailed() {
			break
		}
		output = AppendOperation(output, operation)
	}
	if errors.Join(d.reader.Finish(), d.texts.Finish(), input.Finish()) != nil || operationCount > 0 || len(output) != len(body) {
		return wire.ErrMalformed
	}
	return nil
}

// readOperation returns nil if the operation's shape is malformed.
func (d *columnDecoder) readOperation() *Operation {
	code := d.reader.ReadCount(&d.shapeCodes, len(d.shapes))
	if code == 0 {
		if !d.readShapeDefinition() {
			return nil
		}
		code = len(d.shapes)
	}
	operationShape := &d.shapes[code-1]
	operation := &operationShape.operation
	d.valueData = d.valueData[:0]
	operation.Key = d.readKey(operationShape.shape)
	var id VersionID
	for index, repeatsID := range operationShape.repeatsID {
		if !repeatsID {
			id = d.readVersionID(operationShape.table)
		}
		operation.Supersedes[index].ID = id
	}
	for index, column := range operationShape.writeColumns {
		if column != nil {
			operation.Writes[index].Value = d.readValue(column, roleWrite)
		}
	}
	for _, annotated := range operationShape.annotatedWrites {
		write := &operation.Writes[annotated.index]
		if annotated.code&codeHasGeneration != 0 {
			write.Generation = uint32(d.reader.ReadInteger(&d.generations))
		}
		if annotated.code&codeHasOrigin != 0 {
			write.Origin = readDot(d.reader, &d.origins)
		}
		if !write.matchesCode(annotated.code) {
			return nil
		}
	}
	return operation
}

func (d *columnDecoder) readShapeDefinition() bool {
	var result decodedShape
	operation := &result.operation
	operation.Table = TableID(d.reader.ReadPair(&d.tableIDs).Prefix)
	layout := keyLayout{
		componentCount: d.reader.ReadCount(&d.keyCounts, maxKeyComponentCount),
		collationCode:  d.reader.ReadCount(&d.keyCollations, len(uuidCollationNames)),
	}
	entryLimit := min(maxShapeEntryCount-d.shapeEntryCount, d.valueByteLimit)
	operation.Supersedes, result.repeatsID = d.readShapeReferences(entryLimit)
	operation.Writes = d.readShapeWrites(entryLimit)
	var fits bool
	result.shape, fits = d.addShape(operation, layout)
	d.shapes = append(d.shapes, result)
	return fits && len(operation.Writes) > 0
}

func (d *columnDecoder) readShapeReferences(countLimit int) (references []Reference, repeatsID []bool) {
	references = make([]Reference, d.reader.ReadCount(&d.referenceCounts, countLimit))
	repeatsID = make([]bool, len(references))
	var column ColumnID
	for index := range references {
		column += ColumnID(d.reader.ReadSigned(&d.referenceSteps))
		references[index].Column = column
		repeatsID[index] = index > 0 && d.reader.ReadCount(&d.referenceRepeats, 1) == 1
	}
	return references, repeatsID
}

// readShapeWrites returns nil if a column ID overflows or a priority is invalid.
func (d *columnDecoder) readShapeWrites(countLimit int) []Write {
	writes := make([]Write, d.reader.ReadCount(&d.writeCounts, countLimit))
	var column ColumnID
	for index := range writes {
		step := uint64(d.reader.ReadInteger(&d.writeSteps))
		if step > uint64(math.MaxUint32-column) {
			return nil
		}
		column += ColumnID(step)
		code := writeCode(d.reader.ReadCount(&d.writePriorities, int(maxWriteCode)))
		if code.getPriority() > Direct {
			return nil
		}
		// The generation and the origin are placeholders, which are nonzero if each operation has its own.
		writes[index] = Write{Column: column, Priority: code.getPriority(), Annotation: Annotation{
			IsComputed: code&codeIsComputed != 0, Generation: uint32(code & codeHasGeneration), Origin: causal.Dot{Epoch: causal.Epoch(code & codeHasOrigin)},
		}}
		if column == PresenceColumn {
			if code := d.reader.ReadCount(&d.writtenPresences, len(plainPresences)); code > 0 {
				writes[index].Value = plainPresences[code-1]
			}
		}
	}
	return writes
}

func (d *columnDecoder) readKey(operationShape *shape) []byte {
	if operationShape.keyLayout.componentCount == 0 {
		return d.readByteString(operationShape.keyColumns[0], value.TagBytes, nil).GetPayload()
	}
	d.key = d.key[:0]
	for _, column := range operationShape.keyColumns {
		d.key = operationShape.keyLayout.appendComponent(d.key, d.readValue(column, operationShape.keyRole))
	}
	return d.key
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

// readValue returns a well-formed value that is valid until the next operation.
func (d *columnDecoder) readValue(column *columnModel, valueRole role) value.Value {
	start := len(d.valueData)
	switch form := value.Tag(d.reader.ReadCount(&column.forms, int(formCount-1))); form {
	case value.TagNull:
		return value.Null
	case value.TagText, value.TagBytes, value.TagDecimal, value.TagJSON, value.TagGeometry:
		return d.readByteString(column, form, nil)
	case formSpelledUUID:
		return d.readSpelledUUID(column)
	case value.TagUUID, formKnownUUID:
		d.uuids = append(d.uuids, d.readUUID(form, valueRole))
		d.valueData = append(append(d.valueData, value.TagUUID), d.uuids[len(d.uuids)-1][:]...)
	case value.TagFloat:
		scale := d.reader.ReadCount(&column.selectors, floatAsBits)
		floatBits := joinFloat(scale, d.reader.ReadInteger(&column.fields[scale]))
		d.valueData = binary.BigEndian.AppendUint64(append(d.valueData, form), floatBits)
	case formLargeInteger:
		pair := d.reader.ReadPair(&d.largeIntegers)
		number := int64(pair.Prefix<<largeIntegerSuffixBits | pair.Suffix)
		d.valueData = binary.AppendVarint(append(d.valueData, value.TagInteger), number)
	default:
		d.valueData = binary.AppendVarint(append(d.valueData, form), d.reader.ReadInteger(&column.fields[form]))
	}
	return d.valueData[start:]
}

func (d *columnDecoder) readUUID(form value.Tag, valueRole role) (uuid [16]byte) {
	if form == formKnownUUID {
		distance := d.reader.ReadCount(&d.uuidDistances, len(d.uuids))
		if distance == 0 {
			d.reader.Fail()
			return uuid
		}
		return d.uuids[len(d.uuids)-distance]
	}
	prefix, middle := d.reader.ReadInteger(&d.uuidPrefixes[valueRole]), d.reader.ReadInteger(&d.uuidMiddles)
	binary.BigEndian.PutUint64(uuid[:], uint64(prefix<<16|middle))
	binary.BigEndian.PutUint64(uuid[8:], uint64(d.reader.ReadInteger(&d.uuidSuffixes)))
	return uuid
}

func (d *columnDecoder) readSpelledUUID(column *columnModel) value.Value {
	if len(d.uuids) == 0 {
		d.reader.Fail()
		return value.Null
	}
	lastUUID := [1 + 16]byte{value.TagUUID}
	copy(lastUUID[1:], d.uuids[len(d.uuids)-1][:])
	return d.readByteString(column, value.TagBytes, lastUUID[:])
}

// readByteString returns a value whose payload is the next byte string of column, followed by suffix.
func (d *columnDecoder) readByteString(column *columnModel, tag value.Tag, suffix []byte) value.Value {
	entry := d.readTemplate(column, tag)
	start := len(d.valueData)
	if start+len(entry.data) > d.valueByteLimit {
		d.reader.Fail()
		entry = &template{}
	}
	d.valueData = binary.AppendUvarint(append(d.valueData, tag), uint64(len(entry.data)+len(suffix)))
	payloadStart := len(d.valueData)
	d.valueData = append(append(d.valueData, entry.data...), suffix...)
	for index, field := range entry.fields {
		field.insertNumber(d.valueData[payloadStart:], uint64(d.reader.ReadInteger(&column.fields[index])))
	}
	return d.valueData[start:]
}

func (d *columnDecoder) readTemplate(column *columnModel, tag value.Tag) *template {
	if len(column.templates) > 0 {
		if code := d.reader.ReadCount(&column.templateCodes, len(column.templates)); code > 0 {
			return &column.templates[code-1]
		}
	}
	var entry template
	if tag == value.TagText {
		entry.data = d.texts.ReadText()
	} else {
		entry.data = d.reader.ReadBytes(&column.selectors)
	}
	var fieldStorage [fieldCount]digitField
	entry.fields = slices.Clone(findDigitFields(&fieldStorage, entry.data))
	if len(column.templates) == cap(column.templates) {
		// append grows a long slice by a quarter, which copies a column of distinct texts five times over.
		column.templates = slices.Grow(column.templates, len(column.templates))
	}
	column.templates = append(column.templates, entry)
	return &column.templates[len(column.templates)-1]
}
